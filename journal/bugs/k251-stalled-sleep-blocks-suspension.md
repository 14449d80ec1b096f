# K251: a stalled sleep keeps a stop from suspending other block devices

An independent test of the fix of [K246](k246-stalled-wake-blocks-suspension.md) found it. Release 0.3.0 does not have it.

**Cause.** Since the fix of [K240](k240-volume-across-disks-blocks-stop.md), each block device waits for the flushes of all others,
whether or not they share a volume.

**Fix.** It waits without a limit only for those that share one. See [K250](k250-stop-during-resumption-blocks-volume.md).

**Test.** `guests/stalled_sleep_blocks_suspension.py`.
