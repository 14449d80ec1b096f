# K322: a soft deletion succeeds but retains nothing

Open. An independent test of the fix of [K296](k296-used-fork-keeps-pending-pin.md) found it. A `delete` of a fork with a pending pin had read the
head when that was lost. The parent was purged, and GC put a tombstone at the head's key. The `delete` succeeded, and `undelete` failed with `not_found`.

**Cause**, from the code. After a conflict, `edit_released_head` in `crates/engine/src/lifecycle/edit.rs` accepts any head that the deletion
would not change, without comparing the disk ids.

**Lead.** Accept that head only if it has the id of the head that the request read. A tombstone of GC should give `not_found`.

**Test.** `fencing/delete_of_lost_head_succeeds.py`.
