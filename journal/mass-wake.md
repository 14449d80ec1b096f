# Mass wakes and unseen cold starts

## Problem

200 cold starts on a busy host took 46-107 s and doubled the other disks' flush p99. A start that the disk had never run
was no faster than with s3backer. `--on auto` ignored caches, and a burst saw stale counts. While the store throttled,
GC's backlog hardly shrank. No benchmark in the repository reproduced the first of these; `bench wake --case storm` does.

## Unseen starts

A throwaway model replayed the three tuning traces without a history, six seeds each, against the standard latency and a
FIFO link that demand reads bypass. With the previous policy it gave 3.08 s and 505 MiB, close to the real host. The time
is 35 misses and 31 reads that overtake a prefetch, about 46 ms each.

| Option, by itself | 1.2 GB/s: s, MiB | 375 MB/s: s | 125 MB/s: s |
|---|---|---|---|
| Previous: radius 16 MiB, growing by 4 MiB per miss | 3.08, 505 | 3.08 | 4.48 |
| 12 copies of each demand read | 2.65, 585 | | |
| 3 copies of the missed region's prefetch | 2.89, 597 | | |
| Demand reads of 2 MiB instead of 512 KiB | 3.02, 653 | | |
| The same radius, reached at once | 3.03, 508 | | |
| Radius 64 MiB | 2.11, 794 | 2.75 | 5.85 |
| Radius 256 MiB | 1.59, 1,181 | | |
| Radius 128 MiB, growing fourfold per miss, backlog of 512 MiB | 1.89, 941 | 2.96 | 6.20 |
| That, with a backlog of 64 MiB plus 0.3 s of the delivery rate | 2.24, 879 | 2.82 | 4.61 |
| The same with 128 MiB | 1.99, 902 | 2.77 | 4.96 |

Only fewer misses help, and they cost bytes. A fixed wide window is a third slower on a slow link, so the backlog follows
the delivery rate, from 96 MiB. The model still loses about 0.3 s at 125 MB/s; that was accepted. More copies were
not taken, since they load a slow link too. On an aged disk every small fragment is a GET, so beyond 16 MiB they are left
to hydration. In single runs of `python-import` on an aged disk, GETs went from 2,506 to 2,023, and MiB from 381 to 692.

## Placement

A probe shows a wake only once it has finished, so a burst went to whichever sampled host was emptiest. The host that
places wakes now counts them itself, with a decay of 10 s. Several placing hosts each spread their own share.

Asking hosts what they cache finds the right one only if it is among the four that are probed. Instead a fork adds one
host to the sample: its parent's holder, or else the winner of a rendezvous hash of the parent's id, on which all hosts
agree. That costs a GET of the disk's head, and one of the parent's, before each automatic wake. A sleeping parent's last
host is not recorded, so the first fork starts cold. Restricting forks to the top hosts of the hash was rejected: 2,000
forks of one base would land on four hosts.

## GC while the store throttles

One simulated host at 400 flushes/s with a thirtieth of a partition, 117 writes/s, and 5,000 dead packs:

| Option | Dead packs deleted per second | Flush p99, ms |
|---|---|---|
| 1.25 deletions per created object instead of 1.02, shared with log truncation | 3.3 | 268; at 57 writes/s without a backlog 418, against a limit of 380 |
| **A reserve of 0.2 per created object, for sleeping disks only** | 8.0 | 275; within that limit |

The first option let log truncation use the excess in bursts. For 30 hosts the reserve is 240 keys/s. Real processes
(three hosts, 351 writes/s, 40 s, on an overloaded machine) showed no difference from f96b031: 36-118 against 104-131
keys/s, at a p99 of 220-231 against 199-223 ms. Their PUT rates of 180-275/s show that neither build was in the steady
state in which log truncation takes half of the writes. The row was not measured on a fleet.

## Processor priority

Prefetched ranges were verified and copied on the runtime's threads, or decoded in the same queue as records'
compression. They now have their own threads at nice +5. Guests' cached reads, which are most of the work in a storm of
forks, still share the runtime's threads with flushes: in a profile of its first 2 s, planning took about 4%.

