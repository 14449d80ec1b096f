# Runs behind the benchmark figures

`docs/benchmarks.md` gives one figure for each measurement. This file keeps their targets, the commits that they come from,
the earlier and repeated runs, and what went wrong in them. Latencies are in ms, and bold figures missed their target.

## Aged disks: 0.1.0 against 0.2.0

Hosts of `f96b031` (0.1.0) and `550a39a` alternated three times on a dedicated 32-core machine, under the load generator
and store of `550a39a`, by the [documented method](benchmarks-before-0.5.0.md#aged-disks). Each build had its own image, with
51.7 and 31.5 MiB per fork. A run's twelve concurrent benchmarks used 15 to 20 cores on average. The flush loads of
`550a39a` were read back; those of `f96b031` ran with `--no-verify` to save time. Disks are aged unless named empty.

| Figure | Target | `f96b031` | `550a39a` |
|---|---|---|---|
| Serial mean, empty | 60 | 61.9–64.3 | **60.1–62.3** |
| Serial mean | 60 | 62.3–63.5 | **61.3–62.9** |
| Serial mean, real blocks | 56 | 60.1–63.2 | **57.7–58.9** |
| Open loop p50 / p99, empty | 110 / 200 | 99–101 / 185–188 | 99–100 / 188–190 |
| Open loop p50 / p99 | 110 / 200 | 101–102 / 187–192 | 98–99 / 186–188 |
| Open loop cores; peak RSS in MiB, empty | 2; 2,048 | 1.1–1.2; 778–834 | 1.1–1.2; 876–923 |
| Open loop cores; peak RSS in MiB | 2; 2,048 | 2.8–3.0; 1,771–1,843 | 1.1–1.2; 1,199–1,256 |
| Open loop p50 / p99, real blocks | 78 / 140 | 88–89 / 156–160 | 77.7–**78.9** / **142–150** |
| Its KiB uploaded per flush | | 33 | 14–15 |
| Open loop p99 on 1 Gbit/s, each run | 230 | 1,393, 1,370, 405 | 217, **231**, 219 |
| `sqlite-wal` wait in s, empty | | 14.5–14.9 | 14.1–14.2 |
| `sqlite-wal` wait in s | Empty + 10% | 14.4–14.9 | 14.0–14.4 |
| One disk on `steady`: PUTs per flush; mean | 1.2 PUTs | 4.11; 106–107 | 1.12; 111–112 |
| One disk on `s3`: PUTs per flush; mean | 2.2 PUTs | 2.58–2.61; 23.0–23.3 | 2.03; 24.4–24.8 |
| First read p50 / p99, empty | 300 / 600 | 159–180 / 278–312 | 149–166 / 253–282 |
| First read p50 / p99 | 300 / 600 | 268–286 / 385–440 | 250–262 / 381–415 |

- Ageing did not slow the flushes of `f96b031` under these loads, which write within 1 GiB of each disk. It cost CPU
  time and memory. [index.md](index.md) covers writes scattered over the whole disk.
- Two figures regressed: with fewer copies, one serial disk is 5 to 6% slower on `steady` and `s3`, and the open loop on
  empty disks takes about 100 MiB more.
- In the run with 231, the virtual CPUs waited 53 s for the hypervisor, against 3 to 11 s in the other five.
- `91a18e4`, with a checkpoint for every flush, had these figures on empty disks in earlier runs: a serial mean of 221–223,
  346–349 / 617–627 in the open loop at 893 PUT/s, and 45.7–46.1 s for `sqlite-wal`.

## Fleet

[fleet.md](fleet.md) has the changes that these runs led to.

Figures are of commits `54ce7eb` and `d02435d`, one run each unless a row lists more. Rows marked † are of `38fa19b` on
6-core hosts.

| Scenario | Target | Measured |
|---|---|---|
| 3,000 disks, 150,000 flushes/s open loop for 30 s | 3,500 PUT/s, p50 110, p99 200 | 3,367 and 3,371 PUT/s; p50 / p99 107 / 194 and 110 / **218** |
| 3,000 serial guests, on 4-core hosts (release `7e67ba8`) | | 40,069 flushes/s, 3,142 PUT/s, mean 75, p99 153 |
| Recorded jobs, `--disk-skew 0.5` | Within 10% of one host alone | −6% to −3%, by trace; 3,344 PUT/s |
| Recorded jobs on all 3,000 disks at once (†) | The same | −3% to +5%; 3,677 PUT/s |
| The open loop on one partition for 2 minutes | All carried, p99 400 | All carried at 1,790 PUT/s; p99 302, and 618 in the worst 2 s |
| A host killed at peak; `wake --force` of its 100 disks on a busy host (29 hosts) | 5 s | 3.6 s |
| The other hosts' p99, before and in the next 10 s | Up 10% | 198, then 205; in another run 215, then **293** |
| The host's machine destroyed instead; or `wake --force --on auto` (†) | 5 s | 4.3 s; 4.1 s |
| 20 hosts killed; 2,000 disks start `node-build` on 20 idle hosts | 30 s | 27.7 and 28.6 s |
| The other 1,000 disks' p99, before and meanwhile | Up 25% | 203, then 193; 211, then 195 |
| The same starts on the 10 busy survivors, `--cache-size=20G` | 52 s, which is 1.5x the network's limit | 46–**91 s** by survivor, median **55** |
| The same with the default 10G, which is less than their disks need | 52 s | 52–**107 s**, median **66** |
| The survivors' p99, before and in the next 76–80 s | Up 25% | 198, then **380**; with 10G, 193, then **315** |
| 30, then 300 hosts, each with 10 disks and 5 flushes/s (†) | No more per host | 21.3, then 20.4 PUT/s; 17.1, then 3.2 GET/s |
| Peak RSS of those hosts (†) | No more per host | 45–50, then 42–51 MiB |

- Flush loads were read back on another host, a lost host's disks were checked against its acknowledged flushes, and
  every read of a cold start was verified.
- The 218 and the 293 each come with one slow host, whose p99 was 374 and 540 while the median host's was 195 and 192.
  On other machines, with five such hosts, the open loop had **113 / 216**; a takeover there took the others' p99 from 209
  to **230**. The run with 293 has no takeover time, and its lost disks were not read back.
- Takeover times count from the wake request; noticing the failure took another 0.1–1.0 s.
- A takeover needs about eight peers to meet its target on this network. Among ten hosts it took 3.7–4.2 s (six runs), and
  the p99 of the busy host that took over was 196–**253**. An idle host without peers took **5.0 and 5.6 s**. Both were
  measured shortly before `38fa19b`.
- Starts that took over 81 s ended with the store's limits lifted.

## Density at `7e67ba8`

1,000 disks on one 32-core host, with `--put-budget=600 --lane-count=128`. These were not repeated on later commits.

| Flushes/s | `--put-budget` | p50 | p99 | PUT/s | Host cores | Peak RSS, GiB |
|---|---|---|---|---|---|---|
| 100,000 (release `7e67ba8`, two runs) | 600 | 281–286 | 410–431 | 504–520 | 13.1–13.5 | 9.6–10.5 |
| 125,000 (`7e67ba8`, one run) | 600 | 367 | 875 | 514 | 14.9 | 11.6 |

Offered more, `7e67ba8` carried 142,000–146,000 flushes/s with a growing queue; the store and the generator ran late too.

## Compaction for 30 minutes

| Load | Live at the end | Stored per live byte, mean and worst | Write amplification |
|---|---|---|---|
| 30 minutes (release `7e67ba8`, on a shared 32-core machine) | 20.2 GiB | 1.22, 1.23 | 2.33 |

Amplification was still rising at the end (2.36 in the last 90 s), as the working set filled.

## Single runs

- A new machine's first run pays for first-touch page faults: there, `7e67ba8` wrote **650–940** MB/s sequentially.
- With 3 GiB of dense data, the first read after a wake took 217 ms at p50 and 381 ms at p99.
- The unseen `native-build` start with data ten times the cache took 4.9 s on one machine, and **5.1–5.6 s** on another,
  with its wake of 0.15 s.

## Targets of 0.1.0 and 0.2.0

The tables above have those of aged disks and the fleet. The figures are the manual's for that release.

| Release | Figure | Target | Measured |
|---|---|---|---|
| 0.2.0 | Zonal serial mean: one disk; 100 disks | 9; 13 | **9.2–9.4**; **16.1–17.0** |
| | Zonal open loop: p50 / p99 / p99.9 | 16 / 25 / 60 | 15.8–**16.2** / **25.3–26.4** / 38–41 |
| | Its maximum with a lost zone | 100 | 72–87 |
| | Zonal cost: open loop; 20 flushes/s | $1,500; $250 | **$1,547**; **$256–268** |
| | Zonal `sqlite-wal` wait | 2.4 s | **3.3 s** |
| | PUT/s | 115 | 112; **116–117** for 0.1.0 with `--error-rate 0.05` |
| | Serial p99 | 165 | 131–136 |
| 0.1.0 | Empty flush | 1 | 0.09–0.10 |
| | p99 beside a bulk writer, on an unlimited link | Up 15% | 179–187, then 185–192 |
| | p99 at 57 writes/s | 2x | 346, 349, 351, 367, **377, 379** |
| | p99 on the `lognormal` store | 110 | 94–99 |
| | Takeover; stall of other disks | 5 s; 5 s | 3.7–3.8 s; up to 4.9 s |
| | Cold start: seen; unseen | 2 s; 5 s | Up to 0.89 s; up to **5.6 s** |
| | Flush p99 beside four unseen starts | Up 10% | **203**, 185, **207**, from 178, 188, 186 |
| | Sleep | 500 | 334–359 |
| | MiB per idle disk: sparse; dense | 2 | 0.83; **2.9** |
| | Write, MB/s: incompressible; ten times the memory | 1,000 | **992**–1,090; **879–909** |
| | GC's share of its rate limit; flush p99 meanwhile | 80%; up 10% | 82.2%; 143, from 147 |
| | Stored per live byte: 100 disks; one fast disk | 1.3 | 1.26; **1.42** |
| | Snapshot and restore; 1,000 forks at once | 1 s | Up to 0.41 s; 0.97–**1.08 s** |

## 0.1.0 against the baseline

The [baseline](baseline.md), 91a18e4, writes a checkpoint for every flush. Its figures are from separate runs, those of reads
and throughput on a shared 32-core machine at a load average of 13 to 115.

| `bench jobs`, seconds waiting on the disk | wakedisk | `baseline` | Ratio (target 2.7) |
|---|---|---|---|
| `sqlite-rollback` | 13.0–13.5 | 45.3–45.7 | 3.4 |
| `git-fsync` | 16.1–16.6 | 54.0–54.1 | 3.3 |
| `dpkg` | 6.5–6.6 | 34.6–35.2 | 5.3 |
| `pip` | 5.1–5.2 | 15.2–15.5 | 3.0 |
| `git`, which flushes only four times (roofline 0.35 s) | 0.36–0.41 | 0.92–1.01 | **2.5** |

| Figure | 0.1.0 | `baseline` |
|---|---|---|
| Recorded jobs: PUT/s; $/month | 114; 1,570 | 472; 6,230 |
| Serial, one disk: the same | 68–69; 900 | 10; 125 |
| Seen cold starts of the four traces, s (`baseline` with `--fill reads`) | 0.41, 0.35, 0.52, 0.53 | 76, 93, 114, 151 |
| Their GETs; MiB | 158; 56 | 661–1,337; 19–56 |
| Sleep, p50. Each flush of the baseline has paid for a checkpoint | 334–359 | 89–107 |
| MiB per idle disk | 0.83 | 0.94–1.31 |
| Sequential write; cold read, MB/s (`baseline`: 2 GiB) | 1,703–1,955; 2,094–2,278 | 870–992; 120–126 |
| Warm reads at depths 1 and 32, thousands/s | 19–23; 217–243 | 12–14; 81–108 |
| Unflushed writes, the same | 20–22; 82–117 | 12–18; 74–81 |

## Figures that 0.3.0 superseded

### Density of 0.1.0

`bench flush --disks 1000 --rate R --warm-up 25s --duration 15s --no-verify`, with `--memory-limit=16G` and
`--log-size-target=6G`, on the 32-core machine. Commit objects are then too large for copies.

| Flushes/s | `--put-budget` | p50 | p99 | PUT/s | Host cores | Peak RSS, GiB |
|---|---|---|---|---|---|---|
| 50,000 | 112 | 224–227 | 295–299 | 196–199 | 8.1–8.5 | 7.3–8.4 |
| 50,000 | 600, with `--lane-count=128` | 151–174 | 237–293 | 599–601 | 8.2–8.6 | 7.5–7.9 |

Checkpoints of 1,000 busy disks alone exceed the default budget, and commits always keep 60% of it.

### Others

- 0.2.0 on `dev-store`'s link of 1 Gbit/s, in an even open loop after a warm-up: p50 141–144 and p99 217–231, with 19 KiB uploaded
  per flush.
- In the fleet of 0.1.0, a shard that was silent for about 20 s stalled all flushes until it returned.
- A host of 0.1.0 or 0.2.0 watched its peers for about $2.50 a month.
- Takeovers of 0.1.0, with empty disks: `kill` 3.7–3.8 s; `pause` 3.1–3.4 s, with a stall of 4.3–4.5 s; `partition` 3.3–3.6 s, with
  4.4–4.9 s. The last two had nine runs on 8 cores.

## Scenarios: 0.2.0 against 0.3.0

One run each of 0.2.0, by the [documented method](benchmarks-before-0.5.0.md#a-full-link). Pairs are the standard and the zonal log.

| Kernel-shaped 1 Gbit/s | 0.2.0 | 0.3.0 |
|---|---|---|
| Storm, p99 of the worst 5 s | 733; 815 behind the proxy | 219–269; 271–280 |
| Zonal storm, p50 / p99 | 191 / 7,361 | 20 / 34–37 |
| p99 beside bulk writers | 769, 1,203 | 139–145, 22–23 |
| p99 beside 4 MiB flushers | 438, 488 | 165–169, 23–47 |
| Those flushers' own p99 | 1,164, 1,564 | 374–380, 323–333 |
| Halved link, zonal: p50 / p99; light guests' p99 | 3,823 / 20,955; 5,679 | 31 / 3,758; 153, and 34 / 83; 77 |
| Halved link, standard: the same | 455 / 7,432; 1,751 | 173 / 229; 225 |
| 503s: p50; light guests' p99 | 806; 1,791 | 542; 736 |

| Unlimited link | 0.2.0 | 0.3.0 |
|---|---|---|
| `standard`: serial mean; storm p50 / p99 | 60.2; 102 / 190 | 60.5; 102 / 192 |
| `lognormal` | 42.9; 59 / 96 | 43.3; 60 / 98 |
| `steady` | 116; 126 / 140 | 116; 126 / 140 |
| `s3` | 51.5; 74 / 137 | 50.8; 84 / 208. Four of six more runs were as 0.2.0 |
| `s3-correlated` | 53.0; 83 / 219 | 54.0; 78 / 178 |
| `silent-partition`: p99. It did not stall 0.2.0 either | 213 | 234 |
| `sqlite-jobs`: wait; cost | 2.99 s; $1,365 | 2.95 s; $1,435 |
| `large-flush-cost`: log stores; host | $5,147; $6,600 | $1,193; $2,025 |
| Its flushers: p50; MB/s | 37; 269 | 144; 90 |

## Suspected regressions of 0.6.0

Release builds of 0.5.0 and `0a38d5c8` ran on an idle 32-core virtual machine, under the load generator and store of the latter. A cell is a median and its range.

### Random reads and the serial flush: noise

Two series of three runs had shown vhost-user-blk's random reads [10 to 29% slower](bugs/k600-vhost-client-blocks-host.md), a file's 6% slower, and a serial flush on log servers at 0.56 ms
instead of 0.49. A variant had the suspected changes undone: `write` instead of Linux AIO for notifications, and no population or copy of FUSE buffers.

The first attempt alternated whole runs of `bench io --size 128M --duration 300ms`, and could not resolve 10%. Pinning did not help: the variant was the fastest without it, and the slowest with it.

| Thousands of reads a second | Runs | 0.5.0 | `0a38d5c8` | Variant |
|---|---|---|---|---|
| vhost-user-blk, depth 1 | 6 | 14.0 (12.7–15.9) | 14.3 (13.2–15.6) | 15.0 (12.5–18.6) |
| Depth 32 | 6 | 77 (63–105) | 74 (59–93) | 86 (69–109) |
| All processes on four cores, depth 1 | 6 | 18.7 (14.1–20.7) | 17.5 (15.4–29.0) | 15.1 (13.4–16.9) |
| Depth 32 | 6 | 119 (64–177) | 105 (71–142) | 80 (63–159) |
| File, depth 1 | 3 | 5.5 (5.4–6.1) | 5.2 (5.1–5.3) | 5.6 (5.6–6.4) |
| Depth 32 | 3 | 25.9 (25.6–26.0) | 24.9 (24.0–26.6) | 25.3 (23.6–25.4) |

In the second, four clusters stayed up and took turns of 120 ms, 15 for each depth, through a patch of the generator. The fourth was another 0.5.0, as a control.
A ratio is the median over turns of the rate divided by that of 0.5.0 in the same cycle.

| | Turns | `0a38d5c8` | Variant | Control | Host's CPU µs per read: 0.5.0; `0a38d5c8`; variant; control |
|---|---|---|---|---|---|
| vhost-user-blk, depth 1 | 90 | 1.00 | 1.03 | 1.08 | 93; 103; 89; 91 |
| Depth 32 | 90 | 0.97 | 1.05 | 1.04 | 13.7; 15.0; 12.8; 13.2 |
| On four cores, depth 1 | 45 | 1.00 | 1.10 | 0.86 | 67; 62; 55; 89 |
| Depth 32 | 45 | 1.00 | 1.05 | 0.88 | 11.9; 11.7; 10.7; 17.0 |
| File, depth 1 | 45 | 1.02 | 0.98 | 1.00 | 115; 101; 113; 110 |
| Depth 32 | 45 | 0.99 | 1.00 | 1.00 | 53; 52; 56; 54 |

The new build is as fast as 0.5.0, and two clusters of one build differ by up to 14%. A cluster tends to keep its speed from turn to turn, so the
independent samples are the three or six clusters, not the turns. The variant is 3 to 10% ahead in all four rows of vhost-user-blk, so AIO may cost a few percent, which the
control's spread hides. The first attempt suggested that populating buffers costs a file 6%; the second refuted that. Nothing was changed.

In six runs of 2 s, a serial flush on log servers took 0.54 (0.51–0.57) ms with 0.5.0 and 0.53 (0.46–0.55) with `0a38d5c8`, and 571 and 559 µs of the host's CPU time, which includes busy polling.

### Forks: one more round trip

Each of 100 forks at once took 356 (347–392) ms with 0.5.0 and 442 (426–465) with `0a38d5c8`, in nine runs. A fork now looks its name up in the index before it reserves it (rule `KeepKeyOfIndexedHead`).
Three runs of `bench start`, beside 16 other benchmarks and with stolen CPU time, point to that lookup:

| p50 | 0.5.0 | `0a38d5c8` | Without the lookup's GET of the head | Without the lookup |
|---|---|---|---|---|
| Fork, wake and first read | 424 (391–463) | 518 (467–592) | 510 (452–579) | 451 (391–493) |

In those runs, each of 1,000 forks at once took 2,466 (968–4,379) and 3,872 (1,960–5,406) ms, which mostly shows the overload.

### A snapshot's p99 among many forks: not reproduced

It was reported as 530 ms with 0.4.0 and 880 with 0.5.0, without the command. In every candidate, 0.5.0 is the faster one.

| p99 of the snapshot of an awake disk | Runs | 0.4.0 | 0.5.0 | `0a38d5c8` |
|---|---|---|---|---|
| `bench fork --forks 100 --data-size 64M`, nine at once | 9 | 490 (462–679) | 362 (336–498) | 380 (327–455) |
| Its p50 | 9 | 331 (301–340) | 195 (156–220) | 205 (193–226) |
| `bench fork`, 17 benchmarks at once | 6 | 612 (546–741) | 382 (341–506) | 353 (337–448) |
| `bench start --case snapshot --duration 10s`, the same | 3 | 1,561 (586–1,818) | 312 (300–357) | 356 (305–368) |
| On a busy machine, with a debug build of 0.4.0: `bench jobs --trace git --disks 60 --lifecycle-fraction 1` | 3 | 1,108 (1,104–2,250) | 501 (478–543) | |
| The same, serial snapshots beside 100 forks a second of other disks; of that disk | 1 | 706; 530 | 394; 381 | |
| Beside 300 a second of other disks | 1 | 3,048 | 430 | |

The 530 fits `bench fork` with 0.4.0. That benchmark takes its snapshots before its forks, and its p99 is the slowest of 50, so one stall of the machine sets it.
That may explain the 880, but no run of 0.5.0 exceeded 543. Two samples are slow in most runs: the 48th snapshot of the sleeping disk in both releases (353 and 270 ms), and the 30th of the awake disk (432 and 361).

## 0.5.0 against 0.6.0

Release builds on an idle 32-core virtual machine, in three rounds, under the newer build's load generator and store. The hypervisor stole up to 3% of a round's CPU time.
The ratio is that of the medians, and bold ones are over 10% worse.

### Before the last changes

Jobs that wait for the store ran with both builds at once, up to 14 together. The others alternated.

| Job | 0.5.0 | `252f1015` | Ratio |
|---|---|---|---|
| Serial flush p50; host's CPU µs | 50.9 (48.8–57.4); 2,685 | 51.5 (50.6–52.0); 2,717 | 1.01 |
| With log servers | 0.54 (0.51–0.56); 575 | 0.54 (0.51–0.57); 566 | 0.99 |
| 5,000 flushes/s p50; CPU µs | 96 (96–106); 300 | 99 (96–104); 299 | 1.02 |
| Their p99 | 184 (181–217) | 184 (177–209) | 1.00 |
| With log servers p50; CPU µs | 1.57 (1.52–1.61); 304 | 1.47 (1.37–1.49); 282 | 0.94 |
| Their p99 | 6.2 (6.0–6.7) | 5.4 (5.3–6.3) | 0.87 |
| 800 disks at 5/s on log servers, after 22 s, two runs: p50; p99; CPU µs | 1.93–2.03; 5.3–10.4; 366 | 1.93–2.01; 5.4–6.0; 384 | 1.00 |
| Flush of 16 MiB | 187 (179–188) | 189 (186–197) | 1.01 |
| With log servers | 48 (42–59) | 57 (44–64) | **1.18** |
| Sequential write, MB/s | 1,210 (1,189–1,370) | 1,200 (1,152–1,393) | 0.99 |
| Incompressible | 995 (974–1,010) | 991 (977–993) | 1.00 |
| Cold sequential read, MB/s | 1,565 (1,499–1,841) | 1,686 (1,429–1,806) | 1.08 |
| Incompressible | 1,492 (1,437–1,532) | 1,600 (1,400–1,626) | 1.07 |
| Cached reads at depth 1, thousands/s | 7.8 (7.6–9.9) | 8.4 (7.2–9.8) | 1.08 |
| At depth 32 | 80 (67–88) | 68 (57–92) | **0.84** |
| Random writes at depth 32 | 63 (58–79) | 73 (67–76) | 1.16 |
| Lone wake to first read, median of five | 197 (177–213) | 257 (208–287) | **1.31** |
| 100 wakes at once, p50 | 341 (281–342) | 272 (257–338) | 0.80 |
| Each of 100 forks, p50 | 377 (347–400) | 413 (376–591) | 1.09 |
| Fork, wake and first read, p50 | 377 (374–432) | 431 (427–491) | **1.14** |
| Snapshot, p50 | 208 (175–213) | 189 (170–212) | 0.91 |
| Sleep, p50 | 216 (185–218) | 195 (177–202) | 0.90 |
| Forced takeover, last of 100 disks | 2,544 (2,529–2,600) | 2,363 (2,355–2,582) | 0.93 |
| With log servers | 1,268 (1,261–1,366) | 1,140 (1,081–1,256) | 0.90 |
| Last of 800 disks at 5/s | 2,823 (2,762–2,867) | 2,743 (2,735–2,850) | 0.97 |
| At a skewed 25/s with log servers, onto three busy hosts | 2,730 (2,514–2,999) | 2,250 (2,244–2,452) | 0.82 |
| Crash, longest pause | 2,007 (1,828–2,050) | 2,963 (2,879–3,022) | **1.48** |
| With log servers | 1,506 (1,482–1,609) | 2,378 (2,340–2,449) | **1.58** |
| Upgrade, longest pause | 285 (241–295) | 278 (254–287) | 0.98 |

The lone wake has the same round trips in both builds: with `--profile 300ms`, two for the wake and four up to the first read.

### With the last changes

[The manual](../docs/benchmarks.md#060-against-050) has the medians and ranges for `f9fdb453`. Each command is `wakedisk bench ... --host-binary BUILD`, and log servers are
`--log-servers 3 --log-server-capacity 1G`, or `2G` for 800 disks.

| Job | Command | Ran |
|---|---|---|
| Serial flush | `flush --disks 1 --warm-up 1s --duration 15s` | In the first group: 22 benchmarks at once, of both builds |
| 5,000 flushes/s | `flush --rate 50 --warm-up 4s --duration 8s` | First group |
| Lone wake | `wake --case first-read --disks 1 --repeats 6` | First group |
| Forks, snapshot, restore | `fork --forks 100 --data-size 16M` | First group |
| Fork, wake and read; sleep | `start --duration 10s`; `wake --case sleep --repeats 2` | First group |
| Upgrade | `upgrade --disks 20 --warm-up 4s` | First group |
| 100 wakes | `wake --case first-read --disks 100 --repeats 1 --dense-size 1M --disk-size 1G` | In the second group, of eight |
| Flush of 16 MiB | `flush --disks 1 --write-size 16M --warm-up 1s --duration 8s --no-verify` | Second group |
| Crash; takeover | `crash --think-time 20ms --warm-up 4s`; `takeover --warm-up 6s` | Second group. With log servers, both together for each build |
| Flushes on log servers | The same, for 2 to 4 s. Those at 5,000/s have `--no-verify` | Alternately |
| Sequential I/O | `io --size 2G --rounds 0`, and with `--compressibility 1` | Alternately, 11 s apart |
| Random I/O | `io --size 128M --duration 200ms` | Alternately, 3.5 s apart, so beside the next run's preparation |
| 800 disks | `takeover --disks 800 --rate 5 --warm-up 6s` | Both builds at once |
| With log servers | `takeover --disks 800 --rate 25 --real-blocks --disk-skew 1 --hosts 3 --other-disks 100 --warm-up 6s` | Alternately |

| Further figures | 0.5.0 | `f9fdb453` |
|---|---|---|
| Takeover p50, 100 disks | 2,363 (2,238–2,384) | 2,315 (2,296–2,418) |
| With log servers | 1,023 (952–1,086) | 1,015 (936–1,045) |
| 800 disks | 2,500 (2,401–2,533) | 2,533 (2,521–2,552) |
| With log servers | 1,939 (1,796–2,010) | 1,523 (1,482–1,576) |
| Crash, the median guest's pause | 1,736 (1,589–1,767) | 2,741 (2,554–2,944) |
| A sandbox's sleep, p50 | 149 (144–153) | 146 (139–153) |
| Log servers' CPU µs per flush at 5,000/s | 205 (196–205) | 199 (191–210) |
| Host's CPU ms per flush of 16 MiB on log servers | 82 (74–93) | 79 (69–86) |
| Host's cores during the cold read | 4.15 (3.99–4.17) | 4.02 (4.02–4.08) |

- With more samples, the lone wake and the flush of 16 MiB are level, so their earlier differences were noise.
- `2f32f34f` overlaps a fork's lookup with its pin. A start went from 14% slower than 0.5.0 to 1%. The burst of 100 forks is still 10% slower.
- The upgrade's median pause has the ratio 1.12 here and had 0.95 before, and its maximum is level.
- **Open:** cached reads over NBD at depth 32 have the ratio 0.84 in both series. The first one's pairs were 1.36, 0.84 and 0.64, and two clusters of one build
  [differ by 14%](#random-reads-and-the-serial-flush-noise), so it may be noise. Clusters that take turns, beside a control, would decide it. That was done only for the other protocols, and before these changes.
