# K374: an outage that answers 409 can still seal a healthy host

**Open. Found by** an independent test of the fix of [K65](k65-failure-detection.md). The store answered all writes of one descriptor with 409 for 75 s. Three peers
claimed the log during the outage, and one claim arrived before the first heartbeat after it, in 2 of 2 runs. So it did before that fix. With 503, closed connections or dropped requests, no peer claimed it.

**Cause.** `s3/responses.rs` maps both 409 and 412 to `PreconditionFailed`. The store client then reads another ETag than the probe's and reports a conflict, so `wait_until_writable` returns during the outage.

**Why it is open.** A fix needs an error kind for 409 in every conditional write, and must not block takeovers on a store that answers a mismatched ETag with 409 only. It was not attempted.

**Test.** `leads/conflict_outage_seals_healthy_host.py` is an expected failure.
