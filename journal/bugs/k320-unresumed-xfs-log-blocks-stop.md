# K320: a stop hangs if the device with an XFS's external log was not resumed

**Found by** an independent test of the fix for [K301](k301-external-journal-blocks-stop.md), which did not cause it. The test edits the resume record
of the log's device, so that the daemon leaves that device suspended. The daemon still ran 45 s after `SIGTERM`. A resumption that is only delayed
does not block the stop (`guests/stop_during_xfs_log_resumption.py`).

**Cause.** The stop flushes the filesystem, which waits for the log's device, and only the next daemon can answer that. `shared_volumes.rs` related only
an ext4 to its external journal, and `StopBarrier::wait_until_flushable` ignores `has_unknown_members`.

**Fix.** An XFS shares a volume with the devices in its mount options `logdev` and `rtdev`. If one of them was never resumed, the flush is skipped,
as in [K265](k265-unresumed-device-blocks-stop.md).

**Open.** Linux shows only the path that was given to `mount`. The stop can still hang if the daemon cannot resolve that path, as with a relative or
removed one, or if only another mount namespace has the filesystem. Skipping the flush of every such XFS would leave completed writes in the page cache
before a power-off.

An independent test of the fix reproduced those cases, and found three more: a mount that `umount -l` has detached, one that the packaged unit's `ProtectHome`
hides, and a volume over a third block device and a loop device on the XFS, since `list_related_devices` is not transitive. The expected failures are
`guests/stop_with_relative_xfs_log_blocks_filesystem.py`, `guests/service_stop_with_hidden_xfs_blocks_filesystem.py` and
`guests/stop_with_unresumed_xfs_log_blocks_stacked_volume.py`.

**Tests.** `guests/stop_with_unresumed_xfs_log_blocks_filesystem.py` and `external_devices_of_an_xfs_are_listed`. No test mounts an XFS with an `rtdev`.
