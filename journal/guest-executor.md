# Scheduling guests' tasks, and polling

## Problem

A serial flush with log servers took 2.2 N, and [a third of that was waiting for a core](flush-time-budget.md). At the peak the host took 323 µs of CPU time
per flush, an eighth of it to sleep and wake. tokio's scheduler wakes a second thread whenever two tasks are ready, which takes longer than most of these
tasks run. A runtime with one thread was known to be faster, and cannot serve a busy host.

Figures are from an otherwise idle VM with 32 cores, with one binary whose variants alternated. Latencies are in ms, and CPU time in µs per flush.

## Options

| Option | Outcome |
|---|---|
| Fewer tokio threads | Saves 11 to 18% ([earlier](flush-cpu.md)), but no number suits both an idle and a busy host |
| Blocking tokio's surplus workers in `on_thread_park` | Not built. A blocked worker still counts as searching for work, so nobody is woken for a new task |
| A single-threaded runtime for each shard of the disks | Measured earlier: a busy disk delays its shard. Each shard would need its own connections to the servers, and so smaller batches |
| **One queue, and as few threads as keep it short** | Chosen. tokio's `EventLoop` still supplies sockets and timers, so the protocols' code is unchanged |

The thread that returns from `epoll` runs the tasks itself. Each task has a moving average of its polls' durations, and another thread is woken once the
running ones each have 150 µs ahead of them. That one rule covers a backlog, a guest with large requests, and a vhost-user queue that polls. A watchdog covers
the poll that is unexpectedly long: it wakes a thread if no task has started for 1 ms. The simulator has no guest sockets, and does not use the executor.

