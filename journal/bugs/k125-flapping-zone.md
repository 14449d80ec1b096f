# K125: a log store that failed some requests multiplied the checkpoints

A rerun of the earlier releases' reproductions found this regression. With 300 disks, a log store that dropped 20% of its
requests raised the checkpoints from 9.9 to 39.2 a second, and the host opened three lane groups in 40 s.

**Cause.** One marker write readmitted a failed store, and such a store soon completes one. It then failed in the new group.
Since [K63](k63-lane-groups.md), each failure has every disk checkpointed.

**Fix.** After a failure, a store must create 64 empty commit objects, 16 at a time, each within 2 s and without duplicates, with at most
8 failed PUTs. They are in a lane of no group, and the host or else the log's clean-up deletes them. A failed test doubles the quarantine, as the failure in a group would have.

| Rejected | Reason |
|---|---|
| Hurry checkpoints less often | A group with a failed member stays necessary, which is K63 |
| A longer first quarantine | A zone that works again must be used within seconds |
| Test with the commits' retry policy | Their duplicates hide most dropped requests from a short test |
| Repeat the marker's write 64 times in series, which was the first fix | Each was a refused PUT and a GET. That took 15 s at a latency of 120 ms, and passed on a store that accepted no commit |

| Fault, for 40 s | Checkpoints a second (about 10 without it) | New groups |
|---|---|---|
| 2% dropped | 10.0 | 0 |
| 7% or 20% dropped | 17.3 | 0 |
| 70% answered with 500 | 17.2 | 0 |

**Cost.** A store's return takes 64 more PUTs, in four round trips, and one bulk delete. A store that still drops a few requests after an
outage can fail the test although it could have stayed a member. Flushes then stay in the main bucket during its quarantine.

**What remains.** The first failure still checkpoints every disk once, which K63 needs, and the host then logs that it exceeds
`--put-budget`. A store that fails only large objects passes the test, so only its quarantine bounds the checkpoints
([K103](k103-backoff-of-several-zones.md)).

**Tests.** `zone_that_fails_some_requests_causes_one_checkpoint_and_returns_when_it_works` and
`stores/flapping_zone_multiplies_checkpoints.py` fail without the fix. `zone_is_used_within_seconds_after_a_long_outage`
and `slow_zone_is_used_within_seconds_and_keeps_no_test_object` bound its cost. The latter and
`zone_that_accepts_markers_but_no_commit_causes_one_checkpoint` fail with the first fix.
