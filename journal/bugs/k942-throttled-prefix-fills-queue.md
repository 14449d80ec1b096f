# K942: operations on one throttled prefix filled the queue of operations

**Found by** an independent test of [that queue](../operation-queue.md). The store refused every request for the heads of some disks, which were woken at 6 a second. Wakes of other disks took up to 45 s or were refused, against at most 5.8 s with 0.5.0.

**Cause.** Their requests made the store look behind, so only 16 operations ran, and each kept its place until its timeout.

**Fix.** An operation's request that has failed eight times in a row counts neither as waiting nor as a running operation. All such requests also share one turn in their window. In one run each of the finder's script, the slowest other wake took 3.5 s with
a token of its own, and 5.8 s with the same token.

Ending an operation's place by its age was rejected on paper: it would admit three a second into a store that serves fewer. A bound for each owner would not help with one token.

**Cost.** A store that refuses nearly all requests again gets every operation, and they time out. The shared turn was not run at the size of a fleet.

**Test.** `operations_on_a_throttled_prefix_leave_the_queue_to_others`. It was not run without the fix; the finder's script failed in 4 of 4 runs then.
