# Where the time of one flush goes

One host with three [log servers](log-server-commits.md), on an otherwise idle VM with 32 AMD EPYC cores. The servers share one virtual disk
and loopback. [time-budget.md](time-budget.md) has the same for a fleet. Times are in µs, and N is nbdkit's file plugin on that disk. *Typical*
is the mean of the middle fifth of the flushes, and *slowest* that of the slowest 1%. An operation is a write of 16 KiB and its flush.

## Serial, before the changes

`scripts/trace_flushes.py` follows the kernel's wakeups backwards through all processes. Tracing adds about 100 µs to both columns.

| On the critical path | State | N, typical | Typical | Slowest |
|---|---|---|---|---|
| Client | Computing, sending | 68 | 61 | 111 |
| Client | Waiting for a core: two wakeups | 60 | 47 | 75 |
| Host or nbdkit | Computing: copies and zstd, with cold caches | 14 | 114 | 242 |
| | Sending and receiving, `epoll`, `futex` | 31 | 88 | 161 |
| | Waiting for a core: three wakeups, and preemption by the threads that it wakes | 34 | 88 | 348 |
| Server | Computing | | 38 | 56 |
| | Sending and receiving | | 27 | 38 |
| | Waiting for a core, for the request | | 53 | 82 |
| Server or nbdkit | Computing in the filesystem | 60 | 50 | 99 |
| | On disk: a write, and a flush of the drive's cache | 87 | 127 | 439 |
| | Waiting for a core after each of those | 60 | 69 | 125 |
| **Sum, traced** | | **414** | **762** | **1,787** |
| Untraced p50, two runs | | 288, 302 | 648, 666 | |
| System calls, sleeps per flush: host | | 10.9, 7.0 | 16.7, 4.1 | |
| The three servers together | | | 15.1, 9.6 | |

A third of the time is waiting for a core, although 31 are idle. A halted vCPU takes 20 to 55 µs to wake, and the code after that runs with cold caches:
the host computes for 114 µs, where the same record takes 21 µs to encode in a loop. Only a sixth is on disk.

**The limit** is about 400 µs, or 1.35 N. N's 290 already has the client's work and wakeups, two NBD round trips, a write and a sync. To that
come 21 for zstd, two sends and an answer at 16 each, and 45 for a second flush of the drive's cache: the first server to finish its write gets
the first flush to itself, and the quorum needs another. With a drive for each server the limit would be 1.2 N, plus the network's round trip.

After [the changes](guest-executor.md) the p50 is 480 to 520. What remains above the limit is the two wakeups after I/O, and the host's preemption by
the threads that it wakes.

## Under load

Timestamps in the host, from the start of the task that reads a flush to the start of the one that answers it. The write's round trip, the client
and the load generator are the rest of the p50: 500 µs at 5,000 flushes/s, and about 1,000 at the peak, whose operations have
several writes. Each column is one run, and each figure at the peak the median of three intervals.

| Typical / slowest | State | 5,000/s, before | After | Peak, before | After |
|---|---|---|---|---|---|
| For a thread to read the flush | Waiting | not measured | 43 / 179 | not measured | 104 / 406 |
| Encoding the record | Computing | 60 / 121 | 51 / 158 | 89 / 157 | 80 / 347 |
| For the next batch, at most 4,000 a second | Waiting | 41 / 133 | 38 / 123 | 141 / 9,421 | 133 / 1,591 |
| Until two servers have answered | Sending, on disk | 755 / 1,565 | 665 / 1,436 | 891 / 50,903 | 832 / 3,808 |
| For a thread to reply, and for earlier records of the disk | Waiting | 31 / 151 | 54 / 186 | 59 / 1,307 | 84 / 831 |
| The client's p50 | | 1,560 | 1,280 | 2,480 | 2,250 |

**The servers' round trip is most of it.** A server runs one commit after another, so a batch waits half a commit and then for its own. At 5,000/s
a commit takes 490 µs when traced: 176 on the disk, 110 waking after I/O, 66 in the filesystem, 37 on its socket, 57 computing and 16 preempted.
Each write takes 74 µs and each flush 52, as for N, but the three servers send 6,500 writes and 5,700 flushes a second to a disk that runs one at
a time. N at that rate has 5,000 writes of data, 3,800 of inodes and 4,400 flushes.

