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
