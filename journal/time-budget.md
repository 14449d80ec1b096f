# Where the time goes at full size

[flush-time-budget.md](flush-time-budget.md) follows a single flush through one host.

**Questions that one machine cannot answer.**

1. Does the target hold all at once: 125 hosts of 800 awake disks, 500,000 flushes/s, 2 million disks, 1,000 lifetimes/s and GC, while a
   zone is lost at the peak? Where does each phase's time go? The smallest fleet is one machine for each host, since a host and its guests take about three cores,
   with enough log servers and store shards that their links are at most half full.
2. Does one host's peak of 20,000 flushes/s still collapse on separate machines, and how many hosts do three log servers carry? About 20 machines.
3. When a third of 300 hosts stop, are all disks readable within 10 s, and is no live host taken over? Three hosts share each machine of the first fleet.
4. Do uploads delay appends to log servers on a full link? A host, three servers and a store, since a shared machine's noise hides the answer.

## Method

The scenario [`whole-job`](../docs/internals/bench.md#the-whole-job) at **full size**, on 181 virtual machines (AMD EPYC): 125 hosts of 6 cores that also run their guests and a
router, 36 log servers of 4 cores, and 20 shards of 6. Hosts have default settings, except `--gc-interval 10s`, and no TLS. Each has 800 disks and 4,000 flushes/s of real
blocks with a Zipf exponent of 1. The bucket has 2 million disks and 1.9 million purged names. It is the standard store: 20 to 200 ms, 14,000 writes/s and 22,000 reads/s.
After 46 s of load, 42 hosts and 12 servers are stopped. Each lost host's disks are woken by force on two survivors, and the survivors raise their load by half, so that the fleet's stays.
Every figure is from one run.

## The first table, at 247c0a77

There were no sandboxes in this run. Times are in s, and requests' latencies in ms. Shares are of a median host's 6 cores, up to the 90%.

| | Wake of 100,000 disks | Steady flushes, 498,000/s | Recovery of 33,600 disks | Sleep of 100,000 | Verification |
|---|---|---|---|---|---|
| Time | **19.5** | **11.4 ms** at p50 | **32.2** | **17.5** | **38,464 disks in 46; not finished** |
| Limit | 7.1 | 2.7 ms | 8.1 | 14.3 | About 9 |
| Counted as | One PUT for each disk, at 14,000/s | An idle round trip of 2.25, a sync of 0.18, and 0.27 for a local NBD commit | A pack and a head for each disk, at the 8,300 writes/s that the survivors' checkpoints leave. Reading the 12 GB of logs needs 2.5 | A pack and a head for each disk | 50 GB from 20 shards at 300 MB/s, with the rate limits lifted |
| 50% / 90% / last machine | 18.3 / 18.8 / 19.5 | Their p99: 43 / 173 / 897 ms | 31.1 / 31.6 / 32.2 | 15.2 / 15.7 / 17.5 | 3 of 125 finished |
| One request, p50 / p99 | 2,496 / 16,031 | 11.4 / 131 | 21,693 / 28,538. Survivors' flushes: 16.6 / **5,646** | 1,770 / 12,877 | 5,201 / 35,132 |
| Computing: the host; its guests | 7%; 1% | 27%; 11% | 37%; 12% | 12%; 1% | 10%; 1% |
| Sending: the router and the tunnel | 10%, for 1 MB/s | 7%, for 45 MB/s | 13%, for 55 MB/s | 11%, for 23 MB/s | 14%, for 8 MB/s in |
| The drive is busy | 0% | 0%; a server's 77% | 4%; a server's 70% | 3% | 2% |
| Waiting | 82%, for the store, which refused 79% of the PUTs | 55%; see below | 38%. The store refused 54% of the PUTs and 50% of the GETs | 76%, for the store, which refused 75% of the PUTs | 75%, for shards that had no descriptors left |
| Why the last were last | No tail: all share one limit | Four of the last five had lost 1.5 to 3.1 cores to steal. Others waited for slow servers | No tail: all share one limit | They had also received lost disks | The rig |

A mean steady flush takes 17.1 ms: 0.8 until the generator starts it, 2.1 for its writes and NBD, and 14.2 in the host. Of those, 7.3 are the loaded tunnel's round trip, by a probe
beside the load, and 1.8 the server's write and sync. The other 5.1 are the remainder, which was not divided further: the wait for a batch's turn, in the host and in the server. A flush takes 407 µs of the host's CPU time, 281 of them on the guests' threads.

**The worst interval** of 2 s had a p99 of 447 ms before the loss, in the first one, and **9,093 ms** 26 s after it. The slowest flush took 14.7 s. No request of a guest failed, and no live host was taken over.

**The bill** for requests is $78,000 a month from 14 s on, or $630 a host: 5,900 PUTs/s, of which 96% are checkpoints. Where traffic between zones costs $0.02 per GB, two remote copies of 1.56 GB/s of records add $164,000.

**Limited by the rig.** Over half of a steady flush is the tunnel, which takes as much of a server's machine as the server does. A sync takes 0.18 ms alone, and 1.8 on average under this load. The read-back failed because each shard reached its 20,000
descriptors; the three hosts that finished it were right, as were all 16,000 disks of a later run in which only 20 hosts had a load.

**Extrapolated.** With 9 hosts, a sandbox's lifetime took 23.5 PUTs, 42 GETs and a LIST. So 1,000 a second need 1.7 times the standard store's write limit and 1.9 times its read limit, and cost $366,000 a month.

### What broke

1. **Every burst is a storm of retries.** Wakes, sleeps and takeovers do not slow down when the store throttles, so it refused up to 137,000 PUTs/s, and 72% of the heartbeats during the wakes.
   Checkpoints do slow down, so memory filled, and the writes of at least 15 survivors waited for 5 to 9 s.
2. **A group of two never replaces a slow server.** A member counts as slow only while the others are a punctual quorum. One server's syncs took 7 ms, and the seven hosts with the worst p99, up to 13 s, included six of its eleven. They sent
   up to half of their flushes to the throttled bucket, for 20 s, while eleven other servers of its zone worked.
3. **Any change of a group checkpoints all 800 disks within 5 s.** Ten servers were still allocating their journals when the hosts started, so servers had 0 to 23 hosts; I first blamed the hosts' choice for that. The moves, and 216 replacements of slow members, caused
   14,000 PUTs/s at the start of the load. The loss of the zone added 66,000 checkpoints to the takeovers' requests.
4. **A recovered disk takes 6.1 accepted PUTs and 13 GETs.** Without throttling, among 9 and 20 hosts, the last disk still took 11 to 13 s.

## The second table, at 62585b54 with the changes of [bursts.md](bursts.md)

The same scenario on new machines. The build also has the first changes to guests' threads, checkpoints and takeovers, but not yet one connection for small batches. The limits are counted as above.
The read-back failed again, on a shard that had lost 3.3 of 6 cores to steal, so its column is from [the next run](#all-rows-at-once).

| | Wake of 100,000 disks | Steady flushes, 498,000/s | Recovery of 33,600 disks | Sleep of 100,000 | Verification |
|---|---|---|---|---|---|
| Time | **18.2** | **10.4 ms** at p50 | **32.6** | **20.4** | All 100,000, in seven waves 8 s apart |
| Limit | 7.1 | 2.7 ms | 8.1 | 14.3 | About 9 for all |
| 50% / 90% / last machine | 16.5 / 17.7 / 18.2 | Their p99: 40 / 101 / 10,486 ms | 21.0 / 27.7 / 32.6 | 17.9 / 19.3 / 20.4 | 8.5 / 10.0 / 15.4 from its wave's start |
| One request, p50 / p99 | 4,501 / 9,915 | 10.4 / 139 | 18,489 / 30,971. Survivors' flushes: 12.9 / **1,482** | 3,859 / 14,890 | 1,732 / 4,974 |
| Computing: the host; its guests | 7%; 1% | 28%; 12% | 40%; 12% | 10%; 1% | 44%; 6%, on one host of the first wave |
| Sending: the router and the tunnel | 7%, for 1 MB/s | 7%, for 44 MB/s | 12%, for 52 MB/s | 8%, for 7 MB/s | 23%, for 40 MB/s in |
| The drive is busy | 0% | 0%; a server's 76% | 4%; a server's 73% | 1% | 15% |
| Waiting | 85%, for the store's write limit, at 2.1 accepted PUTs for each disk | 53%, for the tunnel (6.5 ms a flush), the server's sync (1.6) and a batch's turn (6.0) | 37%, for the write limit: 6.7 accepted PUTs for each disk, beside 4,900 checkpoints/s | 81%, for the write limit, of which GC's deletions took 4,100/s | 27%, for the store |
| Why the last were last | No tail | The last had lost 2.7 cores to steal, and fell 11 s behind. Three of the next four had lost 1.6 to 3.0 | Not isolated. The 42 logs were claimed 64 times | Not isolated | Not isolated; its machine was still uploading 17 MB/s |

The worst interval had a p99 of 378 ms before the loss, and **3,186 ms** 24 s after it. The three slowest survivors, at 9 s, had lost 1.3 to 2.0 cores to steal. On 47 of 83, writes waited for memory. No
live host was taken over. The bill is $72,000 a month, or $570 a host.

## All rows at once

The same build with 1,000 sandboxes a second and their GC, on 17 shards. **The target does not hold.**

| | The standard store | 32 partitions, with each lost host's disks spread over all survivors |
|---|---|---|
| 100,000 wakes, s | 18.0 | 8.8, limited by the shards |
| Flushes/s; p50 / p99 before the loss | 499,000; 10.4 / 86 | 498,000; 10.1 / 62 |
| Lifetimes | 27,059 of 86,000 ended within 90 s | All but those that the loss interrupted, before it |
| A sandbox's start before the loss, p50 / p99 | 6,384 / 30,467 | 527 / 2,758 |
| Recovery, 50% / 90% / last machine, s | **81.7 / 82.9 / 83.8: only after the limits were lifted at 77** | **48.3 / 52.0**; 35 disks had not started when the run ended |
| Survivors' flushes, p50 / p99; the worst interval's p99 | 14 / 628; 2,521 | 37 / 5,486; 8,716 |
| Verified on new hosts | **All 100,000 disks and 70 million blocks; nothing lost** | 19,200 disks; the read-back stalled on the shards |
| Requests a month | At the limit | $297,000, for 19,300 PUTs, 25,500 GETs and 1,240 LISTs a second |

### What stands in the way

1. **Requests for each disk.** During wakes, recovery and sleeps, the store accepts 94 to 99% of the writes that its limit allows. Only fewer requests shorten them: packs that disks share, and one swap of
   a head for a recovery and its wake. 1,000 lifetimes a second need more than the standard store has.
2. **A takeover has no priority over sandboxes,** in the host or at the store. With the backlog of 58,000 sandboxes, no log was recovered within 70 s, the 42 logs were claimed 191 times, and takeovers dropped their packs as failing 1,006 times.
3. **Spreading a host's disks over all survivors is far slower than over two.** Every survivor then competes for every log. The logs were claimed 2,558 times, takeovers waited 1,495 times for the memory of another, and the servers sent 75 GB for 14 GB of logs,
   against 11 GB for 15 with two. A host should not claim a log that it has no memory for, and a claim that waits should not expire.
4. **The flush's median is the rig's,** and so is the steal behind most of its tail. The product's own part is the 6 ms in which a record waits for its batch's turn.

Items 2 and 3 have [since been changed](recovery-priority.md). That was measured only in simulation, so these tables were not repeated.

I guessed twice that one setting of the rig would let 125 readers finish at once: first fewer copies of requests and fewer idle connections, then fewer concurrent requests. Any shard that is slower than the others collects all
readers' requests, and its connections then time out. Only waves worked.

## The smaller questions

| Load, and the servers' machines | Flush p50 / p99 | Probe p50 / p99 | A server's cores; its machine's; MB/s |
|---|---|---|---|
| 3 hosts at 4,000/s; three of 2 cores | 6.3 / 129 | 2.9 / 28 | 0.4; 1.3; 39 |
| 9 hosts; the same, with up to 0.9 cores stolen | 24 / 73 | 5.0 / 111 | 0.5; 1.4; 115 |
| 9 hosts; three of 4 cores | 7.7 / 22 | 4.3 / 19 | 1.0; 2.7; 116 |
| 13 hosts at 8,000/s; the same | 19 / 55 | 6.9 / 37 | 0.9; 2.7; 326 |
| One host of 8 cores at 20,000/s, its first 40 s; the same | 65 / 1,683 | 3.8 / 15 | 0.2; 0.5; 59 |
| Its next 30 s | 27 / 136 | 2.8 / 13 | 0.2; 0.7; 60 |

**Three servers carry at least 104,000 flushes/s,** the load of 26 hosts of the target, with one core each. Their limit was not reached: the tunnel's queue sets the latency.

**The peak no longer collapses.** No record fell back to the bucket, and the backlog shrank. The probe shows that the link had no queue. The machine was short of CPU instead: 6.4 to 7.2 of 8 cores were busy, and 8 to 11 of the host's threads waited for one.

**A third of 306 hosts,** three on each machine, with three disks each, without log servers and without forced wakes: all 306 lost disks had committed again after 7.3 s (p50 6.0), all 918 were verified, and no live host was
taken over. The survivors' flush p99 went from 147 to 164 ms. An earlier run, whose survivors had no disks because of a wrong option, took 6.5 s. The failure on one machine was therefore that machine's.

**Uploads did delay appends** on a full link: see [uplink.md](uplink.md#appends-to-log-servers).

## The third table, at dfededc3

The same scenario and sizes, on new machines, with the fixes of 0.6.0 and [recovery's priority](recovery-priority.md), and before the changes of [zone-loss.md](zone-loss.md). One run. These machines lost more
CPU time to steal than the earlier ones: 0.8 of 6 cores on the median host, and up to 3.8. The read-back was left out. Requests by class are the hosts' attempts, which include refused ones.

| | Wake of 100,000 disks | Steady flushes, 498,000/s | Recovery of 33,600 disks | The same beside 1,000 sandboxes a second | Sleep of 100,000 |
|---|---|---|---|---|---|
| Time | **18.8** | **11.9 ms** at p50 | **24.1** | **64.0; only after the limits were lifted at 57** | **19.2** |
| Limit | 7.1 | 2.7 ms | 8.1 | 8.1 | 14.3 |
| 50% / 90% / last machine | 16.5 / 17.9 / 18.8 | Their p99: 115 / 445 / 4,463 ms | 19.9 / 23.4 / 24.1 | 58.9 / 63.0 / 64.0 | 15.9 / 17.4 / 19.2 |
| One request, p50 / p99 | 4,673 / 7,613 | 11.9 / 508 | 15,452 / 22,196. Survivors' flushes: 14.5 / **3,632** | 55,231 / 63,418. Survivors' flushes: 27.6 / **4,320**, and 10.7 / 278 before | 3,360 / 11,635 |
| Computing: the host; its guests | 7%; 2% | 23%; 8% | 32%; 12% | 28%; 10% | 8%; 1% |
| Sending: the router and the tunnel | 5%, for 0.7 MB/s | 7%, for 46 MB/s | 7%, for 51 MB/s | 8%, for 48 MB/s | 8%, for 8 MB/s |
| Stolen | 8% | 13% | 8% | 12% | 3% |
| The drive is busy | 1% | 4%; a server's 69% | 5%; a server's 63% | 6%; a server's 44% | 3% |
| Waiting | 78%, for the write limit: 3.0 PUTs and 3.2 GETs for each disk, beside 37,000 PUTs of checkpoints | 49%. A mean flush takes 24 ms in the host, a probe of its link 10, and the server's sync 1.2 | 41%, for both limits: 6.2 PUTs and 7.1 GETs for each disk, 6.0 GETs for its first read, and 6,700 PUTs/s of checkpoints | 42%, for the write limit, of which checkpoints took over half | 80%, for the write limit, of which deletions took 3,000/s |
| Why the last were last | No tail | The last five had lost 2.0 to 3.7 cores to steal | No tail. Each log was recovered once | No log but two was recovered under the limits | The last hosts had lost 3.5 to 3.7 cores |

**What the slowest flushes wait for.** The five slowest survivors, with a p99 of 12 to 27 s, had lost 1.9 to 3.4 cores to steal, and their guests' open loop never caught up. That is the rig. But the 63 survivors that lost less than one core
also noticed: their median p99 went from 87 to 269 ms, and to 1,413 beside sandboxes. Writes waited for memory on 15 of 83 survivors, and on 18 beside sandboxes. Dirty data stood at 800 of 1,024 MiB on every host, so a takeover's
reservation was enough to stop them.

**Changes of server groups feed the overload.** Under the steady load, hosts gave up a member 477 times in 46 s, mostly as slow. Each change checkpoints 800 disks, so the store took 9,000 PUTs/s instead of 4,900. Beside sandboxes the
survivors gave up 692 members in 50 s, took 382,000 checkpoints, and sent 1.1 million records to the throttled bucket. Recovery got 166,000 attempts at a PUT in that time, and checkpoints 532,000. My guess from the simulation, that recovery's
priority had settled this row, was wrong: the simulation had no slow servers and no checkpoints to speak of.

**Without throttling,** six hosts of the same size recovered two in 14.1 s, and the survivors' p99 went from 26 to 994 ms. So the store's limit is not the only cause.

## The fourth table, at ef628879

After the changes of [zone-loss.md](zone-loss.md). The same sizes on new machines, one run of each column. Log servers have 16 GiB instead of 8, as [their manual](../docs/log-servers.md) asks for ten hosts. These machines lost less
to steal than those of the third table: 0.5 cores on the median host, and up to 3.0. The steady p99 of the two tables is therefore not comparable. Only the fixes of K841 and K842 followed.

| | Wake of 100,000 disks | Steady flushes, 499,000/s | Recovery of 33,600 disks | The same beside 1,000 sandboxes a second | Sleep of 100,000 |
|---|---|---|---|---|---|
| Time | **10.9** | **6.5 ms** at p50 | **12.3** | **29.7** | **14.5** |
| Limit | 7.1 | 2.7 ms | 8.1 | 8.1 | 14.3 |
| 50% / 90% / last machine | 7.5 / 9.0 / 10.9 | Their p99: 18 / 69 / 2,338 ms | 9.8 / 10.5 / 12.3 | 17.8 / 20.4 / 29.7 | 9.8 / 12.5 / 14.5 |
| One request, p50 / p99 | 1,794 / 5,293 | 6.5 / 90 | 7,592 / 10,259. Survivors' flushes: 8.2 / **265** | 11,836 / 22,649. Survivors' flushes: 8.8 / **387**, and 6.4 / 161 before | 2,135 / 9,471 |
| Computing: the host; its guests | 10%; 2% | 22%; 10% | 35%; 12% | 37%; 10% | 13%; 1% |
| Sending: the router and the tunnel | 7%, for 1 MB/s | 7%, for 43 MB/s | 10%, for 57 MB/s | 12%, for 53 MB/s | 8%, for 10 MB/s |
| Stolen | 3% | 8% | 5% | 3% | 2% |
| The drive is busy | 0% | 2%; a server's 75% | 4%; a server's 72% | 4% | 7% |
| Waiting | 78%, for the write limit: 1.4 PUTs and 1.9 GETs for each disk | 53%; see below | 38%, first for the read limit and then for the write limit: 3.1 PUTs and 3.1 GETs for each disk, and 2.8 GETs for its first read | 38%, for the write limit. Sandboxes and their GC sent 120,000 PUTs in the first 20 s, recovery 89,000 and checkpoints 45,000 | 76%, for the write limit |
| Why the last were last | One host, without steal. Not isolated | The last five had lost 1.6 to 3.0 cores to steal | Not isolated | All logs were recovered after 25.2 s. Of the last three recoverers, two had lost 0.9 and 2.0 cores. The rest was not isolated | The last had lost 0.9 cores |

**All 100,000 disks and 67 million blocks were verified** on new hosts after the run without sandboxes, and nothing was lost. No write waited for memory in either run. The steady load takes 3,400 PUTs/s.

**A mean steady flush** takes 8.7 ms in the host, now by its own histograms: 0.31 until its batch is sent, 7.1 until two servers have answered, and 1.3 for compression and wake-ups. Of the 7.1, a server takes an estimated 0.68 for the batch's turn and 1.3 to write and
sync, and a probe of the link takes 5.0. The batch's turn is thus **1.0 ms**; beside sandboxes it was 1.4. The 6.0 ms of the second table were a remainder, and mostly something else: a build that still had the old pacing showed 0.7 ms among 12 hosts.

**With each lost host's disks spread over all survivors,** each log was recovered once, where 42 logs had been claimed 2,558 times. Half of the hosts' disks committed within 14.7 s and 90% within 16.0. One log took 32.4 s: its recoverer had lost 3.4 of 6 cores to steal, and kept
its claim because it made progress. Such hosts also raised the survivors' p99 from 109 to 2,003 ms.

**The wakes' tail varies.** The three runs took 9.4, 10.9 and 24.5 s. In the last, 99.9% had ended after 11.1 s, and single GETs of heads were refused or held back for over 10 s. That was not isolated.
