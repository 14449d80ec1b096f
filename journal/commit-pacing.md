# When to send a commit object

## Problem

Sending an object every 9 ms gave 100 serial disks a mean of 80-83 ms, against a target of 80 and a modelled roofline
of 77. Each flush waits half an interval for its first object, and its copies leave 9 ms apart, so the later ones
rarely win.

## Observation

Serial guests are not a Poisson process. Those that one object acknowledges flush again at the same moment. If they all
get into the next object, they stay together, and the requests that are saved can hedge that object at once.

A discrete-event model of 100 serial disks at 107 PUT/s (mean / p99 in ms):

| Policy | Result |
|---|---|
| Fixed cadence, 4 to 12 copies | 80-81 / 159-171 |
| Keep a reserve of requests, send at once | 85-88 / 162-181 |
| Reserve, and wait 0.7 ms for the others | 65 / 148 |
| The same without hedging | 121 / 208 |

The reserve alone is *worse*: the first guest of a group triggers an object and the rest use up the reserve. The wait
alone is worse too. Only both together help.

## Choice

The queue counts the records that just landed, and holds the next object until as many new ones have arrived, or for
5 ms. A lone guest therefore never waits. Objects with nothing new leave a reserve of 4 requests, and an object of 8 or
more flushes gets 6 sends instead of 4.

Measured on idle 8-core VMs, alternately, four runs each:

| | Mean | p99 |
|---|---|---|
| Fixed cadence | 80.3, 80.7, 83.0, 83.3 | 143, 141, 165, 156 |
| Waiting for the group | 64.3, 65.3, 66.9, 70.5 | 133, 130, 138, 143 |

The gain needs guests that come back within 5 ms. Recorded jobs have pauses and average 68-70 ms per flush. The open
loop always has new records and an empty reserve, so it runs at the fixed cadence as before. On a machine at load 50 the
groups fell apart, and the gain shrank to 88 against 93 ms.

# Spending requests by their gain

The rule above was replaced in 7079250. The gain is now measured: see [commit-controller.md](commit-controller.md).

## Problem

Against the fastest peer, 100 serial disks were 1.9x faster and six jobs on one host 1.3-1.8x, for a target of 2x.

The fastest of k requests takes 20 + 180 / (k + 1) ms on the standard store. Guests that flush in lockstep every T ms
can afford k = 0.11 T, so the roofline is 48 ms (k = 5.4), plus 8 ms of transfer for 100 records. Evenly spaced objects
cannot do better than about 66 ms. Serial guests had 63-75 ms for three reasons: a bucket of 10 requests was empty after
each fast round, hedges that left tens of ms late took the requests of the next round, and jobs that paused for more than
5 ms left their group.

## Options

A discrete-event model with the recorded jobs' sizes and pauses. Mean ms, with PUT/s where the budget does not bind.

| Policy | 100 serial | Six jobs | 100 SQLite | 100 mixed | 20/s in all | 100 serial, log-normal |
|---|---|---|---|---|---|---|
| The rule above | 63.3 | 62.1 | 73.2 | 70.4 | 58.0 at 72 | 50.3 |
| Only a bucket of 32 | 59.7 | 60.2 | 72.9 | 71.2 | 51.2 at **80** | 50.4 |
| Only a wait of 12 ms | 63.3 | 60.9 | 69.9 | 71.2 | 57.9 at 71 | 50.3 |
| Bucket of 32, 10 ms, prompt hedges, a reserve that grows with the send count | 59.1 | 56.0 | 69.3 | 69.7 | 51.7 at **79** | 41.7 |
| **Reserve by gain** | 58.6 | 56.5 | 65.7 | 66.9 | 56.7 at 67 | 41.7 |
| The same with late hedges | 64.0 | 56.8 | 67.9 | 67.7 | 54.9 at 73 | 43.8 |
| The same with a wait of 5 ms | 58.8 | 58.0 | 72.4 | 70.6 | 56.4 at 67 | 41.7 |
| The same with 4 sends for every group | 69.3 | 58.8 | 68.1 | 67.6 | 56.7 at 67 | 42.2 |
| The same with a bucket of 64 and a send for each further record | 58.8 | 54.7 | 65.8 | 67.0 | 53.1 at **74** | 41.6 |

