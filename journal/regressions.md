# Regressions since the first release

`7e67ba8` (*old*) alternated with `95163ce` (*new*) on idle 8-core virtual machines. Each ran its own benchmark, client and
hosts. Six of the nine new partition runs also had a later change to duplicated PUTs.

## Suspected, and not found

[prefetch-isolation.md](prefetch-isolation.md) saw the first two worse in three runs of three. That did not repeat.

| Four runs each; cold starts three | Old | New |
|---|---|---|
| Warm 4 KiB reads at depth 32, thousands/s | 206, 180, 250, 216 | 227, 241, 217, 243 |
| Slowest first read of a full disk, ms | 375, 389, 360, 354 | 348, 363, 376, 341 |
| Cold sequential read, MB/s | 1,936, 2,062, 2,337, 2,171 | 2,202, 2,278, 2,094, 2,209 |
| Seen `native-build`, s | 0.61, 0.62, 0.65 | 0.53, 0.54, 0.52 |
| Unseen `native-build`, s | 3.6, 3.9, 3.8 | 3.7, 3.6, 3.5 |

## Found

| Nine partition runs each, otherwise three | Old | New |
|---|---|---|
| Slowest of 1,000 forks, ms | 940, 964, 920 | 1,057, 1,077, 1,067 |
| `partition`: forced disk readable, median and range, s | 3.9, 3.6-5.6 | 4.2, 3.9-6.0 |
| `partition`: longest stall of another disk, s | 5.4, 4.8-7.0 | 5.7, 5.4-7.4 |
| `pause`: longest stall of another disk, s | 4.7, 4.5, 4.5 | 4.9, 4.6, 5.3 |

**Forks.** The old client with the new host took 954 and 1,002 ms, and the new client with the old host 1,119 ms. The store
requests are the same. So the cost is in the client, which now reads the host's clock before each request
([late-requests.md](late-requests.md)). Concurrent requests now [share one reading](late-requests.md#sharing-the-probe).

**Partition.** The ranges overlap widely. The forced wake first waits 1.5 s for the holder to put the disk to sleep, so
the recovery, and not the lease, decides the time. The probable cause is that a disk's delta now follows all
[shares](takeover.md#dividing-the-work), which take 1,000 more PUTs and gain nothing within one machine. Larger shares
without peers gained about 0.1 s of it. A [timeline](takeover.md#a-paused-or-partitioned-host) later led to a fix.
