# Prefetch beside flushes, and mass wakes

## Problem

Four unseen cold starts took the flush p99 of the open loop from 187 ms to 257-353 ms. A mass wake of 100 `node-build`
starts per host took 25-32 s, and about 60 s on a host that also carried the open loop, whose p99 was then 1,000 ms.

## Method

A throwaway variant of `bench wake --case cold-start` prepared the disks once and took snapshots. For each build in turn,
it started a new host, restored the snapshots, ran the open loop (100 disks, 50 flushes/s) for 20-35 s where the host is
called *busy*, and then ran the starts. Every read of the starts was verified. Times are from the first wake request to
the end of the slowest start, without a takeover. Flush figures cover the same time, and the 8 s before it.

- *One machine*: 8 cores for the store, the host and the generators. Four unseen `native-build` starts.
- *Network*: 6 cores for the host, the generators and a router; three store shards on other machines. The tunnel carries
  about 350 MB/s in both directions together, and the open loop takes 195 of them.

`native-build` is a held-out trace. It showed whether each option works; no parameter was fitted to it.

## One machine: page faults

The first run reproduced the miss (p99 227), and the next two did not (196, 187). Untouched memory costs these virtual
machines 2.5 to 5 s per GiB, and later runs reused the pages of earlier ones. Dropping the page cache and compacting
memory before each run made the miss reproducible. It was confined to the first two seconds, in which the host asked for
up to 512 MiB at once. Page allocation was over a third of the busy time, and a quarter of the cores was idle.

| Option, by itself | Flush p99 | Starts, s |
|---|---|---|
| None | 263, 318 | 6.0, 6.7 |
| Decoding and cache writes on their own threads at nice 10 | 284 | 6.9 |
| 2 threads for cache writes instead of 16 | 279 | 7.4 |
| All frames cached compressed | 322 | 6.4 |
| **A window of bytes in flight, driven by commit latency** | 189 | 7.6 |
| All four | 193 | 7.1 |

My guess was processor priority, and it was wrong. A core that waits for the hypervisor runs nothing at any priority,
and response bodies are received by the threads that also serve flushes. The low-priority pools were not kept.

With the window and compressed frames, in alternating runs:

| Build | Flush p99 before | During | Starts, s |
|---|---|---|---|
| Old | 191, 187, 193 | 246, 421, 322 | 6.8, 7.0, 7.1 |
| New | 191, 187, 174 | 196, 193, 196 | 7.0, 6.6, 6.3 |

## The window

Over the network the cause is the link, so no fixed limit suits both cases: the window settled at 110-160 MiB on one
machine, and at 19-26 MiB over the network. Each commit multiplies it by `exp(0.1 * (1.05 - latency / base))`. The base
is the mean latency while little is prefetched. The fastest of 16 commits, which scales the commit log's copies, was not
used: its threshold has to be 90 ms, and the target here is a tenth of the latency.

| Network, four starts | Flush p50 / p99 before | During | Starts, s |
|---|---|---|---|
| No window | 103 / 199, 114 / 196 | 177 / 513, 153 / 343 | 15.2, 12.8 |
| Window alone | 114 / 211 | 131 / 228 | 17.5 |
| With a target of 1.02 and a minimum of 4 MiB | 115 / 278 | 121 / 216 | 38.3 |

The last row shows two flaws. Noise in the base exceeds 2%, so the window stayed at its minimum. And the less is
prefetched, the more reads overtake the prefetch with six copies each: 1,020 MB of hedged reads, against 270.

Below a window of 48 MiB, each copy therefore costs proportionally more of the hedging budget.

| Network, 100 seen `node-build` starts on a busy host | Flush p99 before | During | Starts, s | GETs |
|---|---|---|---|---|
| Old | 200, 199 | 1,007, 789 | 61, 67 | 23,000 |
| Compressed frames, no window | 199 | 1,033 | 29 | 6,000 |
| With the window (minimum 4 MiB) | 193 | 237 | 62 | 14,600 |
| **With the smaller hedging budget too** | 192, 204, 195 | 247, 282, 235 | 50, 41, 44 | 5,600-6,000 |
| Instead, hedged bytes in flight up to half of the window | 182, 199 | 273, 254 | 56, 48 | 10,500-13,300 |

The last option let reads overtake without a copy, which cost no budget. The chosen one misses the target of 10%: it
rises 20-38%, with 380-490 ms in the first second, on a machine whose processors were 75% busy and whose link was nearly
full. The roofline for the starts is 25 s. 100 wakes with one read each gave a p99 of 191 and 195 ms over 4 s (204 and 187
before), against 229 and 209 ms (201 and 196 before) with the old build.

### A mass wake limited itself

The first version (8497572) applied the window from 16 commits per second. A mass wake on an idle host then took
18-19 s instead of 14-15 s. I blamed the window's fair queue, then compressed frames; removing either changed nothing.
The cause was that each guest flushes as it starts, so 100 of them looked like a busy host for three seconds. The rate
must now have lasted for 10 s.

