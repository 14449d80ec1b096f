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

**Uncharged headers.** The passes bounded the reservations, but not the RSS, which still grew with the log. With a limit of 64 MiB and a page
cache of 8 MiB, [Sizing](../../docs/performance.md#sizing) allows 137 MiB. The sampled reservations were at most 12 MiB.

| Log, MiB | 10 | 100 | 200 | 400 |
|---|---|---|---|---|
| Growth of the peak RSS, MiB (one run each) | 37 | 100 | 167 | 316 |
| With `MIMALLOC_PURGE_DELAY=0` | | | 117 | 254 |

The allocator's delayed purges thus explain only a part. A counting allocator, by size class, showed 171 MiB of live memory at an RSS
of 306 MiB for a log of 350 MiB. About 130 MiB were decoded commit headers: up to 2,048 tasks read and decode them faster than the one task
that indexes them. About 30 MiB were the buffers of 750 connections. Afterwards 40 MiB were live, and the allocator kept the rest.

Decoded headers now take permits for their entries, and are charged. One that gets no permit waits as it is stored, and is decoded again.
The reads of headers and of records are limited too, to one for each 256 KiB of the limit. Each index has its own limits, since shared ones would
let a silent log store or a stalled takeover block the others. Indexing in the reading task was rejected: it would block the threads that serve
guests on the index's lock.

| Log of 350 MiB, debug build | Growth of the peak RSS, MiB |
|---|---|
| Before | 297 |
| Only the limit on decoded headers | 127 |
| Only the limit on reads | 133 |
| **Both** | 113 to 134 in six runs, with at most 46 live in the one that was profiled. 104 for a log of 100 MiB |
| Both, with 128 reads instead of 256 | 116 to 121 in three runs. Rejected: the wake of K193's script took 60 s instead of 24 s |

With the default limit, the number of reads is unchanged. With 64 MiB, a log takes one round trip for each 256 slots.

**Free memory.** An independent test of that fix measured the release build until all 12 disks were awake, and found 162 and 164 MiB. The
first script stops after one pass. mimalloc keeps free pages resident for 1 s, and each pass frees its decoded headers much faster than that.

| Log of 350 MiB, all passes, release build with `MIMALLOC_PURGE_DELAY` | 1,000 ms (the default) | 100 ms | **10 ms** | 0 |
|---|---|---|---|---|
| Growth of the peak RSS, MiB | 159 | 130 | 116, 122 | 114 |
| The 11 later wakes, s, on a loaded machine | 114 | 122 | 124, 113 | 105 |

A host now sets 10 ms. That costs page faults whenever it reuses memory that was free for longer, which was not measured. Zero would
cost a system call for each freed page, and gains little. The rest was not profiled again. It probably includes partly used pages of each thread, which
no delay bounds, and the vectors that repacking builds for each record of a pass, which are not charged but are proportional to the bounded index.

**Tests.** `concurrent_takeovers_keep_their_indexes_within_the_memory_limit`, those in `rules/recovery/passes.rs`, and
`crashes/single_takeover_exceeds_memory_limit.py`, `crashes/takeover_rss_exceeds_memory_bound.py` and
`crashes/takeover_rss_exceeds_bound_in_later_passes.py`.

**Threads' heaps.** On 32 cores the growth was again 129 to 142 MiB, against the bound of 137. Each pool now has one thread for each 16 MiB of the limit, from 4 to 16, which gave 129, 131 and 135.
[Pages of their own for large blocks](k627-idle-connections-hold-memory.md#the-remainder) then gave 113, 114 and 118. A host with a limit below 256M therefore compresses and recovers on fewer cores, which was not timed.
The tests are `small_memory_limit_has_the_threads_of_a_small_machine` and that of K627.