**Why the slowest were slow.** In one or two intervals of three at the peak, all three servers stalled for 40 to 170 ms. The host's cache was on the
same disk, and the kernel wrote 1 GB of it back within the 8 s that were traced. Those writes took 6 to 10 ms each in the device, and the servers' writes queue behind them.
With the cache in tmpfs, the slowest flush of four runs took 28 to 38 ms instead of 99 to 736 in ten. The two columns for the peak differ mostly in
how many of their intervals had such a stall. [cache-writeback.md](cache-writeback.md) removes it.

## CPU time at the peak

800 disks, 20,000 flushes/s of real blocks (495 MB/s), and 105 MB/s of bulk writes. Before the executor it took 323 µs per flush, with 10 system calls
and 1.3 context switches (counted on another machine). Both columns are from call stacks. The second has the write journal, and its cache was in tmpfs.

| Work, µs per flush | With the executor | With the write journal too | Limit | How the limit is counted |
|---|---|---|---|---|
| zstd for records | 35 | 37 | 33 | `record_sizes`, which encodes the same traces in a loop, with the search and the copies |
| Copies, and the search for similar blocks | 23 | 28 | 5 | One copy of 30 KB into memory that is not cached |
| zstd for checkpoints and bulk writes | 31 | 27 | 31 | As first measured: its frames are large enough to warm the caches |
| The guests' sockets, in the kernel | 24 | 25 | 24 | As first measured: two receives and two replies |
| The servers' sockets | 14 | 11 | 14 | As first measured: 12,000 sends a second |
| Sleeping, waking and locking | 21 | 22 | 0 | |
| Page faults, purges, and writes to the cache | 13 | 15 | 0 | |
| The write journal: a copy, a checksum and its pages | | 11 | 0 | |
| The allocator | In the next row | 16 | 0 | |
| Layers, queues, futures, HTTP and checksums. No function has over 3 | 70 | 62 | 0 | |
| **Sum** | **231** | **254** | **107** | |

[Caching checkpoints compressed](cache-writeback.md) came later. The kernel's work for the cache was then 4.3 instead of 10.4, and its paced writeback takes 2.9.
Tracking each request for its stall reason takes 0.5.

## Changes that gained nothing

Separate runs differ by more than these could gain, so one process switched between them every second. Each figure is the median of six or seven
such seconds: p50 / p99 in ms, and the host's cores.

| Each by itself | 5,000/s | Peak |
|---|---|---|
| **As released** | 1.40 / 3.5; 1.28 | 4.4 / 16; 5.2 |
| Busy threads look for events every 50 µs instead of 200 | 1.41 / 3.4; 1.30 | 5.4 / 17; 5.7 |
| After every task | 1.43 / 3.2; 1.30 | 5.1 / 17; 5.5 |
| Every 50 µs, and another thread is woken at a backlog of 75 µs instead of 150 | 1.37 / 3.2; 1.47 | 4.3 / 13; 5.6 |
| Each thread reuses one buffer for NBD input, and one for a record's payload | 1.39 / 3.3; 1.28 | 4.3 / 16; 5.3 |
| Write journals never release spare pages | 1.39 / 3.7; 1.29 | |

I expected the first two to save 0.1 ms for each of a flush's three events, and the buffers 3% of the CPU time. The third saves 2% of the p50 for 15% more CPU time.
At the peak, the p50 of single seconds ranged from 2.3 to 10 ms, so that column excludes only a large gain.

