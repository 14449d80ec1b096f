# K65: failure detection was wrong in both directions

An independent test of takeover found both bugs.

**A host was sealed after its heartbeats had resumed.** A claim that an outage had delayed conflicted with a new
heartbeat, and was repeated. A takeover that only failure detection requested now ends at that conflict.

**Nine dead hosts took 28 s**, because a survivor watched only three logs at a time. A host that finds a peer overdue
and silent now watches all logs for the next 10 s. That costs it two GETs and two probes a second for each host in that
time.

**A repeated claim arrived before the first heartbeat after an outage.** After the first fix, `takeover/partition_outage_seals_healthy_host.py` still
showed the bug in 3 of 24 concurrent runs, against 24 of 24 on 0.3.0: the store client kept repeating the refused claim. A watcher now starts the last 10 s
of a throttled host's 60 s only once the store evaluates its own writes of the descriptor. It learns that from a PUT under an ETag that no version has, which changes
nothing. Giving up the claim after a timeout was rejected: the next one would race in the same way, and a cancelled PUT can still land.

The race remains for a watcher of 0.3.0, for a host that answers no probe of its store, and if the store starts to refuse the watcher's writes only
during those last 10 s. `takeover/old_peer_seals_host_after_outage.py` shows the bug with a watcher of 0.3.0, which also lacks the first fix.
The other two cases follow from the code, and were not measured.

**Tests.** `watcher_does_not_seal_a_host_whose_heartbeats_have_resumed`, `survivor_takes_over_many_hosts_that_crash_together` and
`outage_of_one_descriptor_seals_its_host_only_if_no_heartbeat_follows`.
