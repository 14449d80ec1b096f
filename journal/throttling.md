# Sharing a throttled store

## Problem

Two tests: one host at the open-loop load on a store limited to 57 writes/s, half its budget; and 30 hosts on one
partition of 3,500 writes/s. Every deleted key counts as a write, so truncating the log doubles a host's demand.

Each host keeps a slowdown factor, which 503s raise. It divides the commit rate, and slows the low classes.

## First design: defer deletion

| Change | One host, p99 in ms | 30 hosts, p50 / p99 |
|---|---|---|
| First version: times 0.99 on success, half-life 10 s | 4,912 | |
| Delete batches shrink with the factor | 306, 292 | 140 / 451 |
| Recovery mostly by time: times 0.997, half-life 2 s | 345, 491 | |
| GC follows the factor's recent peak (half-life 30 s) | 278, 283, 311 | 109 / 197 |

- One bulk delete of 400 keys put the store 7 s into debt, and every flush behind it got 503.
- Multiplicative increase and decrease do not converge to fairness. With the first constants, hosts' p99 ranged from
  293 to 838 ms on the same store. Decay with time gives every host the same recovery, whatever its rate.
- That alone made the single host worse: whenever the factor dipped, a large delete went out.

The last row was a leak. In the measured 30 s, the 30 hosts deleted 20 keys/s instead of 2,900, and old commit objects
piled up at 6 GB/s. One host at 57 writes/s deleted 53 of 5,600 objects in two minutes, and the bucket reached 18 GB.

## Second design: delete as fast as objects are created

At 5,000 flushes/s, checkpoints, heartbeats, compaction and the deletion of packs take about 27 writes/s whatever the
limit. Each commit takes two. That leaves 45 commits/s of a share of 117, and 15 of 57.

| Mechanism | Reason |
|---|---|
| All deletions share one pacer, at 1.02 times the host's rate of object creation, plus a spare rate | The backlog cannot grow, and slowing the commits slows the deletions too |
| The spare rate halves every 0.5 s while the factor is above 1.15, and otherwise doubles every 2 s | A backlog drains without a burst, and an unthrottled GC is not limited |
| A request carries 50 ms of that rate: 1 or 2 keys when throttled | With 150 ms, p99 at 57 writes/s was 382-413 instead of 358-379 |
| A sixteenth of the truncated slots is deleted every 0.5 s | Floors rise in steps. It keeps about 400 more slots in an unthrottled bucket |
| Sleeping disks get only unused deletions, and up to 16 times less of the GC rate | They make no new garbage |
| An awake disk is compacted at most every 20 s per unit of factor above one, up to 60 s | A compaction costs a PUT and a deletion however little it moves. Packs take 35-55% more space in the model |

### The model

`crates/engine/tests/integration/loaded_fleet.rs` runs real engines on a paused clock, with all sizes divided by 50. It
simulates 30 s of a host per second, and predicted the real binary's p99 within about 10% at 57 and 117 writes/s. Ranges are over
windows of 40 to 300 s. *Sporadic* means that 5% of requests get 503 whatever the rate.

| Step | 57 writes/s, p99 | 3 or 4 hosts at 117, p99 | Their PUT/s | Sporadic, p99 |
|---|---|---|---|---|
| First design (leaks) | 273-312 | 187-392 | 102-112 | |
| Paced deletion, old factor, checkpoints delayed 300 ms per unit | 505, then up to 21,000 | 311-447 | 25-86 | |
| Half-life 8 s, times 0.9985 on success | 393-691 | 244-273 | 48-86 | |
| Half-life 12 s and faster when quiet, delay 50 ms, rarer compaction | 410-438 | 263-277 | 58-75 | |
| Pace by created objects, not by all PUTs | 374-422 | | | |
| Times 1.08, half-life 40 s, reward for success only near a factor of 1 | 344-367 | 411-414 | **24-103** | 546-612 |
| Times 1.05, half-life 15 s, almost no reward | 339-372 | 243-254 | 47-75 | 547-566 |
| No reward; a 503 counts by the fraction of 503s just before it | 365-402 | 250-297 | 48-76 | 206-378 |
| An episode ends after 60 s without a run of 503s, not 15 s (chosen) | 330-377 | 261-310 | 42-74 | 253 |

- Delaying checkpoints does not lower their rate, it only pins the log. At three times its target size every disk is
  checkpointed each second, which on a throttled store is a collapse.
- The flush tail is the 503 rate: at 15 commits/s, a refused commit has no neighbour to cover it. The factor now settles
  at about 1.3 503s per second and host instead of 11.
- Anything that helps a host near a factor of 1 more than a slow one is unfair, and compounds.
- A controller that settles at 2% refusals takes 5% sporadic ones for a limit. A real limit refuses in runs, so weighting
  by the recent fraction separates the two, up to a point: 3% costs nothing, 5% gives p99 253, and 10% gives 648. The
  first design was built to ignore up to 6%.
- I tuned constants for several rounds before I printed the factor over time. It showed an overshoot to 14, then 15 s
  without a 503, which counted as the end of the episode, and then a fast recovery into the next overshoot.

What did not help at 57 writes/s:

