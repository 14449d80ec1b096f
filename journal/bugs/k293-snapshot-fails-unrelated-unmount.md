# K293: a snapshot failed the unmount of an unrelated loop device

**Found by** an independent test of the fix for [K243](k243-loop-device-not-found.md). `umount` failed with `EBUSY` during snapshots.

**Cause.** Every loop device with an unknown backing device counted as above each disk with a filesystem of the host. Its mount point
was open during the writeback.

**Fix.** That of [K288](k288-unrelated-loop-device-fails-sleep.md).

**Test.** `guests/unrelated_loop_device_churn_fails_snapshot.py`.
