# K99: one lost GET stalled all disks for 4 s

**Found by** an independent test of the fixes of K7 and K12. With `--no-lease` and 3% of requests dropped, a guest made 31 flushes
in 25 s instead of 414.

**Cause.** Without a valid lease, all commits and reads share one GET of the descriptor, and nothing duplicated it before its timeout.

**Fix.** That read gets a further request after 0.25, 0.75 and 1.75 s, and the first response counts. Each request starts after the
callers that share it, so the proof of ownership is unchanged.

**Cost.** Up to three more GETs per read on a store that slow.

**Test.** `lost_read_of_the_descriptor_stalls_no_guest_until_its_timeout`.

**Second attempt.** Those requests served only the callers of the first one, so later callers still waited for two round trips.
`healthy_store_gets_no_duplicates_and_a_slow_one_few` missed its flush rate with 1 of 60 load seeds. The next shared read now starts
once the previous one is 0.25 s old, up to six at once. The test is `slow_read_of_the_descriptor_does_not_delay_the_next_one`.
