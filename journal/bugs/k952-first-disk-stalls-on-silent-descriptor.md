# K952: the first disk of a host stalled while its descriptor was silent

**Found by** an independent test of the [degraded mode](../silent-partitions.md), before its release. The host accepted the wake, but completed no flush.

**Cause.** To save requests, a host without awake disks sent no empty commits. Its lease ended, and only the descriptor could renew it.

**Fix.** Every host sends them. The cost is a few PUTs for each heartbeat that takes over 200 ms.

**Test.** `host_without_disks_keeps_its_lease_while_the_descriptor_is_silent`, which failed without the fix.
