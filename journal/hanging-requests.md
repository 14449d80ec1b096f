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
- Each success earns a fifth of a duplicate, in requests and bytes, so an overloaded store gets at most 20% more. A store
  that suddenly takes 1 s longer gets under 100 duplicates, and then none. At 20% hanging the budget runs out, and p99 is
  810-910 (model).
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

## What stays unexplained

The cause in the fleet run is unknown. Two causes reproduce its size:
about 10% of all requests hanging, which is now handled, and one shard that is silent for about 20 s, which is not. Mass
deletion alone does not. Why a shard or the network would have done either was not found. The garbage that set that run
apart no longer accumulates.
