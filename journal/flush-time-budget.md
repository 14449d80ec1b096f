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