Ending the wait when 90% of a group had arrived was worse (66.8 for 100 serial disks): the rest became a second group.

## Choice

- An object's gain is the sum over its records of 2 / ((n + 1)(n + 2)), where n is the record's sends so far. It leaves
  when the bucket holds 4 ln(100 / gain) requests, or when a new record has waited 50 ms.
- A record adds gain only within 4 ms of its first send. It is still copied into later objects.
- A group gets one more send for every two further records, up to twice `--flush-hedge-count`.
- The wait for a group is up to 12 ms.

The last row of the table is 3% faster on six jobs, and was rejected because it costs more on a light host.

Two regressions in the open loop appeared only in the real engine. Selecting records on each arrival cost 0.15-0.4
cores, so a long queue is now polled every 2 ms. The longer wait made the cadence uneven, for 1-3 ms of p50, so it is
skipped above 320 pending records. A limit of 160 took 300 serial disks from 78 to 85 ms in the model.

## Results

Alternating runs, all read back. The first table has three runs on a 32-core machine that ran the open loop, the jobs and
the serial load at the same time, and six runs of 100 jobs.

| | Before | After |
|---|---|---|
| 100 serial disks, mean / p50 / p99 | 70-75 / 66-71 / 147-166 | 62-65 / 57-58 / 133-140 |
| PUT/s, KiB per flush | 107-110, 57-59 | 112, 55-57 |
| Open loop, p50 / p99 | 99-103 / 183-191 | 96-100 / 181-189 |
| PUT/s, KiB per flush | 112, 40.1-40.7 | 112, 40.3-40.7 |
| 100 mixed jobs, mean flush, PUT/s | 62-65, 113-115 | 56-60, 114-115 |
| Seconds waiting: `sqlite-wal`, `pip` | 14.8-15.5, 5.4-6.1 | 13.3-14.2, 5.0-5.5 |
| Six jobs, mean flush, PUT/s | 53-56, 97-98 | 49-50, 91-94 |
| Seconds waiting: `sqlite-wal`, `git-fsync`, `dpkg` | 12.8-13.6, 15.2-15.7, 5.7-6.3 | 11.4-11.9, 13.7-14.2, 5.4-5.6 |

On 8-core machines, three or four runs each:

| | Before | After |
|---|---|---|
| 100 serial disks, p50 | 56-59 | 52-55 |
| The same, log-normal, mean / p99 | 50-54 / 85-92 | 42-48 / 62-69 |
| 300 serial disks, mean | 94-99 | 80-85 |
| Six jobs, log-normal, mean flush | 34-36 | 31-33 |
| One serial disk, mean, PUT/s | 55-61, 66-73 | 54-61, 66-74 |
| 20 flushes/s in all, mean, PUT/s | 58-65, 73-82 | 57-64, 68-74 |
| Four serial disks, mean, PUT/s | 57-59, 69-71 | 51-54, **93-96** |
| Open loop, log-normal, p50 / p99 | 63-64 / 92-97 | 63-64 / 96-99 |
| Open loop beside a bulk writer, p99 | 184-191 | 182-187 |

The bucket lets a short run exceed the budget by 32 requests: 13 s of jobs on the log-normal store averaged 115.9 PUT/s,
against 115.1 before.

A job's time includes its pauses, so 2x the peer's time needs 54-55 ms per flush for `sqlite-wal` and `git-fsync`, with the
time of their writes. They now have 55-59 ms, against 48 ms for perfect lockstep without pauses. `pip` would need 33 ms and
`git` 30 ms, which takes 13 to 17 sends per flush, or over 350 PUT/s. A job that runs alone keeps its 4 sends and 56 ms.
