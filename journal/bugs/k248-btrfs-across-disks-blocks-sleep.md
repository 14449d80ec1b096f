# K248: a btrfs across two disks blocks the sleep of the second

An independent test of block devices found it. `sleep` and `drain` fail, also with `--discard-unflushed`.

**Cause.** The first disk's sleep removes the node that `mountinfo` names as the filesystem's source, so no mount of it is found.

**Fix.** A btrfs mount is identified by the UUID that `BTRFS_IOC_FS_INFO` returns for its mount point. sysfs lists the members under that UUID.

**Test.** `guests/btrfs_across_disks_blocks_sleep.py`.
