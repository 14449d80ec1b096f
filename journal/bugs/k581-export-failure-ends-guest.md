# K581: a temporary failure to export a disk at a start ended its guest

**Found by** an independent test of restarts, with a `socket-dir` without inodes, and with a mount service that was silent for 30 s.

**Cause.** Any failure of an export put the disk to sleep, which refuses the guest.

**Fix.** In a resumption it suspends the disk, and the resumption is repeated. Retrying with the disk open would have held its lock against a drain and a stop.

**Cost.** Two swaps of the head for each failed attempt, at most one a second.

**Test.** `resumption_waits_until_its_socket_can_be_created`. On 0.5.0 the socket never returns.
