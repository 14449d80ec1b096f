# The bill of a busy host with log servers

## Problem

A host with 800 disks and 20,000 uneven flushes a second costs $1,660 a month in requests. The target is $400, or 30 PUTs a second.

`bench flush --log-servers 3 --disks 800 --rate 25 --disk-skew 1 --real-blocks --bulk-rate 50M --neighbours 2`, from the host's
metrics over 20 s, with 247c0a77 on a busy machine that carried half of the bulk rate:

| Request | Per second | $ a month |
|---|---|---|
| Packs of checkpoints, 37 MB/s | 124 | 1,630 |
| Their heads | 1.6 | 21 |
| Packs of the bulk writers | 5 | 66 |
| Heartbeats and checkpoint tables | 2 | 26 |
| GC's PUTs, and LISTs | 1 | 13 |
| All GETs | 5.3 | 6 |

The host logged 49 MB/s, which were 428 MB/s of blocks. Both the work of a takeover and `--memory-limit` were at their bounds.

## The limit

A checkpoint already takes one object, and the other requests leave 20 a second for them. If a disk that logs `r` bytes a second
gets one every `T` seconds, the host sends `P = Σ 1/T` PUTs a second, and `L = Σ rT/2` bytes are in no checkpoint. The host has those
in memory, and a takeover copies them. For any `P`, `L` is least if `T` is proportional to `1/√r`, and then `P L = (Σ √r)² / 2`.

| | `P` at today's `L`, 3.1 s of flushes | `L` at `P = 20` |
|---|---|---|
| Equal intervals, or equal rates | 128 | 20 s |
| The best intervals at this skew | 67 | 10.4 s |

So while each pack belongs to one disk, the limit is about $1,000 for today's memory and takeover. $400 takes 3.4 times as much of both.

## Options

| Option | Result |
|---|---|
| **Intervals by bytes.** A quiet disk waits for as long as the log has room for its stored bytes. Above today's `L`, the disks with the most bytes times age go first, which gives the square root without measuring any rate | Chosen. It changes no format. The bucket's log keeps equal intervals, because a takeover reads one range of each commit object |
| Memory pressure by the same product, instead of the largest disk first | Chosen with it. Equal sizes have the same `P L` as equal intervals |
| Carry the quiet disks' records forward in the bucket's lanes | Not built. It frees the servers' space, but `L` stays, and `L` is the bound |
| One object for the new parts of all packs, each of which is stored under its own key later | Not built. The host and the takeover still hold and copy `L`, though compressed. A holder that re-attaches and its recoverer would also write different lengths under one key |
| Packs that disks share, and that heads name | Not built, and the only design that removes the trade-off. GC's safety rests on one head naming all roots of a pack. Sleeps, snapshots, purges and the erasure of a tenant would each have to copy their frames out first, or wait for up to 800 other disks |

Quiet disks now keep the log at twice its size target, where compressible data had left it at less than one. A host therefore
lowers its target to a quarter of its servers' `--max-log-size`, instead of overflowing into the bucket.

## Results

**The gain at the peak is not shown.** In simulated time, one busy and 60 quiet disks take under 300 checkpoints a minute, where equal
intervals compute to 800. No idle machine was free for real processes. These runs have a quarter of the load, `--rate 6.25` without
bulk writers, and a quarter of each limit. They ran all at once at a load average of 140 to 170 on 32 cores, and **none kept up**: they
carried 1,900 to 3,000 of 5,000 flushes a second, and the backlog filled the memory.

| `--log-size-target` and `--memory-limit`, at full scale | 247c0a77: PUT/s; $ a month | ed5431d0 |
|---|---|---|
| 512M and 1G, the defaults | 137; 1,830 | 128; 1,700 |
| 1G and 2G | | 84; 1,130 |
| 1.5G and 3G | 46; 640 | 46; 660 |

They show only that the bill falls with the limits, and that the order of checkpoints gains little once memory is full. A busy disk
overwrites its own blocks, so it holds less memory than its rate suggests. Memory may therefore keep the gain below the computed half
on an idle machine too. Keeping flushed blocks compressed would be the next step for that.

The cost is not measured either: at this skew a takeover's records are now spread over three times as much of the servers' journals.
`scripts/takeover_phases.py` with `--disk-skew 1` shows it, if `--log-server-capacity 4G` is compared with `1280M`, which restores equal intervals.

**Later, on an idle machine** (6b21d8e6, one run each): the bill at the peak was $1,546 instead of $1,660, and a skewed takeover took 1.93 s instead of 1.83.

**With 0.5.0's code** it was $1,498 in one run, and $1,600 to $1,640 in nine with shorter warm-ups and smaller servers. One with `--memory-limit 2G` cost $1,308. So the default
memory is the first bound that keeps the bill above $1,000, and the work of a takeover probably the next. Neither default was raised: that would only trade one cost for the other.
