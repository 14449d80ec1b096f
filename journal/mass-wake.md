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
