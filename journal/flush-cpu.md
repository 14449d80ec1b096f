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

## What remains

The gain from fewer threads suggests that the rest is cache misses: a flush's write, its flush request and its
acknowledgement each wake whichever worker is idle. Binding connections to a few single-threaded runtimes would address
that at any rate, and was not built. Nor was reusing a record's compressed bytes in its pack, which needs a frame for each
chunk in records, and so gives up their [references](record-references.md).
