# One commit path and one upload scheduler

## Problem

At 781bcb7, on a link of 1 Gbit/s with skewed load from the first second:

- A storm's worst 5 s had a p99 of 733-815 ms. The controller found the link's capacity by exceeding it.
- The zonal log was a second path with its own queue, lanes and truncation. It hedged and fell back on timers, so a slow
  link made it upload each batch three or four times. Its storm had a p99 of 7.4 s.
- Compaction saw only 503s, never a full link, so an overload could last for good.
- Bytes counted at most as one further PUT, so large flushes had no cost limit.

## Design

| Part | Replaces |
|---|---|
| `LogQueue`: one set of pending records, with a fair queue for each destination and size | Two queues in order of arrival |
| `Lanes`, and one truncation that follows floors and lists only for leftovers | Two of each |
| `Windows`: unanswered bytes by priority, from Little's law | The rank test, the capacity and its doubling time, the price of a byte on the link, the burst rate, the pack window and the commit window |
| A copy window, which integrates the latency ratio | Copies limited by the estimated capacity |
| `ZonalPacer`: requests and bytes at their price, the busiest disks spill | A token that bytes at most doubled |

[uplink.md](uplink.md) has the gate below it, and compares each of the two alone with both.

Loops that remain: the windows, the copy window, the gate, the throttle factor, the duplicates of overdue PUTs (they
protect the heartbeat and checkpoints too), the deletion pacer (it follows requests, not bytes), the prefetch window
(downloads) and the two PUT budgets.

## Steps

`scripts/scenarios/run_scenario.py` on 8-core machines that also ran the store, one to three runs each. Times are in ms.
Each row changes the one before it.

| Step | Storm, worst 5 s: kernel; proxy | Unlimited `s3` storm, p50 / p99 |
|---|---|---|
| 781bcb7 | 733; 815 | 75 / 140 |
| Windows, copies up to a latency ratio of 1.2 | 291; 384 | 87 / 225 |
| Ratio 1.1, lower while packs wait; sizes learned while the window is unused | 236; 315 | 99 / 244 |
| A margin on learned sizes; copies keep a share of the window instead of a credit | 233-254; 271-319 | 85-92 / 201-231 |
| The first 32 commits of each size are learned unconditionally | 266-286; 326-460 | 75-76 / 137 |
| What was learned is discounted while a window is full; initial window 8 to 13 MiB | 235-273; 270-724 | 74-79 / 132-198 |
| A new size is probed with 5 MiB in flight; bursts of packs displace copies at once | 243-277; 271-377 | 80 / 202 |
| The gate's signal cuts copies and stops learning | 219-231; 281-322 | 74-91 / 130-253 |
| Each size also takes 16 samples of its own (chosen) | 213-218; 351-364 | 74-98 / 132-255; four of six runs as 781bcb7 |

**The hard part is the idle latency of a large PUT.** On `s3` a commit of 1.75 MiB takes three times as long as a small
one. Through a proxy that is exactly what a full link looks like.

- I expected it to be enough to learn once everything optional had been cut. That took 15 s, and stopped as soon as the
  window reopened, with the estimate still low.
- Learning while the window is unused has a ratchet: an estimate that is too high opens the window and is corrected, one
  that is too low closes it and stays. A burst's first responses are also its fastest.
- Learning from the first commits needs a start so slow that they have not queued. With 16 MiB they had, and the host
  then kept that queue as its baseline.
- No setting served both a proxy and `s3`. The choice favours `s3`, since on a real link the gate says when it is full.

Other changes, each against the build just before it:

| Change | Figure | Without | With |
|---|---|---|---|
| A window stays closed until its backlog is gone. Packs on a shared link finish together, and the silence between them had reopened it | Zonal p99 beside bulk writers, proxy | 58 | 42 |
| Pack window 1.5 times the need instead of 2 | Standard p99 / p50 beside them, proxy | 220 / 132 | 199 / 103 |
| An initial pack window of 128 MiB instead of 256 | The same | 200 / 101 | 179 / 90 |
| Flushes over 2 MiB go to packs on a full link | Own p99 of 4 MiB flushers, zonal | 2,462 | 338 |
| A large commit that finds the gate full marks the link as full | The same, standard | 1,336-1,430 | 388-405 |
| | The small guests' p99 then | 156-165 | 187-191 |
| Discounting learned sizes | p99 in the controller's model of 1 Gbit/s | 290 | 230 |

Sending medium flushes to packs for 30 s after the link was full failed. After a stall, a guest with 256 writes in flight
sends them together, which is a medium flush, whose further round trip makes it do so again.

## Zonal jobs

100 `sqlite-wal` jobs wait 14.4 ms per flush: 7.8 for the slower of two PUTs, about 3 for the next of 160 batches per
second, and the rest for the host, HTTP and their own writes. The target of 2.4 s means 12 ms. Waiting 1, 3, 5 or 8 ms for
the acknowledged guests gave 3.09, 2.89, 2.95 and 3.05 s. Waiting for those in flight too, so that the two cohorts merge,
gave 2.78 s with 4 ms and 3.15 s with 7: the guests' own 3 ms between flushes vary too much. That was not kept, since it
delays every open-loop batch.

Batches are uneven, from one record to 224 KiB, so another idea was the main bucket's rule: a batch with fewer records needs more
saved requests. In a model of the guests and the stores at 170 batches per second, a flush of 100 such guests took 11.0 ms instead
of 11.2, but that of 2 to 300 guests without pauses 10 to 11.5 instead of 8.5. It was not built. The same model puts 206 flushes
at 2.3 s without the round trips of their 300 writes. What remains is a higher budget.

## Throttling

With half of all requests refused for 20 s, the lasting factor reached 16, and commits needed 20 s more to recover. Credit
for it is now earned only outside a run of 503s, commits follow only the square root of the transient factor, and the
limit is 10. p99 at 57 writes/s over 16 seeds, in the model of [throttling.md](throttling.md):

| Variant | p99 |
|---|---|
| Unchanged throttle | 394-487 |
| Credit only outside runs | 391-507 |
| And the square root | 385-473 |
| Commits ignore the transient factor | 480-25,101: checkpoints starve |
| Background writes pause 3 or 6 times as long after a 503 | 370-476; up to 15,765 |
| Less credit, a longer half-life, or a shorter transient one | 383-552; several collapse |
| The square root and a limit of 10 | 374-556, median 390 |
| And checkpoints that [follow the throttle factor](checkpoint-cost.md) (chosen; 20 seeds) | 338-369 |

No variant of the throttle alone reached 380. Checkpoints and their deletions took 27 of the 57 writes, so the gain had to
come from there. `WAKEDISK_LOAD_SEED` selects the seed.

After 20 s of 50% refusals on 1 Gbit/s, light guests have their usual latency in the next 5 s. The busiest disk does not: it
flushes 1,000 times a second with 256 requests in flight, so at 200 ms per flush it gains only a few hundred a second on its
backlog, and needs 30 s and more.
