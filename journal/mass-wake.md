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
