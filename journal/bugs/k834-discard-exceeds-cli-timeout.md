# K834: the first `accept-checkpoint --discard-flushes` always timed out

**Found by** an independent test of lost logs, with log servers and a lost descriptor. The command failed after 81 s, and its repetition succeeded.

**Cause.** It waits 10 s for the descriptor and 70 s for the lease. The host extended its own timeout, but the CLI's deadline was 90% of 90 s.

**Fix.** `accept-checkpoint` and `abandon-log` extend the default of `--timeout` by the host's constant, to 160 s.

**Cost.** None.

**Test.** `lost_log_commands_outwait_the_lease_of_log_servers` checks the default. On real processes, the command failed after 81 s before the fix, and succeeded after 84 s with it.
