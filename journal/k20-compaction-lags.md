# K20: compaction lagged on a full link, and the bucket kept growing

**Found by** the `long-storm` scenario ([overload.md](overload.md)): at 5,000 flushes/s on 1 Gbit/s, the bucket grew by 200 MiB a minute.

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

**Tests.** `plateau.rs`, and `lagging_compaction_gets_as_many_bytes_in_flight_as_packs`.
