# K851: a requested pass left its own late upload to a tombstone

**Found by** the simulator, in seed 2000000000360, after the fix of K610.

**Cause.** A paused pass uploaded copies for a disk that had been transferred meanwhile. It examined that tombstone again, but since that fix an affected disk no longer led to its owner.

**Fix.** Only background jobs omit that step. They enqueue such a disk as an entry of its own.

**Cost.** None beyond that of the previous release.

**Test.** That seed, which failed without the fix.
