# K42 and K92: `fsck` and `gc` missed damage

**Found by** independent tests of the stores and of the lifecycle, which damaged one object each and expected exit status 1.

| Missed | Cause | Fix | Test |
|---|---|---|---|
| A record in half of the commit objects of the log stores | `--verify-data` skipped copies, and all but the first write of a zonal commit have only copies | It verifies copies there | `names_each_damaged_copy_of_a_record_in_the_log_stores` |
| The lost pin of an ancestor, which later lets GC delete a fork's data | Only the parent's pin was checked, and listings skip a tombstone without packs | The whole chain is checked, each ancestor once | `names_the_missing_pin_of_an_ancestor` |
| Damage that `gc` met after its own swap | It compared the current head with the version before the swap, and blamed a concurrent change | It compares the newest version that it worked from | `reports_damage_that_follows_its_own_swap` |
| A deleted head (K92) | Every check started from the heads | `fsck` lists the packs between the ids that it has checked, and then looks for their head | `names_the_packs_of_a_disk_whose_head_is_lost` |

A fork's pin without a head was rejected as evidence: a crashed `create --from` leaves the same, and other disks have no pin.
The loss of a head whose disk has no pack therefore stays undetectable.

**Cost.** One more LIST for each disk. If a disk is created during the check, the heads are read again.
