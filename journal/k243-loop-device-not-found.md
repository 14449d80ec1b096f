# K243: a sleep missed a loop device

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md). A sleep succeeded without a write to a loop device whose
backing file was on the disk's btrfs, or in a directory that the packaged service cannot search.

**Cause.** A loop device was matched by the device number of its backing path. A btrfs subvolume has an anonymous number, and a failed
`statx` was ignored.

**Fix.** If `statx` fails, the flush process asks the loop device with `LOOP_GET_STATUS64`. An anonymous number is resolved through the mount
of the path, or of its nearest visible ancestor. The request is not the first choice, since it waits for an unrelated network filesystem.

**Limits.** A loop device is missed if its backing file is on an overlay or FUSE filesystem above the disk, or if the daemon can neither see
that file nor open the loop device.

**Tests.** `guests/sleep_misses_loop_device_on_btrfs.py` and `guests/service_misses_loop_device.py`.

**Still open.** An independent test of this fix showed three loop devices that a sleep misses: one on an overlay, one that another
mount namespace set up on a bind mount of the disk's btrfs, and one whose backing path names another file for the daemon. The last could
use `LOOP_GET_STATUS64` instead of the path. `guests/sleep_misses_loop_device_{on_overlay,of_container,with_ambiguous_path}.py` are expected failures.
