# The data path

## Sequential I/O

Both directions cost about 3 cores per GB/s, spread over threads. Profiles of 4 GiB at 2:1:

| Write | Share | Cold read | Share |
|---|---|---|---|
| zstd | 22% | Kernel copies: sockets and the cache | 21% |
| Kernel copies: sockets and the cache | 15% | CRC: the frame, then each cached block in and out | 8% |
| `memmove` | 11% | zstd | 6% |
| CRC | 5% | `memset` and `memmove` | 4% |

The rest is page allocation, scheduling and ext4, in small parts. Nothing stood out, and the rates of 1.5 GB/s and more
match what the windows allow: 512 MiB in flight over about 250 ms per request is 2 GB/s. With `--memory-limit=400M` the
windows are 200 MiB, and the rates are 857 and 1,167 MB/s. The write path was left as it was.

## Warm reads

Recording a read for prefetch takes one uncontended lock, four comparisons and one hash lookup. Against `baseline`, which
records nothing, the difference is within the noise: 73,000–113,000 against 81,000–108,000 reads/s at depth 32. Hits
start no prefetch once 4,096 chunks have been read without a miss.

## Idle memory

Fifty idle disks first measured 2.7 to 3.4 MiB each. The guess was buffers left by read-around, but turning that off
changed nothing, and neither did purging the allocator at once. With 200 disks the figure was 1.0 MiB, so most of it was
a fixed cost: mimalloc asks for transparent huge pages, and each thread's few live objects kept 2 MiB resident. Without
them it is 0.84 MiB for 50 disks and 0.51 MiB for 200.

Throughput showed no loss, in noisy alternating runs at load averages of 87 to 115:

| MB/s | Huge pages | None |
|---|---|---|
| Write | 552, 1,257, 907 | 1,096, 731, 796 |
| Cold read | 1,057, 935, 834 | 1,069, 893, 964 |

A disk with dense data also holds the index pages that its wake prefetched: 20 KiB for each 64 MiB, up to 64 pages.
With 32 of them, resident memory grew by 1.6 MiB per disk, which brings a disk's own share to about 2.05 MiB. Keeping
those pages compressed in the local cache until they are needed should remove that; it has not been tried.

## Flushes

With 100 disks at 50 flushes/s, alternating runs with every prefetch option and hedging on and off had p50 and p99 of
103 and 193 against 102 and 193 ms, and 105 and 193 against 107 and 198 ms. The pair between them ran while the load
average rose to 115, and measures the machine: 149 and 427 against 1,114 and 3,917 ms.
