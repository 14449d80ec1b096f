# K840: a host of 0.5.0 that starts later omits the disks of a batch

**Found by** an independent test of [batches of entries](../holder-batches.md). **Open.**

**Cause.** 0.5.0 lists only `held/`. Hosts write no batch while they see its log, and expand theirs when it appears, but a lost host cannot, and its peers wait for its log's recovery.
`abandon-log` on 0.5.0 then reported 8 of 24 disks. No flush is lost: the log is kept, and the wake of a reported disk repairs the others.

**Left to try.** Peers could expand the batches of any log when they see one of 0.5.0. A new format would keep such a host from starting.

**Test.** `k840_old_host_abandons_batched_disks.py`, an expected failure.
