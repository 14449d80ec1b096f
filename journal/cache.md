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
| Persistent index | Not built. It would keep the cache warm across restarts, but the checksums would then be stored beside the data that they verify, and would need their own recovery. |
| Segments in 16 files, index and checksums in memory | Chosen. |

## Design

- Every hit is verified against a keyed checksum per 4 KiB block that never left memory. Eviction needs no reader locks:
  a segment's generation rises under the allocator's lock before it is reused, and a read compares it afterwards.
- Each owner appends to its own 256 KiB segment with one `pwritev`. The victim is a segment of the owner that holds the
  most, oldest first, with a second chance after a hit. Sleeping disks count as one owner.
- A failed write is dropped and leaves no state, so nothing has to be reset once space is available again.
- `try_read` is `preadv2(RWF_NOWAIT)`. On tmpfs it is a plain read. On other filesystems that refuse the flag every hit
  goes through the blocking `read`.
- Files are recreated when the directory is deleted, and not when only the files are. Recreating each file as soon as it
  is unlinked would make a concurrent `rm -r` fail with ENOTEMPTY. Until then, unlinked files work through their descriptors.
- By the sizes of the types, the index takes about 260 bytes for a 64 KiB frame (0.4% of the capacity) and 130 bytes for
  a 4 KiB frame (3%), plus the hash table's spare capacity.

## Reads that race with eviction

Two guards failed. The first was a CRC64, but all blocks that end in their own CRC64 have the same one. The second was
to look the entry up again after the read, and still gave 36 wrong reads in 4 million through NBD: a second writer can
append to a reused segment before the first has removed its entries, and a frame can be evicted and return to the same
position during one read. Generations cover both. Shuttle checks them with the checksums disabled.

The checksum is now a MAC of the frame's key, the block's index and the block, under a random secret. A persistent
cache would have to save that secret with its index.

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

## Measurements

These predate the generations and the MAC.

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
