# An upgrade of a container's main process killed the host

Found by an independent test of open leads.

The kernel kills a PID namespace when its first process exits, and the successor with it.

**Fix.** PID 1 refuses a hand-over within its namespace. Its descendants [outlive their successors](k181-upgrade-under-entrypoint-script.md) instead.

**Test.** `main_process_of_a_container_refuses_an_upgrade`.

An independent test of upgrades found that only the predecessor checked, so an upgrade from 0.3.0 still killed the host.
The command now makes both checks too, and a successor refuses a predecessor that is PID 1:
`upgrade_of_0_3_0_as_the_main_process_of_a_container_is_refused`.
