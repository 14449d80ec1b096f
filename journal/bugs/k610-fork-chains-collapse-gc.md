# K610: chains of short-lived forks stopped a host's GC

**Found by** an independent test of the lifecycle. Eight chains with a purge every 2 s stored 217 MiB for 32.

**Cause.** Jobs chased the end of their chain, each step read and listed every ancestor since the last confirmed shortcut, and a backlog shared
one queue with all other purges. A first patch cached the end of each chain and merged the examinations of one disk. It left 481 unfinished tombstones.

**Fix.** [A redesign](../gc-convergence.md) of how an examination leads to the next. The finder's script then stored 44 to 56 MiB, and an unrelated purge took 2 s.

**Cost.** The reads that follow a purge in a chain or tree are no longer limited by `--gc-rate` alone. A chain that only appends copies its small ancestors, and a sleep
can wait for that, as it did for sparse ones. That wait was not timed.

**Tests.** The four in `sustained_churn`, all seen to fail without the fix. `keeps_a_chain_whose_last_successor_is_purged_but_has_forks` was seen to fail without the new rule.
The simulator's last phase fails in 15 of 40 seeds if a transfer does not lead to the owner. It did not notice the removal of the fixes of K611 and K615 in those seeds.
