# K970: a rolled back descriptor hid the lanes that were added later

**Found by** an independent test of the fix of K950. A wake succeeded without 101 of 143 flushes, as on 0.5.0. **Partly fixed.**

**Cause.** A takeover seals and reads only the descriptor's lanes, and ignored the further ends in the commits that it read.

**Fix.** Such an end fails the takeover as damage, until the newest descriptor is put back.

**Cost.** None.

**Open.** Commits in the new lanes that no commit in an earlier lane has followed. One LIST after the last lane would show them always. It was not tried, since it is on the path of every takeover.

**Tests.** `descriptor_from_before_a_lane_was_added_fails_the_takeover`, seen to fail without the fix. `k970_rolled_back_descriptor_hides_last_lane.py` is an expected failure for the rest.
