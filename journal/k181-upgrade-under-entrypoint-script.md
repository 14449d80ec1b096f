# K181: `upgrade` below a container's entrypoint script killed the host

**Found by** an independent test of the operator's tools. `upgrade` succeeded, the container ended, and about 40 completed writes were lost.

**Cause.** The [check of K72](k72-upgrade-of-pid-1.md) looked only at the direct parent. It also trusted any `NOTIFY_SOCKET`, and any daemon that
had started with `--replace`. In the other direction, it [refused daemons for which nothing waited](k120-upgrade-refuses-adopted-daemon.md).

**Fix.** In a PID namespace, the replaced process does not exit. It becomes the subreaper of its successor, passes signals to its children, and
exits with the last. The successor gets its own process group, since a second SIGINT would abort its stop.

It still exits if a service manager follows the successor: systemd, which must be the parent of its main process, or another subreaper. A
short-lived orphan reports who has adopted it. A later successor thus finds the first process, so only one ever waits.

A daemon of 0.3.0 always exits. The command refuses it if no process between it and PID 1 has another child.

**Cost.** The first process keeps its idle memory. **Limits.** A subreaper that is not PID 1 and exits with the daemon, such as `tini -s`, is taken for a
service manager. `host --replace` always makes the daemon exit, as documented.

**Tests.** `daemon_in_a_container_outlives_its_successors_and_passes_signals_to_them`, which replaces the refusal of init's child in
`main_process_of_a_container_refuses_an_upgrade`; `upgrade_of_0_3_0_as_the_main_process_of_a_container_is_refused`; and
`api/upgrade_under_entrypoint_script_loses_writes.py`.
