# A fair share of memory for each disk

## Problem

A disk that held more than 1/128 of `--memory-limit`, 8 MiB, waited whenever the host was seven eighths full. A busy SQLite
guest holds that much between checkpoints, so it waited together with bulk writers, for about a second. Every freed buffer
also woke every waiting write of the host, and all but one went back to sleep.

## Options

Only the last was built. The others were rejected by calculation.

| Rule for admitting a write | Outcome |
|---|---|
| More tiers, such as a lower limit for disks above an eighth | It works for three bulk writers, but twenty stay below the tier and fill the memory again |
| The limit divided by the number of active disks | It needs a definition of active, and 100 small guests would leave a lone bulk writer 10 MiB |
| A disk holds less than is free, as in the shared buffers of switches | N waiting disks leave one share free. With 100 that is 10 MiB, so one large write stalls every disk |
| **A disk holds less than 2 × free² / limit** | One disk still gets half. N leave about limit / √(2N) free: 70 MiB with 100 disks. It has no state and no constant to tune |

Writeback starts a disk's upload at half of the share, which for a lone disk is the three eighths of the limit that it was.

A disk's waiting writes form a queue. Only the first is registered with the budget, under the bytes that its disk holds, and
a release wakes those below the new share. The key goes stale when the disk's own buffers are freed, which could lose a
wake-up, so such a release wakes its waiter to register again.

## Results

One binary, with the old rule and wake-ups behind a temporary switch, before the upload scheduler. One run of each on three
idle 8-core machines, on aged disks, with every written block verified after a kill.

| Load | Figure | Before | After |
|---|---|---|---|
| `bulk-neighbours --log zonal --link proxy`, for 12 s | Small guests' p99, ms (19-21 alone) | 1,207-1,865 | 56-63 |
| | Bulk writers, MB/s into memory | 141-148 | 135-141 |
| 25,000 flushes/s on 100 disks for 8 s, `--memory-limit=256M` | Flushes/s | 14,400-16,600 | 24,300-24,500 |
| | p99, ms | 6,400-7,400 | 460-500 |
| | Host CPU per flush, µs | 282-298 | 139-146 |
| | PUT/s | 155-175 | 308-317 |

The price is in the last row: a host that is short of memory checkpoints earlier and more often, instead of stalling. The
rule and the wake-ups were not measured separately.
