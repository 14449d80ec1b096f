# K561: `accept-checkpoint` discarded intact flushes

**Found by** an independent test of log servers. The 291st of 300 flushes was damaged on the last server, and the disk continued from generation 0.

**Cause.** A salvage was a takeover that needed no proof. Any other failure of it, a stall included, fell back to the checkpoint.

**Fix.** The chain ends before the first record whose replay has failed. Damage that is not one record's, such as a missing pack, is found by a binary search. A damaged
commit object, batch index or checkpoint table is skipped, since any unbroken chain is a prefix of the disk's history. A stall fails the command.

**Cost.** A damaged chain is read and repacked again, up to log2 of its length times if no record names the damage. Takeovers are unchanged.

**Tests.** The first three in `rules/server_takeover/salvage.rs`. Each was seen to fail.
