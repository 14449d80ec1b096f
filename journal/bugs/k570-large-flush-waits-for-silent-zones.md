# K570: a large flush waited 2 s for two silent zones

**Found by** an independent test of log servers. With two servers stopped, a flush of 640 KiB took 2,045 ms, and one of 64 KiB 170 ms.

**Cause.** The time of a large batch says nothing about the servers, so a stall of the group did not redirect it. It waited for its own timeout.

**Fix.** A large batch is accompanied by a check, unless a small batch is in flight, and a stall redirects every batch. The finder's flush takes 148 ms, with a bucket of 20 ms.

**Cost.** At most one check for each large batch. On a link that delays a check by over 100 ms, up to two large batches also go to the bucket.

**Test.** `large_flush_waits_no_longer_for_two_silent_zones_than_a_small_one`, which failed without the fix.
