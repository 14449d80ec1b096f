# The cache's writeback

## Problem

At a host's peak of 20,000 flushes/s, the p99 was 137 ms instead of 11 when its cache was on the log servers' drive. The host put 320 MB/s into
the cache. The kernel kept that dirty until a threshold, and then wrote a gigabyte at once, in requests that each took 6 to 10 ms.

**The host's flush does not wait for the cache's drive.** It reads and writes no file outside tmpfs, and inserts run on threads of their own, with a bounded
queue ([cache.md](cache.md#a-hung-device)). With the servers' journals in tmpfs and the cache on the drive, the slowest flush took 35 ms, in a run whose script also issued a `sync`. Only the
servers' appends queued behind the writeback.

A real host has no log server on that drive, but its guests' cached reads meet the same queue. With the kernel's default, each page is written
within 30 s anyway, so writing it at once costs the drive nothing.

## Options

`bench flush --log-servers 3 --disks 800 --rate 25 --disk-skew 1 --real-blocks --bulk-rate 50M --neighbours 2` on an idle 32-core VM, with the cache and the three
servers on one virtual disk. One run of 30 s each.

| | p50 / p99 / max, ms | Host's cores | Dirty pages at the end |
|---|---|---|---|
| The kernel's writeback | 2.7 / 51 / 198 | 5.8 | 9 GB |
| One thread sends each segment of 256 KiB with `sync_file_range`, and waits for it | 6.2 / 28 / 72 | 4.9 | 2.3 GB, and growing |
| **The same, and checkpoints are cached as they are stored** | **2.5 / 11.9 / 33** | 4.8 | 45 MB, in a later run |
| For comparison, the cache in tmpfs, for 18 s | 2.3 / 10.7 / 24 | 4.8 | |

I expected the pacing to be enough. It removes the bursts, but this disk runs one request at a time and could not take 320 MB/s beside the servers, so every append
then waited for a segment. Two thirds of those bytes were checkpoints, which are mostly filesystems' and databases' journals. They compress five times, a
guest's own page cache has them, and the compressed frame is at hand. Their first reads now decompress a frame, like those of any
[small read](../docs/internals/reads.md#compressed-frames). Bulk writes are still cached decompressed.

| Not built | Why |
|---|---|
| A delay of a second, to merge small inserts | The kernel's periodic writeback would send that second's pages at once |
| `O_DIRECT` or `RWF_DONTCACHE` | A read of new data would need the drive |
| Making inserts wait for the drive | They are dropped when their queue is full, so a bulk write faster than the drive would lose its cached copy. Such a backlog is left to the kernel |
| Lower `vm.dirty_*` settings | They belong to the machine, and would be an option instead of a fix |
