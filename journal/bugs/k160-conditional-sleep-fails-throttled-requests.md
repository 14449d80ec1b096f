# K160: a conditional sleep failed the requests that a limit delayed

**Found by** an independent test of the [fix of K153](k153-conditional-sleep-lifts-limits.md). 17 and 22 of 24 reads got `ESHUTDOWN`.

**Cause.** `begin_conditional_sleep` set `Closing` before the export drained, so that no write changed the version. That refused reads too.

**Fix.** If the version matches, the delayed requests run first, and the version is compared again: a delayed write thus succeeds,
and the sleep is refused. From then until the export has drained, the disk refuses only writes.

**Cost.** On a disk with limits, the sleep waits up to 1 s for the requests in flight, and new ones wait with it.

**Tests.** `conditional_sleep_fails_no_request_that_a_limit_delays`, `conditional_sleep_refuses_only_writes_while_its_export_drains` and
`history/conditional_sleep_fails_throttled_read.py`.
That script sent its read from another thread, which on a loaded machine got `EPIPE` because it ran only after the sleep. It now sends the read first.
