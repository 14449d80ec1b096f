# The fleet on separate machines

The figures are in `docs/benchmarks.md`. This is what bent, and what was tried.

## What worked unchanged

The 150,000 flushes/s ran at the first attempt, 10 ms slower than one host on one machine (p50 109 against 99). The
difference is the tunnel and the router on each host's machine. The congestion control that shrinks copies did not
engage: 40.6 KiB per flush, as locally. One partition needed work: see [throttling.md](throttling.md).

## Takeover over a slow network

The target of 5 s is missed. Fourteen pairs of a loaded victim and an idle taker ran at once, with four settings. The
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
also spare a busy taker's own guests (p99 875 ms during that half minute). It was not built.

## An unexplained run

The first run of the destroyed host followed the one-partition run on the same store, which still held 250 GB of
deferred garbage. Requests of all hosts timed out from 23 s before the fault, p99 was 6.5 s, and the takeover took 27 s.
I assumed that the shards were out of memory, but they peaked at 12-13 of 16 GiB. A single sick shard would look like
this: a lane cannot skip its slot, so one hanging request in thirty blocks most of the 32 lanes. It was not confirmed,
and it did not recur in three runs on fresh stores.

## 2,000 cold starts

With the previous start 30 s before the crash, 19 of 20 machines finished within 27.2 s and one took 32.5 s. The hosts
also uploaded about 30 GB meanwhile, rewriting hot chunks contiguously. With 60 s, more of that was done beforehand, and
the slowest machine took 25.2 s. The two runs were on different commits, and single machines vary by as much, so the gain
is not established. The roofline is about 14 s: the lease, plus 4 GB at 390 MB/s. Each 6-core machine also had to
decompress, cache and verify 8.8 GB, and run the tunnel.

## Density

An 8-core machine that also ran the store and the generator carried 25,000 flushes/s and collapsed at 50,000. The host
costs about 170 µs per flush. The profile is flat: zstd 13%, clearing new pages 12%, context switches 13%, copies 8%,
and no function of the engine above 2%. Nothing was changed.
