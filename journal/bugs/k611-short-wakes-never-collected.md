# K611: a disk with short wakes was never collected

**Found by** an independent test of the lifecycle. 8 MiB became 96 in 12 cycles, and snapshots did not expire.

**Cause.** The entry of a sleep was dropped if the disk had a later epoch or a holder, who collects only after a checkpoint.

**Fix.** The entry applies to whichever live version it finds. On a held disk it deletes the garbage, and notifies the holder. The
script ends with 8 MiB.

**Cost.** One examination for each such sleep, instead of one GET.

**Test.** `collects_a_disk_whose_wakes_and_sleeps_are_all_short`, seen to fail without the fix.
