# K22: concurrent takeovers exceeded the memory limit

**Found by** an independent crash test. A host that took over six logs of tiny records at once reserved more than `--memory-limit`.

**Cause.** A log's index is charged without waiting, since its size is unknown until every header has been read.

**Fix.** Once reservations exceed a quarter of the limit, only one takeover at a time may have an index above 1/256 of the limit.
Another drops its index, waits, and reads the headers again. Pausing its reads was rejected: a paused log store looks silent. A
takeover that has stalled does not count, because it would otherwise block the others for ever.

**Cost.** Such takeovers run in turn, and read some headers twice.

**One index, or those of stalled takeovers,** still exceeded the limit: 134 MiB of 64 MiB for a log of 200 MiB.

| Option | Result |
|---|---|
| A smaller entry for each record | It only changes the factor: the failed host's settings bound the log |
| Take the index from a stalled takeover | A slow one also counts as stalled, and two could take it from each other for ever |
| Carry a disk's partial run from one pass to the next | The old holder may replace the packs below it meanwhile |
| **Passes over subsets of the disks, and windows within one disk** | Each disk is still released by one attempt, with one quorum of log stores |

An index may have half of what the host's other indexes leave of 3/8 of the limit, and at least 1/256 of the limit. Beyond that it
defers whole disks to a later *pass*, which is a complete takeover of its disks; those that a wake waits for are deferred last. A
disk that does not fit by itself keeps only an *outline*: the range of its generations in each slot. Its records are then indexed one
window at a time, from the headers of those slots, and a header that has become unreadable fails the disk instead of ending its chain.

Each pass reads every header again, and peers do not help with an outlined disk. A pass that stalls, as on the failing packs of one
disk, delays the deferred disks. With the default limit, a log needs a second pass from about 500,000 records with three copies, or
260,000 with log stores. An outline, which has one entry for each slot, is charged but not limited, and neither are a disk's merged
changes, which the failed host had in memory too.

The first version also outlined small disks if the limit was tiny, which `peers_repack_whole_sequences` showed by the lack of peers'
shares. A disk now needs an index of 256 KiB for that. A review also found that a window ended early, possibly within a sequence, if
only a log store that had stalled had its first record.

**Remainder.** The passes bound the reservations, but not the RSS, which still grows with the log. With a limit of 64 MiB and a page
cache of 8 MiB, [Sizing](../docs/operation.md#sizing) allows 137 MiB. The sampled reservations were at most 12 MiB.

| Log, MiB | 10 | 100 | 200 | 400 |
|---|---|---|---|---|
| Growth of the peak RSS, MiB (one run each) | 37 | 100 | 167 | 316 |
| With `MIMALLOC_PURGE_DELAY=0` | | | 117 | 254 |

The allocator's delayed purges thus explain only a part. The uncharged memory has not been identified.
`crashes/takeover_rss_exceeds_memory_bound.py` shows it.

**Tests.** `concurrent_takeovers_keep_their_indexes_within_the_memory_limit`, those in `rules/recovery/passes.rs`, and
`crashes/single_takeover_exceeds_memory_limit.py`.