No gain from these threads was measured: see the last two rows of unrelated disks below.

## Results before wake admission

Three 8-core machines each ran one pair, with the store, the host and the generator sharing the cores. The storms are
`node-build`, seen before, on aged 10 GiB disks (each build on its own image), beside 5,000 flushes/s, with dev-store's
link at 3 Gbit/s. Every read was verified. *New* is 971a814 with uncommitted changes to takeover. Values are by machine.

| Case | Build | Slowest start, s | Flush p99 before, ms | During | In the first second |
|---|---|---|---|---|---|
| 200 forks; targets 15 s and 1.25x | f96b031 | 12.8, 9.2, 8.5 | 184, 175, 177 | 276, 234, 214 | 342, 277, 238 |
| | New | 12.0, 10.0, 6.7 | 189, 185, 192 | **279**, **239**, 206 | 384, 281, 220 |
| 200 unrelated; targets 28.5 s and 1.25x | f96b031 | 34.4, 29.9, 33.1 | 180, 180, 197 | 460, 237, 297 | 712, 396, 418 |
| | New | **37.1**, **32.6**, **34.1** | 187, 173, 183 | **1,070**, **571**, **492** | 1,420, 878, 797 |
| | 3752711, and index pages decoded at low priority too (not kept) | 35.5, 32.7, 32.5 | 179, 185, 181 | 839, 698, 704 | 1,137, 1,009, 965 |
| | A build from before the low-priority threads and the upload scheduler | 32.7, 54.5, 35.3 | 211, 211, 211 | 886, 478, 543 | 805, 943, 875 |

The unrelated disks download 8.2 GB, which the link carries in 21.9 s. They missed both targets, and were worse than with
f96b031. The flushes' delay was confined to the first three seconds, in which 200 indexes load; afterwards p99 was 153-222 ms.
Page decoding ahead of records' compression was not the cause. See [Wake admission](#wake-admission).

With eight cores for the host alone, on disks that are not aged (bdde29d, one run each), the forks took 5.7 s at a p99 of
343 ms against 184 before. Forks without a history took 8.8 s, at 217 against 181. The unrelated disks took 26.4 s, which
is 1.26 times the link's limit, at 287 against 185.

| `python-plot` without a history, unlimited link | f96b031: s, MiB | New: s, MiB |
|---|---|---|
| Fresh disk | 4.2, 3.3, 3.1; 506 | 3.4, 2.6, 2.3; 785 |
| Aged disk | 5.8, 4.4, 4.5; 466 | 4.2, 3.1, 2.8; 735 |

That is 1.3 to 1.4 times as fast, where the model promised 1.5. The target, twice as fast as s3backer, is **missed**;
s3backer was not run again. In the model, even a radius of 256 MiB, which fetches most of the disk, only halves the time.

## Wake admission

Each wake loads the index pages of its history as demand reads, which the prefetch window does not limit, and of which
1,024 may be in flight. Bounding either the wakes or those reads removes most of the first second's delay. Which shared
resource they exhaust was not isolated: in a profile of the first 1.5 s, the machine was 38% idle. Nor was it found why
f96b031, which has no admission either, suffered less. The upload scheduler is not needed for the delay (last row above);
read-around and the initial window were not varied.

The storm of unrelated disks above, one run for each option, and then one without it on the same machine (afcc550):

| Option | Slowest start, s | Without | Flush p99 during, ms | Without | First second | Without |
|---|---|---|---|---|---|---|
| 16 wakes at a time | 31.2 | 31.7 | 341 | 851 | 251 | 1,111 |
| 8 | 38.5 | 38.8 | 276 | 1,206 | 240 | 1,554 |
| **4** | 26.6 | 29.3 | 223 | 510 | 263 | 820 |
| 8, with pages and plans at low priority | 28.1 | 30.9 | 263 | 703 | 307 | 1,146 |
| 8, with 96 prefetch requests instead of 192 | 28.8 | 33.4 | 300 | 900 | 331 | 1,320 |
| 128 demand reads, with pages and plans at low priority | 29.3 | 41.2 | 292 | 699 | 312 | 967 |

