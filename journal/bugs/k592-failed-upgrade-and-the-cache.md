# K592: a failed upgrade disabled the cache for good, or made a crash discard it

**Found by** an independent test of the cache.

**Cause.** On a stalled filesystem, the release of the directory ran after the call that should undo it. The header also kept the hand-over's nonce until the cache grew.

**Fix.** Both calls carry out the latest request, in whichever order they run. The header is saved again once it has another nonce than that of a running process.

**Cost.** None.

**Tests.** `crash_after_a_failed_upgrade_keeps_the_cache`, which fails without the fix. `release_that_ends_after_its_withdrawal_leaves_the_cache_writable` uses the new calls, so only
the script with a frozen filesystem showed that failure.
