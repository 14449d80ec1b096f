# Committing flushes to log servers

## Problem

A flush took 52 ms with the main bucket, and 10 to 29 ms with log stores. With [log servers](../docs/internals/log-servers.md)
the store is no longer the limit, so the host's own path is: a prototype on the log stores' code spent 67 µs on the hop to the
committer's task, and 29% of its CPU time on wakeups.

Unless stated, figures are from an otherwise idle VM with 32 cores, `bench flush` with writes of 16 KiB over NBD, three servers on
loopback that share one virtual disk, and runs of 2 to 14 s. N is nbdkit's file plugin on that disk. Pairs are p50 / p99 in ms.

[guest-executor.md](guest-executor.md) has the later changes: no hand-offs between threads, polling, and one connection instead of two.

## Roofline

| Serial flush | ms |
|---|---|
| N: two NBD round trips, a write and a sync. `dd` with `direct,dsync` takes 0.18 for 12 KiB | 0.25 to 0.29 |
| Compression (`--log-codec none` against the default) | 0.03 |
| Three sends, and two more wakeups of an idle vCPU, at about 0.02 and 0.045 each (estimated) | 0.15 |
| Sum, if three syncs on the disk's one queue took as long as one | 0.45, or 1.7 N |

A guest's thread that polls the sockets until the answer arrives would save one wakeup. It was not built: no thread polls
the other guests' sockets meanwhile, so it would help only a host with one busy guest.

## Design

- **No task is on the path.** The guest's thread encodes the batch once and writes it to three sockets. The thread that reads the
  second answer acknowledges it and sends the next. Answers are read on the guests' runtime.
- **No request has a timer.** One task ticks every 50 ms, and all timeouts count ticks, so a paused host blames no server.
- **One lease, constant and short.** A separate lease for the servers, or one whose length follows their health, would each have
  needed a rule for changing it. Instead a host with servers always has a commit lease of 400 ms, which checks renew when it is
  idle, and reads of the descriptor while the servers are down. Its heartbeat lease of 63 s is all that an outage of the bucket needs.
- **Every retired group is released early,** also one whose members all work. Telling the cases apart would need the health of
  servers that the host no longer uses. That was [reversed later](retired-server-groups.md).

## What each change gained

Serial, three alternating runs of each. Each row adds to the one before.

| | p50 | CPU of the guests' threads per flush, µs | Their context switches |
|---|---|---|---|
| First version | 0.59 to 0.64 | 288 to 318 | 7.5 |
| `FuturesUnordered` no longer wakes its own task | 0.62 to 0.64 | 264 to 285 | 6.5 |
| The NBD socket is registered only for input | 0.60 to 0.62 | 247 to 269 | 5.7 |
| One task reads all servers' answers. Measured on a busy machine, against 5.5 | not measured | not measured | 4.7 |
| For comparison, a runtime with one thread instead of the last row | 0.52 to 0.56 | 203 to 227 | 3.6 |

The first two were expected to cut latency, and cut only CPU time: the needless wakeups ran beside the flush. What costs latency
is that tokio moves the work between threads, with cold caches, whenever two tasks are ready at once. One thread cannot serve a
busy host, though.

| Batches in flight | 5,000/s, one run; N 0.78 / 1.4 | 3,000/s, one run; N 0.79 / 1.3 | Host CPU per flush at 5,000/s, µs |
|---|---|---|---|
| One | 1.44 / 2.6 | 1.39 / 2.4 | 196 |
| Two, the first version | 1.34 / 2.3 | | 210 |
| Sixteen, at most 4,000 a second | 1.27 / 2.3 | 1.29 / 2.4 | 221 |
| Without the limit on the rate, on two connections | | 1.22 / 2.3 | |
| The same on four | | 1.23 / 2.5 | |

Other runs of this table had stolen CPU time, and were up to 30 times slower in every row that they hit. "Few batches in flight" was
a wrong guess. A server syncs the requests of a connection in turn, so with two a record waits for a free slot, then behind the
other batch, then for its own sync. With 16 that wait is a small part of any round trip. A limit on
the rate bounds the CPU time, and there are two connections.

Raising 16 to 128, for long round trips, was a second wrong guess. At the peak below, on a machine with a load of 70 and a fifth of its
time stolen, p50 was 92 to 160 ms with 16 (three runs), and 390 to 760 ms with 128 (four runs, three of them with later changes). The low
limit makes batches grow when the host is short of CPU: it sent 540 to 860 a second instead of 1,100 to 2,000.

## The peak

800 disks, 20,000 flushes/s with a Zipf exponent of 1, real blocks. That is 495 MB/s of blocks, and 61 MB/s of records.

