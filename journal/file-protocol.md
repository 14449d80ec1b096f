# The file protocol

## Problem

Firecracker takes memory snapshots only with a drive that is a file or a block device, and opens it without `O_DIRECT`. On our
[block device](block-device.md), its writes therefore completed in the host's page cache. With its default cache type it never
flushes, so a guest's `fsync` made nothing durable (K11): after SIGKILL, a block device had kept 0 of 50 such writes.

The same cache made the daemon responsible for everything above the device. A sleep had to find and flush each filesystem, loop
device and volume, which took about 1,400 lines and still left ten known issues, because Linux can neither enumerate those nor
report all their writeback errors. Each fix had left a narrower case.

## Decision

Serve each attachment as a FUSE mount whose root is a regular file with `FOPEN_DIRECT_IO`. No write completes before the daemon has
it, and the daemon sees every open. So a write can be made durable before it completes, and a sleep can refuse while anything above
the file could cache writes, instead of inspecting it.

A prototype compared it with the NBD socket, in two noisy runs on Linux 7.3 with the `standard` store:

| 4 KiB | NBD socket | File |
|---|---|---|
| Read, write p50 at depth 1, µs | 55–101, 68–100 | 66–94, 72–87 |
| Read, write at depth 32, 1,000 IOPS | 67–114, 83–109 | 78–104, 74–142 |
| `fsync` p50, ms | 55 | 50 |
| Write-through IOPS at depth 1, 32 | | 17, 560 |

### Which mode is the default

| Option | Result |
|---|---|
| A write cache, with a warning | Is K11 |
| Write-through until the first `fsync` | Firecracker's snapshot syncs every drive, whatever its cache type, and so does `mkfs`. The guest is then unsafe again |
| Write-through unless `--write-cache` | Chosen. A wrong choice is slow, and loses nothing |

Write-through is in the host's `MeteredDevice`, not in the FUSE server. The server would have called `write` and `flush`, which the
limiter counts as two requests, so `--iops` would have meant half as much in this mode.

### Who mounts, and who holds the connection during a restart

A mount needs `CAP_SYS_ADMIN` in the VMM's mount namespace. A FUSE connection ends with its last descriptor. These options were compared
by reading, and only the last was built:

| Option | Why not |
|---|---|
| The daemon mounts | It parses the network's and the guests' input, and would lose its empty capability set and all of `ProtectSystem`, `ProtectHome`, `PrivateTmp` and `PrivateDevices`, whose namespace hides the mount |
| `fusermount3` | It is set-user-ID, which `NoNewPrivileges` forbids, and mounts in the same namespace |
| systemd's descriptor store | It solves only the restart, and only under systemd. It would also hold the connection after a crash, so that requests hang |
| A mount service | Chosen: one mechanism with and without systemd |

The service takes only a name from its client, and mounts in its own directory. With a path, a compromised daemon could mount over
`/etc/passwd`. A restart of the service does not affect a served file. The client's connection to the service is the lease of the mount, and moves
with it in an upgrade.

### Crashes

The first service held a connection only during a graceful restart, so that the kernel alone failed a crashed daemon's requests. To resume guests,
it now holds every connection from the mount on, and the next server sends `FUSE_NOTIFY_RESEND`. A stop and a crash are then the same event: the
lease ends, and the file waits 10 minutes for a server. A refusal removes the file, which closes the last descriptor and fails its requests.

- **The number of opens must survive,** or a `sleep` after a crash would succeed under a running VMM. It is in a memfd that the service also holds.
- **`OPEN` and `RELEASE` are not idempotent.** One lock covers their count and their reply, so at most one is counted and unanswered. The memfd
  has that request's id beside the count, in the same write. One id was not enough ([K555](bugs/k555-crash-miscounts-opens.md)).
- **Before Linux 6.9,** a request that a dead server has read can only be aborted. The memfd says whether `FUSE_INIT` offered resending, and whether a server
  was running. With only the second, the service drops the connection at once. Copying each request to shared memory first would work on any
  kernel, but was not tried.
- **The service does not send the notification itself.** A lease can also end while a server runs, and a repeated write could then overtake a later one.
- **A restarted service has no connections.** Each server notices the end of its lease, and passes its connection again. Otherwise installing a new
  release would silently have ended the protection of every running guest.
