# The local cache

## Problem

Reads of flushed data should cost microseconds, not a store round trip. The cache directory can be wiped, corrupted or
full at any moment, and that must never change what is read. One disk's scan must not evict the other disks' working
sets. The simulator runs the same code, so no result may depend on a clock or on randomness.

## Options

| Option | Result |
|---|---|
| foyer 0.22 | Rejected on an earlier evaluation, not repeated here: a 62 MiB burst dropped 76% of inserts, and refills hit 0 to 24% after ENOSPC had cleared. It also has no per-owner fairness and no nonblocking read. |
| One file per frame | Not built: an open, a close and an inode for every 4 to 64 KiB. |
| `mmap` | Not built: truncating a file turns a read into SIGBUS, and a page fault cannot be made nonblocking. |
| Segments in 16 files, index and checksums in memory | Chosen. |

## Design

- Every hit is verified against a keyed checksum per 4 KiB block that is held in memory. Eviction needs no reader locks:
  a segment's generation rises under the allocator's lock before it is reused, and a read compares it afterwards.
- Each owner appends to its own 256 KiB segment with one `pwritev`, and a second one for the index records.
- A failed write is dropped and leaves no state, so nothing has to be reset once space is available again.
- `try_read` is `preadv2(RWF_NOWAIT)`. On tmpfs it is a plain read. On other filesystems that refuse the flag every hit
  goes through the blocking `read`.
- Files are recreated when the directory is deleted, and not when only the files are. Recreating each file as soon as it
  is unlinked would make a concurrent `rm -r` fail with ENOTEMPTY. Until then, unlinked files work through their descriptors.

## Reads that race with eviction

Two guards failed. The first was a CRC64, but all blocks that end in their own CRC64 have the same one. The second was
to look the entry up again after the read, and still gave 36 wrong reads in 4 million through NBD: a second writer can
append to a reused segment before the first has removed its entries, and a frame can be evicted and return to the same
position during one read. Generations cover both. Shuttle checks them with the checksums disabled.

The checksum is now a MAC of the frame's key, the block's index and the block, under a random secret. The same race
for 60 s then gave 0 wrong reads in 2.4 million, and f96b031 gave 22 in 1.0 million.

| Candidate | ns per 4 KiB (median of 41 batches, hot data, busy machine) |
|---|---|
| CRC64, linear and without a key | 105 |
| AEGIS-128X2 MAC, chosen | 197 |
| AEGIS-128L MAC | 310 |
| HighwayHash | 580 |
| SipHash-1-3 | 923 |
| AES-GCM-SIV tag | 970 |
| Keyed BLAKE3 | 2,055 |

## A hung device

Separate threads for cache I/O were not enough. Compaction inserted from the compute pool, which flushes need, and the
frames of new packs shared buffers with the write budget. Now every insert runs on the I/O threads, new packs' frames are
copies, every wait has a timeout, and after 5 s further jobs of that kind are skipped. `try_read` still runs on the
caller's thread, and relies on the kernel to honour `RWF_NOWAIT`.

The first two tests of this passed with the copy or the timeout removed, and with cache I/O on the compute pool. Their
writes exceeded the budget for inserts, so none reached the device, and no read waited for it. Each removal now fails one.

## Eviction

The first policy evicted from the owner that held the most. Beside 50 idle disks in a 1 GiB cache, a disk that read
256 MiB at random kept 20 MiB and made 70 reads/s. It now makes 34,000 to 73,000, on a busy machine.

Percentages of misses from `examples/miss_ratio.rs`, which describes the workloads; one seed:

| Policy | Steady | Scan | Shifting | OneBusy | Wakes |
|---|---|---|---|---|---|
| Largest owner, with a second chance (cbeb7ad) | 49.2 | 49.4 | 49.6 | 95.1 | 100 |
| LRU, of 64 samples | 31.3 | 41.6 | 33.5 | 2.2 | 0 |
| The same, with each owner's probation limited to 1/4 | 31.3 | 34.9 | 33.6 | 14.6 | 0 |
| The same, with a ghost entry for each evicted segment: **chosen** | 31.3 | 34.9 | 33.6 | 4.6 | 0 |
| Chosen, and reread data counts as younger by one cache size | 29.3 | 32.7 | 34.5 | 5.0 | 0 |
| Chosen, and reread data ages four times as slowly | 30.5 | 34.2 | 33.7 | 4.5 | 0 |
| The same with 1/8 | 30.1 | 31.8 | 35.2 | 5.2 | 0 |
| The same with 1/2 | 31.3 | 39.8 | 33.5 | 2.5 | 0 |

A preference for reread data gains at most two points, and loses when the traffic shifts. The limit of 1/4 also bounds
readahead, which is the reason against 1/8. A hit alone shows no reuse, because readahead turns a scan into hits: a block
must be read twice. Promoting at most 64 segments for one eviction let a scan evict reread data, so the bound is 4,096.