## Mass wake

100 seen `node-build` starts on an idle host over the network download 3.7 GiB, which the link carries in 11 s. The
profile had a third of the busy time in cache writes, mostly allocating pages.

| Option | Slowest start, s | Host CPU, s |
|---|---|---|
| None (five runs) | 12.9-15.4 | 31-39 |
| Histories cached compressed, decoded on another thread for each read | 15.8 | 44 |
| **The same, decoded on the reader's thread** | 12.1 | 29 |
| That, with half of the prefetch memory | 11.2 | 25 |
| Half of the prefetch memory alone | 13.1 | 34 |
| 2 threads for cache writes alone | 13.0 | 29 |

Halving the memory was not kept, since it halves the rate of sequential reads. Ordering by first use was already there.
A single seen start takes 0.12 s longer from compressed frames (0.88 against 0.77 s), so a history is cached compressed
only when the backlog exceeds 1/16 of the cache.

On a busy host the larger gain is space. The 8.8 GB of decompressed histories and the flushed data overflowed the 10 GiB
cache, so histories evicted one another unread: the host downloaded 8.2 and 8.8 GiB in 61 and 67 s. Compression alone
made that 3.7 GiB in 29 s.

That commit also made histories beyond half of the cache wait their turn. With a cache of 2.5 GiB, 100 starts downloaded
21 GiB with the old build, 13.4 GiB with compression, and 11.5 GiB with turns too, in 79, 44 and 53 s (one noisy run
each). Eviction takes from the largest owner, which is a disk whose turn it is. The turns were removed. Histories that
exceed the cache even compressed still evict one another.

An hour later the same machines were slower, and the gain on an idle host did not repeat. The final build took
15.6, 15.5 and 14.8 s, alternating with 15.0, 14.3 and 17.5 s. The link is the limit either way. The cache holds 5.4 GB
instead of 9.2 GB.

No history was rewritten during any of these runs, because a rewrite already waited for an empty backlog. But a host
that finishes first then competes with the others for the store and the network, with four rewrites at a time. Rewrites
now wait for 30 s after a mass wake, and run one at a time. That needs many hosts to show, and was not measured.

## A cache of a tenth of the data

Unseen `native-build` in 323 MiB, in seconds including a wake of about 0.15 s:

| Option | Runs |
|---|---|
| None | 6.5, 5.9, 6.0 |
| A compressed frame is also cached decompressed after one read in 16, instead of after the first | 5.4, 5.3, 5.8 |
| **That, and histories and small reads cached compressed** | 5.1, 5.1, 5.2 |
| That, with a read-around radius of 16 MiB instead of 8 | 5.1, 5.6, 5.3 |
| That, with half as much credit again | 4.9, 5.4, 5.1 |

The chosen option took 5.6, 5.2, 5.1, 5.2 and 5.1 s, alternating with 6.1, 6.0, 6.3, 6.2 and 6.2 s. The price is that the
seen start in that cache takes 0.78-0.90 s instead of 0.71-0.84 s.

## The final build

Alternating with the released build, three runs each, four unseen starts on a busy host:

| Machines | Build | Flush p99 before | During | Starts, s |
|---|---|---|---|---|
| One | Old | 181, 187, 181 | 274, 325, 266 | 7.5, 7.4, 6.7 |
| One | New | 178, 188, 186 | 203, 185, 207 | 7.4, 6.5, 6.7 |
| Network | Old | 190, 182, 191 | 314, 273, 347 | 9.9, 10.0, 10.0 |
| Network | New | 202, 201, 192 | 217, 211, 206 | 15.7, 9.2, 12.6 |

On an idle host, three alternating runs of 8497572 showed no change in sequential rates, idle memory or the first read's
p50. Two figures were worse in all three, and were not investigated: warm reads at depth 32 (105, 108 and 87 thousand/s
against 117, 111 and 117, one round each), and the slowest of 50 first reads of a full disk (380, 361 and 407 ms against
328, 328 and 338). Unseen `native-build` took 3.3 and 3.4 s against 3.5 and 3.6 s; in single runs, 4.1 against 4.7 s
after a crash, and 4.7 against 4.2 s on an aged disk.

## Idle memory

[data-path.md](data-path.md) blamed prefetched index pages for the 3.0 MiB of a dense idle disk. They are not the cause:
with `--page-cache-size=1M`, 12 disks of 1 GiB took 1.87 MiB each instead of 1.97. Hedging is. With 6, 3 and 1 copies, 12
disks of 2 GiB take 2.8, 2.0 and 1.5 MiB each, presumably for the receive buffers of each copy of the index pages. It is
still 2.7 MiB after 50 s, when the connections have closed, so the allocator keeps freed memory; purging at once changed
nothing. Three copies would add about 20 ms to the first read, so nothing was changed.
