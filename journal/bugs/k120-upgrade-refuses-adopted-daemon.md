# K120: `upgrade` refused a daemon that a container's init had adopted

**Found by** an independent test of the [fix of K72](k72-upgrade-of-pid-1.md), which introduced it. The guests continued.

**Cause.** The command checks on behalf of 0.3.0 whether the daemon's exit would end its container. It sees only the current parent,
and applied the check to later releases too, which know the parent that started them.

**Fix.** If its check fails, the command asks for the daemon's version on the control socket. Release 0.3.0 closes the connection,
and the refusal stands. A later release answers, and makes its own check.

That check had the same mistake if the parent exited before the daemon had started, as in `docker exec sh -c 'nohup ... &'`. Such a
daemon is in its shell's session, which a child of PID 1 cannot be, so it now counts as adopted.

A daemon that was started with `setsid -f` still looked like the child of an init that waits for it. No check can tell them apart, since only
init's program decides whether it exits. The [fix of K181](k181-upgrade-under-entrypoint-script.md) removes the check, and with it the refusal.

**Tests.** `daemon_that_the_init_of_a_container_has_adopted_is_upgraded`, `api/upgrade_refuses_reparented_daemon.py` and
`api/upgrade_refuses_session_leader.py`.