- **A kill can fail the one request whose data the kernel is copying,** if that takes a page fault: `get_user_pages` gives up in a dying process. We found this by
  reading, and made the request buffer resident. That missed replies and forks ([K556](bugs/k556-crash-fails-file-request.md)).

### A library or not

`fuser` 0.23 always waits for `FUSE_INIT`, so it cannot continue another process's connection. The server decodes ten opcodes itself. Its
state is little more than the number of opens, since unread requests stay in the kernel.

### What ends an open file

`sleep` and `drain` refuse. `--discard-unflushed` and a forced wake end it as they end a socket, with every completed write. The forced
wake's request to the holder sets that existing flag: 0.4.0 refuses an unknown parameter, and a refusal gets a healthy holder sealed.

## At scale

One run with a development build on a shared machine, with the `standard` store and 600 open files on one host: a stop took 1.5 s, the
next start 3.3 s and an upgrade 3.9 s, and every descriptor stayed usable. The daemon had 1,379 descriptors, two for each file. Within 2.5 s
of a SIGKILL, no mount and no mount service was left. That run also showed each file as a full filesystem in `df`, so `statfs` now
reports no blocks.

## Speed

The target is 0.9 times the NBD socket's rate at depths 1 and 32, and an `fsync` that is no slower. At depth 32 it needs [a second reader](#a-second-reader), which the first runs lacked.
fio 3.33 alternated between a socket and a `--write-cache` file of one host, for 1 s per test on 128 MiB, with the `standard` store.
These three runs used a development build on Linux 7.3, at a load average above 50 on 32 cores, so they are only an indication.

| Random 4 KiB, 1,000 IOPS | NBD | `pread`/`pwrite`, a thread per request | `io_uring`, `O_DIRECT` | `io_uring` | `libaio`, `O_DIRECT` |
|---|---|---|---|---|---|
| Read, depth 1 | 35–47 | 62–86 | 18–54 | 18–32 | 23–32 |
| Write, depth 1 | 22–37 | 46–56 | 15–33 | 7–10 | 11–19 |
| Read, depth 32 | 68–100 | 43–56 | 45–66 | 56–71 | 51–77 |
| Write, depth 32 | 53–76 | 36–45 | 40–62 | 16–20 | 45–63 |

A write and its flush ran 15.1–16.9 times per second over NBD, and 17.2–18.9 times on the file. Write-through gave 19–22 IOPS at
depth 1, and 556–698 at depth 32.