| Attempt | p99 | Without it |
|---|---|---|
| Checkpoints up to 1.5 times less often | 408-435 | 370-379 |
| Bounding the factor's growth to 40% per second | 419-629 | 380-385 |
| Copies up to 3 times the usual object size instead of 2 | 331-358 | 343-355 |
| Half-life 25 s | 329-355, but 446 with sporadic 503s | 343-355 |

The first attempt was made before the oscillation was found, and might gain now.

With the factor of the second last row, 30 modelled hosts on 3,510 writes/s for 400 s had p99 274-285, and 307-332 on the
worst host. Each had 48-72 PUT/s over 100 s, deleted 52 keys/s, and kept 930-993 slots.

### The real binary

`bench flush --rate 50 --warm-up 35s --duration 300s` on idle 8-core virtual machines that also ran the store, one run
each. `--working-set 16M` stops the live data from growing. The bucket was sampled every 30 s, from 90 s on.

| Load | p50 / p99 | p99 with 15 s episodes | PUT/s per host | Objects | GiB |
|---|---|---|---|---|---|
| 3 hosts, `--write-rate 351`, 16M, read back | 144 / 265 | 285 | 59 | 4,848-5,408 | 12.2-13.9 |
| 1 host, `--write-rate 57`, 16M | 196 / **383** | 399 | 34 | 1,028-1,166 | 2.5-2.9 |
| 1 host, `--write-rate 57`, the default 1G | 191 / 337 | 381 | 35 | 1,236 to 1,920 | 4.0 to 9.0, with the live data |
| `--error-rate 0.05`, 60 s, read back | 103 / 193 | 195 | 117 | | |

Every run carried its load without a failure. The target at 57 writes/s is 370: the small working set misses it, probably
because its disks need compaction after every checkpoint. The leaking design had 292 with the default one.

`bench gc --hosts 4 --rate 50`, run before the last change to episodes, still collects at 81.9% of its limit, with a flush p99 of 150 before and 148 during GC.

### The tail at 57 writes/s depended on the seed

A change of the stored format shifted the schedule, and the test of this limit (p99 at most 380) gave 429. Three of
eight seeds failed before that change too. A trace showed the factor decaying to 3.7 while the store's burst allowance
hid the excess; the run of 503s that followed drove it to 11 within a second, and a second run to 16.

| Variant | p99 over seeds | |
|---|---|---|
| Half-life 15 s | 342-429 (8) | |
| Copies up to 3 or 4 times the object size | 351-490, 366-457 (5) | |
| Half the credit for lasting increases | 372-466 (5) | |
| Half-life 30 s | 339-352 (5) | Sporadic 503s would count double |
| The same with half the gain | 337-462 (12) | Reacts too late |
| Half-life 15 to 45 s, rising with the factor | 339-398 (12) | Unfair: one of two hosts got 1.35 shares |
| Half-life 30 s, increase by the squared fraction (chosen) | 349-375 in ten of 12; 463 and 537 | |

[K269](bugs/k269-throttle-recovers-within-its-cycle.md) explains such outliers.

### Limits

- At 40 writes/s checkpoints leave almost nothing: the load is carried with a bounded backlog, at p99 1,000-1,400 (model).
- After two minutes of throttling, commits are back at full rate within 10 s (model); the worst case is about 65 s.
- There is one factor for all partitions, so one hot partition slows all of a host's writes.

## Heartbeats

With 300 hosts and a GC pass on a throttled store, three healthy hosts were sealed in two minutes. A backoff of up to 2 s
gave a heartbeat about twelve attempts within the failure timeout. It now stops doubling at 80 ms. In the test, 70% of a
host's requests get 503 for an hour: it is sealed with the old backoff, and not with the new one.

## A sudden limit

On three separate hosts, the store's limit dropped to 56 writes/s per host for 20 s, while GC was deleting. Flush p99 was
11-14 s. Each host then sent 190-240 PUT/s instead of fewer than 112, and uploaded 200 MB/s instead of 75.

The factor was at its maximum of 10, but nearly all of it was transient, of which commits take only the square root: 30
objects/s. With their deletions that is still above the limit. All 32 lanes were retrying, deletions won half of the
admissions, and so no request was ever accepted outside a run of 503s, which is what earns a lasting increase. The
state sustained itself. The tests at 57 writes/s had missed it, because they start with the limit in place.

In the model, with 5,000 dead objects; p99 in ms of each 5 s after the drop:

| Variant | 0-5 s | 5-30 s | 45-50 s | Refused/s at the end | With 50% random 503s |
|---|---|---|---|---|---|
| Before | 1,815 | 984-2,554 | 8,941 | 82-298 | 334-495 |
| A: commits take the whole factor above 65% of 503s | 1,578 | 713-1,263 | 747 | 75 | 372-503 |
| B: GC's writes wait for the end of a run | 1,235 | 442-517 | 399 | 39, and deletions fall behind | 328-466 |
| B for checkpoints too | 1,809 | 361-480 | 8,030 | 47 | up to 9,441 |
| Credit for lasting increases above 65% of 503s | 1,926 | 538-3,661 | 474 | 35 | 334-466 |
| **A and B** | 1,250 | 423-669 | 386 | 0 | 328-466 |

B postpones each deletion by at most 9 s per attempt. While a store refuses half of all requests whatever their rate,
old commit objects therefore accumulate, at about 30/s, until that ends. At a quarter they do not.
