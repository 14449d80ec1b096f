# The fleet on aged disks, under faults

## Problem

The fleet had been measured for 30 s on nearly empty disks, with generated data and one kind of log. One run had
degraded to a p99 of 6.5 s on all hosts, for no known cause.

## Method

[The scenarios](../docs/internals/bench.md#a-whole-fleet) were rehearsed on one machine, then on three hosts and two shards, and
then run on 30 and 30. [The figures](benchmarks-before-0.5.0.md#fleet) say what the machines were. Building 5,010 aged disks on
one machine would take about 50 minutes, so each shard's machine built 167 and copied them to the store, in 3.5 minutes
with the other disks. Shards keep that state in a directory and every scenario's changes in memory, so each starts in 6 s.

The hour ran on 12 hosts, because 30 did not fit the budget. Its host load does not depend on the fleet's size, but the
store saw 40% of the requests that 30 hosts would send. Nothing below is extrapolated.

## Against the targets

| Scenario | Target | Measured | Build |
|---|---|---|---|
| `flush`, 46 s from the first | 3,500 PUT/s, p50 85, p99 160 | 3,375, **85.4**, 160.0; from 10 s on 84.9, 156 | f5f7843 |
| Again, after `overload` | | 3,384, **86.4**, **240**; from 10 s on 85.9, 166 | 1a882da |
| `flush-zonal` | p50 20, p99 35 | 16.6, **37.0**; from 4 s on 33.4; the median host 31 | f5f7843 |
| `jobs`, an hour | Within 10% of one host; no growth | **+10% to +13%, and +21% for `git`**; no growth but 7% more objects | 7fc7688 |
| The same for 4 minutes, with forks on the same host | | −4% to −1% | 7fc7688 |
| `takeover`, forced | 2.5 s | **3.8, 3.9, 4.1**; zonal **3.9, 4.0, 4.1** | f5f7843; 1a882da |
| Unforced | 6 s | 5.7, 5.9, 5.9; zonal 5.7, **6.0, 6.6** | The same |
| `destroyed-host`, from the forced wakes | 2.5 s | **3.7** | d969d1c |
| `wake-idle` | 1.3 times the link's time; others' p99 +25% | Median host 1.25, **slowest 1.87**; +0% | 1a882da |
| `wake` | The same | **Median 2.9, slowest 4.5; +73%** | f5f7843 |
| `zone-loss` | Nothing lost; 20 s | Nothing lost; 9.3-11.3 s | f5f7843 |
| `upgrade` from f96b031 | No error | None | d969d1c |

Every generator of every run verified its data.

## Takeover of real blocks

In the rehearsal, a forced takeover took **15.7 s**, with an idle network. Real records are 3 KB stored and about 25 KB
decompressed, so a log at its size target held 140,000 of them, and every limit counted stored bytes. 2dec3dd bounds the
decompression; see [fast-takeover.md](fast-takeover.md). The rehearsal had two survivors of 4 cores, so the gain of that
change is not separated from that of having 24.

What remains, in the run with a destroyed machine:

| Phase | Seconds |
|---|---|
| Placement, the head, 0.3 s for the holder's answer, and the claim | 0.76 |
| Sealing and indexing | 0.64 |
| Repacking on peers | 1.35 |
| Runs, heads and the descriptor | 0.51 |
| Wake and first read | 0.42 |

The disk that began the takeover was awake after 2.1 s. Repacking is the only phase that depends on the load: without it,
the rest takes 2.3 s. A smaller `--log-size-target` should shorten it, at the price of more checkpoints; that was not tried.

## 2,000 cold starts

The link's time is a host's downloaded bytes over its rate in `links`, in which nothing else used its processors.

| | Bytes per host | Link's time, s | Slowest start by host, s | Busy cores of 6 |
|---|---|---|---|---|
| Rehearsal: 67 on a busy host, 7fc7688 | | About 10 | 43-48 | 3.3 of 4 |
| 67 on each busy host | 2.8-3.1 GB | 7.8-13.7 (10.6) | 20-48 (30) | 4.4-5.0 |
| 100 on each idle host | 4.2-4.5 GB | 13.7-19.2 (16.0) | 16-31 (20) | 4.6-5.2 |

The processors are the limit. An idle host takes 3.3 cores for 270 MB/s, and the router, the tunnel and the guests 2
more. On a busy host, the contention slows commits, so the prefetch window closes to 10-30 MB, as designed, and holds
downloads near 100 MB/s. The flush p99 rises anyway, and stolen CPU time was highest on the slowest host.
[mass-wake.md](mass-wake.md) has the changes between the first two rows, and figures for 8 cores without a tunnel.

## The hour's jobs

The host alone woke its forks itself, on a warm cache. In the fleet they woke on the next host, which downloaded their
data, while their guests' requests crossed the network through `bench relay`: 17-20 MB/s more on a machine of two cores.
Flush p99 was 229 ms against 149, from the first minutes on. With forks on the same host, the same fleet had 144 and
matched the host alone. The cost is therefore that of the cold forks and the relay, which were not separated, and not of the fleet's size.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Flush p99, ms | 233 | 230 | 224 | 225 | 230 | 231 |
| Mean RSS in the last 5, MiB | 1,040 | 1,186 | 1,171 | 1,157 | 1,153 | 1,143 |
| Stored GB | 42.7 | 52.3 | 56.6 | 57.9 | 58.3 | 59.2 |
| Objects, thousands | 849 | 225 | 230 | 235 | 239 | 242 |

The bytes level off as the rarely used disks get their data and two snapshots. The objects still grew by 400 a minute,
beside 160 forks a minute that were purged; which objects these are was not examined.

## Provoking the collapse

| Trigger, for 20 s | 3 hosts, 2 shards, 7fc7688: p99 | 30 hosts, 30 shards, 1a882da: p99 | Back to normal after |
|---|---|---|---|
| Links at half of their load | 1,576, then 272 | | At once |
| One shard's link at 300 Mbit/s | **7,400-7,700 on all hosts** | 482, and 12,214 at most | 10 s; at once |
| One shard stopped 90% of the time | 1,884 | 523 | At once; 2 s |
| 56 writes/s per host | **11,000-13,800 on all hosts** | 1,943, and 18,186 at most | 4 s |
| Slow links, the slow shard and that limit | | **13,455 on all hosts** | 4-6 s |

So two things can give every host a p99 of seconds. A shard that holds a large share of the keys and is too slow for it blocks the
lanes. Sudden throttling sustained itself through retries, which also nearly tripled the uploads:
[throttling.md](throttling.md#a-sudden-limit) has that fix. The original run followed a throttled one, on a store with a backlog of
garbage, which fits the second; it left no record that could confirm that.

The fix is not complete. On 30 shards, each partition of a shard allows only 14 writes/s. There p99 was 368 from the 4th
to the 10th second, and then 2,202, with uploads at 180 MB/s again.

## Slow starts after another scenario

Three runs had a high p99 before their event: `zone-loss` 636 ms for 20 s, `overload` 603 for 16 s, and the second `flush`
680 for 4 s. I first suspected a shard with stolen CPU time, but all shards received request bodies late. In `overload`,
exactly the 20 hosts that had run cold starts in the previous scenario were slow (310-738), and the ten others were not
(141-159). The other two runs followed cold starts on all hosts, and shaped links. Every process is new in each scenario, so
the state is in the machines: the kernel's cached TCP metrics, or the cost of freeing the caches. It was not isolated.
Run `wake` and `overload` last.

## A fault of the harness

A shard started without latency and got the standard settings later. In one rehearsal it was slow to open its directory,
missed that request, and gave a p50 of 19 ms. Shards now start with the standard settings, except in the two wake scenarios.