| One run each | Latency | Cores |
|---|---|---|
| One connection | 1.9 / 12 | 4.9 |
| Two connections | 1.8 / 8.1 | 4.6 |
| One, and at most 2,000 batches/s | 2.0 / 9.4 | 4.5 |
| One, and checkpoints compressed at a lower priority | 1.9 / 9.1 | 4.6 |
| One, pinned to 3 cores | 14 / 71 | 2.8 |

**Three cores do not carry it with a short queue.** Saturated, a flush takes 142 µs of the 150 that there are: 99 on the guests' threads, and
43 for checkpoints and large records. The profile is flat: the kernel has 28%, zstd about 25%, copies 10% and the search for similar blocks 5%.
Four accumulators in that search were 20% slower than one. The lower priority for checkpoints showed no gain on three cores, in a
run with stolen time, and was dropped.

## The first version collapsed under overload

It sent every batch that took over 100 ms to the main bucket too, dropped a server whose answers took over 50 ms for a second,
and then checkpointed all disks at once. On real machines at the peak, and on three cores with stolen time, all three servers were
late because of the host. Each remedy added load: in one run 8 servers were dropped and 23,000 records fell back within 14 s, and
p99 was 13 to 15 s. Now:

| Observation | Reaction |
|---|---|
| Answers wait in the socket behind a backlog of guests | The tick reads them before it judges |
| All are late, but quorums are reached | None |
| No quorum for 100 to 150 ms | Records go to the main bucket until there is one |
| A member is silent for 1 s, or for 3 s if no quorum answers without it | It is dropped |
| A member is later than the other two for 1 s | It is replaced if its zone has another server, and otherwise stays |
| A group is retired | Its checkpoints are spread over 5 s |

On that busy machine, a server that was stopped or killed at the peak was dropped without any record going to the main bucket. The
latency of that case has yet to be measured on an idle one.

Each of these removals fails a test in `rules::server_commits` or `rules::server_groups`: the second answer, distinct members, publication
before use, the heartbeat lease and its length, a check that follows its flush, checkpoints before a floor rises or a group is dropped,
publication before truncation, checks of an idle host, and the two rules for servers that are slow but answer.

## The wait for a batch's turn

At full size, 6 ms of a mean flush were neither the network's round trip nor a sync, and were blamed on this wait. Four histograms now divide it. With all changes of 95df3347, in two runs:

| Mean, ms | The flush | In the host's queue | Until a quorum | Of that, behind the server's previous sync | Its own write and sync | A probe's round trip |
|---|---|---|---|---|---|---|
| Steady load | 16.4 | 0.67 | 9.7 | 0.86 | 1.65 | 7.0 |
| Beside sandboxes | 11.7 | 0.41 | 8.2 | 0.70 | 1.34 | 6.4 |

So the guess was mostly wrong. The mean sync, 0.9 ms, understates a batch's, since more batches share a slow one. And 3 to 6 ms pass before a record enters the log or after it is durable, which includes the wait for its disk's earlier
records, and for a core on hosts with steal.

One cause in the host was real. Batches were paced by the previous round trip, and at most 16 were in flight, so those were used up whenever the next one took a third longer. They are now paced by the age of the oldest
one in flight, with up to 64. Through a proxy with a round trip of 2 to 7 ms that stalls for 15 ms during 8% of the time, at 4,000 flushes/s on a busy machine:

| Three alternating runs | In the host's queue, ms | Batches/s | Host CPU per flush, µs |
|---|---|---|---|
| By the previous round trip | 1.11, 1.11, 2.17 | 1,007, 1,456, 1,023 | 168, 193, 158 |
| **By the oldest batch** | 0.63, 0.56, 0.56 | 1,165, 1,282, 1,290 | 174, 167, 172 |

The flushes' own latency varied by more than that. In simulated time, when the round trip grows from 4 to 40 ms, the slowest flush takes under 47 ms instead of 66.

The server's part is an estimate, and was left alone. It is the remainder of the connection's previous sync, and a second connection [doubles the server's CPU time](guest-executor.md#smaller-changes) to overlap that.

## Requests to the bucket

$400 a month is 30 PUTs a second, and nearly all are checkpoints. Their share of the default budget is therefore 25 a second instead
of 45, which lets the log grow sooner towards twice its target. That holds while the disks' packs alone fit. At the peak above they
do not: the log's target and `--memory-limit` force a checkpoint of each disk every 6 s, or 128 PUTs a second.

Checkpointing busy disks more often than idle ones was computed, and not built. With intervals that are proportional to the inverse
square root of a disk's rate, the product of the PUT rate and the bytes that no checkpoint covers is only halved at this skew. So
25 PUTs a second would still need 2.7 times the memory and the work of a takeover. Only packs that several disks share remove that trade-off.
