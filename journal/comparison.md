# Comparing with other products

**Problem.** A ratio to a peer means nothing if the peer is misconfigured, or is not durable. The results are in
[docs/comparison.md](peers-of-0.3.0.md). Every run mentioned here and not there is in
[other-runs.jsonl](peers-of-0.3.0/other-runs.jsonl). Tuning figures are single runs, up to ten at once on 8 cores.

## One path for every system

`bench flush --uri`, `bench jobs --uri` and `trace replay` drive every system, wakedisk included. `bench wake` needs
wakedisk's API, so the script times wakes itself, from the launch of the process. That charges wakedisk for starting a
host, which in service is already running, but needs no judgement about which part of a peer's start is the wake.

`trace replay` refused the peers' empty disks, because they report every block as allocated. It gained `--assume-empty`.

## s3backer: the version matters

Debian's 1.5.4 has no NBD interface and had been measured write-through, at one round trip for each block. Version 2 is
an nbdkit plugin whose flush uploads dirty blocks in parallel. It turned out to be the strongest peer in most rows, so it
replaced 1.5.4.

By its source, a flush collects only blocks whose upload has not begun. With the default write delay of 250 ms, it could
return while an earlier block is still in flight. We set the delay to an hour, so that only flushes start uploads. That
does not cover concurrent flushes, so the open loop runs write-through.

| Block size | sqlite-wal, s | dpkg, s | pip, s | PUTs per flush | With `listBlocks`: sqlite-wal, s |
|---|---|---|---|---|---|
| 4 KiB | 31.7 | 14.6 | 24.4 | 13.4 | 32.8 |
| 16 KiB | 54.9 | 25.4 | 30.1 | 4.6 | 30.8 |
| 64 KiB | 38.1 | 20.2 | 27.5 | 2.3 | 29; another run failed verification |
| 256 KiB | timeout | | | | 29; another run failed verification |
| **1 MiB** | 29.7 | 15.5 | 19.3 | 1.5 | 31.8 |

`listBlocks` spares the GET before a partial write to an absent block, and with 256 KiB blocks was the fastest setting
(dpkg 12.9 s, pip 14.4 s, git 1.7 s). But in 2 of 10 runs with it, the disk returned zeros for blocks that it had been
given, and a third timed out, so it is off. We did not find the cause of these or of the other timeout; the build is a development snapshot. On 100 disks,
sqlite-wal took 32.4 s with 4 KiB or 256 KiB blocks, and 35.2 s with 1 MiB.

## nbdkit: the cache filter halves job times

The S3 plugin reads and writes a request's objects one after another, and a partial write costs a GET and a PUT.

| Object size | sqlite-wal, s | With the write-back cache filter | Cold start on a sparse disk, s | With the filter |
|---|---|---|---|---|
| 16 KiB | timeout | | timeout | |
| 64 KiB | 103 | 65 | timeout | 145 |
| 256 KiB | 106 | 46 | timeout | 54 |
| 1 MiB | 121 | 47 | 177 | 26 |
| 4 MiB | timeout | 59 | 171 | 19 |

On the full image, 4 MiB took 19.5 s and 16 MiB took 23.5 s.

## ZeroFS: one file system shares one flush

With six disks in one file system, ZeroFS 1 had a flush p50 of 211 ms and ran sqlite-wal in 46 s: a flush waits for the
one in progress. With a process for each disk it had 97 ms and 24 s, the best of any peer, so the six jobs use that.
The 100-disk rows keep one file system, which gives the fewest PUTs of any system.

ZeroFS 2's six jobs exceeded the first timeout of 3 minutes three times, which hid the short jobs too. With 6 minutes,
the longest took 205 s.

## Cold starts: two wrong guesses

**We expected every peer to pay a round trip for each of 1,444 dependent reads, about 160 s.** They do with small
blocks. But the store does not limit a client's bandwidth, and large readahead turns that into speed:

| s3backer, full image | Seconds | Downloaded MiB |
|---|---|---|
| 1 MiB blocks, 16 ahead | 7.9 | 291 |
| 4 MiB, 4 ahead | 12.2 | 198 |
| **4 MiB, 16 ahead** | 4.4 | 542 |
| 16 MiB, 4 ahead | 5.3 | 573 |

