# K21: commit objects piled up under throttling

**Found by** a test of the documents' claims: with 503s for half of all requests, the bucket grew by 28 objects a second.

**Cause.** A throttled delete has two or three keys, and each attempt waits for up to 9 s for a run of 503s to end. Eight rounds
ran at once, and each lasted as long as its slowest request. The pacer allowed enough, but was mostly idle.

**Fix.** The requests of all rounds share one limit, so none waits for another. A request takes one more of the pacer's batches for
every 32 unfinished requests. The rate of keys is still the pacer's.

| At 50% 503s, in the test | Growth of the log, objects a minute |
|---|---|
| Before | 1,400 |
| Larger rounds after missed ones | 600. A round of 1,000 keys took about 300 s |
| One limit of 256 requests | 490 |
| And no wait for a run of 503s while many requests are unfinished | None, but a sudden write limit gave a p99 of 1.3 to 2.2 s |
| And merged batches instead (chosen) | 1,432 to 1,678 objects in all, over eight minutes |

On real processes, 20 guests under a limit of 20 writes a second kept 670 to 1,080 objects for five minutes.

**Cost.** None was measured. **Test.** `log_reaches_a_plateau_while_each_deletion_takes_seconds`.
