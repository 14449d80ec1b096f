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

**Rejected.** Refusing bindings for a sealed log. The moved host passes them before it learns of the seal, and so does one of 0.3.0.

**Tests.** `fencing/host_on_outdated_copy_makes_recoverer_a_witness.py` and `host_that_is_moved_to_an_outdated_copy_makes_no_witness_there`.

## A current copy

A copy that had the host's last heartbeat still passed for the original. The host slept its disk there and truncated its log, and
the original's disk failed with `damaged`.

**Failed attempt, since reverted.** A copy that is made with PUT or CopyObject has new modification times. In this design, a host with log
stores creates `hosts/<log id>` once, reads its `Last-Modified` before it opens a lane group, publishes that, and reads it again after each heartbeat. Truncation of the log
stores and the clean-up at a stop wait for such a read. If the time differs, the host abandons the log, as after a failed heartbeat, so a
deliberate migration keeps its guests and leaves one log's records. A witness compares the time of the other log's marker after the
binding, and that of its own before it deletes. Equal times allow no deletion that was forbidden before.

An independent test showed that this protected only a host whose guests were idle, and added two bugs:

- A guest that flushes before the next heartbeat sends a commit or a pack to the copy, and its next commit in the shared log stores
  depends on that. The original's takeover then fails with `damaged`, also with an outdated copy. Only a check in each flush could
  prevent that, and it would make each flush wait for the main bucket.
- `Last-Modified` has a resolution of a second, so a mirror that copies the marker at once passes.
- A silent partition with `hosts/` stopped truncation and blocked a stop ([K307](k307-silent-host-marker-blocks-stop.md)).
- A rewritten or deleted marker made each host open a new log, and leak the old one's records ([K308](k308-rewritten-host-marker-leaks-records.md)).

Tag 36 of the descriptor held that time in no release.

| Rejected | Reason |
|---|---|
| Read the marker between heartbeats, and let a witness wait for two | A failing GET would end the lease |
| Record in the log stores which bucket a truncation relied on | The original already reports the loss. The record could name only what both buckets have |
| Stop truncating after a pause | Each pause would leak a log, and replication needs no pause |
| `x-amz-replication-status` and version ids | Replication keeps the ids, and a filesystem snapshot keeps both |

**Still open.** No fix exists for a copy that keeps the times. Pause a host, and copy the main bucket with all its metadata. In history A the
host continues on the original, and the copy is discarded. In history B its address now reaches the copy, and the original is kept. The host gets
the same response to every request in both, from the log stores too, and the unused bucket sends nothing. In A it must delete its
checkpointed records, or every pause would leak them, and a purge would erase nothing. So it deletes them in B.

**Tests.** `fencing/host_on_current_copy_deletes_records.py` and `fencing/flush_on_copy_damages_original.py` are expected failures.

**Closed in 0.5.0** by a [supported backup](../backup.md). Copies of a running cluster became unsupported, and the scripts of the remaining
cases were removed with that.
