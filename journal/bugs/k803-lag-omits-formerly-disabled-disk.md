# K803: the lag omitted the time of a `disable`

**Found by** an independent test of the fixes of K510 to K527. After `tenant enable`, a failing disk seemed current at the previous pass.

**Cause.** A disk that a pass did not list as behind counted as current then, which the fix of K442 made false.

**Fix.** That conclusion needs a disk that the previous pass covered: not one of a tenant if any was disabled, and none that was deleted, missing or without a point.

**Cost.** In that case the lag counts from the disk's newest point, which may overstate it.

**Test.** `the_lag_includes_the_time_for_which_a_tenant_was_disabled`. Seen to fail with the fix disabled.