Transparent huge pages took 218 µs per flush in one run of the peak, where other runs take 237 to 244. The run without them on that machine lost CPU time to other
tenants, so that gain is not shown. They are the next thing to try, if they can be limited to a busy host: they cost [an idle one](data-path.md#idle-memory) 2 MiB for each thread.

## Results of 0.5.0

[The figures](../docs/benchmarks.md#log-servers) are of 4c98d550 with those switches off, and the cache on the servers' disk. Misses are bold.

| | Target | 6b21d8e6 | 4c98d550 | Limit |
|---|---|---|---|---|
| Serial p50; against Ceph | 1.75 N; 4 times | **1.91 N**; 4.4 | 1.75 N; 5.0 | 1.35 N |
| 3,000/s, p50; p99 | 1.4 N; 2 N | **1.67**; 1.94 | **1.63**; 1.91 | Not computed separately from the next row |
| 5,000/s | 1.4 N; 2 N | **1.91; 2.39** | **1.91; 2.41** | About 1.5 N at p50 on one disk, with a round trip of 545 µs |
| Programs, the sum; the worst | 1.5 N; 2 N | 1.18; 1.39 | 1.19; 1.25 | |
| Peak, ms; cores | 2 / 10; 3 | **2.0 to 2.7 / 137**; with the cache in tmpfs, **10 to 12; 4.3 to 5.3** | **2.6 / 11; 4.9**, and once **4.7 / 29; 5.4** | 2.1 cores |
| A server is killed: the p99's factor; the slowest flush | 1.5; 50 ms | 1.0; 43 | 0.8; 44 | |
| It is stopped | 1.5; 50 ms | 1.1; 31 | **2.1; 224** | |
| [The bill](checkpoint-bill.md) | $400 | **1,546** | **1,498** | About 1,000 |
| Log stores at 5,000/s, ms | 17 / 27 | 16 / **28** | 15.7 / **31** (27 to 33) | About 19 at p99 |
| `dpkg`'s wait on the main bucket, s | 10 | 9.7 | 8.7 (8.6 to 9.7) | |

Nothing on the path of a serial flush became faster between the two builds, so 1.75 and 1.91 N are that row's spread.

**The machine was not quiet.** Other tenants took 45 CPU-seconds during the comparison and 16 during the three runs of the peak, and one round of Ceph had a p99 of 1,650 ms.
The run with a stopped server had a p50 of 6.2 ms before its fault, and the servers used half their usual CPU time, as they do when each commit waits longer for
the disk. So it probably measured a slow disk and not the fault, but it was not repeated. The peak of 4.7 / 29 is the whole run that switched between variants.
Only 4 CPU-seconds were stolen from it, and its cause was not isolated: the disk, which the hypervisor shares, is the suspect there too.

**The loss at 5,000/s.** Earlier builds had 1.65 N at p50 and 1.75 N at p99. The p50 is within one build's spread: its three rounds took 1.67, 1.91 and 2.03 N, and 36 s
with servers of 2 GiB and no Ceph took 1.79. Servers of 1 GiB, which the earlier runs had, gave 1.43 ms against 1.49 in one pair. **The p99's loss is real, and its
cause was not found:** it is 3.2 to 3.7 ms in every variant above, and was 2.3 to 2.7. It is not the release of the journals' pages, the servers' size, the run's length or Ceph. The
earlier build has yet to run beside this one on the same machine, which would show whether the cause is in the code at all.

**Log stores** ran three at a time, beside the start of Ceph. Their budget allows a batch every 4.3 ms, and each waits for the slowest of three stores, an estimated 13 ms at p99. In
0.6% of the batches one store takes 10 to 50 ms more, and the later flushes of their disks wait too, so the p99 lies on the edge of that tail. The target is from
[two copies](zonal-log.md#the-default-budget-with-three-copies).

## What stands in the way

- **A serial flush** is 0.1 ms above its limit: a server's two wakeups after I/O. Only [polling `io_uring`](guest-executor.md#writing-with-io_uring) removed some of that, at the p99's expense.
- **Three cores at the peak** are 150 µs per flush. Compression, copies and sockets alone take 128, so all the rest would have to fit in 22. Faster zstd settings do
  not help: with a smaller hash table and longer steps, real records grew by half or more, and zstd's share of the samples was 10.2% against 10.9%.
  What is left is a record format that needs no second compression for its checkpoint, and a protocol without sockets, such as vhost-user.
- **2 / 10 ms at the peak** is mostly not the disk: with the servers in tmpfs, two runs still took 1.9 / 11 and 2.2 / 14. The time is in the queues of the
  host's threads and the load generator's, and the busiest disk's one task has 2,750 flushes a second, each of which waits for that disk's earlier records.
- **1.4 N at 3,000 or 5,000 flushes/s** needs a round trip of about 450 µs instead of 665, where one idle commit takes 300. Nothing that was tried gives that on one disk:
  with only two of them writing eagerly, or with their wakeups removed, it was still 545 to 670.
