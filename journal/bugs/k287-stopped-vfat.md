# K287: a sleep hid the writes of a stopped FAT

**Found by** an independent test of the fix for [K260](k260-stopped-filesystem-hidden-by-sleep.md). A read of a damaged file made the filesystem
read-only with dirty pages, and the sleep succeeded without them.

**Cause.** The check expected `EROFS` from `fsync`, which vfat does not return.

**First fix.** A filesystem of any type counted as stopped if it has `errors=remount-ro`, its superblock is read-only, and none of its mounts is.
One writable mount would not do, since a deliberate remount leaves the other mounts writable. The mounts of process 1 take precedence over the daemon's, since
`ProtectSystem=strict` makes a service's copies read-only (`guests/sandboxed_daemon_hides_stopped_vfat.py`).

**Open.** A deliberate remount can give the same mount table, so that rule failed healthy filesystems ([K319](k319-read-only-remount-fails-sleep.md)),
and no longer applies to FAT. The dirty flag in the boot sector was not tried as evidence. `guests/sleep_hides_stopped_vfat.py`,
`guests/sandboxed_daemon_hides_stopped_vfat.py` and `guests/sleep_hides_stopped_filesystem_across_disks.py` are expected to fail.
