# K354: after a restore, compaction copies a fully live pack

An independent test of the API found it. A snapshot and the restored content used disjoint halves of one pack. `gc` moved 4,195,456 bytes,
and the stored bytes went from 8,391,806 to 8,392,276. That happened once, and cost only the copy.

**Cause.** `get_live_bytes` in `crates/engine/src/gc/roots.rs` takes the largest share of any manifest, not the union of the shares.

**Fix.** Before it compacts a pack that a snapshot of a restored disk references, GC reads all pages and counts the union of the live entries.
It keeps the excess over the estimate until a snapshot is dropped, so that an awake disk does not read them after each checkpoint.
The sum of the shares would need no read, but overestimates ordinary snapshots, and so prevents useful compactions.

**Test.** `api/compaction_after_restore_frees_nothing.py`.
