# K292: an unrelated, stalled loop device blocked the service's restart

**Found by** an independent test of the fix for [K243](k243-loop-device-not-found.md). No daemon ran 100 s after `systemctl restart`.

**Cause.** Every loop device with an unknown backing device counted as above each disk with a filesystem of the host. The process that
flushed it could not exit, and systemd waited for it.

**Fix.** That of [K288](k288-unrelated-loop-device-fails-sleep.md). `guests/stalled_loop_device_blocks_sleep.py` used to expect that such a device fails a sleep,
and now expects a success with the completed write.

**Test.** `guests/stalled_unrelated_loop_device_blocks_restart.py`.
