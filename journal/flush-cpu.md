# The host's CPU time per flush

## Problem

The targets were 150 µs per flush of 16 KiB at 5,000 flushes/s, and 5 cores for 50,000 flushes/s on 1,000 disks. The
roofline is about 80 µs. **Both are missed.** Three alternating runs on an idle 32-core machine, with all blocks verified:

| Scenario | Figure | 781bcb7 | c37e231 |
|---|---|---|---|
| `unlimited-storm`, 16 s | µs per flush | 196-215 | **177-205** |
| `peak-rate`, 15 s, `--memory-limit=4G` | Cores | 9.8-11.0 | **9.0-11.4** |
| | Flushes/s | 49,100-49,500 | 49,200-49,300 |
| | p99, ms | 425-476 | 323-495 |
| | Peak RSS, GiB | 2.2 | 2.2-2.4 |

The run with 11.4 cores was being profiled.

## Profiles

They are flat. Shares of the host's samples, over 3 s of c37e231:

| Work | 5,000/s | 50,000/s |
|---|---|---|
| Context switches and waking threads | 13% | 17% |
| zstd's three largest functions | 8% | 15% |
| `memmove` | 7% | 9% |
| Kernel copies, for sockets and the cache | 12% | 5% |
| Clearing new pages | 10% | below 1% |
| The allocator | 4% | 6% |
| CRC | 3% | 2% |
| Similarity hashing | 0.5% | 1% |

Compressing twice is thus not the main cost, and hashing is none: data without matches already bypasses it. On an unlimited
link the commit log uploads 190 MB/s of copies for 40 MB/s of records, which cost about an eighth in TCP and checksums.

## What was tried

Each change by itself, by a temporary switch in one binary. The six variants ran at once on 32 cores, three times.

| Variant at 5,000 flushes/s | µs per flush | Outcome |
|---|---|---|
| All three changes below | 275, 255, 220 | |
| Without a waiter list by generation, so that a record wakes every flush of its disk | 277, 260, 220 | Kept. At 25,000/s on 8 cores, the list saves 6-16%: 119-134 µs against 139-146 |
| NBD sockets registered for writing all the time, as before | 273, 255, 218 | No gain, and it took a second descriptor. Reverted; the code is 5457db6 |
| `FuturesUnordered` waking its own task after each new flush, as before | 273, 257, 218 | No gain. Reverted with it |
| Transparent huge pages, by `MIMALLOC_ALLOW_THP=1` | 276, 257, 216 | No gain; whether huge pages were used was not checked |
| `TOKIO_WORKER_THREADS=2` | 244, 215, 187 | Saves 11-18%, also on 8 cores. Not a default: 50,000 flushes/s need several times as many |

I expected the two NBD changes to remove about half of the wake-ups. On three 8-core machines, all three changes together
saved 0-5%. A run on a machine with a load average of 90 showed 3-9%, which was noise.

[Fair shares of memory](memory-shares.md) halve the CPU time per flush, but only while writes wait for memory.

## Threads, and zstd's hash table

The second round began from profiles by system call, in which a third of the time was not work on data. The machine had a load
average of 90 to 170, so variants ran at once, and only figures within a row compare.

| Change | Load | Without, µs per flush | With | Outcome |
|---|---|---|---|---|
| A pool whose idle threads park at once, instead of rayon's, which spent 6-9% of the samples in `sched_yield` | 5,000/s; 20,000/s | 342, 278; 196 | 333, 280; 191 | Kept. The gain is at most 3%, less than the profile promised |
| Connections bound to 2 single-threaded runtimes; to 8 | 5,000/s | 333 | 307; 352 | Rejected: it gains only with so few threads that one busy disk delays the others |
| The same with 4 | 20,000/s | 191 | 169 | |
| 8 threads per runtime instead of 32, on an idle machine | 50,000/s | 212 | 166 | Kept |
| 2 threads, on an idle machine | 5,000/s | 208 | 177 | Too few for a default |
| Transparent huge pages, now by `madvise`: the variable above is compiled out | 5,000/s | 333 | 330-337 | No gain, and 400 MiB more RSS |
| An allocator that never returns memory | 5,000/s; 50,000/s | 322; 212 | 307; 196 | Rejected: an idle host would keep its peak |
| Thin link-time optimization, three runs on an idle machine | 5,000/s | 232, 227, 204 | 228, 224, 202 | 1%, not worth the build time |
| NBD sockets registered only for reading, again | 5,000/s | 176, 178 | 187, 179 | No gain, although 10% fewer context switches |

A record took twice as long to compress as a pack's frame of the same size. Its thread runs other tasks in between, so zstd's
hash table is never in the cache. Compressing 16 KiB with one context, and with 64 in turn, in µs:

