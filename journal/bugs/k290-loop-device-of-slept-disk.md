# K290: a loop device of a sleeping disk failed another disk's sleep

**Found by** an independent test of the fix for [K243](k243-loop-device-not-found.md). A disk slept below an overlay with a loop device.
One later write to that device failed the snapshot and sleep of an independent disk.

**Cause.** Every loop device with an unknown backing device counted as above each disk with a filesystem of the host.

**Fix.** That of [K288](k288-unrelated-loop-device-fails-sleep.md).

**Test.** `guests/loop_device_of_slept_disk_fails_other_sleep.py`.
