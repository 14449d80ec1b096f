# Large flushes

## Problem

The `git` job was only 2.1x faster than `baseline`, for a target of 2.7x. Flush latency also had two steps: a record
above 1.75 MiB was sent once, and a flush above 4 MiB took a pack and then a record.

## Where `git` waits

My first guess, that its large record is too large to be copied, was wrong. It flushes 3 MiB once, which compresses to
1.17 MB and fits, and then 4 to 16 KiB three times. Its other 168 requests add 25-70 ms.

| Mean wait, ms | Roofline | Before | After |
|---|---|---|---|
| Alone | 4 x 56, + 17 to encode and transfer, + 30 = 271 | 275-299 | 267-310 |
| Among 100 mixed jobs, 8 cores | 318 (model) + 30 = 348 | 327-400 | 302-363 |
| The same on 32 cores, beside other benchmarks | 348 | 354-594 | 334-436 |
| 100 at once | 127 + 3 x 83 + 30 = 406 | 383-451 | 394-428 |

`baseline` waits 920-1,020 ms, so 2.7x is 350 ms: the roofline of the mixed load. The gain there comes from
[pacing](commit-pacing.md). With 100 at once, every object carries a new large record, which leaves no room for a copy of
another and adds 12 ms to the small ones. By calculation, separate objects would halve the request rate of both kinds
and cost more than that, and copies would slow the small flushes by more than the large one gains. Neither was built.

## Choice

- Bytes by which commit objects stay below their target, at the full request rate, are saved in a bucket of 96 MiB. The
  open loop saves none, and congestion lowers the rate.
- A record too large for a copy is hedged from that bucket, after the small records have had their own objects.
- `--inline-limit` is 16 MiB. A flush above 4 MiB goes into its record only while the bucket is half full and the disk
  has no upload running, since a checkpoint uploads those bytes again.

`bench flush --disks 1 --write-size SIZE --working-set 256M`, at 2:1, on an 8-core machine: three alternating runs,
all read back. The roofline is 56 ms and 100 MB/s for a record, and 110 ms more through a pack; it omits writing and
encoding, about 3 ms per MiB.

| Size | Roofline | Mean before, ms | Mean after, ms | MiB uploaded before, after |
|---|---|---|---|---|
| 256 KiB | 57 | 59-62 | 60-62 | 0.5, 0.5 |
| 1 MiB | 61 | 62-70 | 68-70 | 2, 2 |
| 4 MiB | 77 | 142-147 | 86-92 | 2, 8 |
| 5 MiB | 82 | 196-223 | 92-102 | 2.5, 10 |
| 8 MiB | 98 | 210-247 | 118-125 | 4, 16 |
| 12 MiB | 119 | 248-261 | 166-174 | 6, 20-23 |
| 15 MiB | 135 | 294-298 | 198-203 | 8, 26 |
| 16 MiB | 250 | 269-310 | 291-292 | 8, 8 |
| 32 MiB | 280 | 400-415 | 378-407 | 16, 17 |
| 64 MiB (`bench io --size 64M`, one flush per run) | 304 | 329-353 | 249-472 | |

From 12 MiB, a serial guest empties the bucket, and some flushes go to packs. A step of about 90 ms remains at 16 MiB,
where a full pack is uploaded before the flush arrives. The second round trip is inherent, because a record may name only
finished packs.

## Rejected

- **Parallel encoding**, as zstd frames of up to 512 KiB. In three alternating runs, 3 MiB went from 79-90 to 74-83 ms,
  8 MiB from 129-131 to 115-126, and 15 MiB from 193-218 to 194-212. The released decoder reads concatenated frames, but
  the format specifies one frame. zstd's own threads would write one, and were not tried.
- **Other pack sizes**, two runs each at 16 MiB. Packs of 8 MiB took 298-309 ms. Packs and an inline limit of 32 MiB took
  216-223 ms, but only move the step, and upload 3.5 times the bytes.
- **Hedging the packs that a flush waits for** was not built. By calculation it saves about 40 of 290 ms. It would write
  one key several times in a second, or else double the encoding and leave garbage for every bulk writer.

## Removing the step at 16 MiB

The figures above are those of 0.2.0. There, the write that filled a pack began its upload, so a flush of 16 MiB took
two round trips, also on the zonal log. Two changes followed:

- **Deferral.** A burst stays in memory up to `--inline-limit`, for 100 to 200 ms, unless the disk is already streaming or is
  near its share of memory. Beyond the limit it is divided into packs, which are uploaded at once.
- **Parallel encoding**, which was rejected above because the format specified one frame. Format 3 allows several. Parts of
  512 KiB should take a few ms on all threads, so compressing ahead of the flush was not built.

Mean of an occasional 16 MiB flush with its writes, in ms. Three alternating runs on an idle 32-core machine, each change
by a temporary switch in c37e231:

| | Standard log | Zonal log |
|---|---|---|
| 781bcb7 | 308-324 | 249-274 |
| Parallel encoding without deferral | 285-312 | |
| Deferral without parallel encoding | 213-227 | 93-105 |
| Both | **188-203** | **76-82** |
| Target, and roofline without the writes | 180, 140 | 60, 24 |

By the store's latency alone, a record and packs break even at 48 MiB, so that was the first limit. It was wrong: 48 MiB
took 498-517 ms against 368-447 before, probably because receiving the writes takes long enough that uploading meanwhile
matters. 32 MiB took 291-350 against 327-398, and became the default.

The benchmark had generated a flush's data on one thread before sending any of it, and now does so in parallel. With that,
on three idle 8-core machines, one run each of 781bcb7 and 1f3651b:

| 16 MiB, ms | Mean before | Mean after | Median after | Maximum after |
|---|---|---|---|---|
| Standard log | 300-339 | **197-269** | 189-236 | 268-419 |
| Zonal log | 230-269 | **69-82** | 53-65 | 135-345 |

The zonal maxima have the duration of a pack and a record, so the log seems to refuse a few large records even on an idle
host; that was not traced. The standard log has no step left: see [the sizes](benchmarks-before-0.5.0.md#large-flushes). The
zonal log still has one at the limit, because packs go to the main bucket.

## Where the rest goes

Timestamps in the host, for 26 flushes of 16 MiB on a busy machine: the writes arrive in 13 to 50 ms, encoding takes 12 to 27, and
the two zonal PUTs 24 to 39. Each flush touches about 28 MB of pages that the allocator had returned. Never returning them saved
6 of 56 ms on an idle machine. That also bounds the gain from sending the parts without joining them, which was not built.

On the standard log, a record of 8 MiB takes 84 ms to transfer, after the lowest latency of its copies: 80 ms for two, and 65 for
three. With 30 ms for the writes and the encoding, the target of 180 needs three copies every time. The copy window starts with
room for two, and a link of 1 Gbit/s would be slower with more. Dividing a record among objects would shorten the transfer, but
changes the format, and must wait for the slowest part.

Two of 12 flushes went to packs because one slow PUT, a second earlier, had marked the link as full. Since fc6c5e1 an idle link
does not count as full. Three runs at a load average of 60 to 90, with both builds at once:

| Mean, ms | Target | 781bcb7 | 784775a | Its slowest flush |
|---|---|---|---|---|
| Standard log | 180 | 328-354 | **214-219** | 310-328 |
| Zonal log | 60 | 257-284 | **80-88** | 169-442 |

The zonal log thus still has outliers, which were not traced. That build did not run on an idle machine. There, f5f7843 had means
of 185, 196 and 289, and of 64, 66 and 91; one run of 122f9b3 without an outlier had 56.
