# K841: a refused `create` made a takeover by 0.5.0 discard a lost head's flushes

**Found by** an independent test of the fix of [K533](k533-lost-head-becomes-zeros.md), which had caused it.

**Cause.** To save a round trip, a creation writes its reservation while it looks for traces of a lost head, and leaves it there if it finds one. This release reads that as a damaged head.
0.5.0 reads an intact head that does not name the log, and frees the disk's records.

**First fix, which was incomplete.** A host whose latest listing had a log of 0.5.0 looked first. A host of 0.5.0 that started after the refused request, or before the creator had listed its log, still lost the flushes.
A second independent test (K843) showed the latter among 20 hosts. Overwriting the reservation with undecodable bytes would only have narrowed that.

**Fix.** Only a bucket of [format 6](../format-6.md) gets a reservation before the lookup. Release 0.5.0 cannot start on it, and cannot read the descriptors that a takeover needs.

**Cost.** Until `finalize`, a creation or fork takes a LIST and more round trips.

**Test.** `refused_request_leaves_the_key_of_a_lost_head_empty_while_the_previous_release_can_start`, seen to fail without the condition.
