# K59, K66, K67, K68 and K75: garbage that stayed

**Found by** independent tests of GC, the lifecycle and the stores. No fix changes what counts as a garbage pack.

| Bug | What stayed, and why | Fix | Test |
|---|---|---|---|
| K59 | A share of all sleeping disks: every listed log had one, even if it could not be recovered | Only a log with an `Active` descriptor has a share | `log_that_cannot_be_recovered_has_no_share_of_the_passes` |
| K66 | A purged parent's data, if its host stopped after the transfer: that does not change the successor's head, which passes then skip | Each process follows a tombstone to its successor once | `pass_continues_a_purge_whose_host_stopped_after_the_transfer` |
| K67 | A purged disk, until another disk's compaction ended: requests ran in batches | Merges and compactions of sleeping disks have their own queue | `purge_does_not_wait_for_the_compaction_of_another_disk` |
| K67 | An awake disk's garbage, while its only GC task waited for a permit that sleeping disks held | Awake disks have their own permits, and postpone a relocation instead of waiting | `garbage_of_an_awake_disk_does_not_wait_for_the_relocations_of_others` |
| K68 | What an import uploaded after its tombstone was final | An import that finds itself cancelled requests a collection | `deletes_what_an_import_uploads_after_its_cancellation` |
| K68 | The pin of an abandoned export of a named snapshot: only marked snapshots had their pins checked | Each pass lists the pins, and checks those of exports | `deletes_the_pin_of_an_abandoned_export_of_a_named_snapshot` |
| K68 | An awake disk's expired snapshot, with `--gc-rate 0` | `gc` expires those of each host's awake disks | `requested_pass_deletes_an_expired_snapshot_of_an_awake_disk` |
| K75 | All garbage of a disk with a damaged history page | Compaction replaces it by an empty one | `compacts_a_pack_with_a_damaged_history` |
| K75 | A purged disk with a damaged pin of an export, which could have been a fork's | The key tells them apart | `purges_a_disk_with_a_damaged_pin_of_an_abandoned_export` |

The owner id of an export's pin now starts with 64 one bits. Older releases take it for any other id, and their own exports keep both
bugs. Checking every pin in each pass was rejected, at two GETs for each fork.

**Cost.** A pass reads each other host's descriptor, and takes a LIST for every 1,000 pins.
