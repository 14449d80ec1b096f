# The index of a full disk

Release 0.1.0 mapped a disk with a copy-on-write tree whose leaves covered 64 MiB. On an **aged disk** (100 GiB written,
then 4 million scattered 4 KiB overwrites: 5.3 million extents), each scattered write rewrote a leaf, and uploaded 26 KB.
The leaves of 100 such disks did not fit in memory, so a read of cached data still waited for a GET. Unflushed extents
stayed in memory, so writes failed after 4 million of them.

Unless stated otherwise, figures are from single runs on a heavily loaded 32-core machine, with data that compresses to
almost nothing. Reads were verified.

## Merge policy

Computed, not built: extents written per new extent / mean number of runs, over 6 million scattered writes to a base of
5.6 million extents.

| Writes per checkpoint | 30 | 600 | 20,000 |
|---|---|---|---|
| One delta, folded at the optimal size | 610 / 2.0 | 135 / 2.0 | 23 / 2.0 |
| Tiers of four runs | 13 / 11.4 | 12 / 8.3 | 10 / 4.4 |
| Merge at a size ratio of 1 | 13 / 8.7 | 8 / 7.3 | 6 / 4.8 |
| Ratio 4 | 21 / 5.3 | 16 / 4.2 | 10 / 2.9 |
| **Ratio 8** | 32 / 4.4 | 23 / 3.5 | 15 / 2.4 |
| Ratio 16 | 51 / 3.8 | 38 / 3.0 | 23 / 1.9 |

Each run costs a cold read one more GET. At 6 to 9 bytes per extent, ratio 8 stays under 300 bytes per write, and 16
approaches 500.

Measured: 1.6 million writes in checkpoints of about 580, through two merges of the whole index, uploaded **192 bytes per
write**. That includes the data, the commit log and the heads. The store's latency was 2 ms, and the interval 100 ms.

## Page encoding

Synthetic extents of an aged disk, with frames that compress 2:1. Times are the best of 20, and vary by half.

| Option | Stored bytes per extent | In memory | Decoding a page |
|---|---|---|---|
| **1,024 extents per page** | 7.6 | 20 | 59 µs |
| With absolute offsets | 9.3 | 20 | 71 µs |
| With one table row for each pack, not each 4,096 | 8.7 | 36 | 140 µs |
| 256 extents, with four times the directory | 8.9 | 20 | 18 µs |
| 3,500 extents, like an old leaf | 6.6 | 20 | 166 µs |

Searching pages in encoded form was not built: it could save at most that decoding time, on a miss in memory.

## Each mechanism

| Mechanism | First read | Write amplification | Takeover |
|---|---|---|---|
| Sorted runs | The same round trips, because pages are requested together. 67–143 ms, against 68–163 with the tree; the next 40 reads took 3.4–4.1 s against 3.8–4.2 (three runs) | See above | Appends a run and reads nothing, as it did a delta. 3.57 s to the first read, against 3.63, on 100 aged disks of format 1 |
| Pages in the local cache | One round trip fewer on a hit | None in the store | None |
| Background merges | A few more runs until one ends | One more swap; a sleep discards the work | None |
| Usage per run, from its own extents | None | A checkpoint writes only its own run's usage. Up to an eighth more blocks count as live, and compaction must merge to free a pack | None |
| Spills | None | As for flushed extents | None: the log has no record of them |

Exact usage would need a lookup in the oldest run for each write, and so up to a GET each during a drain. A list of
released packs would spare compaction its merge, but GC would then trust a claim instead of a sum over the extents.

## Spills

A record that names the spilled runs would save the flush one round trip, but replay would have to order runs among
records, in every share. Publishing that generation with a checkpoint needs no new record, and acknowledgement by the
head was already modelled. It added one rule, `ProtectSpilledRuns`: a swap can be applied and still report a conflict,
and the holder then appends the spilled runs again.

20 GiB of scattered writes without a flush peaked at 745 MiB of RSS. A flush of 4 million extents took 166 ms, and a
small guest's slowest flush meanwhile 178 ms, against 166 on another host.

## 100 aged disks, each with its own index

20 scattered writes and 2 flushes per second and disk, for 35 to 40 s, with a warm and then a cold cache. The last two
columns are from an idle machine.

| | Tree | Runs | Runs, empty disks |
|---|---|---|---|
| Drain | 14–27 s | 0.42 s | 0.47 s |
| All uploaded bytes per write | 26,000–26,600 | 157–167 | 157 |
| Flush p50 / p99 of the median disk, ms | 70–80 / 202–884 | 61–68 / 154–166 | 62 / 141 |

## Wrong guesses

- Pages in the local cache were expected to end the GETs of cached reads by themselves. They did with 30 disks of 10 GiB
  and 8 MiB of decoded pages. With 100 disks of 100 GiB, a warm-up of 800 concurrent reads left most of what it fetched
  uncached: its second pass still sent 175,000 GETs, and later reads had a p99 of 230–282 ms. Each GET's insert had
  waited for a write job of its own. With each job storing all queued inserts, the second pass and later reads send no
  GET: p50 0.3–0.4 ms, p99 3.3–5.0 ms and 600 MiB of RSS, with the cache on tmpfs.
- A directory was expected to give an export its ranges. A page can span a hole of any size, so sparse pages are read.
- A compaction plan holds its victims' fragments. The simulator found victims that were deleted while the plan waited.
- Forks with a write in every leaf no longer have an index of their own: they share the oldest run. `bench age` now
  forces a merge.

## Cached reads on an idle machine

The p99 of 3.3-5.0 ms came from a busy machine. On an idle one, `bench index --case cached-read --duration 60s` on 100
disks of format 1 gave p50 0.75 ms and p99 1.32 ms in one run, with no GET. Those include the generator's delay, whose
p99 was 0.27 ms. The rest is not profiled.
