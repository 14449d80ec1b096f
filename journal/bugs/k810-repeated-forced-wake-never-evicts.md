# K810: a forced wake with a short timeout never took a disk from a holder whose uploads fail

**Found by** an independent test of the fix of K550, with `--timeout 25s`.

**Cause.** Each request began the holder's 30 s again.

**Fix.** The waking host remembers for 30 s how long it has seen the holder idle, and a repetition continues from that. The time between the requests does not count.

The same test found that [log servers delayed the eviction](k810-log-servers-delay-eviction.md).

**Cost.** None.

**Test.** `repeated_wakes_with_a_short_timeout_evict_a_holder_whose_uploads_fail`. It was not run without the fix.
