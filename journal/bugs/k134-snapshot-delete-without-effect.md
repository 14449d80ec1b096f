# K134: `snapshot delete` succeeded without effect

An independent test of the fix for K58 found it, with a paged snapshot, a conflicting swap and one corrupted response.

**Cause.** After damage, the edit is repeated without pages. It had already resolved the snapshot's id, and took the absence of that
id from the head for a finished deletion.

**Fix.** Without pages, the snapshot must be in the head. Otherwise the request fails with the damage.

**Tests.** `deletion_of_a_paged_snapshot_does_not_succeed_without_its_page`, and `fencing/snapshot_delete_succeeds_without_effect.py`.
