# K319: a deliberate read-only remount failed snapshots and sleeps

**Found by** an independent test of the fix for [K287](k287-stopped-vfat.md), which caused it. It takes no fault. A healthy FAT, or an ext4 with
`errors=remount-ro`, got `mount -o remount,ro` from another mount namespace, through a bind mount that was then unmounted, or on the host of a daemon
with its own PID and mount namespaces. Snapshots failed, and the sleep needed `--discard-unflushed`, even after `remount,rw` and `umount`.

**Cause.** A read-only superblock without a read-only mount counted as stopped by an error. A deliberate remount sets the flag of only the mount that
it names, and that mount may be gone or invisible to the daemon.

**Fix.** The rule applies only to an ext4 whose `errors_count` is nonzero. FAT has no such counter, and its mount table is the same after
an error and after such a remount, so K287 is open again.

**Limit.** By reading: `errors_count` includes the errors of earlier mounts, so such a remount of an ext4 with recorded errors can still count as an error's.

**Tests.** `guests/read_only_remount_fails_sleep.py` and `guests/container_daemon_fails_after_read_only_remount.py`.
