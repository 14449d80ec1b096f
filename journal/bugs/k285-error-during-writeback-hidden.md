# K285: a snapshot hid an error that its own writeback found

**Found by** an independent test of the fix for [K260](k260-stopped-filesystem-hidden-by-sleep.md). The delayed allocation of an ext4 found a damaged
block bitmap, and the snapshot succeeded without the file.

**Cause.** `errors_count` was read before `syncfs`. With `errors=continue`, ext4 also discards the pages, and `syncfs` returns 0.

**Fix.** The check for a stopped filesystem follows the writeback, and an increase of `errors_count` during the writeback is a recorded error.

**Test.** `guests/snapshot_hides_error_during_writeback.py`.
