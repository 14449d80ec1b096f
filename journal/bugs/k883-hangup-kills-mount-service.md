# K883: SIGHUP killed the mount service

**Found by** the table of failing dependencies, which paused the service and stopped the daemon. Linux sends SIGHUP to a stopped process group that loses its parent. With the daemon down, every open file failed.
`killall -HUP wakedisk` killed the service too.

**Fix.** The service ignores the signal.

**Cost.** None.

**Test.** `guests_outlast_the_mount_service`, which failed without the fix.
