# K309: a usual silence was reported as a stall after 5 minutes

**Found by** an independent test of K236's fix. A buffering proxy held the first large PUT for 12 s and each later one for 10 s. After 317 s
the host was `stalled` for 2 s, although no request had failed and a PUT had just succeeded after 10 s of silence.

**Cause.** `health.rs` kept only the longest silence. When that expired, the next heartbeat replaced it, and the shorter silences of the last
5 minutes were lost. Reading the code showed a second false report: a request used the limit from when it was sent, and ignored later successes.

**Fix.** The state keeps each silence above 4 s until it expires or a longer one follows. A request in flight is compared with the current limit.

**Tests.** `shorter_silence_still_counts_after_the_longest_has_expired`, `success_raises_the_silence_limit_of_requests_in_flight` and
`stores/usual_silence_is_reported_as_stall.py`.
