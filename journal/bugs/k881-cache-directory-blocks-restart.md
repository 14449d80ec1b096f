# K881: an unusable or locked `cache-dir` kept a crashed daemon from starting

**Found by** listing the dependencies of a start. A running host continues without its cache.

**Fix.** While guests wait, the error is logged, and each insertion tries to open the directory again.

**Cost.** None.

**Test.** `guests_outlast_a_blocked_cache_directory`. It fails without the fix.
