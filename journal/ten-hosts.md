# The upload pipeline on ten separate hosts

## Problem

The upload pipeline was tuned on a loopback device, which has no delay, no jitter and an exact rate. These runs repeat
three [scenarios](../docs/internals/bench.md#scenarios) between machines.

## Method

Each of ten VMs with 8 cores ran one host and its generator, against its own `dev-store` on a VM with 4 cores, which was
new for every run. `run_scenario.py --store-endpoint --link-device` limited the host's uploads to 1 Gbit/s with `tbf`.
Settings were the defaults with a 512 MiB cache, the load was skewed, and it counts from the first second. Each build
used its own aged image of 110 disks of 1 GiB. Every completed run verified its blocks on a new host, and none failed.

The VMs are connected by tunnels that use their cores, with an MTU of 60,000, and their processors may differ by a factor
of 2. **Many paths carried less than 1 Gbit/s, and their capacity changed between measurements.** The two builds ran
minutes apart, and 781bcb7 mostly had the better paths. Hosts 9 and 10 began with `long-storm`. Results were collected
before all repeats had ended, so those have fewer hosts, and favour the fast ones.

## Results

Range (median) over the hosts, in ms. The p50 and p99 of `bulk-neighbours` are the small guests' while the bulk writers
run. `long-storm` lasts ten minutes and was not run with 781bcb7; `storm` lasts 30 s.

| Scenario and log | Build | Hosts | p50 | p99 | p99 of the worst 5 s | % of 1 Gbit/s | Flushes or bulk writes |
|---|---|---|---|---|---|---|---|
| `bulk-neighbours`, standard | 4931044, run 1 | 10 | 80-119 (97) | 147-350 (198) | 157-653 (246) | 45-96 (54) | 67-117 (76) MB/s |
| `bulk-neighbours`, standard | 4931044, run 2 | 2 | 78-78 (78) | 143-156 (150) | 183-290 (236) | 91-97 (94) | 113-118 (116) MB/s |
| `bulk-neighbours`, standard | 4931044, run 3 | 1 | 84-84 (84) | 160-160 (160) | 172-172 (172) | 91-91 (91) | 112-112 (112) MB/s |
| `bulk-neighbours`, standard | 781bcb7 | 10 | 135-599 (381) | 1,011-4,039 (2,136) | 1,197-4,320 (2,492) | 72-90 (84) | 106-135 (128) MB/s |
| `bulk-neighbours`, zonal | 4931044, run 1 | 10 | 16-27 (20) | 28-136 (53) | 110-229 (163) | 47-95 (51) | 78-138 (83) MB/s |
| `bulk-neighbours`, zonal | 4931044, run 2 | 2 | 16-20 (18) | 32-36 (34) | 198-211 (204) | 89-94 (92) | 131-137 (134) MB/s |
| `bulk-neighbours`, zonal | 781bcb7 | 10 | 25-385 (86) | 407-2,221 (882) | 625-2,739 (1,334) | 64-95 (76) | 101-147 (116) MB/s |
| `long-storm`, standard | 4931044, run 1 | 10 | 159-187 (178) | 223-112,206 (13,780) | 450-115,629 (15,772) | 47-76 (51) | 4,816-5,001 (4,976)/s |
| `storm`, standard | 781bcb7 | 10 | 165-230 (175) | 605-8,225 (1,086) | 802-8,607 (1,388) | 50-80 (62) | 4,934-4,988 (4,961)/s |
| `storm`, zonal | 4931044, run 1 | 10 | 22-1,407 (31) | 136-30,417 (4,297) | 259-30,618 (4,698) | 47-78 (72) | 3,490-4,986 (4,906)/s |
| `storm`, zonal | 4931044, run 2 | 8 | 21-581 (30) | 361-25,434 (902) | 552-25,686 (1,202) | 54-78 (75) | 3,725-5,006 (4,986)/s |
| `storm`, zonal | 4931044, run 3 | 2 | 20-20 (20) | 301-724 (512) | 347-941 (644) | 77-79 (78) | 5,002-5,008 (5,005)/s |
| `storm`, zonal | 781bcb7 | 10 | 167-737 (535) | 6,409-17,348 (11,912) | 6,635-17,532 (12,126) | 82-91 (88) | 4,312-4,736 (4,558)/s |

The targets are 280 for the worst 5 s of `long-storm`, a p99 of 160 (standard) and 30 (zonal) beside bulk writers with 90%
of the link used, and a p99 of 40 for the zonal `storm`. **The median host misses all four.**

Each path was measured before 781bcb7's runs / before 4931044's: 300 TCP round trips, and four connections for 3 s without
and with the limit. The other columns are 4931044's runs, with the share of 1 Gbit/s beside bulk writers.

| Host | Median RTT, ms | Unlimited, Mbit/s | Limited, Mbit/s | `long-storm`, worst 5 s | Bulk, standard, p99 | Bulk, zonal, p99 | Zonal `storm`, p99 |
|---|---|---|---|---|---|---|---|
| 1 | 2.9 / 5.1 | 1,334 / 626 | 993 / 694 | 115,629 | 350 at 55% | 56 at 74% | 30,417 |
| 2 | 1.8 / 2.2 | 1,538 / 1,382 | 997 / 947 | 450 | 172 at 86%; 143 at 97% | 70 at 95%; 36 at 89% | 136; 611; 724 |
| 3 | 4.7 / 3.4 | 472 / 909 | 823 / 887 | 25,753 | 197 at 52% | 32 at 49% | 10,536; 19,948 |
| 4 | 2.6 / 3.0 | 1,027 / 981 | 964 / 506 | 5,792 | 189 at 62% | 47 at 52% | 504; 710 |
| 5 | 3.0 / 4.0 | 980 / 926 | 959 / 923 | 71,404 | 205 at 54% | 28 at 50% | 6,057; 25,434 |
| 6 | 2.0 / 1.9 | 3,519 / 2,521 | 998 / 987 | 612 | 147 at 96%; 156 at 91%; 160 at 91% | 75 at 92%; 32 at 94% | 145; 361; 301 |
| 7 | 2.7 / 3.0 | 980 / 968 | 990 / 947 | 34,595 | 209 at 51% | 53 at 47% | 2,584; 4,060 |
| 8 | 4.2 / 5.7 | 1,091 / 938 | 987 / 847 | 2,324 | 259 at 45% | 136 at 48% | 24,428; 1,041 |
| 9 | 3.1 / 3.6 | 1,980 / 1,811 | 992 / 990 | 1,091 | 171 at 95% | 52 at 83% | 1,442; 762 |
| 10 | 2.1 / 3.0 | 962 / 698 | 933 / 287 | 37,883 | 200 at 49% | 39 at 47% | 6,010 |

## Findings

- Beside bulk writers, the small guests' median p99 is about a tenth of 781bcb7's or less, on both logs.
- On most paths without spare capacity, 4931044 then uses only about half of 1 Gbit/s, and the bulk writers get about a
  third less than with 781bcb7. The [gate](uplink.md) was the first suspect; see below.
- The zonal `storm` needs nearly 80% of the link. It has a backlog of seconds on most paths without spare capacity, and
  its worst hosts are worse than 781bcb7's worst.
- In `long-storm`, six of the seven hosts without spare capacity had a p99 of 5-112 s while they uploaded only about half of
  1 Gbit/s on average. The p50 stayed under 190 ms. The paths were not measured during the load, so these runs cannot tell
  a slow path from a host that leaves its path idle.
- Hosts 2, 6 and 9, whose paths have spare capacity, also miss the targets of both storms.

One further `long-storm`, of a development build shortly before 4931044 with its store on the same VM and a shaped
loopback device, had a p99 of 718 and a worst 5 s of 1,941. Its worst intervals came from 215 s on,
so a short storm understates the figure. Its store stayed near 4 GiB for the six
minutes that were sampled.

The final build's `long-storm` on one VM had a p99 of 364 and a worst 5 s of 1,030. Compaction downloaded 14-34 MB/s in it,
which nothing schedules.

## A longer target delay

If the gate took the tunnel's jitter for a queue, a longer target delay would fill the link. On the same five pairs, a
target of 8 ms instead of 2 ms changed the link's use from 30, 54, 61, 57 and 98% to 64, 56, 67, 56 and 95%, in one run
each. That is no fix, and it was not kept. [uplink.md](uplink.md#real-paths) has the cause of the unused half, and its fix.

## After the fixes

d969d1c, on ten other pairs of 6 and 3 cores, with the same method. 781bcb7 ran `bulk-neighbours` directly after it. The paths were
measured once, about two minutes before the first run, with 16 connections and no limit. They were faster than above, so only the first two rows compare builds.

| Scenario and log | Build | Hosts | p50 | p99 | p99 of the worst 5 s | % of 1 Gbit/s | Flushes or bulk writes |
|---|---|---|---|---|---|---|---|
| `bulk-neighbours`, standard | d969d1c | 8 | 73–82 (77) | 134–162 (147) | 146–195 (160) | 79–97 (92) | 95–117 (110) MB/s |
| `bulk-neighbours`, standard | 781bcb7 | 10 | 101–665 (366) | 650–3,800 (1,848) | 701–4,295 (2,126) | 85–98 (89) | 126–140 (134) MB/s |
| `bulk-neighbours`, zonal | d969d1c | 9 | 15–23 (16) | 25–270 (31) | 29–394 (44) | 74–97 (96) | 111–140 (139) MB/s |
| `storm`, zonal | d969d1c | 10 | 19–201 (20) | 33–6,367 (121) | 39–7,147 (206) | 65–78 (78) | 4,738–5,013 (4,978)/s |
| `long-storm`, standard | d969d1c | 10 | 161–169 (163) | 222–443 (279) | 335–1,100 (542) | 60–85 (66) | 4,994–5,002 (4,999)/s |

Each cell has the p99, the share of 1 Gbit/s in use, and the share of the time in which the gate was full (`uplink_full_seconds`).

| Host | Path, MB/s | Bulk, standard | Bulk, zonal | Zonal `storm` | `long-storm`, worst 5 s |
|---|---|---|---|---|---|
| 1 | 373 | Over 95 s | 30 at 96%; 98% | 33 at 78%; 29% | 455 at 65%; 24% |
| 2 | 213 | Over 95 s | 41 at 94%; 98% | 2,735 at 73%; 60% | 729 at 85%; 6% |
| 3 | 137 | 162 at 87%; 77% | 270 at 74%; 52% | 6,367 at 65%; 49% | 1,100 at 79%; 4% |
| 4 | 376 | 134 at 97%; 97% | 36 at 96%; 98% | 36 at 78%; 36% | 335 at 67%; 25% |
| 5 | 140 | 149 at 86%; 97% | 31 at 87%; 97% | 2,890 at 73%; 58% | 555 at 66%; 19% |
| 6 | 262 | 142 at 97%; 98% | 28 at 96%; 98% | 161 at 77%; 45% | 386 at 63%; 26% |
| 7 | 152 | 150 at 84%; 98% | Over 95 s | 618 at 77%; 30% | 903 at 68%; 17% |
| 8 | 135 | 142 at 96%; 97% | 26 at 96%; 98% | 80 at 78%; 22% | 812 at 64%; 25% |
| 9 | 361 | 145 at 97%; 97% | 25 at 97%; 98% | 41 at 78%; 26% | 366 at 63%; 27% |
| 10 | 156 | 150 at 79%; 95% | 35 at 90%; 98% | 69 at 78%; 24% | 530 at 60%; 25% |

- Beside bulk writers on the standard log, the median host now meets the target: 160 ms with 90% of the link. The bulk
  writers get 18% less than with 781bcb7, although the link is as full. On the zonal log the median **misses 30 ms by one**.
- **The zonal storm misses 40 ms on eight hosts.** It leaves a fifth of the link spare, and the latency follows the path.
- **`long-storm` misses 280 ms in its worst 5 s on every host**, but none fell behind, and the median went from 15,772 to
  542. Even on the three fastest paths, 10 to 16 of the 120 intervals were over 280, with a third of the link unused. That was not profiled.
- Three runs exceeded my time limit of 95 s and gave no figures. A read-back takes up to a minute on these paths, which is
  the likely cause, but they may be the slowest runs. A first attempt allowed 57 s, in which only two hosts finished, with 136 and 144 ms.