| Hash table | Generated data, warm / cold | C headers, warm / cold | Ratio of the headers |
|---|---|---|---|
| 128 KiB, zstd's choice up to 16 KiB | 13.5 / 79 | 61 / 159 | 4.437 |
| 32 KiB, its choice just above | 13.3 / 51 | 58 / 90 | 4.433 |
| **16 KiB** | 14.1 / 22 | 58 / 76 | 4.427 |
| 8 KiB | 13.6 / 22 | 58 / 68 | 4.406 |

An executable lost 0.7% of its ratio. Records with a dictionary keep zstd's choice, since that call takes no parameters.

## When CPU is short

Runs with many disks on a starved machine had a p99 of 2 to 27 s. There were two causes. The second is in
[checkpoint-cost.md](checkpoint-cost.md#a-log-that-fills-within-seconds).

The first was receive livelock. Guests and uploads shared one run queue. A guest's task takes up to 128 requests in one
poll, whereas an upload needs a poll for every 128 KiB, each behind all busy guests. In the worst run the host accepted
2.7 GB of writes in 5 s and committed 60 MB. The upload scheduler took the delay for a full link, and heartbeats were late
too. Guests now have a runtime of their own, so the kernel divides the CPU between the two.

The host alone was confined by `taskset`, and each row's variants ran at once, one time. Latencies count from the scheduled
start, so they include the backlog that no host could avoid.

| Load | Variant | p50 / p99, ms | Peak RSS, MiB | Usual p99 again, after the burst |
|---|---|---|---|---|
| 400 disks on 3 cores; 4,800 flushes/s, and 38,400 for 8 s | One runtime | 3,236 / 12,214 | 3,364 | Not in 12 s |
| | **Two** | 689 / 6,652 | 2,591 | 6 s |
| | Two, with guests at nice 3 | 473 / 3,934 | 2,179 | 4 s |
| 3,000 disks on 2 cores; 5,000 flushes/s, and 20,000 for 10 s | One runtime | 9,353 / 35,501 | 5,163 | Not in 35 s |
| | **Two** | 986 / 17,868 | 3,477 | 15 s |

The lower priority was not kept. A thread inherits it from the one that creates it, so through the blocking pool it would
reach the next process of an upgrade, and add up.

The second runtime costs context switches: together with the small hash table, 298 µs against 280 at 5,000 flushes/s on the
busy machine.

## Results

**Both CPU targets are still missed.** Three runs of each build on 32 cores at a load average of 60 to 115, with all blocks
verified. The builds alternated, except in `unlimited-storm`, where they ran at once. The last column has no matching runs of
781bcb7, which cannot open an image that the new build made.

| Scenario | Figure | Target | 781bcb7 | 784775a | f5f7843, idle machine |
|---|---|---|---|---|---|
| `unlimited-storm` | µs per flush | 150 | 191, 238, 220 | **188, 240, 228** | **204-232** |
| `peak-rate` | Cores | 5 | 5.9, 7.5, 8.2 | **5.3, 5.6, 5.6** | **7.5-7.9** |
| | p99, ms | | 452-538 | 350-480 | 306-419 |
| | PUT/s | | 1,270-1,297 | 1,026-1,063 | 1,099-1,114 |
| 1,000 disks at 5 flushes/s | PUT/s | 130 | 220-221 | 116-117 | |
| | µs per flush | | 265-308 | 218-270 | |
| `many-disks` | PUT/s | | 503-507 | 188-189 | |
| | µs per flush | | 397-434 | 257-294 | |
| `sqlite-jobs`, empty disks | Wait, s | 2.4 | 3.11-3.27 | **2.92-3.10** | **2.81, 2.86** (122f9b3) |
| | Dollars a month | | 1,316-1,335 | 1,431-1,439 | |
| `large-flush-cost` | Dollars for the log stores; the host | 1,700 | 5,010-6,250; 6,347-7,929 | 1,201-1,204; **2,038-2,054** | |
| | The flushers' p50, ms | | 32-40 | 137-154 | |

At 5,000 flushes/s the round gained nothing: the second runtime's wake-ups take what the other changes save.

## What remains

Shares of the host's samples at 5,000 flushes/s, on the busy machine:

| Work | Share |
|---|---|
| Sleeping and waking, 2.5 times per flush; a write and its flush need two | 20% |
| The guest's socket, in the kernel | 13% |
| TCP and checksums for the commit log, four fifths of it copies | 10% |
| tokio and futures | 9% |
| zstd | 8% |
| The allocator | 6% |

The roofline omits the first three. Reusing a record's compressed bytes in its pack would save about 1% here and 5 to 10% at
50,000 flushes/s. It needs a frame for each chunk in records, and so gives up their [references](record-references.md), which
matter for real data. It was not built.
