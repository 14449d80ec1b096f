# K272: a corrupted listing of a lane made `fsck` abort its host

An independent test with a proxy that flips bits found it. With a flipped high digit of a slot number, the host allocated memory
until it died. With a low digit, `fsck` reported commit objects as missing that had never existed.

**Cause.** `check_lane` took the lane's end from an unconfirmed listing, and collected every slot number below it.

**Fix.** It uses `list_lane_for_seal`, which confirms the last slot with a GET. The check for an unused log (K235) had the
same flaw, found by reading: it would have sent one GET for each slot number. It got the same fix, without a test of its own.

**Tests.** `corrupted_listing_of_a_lane_causes_no_problem_in_fsck` and `leads/corrupted_lane_listing_aborts_host_in_fsck.py`.
