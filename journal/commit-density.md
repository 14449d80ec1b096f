# A dense host

`bench flush --disks 1000 --rate 50 --warm-up 25s --duration 12s --no-verify`: 50,000 flushes/s, on a 32-core machine
with the store and the generator. Each row is one run.

| Settings | p50 / p99, ms | PUT/s | Host cores | Peak RSS, GiB |
|---|---|---|---|---|
| Defaults | 229 / 308 | 1,685 | 10.1 | 2.1 |
| `--memory-limit=16G` | 221 / 297 | 1,655 | 9.5 | 2.3 |
| The same and `--log-size-target=6G`, under `perf` | 223 / 296 | 197 | 8.5 | 7.4 |
| Both, `MIMALLOC_PURGE_DELAY=10000` | 221 / 296 | 197 | 7.8 | 7.4 |
| Both, `MIMALLOC_PURGE_DELAY=-1` | 226 / 299 | 197 | 7.9 | 7.6 |
| Both, `TOKIO_WORKER_THREADS=12` | 223 / 294 | 197 | 7.1 | 7.2 |

## Defaults

The defaults carry the load at the same latency, and pay in requests. The log grows by 410 MB/s, so each disk writes a
checkpoint of two PUTs every 1.25 s. A larger log alone cannot fix that: 1 GiB of memory holds about a second of writes.
The host exceeded its budget 15 times over without saying so. It now logs a warning that names both settings.

## Latency

Commits keep 67 PUT/s, so an object has 6.1 MB and takes 61 ms to transfer. Each disk has ten flushes in flight, and each
waits for its ancestors, so the tail is the store's slowest request: 15 + 200 + 61 = 276 ms before any processing. Only
more requests lower it.

## CPU

No gain was established. Earlier runs with both settings took 7.7-8.6 cores, so the allocator's purge delay is within the
noise. Fewer runtime threads may save a tenth, but would cap a host's throughput, and the default stays.

Every durable generation also woke each disk's three tasks that wait for its closing. They now wait on a separate signal.
With that and the new pacing, alternating runs took 7.7 and 8.0 cores against 8.8 and 7.8. A third pair measured the
machine, whose processors were contended: both builds had a p99 above 4 s.

The profile is flat: zstd about 18%, system calls 28% (mostly socket copies and scheduling), `memmove` 6%, the
allocator 7%.
