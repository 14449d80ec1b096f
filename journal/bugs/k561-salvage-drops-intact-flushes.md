# K561: `accept-checkpoint` discarded intact flushes

**Found by** an independent test of log servers. The 291st of 300 flushes was damaged on the last server, and the disk continued from generation 0.

**Cause.** A salvage was a takeover that needed no proof. Any other failure of it, a stall included, fell back to the checkpoint.

**Fix.** The chain ends before the first record whose replay has failed. Damage that is not one record's, such as a missing pack, is found by a binary search. A damaged
commit object, batch index or checkpoint table is skipped, since any unbroken chain is a prefix of the disk's history. A stall fails the command.

**Cost.** A damaged chain is read and repacked again, up to log2 of its length times if no record names the damage. Takeovers are unchanged.

**Tests.** The first three in `rules/server_takeover/salvage.rs`. Each was seen to fail.

## The remainder: log stores behind a lost descriptor

**Found by** the search for other instances. Only the descriptor named the log stores and lane groups, so a discard lost 20 of 20 flushes that all three stores had.

**Fix.** The salvage lists the log in this host's log stores, and else in those of the other listed hosts. The lanes' numbers give the groups, and their first slots the floors. The report without `--discard-flushes` counts those records too.

**Cost.** A LIST of each store, and a GET of each host's descriptor, only behind a lost descriptor.

**Test.** `discard_behind_a_lost_descriptor_keeps_the_flushes_in_the_log_stores`, seen to fail without the fix.
