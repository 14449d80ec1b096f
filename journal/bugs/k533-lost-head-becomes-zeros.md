# K533: `create` turned a disk with a lost head into zeros

**Found by** an independent test of operators' mistakes. `wake` said that the disk did not exist, and its backup began to expire.
Once, the old holder went on acknowledging flushes beside the new disk.

**Cause.** The lookup of a name read only `heads/`, although `live/` still had the key.

**Fix.** A key without a head that `live/` or `deleted/` has is damage, in every lookup and before every creation. That holds
before `finalize` too, because hosts write the entries in every stage. Only a head that 0.4.0 created in such a bucket has none.
No second disk can get the name, so no old holder runs beside one.

**Cost.** One more round trip of three hedged GETs before the reservation of a new name: a fork takes five instead of four,
counted on the simulated clock. The time on the standard store was not measured. It has since been removed.

**Test.** `no_request_takes_the_key_of_a_lost_head`, seen to fail without the fix.

**Measured.** `bench start`, three alternating runs on 32 idle cores: p50 365 ms (364–378) on 0.5.0, and 427 (422–429) with all fixes of this release.

## The remainder: a finished head, and the round trip

**Found by** the model of lost objects. A final tombstone has no index entry, so a new disk took its key, and putting it back replaced that disk's head.

**Fix.** A finished head leaves a marker, and a creation that finds it takes the next incarnation. The reads now run beside the reservation's PUT, so a fork takes
four round trips again. [Both designs](../lost-and-restored-objects.md#the-check-beside-a-creation).

**Cost.** One PUT by GC, and one object that stays, for each purged name.

**Measured.** Four runs of the three builds at once, beside other work at a load average of 84 to 171. The new one was a debug build. Each figure is a p50 in ms.

| | 0.5.0 | With the round trip | Without it |
|---|---|---|---|
| `bench start --case fork`: fork, wake and first read | 661, 489, 397, 494 | 655, 576, 447, 596 | 571, 516, 410, 526 |
| Its fork alone | 473, 346, 279, 336 | 508, 424, 331, 451 | 405, 363, 292, 371 |
| `bench fork --forks 100` | 461, 401, 445, 446 | 661, 494, 582, 571 | 683, 471, 503, 404 |

**Tests.** `new_disk_survives_the_return_of_a_lost_final_tombstone` and `refused_creation_loses_no_flush_of_an_awake_disk_whose_head_is_lost`, seen to fail without their parts of the fix.
