# K180: a failed read made the host's filesystem drop completed writes

**Found by** following a lead from an independent test of block devices. The host had mounted ext4 from a device whose packs were damaged for a
while. Its writeback could not read the block bitmaps, and dropped a file's data. The next `sleep` succeeded.

**Cause.** Only a failed write ended the attachment. A filesystem also reads during writeback, and reports its errors to files, not
to the device.

**Fix.** A read that fails ends the attachment as a crash does, if the device has a stacked device or a writable filesystem. That is
decided from sysfs and `mountinfo` before the reply: the kernel may then remount read-only, and an `open` of the device can wait for this read.

Ending it on every failed read was rejected. A VMM's guest gets the error itself, and must be able to use the rest of a damaged disk.
The device's own cache reads only to complete a partial write, which then fails, so it drops no completed one.

**Cost.** The daemon cannot tell data from metadata, so a damaged disk must be mounted read-only. **Limit.** A filesystem that has no entry in `/sys/fs`,
and that only another mount namespace has, is not found.

**Tests.** `failed_read_ends_the_attachment_only_below_a_writable_filesystem` and `guests/failed_read_hides_lost_writes.py`. The script's first
version passed on the faulty build: with `flex_bg`, the mount had already fetched the bitmaps.
