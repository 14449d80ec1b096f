# K227: `limit` during a wake advised a takeover of a healthy host

An independent test of the clients saw `host_unreachable` with "has been replaced" in 1 of 80 concurrent commands, without a fault.

**Cause.** The head names the host before the export exists. `limit` forwarded itself to its own host, which took the head for
that of an earlier process.

**Fix.** If the head names this host and there is no export, `limit` waits for the disk's lock and looks again. It does not hold
the lock while it reads the store, and still changes the limits of an export without it.

**Tests.** `limits_wait_for_a_wake_on_their_host`, `lifecycle/limit_during_wake_reports_replaced_host.py`.
