# K310: a few hanging PUTs of one heartbeat ended the lease

The fix of K275 added GETs, which shifted the random sequence of `hanging_requests_do_not_block_the_lanes`; its p99 rose to 477 ms.
The first guess was that the GETs delayed something. But a build without `RollbackGuard` failed too, on 1 of 57 seeds.

**Cause.** A trace showed one heartbeat that took 4.1 s, and nearly all slow flushes during and just after it. The lease ends 1.5 s after a
heartbeat is first sent, and each flush then needs a read of the descriptor. With duplicates after 0.5, 1.5 and 3.5 s, two hanging PUTs
were enough to end the lease, and three left it expired for 2 s.

**Fix.** A heartbeat's duplicates follow after 0.5, 1, 1.5 and 2.5 s. Their credit is unchanged.

**Test.** That test, with its unchanged seed.
