# K530: GC deleted an unrelated fork after a lost tombstone's name was reused

**Found by** an independent test of the lifecycle. The survivor of a chain deleted every pack of an intact disk that shared
nothing with it.

**Cause.** A shortcut was followed to whichever head had its key. Each caller of `resolve_head` had to compare the disk id, and
this one did not.

**Fix.** `resolve_disk` takes the id, and returns found, lost or replaced. Every link uses it. Since K533, the key is not reused
either.

**Cost.** None.

**Test.** `successor_does_not_inherit_a_disk_that_has_the_key_of_its_lost_ancestor`, seen to fail without the fix. The finder's
script also has to delete the index entry now. That copy shows the bug on 0.5.0, and passes.
