# The memory that a guest can make its holder use

## Problem

Only written blocks were charged to `--memory-limit`.

- Extents were free, and their limit of 4 million ignored the layers that waited for an upload. Trims behind a stalled
  upload grew until their record exceeded the 1 GiB of a section, which aborted the daemon.
- A checkpoint copied its extents twice, and appended all its leaves to one pack.
- Compaction sized a step by live bytes, but kept slices of its GET responses, and so all their gaps.
- A block status request held 8,192 chunk views while it waited for a leaf, and was admitted as 64 KiB.
- A read decompressed all its frames at once, up to 16 for each chunk.

## Decisions

**Flushed extents make writes wait; unflushed extents make them fail.** Charging both as written data was rejected
without building it: only the guest's flush releases unflushed extents, and a guest that waits for a write never sends
that flush. A fixed share for each disk is either unbounded in sum or below the documented 4 million. So a disk may hold
twice the memory that is still free of unflushed extents, the dynamic threshold of shared-buffer switches. Spilling
them into an unpublished tree would remove the limit.

**Checkpoints charge their batches without waiting.** A FIFO pool would queue the checkpoint that ends a guest's stall
behind throttled garbage collection. The price is a bound for each disk instead of one for the host.

**Block status keeps two masks per chunk**, and reads reserve only their amplification, so neither block status nor
unfragmented reads queue behind another guest's requests.

## Results

Peak resident memory in MiB, one run each on a busy machine. The changes were not measured separately.

| Scenario | `--memory-limit` | f96b031 | Now |
|---|---|---|---|
| 4,096 block status requests of 512 MiB during an outage | 1G | about 6,000 | 258 |
| Compaction after trimming 63/64 of a disk (3 GiB in the new run) | 1G | about 2,600 | 514 |
| 14 flushes of 4 million trims | 1G | not measured | 709 |
| Test: 1,000 block status requests | 64M | killed at 400 | 69 |
| Test: compaction of 1 GiB | 64M | killed at 400 | 142 |
| Test: 64 MiB of reads with 16 frames per chunk | 64M | killed at 400 | 222 |

## Not bounded yet

The deltas of a manifest are merged in memory, and accumulate while its tree is damaged. Concurrent import and
export requests are bounded only one by one. Prefetch and `fsck` were [bounded later](aged-reads.md#memory).
