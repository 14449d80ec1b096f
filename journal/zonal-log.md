# The log on zonal buckets

## Problem

On the standard store a flush takes about 58 ms, and hedging has little left to gain: the fastest of four PUTs of 20 to
200 ms averages 56. A zonal bucket answers in about 6 ms, but can be destroyed together with the host. The goal was to keep
all five promises when a host and any one zone are lost. [Log stores](../docs/log-stores.md) describes the result. [K2](bugs/k02-silent-zone-hides-loss.md) and
[K3](bugs/k03-misrouted-copies.md) later reversed the first two choices below.

## Options

Only the chosen options were built. The others were rejected by argument or by the model.

| Question | Chosen | Rejected |
|---|---|---|
| Replication | Independent lanes in each bucket; the quorum counts records | The same slot in all buckets: a seal and a commit could each win one, which needs consensus and repair |
| Copies | Two, and a third after twice the store's mean latency | Always three: half as much again in requests and bytes, and bytes are charged |
| An emptied bucket | A write-once marker, and the heartbeat lease | Reading the marker after each PUT needs no clocks, but doubles the round trips. `--no-lease` does that |
| Writing the marker | Create `pending`, then swap it | One PUT: its late duplicate restores the marker in an emptied bucket. With ETags that depend only on content, late duplicates of both requests still could |
| Failed zones | Lane groups that heartbeats add and drop | A new log: every guest stalls for a checkpoint, and with two zones down the old log can never be recovered. No replacement: two erasures, months apart, would add up |
| A zone that fails during a takeover | Poll the markers, and start again | Switching copies in each read: a record that only the failed zone had must leave the chain |
| Truncation | List, and delete below the published floors | Following the floors, as in the main bucket: it needs further cases for outages and dropped groups |
| Copies of the main bucket | Zonal keys start with the main bucket's name and prefix | Without that, a host of the copy would seal and delete the original's live records |

Batches are paced by price. A PUT costs as much as 380 kB, so a batch takes one token plus at most one for its bytes, from
200 per second. One guest never waits, and 5,000 flushes/s at 2:1 get a batch every 10 ms. After an acknowledgement a
batch waits up to 3 ms for the same guests. The gains of these two choices were not measured separately.

## Model

The `quorum` model has 15 rules, each with a counterexample. The first design skipped the lease wait once all three
buckets were *sealed*. The model refuted that: they must be sealed *and read*. The engine always waits, because empty
flushes need that anyway. The model has one lane group; groups share no lanes, markers or quorums.

Each rule was removed from the engine behind an environment variable, and its test in `rules/zonal.rs` failed. The test of
`RaiseZonalFloorsOnlyWhileActive` at first did not, because the heartbeat that it dropped had started before the
checkpoint. The test that one zone acknowledges nothing first failed on the intact engine: the checkpoint that follows the
loss of two zones had made the flush durable, so it now blocks head swaps too.

A 90 s fault campaign with 11 zone faults among 67 checked 55,748 flushes, and found no violation.

## Results

The [figures](benchmarks-before-0.5.0.md#log-stores) are of commit 4f0d0de. Latency fell 6.2 times for one disk and at 5,000
flushes/s, but only 3.8 times for 100 serial disks.

- One disk waits for the slower of a 6 ms and a 7.5 ms PUT, about 7.8 ms. The measured 9.3 leaves 1.5 ms for the guest
  protocol, compression and HTTP, on a machine that ran seven benchmarks at once.
- The guess that 100 serial guests would merge into one batch per round trip was wrong. Batches had about 53 records, so
  two cohorts alternate, and each waits for the 10 ms interval. At 13 ms, their bytes alone would cost $1,000 a month.
  `--log-store-put-budget 800` gave 12.5, 12.8 and 17.4 ms against 15.1, 14.6 and 19.8, for about $950 more (alternating
  runs of 12 s, empty disks, a busy machine). The default stays, because of the cost target. A longer linger was not tried.
- After a kill at 5,000 flushes/s, all 100 disks were readable in 4.0 s (one run, empty disks, a busy machine).
- Zonal requests and bytes account for about $1,200 of the $1,546 at peak, and for $120 of the $265 at 20 flushes/s. The
  rest is the main bucket's checkpoints, heartbeats and garbage collection.

## Copies of the main bucket

Keys in a log store begin with the main bucket's name and prefix. That did not separate a copy with the same URL on
another server: in a test, its takeover deleted the original's records, and the original's takeover failed with `damaged`.
Adding the endpoint to the keys would make takeovers fail between hosts that reach one server by different endpoints. Seals
and reads lose nothing, so the descriptor records the endpoint, and only deletion requires it to match. Two servers that
are reached by the same endpoint, such as a local proxy, are still not told apart.

## The default budget with three copies

The third copy cut the bytes that 400 PUTs/s allow from 50 to 34 MB/s, and 5,000 flushes/s of 16 KiB have 41. The rest spilled to the main
bucket. `bench flush --log-stores 3 --rate 50`, three runs each on a busy machine; the last three rows ran at the same time.

| Budget | p50, ms | p99, ms | Log stores, $ a month at this load |
|---|---|---|---|
| 400 | 30.0, 30.0, 31.0 | 219, 220, 225 | 1,190 |
| 400 in 0.3.0, with two copies | 17.7, 17.8, 18.1 | 28, 29, 31 | 1,190 |
| 600 | 18.3, 18.4, 18.8 | 36, 40, 40 | 1,790 |
| **700** | **16.2, 16.4, 16.7** | **28, 28, 36** | 2,085 |

600 restores the number of batches, but each now waits for the slowest of three stores, so it takes 700 to match 0.3.0. A lighter load costs less.
