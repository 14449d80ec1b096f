# K301: a stop hangs below an ext4 with an external journal

An independent test of the fix of [K251](k251-stalled-sleep-blocks-suspension.md) found it, which caused it. It takes no fault.

**Cause.** A block device waited only 5 s for the flushes of those that share no volume with it in sysfs, which does not show an external
journal. The journal's device was suspended during a slower flush of the filesystem, and that flush then waited for the next process.

**Fix.** The timeout applies only to a device whose flush is known not to reach others: one with no writable filesystem, a btrfs, or an
ext4 with an internal journal. Every device waits without a limit for the rest, and for those that share a volume with them. So the
rule needs no knowledge of an XFS's `logdev` or of other filesystems' members.

A sleep that has removed its device no longer counts as a flush, even if it is then stalled by the store.

An ext4 without an internal journal also shares a volume with every external journal in `/proc/fs/jbd2`. If one of those was never
resumed, the flush is skipped, as in [K265](k265-unresumed-device-blocks-stop.md).

**Rejected.** Waiting for every device's flush brings K251 back for a stalled resumption or snapshot. An exclusive `open` would show which
devices a filesystem has claimed, but its `close` can wait for requests that only the daemon answers.

**Cost.** An operation that is stalled on a device with another filesystem, such as XFS, delays the suspension of every block device.

**Limit.** A flush of such a filesystem still waited for the next process if a hidden member, such as a `logdev`, was never resumed
([K320](k320-unresumed-xfs-log-blocks-stop.md)).

**Tests.** `guests/external_journal_blocks_stop.py` and `guests/stop_with_unresumed_journal_blocks_filesystem.py`.
