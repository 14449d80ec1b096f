# Benchmarks on aged disks and real blocks

## Problem

Every figure came from nearly empty disks, generated payloads and one store profile. Scripts that filled a 100 GiB disk
showed cached reads of about 100 ms, which no benchmark could see. A hundred such disks are 10 TiB.

## Aged disks

| Option | Outcome |
|---|---|
| Write manifests directly | Not built. It would take seconds, but ties the benchmark to one format and measures a layout that no host wrote |
| Age each disk by itself | Not built. One takes 274 s, so a hundred take hours |
| One base, and forks that diverge | Chosen. Each fork takes 0.65 s and stores 52 MiB of its own |
| Fill the base over four connections | Failed: an export allows one |
| Diverge everywhere before each snapshot | Not built. It stores each index ten times; a contiguous tenth for each snapshot stores it once |
| Copy a `--dir` store for each run | Not built. Commit objects would go through files, unlike in every other benchmark. `--base-dir` reads the image in place |
| Show old data to the checker as zeros | Rejected: a lost trim would pass. The checker sees one flushed write of the whole disk instead |

With hosts of f96b031, on 32 cores at a load average of 60 to 90, the default image took 339 s (fill 151, overwrites
123, forks 65), 689 s of the host's CPU, 1.1 GiB of its memory and 6.5 GiB of storage. The generator used a third of the
host's CPU time during the fill.

One run each on that busy machine, with hosts of f96b031, beside the earlier scripts:

| Figure | `bench index` | Scripts |
|---|---|---|
| Cached reads: GETs each, p99 | 1.37, 288 ms (20 disks, 20 s, 1 GiB cache) | 1, 198 ms (100 disks) |
| Pack bytes per scattered write | 27,700 (100 disks, 70 s, with the drain) | 15,000 to 25,000 |
| Drain of 100 disks | 9.8 s, 5.0 GiB peak RSS | 4.6 and 32 s |
| GETs per GiB of a cold sequential read | 42,400 | 42,600 |

The weakness is that divergence relies on a write replacing its index page. An index that appends deltas leaves the
forks sharing the base's pages until it folds them. `own_mib_per_disk` shows that.

## Real blocks

Replaying a recording in a loop repeats its bytes, which a stream codec would remove. XOR with a keystream for each
cycle would destroy the repetitions within the cycle too. A permutation of byte values keeps those and nothing else.
Guests rewrite identical blocks, so a table of content hashes cannot tell a stale block from a new one; each block
carries a trailer of 12 bytes instead.

Bytes per record with zstd level 3. The stream's window is 16 MiB, and the replay is two cycles.

| Trace | Separate: recorded, replayed | Streamed: recorded, replayed |
|---|---|---|
| `real-sqlite-wal` | 5,501, 5,549 | 1,985, 2,067 |
| `real-sqlite-rollback` | 3,515, 3,551 | 1,026, 1,089 |
| `real-git-fsync` | 3,946, 3,994 | 642, 703 |
| `real-dpkg` | 2,975, 3,025 | 2,090, 2,142 |

## The link

A FIFO of whole requests would put a small commit behind all of a 16 MiB pack, which TCP does not. The model serves
64 KiB segments round-robin. Neither was compared with a real link.

## 0.1.0 against 0.3.0

Hosts of f96b031 and ee1db7a alternated three times on a dedicated 32-core machine, each on its own image, under the
generator and store of ee1db7a. A run's thirteen concurrent benchmarks used 17 to 20 cores. All reads were verified. Times
are in ms.

| Figure | Target | f96b031 | ee1db7a |
|---|---|---|---|
| Cached reads: GETs each; p99; RSS in MiB | 0; 1; 1,536 | 1.07; 200; 1,228–1,268 (one run did not finish in 115 s) | 0; **2.1–2.4**; 620–628 |
| Pack bytes, and all bytes, per scattered write (60 s) | 500 | 27,800; 28,100–28,200 | 76; 411–417 |
| Drain | 1,500 | 5,817–7,837 | 393–425 |
| Open loop p99, aged / empty | Within 10% | 190–206 / 185–212 | 183–190 / 186–190 |
| Scattered 4 KiB flushes from a cold start, p99, aged / empty | Within 10% | 140–148 / 137–149 | 138–140 / 136–138 |
| `sqlite-wal` wait in s, aged / empty | Within 10% | 14.4–17.3 / 14.0–17.8 | 14.0–14.5 / 13.9–14.2 |
| Sequential GETs per GiB, 100 GiB | 2,100 | 41,399–42,439 | **2,371–2,570** |
| The same, 10 GiB at 2:1 | 1,170 | 16,573–20,046 | 838, 947, **1,246** |
| `fsck --verify-data`: GETs; s | 100,000; 120 | Unfinished after 115 s | 9,447; 16–17 |
| The same, 10 GiB at 2:1 | | 40,981; 50–52 | 2,273; 7 |
| A small guest's slowest flush beside a flush of 4 million extents (one run) | 300 | 706 | 170 |