- **Synchronous calls at depth 1,** as Firecracker's `Sync` engine makes them, reached 1.3 to 2.6 times NBD's rate.
- **At depth 32,** `io_uring` with `O_DIRECT` reached 0.66–0.75 times for reads, and 0.75–1.05 times for writes. [The cause](#why-one-reader-misses-at-depth-32) is below.
- **`io_uring` without `O_DIRECT`** wrote at 0.26–0.32 times NBD's rate. We guessed that the kernel serializes such writes, which would
  limit write-through to 19 IOPS. It does not: that gave 627–629 at depth 32.
- **Overlapping flushes miss the target.** The kernel passes a file's `fsync` calls to the server one at a time. In one run of
  `bench flush --disks 1 --rate 40 --duration 4s`, a flush took 57 ms at the median over NBD, and 3.3 s on the file, whose backlog grew throughout.
  `bench takeover` defaults to 50 per second, so on files it did not end within 110 s. It does with `--rate 5`.

The first client of `bench --protocol file` used Tokio's shared blocking pool. Under an open-loop load, the requests to a paused host's
files occupied all its 512 threads, so the benchmark could not open the new host's file and hung. Each file now has its own pool.

### Why one reader misses at depth 32

A release build, again on a busy machine, with CPU time per cached 4 KiB read from the least disturbed run:

| | Rate, 1,000 IOPS | Daemon, µs | Client, µs |
|---|---|---|---|
| NBD | 136 | 3.8 | 3.8 |
| File, `io_uring` with `O_DIRECT` | 87 | 8.0 | 5.7 |

One task serves a file, so 8.0 µs bound it at 125,000 IOPS, or 0.92 times NBD's rate if it never waited. We had guessed that two system calls per request were the cause,
but their entry is 1% of the profile. NBD sends many replies with one write and one wakeup. FUSE ends each request separately: the reply takes 26% of the samples, two fifths of that
to wake the client, which then preempts the server for another 28%. Reading the request takes 6%. Batching the system calls would therefore gain almost nothing.

Writes through `io_uring` without `O_DIRECT` are bound by the client, which spends 21–44 µs on each, against 7–20 µs with `O_DIRECT`. No change of the server reaches NBD's rate there.

The commit "Try further readers of a file, polling and other readahead sizes" has two remedies. At a load average of 165, in two runs of 1 s each, `O_DIRECT` reached these multiples of NBD's rate:

| Variant | Reads | Writes |
|---|---|---|
| One reader | 0.24, 0.79 | 0.58, 0.73 |
| Polling for 100 µs | 0.58, 0.57 | 0.28, 0.39 |
| One more reader during a backlog | 1.42, 0.66 | 0.82, 1.09 |
| Three more | 0.76, 0.99 | 1.03, 1.06 |

NBD's own rate varied twofold between these runs, so they only suggested that further readers help. FUSE over `io_uring` is disabled by default, and was not tried.

### A second reader

After eight requests without a pause, a second task reads up to 128, and passes the first that must wait to the main task. A lock from the count of an `OPEN` or `RELEASE` to
its reply keeps [at most one](#crashes) of them counted and unanswered. Multiples of NBD's rate at depth 32, on 32 idle cores, each the median of three rounds:

| Readers | Reads | Writes |
|---|---|---|
| One | 0.97, 0.97, 0.81 | 1.02, 1.05, 0.79 |
| **Two** | 1.47, 1.44, 1.31 | 0.85, 1.30, 0.90 |
| Three | 1.55, 1.58, 1.26 | 1.04, 1.11, 0.87 |

The third run's writes were disturbed by other tenants of the machine. Writes gain nothing measurable, probably since they share the disk's lock. [Later runs](../docs/benchmarks.md#random-io) gave
0.90 to 1.22 for reads, and 1.12 to 1.38 for writes.

## Traps and wrong guesses

- **`O_DSYNC` is the server's job.** With direct I/O the kernel sends no `FSYNC` for it, only the flag in each write. The prototype
  ignored that, so such a write was not durable.
- **A resize needs a byte.** Invalidating the attributes is not enough for `losetup --set-capacity` on Linux 6.1, which reads the inode's
  size without revalidating it. `FUSE_NOTIFY_STORE` extends that size. We sent it without data, which passed on Linux 7.3 and failed in the
  6.1 guest: the kernel extends the size only after a write of at least one byte.
- **`sendfile` did not return stale pages,** as a review had suspected of kernels before 6.6. It was right after each of 22,882 writes beside a second reader on Linux 7.3, and after
  172 on Debian's 6.1.0-61, 29 of them beside one. Other kernels were not tried.
- **Ignoring `O_TRUNC`, as a block device does, is wrong for a regular file.** `cp` and `qemu-img` then take the file for zeros, and skip
  their holes. A truncation fails instead.
- **The mount point is a socket's inode.** On an empty regular file, a root VMM that does not see the mount would have written to that.
- **`close` returns before the server sees `RELEASE`,** and the kernel tears an `io_uring` or a loop device down later still. A sleep
  therefore waits 1 s before it reports `busy`.
- **Interrupts are ignored.** The server cannot tell a fatal signal from another, and `EINTR` from `fsync` would reach the guest as an I/O
  error. The price is that a killed VMM exits only once its stalled request has ended.
- **"Never flushed" must start again with each program.** Otherwise the `fsync` of `mkfs` vouches for the VMM that follows. It must not start
  again after an upgrade: an idle ext4 ends with checkpoint writes that no flush follows.

## Block devices of 0.4.0

Their completed writes may be only in the page cache, and the code that could flush it is gone. So a new process refuses to start while the
socket directory marks one, and checks again just before it takes the disks. A device whose wake is still running then is ended as by a
crash, and `upgrade` reports it. A later refusal would lose the guests that had already moved.

## On real Firecracker

Firecracker 1.17.0 in its jailer, under emulation, passed the example's four scenarios on a `--write-cache` file. With its
default cache type on a write-through file, it kept both commits through the loss of its host.

That last run first failed twice. The guest asserted a write-back device, which is exactly what this cache type does not
offer. Then it made no commit in 450 s on a busy machine, probably because `mkfs` zeroes the journal and each write waits for
the store. The scenario now skips that zeroing, and uses a store with 2 ms of latency. Write-through is safe, but no way to
run bulk writes with the `Sync` engine.
