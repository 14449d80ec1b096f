# K20: compaction lagged on a full link, and the bucket kept growing

**Found by** the `long-storm` scenario ([overload.md](../overload.md)): at 5,000 flushes/s on 1 Gbit/s, the bucket grew by 200 MiB a minute.

**Cause.** Compaction had a fixed share of a scarce link, 5% of an overloaded one, and a quarter of the weight of the packs that add garbage.
Nothing related that share to the garbage. Deletion had two limits of the same kind: `--gc-rate`, whatever the rate of new objects, and rounds
that each waited for their slowest request.

**Fix.**
- Each awake disk reports by how much its packs have grown beyond 1.3 times their live bytes. While the sum exceeds two packs, compaction's
  window grows with it, is never smaller than the packs in flight, and its uploads rank with checkpoints. The sparser its victims become, the
  fewer bytes it moves for each that it frees, so the growth ends.
- Garbage beyond 10 s of `--gc-rate` is deleted as fast as the host creates objects, and a slow delete holds up no later one.

What GC may delete has not changed.

**Failed attempt.** A window of up to five times the usual one passed the reproduction and the simulated test, but not a run on 60 Mbit/s.
There packs had 85 MB in flight and compaction 8, and half of all large PUTs timed out ([K200](k200-slow-uploads-time-out.md)).

**Measured** with release builds, writes of 16 KiB and the reproduction's load generator, one run each, on 32 cores with a load average of
25 to 185. Sizes are in MiB, and latencies in ms. The ranges are those of each minute's mean or quantile.

| Link, offered flushes/s, disks | Build | Minutes | Live | Bucket | Packs, about | Flushes/s | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 650 Mbit/s, 5,000, 30 | Before | 4-7 | 469 | 1,713-2,015, rising | | | 177-183 | 241-308 |
| | Final | 5-12 | 478 | 1,421-1,465 | 710 | 4,835-4,919 | 174-184 | 228-297 |
| | Final | 5-20 | 480 | 1,421-1,483 | | | 174-185 | 228-297 |
| 200 Mbit/s, 2,500, 10 | Before | 10-20 | 160 | 2,152-2,466 | 1,300 | 2,414-2,474 | 227-246 | 353-485 |
| | Failed attempt | 10-24 | 160 | 1,924-2,399 | 560 | 2,338-2,483 | 228-271 | 320-922 |
| 60 Mbit/s, 2,500, 10 | Failed attempt | 17 | 160 | 1,646, rising | 980 | 556 | 4,563 | 4,933 |
| | Final | 5-12 | 159 | 520-752 | 400 | 350-598 | 4,003-4,945 | 4,887-13,736 |
| | Final | 5-20 | 160 | 520-760 | | | | |

**Cost.** On a full link, flushes and checkpoints get slower. At 200 Mbit/s the log grew from about 1,000 to 1,600 MiB, which used up what
the packs saved; the earlier build levelled off there too. At 60 Mbit/s, some minutes had a p99 of 11 to 14 s instead of 5.

**A lead that was no leak.** `retries_drain_after_the_write_limit_drops_during_gc` fails for a few values of `WAKEDISK_LOAD_SEED`, by its limit
of 1,500 slots or its p99 of 900. Over 60 seeds, the slots were at most 1,460, and one p99 was 930; with these fixes disabled, 2 of 42 exceeded 900.
The store still throttles when the slots are counted, so their backlog drains at only about 3 a second. Three seeds with 1,358 to 1,460 slots
had 388 to 767 after five more minutes. The limits lie in the tail of the usual spread, and the test is unchanged.

**Tests.** `plateau.rs`, and `lagging_compaction_gets_as_many_bytes_in_flight_as_packs`.