In a 1 GiB cache, a working set of 400 MiB needed no GET after another disk wrote 3 GiB, nor after it read them. That
read took 7.8 s, against 35 s with f96b031, which downloaded 5.8 GiB: its readahead was half of the cache. A working set
of 640 MiB did lose data, probably because 200 MiB of it had been rewritten, and the old copies stay in live segments.

## Memory

Hash tables of whole keys took about 130 bytes for a 4 KiB frame, or 32 MiB per GiB. The checksum already covers the
key, so a 64-bit fingerprint suffices: a collision is a miss. With chains through a fixed array of one node per block,
the peak allocation is 7.6 MiB for 1 GiB of single blocks. A cache of 64 KiB frames now takes as much, up from about 4.

## Restart

Writing the index at shutdown would pause guests in proportion to the cache's size, so every insert writes its records,
and a shutdown only a header. Keyed checksums make it safe to store them beside the data. The remaining risk is a key
that names other content, which happens when a copy of the bucket assigns a pack id again.

| Binding | Result |
|---|---|
| The store's URL, or an id in the bucket | Not enough: a restored backup has both. |
| The saving process's log exists | A copy made while it ran has the log, and a test read a wrong block. |
| The nonce of that log's final descriptor, with one lasting secret | A stale header validates blocks that were cached after it. |
| The URL and that nonce, with a secret for each process | Chosen. |

After a restart with 3 GiB cached, the first 15 s had 471,000 reads, against 3,300 with f96b031.

Six alternating runs through NBD, with a full 2 GiB cache and a load average of 45 to 106, are too noisy to rank the two:

| Median (range) | f96b031 | Now |
|---|---|---|
| Cached 4 KiB reads/s, thousands | 49 (27 to 56) | 51 (18 to 55) |
| Bulk writes, MiB/s | 786 (530 to 998) | 699 (269 to 924) |
| The same with both running at once, three runs, 1 GiB cache | 265 (242 to 312) | 286 (270 to 355) |
| From SIGTERM to ready, s | 2.3 (2.1 to 3.0) | 2.6 (2.4 to 2.8) |
| Cache kept | 0 | 100% |

`memmove` rose from 14% to 19% of a bulk write's CPU time, with the copy of new packs' frames. In `examples/throughput.rs`
a hit on one thread costs what it did (1.0 µs hot, 3.0 to 3.3 µs over 1 GiB), but inserts with eviction now level off at
10 GB/s, from 11 to 27 with 4 or 8 threads: sampling and unlinking hold the allocator's lock for 4 to 10 µs.

## First measurements

These are of f96b031's design.

`cargo run --release -p wakedisk-cache --example throughput -- DIRECTORY`: 1 GiB, resident in the page cache, on ext4 in
a 32-core AMD EPYC virtual machine with a load average of 3 to 9. Ranges are over three runs.

| Threads | First fill, GB/s | With eviction, GB/s | 4 KiB hit in 512 KiB, µs | 4 KiB hit in 1 GiB, µs |
|---|---|---|---|---|
| 1 | 0.28 to 2.97 | 6.5 to 7.6 | 0.95 to 1.15 | 2.4 to 3.6 |
| 4 | 7.7 to 9.9 | 18 to 24 | 1.45 to 1.61 | 3.3 to 4.0 |
| 8 | 6.8 to 18 | 29 to 33 | 1.9 to 2.1 | 3.4 to 4.0 |
| Bare `pread`, 1 thread, one run | | | 0.51 | 1.45 |

The estimate of 1.5 µs for a hit holds only while the data is in the CPU caches: over 1 GiB the system call alone costs
that much. The slow first fills were the first use of that memory in the run; the likely cause is the hypervisor
faulting in pages, which was not confirmed. On tmpfs (one run) hits cost about the same, and inserts with eviction reach
3.9 to 12 GB/s.

## A scan of a cache that is all in use

A scan could evict a quarter of a cache of which every segment was being read. A smaller fixed share would also bound
the prefetch of a wake, and data that is written and then read back while the rest of the cache is idle. The share now
falls to a 16th only while the least recently used segment is younger than half a turnover. Unread prefetch is exempt, and
readahead shrinks with the share.

| | Evicted of a working set that fills the cache | Steady | Scan | Shifting | OneBusy | Wakes |
|---|---|---|---|---|---|---|
| A quarter | 25% | 31.3 | 34.9 | 33.6 | 4.6 | 0 |
| A 16th under contention | 6.6% | 31.9 | 34.9 | 35.3 | 4.7 | 0 |

It costs up to 1.7 points of misses where traffic shifts.

Through NBD, with a cache of 1 GiB and a scan of 4 GiB, a working set of 700 MiB lost nothing. One of 960 MiB lost **12.6%**
(0.1.0: 14.6%), because readahead grows to a quarter while there is free space, before any eviction shows the contention.
Not sparing unread readahead did not help: the stream fetches it again, and its ghost entry then promotes it (138 GETs
instead of 165 to read the working set again, in a test). From 8 GiB, readahead is at most a 16th of the cache anyway.