**Polling** removes the wakeups that remain. An idle thread of the host, or a server's connection, polls for up to 500 µs if half of its recent waits were
shorter. An [earlier attempt](log-server-storage.md#threads) took five times as long when cores were short, because a thread that polls waits for whole time
slices, whereas one that wakes preempts. So a yield that takes over 0.5 ms now stops the polling for 300 times as long. Only a host with log servers polls, on one
thread, and a server on at most a quarter of its cores.

## What each change gains

| Serial, two runs; N 0.30, 0.29 | p50 | p99 | Host CPU | Servers' CPU |
|---|---|---|---|---|
| tokio's scheduler | 0.65, 0.67 | 0.95, 0.99 | 275, 295 | 335, 359 |
| The executor | 0.56, 0.67 | 0.83, 1.10 | 229, 281 | 326, 375 |
| With polling in the host for 100 µs | 0.59, 0.73 | 0.92, 1.11 | 422, 439 | 327, 424 |
| With polling in the host | 0.55, 0.62 | 0.78, 0.94 | 559, 659 | 318, 363 |
| With polling in the servers | 0.53, 0.57 | 0.79, 0.97 | 202, 215 | 923, 1,050 |
| **With both** | 0.48, 0.49 | 0.73, 0.75 | 501, 513 | 727, 763 |

I expected the executor to give most of the serial gain. It gives most of the gain in CPU time, and polling that in latency, at the price of a core on the host
and half a core on each server while a guest flushes without pause. `--no-busy-polling` is for those who would rather have the core.

| | 5,000/s, p50 in two runs | Host CPU | Peak, p50 in one run | Host CPU |
|---|---|---|---|---|
| tokio's scheduler | 1.45, 1.47 | 287, 277 | 2.48 | 323 |
| The executor | 1.59, 1.57 | 262, 262 | 2.37 | 241 |
| Waking at a backlog of 40 µs | 1.52, 1.51 | 340, 343 | | |
| At 600 µs | | | 3.40 | 216 |
| **At 150 µs, with polling** | 1.37, 1.55 | 245, 253 | 2.57 | 254 |

So at 5,000/s, which fills one thread, the executor by itself is slower than tokio: tasks wait about 45 µs for that thread, twice.

| Other loads, one run each | tokio, no polling | As built |
|---|---|---|
| Serial over vhost-user, p50 | 0.68 | 0.42 |
| 100 serial guests, 4 KiB: flushes/s; host CPU | 44,300; 97 | 49,100; 76 |
| Serial beside 48 busy processes, p50 / p99 | 0.69 / 5.3 | 0.61 / 5.3 |
| 1,500 flushes/s of 240 KiB, p50 / p99 | 3.3 / 12.8 | 2.8 / 10.9 |
| NBD, cached 4 KiB at depth 32: reads/s; writes/s | 68,000; 97,000 | 95,000; 96,000 |
| The same over vhost-user | 62,000; 178,000 | 86,000; 190,000 |

The second column of that table also had the `io_uring` write below.

## Smaller changes

| Change | Gain by itself | |
|---|---|---|
| The search for similar blocks hashes 32-bit halves, with AVX2 | 4.1% of the host's samples became 2.1%, on different machines. Records keep their sizes | Kept |
| One connection for small batches instead of two | At 5,000/s, p50 1.30, 1.28 against 1.33, 1.26, and the servers' CPU time 229, 221 against 431, 464 | Kept |
| Free pages are purged within 256 MiB of the memory bound, instead of above 1.5 times the limit | At the peak, 18,000 to 29,000 page faults a second instead of 48,000. The CPU time's change was within the noise | Kept |
| NBD writes of up to 60 KiB complete inline, with one copy less. A server reads into the same memory each time | Not measured by themselves | Kept |
| Answers and replies run before other tasks | They wait 31 µs instead of 54, and the p50 at 5,000/s is unchanged | Dropped |
| 8,000 batches a second instead of 4,000 | 0.05 ms at 5,000/s. The servers' sockets already take 6% of the host's CPU time at the peak | Dropped |
| One batch in flight; two | p50 1.45, 1.37; 1.36, 1.36 | Dropped |
| The third server gets eight batches at once | p50 unchanged, and p99 3.0, 2.9 against 2.7, 2.4: the quorum can no longer skip the slower server | Dropped |
| `O_DSYNC` | Serial 0.52, 0.49 against 0.48, 0.49 | Dropped |

## Long round trips

On [the fleet](time-budget.md), where a round trip took 9 ms, records waited 5 ms for their batch. One cause is that a host sent its 16 batches in the first 4 ms, and
since their answers came back as closely spaced, it did so in every round trip. The rate is now also limited to 12 batches per round trip. In the engine's tests,
which have a simulated clock, with a round trip of 40 ms and 1,000 flushes/s:

| Batches per round trip | No limit | 16 | 14 | **12** |
|---|---|---|---|---|
| Mean wait; longest, ms | 8.7; 26 | 2.6; 10 | 2.0; 3 | 2.2; 4 |

Twelve leaves room for jitter, which that test lacks. Below 3 ms nothing changes. It was not measured on the fleet, whose waits also include stalls of its network.

## Writing with `io_uring`

A server's thread wakes after its write and again after its sync, each time for 35 to 55 µs. An asynchronous write with `RWF_DSYNC` is continued on the core that gets
the interrupt, and its completion can be polled. The code is dad80d07, and the next commit removes it.

| Two runs | Serial p50 | 5,000/s, p50 | p99 | Servers' CPU at 5,000/s |
|---|---|---|---|---|
| **`pwrite` and `fdatasync`** | 0.52, 0.47 | 1.27, 1.30 | 2.3, 2.4 | 218, 212 |
| `io_uring`, sleeping | 0.49, 0.55 | 1.32, 1.34 | 2.6, 2.9 | 158, 156 |
| `io_uring`, polling | 0.45, 0.46 | 1.20, 1.29 | 3.1, 3.7 | 573, 539 |

I expected 0.1 ms from one wakeup less, and there was none, probably because the kernel's worker then runs all three servers' syncs on one core. Polling gains 3 to 7%, and
costs the p99 and a core for each connection. On a drive with FUA, which this one lacks, `RWF_DSYNC` saves a command, so measure it again there.

## Log stores had not become slower

Three medians of three runs had been 11 to 19% worse than in 0.4.0, with 22 jobs running at once. Seven alternating runs of each, three jobs at a time, gave waits of
2,365 against 2,423 ms for SQLite, 2,790 against 2,790 for git, and 988 against 1,013 for pip. Each build's own runs differ by 12 to 36%, and both send SQLite's 625 PUTs.
