# K517: `verify` missed lost points and skipped data

**Found by** an independent test of backups. It exited with 0 after a record was lost, and when a snapshot was deleted during the comparison.

**Cause.** It started only from records. A cursor whose snapshot was gone jumped to the last one, and kept its offset.

**Fix.** It reports each replica that no record has, and one whose keys are unavailable. Only the base of the next backup passes its offset on; otherwise the comparison starts again.

**Cost.** One listing of the replicas per verification.

**Test.** `reports_and_rebuilds_a_lost_or_damaged_record`, `verify_skips_nothing_if_a_snapshot_is_deleted_meanwhile`. Seen to fail with the fix disabled.
