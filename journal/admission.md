# One admission for all requests to a throttling store

## Problem

Only `recovery` and `control` had [request windows](recovery-priority.md). Checkpoints, prefetch and GC had a delay that limits no rate, and guests' reads had nothing.

- Guests that refilled their caches starved a takeover ([K624](bugs/k624-cache-refill-starves-takeover.md)).
- At full size, beside 1,000 sandboxes a second, a lost zone was [not recovered](time-budget.md) until the limits were lifted.
- A checkpoint that memory needed was delayed by 450 ms, and then backed off for up to 2 s, like one that could wait.

## Method

`crates/store/tests/shared_limits.rs` runs the real store clients of 83 or 125 hosts in simulated time, on the four partitions and the limits of the standard store. The
requests are synthetic: a recovered disk has four GETs and three PUTs, a sandbox 6 and 11 and its GC 8 and 4, and each host has 60 urgent checkpoints a second. A run takes 10 s.
The flushes of a host without log servers were checked with the real engine, in [the model of throttling](throttling.md#the-model). One run of each, unless seeds are named.

## Design

[Uploads](../docs/internals/uploads.md#request-windows) describes it. The fraction of 503s is a price that all hosts see, and each rank pays up to its own.

| | Before | Windows for all classes, short backoffs | And the four changes below | Limit |
|---|---|---|---|---|
| 33,600 disks of a lost zone, s | 10.0 | 11.1 | 10.3 | 10.2, with the burst allowance |
| Urgent checkpoints' p99 meanwhile, ms | 2,053 | 630 | **444** | 200 |
| The same beside 1,000 sandboxes a second, s | 20.0 | 21.9 | **13.2** | 11.2 |
| Urgent checkpoints' p99 meanwhile, ms | 2,928 | 1,274 | **453** | 200 |
| One host recovers 800 disks beside the others' sandboxes, s | 19.1 | 3.0 | **2.7** | 1.4 |
| Five steps of 200 GETs beside 12,500 readers of one base, s | 128 | 1.9 | **1.6** | 1.0 |
| Those readers' reads in 5 s; refused requests | 21,321; 121,378 | 22,705; 4,967 | 26,167; 4,160 | 27,500 |
| p99 of reads in another partition, ms | 198 | 198 | 198 | 198 |
| 100,000 wakes of one GET and one PUT, s | 6.9 | 7.4 | 7.0 | 6.3 |

The first row was faster before because the checkpoints fell behind. The last shows that the write limit was already used fully: only fewer requests shorten a mass wake.

The second column failed beside sandboxes. The 503s rose to 60%, and the last disks spent 8 s in backoffs. These four changes were measured together:

1. **A directory is hot after 16 503s, not 4.** At 4, the heads of unlucky disks became hot. Their windows added their minimums to the load, which made more of them hot.
2. **Recovery's minimum is 8, not 16.** A survivor's share of the store is 18 requests in flight, of which its checkpoints take 8.
3. **A preempted class waits 300 ms for each request.** One request in flight in each of two classes took 1,050 of 9,000 writes a second, and now takes 320.
4. **Eight prompt retries, not six.**

### Rejected on paper

| Option | Why not |
|---|---|
| One window for the host, and a priority queue before it | Its tolerance is a mix of those of its traffic, so a host without recovery yields only in part. High ranks wait for slow downloads of low ones |
| A window for each directory | Most directories get one or two requests, and would never learn a size |
| A class for urgent checkpoints | A checkpoint that is already queued holds its disk's memory, and must be promoted too. The urgency is therefore the host's |
| Minimums that grow while an overload lasts | They would help against clients that do not yield, but 125 hosts on one hot partition are at their minimum anyway, and would return to 85% of 503s |

## What failed: windows alone do not protect commits

I meant to delete the delay by throttle factor too. Commits to the bucket have no window, and their factor holds them at about 2% of 503s, so the windows seldom exist
when a run of 503s begins. p99 of flushes in ms, with 57 writes a second (the test allows 380), and while a backlog of deletions drains (230):

| Variant | 57 writes/s, by seed | Backlog, mean |
|---|---|---|
| Before | [350 to 364](bugs/k269-throttle-recovers-within-its-cycle.md) | Passed |
| Windows alone, the background's minimum 1 | 377 to 479 (5) | Passed |
| A limited background waits 300 ms within its window | 395 (1) | Passed |
| GC waits within its window while 503s continue | 374 (1); with checkpoints, 1 of 5 above 380 | 296, and garbage grew without a bound at 50% of 503s |
| The old delays before the window, minimum 1 | 352 to 390 (5) | 235 |
| The same without the checkpoints' delay | 365 to 391 (5) | 228 |
| Minimum 2, GC has one delay | 345 to 401 (6) | 191 |
| Minimum 2, GC has up to 5 delays instead of 21 | 343 to 383 (8), 1 above 380 | 193 |
| **Minimum 2, 21 delays, and no prompt retries for checkpoints that can wait** | 345, 355 (2) | Passed |

I first chose five delays, after one passing run of the other tests. When the limit drops suddenly during GC, its p99 was then above the 900 ms that the test allows for 4 of 8 seeds, against none before.
With 21 delays it was 3 of 12, and with the checkpoints' doubling backoff too, 0 of 7, at 692 to 849 ms.

So the delay stays, for the writes of GC and the checkpoints that can wait. Without GC's promotion after 10 s of backlog, a store that refuses half of all requests
gained 500 commit objects a minute.

## Guests' reads rank above operations

They first shared a rank. At full size, the first read of a recovered disk then waited 3.8 s at p90 beside sandboxes. With four such reads for each disk in the simulation:

| The reads' rank | A lost zone beside sandboxes, s | The slowest step of a takeover beside 12,500 readers, s |
|---|---|---|
| That of operations | 17.9 | 0.49 |
| Between operations and recovery, minimum 8 | 11.7 | 1.05 |
| **The same, minimum 4** | **11.8** | 0.43 |

Waiting reads do not preempt their host's operations, or guests that read for minutes would hold its wakes at two requests a second.

## The end of a window

The windows first vanished 2 s after the last 503, as before. With real hosts under an overload of sandboxes, that released backlogs of thousands at once: in such intervals 72% of the operations' GETs and
40% of the heartbeats were refused, and `dev-store` ran out of descriptors. The machine's load was 190, so that run's times mean nothing. A window with a backlog now doubles in each round trip. The simulated figures above changed by at most 0.5 s; that run was not repeated.

## No copies in a burst

Hedged copies doubled the requests of an unthrottled recovery, and were most of the first 2 s of every burst at full size, before the first 503 had arrived. A burst ends with its last request, and the
hedging budget reaches only the first hundred disks. So no request gets copies while 384 of its class and direction, or 160 of recovery, are in flight. A takeover's claim and the reads that commits wait for keep theirs.

`bench takeover --disks 800 --rate 1`, two alternating runs at a load of 170, which makes the times unreliable: 5,989 and 6,430 PUTs became 3,168 and 3,072, and 9,590 and 8,840 GETs became 5,577 and 5,440. The last
disk took 4.2 and 5.6 s before, and 4.1 and 4.2 after.

Smaller loads did not get slower. In two alternating runs, with others' changes between the builds, the median of 100 concurrent forks went from 401 and 414 ms to 407 and 391, and that of
`bench start` from 419 and 431 to 396 and 378.

A mass wake with fewer requests in flight is still hedged until the first 503s. Counting only distinct requests would catch it, but would also take the copies from 100 concurrent forks on an idle store.

## Cost

503s that other clients cause, or that do not depend on the rate, hold the lower ranks at their minimums. That includes hosts of 0.5.0 whose guests overload a partition
during an upgrade. Guests' reads had no window before, and now have four requests in flight there.
