# K810: a forced wake waited 31 s for a holder that reached its log servers but not the bucket

**Found by** an independent test of the fix of K550. Release 0.5.0 took 1 s.

**Cause.** The holder answered each probe once it had confirmed its ownership, which the lease of the log servers does without the bucket. Only the
30 s without an upload ended the wait.

**Fix.** A holder whose last request failed, or whose heartbeat is overdue, reads its descriptor before it answers. That alone would leave 5.5 s. But a sleep
first cuts a generation, which the servers make durable, so the wait protects nothing: a holder that has ended the guest's writes, has all of them in its
log, and has not reached the bucket for 0.3 s or three times its usual latency, says so, and is sealed at once. It does not while the store throttles. A holder with
writes that only the bucket can take keeps its 5 s, and so does one that has never had a request from the waking host, which it cannot verify without the bucket. The script measured 0.96 s, and 1.00 s on 0.5.0, in one run each.

**Cost.** The first probe is sent after 0.1 s instead of 0.5, so most forced wakes of a healthy holder send one more request to it.

**Tests.** `holder_without_the_bucket_confirms_no_attachment_and_offers_one_whose_writes_are_on_its_servers` and
`forced_wake_waits_for_a_holder_without_the_store_only_if_it_has_unflushed_writes`. Both were seen to fail without the fix.
