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

**Why the rest is open.** An undelete by 0.5.0 leaves one trace, its redirect, and the restore overwrites that. The undeleted head has no field, entry or pin that tells it from a disk which was created under its name: I compared
`create_undeleted_head` with a creation. So only a comparison with the ids of all other heads finds the second one, and it must precede the first deletion for any disk of 0.5.0.

| Option | Verdict |
|---|---|
| Each head claims its id under `references/` before its first deletion | The one that is left over can be first |
| `wakedisk gc` and `fsck` compare the ids that they read | The restored queue makes background GC come first |
| GC deletes nothing of older disks until one scan has read every head, and written the references of all redirects and duplicates | It would work, once no host of 0.5.0 runs. It stops GC in every upgraded cluster meanwhile: two million heads take almost two hours at 300 operations a second, and the scan needs a shared position and a rule for hosts that go back. Not built |
| The same with a cycle of the audit as that scan, and only for packs from before the upgrade | Needs no new scan, but at 2,500 disks a day for each host, a purge would leave its data stored for days after every upgrade. Not built |

The audit already writes those references over time, which closes the gap for a restore that comes later. No change reaches a host of 0.5.0.
