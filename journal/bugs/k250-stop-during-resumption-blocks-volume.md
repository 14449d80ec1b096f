# K250: a stop during a resumption hangs below a shared volume

An independent test of the fix of [K246](k246-stalled-wake-blocks-suspension.md) found it, which caused it.

**Cause.** A block device that is still resuming has no export, so the others do not wait for it. One is suspended, and the other's flush
of their volume then waits for the next process, as in [K240](k240-volume-across-disks-blocks-stop.md).

**Fix.** The stop reads from sysfs which devices share a stacked device or a btrfs. A device is suspended only once no flush of those can run,
whether they are served or still resuming. That also removes [K251](k251-stalled-sleep-blocks-suspension.md).

A loop device whose backing file the daemon cannot see counts as shared by all devices with a writable filesystem.
sysfs does not show every other dependency, such as an external journal. So a device also
waits for the flushes of all others, but for at most 5 s. If the listing fails, it waits for all without a limit.

**Cost.** A stalled operation on one block device delays the suspension of the others by 5 s.

A flush through such a dependency that outlasted those 5 s still waited for the next process, which was [K301](k301-external-journal-blocks-stop.md).

**Tests.** `guests/stop_during_resumption_blocks_volume.py` and `guests/stop_during_two_resumptions_blocks_volume.py`.
