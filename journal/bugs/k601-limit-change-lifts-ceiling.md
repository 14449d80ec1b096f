# K601: a token lifted the host's rate ceiling by alternating its limit

**Found by** an independent test of tenants: 197 to 526 MiB/s under a ceiling of 1 MiB/s.

**Cause.** A request is paid for by the delay of its successors, and each change of the limits forgot that debt.

**Fix.** A change keeps the amount that is owed, which is paid at the highest rate since it was charged. My first attempt converted it to the new rate in both directions, so
lowering a limit to 1 byte/s made the last 100 ms of reads cost hours; an existing test of limits hung on that.

**Another instance.** A conditional sleep starts the delayed requests at once before it compares the version, and did not charge them, so a loop of refused sleeps
lifted the limit too. They are now charged, and no further such bypass begins until the disk and its quotas have caught up.

**Cost.** None without limits. A throttled guest pays for its queued requests after a refused conditional sleep, instead of not at all.

**Tests.** Each was seen to fail without its fix: `change_of_limits_keeps_the_amount_that_is_owed`, `lower_limit_neither_raises_nor_forgives_what_is_owed`, and `bypass_releases_waiting_requests_and_keeps_the_limits`, which had asserted that a bypass is free.
