# Prefetch

## Problem

A recorded cold start has 1,250 to 2,350 dependent reads. With one GET per missing chunk, `baseline` waits 76 to 153 s.
Five seconds allow 45 round trips of 110 ms, so nearly every read has to be fetched before it is issued.

## Choosing a policy offline

A throwaway model replayed traces against the store's latency, with packs laid out in block order and no CPU cost. It
ran on early recordings, among them one of `git-test`, so that trace is less held out than the other three. Seconds
waiting and MB fetched for `python-import` with no history:

| Policy | Hedges | s | MB |
|---|---|---|---|
| None | 1 | 75 | 34 |
| None | 3 | 45 | 103 |
| On a miss, the aligned 1 / 4 / 16 MiB | 3 | 15.3 / 7.8 / 4.7 | 80 / 125 / 249 |
| 16 MiB, and reads overtake prefetches in flight | 3 | 4.3 | 253 |
| The same, and a demand GET covers 512 KiB | 3 | 3.9 | 271 |
| The same with 64 MiB | 3 | 2.9 | 701 |
| 4, then 16, then 64 MiB, as a region collects reads | 3 | 3.8 to 4.6 | 360 to 473 |
| 16 MiB on each side of every first read, hit or miss | 3 | 3.0 | 435 |

Growing aligned regions was the plan, and lost: it pays a miss at each size and again at each boundary. A window that
follows the guest through its hits gets the time of 64 MiB regions for 60% of the bytes. Completing the regions of the
history by heat gained a further 4 to 22% for 4 to 14% more bytes, so it starts only once several misses show that
the start is a new one.

Wide windows are harmful in a small cache: with 128 MiB, a radius of 0 took 9.6 s and one of 16 MiB took 18.3 s. The
radius therefore follows the cache size. Removing the cache's second chance, on the guess that a guest never reads a
block twice, made it 25% worse. Hedging the prefetches themselves gained 8% for 77% more bytes.

## Each technique by itself

Real processes, `python-import`, mean of three runs, load average 65 to 110. *Unseen* follows `git-test` (40% shared).

| Enabled | Seen, s | Unseen, s | GETs unseen | MiB unseen |
|---|---|---|---|---|
| Nothing | | 79.5 | 718 | 33 |
| Hedging (6) | | 35.2 | 4,286 | 200 |
| History | 0.85 | 47.6 | 586 | 72 |
| Read-around | | 5.7 | 208 | 391 |
| All but history | | 3.9 | 547 | 448 |
| All but hedging | 0.72 | 2.7 | 257 | 301 |
| All | 0.60 | 1.7 | 418 | 325 |
| All, with the history rewritten contiguously | 0.39 | | | |

Readahead takes a cold sequential read from 173 MB/s (read-around alone) to 1,620–2,120 MB/s.

The contiguous rewrite matters less than expected: bridging gaps of 256 KiB already fetches the history in under 100
GETs. It is kept for mass wakes, where GETs are the limit: 133 fall to 72, hedges included.

## What the first version got wrong

- **It decompressed everything.** About nine in ten read-around frames are never read. With a cache of a tenth of the
  data, unseen tuning starts took 4.4 to 5.0 s. Caching those frames as stored more than doubles what fits, and they
  took 2.4 to 3.6 s. That run also had 6 hedges instead of 4 and a previous start that shared more (22–40% instead of
  21%), so the gain of this change alone is not known; with a large cache the same runs went from 2.5–3.0 to 1.9–2.7 s.
- **One miss fetched 36 MiB.** The first read after a wake took 357 ms at p50 with ten disks waking. With a radius that
  grows by one region per miss, and 6 hedges, it takes 240 ms.
- **Aged disks sent a GET to every pack for every window.** After 50 checkpoints of random overwrites, `python-solve`
  took 4.3 s and 2,849 GETs. Fetching the small fragments once, by pack, gives 2.8 s and 1,008 GETs (one run each).
- **Random reads evicted a new sequential stream** from the four that are tracked before it had a second request. A
  stream's retention now includes the size of its first request.

## Claims before permits

A prefetch claims its frames when it is planned, before it has memory or a connection. The alternative, claiming after
the permit, also never delays a read, but in a mass wake each guest would run ahead of its queued history with one small
GET per read: 2,000 guests at ten a second are the store's whole limit. Instead, a read that finds a queued claim sends
that whole range at once. 100 simultaneous seen starts took 32 to 36 GETs each. The alternative was not built.

## Open

`native-build` (2,337 dependent reads, 118 MiB, 11% seen) takes 6.8 s in a cache of 323 MiB: its chunks alone need
half of that, so windows are evicted before they are read. It is held out, and nothing was tuned to it. Every miss is
a round trip of about 46 ms, so only fewer misses help: a cache that also keeps read frames compressed, or a history
shared between the disks of one image. The first was built later: see [prefetch-isolation.md](prefetch-isolation.md).
