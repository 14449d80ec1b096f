# K98: an empty flush hung while one lane's PUTs failed

**Found by** an independent test of the fix of K5. With the PUTs of 1 of 32 lanes dropped, flushes with writes took 20 ms, and an
empty one had no reply after 20 s. Without a fault, its median latency was twice that of a flush with writes.

**Cause.** An empty flush waits for a barrier, which moved into one batch. Only that batch completed it, and nothing hedged or
resent it.

**Fix.** Barriers for the main bucket stay in the queue with the number of the first batch that followed them. That batch or any
later one completes them, which rule `WaitForNewSlot` already allowed. The commit controller sees them as a sent record of one byte.

**Cost.** An empty flush takes as many PUTs as one with writes.

**Tests.** `empty_flush_is_hedged_and_resent_in_other_lanes` and `completes_a_barrier_with_any_later_batch_and_no_earlier_one`.
