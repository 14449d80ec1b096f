# K242: a sleep dropped the writes of a loop device

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md). With a loop device directly on the block device, a sleep
failed and left the disk awake. A later one succeeded without completed writes: 71 of 118 and 0 of 131 appends to an ext4 were stored.

**Cause.** A loop device writes to its backing device as a process does. The sleep's read-only flag made that writeback fail with `EPERM`.
The kernel dropped the pages and reported the error once.

**Fix.** A sleep does not set the flag below a loop device. The check after the removal still finds every late write. A failed
writeback of any stacked device [ends the attachment](k241-volume-across-disks-blocks-sleep.md).

The guest tests had set `dirty_writeback_centisecs` to 0 to keep writes cached. With that value Linux writes the first dirty page of a
new device back at once, which hid three of the bugs that this test found. They now use 360000.

**Tests.** `guests/sleep_drops_writes_of_loop_device.py` and `guests/sleep_drops_appends_above_loop_device.py`.
