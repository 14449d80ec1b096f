# K373: one older version of a head stops a host's deletes

**Found by** an independent test of the fix of [K327](k327-restore-of-recent-snapshot.md), which introduced it. A MinIO with four drives crashed together with
the writer of a head, and two drives kept the new version. GETs then returned either version ([K337](k337-partial-swap-alternates.md)). A surviving host reported a restored bucket in 3 of 3 runs, and sent no DELETE until
its restart. The same happened when an operator replaced a lost head by an earlier copy 3 s after the host had written it, but not after 30 s. No data was lost.

**Cause.** `rollback_guard.rs` takes one read of a lower `swap_count` as proof of a restore.

**Why it is open.** The host sees the same responses in two histories. It reads a tombstone, the store stops, and the head is live again: either the bucket was restored, or that
one head went back. In both, the DELETE would remove packs that the head references. These alternatives were rejected without being implemented:

| Rejected | Reason |
|---|---|
| Read the head several times | An alternating head can return the older version each time, and a restored one can be swapped beyond the remembered version meanwhile |
| Trust only the host's own writes | It would miss a restore that undoes a peer's purge |
| Require two older heads | A restore may undo a single purge |
| Refuse only the DELETEs of that disk's packs | One head may be the only evidence for a restore that affects other deletes too |

K327's second fix widened it: after a refused DELETE of packs, the head's version does not expire (`pack_owner_heads.rs`). An independent test showed that
in 4 of 6 runs after 30 s, with `leads/rejected_delete_retains_head.py`. That fix stays, since it prevents a loss of data.

**Tests.** `leads/partial_head_stops_deletes.py` and `leads/restored_head_stops_deletes.py`.

**Resolution.** [Validated deletion](../validated-deletion.md) replaced the guard.