Wakedisk's read-around makes the same trade, 4.2 s for 512 MiB, so a new cold start is a tie. Only the access history
separates them. More readahead might be faster still; it tends towards downloading the disk.

**We first wrote only the blocks that the start reads.** On such a disk, readahead fetches almost nothing unneeded, and
ZeroFS 1 took 16.7 s instead of 46 s. The published runs write the whole 3.1 GiB image.

## Are the open loop's timeouts only the read-back?

No. With `--no-verify` and 150 s, nbdkit carried 1,976 of 5,000 flushes/s at a p50 of 35 s, and both ZeroFS versions timed
out again. s3backer carries the load on 4.0 to 4.6 cores, against wakedisk's 0.9 to 1.2. In one of its runs the store sent
4,222 of about 150,000 responses late; that run is its worst, not its median.

## Wakedisk three times

The runs that alternated with the peers used `8eab9d3`, and `977d280` for cold starts. The engine then moved compression to
a fixed pool, so all rows were measured again at `2535d75`. After the new [commit pacing](commit-pacing.md) they were
measured a third time, at `95163ce`, on other machines of the same type and without the peers. Those are published.
The baseline was 91a18e4, and s3backer was its commit `76bab14`.

| Three runs | Alternating | `2535d75` | Published |
|---|---|---|---|
| 1 disk, p50 ms | 48, 49, 53 | 47, 48, 51 | 49, 50, 51 |
| 100 disks, p50 ms | 59, 60, 63 | 58, 59, 59 | 53, 53, 54 |
| Open loop, p99 ms | 199, 205, 265 | 185, 190, 191 | 187, 190, 194 |
| sqlite-wal, s | 14.0, 14.1, 14.3 | 13.1, 13.6, 13.6 | 12.2, 12.5, 12.8 |
| First cold start, s | 4.6, 4.9, 5.7 | 3.8, 4.2, 4.5 | 4.3, 4.3, 4.4 |
| Second cold start, s | 1.4, 1.4, 1.8 | 1.3, 1.5, 1.6 | 1.4, 1.4, 1.5 |
| First read after a crash, s | 3.8, 3.9, 4.0 | 3.7, 3.9, 4.0 | 3.7, 3.9, 4.0 |

The last row is the price of the commit log and its lease: the baseline, which has neither, takes 1.2 s.

## Release 0.3.0, and filled disks

The published figures are now of 1a882da. The peers were rebuilt at the same versions and rerun, except ZeroFS 2, which
keeps its earlier runs. The baseline's column was dropped: it had 214 ms for one disk, 344 / 619 ms in the open loop,
47 s for `sqlite-wal` and 87 s for a cold start. All runs of the earlier round are in `results.jsonl` at d636a3c.

| | 95163ce | 1a882da |
|---|---|---|
| 1 disk, p50 ms | 49-51, empty | 50-53, filled |
| Open loop, p99 ms | 187-194 | 184, at worst 187 |
| First cold start, s | 4.3-4.4 | 3.6-3.7 |
| Second cold start, s | 1.4-1.5 | **2.0-2.3** |
| First read after a crash, s | 3.7-4.0 | 2.3 |

The second start became slower. 1.3-1.5 s of it pass before the disk is open, while the host starts and checks its store,
and the guest's reads take 0.5-0.9 s. The host's start was not profiled.

Filling mattered to one peer: ZeroFS 1's flush went from 110 ms and one PUT to 212 ms and 2.5 PUTs, while it downloaded
50 MB/s, presumably to compact. The six jobs were tried on filled disks too. nbdkit finished them, ZeroFS 1 did not fill
the disks in 8 minutes, and s3backer timed out twice with the machine idle. I blamed the filling, but on empty disks it then
timed out twice in three runs, and four of eight more had not finished after three minutes, when the others had taken
under one. This may be the unexplained timeout above.

s3backer's open loop saturated the machine in all three runs: the store sent 12,678 to 93,861 of its responses late.
