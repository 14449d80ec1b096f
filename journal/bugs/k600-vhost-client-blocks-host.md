# K600: one vhost-user client stopped every guest of its host

**Found by** an independent test of the guest protocols. The call descriptor of each queue was a blocking eventfd with a full counter.

**Cause.** The threads that serve all guests used whatever descriptors a VMM supplied: a `write` to the call descriptor, `epoll_ctl` on the kick descriptor,
page faults on the memory file, and the `close` of each. On a FUSE file, each of them waits for that file's server.

**Fix.** The connection's own thread refuses a kick or call descriptor that is no eventfd, and memory that is not in a tmpfs or hugetlbfs. Neither check calls a filesystem.
The notification channel is kept only once it is known to be a socket. Notifications go through Linux AIO (`IOCB_FLAG_RESFD`), whose increment never waits.

| Rejected | Why |
|---|---|
| Setting `O_NONBLOCK`, or a `poll` before the `write` | The VMM shares the flag and the counter, and can change either between two calls |
| A thread for each connection | It would allow any memory file, but replaces the executor that the flush latency depends on |
| Allowing local filesystems | `fstatfs` calls a FUSE server, and a local filesystem can be on a device that hangs |

Descriptors that arrive unasked were left out, and became [K795](k795-lingering-sockets-stall-guests.md).

**Cost.** A notification takes 1.0 µs of CPU time instead of 0.4, in a loop of 300,000 on a busy machine. A VMM with memory in a file on a disk is refused, unless an upgrade has handed it over.

**Tests.** `full_blocking_call_descriptor_stalls_no_thread` and `refuses_descriptors_whose_use_could_wait_for_another_process`. Both were seen to fail without the fix.

**Measured.** `bench io --protocol vhost-user-blk`, two series of three alternating runs on 32 idle cores, thousands of random reads a second. Depth 1: 21.0 → 17.7 and 16.8 → 16.0. Depth 32: 150 → 106
and 104 → 93. The old build alone ranged from 91 to 153, and 0.6 µs for each notification does not explain the first series. A [longer comparison](../benchmark-history.md#random-reads-and-the-serial-flush-noise) showed that the rest was noise.
