# Signals of the system aborted a graceful stop

Found by an independent test of restarts and upgrades.

No signal is read during a hand-over, so the first counted as the second. systemd then sent the successor another
SIGTERM. The kernel repeats SIGXCPU each second.

**Fix.** The predecessor passes its first signal to the process that it started, and waits for it. SIGXCPU and SIGPWR
never abort a stop, nor does SIGTERM in a process that took part in a hand-over: a predecessor of 0.3.0 exits early.

**Tests.** `stop_during_an_upgrade_stops_both_processes_gracefully`,
`signals_that_the_system_repeats_do_not_abort_a_graceful_stop`, and under systemd
`restart_during_an_upgrade_is_graceful`.

`guests/service_restart_during_upgrade_loses_writes.py` detected the start of the hand-over by the API outage that the fix of K61 removed.
It now waits for a line in the log.
