# K65: failure detection was wrong in both directions

An independent test of takeover found both bugs.

**A host was sealed after its heartbeats had resumed.** A claim that an outage had delayed conflicted with a new
heartbeat, and was repeated. A takeover that only failure detection requested now ends at that conflict.

**Nine dead hosts took 28 s**, because a survivor watched only three logs at a time. A host that finds a peer overdue
and silent now watches all logs for the next 10 s. That costs it two GETs and two probes a second for each host in that
time.

**Still open.** A later run of `takeover/partition_outage_seals_healthy_host.py` failed. In concurrent runs it then showed the bug in 3 of 24,
against 4 of 24 on an earlier development build and 24 of 24 on 0.3.0. From reading, the store client keeps repeating the refused claim,
which can land after the outage before the first heartbeat does. A lead is to give up such a claim, and to restart the failure timeout once
the descriptor is writable. The script is an intermittent expected failure.

**Tests.** `watcher_does_not_seal_a_host_whose_heartbeats_have_resumed` and
`survivor_takes_over_many_hosts_that_crash_together`.
