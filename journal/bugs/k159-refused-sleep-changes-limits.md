# K159: a refused conditional sleep reverted or reset the disk's limits

**Found by** an independent test of the [fix of K153](k153-conditional-sleep-lifts-limits.md). The conditional sleep came with K10's fix.

**Cause.** `sleep_export_if` removed the limits and later restored those that it had read first. That overwrote a change in between, and
`set_limits` also discards the limiter's state. A suspension recorded the limits from before its page cache flush in the same way.

**Fix.** Sleeps and suspensions bypass the limiter, and leave its limits and state alone. A conditional sleep compares the version
before it begins a bypass, so at most one refused sleep per attachment lets delayed requests pass.

**Tests.** `refused_conditional_sleep_keeps_the_state_of_the_limiter`,
`limits_apply_and_can_change_while_a_conditional_sleep_waits_for_a_snapshot` and
`history/refused_conditional_sleep_{reverts_limits,resets_limiter}.py`.
