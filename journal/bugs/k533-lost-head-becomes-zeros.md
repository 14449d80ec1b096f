# K533: `create` turned a disk with a lost head into zeros

**Found by** an independent test of operators' mistakes. `wake` said that the disk did not exist, and its backup began to expire.
Once, the old holder went on acknowledging flushes beside the new disk.

**Cause.** The lookup of a name read only `heads/`, although `live/` still had the key.

**Fix.** A key without a head that `live/` or `deleted/` has is damage, in every lookup and before every creation. That holds
before `finalize` too, because hosts write the entries in every stage. Only a head that 0.4.0 created in such a bucket has none.
No second disk can get the name, so no old holder runs beside one.

**Cost.** One more round trip of three hedged GETs before the reservation of a new name: a fork takes five instead of four,
counted on the simulated clock. The time on the standard store was not measured. [Why the check is not
concurrent](../lost-and-restored-objects.md#the-check-before-a-creation).

**Test.** `no_request_takes_the_key_of_a_lost_head`, seen to fail without the fix.

**Measured.** `bench start`, three alternating runs on 32 idle cores: p50 365 ms (364–378) on 0.5.0, and 427 (422–429) with all fixes of this release.
