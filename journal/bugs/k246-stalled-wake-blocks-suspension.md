# K246: a stalled wake kept a stop from suspending block devices

An independent test of the fix of [K240](k240-volume-across-disks-blocks-stop.md) found it; no release had it. A SIGKILL 30 s after
the SIGTERM then ended the devices.

**Cause.** Block devices waited for the suspension of every locked disk name to begin, also of one that was still waking.

**Fix.** They wait only for other block devices. A stalled operation on one of those still delayed them, which was [K251](k251-stalled-sleep-blocks-suspension.md).

**Tests.** `stalled_wake_of_another_disk_does_not_delay_the_suspension_of_a_block_device` and `guests/stalled_wake_blocks_suspension.py`.
