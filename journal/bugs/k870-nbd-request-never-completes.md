# K870: a request of the NBD client could wait for ever on a lost connection

**Found by** reading for the cause of [K743](k743-benchmark-hangs-after-zone-loss.md). Only benchmarks and tests use this client.

**Cause.** When its connection ended, the driver dropped the receiver of its channel. Tokio then misses a message that another thread is just sending, and keeps it until the last sender is dropped. That request never completed.

**Fix.** The driver closes the channel, and receives until it is empty. It costs nothing while the connection lasts.

**Test.** None in the repository, since the race is between two instructions inside Tokio. A program that races a sender with the end of such a channel left a message behind in 26 of 20,000 runs with the drop, and in none with the fix.
