# K245: a failed read ended the attachment below a read-only btrfs

**Found by** an independent test of [the fix for K180](k180-failed-read-drops-cached-writes.md), which had introduced it.

**Cause.** The mount was looked up by the device's number, but `mountinfo` has an anonymous one for a btrfs. The filesystem then counted as one of
another mount namespace, and so as writable.

**Fix.** A btrfs mount is matched by its source device.

**Test.** `guests/failed_read_ends_read_only_btrfs.py`.
