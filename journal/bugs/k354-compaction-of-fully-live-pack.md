# K354: after a restore, compaction copies a fully live pack

Open. An independent test of the API found it. A snapshot and the restored content used disjoint halves of one pack. `gc` moved 4,195,456 bytes,
and the stored bytes went from 8,391,806 to 8,392,276. That happened once, and cost only the copy.

**Cause.** `get_live_bytes` in `crates/engine/src/gc/roots.rs` takes the largest share of any manifest, not the union of the shares.

**Lead.** Count the union of the live entries before compacting a pack that manifests of different branches share. Their sum would overestimate
it for ordinary snapshots, and so prevent useful compactions. No fix was attempted.

**Test.** `api/compaction_after_restore_frees_nothing.py`.
