# K236: a flush waited 60 s for unanswered uploads while the host reported no stall

An independent test of recorded histories found it. The store left the PUTs of packs unanswered, and heartbeats succeeded.
For 60 s the disk had no `stall_reason`, and the host was `healthy`.

**Cause.** A failure is persistent 8 s after its first error, which is evaluated when an attempt ends. For a pack of 16 MiB,
that was the second timeout: 20 s plus 40 s.

**Fix.** The silence before a timeout counts towards those 8 s, so such an upload is reported at its first timeout.

**Rejected.** Counting from the request's start: one reset of a slow upload that made progress would report a stall.

**Second fix.** That left the report at 8 to about 21 s with the default pack size, and up to 80 s on a
[slow link](k200-slow-uploads-time-out.md). A request in flight is now reported after 8 s without progress, including its earlier
timeouts, and until it makes progress again. Its timeout is unchanged.

**Limit.** Behind a buffering proxy, a slow upload and a hung one look the same. The 8 s therefore rise to twice the longest silence
before a success of the last 5 minutes. The first such upload is still reported, and a hang after it only later.

**Tests.** `reports_a_large_upload_at_its_first_timeout` and `history/silent_upload_stall_not_reported.py` fail without the first fix, and
`reports_silence_after_8_seconds_whatever_the_timeout` without the second.
