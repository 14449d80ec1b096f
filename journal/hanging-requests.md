# Requests that hang

## Problem

In one fleet run, requests of all hosts timed out and flush p99 was 6.5 s ([fleet.md](fleet.md)). It followed a run that
had left 250 GB of garbage in the store. The suspects were hanging requests, one sick shard, and `dev-store` itself.

All runs here are one host at `bench flush --rate 50 --warm-up 35s`, on an idle 8-core virtual machine unless stated.
*Before* is 7e67ba8.

## A fraction of all requests hangs

The fault is `{"kind": "drop_request", "probability": P}`, and each run lasts 60 s.

| Hanging | Before: p50 / p99 / max, ms | After | PUT/s after |
|---|---|---|---|
| 1% | 98 / 187 / 229 | 100 / 189 / 227 | 113 |
| 3% | 102 / 191 / 15,116 | 102 / 188 / 227 | 115 |
| 10% | 196 / 6,958 / 18,270 | 108 / 203 / 563; 104 / 199 / 610 | 123, 122 |

My guess that 3% would block the lanes was wrong: they hold 27 of 32 on average. At 10% the lanes allow half the commit
rate, which in the model of [throttling.md](throttling.md) costs only p99 460-640.

| Duplicated PUTs (model, 10% hanging) | p99 per window of 40 s |
|---|---|
| None | 464-638 |
| Commits and heartbeats | 202, 204, **3,545**, 215, 212 |
| All | 198-211 |

The second row shows another cause. A checkpoint whose PUTs hang several times, with timeouts of 4, 8 and 12 s, holds
the floors down until the log is full and refuses new records.

## Design

A commit, heartbeat, checkpoint or compaction PUT is sent again, with the same bytes and condition, once it is overdue:
after 1.5 times TCP's retransmission timeout for its class, at least 500 ms, and at least its size at 20 MB/s. Further
duplicates follow at doubling intervals. The first definite answer counts. Bulk uploads and takeovers are left alone,
since they are slow whenever they fill the link.

- The original keeps running. A shorter timeout would discard the progress of a store that is merely slow.
- Duplicates have a budget of requests and bytes. One that answers first and in time earns twice its cost, and any other
  success 0.2% of its own. At first every success earned 20%: see [An overloaded shard](#an-overloaded-shard).
- Safety needs no new argument: to the store, a duplicate is a retry after a timeout. A 409 or 412 on either request
  leads to the usual read-back, and to another attempt if the key is absent or unchanged.
- A duplicate can land after its slot was truncated and deleted. Recovery starts at the floor and never sees it, but it
  stayed until the log ended, as did the late retries before. A host whose floors have moved now lists its log every 10
  minutes and deletes such slots.

Reads are not duplicated here. At 10% hanging, compaction lags behind and packs take about twice the space (model).

## One sick shard of 30

Every request for a key goes to the same shard, so duplicates cannot help. Each run lasts 40 s.

| The shard | p99 before | p99 after |
|---|---|---|
| Takes 2-8 s per request | 208, 257 | 234, 234 |
| Is stopped for 7 s of every 8 | 192 | 203 |
| Is stopped for 20 s | 4,337, 586, 1,596 | 10,024, 2,781, 514 |

A shard that answers at all, however slowly, costs little. One that is silent stops every lane, by calculation after 16 s
with a standard deviation of 5 s, and all flushes stall until it returns. Only skipping a slot would avoid that, and the
sealing argument forbids it.

## `dev-store` under mass deletion

The old build left 14 GB of garbage behind a router, more than a shard of the fleet held. A new host then took over that
log and deleted about 10 GB within 10 s, under its own load, on the shared 32-core machine. Flush p99 was 190 ms, the
slowest flush took 259 ms, and 47 responses were over 5 ms late. No stall was found.

The same sequence with the store on a separate 4-core machine had p99 2.4 s, against 0.5 s in a later run. But that pair
was slow throughout, with a third or more of all responses late, and the deletion did not raise their number.

## An overloaded shard

The tables above used the budget of 20%, and shards that were slow whatever they were sent. The full fleet then collapsed
in two of its first four runs. One shard's link was near its limit, once through stolen CPU time and once at 75%. When
its queue passed 500 ms, every PUT to it was duplicated. A budget of 20% of all traffic is six times one shard's share,
so the budget never bound, and every lane of every host ended up waiting there. The design had been checked only
against a store that was slow everywhere.

Two changes followed. Duplicates continue only while they help, which an overloaded shard's never do. And while more than
an eighth of the lanes have been busy for over a second, copies shrink: they are 70% of the bytes, and the existing
congestion signal, the fastest of 16 requests, cannot see one slow shard.

Four hosts at the open-loop load, and six shards, one with its link capped at 112 MB/s for a share of 140 MB/s; 45 s.

| Build | p50 / p99 / max, ms |
|---|---|
| 7e67ba8, no duplicates | 163 / 966 / 2,035 |
| Duplicates with a budget of 20% | 1,436 / 43,151 / 77,980; 82% of the load carried |
| The same, and copies shrink | 418 / 1,852 / 3,232 |
| Both changes, shrinking above 2 overdue lanes | 144 / 417 / 823 |
| **Both changes, above 4** | 142 / 421 / 1,108; 141 / 553 / 988; 146 / 501 / 892 |

With 2 lanes, 10% of hanging requests shrank the copies too, and took the model's p99 above its test's 250 ms, to 364.

I first tried to add a shared link to the paused-clock model. Every variant collapsed there, with or without the change.
The model divides sizes by 50, so timeouts and budgets that depend on bytes do not scale, and I did not trust it.

## What stays unexplained

The run that began this had no duplicates, and its cause was not recorded. An overloaded shard is the best guess. A
shard that is silent for 20 s gives the same figures, and still stalls all flushes.
