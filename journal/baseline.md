# The baseline: a checkpoint for every flush

`baseline` is commit `91a18e4e513f473dfea6590f08ba95a845125829`. Each flush uploads a pack and then swaps the disk's
head: two PUTs, one after the other. Flushes that wait on one disk share a checkpoint. Later designs are timed against it:

```sh
git worktree add ../wakedisk-baseline 91a18e4 && (cd ../wakedisk-baseline && cargo build --release)
wakedisk bench flush --host-binary ../wakedisk-baseline/target/release/wakedisk
```

## Figures

One host, the standard store, NBD, 16 KiB at 2:1 per flush; `bench flush --duration 20s --warm-up 3s`. Each cell lists
three runs, and every run was verified on a new host after the old one was killed. The machine, 32 AMD EPYC cores, was
oversubscribed by other work: its load average was 37 to 51.

| | Serial, 1 disk | Serial, 100 disks | 50/s, 1 disk | 50/s, 100 disks |
|---|---|---|---|---|
| Mean, ms | 221, 229, 216 | 229, 225, 226 | 359, 364, 369 | 839, 398, 363 |
| p50, ms | 218, 229, 216 | 229, 225, 227 | 354, 363, 368 | 428, 388, 356 |
| p99, ms | 386, 377, 361 | 386, 377, 384 | 636, 628, 616 | 4,828, 753, 679 |
| Flushes/s | 4.5, 4.4, 4.7 | 437, 445, 442 | 49, 50, 53 | 4,891, 5,083, 4,974 |
| PUT/s | 9.9, 9.7, 10.2 | 875, 891, 885 | 9.7, 9.7, 9.5 | 756, 847, 879 |
| PUTs per flush | 2.2, 2.2, 2.2 | 2.0, 2.0, 2.0 | 0.20, 0.19, 0.18 | 0.15, 0.17, 0.18 |
| GETs per flush | 0, 0, 0 | 0, 0, 0 | 0.04, 0.03, 0.03 | 0.27, 0.19, 0.04 |
| KiB uploaded per flush | 8.8, 8.7, 8.7 | 8.7, 8.7, 8.7 | 8.2, 8.2, 8.2 | 8.3, 8.1, 8.2 |
| Requests, $ per month | 130, 127, 134 | 11,501, 11,702, 11,628 | 129, 129, 126 | 11,314, 12,127, 11,773 |
| Host cores | 0.01, 0.01, 0.01 | 0.58, 0.74, 0.72 | 0.03, 0.03, 0.02 | 1.49, 1.39, 1.63 |
| Host peak RSS, MiB | 48, 49, 47 | 508, 548, 437 | 104, 107, 99 | 2,565, 2,316, 1,332 |
| Late store responses per 100 PUTs | 0, 0.5, 1.0 | 5.7, 1.0, 2.7 | 4.7, 2.6, 0.5 | 29, 15, 4.9 |

The serial mean is two requests of 110 ms. In the open loop a flush also waits for the rest of the checkpoint in
progress, which makes about 3.2 requests. In the first two runs of the last column the store often answered late, so
they overstate this build's latency; compare against the third.

`bench jobs`, 100 disks with one job each; mean time waiting on the disk, in seconds:

| Trace | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| git | 0.93 | 0.94 | 0.94 |
| git-fsync | 54.0 | 54.9 | 55.3 |
| sqlite-wal | 46.3 | 46.6 | 46.9 |
| sqlite-rollback | 45.9 | 46.0 | 46.2 |
| dpkg | 35.0 | 35.7 | 35.9 |
| pip | 15.1 | 16.1 | 15.6 |

Each run made 15,811 flushes and 27,606 PUTs, and uploaded 19.5 KiB per flush.
