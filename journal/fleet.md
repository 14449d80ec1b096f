# The fleet on separate machines

This is what bent in release 0.1.0, and what was tried. [aged-fleet.md](aged-fleet.md) continues with 0.3.0.

## Figures of 0.1.0

Release 0.1.0. 30 hosts on 8-core virtual machines, each with its load generator and a `dev-store` router, and 40 store
shards on 3-core machines: of 78 machines, the 70 with the least stolen CPU time beforehand. Their processors differ by up
to 2x, and their network is tunnelled. With all transferring at once, a host had 266–585 MB/s up, of which the open loop
takes 210, and 137–285 MB/s down, 230 on average.

Each scenario had a new store with 37,020 sleeping disks of 30 to 200 GiB, each with 256 KiB of data, and at least 1.85
million dead objects, which GC was deleting. The store's limits were lifted only to fill it and after the measurement.

A range covers two runs; other figures are from one. Rows marked † had 6-core hosts. Flush loads are read back on another
host, a lost host's disks are checked against its acknowledged flushes, and every read of a cold start is verified.

| Scenario | Measured |
|---|---|
| 3,000 disks, 150,000 flushes/s open loop for 30 s | 3,367–3,371 PUT/s, p50 107–113, p99 194–218 (latency: three runs) |
| 3,000 serial guests, on 4-core hosts | 40,069 flushes/s, 3,142 PUT/s, mean 75, p99 153 |
| Recorded jobs, `--disk-skew 0.5` | −6% to −3% against one host alone, by trace; 3,344 PUT/s |
| Recorded jobs on all 3,000 disks at once (†) | −3% to +5%; 3,677 PUT/s |
| The open loop on one partition for 2 minutes | All carried at 1,790 PUT/s; p99 302, and 618 in the worst 2 s |
| A host killed at peak; `wake --force` of its 100 disks on a busy host (29 hosts) | 3.6 s |
| The other hosts' p99 in the next 10 s | 205–293, from 198–215 |
| The host's machine destroyed instead; or `wake --force --on auto` (†) | 4.3 s; 4.1 s |
| 20 hosts killed; 2,000 disks start `node-build` on 20 idle hosts | 27.7–28.6 s |
| The other 1,000 disks' p99 meanwhile | 193–195, from 203–211 |
| The same starts on the 10 busy survivors, `--cache-size=20G` | 46–91 s by survivor, median 55; the network needs 35 |
| The same with the default 10G, which is less than their disks need | 52–107 s, median 66 |
| The survivors' p99 in the next 76–80 s | 380, from 198; with 10G, 315, from 193 |
| 30, then 300 hosts, each with 10 disks and 5 flushes/s (†) | 21.3, then 20.4 PUT/s; 17.1, then 3.2 GET/s |
| Peak RSS of those hosts (†) | 45–50, then 42–51 MiB |

- One slow host sets the fleet's p99. In the runs with 218 and 293, the median host had 195 and 192.
- Takeover times count from the wake request; noticing the failure takes another 0.1–1.0 s.
- On this network, a takeover takes 3.7–4.2 s among ten hosts, and 5.0–5.6 s without peers.
- On one partition, log deletion keeps pace. In a simulation of 0.3.0, GC's backlog then shrinks by 8 objects per second and host.
- A busy survivor downloads 7.9 GB with its processors 80% busy, which it shares with 200 new guests and the tunnel. Its
  flushes are slowest in the 2 s in which those disks open. Starts that took over 81 s ended with the store's limits lifted.
- One slow shard raises every host's p99. With one of six shards capped at 80% of its share, p99 was 421–553.
- The 300 hosts ran 50 to a machine, and the 30 hosts ten to a machine, during a GC pass.

## What worked unchanged

The 150,000 flushes/s ran at the first attempt, 10 ms slower than one host on one machine (p50 109 against 99). The
difference is the tunnel and the router on each host's machine. The congestion control that shrinks copies did not
engage: 40.6 KiB per flush, as locally. One partition needed work: see [throttling.md](throttling.md).

## Measuring it so that it can be checked

The first figures had weak methods. Each was replaced, and most replacements found a fault that the old method hid.

| Weakness | Replacement | What it showed |
|---|---|---|
| The record of a destroyed host's guests died with it, so its takeover was only timed | The generator runs on another machine, through `bench relay` | Every acknowledged flush was there |
| The sleeping disks were empty, and the runs ended before the first GC pass | `bench populate`, 1.85 million dead objects, `--gc-interval 10s` | GC and log deletion take 7,900 of the store's 14,000 writes/s; false takeovers among 300 hosts |
| The disks of 20 lost hosts woke on 20 idle ones | Also on the 10 busy survivors | Prefetches evicted one another |
| One p99 for a whole run | `--interval` | Which seconds, and so which machine |
| One partition for 30 s | 4 minutes, with the store's counters every 2 s | The key count is flat, but single intervals miss the target |
| Scenarios shared a store | A new one for each; filling it takes 10-14 s | |

