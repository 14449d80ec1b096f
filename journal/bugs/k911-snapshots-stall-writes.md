# K911: a burst of snapshots stalled guests' writes on a throttling store

**Found by** an independent test of admission. 400 disks whose checkpoints were paced by memory each got a snapshot at once, while the store refused a third of the PUTs. The median guest's write waited for 16 s.

**Cause.** A snapshot freezes its disk's memory and occupies its checkpointer while its PUTs wait at the rank of operations, four at a time for all 400.

**Fix.** The snapshots wait in [the queue of operations](../operation-queue.md), before they freeze anything. While a request window limits operations, a burst cannot pass that queue at once.
The finder's script measured 1.4 s for the median guest and 2.1 s for the slowest without that last rule, and 0.6 and 0.7 s with it, in one run each. Giving the packs the rank of writeback was rejected: any client could then outrank recovery.

**Cost.** While the store throttles, an operation beside 16 others waits up to 50 ms more. The snapshots took 33 s in all, as before.

**Test.** `burst_of_snapshots_on_a_throttling_store_occupies_few_disks_at_a_time`, which was seen to fail without that rule.
