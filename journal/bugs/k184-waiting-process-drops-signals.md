# K184: the waiting process dropped SIGTERM if `/proc` was another namespace's

**Found by** an independent test of [K181's fix](k181-upgrade-under-entrypoint-script.md), with `unshare --pid --fork` and no `--mount-proc`. After an
upgrade, SIGTERM to the first process did nothing, and the supervisor's SIGKILL lost completed writes.

**Cause.** The process read its children from `/proc`, found that those ids were not valid in its namespace, and signalled nobody.

**Fix.** It signals the process group that it created for its first successor, and that each later one inherits. That needs no `/proc`.

**Tests.** `sigterm_reaches_the_successor_although_proc_is_that_of_another_namespace` and `upgrade/waiting_process_drops_signals.py`.
