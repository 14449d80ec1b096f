# K320: a stop hangs if the device with an XFS's external log was not resumed

**Found by** an independent test of the fix for [K301](k301-external-journal-blocks-stop.md), which did not cause it. The test edits the resume record
of the log's device, so that the daemon leaves that device suspended. The daemon still ran 45 s after `SIGTERM`. A resumption that is only delayed
does not block the stop (`guests/stop_during_xfs_log_resumption.py`).

**Cause.** The stop flushes the filesystem, which waits for the log's device, and only the next daemon can answer that. `shared_volumes.rs` relates only
an ext4 to its external journal, and `StopBarrier::wait_until_flushable` ignores `has_unknown_members`.

**Open.** No fix was attempted. `guests/stop_with_unresumed_xfs_log_blocks_filesystem.py` is expected to fail.
