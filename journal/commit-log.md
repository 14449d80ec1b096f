# The commit log: lanes and copies

## Problem

With a checkpoint per flush (`baseline`), 100 serial disks took 223 ms per flush and 899 PUT/s, and the open loop had
p50 344 ms, p99 620 ms. The goal was less than one bare PUT (110 ms) within 115 PUT/s.

## Options

Each row is one run of `bench flush --rate 50 --warm-up 35s --duration 30s` on an otherwise idle 8-core VM: 100 disks,
5,000 flushes/s of 16 KiB at 2:1, 112 PUT/s unless noted. Latencies are mean / p99 in ms. Bytes are uploaded per flush,
of which 6 KiB are checkpoints.

| Protocol | Uniform | Log-normal | KiB |
|---|---|---|---|
| One lane, so one PUT in flight (22 PUT/s) | 435 / 841 | | 14 |
| One ordered log: 32 in flight, acknowledged in order | 168 / 212 | 120 / 483 | 14 |
| Lanes, 1 copy | 151 / 212 | 83 / 300 | 14 |
| Lanes, each object sent as 4 duplicate PUTs | 141 / 237 | 84 / 142 | 39 |
| Lanes, 2 copies | 122 / 207 | 59 / 128 | 22 |
| Lanes, 4 copies | 101 / 183 | 65 / 97 | 39 |
| Lanes, 8 copies | 110 / 179 | 78 / 109 | 64-70 |
| **Lanes, copies up to 1.75 MiB** | **103 / 185** | **64 / 95** | 41 |

Duplicate PUTs and in-order acknowledgement are in commit 9831ea1, and removed in the next. Duplicates did much worse
than a latency model had predicted (94 / 179). A duplicate spends requests, so objects leave only every 42 ms, and that
wait counts against every flush. In-order acknowledgement passes each slow request on to all later ones.

A byte target does as well as the best fixed count at this load, and it adapts: the serial load gets about 6.5 copies
(4 fixed: mean 74, p99 179; 6: 68, 139; 8: 66, 140; 32: 66, 142), and a dense host gets none instead of objects of
16 MiB. Targets of 1.5, 2 and 2.6 MiB gave means of 109, 106 and 113 ms on the uniform profile and 64, 76 and 88 ms on
the log-normal one, in runs with a short warm-up (see below). 1.75 MiB is between the two optima.

## Batch interval and lanes

| PUT budget | Interval | Mean / p99 | KiB |
|---|---|---|---|
| 40 | 42 ms | 166 / 251 | 15 |
| 64 | 21 ms | 131 / 220 | 24 |
| 112 | 10 ms | 103 / 186 | 42 |
| 224 | 5 ms | 79 / 139 | 82 |

8 lanes are too few (131 / 220 at 77 PUT/s). 16 equal 32 on this store (103 / 184). 32 stay, for stores with longer
tails and for lanes that are stuck on a lost request. Each lane costs a takeover one LIST and one seal.

## Compression

| Log codec | Mean / p99 | Host cores |
|---|---|---|
| zstd level 1 | 106 / 195 | 1.96 |
| LZ4 | 105 / 183 | 1.79 |
| LZ4, and for packs too | 108 / 189 | 1.71 |
| None | 157 / 228 | 1.72 |

These four ran on a slower VM; others needed 1.2-1.5 cores with zstd. Without compression half as many copies fit. The
synthetic payload compresses equally under both codecs, so the choice rests on real data, where zstd is about a quarter
smaller (1.6 against 1.3 on executables), for a tenth more CPU.

## Light load

20 flushes/s over 100 disks. Spare requests buy latency:

| `--flush-hedge-count` | Mean / p99 | PUT/s |
|---|---|---|
| 1 | 94 / 197 | 28 |
| 4 | 59 / 141 | 77 |

4 is the default, because it is what makes a lone flush twice as fast as one PUT and the budget still caps the bill.

## Looking below the roofline

- Letting serial guests share objects worked: see [commit-pacing.md](commit-pacing.md).
- Fewer bytes per record: compression is the gain above. Encoding a block against its previous version was not built.
  Recovery would have to read base chunks, and the synthetic load, being new data, could not show a gain.
- Uploading before the flush arrives is done for bulk writes only (16 MiB packs). For small writes the flush follows
  within microseconds in the benchmark and about 3 ms in the traces, so there is little to gain, and the cut itself
  would still need a PUT.

## A wrong guess

With a 12 s warm-up, p99 jumped between 100 and 500 ms from run to run. I blamed the allocator returning memory, and
tried a purge delay of 10 s and none at all: no difference in 16 runs. The cause was the machine. In these VMs the
first touch of a page is very slow, and the in-memory store grows by 200 MB/s until truncation starts. After 35 s the
same runs gave 93-103 ms (log-normal), so all figures use that warm-up.

## Memory

A host with 60 MB of dirty data reached 2.5 GB RSS with 140 threads. Compression ran on tokio's blocking pool, which
grows with each burst, and every thread keeps an allocator heap. A fixed pool cut the peak of `bench jobs` from
1,295-1,360 to 781-783 MiB, and that of a store outage from 1,939-2,130 to 1,521-1,596 MiB. Turning off transparent
huge pages on top gained under 50 MiB under load. They are off for the sake of idle hosts: see
[data-path.md](data-path.md).
