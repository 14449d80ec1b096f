# Comparison with other products

Wakedisk and three products that keep a block device in S3, on the same simulated store and with the same load generator.
In each row, wakedisk stands against whichever peer is fastest there.

Wakedisk is a development build of release 0.3.0, without [log stores](../docs/log-stores.md).

| Median of three runs | wakedisk | Fastest peer | Wakedisk is |
|---|---|---|---|
| Flush p50, 1 filled disk | 51 ms, with 4 PUTs | 110 ms, with 1 PUT (s3backer) | 2.2x faster |
| Flush p50, 100 disks | 53 ms, with 0.066 PUTs | 113 ms, with 1 PUT (s3backer) | 2.1x faster, with 15x fewer PUTs |
| Flush p50 / p99 at 5,000/s | 96 / 184 ms, with 0.022 PUTs | 162 / 8,116 ms, with 1 PUT (s3backer, [short of CPU](#flushes)) | Faster, on a quarter of the CPU time and with 47x fewer PUTs |
| Six recorded jobs | 0.7 to 15 s | 0.8 to 29 s (ZeroFS 1) | 1.3x to 2.0x faster |
| 100 SQLite jobs at once | 14 s | 33 s (s3backer) | 2.3x faster |
| A cold start that the disk ran before | 2.2 s, downloading 48 MiB | 5.3 s, 545 MiB (s3backer) | 2.4x faster |
| A new cold start | 3.7 s, 836 MiB | 4.9 s, 544 MiB (s3backer) | 1.3x faster |
| First read after a crash | 2.3 s | 0.5 s (s3backer) | 4.5x slower |

The last three rows include starting the server, which in service is already running: with the wake, that is 1.2 to 1.5 s of
wakedisk's cold starts and 0.3 to 0.6 s of s3backer's. After a crash, wakedisk fences the old host, waits for its lease to expire and replays
its log; s3backer and nbdkit do none of these. Wakedisk also spends requests and bytes on latency: with 100 disks it sends
2.6 times the PUTs per flush of ZeroFS 1, and uploads 54 KiB per 16 KiB flush, against s3backer's 16 KiB.

## Results

Each cell is the median of three to five runs, with the worst run in parentheses. Lower is better. "over" is a timeout.
[results.jsonl](peers-of-0.3.0/results.jsonl) has every run, with its options, CPU time and memory.

### Flushes

Each operation writes 16 KiB and flushes. The first two loads have one operation in flight per disk. The open loop offers
50 operations/s to each of 100 disks.

![Flush latency and PUTs per flush](peers-of-0.3.0/flush.svg)

|  | wakedisk | s3backer | nbdkit-s3 | zerofs-1-wal | zerofs-2 |
| --- | --- | --- | --- | --- | --- |
| 1 disk: flush p50, ms | 50.5 (53.1) | 110 (116) | 116 (118) | 212 (222) | 736 (757) |
| 1 disk: flush p99, ms | 142 (146) | 202 (203) | 202 (203) | 490 (501) | 1,599 (1,629) |
| 1 disk: PUTs per flush | 4.00 (4.02) | 1.00 (1.00) | 1.00 (1.00) | 2.46 (2.65) | 5.49 (5.61) |
| 100 disks: flush p50, ms | 53.4 (53.7) | 113 (114) | 114 (116) | 252 (260) | 1,583 (1,664) |
| 100 disks: flush p99, ms | 124 (146) | 202 (202) | 203 (204) | 413 (421) | 2,634 (2,919) |
| 100 disks: PUTs per flush | 0.066 (0.066) | 1.00 (1.00) | 1.00 (1.00) | 0.025 (0.027) | 0.11 (0.12) |
| 5,000/s open loop: flush p50, ms | 95.7 (98.7) | 162 (11,878) | over | over | over |
| 5,000/s open loop: flush p99, ms | 184 (187) | 8,116 (22,314) | over | over | over |
| 5,000/s open loop: PUTs per flush | 0.022 (0.023) | 1.04 (1.08) | over | over | over |

A run of the open loop has 90 s for 35 s of load and the read-back. s3backer needs 4.7 to 6.2 cores against wakedisk's 1.3,
which saturated this machine and delayed the store; on another it had 117 / 307 ms. nbdkit saturates the machine at about 2,000
flushes/s. ZeroFS serves one request at a time on a connection, and the generator opens one per disk; it may do better
with several.

### Jobs

Six disks each replay one [recorded job](../docs/internals/traces.md), with its pauses. The last three rows run `sqlite-wal` on 100 disks.

![Job times](peers-of-0.3.0/jobs.svg)

|  | wakedisk | s3backer | nbdkit-s3 | zerofs-1-wal | zerofs-2 |
| --- | --- | --- | --- | --- | --- |
| Job git, s | 0.65 (0.65) | 3.43 (3.84) | 6.90 (7.04) | 0.84 (0.93) | 3.38 (3.64) |
| Job git-fsync, s | 15.0 (15.3) | 36.0 (36.9) | 53.9 (57.5) | 28.8 (29.1) | 205 (211) |
| Job sqlite-wal, s | 12.4 (12.4) | 29.7 (29.9) | 43.5 (45.6) | 24.3 (24.9) | 176 (176) |
| Job sqlite-rollback, s | 12.0 (12.1) | 31.6 (31.9) | 53.0 (54.6) | 24.1 (24.1) | 167 (168) |
| Job dpkg, s | 5.92 (6.20) | 16.0 (16.3) | 23.6 (23.9) | 10.9 (11.5) | 79.4 (81.9) |
| Job pip, s | 7.68 (7.96) | 18.7 (19.5) | 34.3 (34.4) | 11.8 (11.9) | 60.4 (62.1) |
| 100 sqlite-wal jobs: p50, s | 14.3 (14.4) | 33.4 (33.7) | 47.9 (48.4) | 58.6 (60.4) | over |
| 100 sqlite-wal jobs: slowest, s | 14.7 (14.9) | 35.1 (35.5) | 50.4 (50.9) | 59.1 (60.6) | over |
| 100 sqlite-wal jobs: PUTs per flush | 0.084 (0.085) | 1.65 (1.65) | 1.65 (1.65) | 0.030 (0.031) | over |

The timeout is 6 minutes for the six jobs, and 3 minutes for the 100. In 6 of 11 runs of the six jobs, s3backer did not finish,
for a cause that was not found and may lie in our build or settings. Its column has the other five.

### Wakes

Each time runs from the launch of the server process on an empty cache, so wakedisk's includes starting a host.

- **After a crash**: one disk is killed with SIGKILL after 35 s of flushes. The read must return the last flushed write.
- **Cold start**: `python-plot` (1,444 dependent reads, 58 MiB) on a disk with 3.1 GiB of data, without pauses. The first
  start follows only the writing of the image, and the second follows the first.

![Wake times](peers-of-0.3.0/wake.svg)

|  | wakedisk | s3backer | nbdkit-s3 | zerofs-1-wal | zerofs-2 |
| --- | --- | --- | --- | --- | --- |
| First read after a crash, s | 2.31 (2.34) | 0.51 (0.63) | 0.63 (0.69) | 16.0 (16.9) | 7.57 (7.96) |
| First cold start, s | 3.68 (3.74) | 4.85 (5.45) | 18.2 (19.2) | 47.1 (56.1) | 28.1 (28.5) |
| Second cold start, s | 2.17 (2.28) | 5.31 (5.33) | 19.8 (20.3) | 41.2 (48.7) | 29.0 (29.6) |

## Systems

Every peer is configured to acknowledge a flush only once the data is in the store. Each has the fastest such configuration
that passed verification **for each scenario**, although a real disk has only one block size. Wakedisk has its defaults throughout.

| System | Version | Processes | Flushes | Jobs | Cold start |
|---|---|---|---|---|---|
| wakedisk | 0.3.0, before its release | One | | | |
| s3backer | 2.1.6 and later changes, as an nbdkit plugin | One per disk | 16 KiB blocks | 1 MiB or 256 KiB, zstd | 4 MiB, zstd, 64 MiB of readahead |
| nbdkit-s3 | nbdkit 1.32.5, S3 plugin | One per disk | 16 KiB objects | 1 MiB or 256 KiB, write-back cache filter | 4 MiB, cache filter |
| zerofs-1-wal | ZeroFS 1.4.5 with its write-ahead log, which 2.x removed | One; one per disk for the six jobs | | | |
| zerofs-2 | ZeroFS 2.3.0 | The same | | | |

- s3backer and nbdkit overwrite objects in place, so a crash can leave a mix of old and unflushed blocks.
- ZeroFS also encrypts its data. Both versions were built without link-time optimization, and 2.3.0 with SlateDB 0.16.0
  instead of its pinned fork, so release binaries may differ.
- With a process for each of 100 disks, ZeroFS should match its one-disk latency at one PUT or more per flush. That was not
  measured, nor was any peer's fencing.

## Method

Every run gets a new [standard store](../docs/internals/dev-store.md#the-standard-store): 20 to 200 ms per request, uniformly, plus its
bytes at 100 MB/s. That wide range rewards sending a request several times, as wakedisk does; on a store with steadier
latency its lead is smaller. The store does not limit a client's total bandwidth, which favors large readahead.

The same [`wakedisk bench`](../docs/internals/bench.md) and `wakedisk trace replay` drive every system over NBD on a Unix socket, and verify
every read. The store, the system and the generator share one virtual machine: 8 AMD EPYC cores, 32 GiB, Debian 12. The
systems took turns on the same machine, wakedisk last, except that those of the six jobs, which mostly wait for the store, ran at once.
ZeroFS 2 was measured earlier, on another machine of that type. [The journal](comparison.md) has the exact builds.

A *filled* disk holds a file system of 3.1 GiB, and the system restarts with an empty cache after writing it. The cold
starts use one, and so do the flushes and the crash of one disk, except on nbdkit, which does not fill it in 8 minutes,
and ZeroFS 2. Other disks are empty: ZeroFS 1 does not fill six in that time, and 100 do not fit the store's memory.
[Benchmarks](benchmarks-before-0.5.0.md#aged-disks) has wakedisk's figures for 100 full disks.

## Running it

You need Python 3.11 and the programs that [systems.toml](../scripts/comparison/systems.toml) names: `wakedisk`,
s3backer's nbdkit plugin (version 2), and the two ZeroFS
releases as `zerofs-1` and `zerofs-2`. `--systems` and `--scenarios` select a subset. The script turns off ZeroFS's
telemetry and gives every system the local store's credentials only.

```sh
sudo apt-get install nbdkit nbdkit-plugin-python python3-boto3 qemu-utils fuse3
cargo install --locked --path crates/wakedisk
scripts/comparison/run.py --systems wakedisk nbdkit-s3 --scenarios flush-1 --rounds 1    # 2 minutes
scripts/comparison/run.py > results.jsonl                                               # about 3 hours
scripts/comparison/report.py results.jsonl .                                            # tables and plots
```