- 60 s of scattered writes include no merge of a whole index. [index.md](index.md) has 192 bytes through two of them.
- The 18% by which cold scattered flushes were once slower on aged disks came from one run, and did not recur.
- Cached reads had a p99 of 1.32 ms on an idle machine, and share this one with twelve benchmarks.
- The sequential GETs were 1,998–2,322 for 0.2.0, on an overloaded machine. The difference was not investigated.

One run each of a development build on a busy machine:

| Figure | Target | Measured |
|---|---|---|
| Scattered writes without a flush | No limit | 20 GiB, at a peak RSS of 737 MiB |
| A busy disk beside 50 idle ones in a cache of 1 GiB | Follows use | 301 GETs in its first 12 s, and then none |
| A working set of 3 GiB after a graceful restart | 90% kept | 365 MiB downloaded in the first 15 s, during a copy of its history, and then nothing |

## With defragmentation

Hosts of f96b031 and 784775a, by the same method with runs of 15 to 45 s. [Benchmarks](benchmarks-before-0.5.0.md#aged-disks) has the
other figures of 784775a.

| Figure | f96b031 | 784775a |
|---|---|---|
| Sequential GETs per GiB, 100 GiB; 10 GiB at 2:1 | 42,448–43,123; 1,857–2,564 | 1,318–1,451; 977–1,002 |
| Bytes per scattered write; drain in ms | 28,530–28,580; 5,200–6,551 | 410–416; 702–718 |
| PUT/s of 1,000 disks | 219–220 | 117 |
| Empty disk, thousands of 4 KiB reads and writes per second at depth 1 | 14.5–17.2; 14.8–17.1 | **11.1–12.6; 13.2–13.7** |
| The same at depth 32 | 95–105; 86–91 | 124–136; 96–102 |
| Empty disk, sequential write in MB/s | 1,335–1,528 | **1,299–1,362** |

The slower figures were not profiled. Two benchmarks of 784775a exceeded their timeouts in all three runs, for an unknown cause:
`cached-read` (85 s), and 15 s of scattered flushes on aged disks with their read-back (35 s), which f96b031 finished in time.
Both send many cold random reads.

Neither hangs. On fd511f8, with 100 disks of 30 GiB on a busy machine, `cached-read` for 20 s took about 35 s in all. The
scattered flushes had a p99 of 140 ms, and took about 42 s with their read-back, against 126 ms and 32 s for d636a3c on the
same image, in one run each. The slower read-back was not profiled.

`bench io --size 2G --rounds 2` alone on an idle machine, three alternating runs:

| | f96b031 | fd511f8 |
|---|---|---|
| Thousands of reads per second at depth 1 | 14.8–16.3 | **8.3–9.2** |
| At depth 32 | 99–117 | 129–141 |
| Thousands of writes per second at depth 1 | 13.9–14.6 | 13.8–16.3 |
| At depth 32 | 74–77 | 95–109 |
| Sequential write, MB/s | 1,298–1,514 | 1,090–1,427 |
| Cold sequential read, MB/s | 1,630–1,701 | 1,586–1,655 |

With `--size 256M --latency 0` on a busy machine, reads at depth 1 were not slower (26.0–26.9 against 25.1–25.3), so the
loss is not in the path of a request itself. With 2G, d636a3c was as slow as fd511f8.

## Forks

0.2.0 lists the name of a new fork, because an absent first incarnation may be a lost tombstone, and a LIST is not hedged.
The pin is now written during that listing if a hedged GET finds no first incarnation, and deleted if the listing
disagrees. The mean of 100 forks, one at a time, was 354 ms for 0.1.0, 397 for 0.2.0, 393 before this change and 348
after it (one run each).
