# K288: an unrelated loop device failed the service's snapshots and sleeps

**Found by** an independent test of the fix for [K243](k243-loop-device-not-found.md). The loop device was healthy, and had its
backing file on a btrfs in a directory of mode 700.

**Cause.** Every loop device with an unknown backing device counted as above each disk with a filesystem of the host. The daemon could
not open its mount point, which is a failure.

**Fix.** A loop device counts only with the evidence that K243 describes. The threads and timeouts for the writeback of the others are removed.
Some rare cases of K243 are open again.

**Test.** `guests/service_fails_for_unrelated_loop_device.py`.
