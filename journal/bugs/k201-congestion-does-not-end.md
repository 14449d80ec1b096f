# K201: a host stayed above a sudden write limit until its log was full

**Found by** `retries_drain_after_the_write_limit_drops_during_gc`, whose p99 became 1,748 ms (limit 900) when the larger
objects of [K18](k18-damaged-header-blocks-other-disks.md) shifted its random latencies.

**Cause.** This is the remainder of [a sudden limit](../throttling.md#a-sudden-limit). A trace of every request showed:

1. The throttle factor stayed near its maximum of 10, nearly all of it transient. Only requests accepted outside a run of 503s
   earned a lasting increase, and the run hardly paused.
2. Commits took the whole factor only above 65% of 503s. Just below, they returned to a factor of about 4, or 25 objects a second.
   With checkpoints and deletions, that exceeds the limit of 56 writes, so about half of all writes were refused for the whole run.
3. Checkpoints, which wait before each attempt, got 5 PUTs a second instead of 15. The log grew from 11 to 33 MB in 40 s.
4. Overdue checkpoints then sent 100 PUTs a second, and the nearly full log admitted few new records. Those flushes were the tail.

Lanes ran out only in the first two seconds, before the measurement.

**Fix.** Requests that a congested store accepts earn credit too, so each period of congestion leaves commits slower. An earlier
trial of this rule failed, but it lacked the two measures that were chosen then. A store that refuses everything earns none.

| `WAKEDISK_LOAD_SEED` 0 to 39, with K18's fix | Seeds above 900 ms | p99 in ms: minimum, median, maximum | 503s per second |
|---|---|---|---|
| Before | 4 | 503, 603, 1,748 | 40-74 |
| After | 0 | 495, 571, 746 | 26-42 |

On eight of the worst seeds, four times the credit gave 485-555 and credit above 55% gave 515-597, against 533-614. Both were
left out, because they would also slow a host more whose 503s do not depend on its rate.

**Cost.** After a store has refused more than 65% of the writes, but not all, commits regain their rate as after any real limit:
in up to about 35 s instead of 3 s. That follows from the constants, and was not measured.

**What remains.** The outliers of `half_of_the_put_budget_at_most_doubles_the_p99`, where the limit applies from the start, were traced later: [K269](k269-throttle-recovers-within-its-cycle.md).

**Test.** `keeps_commits_slow_after_congestion_unless_every_request_was_refused`.
