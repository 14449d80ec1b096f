# The fleet on separate machines

The figures are in `docs/benchmarks.md`. This is what bent, and what was tried.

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
