# Waiting longer for checkpoints

## Problem

When a zone was lost at [full size](time-budget.md), writes waited for memory on 47 of 83 survivors, and a host whose memory had filled
[stayed collapsed](bugs/k625-brief-throttling-collapses-writes.md). Three measurements showed why.

- **Steady load already used the memory.** A host with 800 disks and 4,000 flushes/s of real blocks logs 98 MB/s, which are 12 MB/s as records. It held 640 to 770 MiB of its 1,024,
  uncompressed. At 6,000 flushes/s, the rest lasted about 5 s without checkpoints.
- **A takeover needs no throttling to stall guests.** On six machines with an unlimited store, a recoverer reserved 535 MB beside 677 MB of written data, and 1,011 writes waited.
- **Full memory starts a checkpoint of every disk,** since all are above half of the share. Each then waits in the store's queue with the little that it had at its start.

## Method

One real host with default limits and three log servers, under `bench flush --disks 800 --rate 5 --disk-skew 1 --real-blocks`. After 50 s the load rises by half, and the store allows 12
writes/s for 20 s, and then 112. Each figure is from one run at a load average of 50 to 200 on 32 cores, with a release build before and debug builds after, so counts and bytes are comparable and times are not.
The simulated figures are from `memory_pressure.rs`, with one mechanism switched off at a time.

## Changes

| The real host | dfededc3 | Compression alone, from 3/8 of the limit | With the postponement, from 5/8 (0bb9534d) |
|---|---|---|---|
| Writes that waited for memory | 175,000, until 15 s after the shortage | 0 | 0 |
| Written data, steady / peak, MiB | 770 / 1,007 | 390 / 391 | 640 / 682 |
| Peak RSS, MiB | 2,866 | 1,193 | 1,489 |
| Checkpoint PUTs in the 20 s, accepted / refused | 258 / 4,148 | 226 / 1,145 | 57 / 51 |
| Compressed under steady load, MB/s | 0 | 41 to 91 | 0 to 61 |

| Change | Its own gain | Cost |
|---|---|---|
| **Flushed blocks become pack frames in memory,** on background threads, and the checkpoint copies unchanged frames | The second column. In K625, 25 PUTs/s instead of 131 | CPU for blocks that are overwritten afterwards. A read of such a block decompresses up to 64 KiB. Incompressible flushes of one block need 5% more checkpoints, for the frames' entries |
| **A reservation lowers the limit over 6.4 s,** but starts compression at once. Thresholds are parts of what it leaves | Not measured alone, beyond a unit test | Memory exceeds the limit for longer. The peak is the same, since a stalled write frees nothing |
| **Due checkpoints are postponed** during a shortage | The third column against the second | A takeover of such a host reads up to twice as much, and the loss of all its servers loses more flushes |
| **A bound on the checkpoints that run for memory** | Incompressible data, simulated: 9.9 writes for each checkpoint in the shortage instead of 6.0, against 10.8 before it. Afterwards 598 of 600 writes/s instead of 319 | None seen. With a quarter or a sixteenth of the memory as the bound, 9.8 and 9.9 |
| **A bound on the due ones** | Simulated: a full log drains in 25 s, instead of not within 40 | None seen |
| **An overfull log's interval** follows the PUT budget while the store throttles, instead of 1 s | The real host with data of 2:1: the log falls from 1.9 GiB to 0.6 within 15 s. Before, it stayed full for all 30 to 40 s observed, in four runs. Simulated: 62 checkpoints a second instead of all the 97 that the store accepts | While the log is full, a flush can wait 16 s for its checkpoint |
| **Long intervals end gradually** | Simulated: at most 12 checkpoints in a second instead of 73. The real host's burst of 76 a second at 31 s became 36 | This load lies at the threshold of long intervals, and now keeps them: its log has 560 MiB instead of 400 |

At full size, with everybody's changes up to 95df3347, no write waited for memory during the loss of a zone. Beside 1,000 sandboxes a second, writes waited on one host of 83, which had lost much CPU time to steal.
Compression took 0.1 cores of each host under steady load, and 0.2 to 0.3 during the loss. While the store throttled the recovery, a survivor's checkpoints fell from 25 PUTs/s to about 10.

On an idle machine, three alternating runs of 0.5.0 and 252f1015, which has others' changes too, gave ratios of 1.01 for a serial flush and 0.99 for a sequential writer's rate. The host of 800 disks took 384 µs of CPU time for a flush
instead of 366, in two runs. A lone writer's flushes of 16 MiB took 1.01 times as long, and with log servers 1.05, 0.97 and 1.32 times. In one run of each, such a writer caused no compression.

## Rejected

| Option | Why |
|---|---|
| Keep the encoded records, and drop the blocks | It costs no CPU, but overwritten blocks stay, and a read decodes a chain of up to 1 MiB. Not built |
| Compress from 3/8, so that a takeover always finds its half free | Built first. It compressed nearly every block under steady load. The gradual reservation made it needless |
| Merge a chunk's frames whenever it is compressed | Each overwritten block would compress 64 KiB again. Not built |
| A request class for the checkpoints that can wait | One that has begun holds its blocks uncompressed, and its disk's sleeps and snapshots wait for it. So checkpoints yield before they begin |

## Wrong guesses

- **The throttle factor as the sign of a shortage.** With half of 14 PUTs/s refused, it postponed almost nothing. The fraction of refused PUTs in the last second does.
- **The first bound counted every running checkpoint.** When the store refused the packs of a quarter of the disks, those filled it, and all writes stopped. Only checkpoints of the last 3 s count now.
- **That memory was the only loop.** With data of 2:1 the log fills next. Every disk was then due each second, the store refused 40% of the PUTs, and the log waited for the unluckiest disk and for the largest, whose packs each queued behind 800 others.

## What still stands in the way

Data that does not compress gains no room. At 16 KiB and 2:1, the same load has a log of 1 GiB before the shortage, so nothing is postponed, and writes wait for memory after 5 to 10 s of it.
A lasting shortage uses up the postponement: beside the sandboxes, checkpoints took 24 to 51 PUTs/s of each survivor during the recovery, whose logs grew to 985 MiB, near their bound.
Packs that disks share would [remove the trade-off](checkpoint-bill.md#options) between PUTs and memory.
