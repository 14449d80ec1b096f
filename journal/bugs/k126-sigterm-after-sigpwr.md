# K126: SIGTERM after SIGPWR aborted a graceful stop

**Found by** following a lead from the [fix of K37](k37-repeated-signals.md). The daemon exited with "stopped by a second signal"
before it had made its guests' unflushed writes durable.

**Cause.** SIGPWR and SIGXCPU never aborted a stop, but they counted as its first signal. A power failure is followed by the system's
shutdown, whose only SIGTERM then counted as the second.

**Fix.** SIGTERM aborts a stop only after an earlier SIGTERM, SIGINT or SIGQUIT.

**Test.** `sigterm_aborts_only_a_stop_that_the_system_did_not_begin`.
