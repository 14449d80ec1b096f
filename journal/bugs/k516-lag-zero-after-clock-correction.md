# K516: the lag was 0 after a clock correction

**Found by** an independent test of status reports and clocks. Every pass failed, and the status showed neither lag nor error.

**Cause.** Passes were ordered, and the lag measured, by the wall clock.

**Fix.** Errors are always published, passes are ordered by the stored clock, and the lag is the larger of both measurements.

**Cost.** None beyond K513.

**Test.** `shows_the_lag_and_the_error_after_a_correction_of_the_clocks`. Seen to fail with the fix disabled.
