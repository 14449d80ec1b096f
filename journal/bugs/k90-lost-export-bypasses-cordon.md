# A cordoned host woke a disk that it had lost

Found by an independent test of suspected bugs. A cordoned host was paused, and its disk was taken over and put to sleep.
A wake that reached the host as it resumed succeeded.

## Cause

A wake of a disk that has an export counts as a repetition, which a cordon and `--max-awake-disks` allow. The engine then
found the disk lost, and opened it anew.

## Fix

A repetition can only return the open disk. If that is lost, the wake is admitted again as one of a further disk. There
is no cost.

## Tests

`cordons::cordoned_host_refuses_a_disk_whose_loss_it_has_not_noticed`.
