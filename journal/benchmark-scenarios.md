# Benchmarks with neighbours, bursts and real links

## Problem

Every flush figure came from a steady, even load, after a warm-up, on `dev-store`'s link. That link acknowledges bytes
before it delays them and never drops a packet. Throwaway scripts on a kernel-shaped link found p99s of over a second
beside bulk writers, and hosts that did not recover from an overload. No benchmark of the project could show either.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where the loads live | A new benchmark, or options of `bench flush` | Options. Neighbours, bursts and links combine freely, and share one read-back |
| How the link changes | `tc` called by the benchmark, or a command that it is given | A command. The same run then works on a loopback device, a network card or a switch |
| Aged disks in seconds | The default image of 100 GiB disks takes 339 s | 110 disks of 1 GiB take 4.9 s and 36 MB, with the same runs and snapshots but a hundredth of the index. `--aged` takes a full one |
| The store's memory | A working set of 1 GiB per disk keeps growing for as long as a run lasts | 32 MiB per disk, scattered over it |
| A backlog at the end | Cancel it, or wait for it | Cancelling drops the slowest operations from the figures, and waiting can take minutes. The link limit is lifted, so they count with a lower bound |
| Time to recover | The last slow interval, or the first normal ones | Both. One noisy interval moves the first by a minute, and the second misses a relapse |

The scenarios reproduce the scripts. One run each of 781bcb7, on 32 cores at a load average of 30 to 55:

| Figure | Scenario | Scripts |
|---|---|---|
| p99 beside bulk writers, zonal log, kernel link | 1,053 ms | 540-1,400 |
| p50 while the link is halved, zonal log, `dev-store`'s link | 3,481 ms, with skew | 8,000-10,000, without |
| Mean of an occasional 16 MiB flush | 342 ms | 300 |
| Monthly cost beside 4 MiB flushers, zonal log | $6,433 | $7,500 |