The wake itself waits, since a guest that starts before its history is planned would miss and read around. A permit
lasts at most a second, so that an unreadable index blocks no queue. Idle hosts and takeovers are not limited: a wake
that finds a holder in the head does not queue. Mass takeovers onto a busy host therefore keep the delay.

Six 8-core machines each ran one pair, each build on its own image, with every read verified. The new build downloads
8.1 GB, which the link carries in 21.6 s.

| 200 unrelated disks | Slowest start, s; target 28.1 | Flush p99 before, ms | During; target 1.25x |
|---|---|---|---|
| f96b031 | 34.6, 36.5, 33.4, 32.9, 35.8, 37.3 | 195, 184, 184, 184, 179, 181 | 436, 664, 519, 406, 377, 429 |
| With admission | 26.7, **30.0**, **30.8**, 27.6, 27.8, **33.4** | 184, 179, 172, 180, 179, 184 | 230, **290**, **333**, **241**, **240**, 230 |

Both figures are better than f96b031's on every machine. The time is 1.23 to 1.55 times the link's limit, and **misses** its
target on three machines. The p99 is 1.25 to 1.94 times the usual, and **misses** on four.

Forks show no clear change. On three machines each, they took 5.9, 8.0 and 7.3 s at a p99 of **279**, 234 and **239** ms (184,
212 and 185 before), and with f96b031 5.8, 8.1 and 7.7 s at 271, 225 and 325 ms (176, 178 and 174 before).

## What delayed the flushes

The sections above never found the exhausted resource, because they looked only at the storm. Sampling the host's
metrics and each process's run-queue wait every second, from the start of the flush load, showed three causes. All runs
below are on two 8-core machines that also ran the store and the generator. Their speed varied by a third with the
load of the physical host, so single runs rank options only roughly. Every read was verified.

### A burst of checkpoints

The benchmark wakes its disks 13 s after the load begins, which is when 5,000 flushes/s first fill `--log-size-target`.
With a baseline of 25 s, the same disturbance came 16 s before the wakes: 110 MB of packs in one second instead of 30,
`upload_link_full`, and a copy window that fell from 63 MB to 5-13 and took seconds to recover. Flushes then had hardly
any copies, and their p50 was 150 ms instead of 99. The prefetch window saw slow commits and left the link half idle for
3 s. The forks themselves raised the p99 only to 208.

The pacer earned checkpoints at `disks / interval`. The interval follows a rate meter with a time constant of 3 s, so it
was too long at first, and a quarter of the disks reached their deadline in one tick. This happened whenever many disks
became busy together. The pace is now the lowest constant one that meets every deadline, recomputed in each tick.

| | Forks: p99 during / before | Unrelated: the same | Unrelated: time / the link's |
|---|---|---|---|
| d636a3c | 1.58, 1.52, 1.34, 1.45 | 1.14, 1.24, 1.29 | 1.28, 1.23, 1.20 |
| Paced by deadline | 1.14 | 1.20, 1.48 | 1.16, 1.41 |

### 200 indexes at once

Without admission, the first second still has a p50 of 340-390 ms, and the whole storm a p99 of 2.5-2.9 times the usual.
The host sends 2,600 demand GETs in that second and takes 4.2 cores, with 8 threads waiting for one. Decoding the pages
at low priority changed nothing. That leaves the requests and the planning, which run on the runtime's threads, and
`dev-store`, whose threads waited too; they were not told apart. A mass takeover, which bypassed admission, was
therefore the worst case, and `--takeover` now measures it.

A takeover cannot wait in a queue of wake requests. So the queue now holds the histories, and every wake returns at
once. A guest that ran meanwhile would send a GET for each read, so its reads wait for admission, for 1 to 2 s each.

