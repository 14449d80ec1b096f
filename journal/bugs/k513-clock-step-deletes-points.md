# K513: a step of the wall clock deleted restore points

**Found by** an independent test of status reports and clocks. A clock that was wrong by 40 days for 10 s deleted points, in either direction.

**Cause.** Expiry compared wall-clock stamps with the wall clock. So did the delay before a tenant is destroyed.

**Fix.** Both also need a timer on a stored clock that advances only by monotonic time. A pass takes the time of day once, as a vote of the target's clock, the source's and the stored one.

**Cost.** One PUT per pass and per minute, and one GET per host every 5 s. An outage of the target delays expiry. Points of 0.5.0 start their timers at the upgrade, so each may last up to twice its age once.

**Test.** `no_step_of_the_clocks_removes_a_point`, `a_step_of_the_clock_destroys_no_tenant_early`, `one_wrong_clock_changes_no_time_of_a_point`. Seen to fail with the fix disabled.
