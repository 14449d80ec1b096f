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

## Log servers beside other jobs

In the last comparison of 0.5.0 with 0.4.0, up to 24 jobs ran at once, the log servers of all of them synced to one drive, and the hypervisor stole 20% of
the CPU time. Log servers were then slower than the log stores of 0.4.0, whose simulated latency does not depend on the drive.

| Median and range of three, ms | 0.4.0 with log stores | 0.5.0 with log servers | One job at a time: 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| `sqlite-wal` | 2,773 (2,759–5,316) | 12,143 (6,898–23,161) | 2,205 (2,197–2,266) | 419 (408–438) |
| `git-fsync` | 4,490 (3,191–4,498) | 7,967 (5,417–19,017) | 2,516 (2,476–2,656) | 402 (270–464) |
| `dpkg` | 3,023 (2,996–5,484) | 10,582 (7,845–11,580) | | |
| `pip` | 1,500 (1,214–1,747) | 2,836 (746–4,444) | | |
| Crash to first read without `--force` | 3,748 (3,634–7,827) | 4,238 (3,697–5,843) | | |

The repetition shows that the machine caused it, but not whether the drive or the stolen CPU did. It reached its timeout before the other rows and those of log stores.
