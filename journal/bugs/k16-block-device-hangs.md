# Block devices hung the service

Found by an independent test of the clients and connectors.

After a crash, the flush process waited for the next daemon, and systemd for the flush process. Without its marker file,
a resumed disk got a second kernel device.

**Fix.** The flush process removes its device when a pipe from the daemon closes without notice. Every bind looks for an
existing device, at the cost of one sysfs read for each NBD device.

A first attempt failed under systemd, whose SIGTERM ended the thread that watches the pipe. The process now ignores it.

The second had one pipe for all devices, so the suspension of one disk disarmed the others. A process that started
after its disk was handed over also took the predecessor's exit for a crash. Each device now has its own pipe.

**Tests.** `page_cache_flush_survives_signals_and_ends_after_a_crash`, `crash_during_a_flush_is_followed_by_a_restart`.

## A crash during a resize

Linux 6.12 freezes the device's queue for a resize. The calling thread waits uninterruptibly, with the generic netlink lock,
for requests that only the daemon can answer. After a crash the daemon cannot exit until a reboot.

**Mitigation.** The disk's limits are bypassed during that call, which now lasts for one request instead of the whole
throttled queue. `crash_during_resize_leaves_unkillable_daemon.py` covers that.

A read that waited for the store prolonged that time: `crash_during_stalled_resize.py`. The daemon now first waits for the requests in flight
itself, where a signal can end it. It repeats that until the device is idle, at most eight times, since a busy one never is. A stalled resize
thus no longer holds the netlink lock either. Test: `resize_reaches_the_kernel_only_after_a_stalled_read`.

**Open.** A request that arrives during or after the last of those waits, if the daemon crashes before its reply:
`crash_during_resize_with_late_read.py`. No interface makes the kernel hold new requests before the call, and NBD has no reply that makes it repeat one.

| Option | Why not |
|---|---|
| Make the call in a child process | It holds the same lock, which a disconnection needs |
| Give the device a timeout during the call | A stalled request would then end the connection of a live daemon, and lose cached writes |
| Let a child fail the requests after a crash | It needs the cookie of each, so it must relay the whole connection. Its own death would then corrupt the connection of a live daemon. Not built |

That script once passed although the bug is open. Its guest did run Linux 6.12. `strace` delayed each of the daemon's sockets by 8 s, and the script
started the read only after a `status` request, which took about as long in a traced run. So the resize could finish before the read. The script
now holds the netlink socket until the read is in flight, and ends with a set-up error unless the kernel then waits for that read.
