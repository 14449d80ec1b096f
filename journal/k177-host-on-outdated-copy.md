# K177: a host that continued on an outdated copy made its recoverer a witness

Found by an independent test of a fix for [K66](k66-trimmed-inherited-data.md), which did not cause it. A host with log stores was paused,
and its endpoint was moved to an older copy of the main bucket, where another host had taken its log over. The records were then deleted
from all log stores, and a wake in the original failed with `damaged`.

**Cause.** A binding shows only that two hosts use the same bucket now. The moved host found the recoverer's log in the copy, and passed a
binding for its own log of the original. The check of heartbeats covered a moved witness, but not a moved host of the log.

**Fix.** A binding makes a witness only once that has read the log's descriptor twice afterwards, and found it `Active` with a higher swap
count. On an outdated copy no heartbeat of that log succeeds. The `witness` model has bindings, and shows the loss without this rule.

**Cost.** One GET for each new pair of logs, and about five with log stores. A host that crashes within a heartbeat of its first
binding has no witness, so its records stay stored. `seal_stops_a_flush_after_the_zones_were_cleaned_up` therefore lets one heartbeat
pass before its fault.

**Remainder.** A copy that has the host's last heartbeat passes for the original if the host continues there before a takeover. So can one
that replication still updates with earlier heartbeats. Hosts of 0.3.0 lack the rule.
`fencing/host_on_current_copy_deletes_records.py` shows the first case: the original's disk fails with `damaged`.

**Rejected.** Refusing bindings for a sealed log. The moved host passes them before it learns of the seal, and so does one of 0.3.0.

**Tests.** `fencing/host_on_outdated_copy_makes_recoverer_a_witness.py` and `host_that_is_moved_to_an_outdated_copy_makes_no_witness_there`.
