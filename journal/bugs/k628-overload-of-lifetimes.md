# K628: under an overload of lifetimes, none finished

**Found by** an independent test at scale, with an open loop of forks, wakes, sleeps and purges beside a zone's loss.

**Cause.** Every request started at once, and all shared the store's writes, so all reached `api-timeout` with a part of their requests spent.

**Fix.** [A queue](../operation-queue.md) before the operations, which refuses the excess without effect.

**Cost.** None while the store does not throttle, and few requests of operations wait for a connection. A wake that would have finished in the last quarter of its timeout is now refused.

**Test.** `excess_lifetimes_are_refused_early_and_the_others_finish`. Without the queue, 0 lifetimes finished instead of 622.