What did not work:

- Reading 3,000 disks back takes over 4 minutes at the store's 22,000 GET/s. The hosts then sent 100,000 refused GET/s
  for 18,000 served, and one wake timed out after 60 s, which cost that generator's report. The retries were not
  changed. Later runs lift the limits after the measured window, and read back 55 s of load in 12-25 s.
- With 100 connections through one relay, some stood still for up to 120 s, which is TCP's longest backoff (my reading;
  no packets were captured). Remote disks are now prepared 12 at a time, and bulk read-backs use a new local host.
  Preparing 200 cold starts through a relay still takes 4-7 minutes, because they move 54 GB.
- A single host with a single shard is a poor reference for job times: with a noisy shard it was up to 30% slower than
  the fleet, and 80% for `git`. The published comparison uses the fastest of three such runs, which is the strictest.

## 300 hosts

Each has 10 disks and 5 flushes/s, beside 37,200 sleeping disks with 10 dead objects each, during a GC pass. The hosts
share 3 to 6 machines. The three pairs ran for 420, 200 and 130 s, so the pass is a growing part of their rates.

| Hosts | Build | PUT/s | GET/s | LIST/s | Deleted keys/s | Peak RSS, MiB | Healthy hosts sealed |
|---|---|---|---|---|---|---|---|
| 30 | 5934355 | 21.6 | 7.1 | 3.0 | 47 | 46-50 | 0 |
| 300 | 5934355 | 21.6, and 1.5 refused | 2.0 | 0.5 | 22 | 43-50, but 73 and 79 on two | 3 |
| 30 | 465e58a | 21.0 | 13.8 | 6.4 | 79 | 47-49 | 0 |
| 300 | 465e58a | 19.4, and 1.4 refused | 2.7 | 0.9 | 22 | 44-50 | 0 |
| 30 | 38fa19b | 21.3 | 17.1 | 8.1 | 93 | 45-50 | 0 |
| 300 | 38fa19b | 19.4, and 1.0 refused | 3.2 | 1.2 | 22 | 42-51 | 0 |

Before the pass, both sizes send 1.4 GET/s and 0.1 LIST/s per host: a watcher reads three logs whatever the fleet's size.
A pass costs each of 300 hosts less, because the disks are divided and only the 38 pages of heads are not.

- The two high peaks were the recoverers of the three sealed hosts. 300 hosts at `--gc-rate` 200 exceed the store's
  write limit, and a heartbeat's backoff of up to 2 s left it about 12 attempts within the failure timeout. It now
  retries within 80 ms.
- `--on auto` did grow with the fleet: the calling host read every descriptor every 2 s. 200 wakes cost it 3,300 GETs
  among 300 hosts and 956 among 30. It now reads only new logs' descriptors: 892 and 228, including the first listing.

## Takeover over a slow network

These runs had one host copy the whole log. [takeover.md](takeover.md) has the division among hosts that replaced it.
The target of 5 s was missed. Fourteen pairs of a loaded victim and an idle taker ran at once, with four settings. The
time is until the last of 100 disks answered a read by `qemu-io`.

| Concurrent record reads, header reads per lane, uploads | Seconds |
|---|---|
| 768, 24, unlimited (the default) | 5.1, 5.9, 6.1, 6.5 |
| 256, 8, unlimited | 5.1, 5.4, 5.5, 5.9 |
| 256, 8, 24 | 5.5, 6.2, 7.2 |
| 768, 24, 24 | 6.1, 6.2, 8.9 |

With the default, sealing and indexing took 0.8-1.7 s, reading the records 2.7-3.3 s and writing the deltas 0.7-0.8 s.
My guess was that hundreds of connections overran the tunnel. The second row gains less than the spread between
machines, and would cost time on a fast network, so the default stays. The bytes are the limit: one host reads all
400 MB. A `--log-size-target` of 256M would halve them, but puts the flush p99 at 200 ms before the network's 10 ms
([takeover.md](takeover.md)). Dividing the disks of one log among several recoverers would remove the limit, and would
also spare a busy taker's own guests (p99 875 ms during that half minute).

