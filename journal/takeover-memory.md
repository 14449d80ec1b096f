# The memory of a takeover

## Problem

Shares were limited by compressed size and by count. A guest that flushed one compressible 4 MiB region and one new
block 1,800 times left a log of 2.9 MiB. The recoverer reached 5.6 GiB, because each surviving block kept its whole
decompressed record alive. When it was killed, the next host read the same log.

## Options

Only the last was built and measured.

| Option | Assessment |
|---|---|
| Copy the surviving blocks out of each record | Fixes this guest, but not one that writes distinct compressible blocks |
| Wait for the budget, as a write does | Can deadlock: a sealed host may need a recovery before it can free written data |
| One pool of working memory | Decompressed sizes are known only after the GET, so a task would hold one reservation while it waits for another |
| Write a delta page whenever the merged changes grow | Repeated trims would stay unmerged, and the waking host loads all deltas at once |
| **Two ordered pools, each a quarter of `memory_limit`** | Chosen |

Records are read in batches under the first pool, and decoded in groups under the second. Reservations never wait for
written data. They lower the limit for bulk writers by at most half, and do not affect disks that write little.

A share returns a change set for each record, and the recoverer holds all of them. So a share's result is limited to
256 bytes per record plus `memory_limit` / 256. A disk beyond that is streamed in order into one merged layer.
The index of records is charged without waiting. The writer bounds it, by counting each record as at least 1 KiB of log.

## Results

On a shared 32-core machine at a load average of 25 to 50. The takeovers are three alternating runs of
`bench takeover --scenario kill --warm-up 10s`.

| | Before | After |
|---|---|---|
| Peak RSS of the recoverer of that log | 5.6 GiB | 494 MiB; 478 MiB with three peers |
| Last of 100 disks readable, ms | 3,865, 3,991, 4,016 | 3,798, 3,861, 3,792 |
| PUTs of that takeover | 586, 583, 584 | 883, 876, 874 |

Each batch costs one PUT per disk, and batches were a quarter of the pool. With half of the pool, and one share for all
that the recoverer copies itself, one such takeover took 641 PUTs instead of 967.

The index still never waits. Admitting only one large index at a time would serialize the takeovers after the loss of
several hosts, and a stalled one would block the others. It was not tried.
