# K243: a sleep missed a loop device

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md). A sleep succeeded without a write to a loop device whose
backing file was on the disk's btrfs, or in a directory that the packaged service cannot search.

**Cause.** A loop device was matched by the device number of its backing path. A btrfs subvolume has an anonymous number, and a failed
`statx` was ignored.

A first fix asked the loop device only if `statx` failed, and resolved an anonymous number through the path's mount. An independent test
of it showed three more loop devices that a sleep missed: one on an overlay, one that another mount namespace set up on a bind mount of the
disk's btrfs, and one whose backing path names another file for the daemon.

**Fix.** A loop device is written back unless it is shown to be elsewhere.

- `LOOP_GET_STATUS64` gives the backing file's device and inode. The path counts as evidence only if it names that file.
- A loop device is unresolved if that device number is anonymous, and is not that of a btrfs with a known member, a tmpfs or a network filesystem.
  So is one that cannot be opened, or does not answer in 5 s. It can reach the disk only through a filesystem, so a disk that only a VMM uses ignores it.
- Unresolved devices can be stacked on each other in any order, so their writeback is repeated until a pass writes nothing, at most once for each.
- Each is flushed in a thread. It has stalled if it completes no write for 10 s both before and after a flush of the disk, while the disk answers requests.
  The command then fails, and `--discard-unflushed` applies. Such a thread keeps its process from exiting, so the daemon reads the result from the
  process's output.

**Cost.** An unrelated unresolved device that fails or stalls also fails the snapshots and sleeps of disks with a filesystem of the host.

**Limits.** A FUSE server that has the device itself open is a process like a VMM, whose buffers and clients the daemon does not reach. A loop device
directly on the device is missed if the daemon can neither query it nor see its backing path. Failing for every such loop device would fail every
sleep of a daemon in a container that may open only NBD devices.

**Tests.** `guests/sleep_misses_loop_device_{on_btrfs,on_overlay,of_container,with_ambiguous_path}.py`, `guests/service_misses_loop_device.py`,
`guests/sleep_misses_nested_loop_devices_on_overlays.py` and `guests/stalled_loop_device_blocks_sleep.py`.
