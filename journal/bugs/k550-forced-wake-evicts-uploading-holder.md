# K550: a forced wake dropped the completed writes of a holder that was uploading them

**Found by** an independent test of files, which wrote 400 MiB without `fsync` on a link of 1 Gbit/s. The wake succeeded without any of them.

**Cause.** The holder had 1.5 s for its sleep, and 0.4 s to reach the store. A holder that re-attached the disk had 30 s.

**Fix.** The wake waits while the holder makes progress. [The design](../forced-wake-progress.md) has the options and the cost.

**Tests.** `forced_wake_waits_for_as_long_as_the_holder_uploads`, `forced_wake_waits_for_a_holder_with_a_slow_store` and
`outage_of_both_hosts_does_not_count_against_the_holder`. Each fails with a fixed 1.5 s.