With verification, that design took 9.3 s on a busy host (its p99 1,657 ms), 6.0 s on an idle one and 6.6 s with
`--on auto`, among 5 hosts. The divided copy took 3.9 s on a busy host among 30, but **14.8 s** with `--on auto`, which
no small cluster showed. 27 waiting hosts polled the log's descriptor every 50 ms. One key gets 1/30 of a partition's
rate on 30 shards, so that shard throttled, and with it one in 30 of the recoverer's reads. With rare polls: 4.1 s.

## Collapses

The first run of the destroyed host followed the one-partition run on the same store, which still held 250 GB of
deferred garbage. Requests of all hosts timed out from 23 s before the fault, p99 was 6.5 s, and the takeover took 27 s.
I assumed that the shards were out of memory, but they peaked at 12-13 of 16 GiB. A single sick shard would look like
this: a lane cannot skip its slot, so one hanging request in thirty blocks most of the 32 lanes. It was not confirmed,
and it did not recur in three runs on fresh stores.

With each machine's traffic and stolen CPU time recorded, two of five open-loop runs at 95163ce collapsed, each on one
shard. A shard's share is 200-210 MB/s.

- In the first, the shard's machine lost 20-45% of its CPU time to steal, and could receive no more than its share. It
  stayed at 210 MB/s for over two minutes while the other 29 fell to 3 MB/s, and sleeps timed out.
- I blamed the machine and replaced it, which was half wrong. In the second, steal was 2-4%. The slowest shard went from
  200 to its limit of 280 MB/s while the others fell to 45: duplicates of overdue PUTs were positive feedback.

[hanging-requests.md](hanging-requests.md#an-overloaded-shard) has the fix. No later run collapsed, although one shard
lost 30-39% to steal during several of them. It still raises the p99 of all hosts to 400-550 ms for seconds at a time.

## 2,000 cold starts

With the previous start 30 s before the crash, 19 of 20 machines finished within 27.2 s and one took 32.5 s. The hosts
also uploaded about 30 GB meanwhile, rewriting hot chunks contiguously. With 60 s, more of that was done beforehand, and
the slowest machine took 25.2 s. The two runs were on different commits, and single machines vary by as much, so the gain
is not established. The roofline is about 14 s: the lease, plus 4 GB at 390 MB/s. Each 6-core machine also had to
decompress, cache and verify 8.8 GB, and run the tunnel.

At 38fa19b with GC deleting, 20 idle hosts finished in 18.8-27.4 s. The other hosts' p99 rose from 201 to 420 ms, in the
seconds in which the shards sent 4-7 GB/s and some PUTs were refused. One shard had 30-39% steal, and the causes were
not separated. In the worst 10 s the store refused 163 PUT/s and accepted 1,045, with 3,600 deleted keys/s. That is a third
of its write limit, so one partition or shard must have been at its own. The commit rate now yields to far fewer 503s
than it did when this row passed ([throttling.md](throttling.md)), which is the first thing to test.

After the 2,000 disks went to sleep, p99 was 836 ms for 10 s, with PUTs throttled.

Survivors are a harder case than idle hosts: each has 6 cores, 5,000 flushes/s and 200 more guests that read 17.6 GB.

| Build, cache | Lost hosts, survivors | Slowest start on each survivor, s | Their flush p99, ms |
|---|---|---|---|
| 1d6cf99, 10G | 3, 2 | 58 (100 disks), 165 | 1,261, 2,037 |
| 465e58a, 20G | 4, 2 | 56, 103 (10-20% steal) | 267, 841 |
| 38fa19b, 20G | 20 destroyed, 10 | 44, 66, 77, 83, 89, 90, 94, 96, 97, 113 | 2,600 in all; 193 before |

In the first row the histories exceeded the cache and evicted one another: 27 GB were fetched instead of 8. See
[prefetch-isolation.md](prefetch-isolation.md). The second row changed the cache size too, so the two gains are not
separated.

In the last row each survivor fetched 8.5-8.9 GB, which takes 27 s at 330 MB/s, so the target is 40 s. The processors
are the limit: 85-90% busy, with the guests and the tunnel. The machine that ran the flush load alone at half the
others' CPU time finished in 44 s. Three quarters of the bytes were demand reads, which the prefetch window does not
limit, and for 20 s uploads fell from 220 MB/s to 90-165. That is the p99; afterwards it was mostly 250-350 ms.

[mass-takeover.md](mass-takeover.md) has the real causes of both misses.

## Density

An 8-core machine that also ran the store and the generator carried 25,000 flushes/s and collapsed at 50,000. The host
costs about 170 µs per flush. The profile is flat: zstd 13%, clearing new pages 12%, context switches 13%, copies 8%,
and no function of the engine above 2%. Nothing was changed.
