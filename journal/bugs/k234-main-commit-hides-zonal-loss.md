# K234: a main-bucket commit did not reveal the loss of an earlier log store commit

An independent test of the stores found it. One flush went to the log stores, the next fell back to the main bucket, and the
host crashed before a heartbeat. When all three stores had lost the first commit, the wake succeeded without both flushes.

**Cause.** A main-bucket commit listed only the ends of the main bucket's lanes, so the gap in the generations looked like
a flush that was never acknowledged.

**Fix.** Rule `CheckGroupEnds`: every commit lists the ends of the lane groups other than its own. An end covers only slots
that all three stores have confirmed, so an intact store has them. The main bucket and the log stores are still read
concurrently, and the takeover starts again only if these ends show a gap in a store that it counted. The new field leaves
the header at version 3, because a reader that ignores it only lacks the check.

**Rejected.** Reporting each gap in a disk's generations: a later record can land while an earlier one is in flight.

**Cost.** About 42 to 80 bytes for each lane group in a main-bucket commit, and none without log stores.

**Tests.** `main_commit_exposes_a_commit_that_all_zones_lost`, `main_commit_makes_a_takeover_wait_for_the_only_copy` and
`leads/main_commit_hides_lost_zonal_commit.py` fail without the fix.
`main_commit_lists_no_slot_that_a_zone_has_not_confirmed` checks that no false damage results.
