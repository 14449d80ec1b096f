# K104: one slow or lost zone ends the fast flushes

An independent test of the fix for [K2](k02-silent-zone-hides-loss.md) measured flushes with a main bucket of 100 ms. They
took 102 ms with one zone down, and 203 ms with one zone at 300 ms. Release 0.3.0 took 7 and 8 ms.

**The slow zone.** Each batch waited 100 ms before it went to the main bucket, and a store that answers within 2 s is never
excluded. Once every small batch has been overdue for 0.5 s, records now go directly to the main bucket, for twice the time
since the first overdue batch and at most 30 s. Excluding the store was rejected, because that checkpoints every disk.
The test is `few_flushes_wait_for_a_zone_that_stays_slow`.

**What remains.** Flushes have the main bucket's latency while a zone is slow or down. Suppose that a flush is acknowledged
while only zones A and B know of it, and that the host then dies. A recoverer for which B is silent reads the same in
both of these:

1. A lost the flush, and B will return with it.
2. There was no flush, and B was destroyed.

It must wait in the first, and is promised to succeed in the second. Telling the main bucket after the acknowledgement only
shortens the time in which they are the same. Of fast flushes without a zone, the automatic takeover and no silent loss,
one has to go, and that is the speed.

**No protocol avoids that.** A flush that is faster than the slow zone C and the main bucket is acknowledged before either can have stored anything about it, so the two histories differ only in B. Whatever the host wrote
beforehand, such as a descriptor that lists a group of two, is the same in both. The model `mirror` has the first history as the counterexample of `WriteEveryStore`.

| Way out | What it gives up |
|---|---|
| The recoverer waits for B | The takeover after the loss of a host and one zone, whenever another zone was slow shortly before |
| It trusts A | A flush, without an error, if one store has lost it |
| A proves that it has lost nothing | Nothing, and log servers do it with their incarnations. A bucket has no such proof: an object that is absent looks like one that was never written |
| A fourth zone | It is another product, and fails in the same way with two slow zones |
