# K18: one damaged commit header blocks every disk of its host

**Found by** an independent test of the documented caveats. One flipped bit in the header of a busy disk's commit object kept an
idle disk of the same crashed host from waking.

**Cause.** Only the header says whose records an object has. A record's checksum covers its id, but the record does not store it.
Without the header, any disk may have its last flush there, and releasing one could lose that flush silently.

**Still open.** These were considered.

| Option | Why not |
|---|---|
| Skip the object if its records all match copies in other slots | Under load some records have no copy, or only truncated ones, and matching tries every id of equal length |
| Search for the one flipped bit that restores the checksum | It repairs no other damage |
| Repeat the header after the records | It works, and is held back by one test, as described below |

A copy of the header and its size at the end of each commit object in the main bucket was built. The reproduction passed, and release
0.3.0 checked and recovered such a log, since it reads nothing beyond the last record. But the larger objects shift the random latencies
of `half_of_the_put_budget_at_most_doubles_the_p99`, whose p99 became 400 ms with a limit of 380. Of the values 0 to 7 of
`WAKEDISK_LOAD_SEED`, only 0 fails with the copy, and only 1 without it (389 ms), so the tail is the throttle's. Taking the p99 over
four runs was rejected, because that accepts a run which the test now refuses. The throttle's tail must shrink first.

Restoring the object releases all disks with their flushes, and `accept-checkpoint` releases one without them.
