# K835: a restore failed directly after `abandon-log`

**Found by** an independent test of lost logs. The error advised `accept-checkpoint --discard-flushes`, and a second attempt succeeded.

**Cause.** A restore, purge or `accept-checkpoint` joins the host's running takeover, and fails if that is stalled. A stalled takeover notices the abandonment only at its next read of the descriptor, up to a second later.

**Fix.** A request that has itself read the descriptor as `Recovered` ignores that stall, and waits for the takeover's result.

**Cost.** Up to one heartbeat interval, instead of the error.

**Test.** `restore_succeeds_as_soon_as_the_log_is_abandoned`, seen to fail with the fix disabled. Its first version passed without the fix, since the restore waited behind a wake of the same disk. On real processes, the restore failed in 2 of 2 runs before the fix, and not in the one run after it.
