# K240: a volume across two block devices blocked a graceful stop

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md), which had introduced it. The stop took 613 s, and the
first disk's guest ended.

**Cause.** Each disk was suspended right after its own flush. The other disk's flush of the shared volume then waited for a request that
only the next daemon could answer.

**Fix.** A block device is suspended only once every disk's lock is held and no flush of a page cache can run. Two passes over the
disks would not do: a sleep or snapshot could start a flush between them.

**Cost.** Block devices are served until the slowest one is flushed. Disks of other protocols do not wait.

**Test.** `guests/volume_across_disks_blocks_stop.py`.
