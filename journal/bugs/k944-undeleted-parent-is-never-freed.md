# K944: an undeleted parent kept its packs after the purge of its last fork

**Found by** an independent test of the fixes of GC. It was a regression of the fix of K610.

**Cause.** The forks name the parent's redirect. Its destination counted as an owner that has only inherited packs, whose examination leaves a tombstone's snapshots to its own entry.

**Fix.** The destination of a redirect is an affected disk like any other. The simulator's last phase has no undeletes, which is why it missed this.

**Cost.** None.

**Test.** `frees_an_undeleted_parent_whose_forks_name_its_redirect`, not run without the fix. The finder's script fails without it.