| 200 unrelated disks | Time / the link's | p99 during / before |
|---|---|---|
| `--takeover`, which bypassed the queue | 1.42 | 3.48 |
| **`--takeover`, with queued histories** | 1.22 | 1.19 |
| Asleep, with queued histories | 1.33, 1.27 | 1.32, 1.15 |
| 16 wakes at a time instead of 4 (with the low priorities below) | 1.35, 1.37 | 1.14, 1.29 |

With 16, all histories are soon planned and share the link, so they all end together. The guests' last reads then take
3 s in which the link is idle. With 4, early disks finish while later ones download. Four admit about 12 disks per
second, so on a link above 4 Gbit/s they, and not the link, limit a busy host's mass wake; 8 cores are then full too.

### Allocating the page cache

In the second half of the unrelated storm, the host's system time rose from 1.5 to 3.7 cores, the machine had 5% idle
time, and 15 threads waited for a core. The cache's writes allocate 10 GB of page cache, and on these virtual machines
memory that was not recently used faults in the hypervisor: `post_alloc_hook` was 10% of the whole storm. The
low-priority threads had only the decoding, and these writes ran on 16 threads at normal priority.

| Option | Time / the link's | p99 during / before |
|---|---|---|
| None (the rows above) | 1.16, 1.41, 1.33, 1.22, 1.27 | 1.20, 1.48, 1.32, 1.19, 1.15 |
| **Prefetch writes the cache at nice +5** (pages were decoded there too) | 1.22, 1.27 | 1.16, 1.17 |
| Its downloads also run on a second runtime at nice +10 | 1.71, 1.24, 1.21, 1.12 | 1.20, 1.15, 1.16, 1.09 |
| Nice +5, and reads wait 3 to 6 s for admission | 1.14, 1.20, 1.16 | 1.09, 1.12, 1.06 |
| Nice +5, and a compressed frame is cached decompressed after 1,000 reads instead of 16 | 1.09, 1.13 | 1.12, 1.13 |

The last two rows ran while the physical hosts were quieter. The second runtime was not kept: a connection that it opens
would later carry commits, whose responses would then wait for a low-priority thread. The longer wait was not worth
reads that stall for 6 s. The last option saves about 0.3 cores, but hot frames would stay compressed for long.

## Unseen starts, again

s3backer (76bab14) takes 5.0 s for `python-plot`, of which 0.45 s open the disk. The three tuning traces took 2.60 s on
average after the wake: 0.6 s in 1,400 reads that hit, and 1.9 s in 39 reads that waited for the store. Each cluster of
data costs one miss and then about three reads that overtake its read-around, until that arrives 200 ms later.

| Option; six runs each, on one machine | s | GETs | MiB |
|---|---|---|---|
| None | 2.60 | 583 | 811 |
| 8 copies of each read | 2.62 | 718 | 823 |
| A demand GET covers 1 MiB | 2.53 | 572 | 810 |
| **A backlog of 256-300 MiB from the first miss** | 2.26, 2.24 | 590 | 890 |
| That, in ranges of 4 MiB; of 2 MiB | 2.26; 2.27 | 959; 1,492 | 893 |
| That (4 MiB), with the radius growing one miss earlier | 2.36 | 946 | 893 |
| **That (4 MiB), with 12 copies of each read** | 2.05 | 1,234 | 918 |
| A radius of 256 MiB and a backlog of 512 MiB to 2 GiB | 2.20 | 646 | 1,160 |
| A radius of 256 MiB, a backlog of 512 MiB to 1 GiB, and 12 copies | 2.10 | 1,348 | 1,158 |

A model promised 8% for smaller ranges and 20% for the wide radius, and neither came. In that model, fetching the whole
disk at the first miss still takes 1.55 s.

A fixed large backlog costs a sixth on 1 Gbit/s in the model. The old limit followed the delivery rate, but that
decayed to zero between starts, so every start began as if on a slow link. The rate now changes only under a backlog,
and begins at 850 MiB/s. Twelve copies go only to frames: a wake's metadata takes 15 requests, which would use up the
hedging budget of three wakes. They gain little on a store whose latency has a narrow body, such as `lognormal`.

