# The local cache

## Problem

Reads of flushed data should cost microseconds, not a store round trip. The cache directory can be wiped, corrupted or
full at any moment, and that must never change what is read. One disk's scan must not evict the other disks' working
sets. The simulator runs the same code, so the cache may use no clock and no randomness.

## Options

| Option | Result |
|---|---|
| foyer 0.22 | Rejected on an earlier evaluation, not repeated here: a 62 MiB burst dropped 76% of inserts, and refills hit 0 to 24% after ENOSPC had cleared. It also has no per-owner fairness and no nonblocking read. |
| One file per frame | Not built: an open, a close and an inode for every 4 to 64 KiB. |
| `mmap` | Not built: truncating a file turns a read into SIGBUS, and a page fault cannot be made nonblocking. |
| Persistent index | Not built. It would keep the cache warm across restarts, but the checksums would then be stored beside the data that they verify, and would need their own recovery. |
| Segments in 16 files, index and checksums in memory | Chosen. |

## Design

- Every hit is verified against a CRC64 per 4 KiB block that never left memory. Eviction needs no reader locks: a
  read looks up its entry again afterwards, and is a miss if the entry is gone. The first version relied on the checksum
  for that race, which was wrong: all blocks that end in their own CRC64 have the same CRC64, so one disk could have read
  another's block. The figures below predate the second lookup.
- Each owner appends to its own 256 KiB segment with one `pwritev`. The victim is a segment of the owner that holds the
  most, oldest first, with a second chance after a hit. Sleeping disks count as one owner.
- A failed write is dropped and leaves no state, so nothing has to be reset once space is available again.
- `try_read` is `preadv2(RWF_NOWAIT)`. On tmpfs it is a plain read. On other filesystems that refuse the flag every hit
  goes through the blocking `read`.
- Files are recreated when the directory is deleted, and not when only the files are. Recreating each file as soon as it
  is unlinked would make a concurrent `rm -r` fail with ENOTEMPTY. Until then, unlinked files work through their descriptors.
- By the sizes of the types, the index takes about 260 bytes for a 64 KiB frame (0.4% of the capacity) and 130 bytes for
  a 4 KiB frame (3%), plus the hash table's spare capacity.

## Measurements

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
