# Losing 20 of 30 hosts

## Problem

When 2,000 disks woke on 20 idle hosts, the other hosts' flush p99 doubled. When they woke on the 10 busy survivors, it
reached 2,600 ms. [fleet.md](fleet.md#2000-cold-starts) blamed the store's bandwidth, a slow shard and the survivors'
processors. All three guesses were wrong, or secondary.

## Method

Every second, each machine recorded its CPU time, stolen time, traffic and retransmissions, with the host's metrics or
the shard's counters. Printed beside the flush latency of each 2 s, one run showed the cause. Hosts had 8 cores.

A machine here receives 250-400 MB/s whatever its size, so 40 shards of 3 cores carry more than 20 of 8.

Runs that the setup spoiled, and that have no figures here:

- Scripts that started late were still filling the store when its limits returned, or left shards running into the next
  run. They now refuse a late start.
- With a 1G cache, the lost hosts thrashed and never finished preparing their disks.
- Preparing 200 disks through a relay takes about six minutes, not the three that I allowed.
- A taker without a relay could not be read from, so that takeover was not verified.

## Cause 1: a burst of deletions

Idle takers, release 30150db, 20 shards:

| Seconds after the loss | Deleted keys/s | Refused PUT/s | Other hosts: throttle factor | Their commits/s | Their p99 |
|---|---|---|---|---|---|
| 6 | 6,944 | 0 | 1.0 | 96 | 200 |
| 8, the recoveries end | 15,332 | 364 | 6.3 | 76 | 561 |
| 12 | 1,316 | 0 | 5.0 | 20 | 623 |
| 26 | 8,437 | 0 | 1.0 | 91 | 201 |
| 30, the disks have gone to sleep | 16,857 | 103 | 2.1 | 85 | 230 |
| 32 | 12,349 | 172 | 8.0 | 24 | 1,421 |
| 42 | 2,586 | 0 | 5.3 | 25 | 337 |

Each recovered log has about 3,000 slots. Their deletion was outside `--gc-rate`, and the pacer allows 100,000 keys/s
until it sees a 503, which by then has hit everyone. A log's slots are now deleted at 1.5 times the PUT budget at most.
A busy host writes at twice its budget, counting deletions, so a host's loss or emptying lowers the store's load.

**That change alone (4e4a2ad) took the p99 from 197 before and 412 during, to 193 and 193**, with no PUT refused after
the first 2 s. That run had 39 shards, which also removes most of the bandwidth's effect; the table shows that
throttling was the larger one.

A recovered log now stays listed for 20 s, where it would take one of a watcher's three places. Watchers therefore look
past recovered logs. A second kind of marker would have done the same, at the price of a format change.

## Cause 2: two seconds of 503s cost half a minute

GC's mild throttling before the failure counted as a long episode, so recovery from the burst was slow. In the model of
[throttling.md](throttling.md#the-model), another client put the store 2 s into debt every 25 s; *burst* is the worst p99
from 5 to 15 s after one. The fix splits the factor: an increase lasts only if it has credit, and otherwise halves
every 0.7 s.

| Credit | Burst | 57 writes/s | Two hosts' p99 | Their PUT/s |
|---|---|---|---|---|
| Unlimited (as before) | 363 | 370 | 266, 276 | 55, 59 |
| 0.1-0.2 per second (four settings) | 194-205 | **403-484** | 227-252 | 57-73 |
| That, times the factor or its square (four settings) | 193-198 | 339-361 | 201-460 | **28-34, 95-102** |
| Earned only while few responses are 503 (three settings) | 194-200 | 376-426 | 227-255 | 51-79 |
| **0.01 per accepted request, up to 0.4** | 199 | 367 | 238, 246 | 65, 60 |

The third row repeats an old lesson: whatever treats a slow host differently is unfair. On the fleet with one partition,
p99 was 294 and 302 over two minutes, and 618-628 in the worst 2 s; the earlier 393 was on other machines. The hosts
still oscillate together, with a period of 20 s.

## Cause 3: throttling turned the prefetch limit off

The limit applied above 16 commits/s. A factor of 8 leaves 12, so the limit jumped from 30 MiB to 1 GiB in the middle of
the mass wake, and needed 10 s of fast commits to return. It now applies down to 3 commits/s.

In these runs the lost hosts were killed on the survivors' machines, which makes preparing them four times faster.
The cache was 20G.

| Build | Survivors | p99 before | During | Slowest start by survivor, s |
|---|---|---|---|---|
| 30150db | 10 | 191 | 3,500 | 45-56 |
| All fixes (4d26a92) | 10, of which 9 took disks | 273 | 463 | 30-52 |
| The same | 5 | 190 | 231 | 45-64 |
| With 192 slot reads at once, and ranges of 1 MiB instead of 4 | the other 5 | 200 | 244 | 53-65 |
| Histories fetched one after another (62e3737) | 4 | 192 | 268 | 40-65 |
| In turns, in the same run | 3, of which 2 took disks | 286 | 239 | 45-46 |

In the first two rows my script truncated 12 GB of the lost hosts' caches at the moment of the failure, which disturbed
the first seconds. The three fixes were not separated here. The last two rows are from a run whose store was filled late.

Neither option was kept. Ordering let the first hundred disks' median finish a fifth sooner, but not the last disk:
every guest's own reads go first, and they were three quarters of the bytes.

## Throttled reads

Recovering 20 logs takes 130,000 GETs, or 6 s of the store's read limit. The 503s then delayed each prefetch by up to
4.5 s, a refused prefetch was dropped, and its guest read the range piece by piece with six copies each, all on one key.
Now a prefetch is retried, its delay is a sixth, hedging fades with the read factor, and a retry starts from that factor.

| Idle takers | Refused GET/s in the first 2 s | Slowest start, s |
|---|---|---|
| 30150db, 20 shards | 48,130 | 31.8, with a median of 18-22 on every host |
| Paced deletion alone, 39 shards, 19 takers | 43,630 | 30.6 |
| All fixes, 40 shards | 27,852 | 27.7 |

The stragglers had already gone in the second row, so the fleet shows only the drop in refused requests.

## What remains

With the lost hosts on machines of their own, the survivors did worse than in the best rows above: p99 198, then 380, and
46-91 s. One survivor had 1,217 ms and the 91 s; the other nine had 315 together, and up to 69 s. Both targets are missed,
and they pull against each other: the prefetch limit trades one for the other.

- With the default 10G cache, 300 disks get 35 MB each, and a history is 41 MB. Survivors fetched 11-12 GB instead of 8,
  the excess in small reads. Favouring histories would fit this test and fail the next larger one, so the docs give the
  cache size instead.
- In the 2 s in which 200 disks open, a survivor sends 800 PUTs and 3,000 reads of index pages, and its p99 is
  400-950 ms. Fewer slot reads did not change that.
- The starts' profile is flat: waking threads 18%, copying and clearing memory 19%, zstd 4%.
