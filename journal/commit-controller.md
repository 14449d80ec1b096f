# One controller for commits

The estimates of the link that this entry describes were replaced by the [upload scheduler](upload-scheduler.md).

## Problem

The committer was fitted to the standard store. Its gain formula assumed uniform latencies, so one serial disk paid
4.1 PUTs per flush even on `steady`. Copies filled every object, and shrank only once the fastest of 16 commits had
queued for 90 ms, so on a 1 Gbit/s link the open loop oscillated, with a p99 of 530-830 ms. Nothing bounded the bytes in
flight.

## Design

`pacing/commit` is a state machine without I/O or a clock. Its input is the size and latency of each of the host's
successful PUTs. It replaces the copy scale and its AIMD loop, the count of overdue lanes, the fixed gain formula and
the selection in the queue. The reserve and the wait for a group ([commit-pacing.md](commit-pacing.md)) and the spare
bytes ([commit-large-flushes.md](commit-large-flushes.md)) moved into it.

| Estimate | Method |
|---|---|
| Latency distribution | The last 256 PUTs of up to 32 KiB, and the share of commits that outlast its p99 |
| Cost of size | 100 MB/s is assumed. A power-of-two size class adds what it exceeds that by, beyond three standard errors |
| Correlation | The spread between commits sent within 20 ms, relative to distant ones |
| A queue on the link | A rank test: the fastest of the last 4 to 128 commits against the small PUTs |
| Capacity | The upload rate while 64 commits in a row queue for 20 ms. It is then assumed to grow by 2^((t / 60 s)²) |

A copy's gain is the expected time by which it lands before the record's earlier sends, given their ages. It costs each
new record of its object the latency of the larger size and, once a capacity is known, the derivative of the transfer
time in a processor-sharing queue. An object without new records must save 4.5 ms in all. Packs may have in flight what
the capacity left by commits carries in a round trip plus 0.3 s.

## The model

`pacing/commit/tests.rs` drives the controller at full load, with checkpoints and a shared link, and without CPU cost.
Runs here last 60 s after 10 s of warm-up, with one seed unless a range is given. *Best* is the lowest mean of any fixed
object size and hedge count in an independent event model. Mean latency in ms, controller / best:

| Profile | 5,000/s of 8.3 KB | 5,000/s of 2.1 KB | 100 serial disks | One disk, PUTs per flush |
|---|---|---|---|---|
| `standard` | 99.5 / 99.5 | 76.1 / 76.4 | 55.6 / 56.5 | 4.00 |
| `lognormal` | 58.4 / 56.6 | 47.3 / 47.2 | 38.4 / 38.0 | 2.04 |
| `steady` | 123.7 / 119.9 | 116.2 / 116.1 | 110.8 / 110.9 | 1.12 |
| `s3` | 73.1 / 73.0 | 57.3 / 54.2 | 45.7 / 45.1 | 2.03 |
| `s3-correlated` | 91.5 / 79.6 | 62.1 / 53.1 | 49.4 / 48.4 | 1.74 |

Each change by itself, against the version just before it:

| Change | Figure | Without | With |
|---|---|---|---|
| Remembering the capacity, instead of pricing bytes by the current queue | 1 Gbit/s, p99 | 517 | 214-221 |
| Its doubling time of 60 s, instead of 30 s | The same | 289 | 221 |
| Bounding it below by the rate of simultaneous commits | 100 serial disks on 1 Gbit/s, mean | 98 | 85-88 |
| Counting correlated commits as fewer samples | `s3-correlated`, p99 | 244 | 186-203 |
| Counting a copy's gain 8 times, instead of once | `lognormal`, mean / p99 | 56.8 / 121 | 58.4 / 94 |
| Charging for size at all | `lognormal`, mean and MB/s | 62.7, 203 | 58.4, 159 |
| | `steady`, MB/s | 129 | 80 |
| Scaling gains by the correlation | One disk on `s3-correlated`, mean and PUTs per flush | 23.0, 2.00 | 27.2, 1.20 |
| Hedging only within 4 ms of the first send | 20 flushes/s, PUT/s | 78.8 | 74.6 |

What failed:

- I expected the current queueing delay to be enough, without a capacity. It is measurable only above about 20 ms, so
  copies kept the link 95% full and starved the checkpoints.
- Windows that doubled every 2 s after the last sign of a queue left a quarter of an overloaded 1 Gbit/s link idle. On
  100 Mbit/s too few commits completed to renew that sign, and PUTs took 21-29 s. Windows now follow the measured rate.
- The correlation from 16 pairs was noisy, and a low estimate stopped the hedges that would have corrected it. It now
  needs 96.
- Requests that hang yield no sample. With 10% of them the engine's p99 was 253 ms. Counting overdue commits, together
  with resending after 1.5 instead of 2 times the p99, gave 196-217 over five seeds.

## The real binary

`bench flush --aged` with an image of format 1, for 30 s after 15 s of warm-up, all read back. One run each, five at a
time, on 32 cores at a load of 31-46. The new build also compresses across records, so the rows with real blocks show
both changes. Times are in ms, and all but the last row used 107-112 PUT/s.

| Load | f96b031 | 550a39a | Target |
|---|---|---|---|
| Serial, 16 KiB at 2:1, mean | 74.2 | **61.2** | 60 |
| Serial, real blocks, mean | 76.0 | **58.1** | 56 |
| 5,000/s of real blocks, p50 / p99 | 96 / 165 | **79 / 147** | 78 / 140 |
| 5,000/s at 2:1 on 1 Gbit/s, p50 / p99 | 192 / 1,743 | 139 / 216 | p99 230 |
| Serial, 1 MiB at 2:1 on 500 Mbit/s: flushes/s, p50 / p99 | 47, 2,084 / 4,295 | 61, 279 / **15,200** | |

f96b031 has a serial mean of 60 on an idle machine with empty disks, so its first two rows show no gain of the
controller's. An earlier run of it, on a busier machine, gave 89.6, 91.3, 130 / 645, 240 / 1,378 and the last row. There
both builds fill the link, and the flushed data, counted once, is 39% and 51% of it; checkpoints upload it again. Peak
RSS was 1.6 and 1.9 GiB. The new tail is probably guests waiting for memory while checkpoints yield to commits.

One serial empty disk took 1.14 PUTs per flush on `steady` and 2.02 on `s3`, before overdue commits were counted.

## A throttled store

p99 at 57 writes/s, in the model of [throttling.md](throttling.md). Its test allows 380.

| Variant | p99 over seeds |
|---|---|
| The size limit grows with the throttle factor, up to 2 times | 387-393 (4) |
| Up to 4 times | 346-395 (4) |
| Without a bound, as in all later rows | 347-403 (6) |
| Less credit for lasting increases; also with smaller increases, or a half-life of 60 s | 367-693 (9) |
| Background writes wait after a 503 (chosen) | 343-373 (3) |
| The same in the final code, with another checkpoint schedule | 335, 369, 371, 381, 407 |

The tail comes from the throttle factor's overshoot, not from the choice of copies, and still depends on the seed.

## Limits

- The capacity is found by exceeding it. On 1 Gbit/s, the first 3 s of the open loop have a p99 of about 800 ms.
- A store that becomes slower looks like a full link, and gets few copies for a minute or two. So, at times, does
  `s3-correlated`: its run in the first table had a p99 of 235.
- Links that queue in FIFO order were not measured.
- The throttle factor, the duplicates of overdue PUTs and the [prefetch window](prefetch-isolation.md) remain separate
  loops.
