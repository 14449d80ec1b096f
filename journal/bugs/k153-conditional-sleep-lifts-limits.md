# K153: a refused conditional sleep lifted the disk's limits

**Found by** an independent test of the fix of K151, which introduced it. No release has it.

**Cause.** A sleep removes the limits so that queued requests finish, and the comparison of versions then waited for the name lock.

**Fix.** The limits apply during that wait.

**Tests.** `limits_apply_and_can_change_while_a_conditional_sleep_waits_for_a_snapshot` and `leads/refused_conditional_sleep_lifts_limits.py`.
