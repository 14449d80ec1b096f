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
how many of their intervals had such a stall. A server needs a drive of its own.

## CPU time at the peak

800 disks, 20,000 flushes/s of real blocks (495 MB/s), and 105 MB/s of bulk writes. Before the changes it took 323 µs per flush, with 10 system calls
and 1.3 context switches (counted on another machine). These are the call stacks of a run that took 231, with 7.3 and 0.85:

| Work | µs per flush | Limit | How the limit is counted |
|---|---|---|---|
| zstd for records | 35 | 33 | `record_sizes`, which encodes the same traces in a loop, with the search and the copies |
| Copies, and the search for similar blocks | 23 | 5 | One copy of 30 KB into memory that is not cached |
| zstd for checkpoints and bulk writes | 31 | 31 | As measured: its frames are large enough to warm the caches |
| The guests' sockets, in the kernel | 24 | 24 | As measured: two receives and two replies |
| The servers' sockets | 14 | 14 | As measured: 12,000 sends a second |
| Sleeping, waking and locking | 21 | 0 | |
| Page faults, and writes to the cache | 13 | 0 | |
| Layers, queues, futures, the allocator, HTTP and checksums. No function has over 3 | 70 | 0 | |
| **Sum** | **231** | **107** | |

## Results

The figures above precede the write journal. With it, 6b21d8e6 gave [these](../docs/benchmarks.md#log-servers):

| | Target | Earlier figure, from another day | 6b21d8e6 |
|---|---|---|---|
| Serial p50; against Ceph | 1.75 N; 4 times | 2.5 N; 3.5 | **1.91 N**; 4.4 |
| 3,000/s, p50; p99 | 1.4 N; 2 N | 1.8; 2.1 | **1.67**; 1.94 |
| 5,000/s | 1.4 N; 2 N | 1.9; 2.1 | **1.91; 2.39** |
| Peak, ms; cores | 2 / 10; 3 | 2.2 / 11 to 15; 5.1 to 5.8 | **2.0 to 2.7 / 10 to 12; 4.3 to 5.3**, with the cache in tmpfs |

The bold ones are misses. A fifth run of the peak, which was being profiled, took 5.0 / 37 on 6.5 cores, and one without polling 2.1 / 10.3 on 4.4, so polling gains nothing there.
At 5,000/s the earlier builds of this entry had 1.65 N and 1.75 N. That loss is not explained: the write journal by itself changed nothing at that rate, and
those runs were shorter, had smaller servers and had no idle Ceph beside them.

## What stands in the way

- **1.75 N for a serial flush** was reached in four of six runs before the write journal (1.6 to 1.9 N). That adds about 40 µs, or 0.15 N, to the write.
- **Three cores at the peak** are 150 µs per flush. Compression and sockets alone take 127, so all the rest would have to fit in 23. Faster zstd settings do
  not help: with a smaller hash table and longer steps, real records grew by half or more, and zstd's share of the samples was 10.2% against 10.9%.
  What is left is a record format that needs no second compression for its checkpoint, and a protocol without sockets, such as vhost-user.
- **1.4 N at 5,000 flushes/s** needs a round trip of about 450 µs instead of 665, where one idle commit takes 300. Nothing that was tried gives that on one disk:
  with only two of them writing eagerly, or with their wakeups removed, it was still 545 to 670.
