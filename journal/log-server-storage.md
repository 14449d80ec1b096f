# The storage and the threads of a log server

## Problem

A server must answer an append after one round trip and one synced overwrite, and carry ten hosts of 20,000 flushes/s
(530 MB/s). A dead host's log must not block the others, and a takeover's reads must not delay them beyond 25 ms.

The prototype had one thread and one ring for all hosts. A dead host's records pinned the ring, so that thread copied
them forward: a run that began with such records had a p99 of 618 ms. Its reads ran on the same thread.

All figures are from one shared virtual disk (virtio, write-back cache, no FUA, `mq-deadline`) and loopback, on a machine
that was compiling at the same time. Only figures within a table were alternated. Pairs are p50 / p99.

## One journal, or segments for each stream

In a shared journal one write and one sync serve all hosts, but every segment has every host's data. Any stream that is
not truncated then pins as much as all hosts wrote during its 30 s, and only compaction frees that. With a segment for
each stream nothing is ever copied, space is counted exactly, and a takeover reads sequentially. The price is a write for
each host. `fio` with `O_DIRECT | O_DSYNC`, two runs:

| Pattern | Writes/s | MB/s | µs |
|---|---|---|---|
| One writer, 12 KiB | 10,400 (the other run was disturbed) | 122 | 89 / 183 |
| Ten writers, 12 KiB | 24,700 to 25,800 | 300 | 305 to 391 / 675 to 1,646 |
| One writer, 640 KiB, as a shared journal of ten hosts | 2,700 to 3,300 | 1,680 to 2,090 | 250 to 329 / 399 to 552 |
| Ten writers, 64 KiB | 16,600 to 17,000 | 1,050 | 569 / 929 to 1,138 |

This disk serves one request at a time, so the shared journal would be up to twice as fast at ten hosts, and equal at one.
Separate segments have twice the needed throughput, and need no compaction and no hand-off to a writer, so they were
chosen. The shared journal was not built. A drive with parallel queues should narrow the difference, which was not measured.

## Threads

Each connection has a blocking thread that reads everything that has arrived, writes it, syncs once and answers. So a group
commit is per connection, and the kernel merges concurrent cache flushes. The client writes from its caller's thread, and
runs the handler on the task that reads the socket. Large batches, reads and control requests have their own connections.

`cargo run --release --example measure_server DIR` has the real client and service. Each row changes one thing, three runs:

| One batch of 8.3 kB at a time | p50, µs | Server's cores | |
|---|---|---|---|
| `fio`'s write and sync alone | 130 to 161 | | The roofline, with a round trip of 70, is 200 to 230 |
| As built | 260 to 294 | 0.35 | |
| With TLS | 295 to 322 | 0.35 | |
| `O_DSYNC` instead of `fdatasync` | 281 to 310 | 0.34 | No gain: without FUA the kernel sends the same two commands |
| Polling the socket for 300 µs before blocking | 236 to 273 | 0.55 | Not kept: see below |

Polling gains about 30 µs while cores are idle. With twice as many runnable threads as cores, a guest's serial flush
through three polling servers (1 ms of polling) took 5.4 to 7.9 ms instead of 1.1 to 1.9, in four alternating runs.
What remains above the roofline is 50 to 70 µs, about two wakeups.

| Ten hosts, 200,000 flushes/s of 2.65 kB | ms | Cores |
|---|---|---|
| As built | 1.3 / 3.5, 1.8 / 5.7, 3.1 / 30 | 1.6 to 2.5 |
| `O_DSYNC` | 1.2 / 4.0, 1.5 / 5.1, 2.5 / 17 | 1.7 to 2.6 |
| One `fdatasync` at a time, shared by all who wait | 2.3 / 13, 4.0 / 100, and one run that fell behind | 0.6 to 1.8 |

I expected the shared sync to win, since it sends fewer flushes. It adds a wait for the previous sync and a wakeup to each
commit, to save flushes that the block layer already merges.

## Reads beside appends

Three hosts at 20,000 flushes/s, while eight recoverers read a dead log without pause, in reads of up to 512 KiB:

| Concurrent reads | Appends, ms | Read MB/s |
|---|---|---|
| 4, the first guess | 12 / 52, 14 / 42, 20 / 65 | 970 to 1,160 |
| **2** | 2.5 / 11, 2.8 / 9.7, 7.1 / 32 | 530 to 1,090 |
| 1 | 1.3 / 11, 1.5 / 7.5, 4.5 / 240 | 300 to 650 |

Four reads are only 2 MiB, so I expected 2 ms. The probable cause is that `mq-deadline` prefers reads for as long as
any is queued. The last run of each row had other load on the disk.

## What is stored

- **The catalog** names each stream's incarnation, floor and segments. The first design put a header in each segment
  instead, but then a missing segment looks like a truncated one. The catalog is written to two copies, one after the
  other, before a change takes effect. Alternating copies would save a sync, but damage to the newer would silently undo a
  change. A busy stream takes up to eight segments of 4 MiB with one change.
- **An entry** has up to 16 KiB of a batch, a checksum, and the random nonce of its segment's allocation, so a reused segment
  needs no erasing. It also says how many entries of the segment were synced before it, as does the catalog. A missing entry
  that either counts is damage. Only the last write to a segment before a crash stays ambiguous, and a clean stop or one
  replay removes that too. A marker after each sync would remove it always, at twice the writes.
- **No fence is stored.** A restart ends a stream's continuity, which refuses more than a fence does. A fence fails an append
  that awaits its sync instead of waiting for it, so a hung disk does not delay a takeover.
- **A sync also checks that the file still has a name and its size.** Otherwise a server whose directory was erased under it
  kept acknowledging batches.
- **Indexes stay in memory,** so a fence needs no I/O. On disk they are interleaved with the data, and a takeover would
  read the whole log to find them.

A restored memory snapshot of the whole machine keeps continuity and cannot be told from a pause, so it is forbidden.

## Tests

Fifteen minutes of fuzzing, 2.3 million inputs, found nothing. 4,000 seeds of the simulator, with 230,000 batches, lost no
flush. One found an idle host that kept choosing a dead member for its next group. To see what that shows, the server was
broken on purpose:

| Defect | The server's own tests | Simulator |
|---|---|---|
| No sync before the answer | Fail | 6 of 11 seeds fail |
| A fence refuses nothing | Fail | 3 of 396 |
| A restarted server claims continuity | Fail | 1 of 600 |
| An append that awaits its sync survives a fence | Fail | None of 600 |
| A failed sync is ignored | Fail | None of 600 |
| Damage is not reported | Fail | Not run |

The simulator is weak for a defect that must occur on two servers within one flush.
