# Traces, payloads and the history checker

The headline figures are the times of real jobs and cold starts, and every run has to show that no promise broke. That
needs a stand-in for a guest that runs by the thousand, and a check that costs less than the load. Figures here come
from a shared 32-core machine at a load average of 35 to 55, one run each.

## Payloads

Shipping recorded data would take over a gigabyte, and a second replay would write bytes that the disk already holds.
So a trace keeps one compressibility byte per 64 KiB, and the data is generated. All 14 traces take about 200 KB.

A block is a pseudorandom prefix, repeated to fill 4 KiB. A random prefix followed by zeros was rejected on reasoning:
the tails of all blocks would be equal, so a write torn in the tail would go unnoticed. LZ4 and zstd-1 both land between
0.93 and 1.02 of the requested ratio, for ratios of 1 to 7 and frames of 4 KiB to 2 MiB. One core generates 21 GB/s at
2:1 and 6.7 GB/s at 1:1, and verifies 7.3 and 5.8 GB/s. Long matches probably cost a codec less CPU than real data does;
that was not measured.

The first version seeded a block with `key(disk, index) ^ write_number` and masked the write number with the same key.
The two cancelled, so a block read from the wrong index was accepted as some other write. A unit test caught it.

## Checker

Keeping each block's last flushed version, and accepting that or any later one, finds a lost flush but not half of one.
Comparing a reopened disk with a copy of each generation finds both, but needs serial requests: with writes in flight
during a flush, the client does not know what the generation holds.

The checker instead solves for the moment at which each session's last generation was cut. It starts as the union of the
flushes' intervals from the last acknowledged one on. Each block read later narrows it: after the start of the write
that was seen, and before the end of any write that followed that one. Zeros do not say which request made them, so they
give a disjunction over sessions, and the narrowing repeats until nothing changes. This is arc consistency, not a
search: a contradiction that needs a case split over several zeroed blocks can be missed.

A forced wake may put the disk to sleep without the client knowing, so "every completed write" is also a valid cut
unless the client records that the host was killed.

Ten million writes and ten million flushes on 100 disks (a synthetic history) take 6.2 s to check on one core, 48 bytes
an event in memory, and 313 MB and 6.7 s to save. A test of 2,000 seeds of concurrent requests with six crashes each
finds no false alarm on a correct disk, and requires over 97% of the runs that lose flushes to be rejected.

## Recording

- Against a fast server, readahead completes before the next read is issued and so looks like a dependency. Recording
  behind 10 ms of read delay keeps such requests overlapped. It changes little: 92 to 96% of a cold start's reads are
  still on its longest chain.
- With default mount options, the Python import wrote 1.2 MiB of access times in 11 flushes, nearly all from the
  journal's 5 s timer, which fired only because the recording was slow. A replay would have waited for each. The traces
  use `noatime,commit=600`.
- The guess was 1,000 dependent reads and 80 MiB per cold start. The first workloads made up to 3,475 (pytest with a
  `conftest.py` that imports the scientific stack), 2,966 (scikit-learn) and 2,000 (ESLint). Lighter ones replaced them,
  before any prefetching existed. The shipped ones make 1,257 to 2,337 and read 41 to 118 MiB: small files keep the mean
  read at 27 to 51 KiB.
- The first dpkg job installed libraries: 18 of its 199 flushes were empty, and it read 29 MiB. Two packages with many
  files give 126 empty flushes of 220, and read 0.9 MiB.
- Think time includes FUSE, the loop device, the proxy and the machine's load: the same webpack build recorded 10, 16 and
  26 s. Prefetching runs during think time, so that overhead would flatter it. `bench wake` therefore replays without
  think time by default.

## Cold-start pairs

`--previous other` takes the start with the largest overlap below half, in 64 KiB chunks:

| Start | After | Seen before |
|---|---|---|
| `python-import` | `git-test` | 40% |
| `python-solve` | `git-test` | 34% |
| `node-check` | `git-test` | 22% |
| `python-plot` (held out) | `git-test` | 41% |
| `git-test` (held out) | `node-check` | 32% |
| `node-build` (held out) | `python-plot` | 15% |
| `native-build` (held out) | `node-check` | 11% |

`git-test` is the predecessor of the tuning starts, so it is less independent than the other held-out ones. Each
measurement has a cluster and disk of its own, since a reused disk would carry the history of earlier runs.

With a checkpoint per flush and no prefetching, on the standard store, `python-plot` waits 85.9 s for 803 GETs and
36 MiB even though it ran before. Wake to first read takes 260 ms at the median on an empty disk (p99 430) and 492 ms on
a full one (p99 711). Aging multiplies the GETs of `git-test` from 655 to 4,265.
