# K69: `--delete-retention 0s` was refused

**Found by** an independent test of the documented settings. **Cause.** The flag used the parser of timeouts, which accepts 1 ms to a day.

**Fix.** It and `--gc-reattach-timeout` accept 0 s to 3,650 days. No cost. **Test.** `accepts_a_retention_of_zero_or_of_several_days`.
