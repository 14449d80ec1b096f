# K763: writes to a file's loop device deadlock a daemon in the same cgroup v1

Open. An independent test of guests under memory pressure found it, on Linux 6.1. The daemon and a writer to ext4 on the loop device shared a limit of 768M. Within
25 s that device and another disk stopped, and stayed so for the remaining 100 s. Separate cgroups, and cgroup v2, did not stall.

**Cause.** cgroup v1 does not throttle a cgroup's dirty pages, so the daemon's next page fault waits in reclaim for pages that only the daemon can write.

**A failed attempt.** With `PR_SET_IO_FLUSHER`, the daemon still stalled for 85 s.

**Why the daemon cannot prevent it.**

- It cannot slow the writer. The pages become dirty in the filesystem above the loop device, and the cgroup is full before their first request arrives.
- It cannot do without new pages. Its journals, its cache and the kernel's own allocations for it are all charged, and a child cgroup shares the limit.
- It cannot tell the case. The writer may join the cgroup at any time, and a loop device's requests come from a kernel thread. Refusing files under every limit of cgroup v1 would also refuse
  Firecracker in such a container, and writers in other cgroups, which do not stall.

**Test.** `tests/reproductions/k763_loop_writeback_stalls_daemon.py`.
