# K377: a descriptor shortage during the resumption ended guests

Fixed for sockets. An independent test of the fix of [K363](k363-stop-without-free-descriptors.md) found it, with 262 disks, a hard `RLIMIT_NOFILE` of
1,024 and a store latency of 300 to 500 ms. The cold reads of the first resumed guests opened store connections up to the limit, and up to 84
disks were put to sleep instead of being resumed.

**Cause.** The first `EMFILE` in the creation of a socket or of its record's reservation was final. The search for a block device took `EMFILE` for a
disconnected device.

**Fix.** Both are repeated for up to 60 s. An attachment's files are removed only after the last attempt, since a jail may have mounted its
directory. `SocketFile::bind` and `KernelDevice::find` now return the error number of a shortage. A wake still fails at once if the shortage precedes it.

**Limits.** The reconnection of a block device is not repeated, because a failed attempt can close the connection that the kernel has just
accepted: a shortage at that step still ends its guest, as does any shortage of over 60 s. No test searches for a block device during a shortage.

**Tests.** `resumption_waits_for_a_descriptor_for_the_socket`, `upgrade/cold_reads_during_resumption.py`.

**Open.** An independent test of the fix showed the block device's case, with `guests/descriptor_shortage_ends_block_device.py`. The device stayed connected, and a read still
hung 20 s after `sleep --discard-unflushed`. The step that failed there precedes any connection to the kernel, so it could be repeated.

**It returned in 0.5.0.** Hedged writes left 130 more idle connections, and the script failed twice, with 9 and 10 disks that were not resumed. The
retries had only narrowed the bug: the concurrency limits of the store's request classes added up to 5,000 whatever `RLIMIT_NOFILE` was. They now shrink with it,
so store connections take about a third. The test is `leaves_half_of_a_low_descriptor_limit_free`.
