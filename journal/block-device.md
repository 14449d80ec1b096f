# Host block devices

Release 0.5.0 replaced them with [files](file-protocol.md).

## Problem

Firecracker takes memory snapshots only with a drive that is a file or block device. Users ran `nbd-client` themselves:
a restart of the daemon ended every such guest, a `sleep` silently missed what was in the host's page cache, and a path
like `/dev/nbd0` meant another disk after each sleep.

## ublk or NBD

Both served the same `MemoryDevice` on Debian's Linux 6.12, under QEMU with `-smp 1 -icount shift=0`. One instruction is
then one nanosecond, so the figures count instructions of fio, the kernel and the server together, whatever else the
machine does. They are no timings: a copy costs an instruction for each element, and cache misses cost nothing. The ublk
prototype is its best case, answering on the ring's thread without a runtime; NBD is the production server. The
prototype is in the commit "Add the prototype that compared ublk with NBD", and the next one removes it.

| Thousand instructions per request; three runs, within 3% | NBD through netlink | ublk |
|---|---|---|
| 4 KiB direct read, depth 1 | 49 | 21 |
| 4 KiB direct read, depth 32 | 28 | 20 |
| 1 MiB direct write | 2,400 | 710 |
| 16 KiB buffered write and `fsync`, as Firecracker does | 190 | 96 |
| Creating the device, once | 36,000 | 77,000 |

ublk is two to three times cheaper. NBD was chosen all the same:

| | NBD | ublk |
|---|---|---|
| Debian 12's own kernel, 6.1 | Has it | Not built |
| Resize of a live device | `NBD_CMD_RECONFIGURE` | Not in 6.12 |
| New code | 190 lines of netlink; the server, its budgets, fuzzing and hand-over are shared | A third server, with a ring thread and a buffer for each tag of each disk |
| An upgrade | The kernel's socket is passed on, and the kernel notices nothing | The device is quiesced and recovered |

The main job is the flush, which waits 6 to 60 ms for the store: 94,000 more instructions are under 1% of that. ublk
would be worth adding for hosts whose guests stream gigabytes per second.

## Decisions

- **A node per attachment in `/dev/wakedisk`.** `/dev/nbdN` is reused, so a stale path would reach another tenant's disk. A
  symbolic link has the same fault once it is bind-mounted in a jail, and `--socket-dir` is on a `nodev` filesystem. The
  node's mode becomes 0 before it is removed, which revokes its bind mounts; the test checks this against a later disk
  with the same device number.
- **An ACL instead of `chown`** for `--user`. An owner could restore the mode after that revocation, and `chown` needs a
  capability that the packaged service lacks.
- **A child process flushes the page cache.** A thread in `fsync` waits uninterruptibly for requests that only the daemon
  can answer. After SIGKILL that thread would keep the process, its sockets and its directory lock for good.
- **`BLKFLSBUF` before `fsync`.** `fsync` of a device does not write out a filesystem that is mounted from it, and the
  ioctl reports no errors.
- **No request timeout, and a reconnection timeout only during a graceful restart.** With the first, a store outage ends
  the connection. With the second set permanently, guests would hang for 10 minutes after a crash instead of failing.
- **Netlink by hand.** It takes four messages.

## Resizing over vhost-user

The `vhost` crate has no method for `CONFIG_CHANGE_MSG`, and hides the descriptor of the back-end channel. The server
peeks at each message, which duplicates its descriptors, and keeps that of `SET_BACKEND_REQ_FD`.

## Requests of a dead client

Requests were never cancelled, so that a late write could not overtake a write of the next client. With `--bandwidth 2M`,
128 queued reads of a dead client then blocked its successor for 64 s. Dropping a request is as safe as finishing it,
because the engine applies a write at one point. The limiter also charged a request on arrival, so cancelling alone would
have left the debt; it now charges at the start.
