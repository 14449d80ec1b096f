# K841: a refused `create` made a takeover by 0.5.0 discard a lost head's flushes

**Found by** an independent test of the fix of [K533](k533-lost-head-becomes-zeros.md), which had caused it. **Partly fixed.**

**Cause.** To save a round trip, a creation writes its reservation while it looks for traces of a lost head, and leaves it there if it finds one. This release reads that as a damaged head.
0.5.0 reads an intact head that does not name the log, and frees the disk's records.

**Fix.** A host whose latest listing has a log of 0.5.0 looks first, as for a reused name. Creations and forks beside 0.5.0 therefore take a LIST and more round trips; that was not timed.

**Open.** A host of 0.5.0 that starts after the refused request, or before the creator has listed its log, still does so. A second independent test (K843) showed the latter among 20 hosts, of which only 12 list at once, and the others within a minute. Overwriting the reservation with undecodable bytes would narrow that, but a concurrent creation
by 0.5.0 leaves the same traces as a loss, and its name would then stay damaged. A new format would close it.

**Tests.** `refused_request_leaves_the_key_of_a_lost_head_empty_beside_the_previous_release`, seen to fail without the fix. `k841_later_old_host_frees_lost_heads_records.py` is an expected failure for the rest.
