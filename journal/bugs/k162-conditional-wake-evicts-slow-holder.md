# K162: a conditional forced wake evicted a healthy holder whose guest had written

**Found by** a review of K10's fix. Snapshots held the disk's lock, the guest wrote meanwhile, and the wake ended it and failed with `fenced`.

**Cause.** After a first takeover without an eviction, the holder again had only 1.5 s to compare the version.

**Fix.** A holder that has re-attached the disk has shown that it can write, and gets 30 s. One that does not answer its probes is still evicted at once.

**Cost.** Such a wake waits for the holder's queued operations.

**Tests.** `conditional_wake_waits_for_a_slow_holder_that_has_survived_its_takeover` and `caveats/conditional_wake_evicts_slow_holder.py`.
