# K250: a stop during a resumption hangs below a shared volume

An independent test of the fix of [K246](k246-stalled-wake-blocks-suspension.md) found it, which caused it.

**Cause.** A block device that is still resuming has no export, so the others do not wait for it. One is suspended, and the other's flush
of their volume then waits for the next process, as in [K240](k240-volume-across-disks-blocks-stop.md).

**Still open.** K246's fix stays, because any stalled wake triggered that bug. Waiting for exactly the devices that share a volume,
including those that are resuming, would remove this and [K251](k251-stalled-sleep-blocks-suspension.md). It has not been attempted yet.

**Test.** `guests/stop_during_resumption_blocks_volume.py` is an expected failure.