## Placement through real hosts

Eight hosts, three bursts of each kind. The cells are the fewest and most disks that a host got.

| `wake --on auto` | Disks per host |
|---|---|
| 200 unrelated disks through one host | 23-26 |
| The same through all eight | 23-27 |
| 5 forks of an awake parent | All on the parent's host |
| 200 forks | 29-30 on the parent's host, and 24-25 on the others |

## GC through a real host

One host with 300 aged disks carried 5,000 flushes/s for two minutes on a thirtieth of a partition, beside 10,000 dead
objects on 20 sleeping disks. It deleted 1.7 of them per second, where the simulation had promised 8. That simulation had
only one sleeping disk. Throttling multiplied the cost of all of a pass's operations by 16, so the pass spent minutes
reading disks without garbage. Only PUTs cost more now.

| Build | Dead objects deleted per second | Growth of the bucket, objects per second | Flush p99, ms |
|---|---|---|---|
| f96b031 | 2.9, 0, 0 | 5.7, 10.6, 10.3 | 254, 260, 246 |
| Only PUTs cost more | 11.1, 11.4, 11.6, 11.5 | -0.8, -0.8, -0.8, -2.6 | 266, 262, 259, 266 |

The growth includes the log, which was still short when the measurement began.

## Results

One 8-core machine, alternating builds, each on its own image. The first three new runs are of 78fde56 with the changes
to GC and hedging, and the last three of 784775a. The link carries the unrelated disks' 8.2 GB in 21.8 s.

| Case | Build | Slowest start, s | Flush p99 during / before; target 1.25 |
|---|---|---|---|
| 200 forks; target 15 s | f96b031 | 6.7, 6.7, 6.4, 9.6, 8.9, 7.3 | 1.59, 1.55, 1.42, 1.47, 1.62, 1.65 |
| | New | 5.3, 6.1, 6.4, 8.3, 9.5, 7.1 | 1.12, 1.11, 1.03, 1.22, 1.23, 1.17 |
| 200 unrelated; target 28.4 s | f96b031 | 31.6, 29.5, 30.8, 33.9, 35.3, 30.4 | 1.98, 1.58, 2.09, 2.00, 2.04, 1.31 |
| | New | **29.6**, 25.8, 26.5, 26.7, **44.3**, 25.7 | 1.11, 1.14, 1.24, 1.25, 1.13, 1.13 |
| The same with `--takeover` | f96b031 | 29.4 | 1.14 |
| | New | 27.0, 24.8, 26.4 | 1.18, 1.10, 1.16 |

In the fifth round the machine was slower: the flush load alone left 4.1-4.6 cores idle instead of 5.4-6.2, with both
builds. The prefetch window then fell so far that the link carried a third to a half of its rate, while the flushes kept their
latency. The run of 29.6 s was not examined.

| `python-plot`, never run; three alternating rounds | From the launch, s | Of that, until the disk is open | After that | MiB |
|---|---|---|---|---|
| s3backer | 4.17, 4.55, 4.26 | 0.26, 0.50, 0.31 | 3.9-4.1 | 542 |
| f96b031 | 4.45, 4.44, 4.10 | 0.72, 0.91, 0.75 | 3.4-3.7 | 510 |
| New | 3.56, 3.75, 3.84 | 1.34, 1.34, 1.47 | 2.2-2.4 | 890 |

The target of twice s3backer's speed is **missed**: 1.7 times once the disk is open, and 1.1 times from the launch,
which includes the six round trips of the host's check of the store. All four held-out traces wait 1.7-2.5 s for 925 MiB,
against 3.1-5.0 s for 503 MiB with f96b031.

A slow link loses. On 1 Gbit/s, two tuning traces took 5.8 s with d636a3c, 6.05 s with the larger first backlog, 6.5 s with
twelve copies too, and 5.4 s with twelve copies and a radius of 16 MiB. Twelve copies therefore apply only while the
backlog shows a fast link. `python-plot` there takes 5.8 s with that change, 6.1 s without, and 5.0 s with f96b031.
