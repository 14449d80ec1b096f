# K181: `upgrade` below a container's entrypoint script killed the host

**Found by** an independent test of the operator's tools. `upgrade` succeeded, the container ended, and about 40 completed writes were lost.

**Cause.** The [check of K72](k72-upgrade-of-pid-1.md) looked only at the direct parent. It also trusted any `NOTIFY_SOCKET`, and any daemon that
had started with `--replace`. In the other direction, it [refused daemons for which nothing waited](k120-upgrade-refuses-adopted-daemon.md).

**Fix.** In a PID namespace, the replaced process does not exit. It becomes the subreaper of its successor, passes signals to its children, and
exits with the last. The successor gets its own process group, since a second SIGINT would abort its stop.

It still exits under systemd, which must be the parent of its main process. A
short-lived orphan reports who has adopted it. A later successor thus finds the first process, so only one ever waits.

A daemon of 0.3.0 always exits. The command refuses it if it descends from the container's PID 1, unless that is systemd or the command shares
a closer ancestor with it. `SO_PEERCRED` names the process that created the control socket, so the command takes the daemon's process id
from the credentials of a reply. That daemon logs the request as a failed hand-over.

The first version trusted every subreaper, also `tini -s`, and the second one that had also started the command. Nothing shows whether
a subreaper will wait for the processes that it adopts, so none is trusted now. For 0.3.0 it still trusted `NOTIFY_SOCKET`, a replacement, and a script with a second child.

**Cost.** The first process keeps its idle memory. **Limits.** A script that runs the command for a daemon of 0.3.0, and then exits with
that daemon, still ends the container: it looks like a shell that stays. `host --replace` always makes the daemon exit, as documented.

**Tests.** `daemon_in_a_container_outlives_its_successors_and_passes_signals_to_them`, which replaces the refusal of init's child in
`main_process_of_a_container_refuses_an_upgrade`; `upgrade_of_0_3_0_as_the_main_process_of_a_container_is_refused`;
`api/upgrade_under_entrypoint_script_loses_writes.py` and `api/upgrade_by_subreaper_loses_writes.py`.
