# A vhost-user guest printed nothing for 300 s

Seen once by a developer, in `vhost_guest_keeps_its_commits_after_host_loss`. It has not recurred.

The test kept only the console of a `quiet` kernel, which is empty whether the firmware, the kernel or a request hangs.

**Change.** Before a timeout the guest prints its kernel log, blocked tasks and requests in flight. The test then adds the
firmware's log, the registers and the state of the virtqueues from QEMU's monitor. This is no fix.

**Probable cause.** In a later run of the reproductions, both processors of a guest locked up while systemd started, before any host
ran. Linux patches its own code at boot, when it loads modules and when cgroups appear. A guest that only toggled
`kernel.sched_schedstats` for 25 s, without wakedisk, hung in 6 of 6 runs of QEMU 7.2, four of them without any output. With
`-accel tcg,thread=single`, 6 of 6 finished, after over 700 toggles each. The guests now use that, and keep two processors, which no longer run simultaneously.
Races within a guest therefore get less coverage. The original
run left no evidence, so it is not proven to have had this cause.

**Test.** `stalled_guest_reports_its_kernel_log_and_queues`.
