# K86: a restore or purge waited for log stores that it did not need

An independent test of leads found it. With the holder dead and two log stores silent, both timed out.

**Cause.** They abandoned a log only if its takeover failed, and one that waits for log stores never fails.

**Fix.** They also abandon it once the takeover has been stalled for 10 s, as `accept-checkpoint` does. That fences the holder by
its lease and keeps every record.

**Cost.** Until the log stores return, the log's other disks then fail to wake with `damaged` instead of waiting. They lose nothing.

**Test.** `purge_does_not_wait_for_silent_zones`.
