# K971: a rolled back descriptor hides a later group of log servers

**Found by** an independent test of the fix of K950. A wake succeeded without 50 of 65 flushes, which all three servers had. **Open, and no fix was attempted yet.**

**Cause.** A takeover fences and reads only the descriptor's groups. The lane groups of log stores probably behave alike.

**Left to try.** Ask the servers for the log's streams, and fail on one with batches whose number is not below `next_server_group_number`.

**Test.** `k971_rolled_back_descriptor_hides_group.py`, an expected failure.
