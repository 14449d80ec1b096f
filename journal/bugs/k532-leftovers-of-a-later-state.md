# K532: after a raw restore over later objects, GC deleted live packs

**Found by** an independent test of operators' mistakes.

**Cause.** Two causes. The head of a later undelete has the id of the restored disk, and each took itself for the only root of
those packs. And a later tombstone had a shortcut to a restored ancestor, which skipped the restored live disk in between, so its
successor inherited packs that it did not own. The second was traced by reading, and then reproduced in the model and in a test.

**Fix.** An undelete stores both of its keys under the disk's id, and GC deletes nothing of an id with two owning heads. GC
follows a shortcut only if its ancestor names the tombstone that has it. `fsck` reports both two heads and later packs. [What
remains](../lost-and-restored-objects.md#what-cannot-be-detected).

**Cost.** Two PUTs for each undelete, within its six round trips, and two objects that stay. One more swap for each shortcut. GC
reads a chain of 0.5.0 once in full.

**Test.** `head_that_is_left_over_from_an_undelete_deletes_nothing_of_the_restored_disk` and
`shortcut_that_is_left_over_does_not_skip_a_restored_disk`, seen to fail without the fix.

## Undeletes by 0.5.0

Such an undelete leaves one trace, its redirect, and the restore overwrites that. The undeleted head has no field, entry or pin that tells it from a disk which was created under its name: I compared
`create_undeleted_head` with a creation. So only a comparison with the ids of all other heads finds the second one, and it must precede the first deletion.

| Option | Verdict |
|---|---|
| Each head claims its id under `references/` before its first deletion | The one that is left over can be first |
| `wakedisk gc` and `fsck` compare the ids that they read | The restored queue makes background GC come first |
| A cycle of the audit as the scan | At 2,500 disks a day for each host, a purge would leave its data stored for days after every upgrade |
| Only `finalize` scans | Leaves every cluster open until then |
| One scan, and a marker that stays | The marker survives the restore, and 0.5.0 may have made another undelete in between |
| Each process scans | 125 hosts would each read two million heads |
| **`finalize` scans, and until then a scan counts while its host is running** | All hosts are stopped for a restore, so each is followed by a scan. A rolling upgrade takes one |

The leftover can also be a final tombstone, which would delete all packs of its id. Those outnumber the disks by far, so only `finalize` reads them all. Before that, GC searches the
other heads when it finds objects of one.

**Cost.** Before format 6, a host's first deletion waits for a heartbeat of the host that has scanned, or for a listing of `heads/` and a GET of every unfinished head, 256 at a time. At 110 ms a request, that is computed
as 17 s for 40,000 disks and 14 minutes for two million; it was not measured. `finalize` reads every head once more, final tombstones included.

**Test.** `head_that_is_left_over_from_an_old_undelete_deletes_nothing_of_the_restored_disk`, whose first case was seen to fail without the fix, and the finder's script with the binary of 0.5.0.

**Limits.** No change reaches a host of 0.5.0, which still deletes such packs. A host that keeps running through a restore does not scan again. A head that the store
refuses for good stops all deletions before format 6, which is reported: skipping it after a timeout would also skip heads in an outage. An independent test found two defects
of the first version, [K940](k940-id-scan-misses-retired-tombstone.md) and [K943](k943-stale-scan-marker-stops-gc.md).
