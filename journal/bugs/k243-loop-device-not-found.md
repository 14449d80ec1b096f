# K243: a sleep missed a loop device

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md). A sleep succeeded without a write to a loop device whose
backing file was on the disk's btrfs, or in a directory that the packaged service cannot search.

**Cause.** A loop device was matched by the device number of its backing path. A btrfs subvolume has an anonymous number, and a failed
`statx` was ignored.

A first fix asked the loop device only if `statx` failed, and resolved an anonymous number through the path's mount. An independent test
of it showed three more loop devices that a sleep missed: one on an overlay, one that another mount namespace set up on a bind mount of the
disk's btrfs, and one whose backing path names another file for the daemon.

A second fix wrote back every loop device that could not be shown to be elsewhere. Unrelated loop devices then failed and blocked sleeps, snapshots
and stops ([K288](k288-unrelated-loop-device-fails-sleep.md), K290 to K293), which was worse, so that rule was removed.

**Fix.** A loop device is above a disk only with evidence.

- `LOOP_GET_STATUS64` gives the backing file's device and inode. An anonymous device number is looked up in every process's mount table.
- A btrfs subvolume and an overlay's layer have numbers that no mount has. The backing path is then tried below each process's root, and counts if it
  names that file. If permission is denied, the longest mount point that contains the path counts.
- A btrfs resolves to a member, and an overlay to the mount that contains its `upperdir`.

**Open.** The kernel does not show where a FUSE server writes, or what a relative `upperdir` was relative to. A loop device is also missed if the daemon
can neither query it nor see its backing path. Failing for every such loop device is the rule that was removed.
`guests/sleep_misses_loop_device_{on_fuse,on_relative_overlay,without_access}.py` are expected to fail.

A later independent test found that an anonymous number of a btrfs or an overlay is resolved only through the backing path, which may no longer name the file:
the mount namespace that ran `losetup` has ended, or the image is mounted on its own directory. No fix was attempted.
`guests/sleep_misses_loop_device_on_{btrfs,overlay}_with_hidden_path.py` are expected to fail.

**Tests.** `guests/sleep_misses_loop_device_{on_btrfs,on_overlay,of_container,with_ambiguous_path}.py`, `guests/service_misses_loop_device.py`,
`guests/sleep_misses_nested_loop_devices_on_overlays.py` and `guests/service_misses_loop_device_on_private_overlay.py`.
