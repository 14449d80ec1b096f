# Benchmarks of releases 0.1.0 to 0.3.0

[Benchmark commands](../docs/internals/bench.md) describes each command, and [Development store](../docs/internals/dev-store.md) the standard store, which
answers in 20 to 200 ms. The store is always `dev-store`: nothing here was measured on AWS. The machines are AMD EPYC
virtual machines, whose speeds differ. Latencies are in ms, and a range covers all runs.

Each section names the release that it was measured on, which may have been a development build of it. An older release's
figures have not been repeated since, and those of 0.1.0 are for nearly empty disks. The
[journal](benchmark-history.md) has the builds and earlier runs, and [Comparison](peers-of-0.3.0.md) has other products.

## Flushes

One host and 100 disks over NBD. Each flush follows 16 KiB of new data at 2:1, at skewed offsets. After each run the
host is killed, and the data is read back on another. There are three runs unless stated.

*Serial* is `bench flush`, and *open loop* is `bench flush --rate 50`: 5,000 flushes/s. Dollars are list prices for one
host, sustained for a month.

### An unlimited link

Release 0.3.0. The [scenarios](../docs/internals/bench.md#scenarios) `serial` and `unlimited-storm`, on aged disks of 1 GiB and from the first
second: two to four runs of 8 and 15 s, and one with log stores. The store, the host and the load shared an 8-core machine.

| [Profile](../docs/internals/dev-store.md#profiles) | Serial, mean | 5,000 flushes/s, p50 / p99 |
|---|---|---|
| `standard` | 60–62 | 101–104 / 186–192 |
| `lognormal` | 42 | 58–59 / 97–106 |
| `steady` (one serial run) | 116 | 125–126 / 139–141 |
| `s3` | 48–56 | 73–76 / 129–153 |
| `s3-correlated` | 51–55 | 73–82 / 147–266 |
| `--log zonal` | | 16.7 / 26.3 |

On `standard`, those 5,000 flushes/s take 113 PUT/s, 1.4 cores and 667 MiB, and cost $1,580, or $1,517 with log stores.

| Scenario | Measured |
|---|---|
| `sqlite-jobs --empty-disks`, with log stores; three runs on a busy 32-core machine | A wait for the disk of 2.9–3.1 s, for $1,430–1,440. Two runs on an idle one had 2.8–2.9 s |
| `large-flush-cost`, three runs on that busy machine | The flushers get 88–90 MB/s at a p50 of 137–154. The host costs $2,040–2,050, of which the log stores take $1,200 |
| `silent-partition`, three runs | p99 192–201, against 198–201 before it. The host adds 9 to 18 lanes |

### A full link

Release 0.3.0, on a link of 1 Gbit/s, and otherwise as above. A range covers two to five runs, which include those of a
slightly earlier build, and a single figure one. [Uploads](../docs/internals/uploads.md) describes the mechanisms.

| Scenario | Log | Figure | `--link kernel` | `--link proxy` |
|---|---|---|---|---|
| `storm` | Standard | p99 of the worst 5 s | 213–219 | 246–262 |
| | Zonal | p50 / p99 | 18–19 / 38–535 | 24 / 179–846 |
| `long-storm` | Standard | p50 / p99; p99 of the worst 5 s | 158–160 / 224; 271–283 | 157 / 229; 267 |
| `bulk-neighbours` | Standard | Small guests' p99 | 132–144 | 156–165 |
| | Zonal | | 23–26 | 25–28 |
| | Standard; zonal | Share of the link in use | 96–97% | 90–91%; 86–87% |
| `flushing-neighbours` | Standard | Small guests' p99 | 144–154 | 155–172 |
| | Zonal | | 22–25 | 21 |
| | Standard | The neighbours' p99 | 347–359 | 406–1,827 |
| | Zonal | | 263–323 | 326–334 |

In an overload of 20 s, with `--link kernel` and three runs each:

| Scenario | p50 meanwhile | Light guests' p99: before; meanwhile | Afterwards: guests' own backlog; usual latency |
|---|---|---|---|
| `halved-link` | 162–169 | 213–217; 214–224 | None; after 0–4 s |
| `halved-link-zonal` | 19–21 | 21–23; 33–41 | None; at once |
| `throttling` | 547–574 | 211–214; 350–385 | 8 s; after 6–8 s |
| `burst` | 3,114–4,618 | 208–214; 365–441 | 108 s; after 108 s (one run of the earlier build) |

The busiest disk has a fifth of the load and at most 256 flushes in flight, so it gains only slowly on a backlog. The zonal
storm fills 78% of the link. On 650 Mbit/s its busiest disks use the main bucket, which takes 15 s to settle and then gives a
p50 of 24 and a p99 of 240 (one run of an earlier build). These figures predate the
[larger share of compaction that lags](../docs/internals/uploads.md#when-compaction-lags), which slows the flushes of a long storm.

#### Between machines

Ten hosts of 6 cores, each with its own `dev-store` on another machine, behind a kernel-shaped link of 1 Gbit/s. Beforehand,
the paths had round trips of 1.2 to 2.2 ms and carried 1.1 to 3 Gbit/s, but they vary threefold within minutes. Cells give
the range over the hosts, and the median, of one run each. The [journal](ten-hosts.md) has each host's figures.

| Scenario | Log | Figure | Measured | Share of 1 Gbit/s in use |
|---|---|---|---|---|
| `long-storm` | Standard | p99 | 222–443 (279) | 60–85% (66%) |
| | | p99 of the worst 5 s | 335–1,100 (542) | |
| `storm` | Zonal | p99 | 33–6,367 (121) | 65–78% (78%) |
| `bulk-neighbours` | Standard | Small guests' p99, on eight hosts | 134–162 (147) | 79–97% (92%) |
| | Zonal | The same, on nine | 25–270 (31) | 74–97% (96%) |

The other runs of `bulk-neighbours` exceeded a time limit of 95 s, which includes the read-back. The zonal storm needs 78%
of the link. The three hosts that uploaded less had a backlog of seconds, and those with the fastest paths a p99 of 33–41.

### Aged disks

Release 0.3.0, on the default [image](../docs/internals/bench.md#aged-disks) of 100 disks of 100 GiB, with `--host-arg=--cache-size=2G` and
`--duration 25s`. Up to 15 benchmarks ran at once on a dedicated 32-core machine, three times. Flush loads write within 1 GiB
of each disk, and runs this short miss rare background work, such as the merge of a whole index.

| Load | Figure | Aged disks | Empty disks |
|---|---|---|---|
| Serial | Mean | 61.7–62.5 | 60.9–62.8 |
| | p50 / p99 | 53–57 / 144–150 | 54–57 / 126–146 |
| Open loop | p50 / p99 | 100–101 / 182–187 | 99 / 185–186 |
| | Peak RSS, MiB | 1,031–1,063 | 651–660 |
| `bench jobs --trace sqlite-wal` | Mean wait for the disk, s | 14.1–14.2 | 13.8–14.3 |
| `bench wake --case first-read` | p50 / p99 | 229–267 / 402–410 | 162–177 / 279–295 |
| `bench flush --disks 1000 --rate 5 --warm-up 30s --duration 35s` | PUT/s; p99 | | 117; 204–206 |

With release 0.2.0 and `--real-blocks`, the serial mean on aged disks was 58–59, and the open loop had 78–79 / 142–150.

### Recorded jobs

The six jobs of `bench jobs` shared the 100 disks, in the runs under [Aged disks](#aged-disks).

| Job | `sqlite-wal` | `sqlite-rollback` | `git-fsync` | `dpkg` | `pip` | `git`, with four flushes |
|---|---|---|---|---|---|---|
| Wait for the disk, s | 13.6–14.2 | 13.3–13.7 | 16.2–16.7 | 6.6–6.8 | 5.2–5.4 | 0.36–0.37 |

### Log stores

Release 0.2.0, which wrote two copies of each flush instead of three. `bench flush` and `bench jobs` with `--log-stores 3`, on aged disks of 30 GiB, for 45 s. The main bucket is the
standard store. Seven to eleven benchmarks ran at once on 32 cores. The first column is the same build without
[log stores](../docs/log-stores.md). Dollars include bytes.

| | Standard store | `zonal` | `zonal-slow` |
|---|---|---|---|
| Serial flush, one disk, mean | 57.5–58.7 | 9.2–9.4 | 18.3–18.8 |
| Serial flush, 100 disks, mean | 61–63 | 16.1–17.0 | 23.4–24.8 |
| 5,000 flushes/s, p50 | 98–102 | 15.8–16.2 | 25.1–26.5 |
| p99 | 184–190 | 25.3–26.4 | 39–55 |
| p99.9 | 207–213 | 38–41 | 59–86 |
| Cost | $1,530 | $1,547 | $1,544–1,550 |
| `sqlite-wal` on 100 disks, wait for the disk | 13.8–15.1 s | 3.3 s | 4.9–5.7 s |
| 20 flushes/s, cost | $996–1,024 | $256–268 | $262–270 |

At 5,000 flushes/s on `zonal`:

| Option | p50 | p99 | Maximum | Cost |
|---|---|---|---|---|
| `--real-blocks` | 14.0–14.3 | 23.3–23.9 | 42–44 | $1,348 |
| `--lost-zones 1` | 16.1–16.4 | 26.7–28.1 | 72–87 | $1,647 |
| `--lost-zones 2` | 19–21 | 184–189 | 230–285 | $1,633 |

### Large flushes

Release 0.3.0. Mean time of an occasional flush with its writes, on 32 cores, idle or at a load average of 60 to 90. The sizes
are `flush-sizes --duration=30s --large-flush-size=SIZES`, where each mean is of about seven flushes. Above 32 MiB, a flush
waits for packs and then for its record.

| Size, MiB | 4 | 8 | 12 | 16 | 20 | 32 |
|---|---|---|---|---|---|---|
| Idle machine | 85–109 | 123–127 | 126–166 | 174–206 | 199–260 | 305–377 |
| Busy machine | 78–112 | 149–169 | 142–173 | 202–203 | 221–252 | 333–358 |

| `large-flush`: 16 MiB once a second | Mean | Median | Slowest |
|---|---|---|---|
| Standard log, idle machine | 185–289 | 169–288 | 276–380 |
| Busy machine | 214–219 | 196–215 | 310–328 |
| Log stores, idle machine | 64–91 | 56–63 | 211–372 |
| Busy machine | 80–88 | 70–76 | 169–442 |

With log stores, a few such flushes take as long as on the main bucket. The idle machine ran an earlier build, in which one
slow PUT could send the next large flushes to packs.

### Density

Release 0.3.0, on the same machines. CPU time depends on what else the machine runs.

| [Scenario](../docs/internals/bench.md#scenarios) | Machine | Flushes/s | p99 | Host CPU | Peak RSS, GiB |
|---|---|---|---|---|---|
| `unlimited-storm` | Idle but for four other scenarios | 5,000 | 191–195 | 204–232 µs per flush | 0.7 |
| | Busy | 5,000 | 192–196 | 188–240 µs per flush | 0.7 |
| `peak-rate` | Idle | 49,300–49,400 | 306–419 | 7.5–7.9 cores | 2.4 |
| `peak-rate --duration=15s` | Busy | 49,100–49,300 | 350–480 | 5.3–5.6 cores | 2.3–2.4 |

With many busy disks, [checkpoints](../docs/performance.md#sizing) exceed the PUT budget: `peak-rate` sends 1,030–1,110 PUT/s. At 5,000
flushes/s, in `many-disks --warm-up=25s --duration=30s` on the busy machine:

| Disks | PUT/s | p50 / p99 | Host cores | Peak RSS, MiB |
|---|---|---|---|---|
| 1,000 (`--disks=1000 --rate=5 --disk-skew=0 --working-set=1G`) | 116–117 | 103–106 / 204–209 | 1.1–1.4 | 1,473–1,482 |
| 3,000 | 188–189 | 102–105 / 201–212 | 1.3–1.5 | 1,690–1,702 |

In one run each of an earlier build, on empty disks, one other host took those over in 8.5 and 17.9 s, and read 1.2 and 1.1 GB.

A host that is short of CPU falls behind and then catches up. Confined to two cores with 3,000 disks, it had its usual p99
again 15 s after a burst of 20,000 flushes/s for 10 s (one run).

### Cost

S3 Standard's requests with the default `--put-budget` of 112. The first five rows are of release 0.2.0
on aged disks, and the others are of release 0.1.0.

| Load | PUT/s | PUTs per flush | GETs per flush | KiB uploaded per flush | $/month |
|---|---|---|---|---|---|
| Serial | 112 | 0.069–0.070 | 0.009 | 58–59 | 1,500 |
| Serial, `--real-blocks` | 112 | 0.065–0.066 | 0.008 | 17 | 1,500 |
| Open loop | 112 | 0.022 | under 0.001 | 40 | 1,470 |
| Open loop, `--real-blocks` | 112 | 0.022 | 0.003 | 14–15 | 1,500 |
| `sqlite-wal` | 112 | 0.085–0.095 | 0.02 | 55–56 | 1,510 |
| Recorded jobs | 114 | 0.13 | 0–0.06 | 64 | 1,570 |
| Serial, one disk | 68–69 | 4.0 | 0 | 39 | 900 |
| 20 flushes/s in all (`--rate 0.2`), mean 56–59 | 67–76 | 3.7 | 0 | 56 | 970 |
| The same with `--flush-hedge-count=1`, mean 91–96 | 27 | 1.3 | 0 | 29 | 390 |
| Idle | 1 | | | | 13 |

To watch its peers, a host of 0.3.0 also sends 6 GET/s and 0.25 LIST/s, for about $10 a month.

### Under stress

Release 0.1.0. The open loop, on idle 8-core machines, where it has a p99 of 181–189 by itself. Most rows have six runs,
and no flush failed.

| Condition | p99 |
|---|---|
| A stream of empty flushes (`--disks 1 --empty-fraction 1`) | 0.16–0.31, at a mean of 0.09–0.10 |
| `--disk-skew 0.8`, then with `--bulk-rate 300M` | 179–187, then 185–192 |
| 57 writes/s (`--partitions 1 --write-rate 57 --duration 300s --no-verify`) | 346–379 |
| `--error-rate 0.05` | 186–193, at 116–117 PUT/s with retries |

In a five-minute store outage (`bench takeover --scenario outage`, one run), RSS stayed at 1,445 MiB and
peaked at 1,653 MiB afterwards, nobody was sealed, and every guest resumed within 1.4 s.

## Takeover

Release 0.3.0. [`bench takeover`](../docs/internals/bench.md#bench-takeover) on 100 aged disks of 30 GiB after 15 s at 5,000 flushes/s, with one
standby host and an unlimited link. Three runs on 32 cores, with up to four scenarios at once. Times are those of the
slowest disk, in seconds.

| All 100 disks are readable after | Standard store | `--log-stores 3` | And `--lose-zone` |
|---|---|---|---|
| `--scenario kill`: they are woken by force | 1.7–1.9 | 1.7 | 6.3–6.5 |
| `detect`: the same without `--force` | 3.7–4.5 | 3.8–4.0 | 8.3–8.8 |

A zone that does not answer costs the [wait of 5 s](../docs/log-stores.md#failures).

| One disk is forced off a host | That disk is readable after | Longest stall of another disk |
|---|---|---|
| `pause`: the host is stopped until then | 1.5–1.6 | 2.5–2.7, the pause included |
| `partition`: the host is cut off from the store until then | 1.4–1.6 | 2.6, the partition included |
| `unreachable`: the host runs, but its API does not answer (release 0.1.0, empty disks) | 1.5–1.8 | 0.8–0.9 |

With everything on one 8-core machine and disks of 7 GiB, those two stalls are 3.1 s. `kill` there takes 2.1–2.3 s with
`--real-blocks --warm-up 35s`, and 2.6–2.8 s with `--hosts 3` (two runs), since sharing the work adds two round trips.

No live host was taken over in an hour of `bench flush --hosts 4 --disks 40 --rate 5 --write-size 4K --working-set 8M
--partitions 1 --write-rate 80 --error-rate 0.05`, on two cores that it shared with 16 busy loops. That store is too small for the load:
flush p99 was 37 s, and it held 10 GiB at the end.

## Upgrade

Release 0.3.0. `bench upgrade`, on a 32-core machine that other work overloaded. Each figure is the slowest request of
any kind, over the disks of one run; the median is that of each disk's slowest write or flush.

| 100 disks on NBD and the standard store, except as stated | Median disk | Slowest request |
|---|---|---|
| Three runs | 252–271 | 390, 413, 423 |
| `--protocol vhost-user-blk` | 262 | 460 |
| `--profile s3` | 228 | 399 |
| `--disks 500` | 478 | 835 |
| `--write-blocks 256` | 716 | 1,650 |

On an idle 8-core machine, the slowest requests of three runs were 356–401 on NBD, 391–438 on vhost-user-blk, and 380–416
with `--log-stores 3` on aged disks of 4 GiB.

The whole upgrade takes about 5 s with 100 disks, and 12 s with 500. Files were not timed.

## Fleet

Release 0.3.0, in the [scenarios](../docs/internals/bench.md#a-whole-fleet) of `scripts/fleet`. 30 hosts on 6-core virtual machines, each with its
load generators and a `dev-store` router, and 30 store shards on 3-core machines. Their processors differ by up to 2x, and
their network is a tunnel that uses them. Round trips took 1.5–3.6 ms. With all transferring at once, a host had 300–467 MB/s
up, and 226–358 down (median 270).

The store has 40,000 disks and 1.7 million dead objects, which GC deletes throughout. 3,000 aged disks of 30 GiB are awake, and flush
real blocks 150,000 times a second. Figures are from one run unless stated, and count from the first second. Every run was
verified on other hosts, and lost nothing. The [journal](aged-fleet.md) has the builds and profiles.

| Log | PUT/s | p50 / p99 | Upload of a host | Its CPU and RSS |
|---|---|---|---|---|
| Standard, two runs | 3,375–3,384 | 85–86 / 160–240; after 10 s, 156–166 | 75 MB/s | 1.6 cores, 1.1 GiB |
| Zonal | 509, and 10,007 to log stores | 16.6 / 37; after 4 s, 33 | 33 MB/s | 1.7 cores, 1.0 GiB |

| Event | Measured | The other disks' flush p99 |
|---|---|---|
| A host falls silent; all its disks are readable, with `--force` (three times) | 3.8–4.1 s; zonal 3.9–4.1 s | 159, as before; zonal 46, from 40 |
| The same without force | 5.7–5.9 s; zonal 5.7–6.6 s | |
| A host's machine is destroyed; from the forced wakes | 3.7 s | 161, from 160 |
| Ten hosts and one zone are lost together | 9.3–11.3 s | 1,451 for 10 s, then 39 |
| 2,000 disks start `node-build` on 20 idle hosts, with 1,000 awake on the other ten | 16–31 s by host, median 20; the links need 16 | 156, as before |
| 2,010 disks start it on the 30 busy hosts | 20–48 s, median 30; the links need 11 | 280, from 162 |
| A rolling restart from 0.1.0, on disks of 8 GiB that it aged | No error. A host's slowest flush took 5.7–9.0 s | |

Processors limit the cold starts: 4.4 to 5.2 of a machine's six were busy. After a scenario with cold starts or shaped
links, the next one's p99 was 600–700 for its first 4 to 20 s, for a cause that seems to lie in the machines. That
affected the second standard run and the lost zone.

| Overload for 20 s | p50 / p99 | Slowest flush | p99 is normal again after |
|---|---|---|---|
| One shard's link carries half of its share | 87 / 482 | 12 s | 0 s |
| One shard is stopped 90% of the time | 98 / 523 | 1.7 s | 2 s |
| The store allows a quarter of the writes | 209 / 1,943 | 18 s | 4 s |
| That limit and the slow shard, with every link at half of its load | 3,955 / 13,455 | 18 s | 6 s |

### An hour of jobs

12 hosts of 2 cores and 9 shards, with links of 272–385 MB/s up, on an earlier build. Among 40,000 disks, 1,200 aged ones ran
56,000 jobs, with 19,600 sleeps and wakes, 19,400 snapshots and 9,700 forks, each of which woke on another host.

| | Measured |
|---|---|
| Mean job time, against one host alone | +10% to +13%; +21% for the short `git` job |
| The same for 4 minutes with forks on their parent's host, as on the host alone | −4% to −1% |
| Flush p50 / p99 in each 10 minutes | 59–60 / 224–233; alone, 57 / 149 |
| Mean RSS of a host at 20, 40 and 60 minutes | 1,186, 1,157 and 1,143 MiB |
| The bucket at those times | 52, 58 and 59 GB; 225, 235 and 242 thousand objects |

### More hosts, and one partition

Release 0.1.0, on nearly empty disks. From 30 to 300 hosts with 10 disks each, a host's 20–21 PUT/s and peak RSS of 42–51 MiB
did not grow, and its GETs fell from 17 to 3 a second. On one partition, 30 hosts carried 150,000 flushes/s of 16 KiB with
1,790 PUT/s, at a p99 of 302.

## Reads and wake

On idle 8-core machines that ran the store, the hosts and the load generator, against the standard store, with every
read verified.

### Cold starts

Release 0.1.0, whose `--read-around-size` was 16M. `wakedisk bench wake --case cold-start`: seconds waiting on the disk, on
an empty cache, without think time, as the mean and the worst of three runs. The disk holds a 3.2 GiB file system. *Aged*
here is `--condition aged`, 25,000 overwrites, and not the image of full disks.

| Held-out trace | `git-test` | `python-plot` | `node-build` | `native-build` |
|---|---|---|---|---|
| Dependent reads, MiB | 1,465, 41 | 1,444, 58 | 2,194, 88 | 2,337, 118 |
| Seen | 0.41 / 0.48 | 0.35 / 0.40 | 0.52 / 0.55 | 0.53 / 0.54 |
| Seen, after a crash | 0.56 / 0.61 | 0.42 / 0.55 | 0.62 / 0.65 | 0.74 / 0.89 |
| Seen, aged disk | 0.60 / 0.64 | 0.66 / 0.73 | 0.65 / 0.69 | 0.80 / 0.89 |
| Seen, data ten times the cache | 0.46 / 0.66 | 0.48 / 0.49 | 0.54 / 0.64 | 0.61 / 0.66 |
| Share that the previous start read | 32% | 41% | 15% | 11% |
| Unseen | 2.5 / 2.7 | 1.5 / 1.7 | 2.5 / 2.7 | 3.6 / 3.7 |
| Unseen, after a crash | 2.4 / 2.5 | 1.7 / 1.8 | 2.6 / 2.7 | 3.7 / 3.9 |
| Unseen, aged disk | 2.0 / 2.2 | 1.8 / 1.9 | 2.5 / 2.7 | 3.5 / 3.7 |
| Unseen, data ten times the cache | 3.0 / 3.2 | 2.6 / 2.7 | 3.3 / 3.3 | 4.9 / 4.96 |

On another machine, the last cell's start took 5.1–5.6 s. The crash comes 20 s after the
previous start, and the takeover is not counted. A crash within a second of a start loses that start's history:
`python-import` then waits 3.0 s instead of 0.6 s.

| Per wake, mean of those traces | GETs, hedges included | MiB fetched |
|---|---|---|
| Seen; on an aged disk | 158; 286 | 56; 135 |
| Unseen; on an aged disk | 615; 1,258 | 464; 627 |
| `python-import`, seen, 100 disks at once (`--disks 100 --fill reads`, one run) | 23 | 28 |

Those 100 starts took up to 3.7 s. A history occupies 7 to 9 KiB and costs one PUT in a sleep that has no other changes,
or two for a checkpoint of its own. Making `python-import`'s history contiguous stores 13 MiB again, once, and takes its
wake from 139 GETs to 76 and from 0.57 s to 0.40 s (`--sleep-after 12s`).

While four unseen starts ran on a host with the open-loop flush load, flush p99 was 203, 185 and 207 ms, against
178, 188 and 186 before them ([method](prefetch-isolation.md#method)).

Release 0.3.0, on a disk without any history (`--previous none --condition clean`), three runs:

| Held-out trace | `git-test` | `python-plot` | `node-build` | `native-build` |
|---|---|---|---|---|
| Wait, s | 1.7–2.1 | 1.9–2.2 | 2.1–2.5 | 2.2–2.4 |

A start fetches 930 MiB in 940 GETs on average, of which the guest reads 76 MiB after decompression. With
`--link-rate 1Gbit`, `python-plot` waits 5.8 s and fetches 650 MiB (two runs).

In three alternating runs of the [comparison](peers-of-0.3.0.md#running-it)'s `cold-start`, `python-plot` took 2.2–2.4 s and 890 MiB
once the disk was open, and s3backer 3.9–4.1 s and 540 MiB. From the launch of the process, they took 3.6–3.8 and 4.2–4.6 s.

### Storms

Release 0.3.0. `wakedisk bench wake --case storm --trace node-build --previous same --link-rate 3Gbit --aged DIR`, on aged
disks of 10 GiB, beside 5,000 flushes/s. Unrelated disks have `--fill reads --host-arg=--cache-size=20G`, and the link
needs 22 s for them.

| 200 cold starts | Runs | Slowest start, s | Other disks' flush p99 before, ms | During |
|---|---|---|---|---|
| `--forks` | 6 | 5.3–9.5 | 181–204 | 201–226 |
| Unrelated disks | 6 | 26–30; once 44 | 170–193 | 207–234 |
| The same with `--takeover` | 3 | 25–27 | 178–187 | 205–212 |

The run of 44 s was on a machine that had become a third slower. Prefetch [yields the CPU](../docs/internals/reads.md#prefetch-and-flushes)
to flushes, so the starts take the whole loss.

On eight hosts, a burst of 200 `wake --on auto` gave each host 23 to 27 disks. Five forks of an awake disk all went to its
host, and of 200 forks, 29 or 30 (three runs each).

### Sleep and memory

`wakedisk bench wake --case sleep,idle-memory`, in the runs under [Aged disks](#aged-disks).

| | Measured |
|---|---|
| Sleep after 50 small commits, p50 / slowest | 214–241 / 359–382 |
| Resident MiB per idle disk, 50 disks | 4.4–4.5 |

### Throughput

Release 0.3.0. `wakedisk bench io --size 2G --rounds 1 --host-arg=--cache-size=2G`: one disk over NBD, data at 2:1, three runs
on an otherwise idle 32-core machine.

| | Aged disk | Empty disk |
|---|---|---|
| Sequential write and flush, MB/s | 997–1,419 | 1,299–1,362 |
| Cold sequential read of that data, MB/s | 1,569–1,714 | 1,620–1,635 |
| Warm 4 KiB reads, depth 1, thousands/s | 11–14 | 11–13 |
| Warm 4 KiB reads, depth 32 | 125–139 | 124–136 |
| Unflushed 4 KiB writes, depth 1 | 13–15 | 13–14 |
| Unflushed 4 KiB writes, depth 32 | 104–108 | 96–102 |

Discard a new machine's first run, in which first-touch page faults slow the writes.

### Index costs of aged disks

[`bench index`](../docs/internals/bench.md#bench-index) in the runs under [Aged disks](#aged-disks), and on one disk of 10 GiB at 2:1. Every
read was verified.

| Load | Figure | 100 GiB | 10 GiB at 2:1 |
|---|---|---|---|
| `cached-read`, 20 s on 30 GiB disks and a busy machine | p50 / p99; slowest; RSS | 0.44–0.53 / 0.8–4.9; 9.3, so none waited for a GET; 514–565 MiB | |
| `scattered-write`, 45 s | Bytes per write, in packs and in all; drain | 75 and 410–416; 702–718 | |
| `sequential-read` | GETs for the first GiB (400 to 700 before ageing) | 1,318–1,451 | 977–1,002 |
| `fsck` | GETs; seconds | 6,821; 12–13 | 2,273; 7 |

In one run each on a busy machine, 4 million scattered overwrites of 100 GiB uploaded 175 bytes each, with merges and
[defragmentation](../docs/lifecycle.md#defragmentation), and 20 GiB of them without a flush took 708 MiB of RSS.

## Lifecycle

Unless stated, on idle 8-core machines that ran the store, the hosts and the load generator, against the standard store.
`fsck` and the history checker found nothing in any run of release 0.1.0.

### Collecting a backlog

Release 0.1.0. `wakedisk bench gc --hosts 4 --rate 50 --host-arg=--cache-size=500M`: 2 million dead objects on 40,000 disks,
at a limit of 6,000 operations/s, beside 5,000 flushes/s, 8 forks and wakes per second, and two host kills. One run, in
which the store throttled no request.

| | Measured |
|---|---|
| Dead objects per second, as a share of the limit | 82.2%, for 406 s |
| Flush p99 before, with and after GC, ms | 147, 143, 141 |
| Peak RSS of a host before, with and after GC, MiB | 354, 543, 353 |

With release 0.3.0, a host that carries 5,000 flushes/s on a thirtieth of one partition deletes 11–12 dead objects per
second besides its log, at a flush p99 of 259–266 ms (four runs):

```sh
wakedisk bench wake --case storm --trace node-build --previous same --forks --fill reads --disks 50 --aged DIR \
    --partitions 1 --write-rate 117 --dead-objects 10000 --baseline 120s --host-arg=--gc-interval=3s --host-arg=--cache-size=2G
```

### Keeping pace with overwrites

Release 0.1.0. `wakedisk bench compaction --rate 50 --host-arg=--cache-size=1G`: one host, 100 disks, 5,000 flushes/s of
16 KiB. Figures are from the second half of one run each.

| Load | Live at the end | Stored per live byte, mean and worst | Write amplification |
|---|---|---|---|
| `--duration 8m --working-set 256M` | 5.4 GiB | 1.26, 1.28 | 2.20 |
| One disk at 50 MiB/s (`--disks 1 --rate 800 --write-size 64K --working-set 2G --block-skew 0.5 --duration 2m`) | 0.9 GiB | 1.42, 1.53 | 2.31 |

In the second row, one checkpoint replaces up to a quarter of the live data. Amplification rises while the working set
fills. The first row has a flush p50 of 100 ms and p99 of 188 ms at 112 PUT/s and 5.6 LIST/s, on 1.3 cores and at most
901 MiB. The ratio counts packs only: with the commit log, which depends on the write rate and not on the disks' size, the
bucket holds 10.2 GiB.

### Listing

Release 0.3.0, without full optimization. 40,000 disks, 300 of them awake, in three runs on a busy 32-core machine.

| `GET /v1/disks` | Host | Median page | Slowest page | All pages |
|---|---|---|---|---|
| No filter | newly started | 586–619 ms | 788 ms | 23–25 s |
| No filter | has listed before | 222–235 ms | 384 ms | 9 s |
| `host=` | newly started | 595–617 ms | 757 ms | 24 s |
| `host=` or `label=` | has listed before | 363–385 ms | 472 ms | 6–7 s |
| `prefix=`, 100 matches | newly started | 347–414 ms | 414 ms | one page |

### Many snapshots

Release 0.3.0, in one run on a busy machine. A snapshot of an awake 1 GiB disk with four new blocks takes 251 ms and uploads
3.6 KB among the first 64, and 252 ms and 4.3 KB among the last 64 of 10,000. The snapshots between those had no writes. A new
host then lists them in 1.1 s, and wakes the disk in 0.15 s. With writes before every snapshot, release 0.2.0 took 104 s and
10,000 GETs for `gc`, and 160 s and 40,000 GETs for `fsck`.

### Space

Release 0.3.0. All bytes in the bucket per needed byte, sampled every second, where a needed 4 KiB block has 2 KiB of random
data. Overwrites are uniformly random 4 KiB blocks over NBD. One host with default settings and a 64 MiB cache, the standard
store, one run each on a busy machine. Afterwards the disk, or five of the 1,000 forks, was read back and compared.

| Load | Data | After 40 to 60 s without writes | Peak |
|---|---|---|---|
| Overwrite 6%, snapshot, and delete the previous snapshot, every 1.2 s; 100 times | 256 MiB | 1.18 | 3.1 |
| The same every 3.6 s; 30 times | 10 GiB | 1.47 | 2.6 |
| A chain of 200 forks with purged parents, each overwriting everything and living 0.7 s (store latency 2 ms) | 4 MiB | 1.02 | 10 |
| A chain of 12, each overwriting 25% and living 17 s | 256 MiB | 1.26 | 2.5 |
| A chain of 20, each overwriting 1% and living 17 s | 10 GiB | 1.06 | 1.14 |
| 1,000 forks of a purged base, each overwriting 0.1% (store latency 2 ms) | 256 MiB | 1.01 | 1.7 |
| The same, each overwriting 0.01% | 10 GiB | 1.01 | 1.09 |

At a peak, the excess is the copies of a compaction and up to about 40 s of the disk's writes. A chain whose forks overwrite
scattered blocks and live for under about 10 s is compacted only once one lives longer.

### Snapshots and forks

Before the [faster forks](../docs/benchmarks.md#jobs-that-users-wait-for) of 0.5.0: `wakedisk bench fork` on an aged disk of 10 GiB at 2:1, in the runs under [Aged disks](#aged-disks).

| | p50, ms | p99, ms |
|---|---|---|
| Snapshot, asleep | 151–180 | 312–318 |
| Snapshot, awake with 1 MiB unflushed | 231–261 | 375–439 |
| Restore | 119–156 | 260–275 |
| Each of 1,000 forks that one host is asked for at once | 706–750 | 960–1,009 |

One fork at a time takes 348 ms, as the mean of 100.
