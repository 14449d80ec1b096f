# K185: the waiting process took inherited children for successors

**Found by** an independent test of [K181's fix](k181-upgrade-under-entrypoint-script.md), with an entrypoint that starts `tee` or a background job and then
runs `exec wakedisk host`. After a successor's crash the container kept running without a daemon, and SIGHUP ended the other child.

**Cause.** The process signalled every child, waited until it had none, and took the exit status of the last.

**Fix.** Only the successors' process group counts. Other children are still reaped, since a subreaper adopts their orphans too. The process that flushes
a block device now has its own group: it would get the forwarded signals, and its exit status could hide its daemon's crash.

**Tests.** `inherited_children_are_neither_signalled_nor_awaited` and `upgrade/container_outlives_crashed_successor.py`.
