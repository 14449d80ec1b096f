# The group disk could read guests' block devices

Found by an independent test of open leads.

udev's default rules give `/dev/nbdN` to that group.

**Fix.** The packaged rule makes it `root:root` with mode 0600.

**Test.** `udev_gives_the_group_disk_no_nbd_device`.
