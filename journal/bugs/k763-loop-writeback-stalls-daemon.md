# K763: writes to a file's loop device deadlock a daemon in the same cgroup v1

Open. An independent test of guests under memory pressure found it, on Linux 6.1. The daemon and a writer to ext4 on the loop device shared a limit of 768M. Within
25 s that device and another disk stopped, and stayed so for the remaining 100 s. Separate cgroups, and cgroup v2, did not stall.

**Cause.** cgroup v1 does not throttle a cgroup's dirty pages, so the daemon's next page fault waits in reclaim for pages that only the daemon can write.

**A failed attempt.** With `PR_SET_IO_FLUSHER`, the daemon still stalled for 85 s. It could instead refuse files under a finite limit of cgroup v1.

**Test.** `tests/reproductions/k763_loop_writeback_stalls_daemon.py`.
