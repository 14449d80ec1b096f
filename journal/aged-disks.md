# Benchmarks on aged disks and real blocks

## Problem

Every figure came from nearly empty disks, generated payloads and one store profile. Scripts that filled a 100 GiB disk
showed cached reads of about 100 ms, which no benchmark could see. A hundred such disks are 10 TiB.

## Aged disks

| Option | Outcome |
|---|---|
| Write manifests directly | Not built. It would take seconds, but ties the benchmark to one format and measures a layout that no host wrote |
| Age each disk by itself | Not built. One takes 274 s, so a hundred take hours |
| One base, and forks that diverge | Chosen. Each fork takes 0.65 s and stores 52 MiB of its own |
| Fill the base over four connections | Failed: an export allows one |
| Diverge everywhere before each snapshot | Not built. It stores each index ten times; a contiguous tenth for each snapshot stores it once |
| Copy a `--dir` store for each run | Not built. Commit objects would go through files, unlike in every other benchmark. `--base-dir` reads the image in place |
| Show old data to the checker as zeros | Rejected: a lost trim would pass. The checker sees one flushed write of the whole disk instead |

With hosts of f96b031, on 32 cores at a load average of 60 to 90, the default image took 339 s (fill 151, overwrites
123, forks 65), 689 s of the host's CPU, 1.1 GiB of its memory and 6.5 GiB of storage. The generator used a third of the
host's CPU time during the fill.

One run each on that busy machine, with hosts of f96b031, beside the earlier scripts:

| Figure | `bench index` | Scripts |
|---|---|---|
| Cached reads: GETs each, p99 | 1.37, 288 ms (20 disks, 20 s, 1 GiB cache) | 1, 198 ms (100 disks) |
| Pack bytes per scattered write | 27,700 (100 disks, 70 s, with the drain) | 15,000 to 25,000 |
| Drain of 100 disks | 9.8 s, 5.0 GiB peak RSS | 4.6 and 32 s |
| GETs per GiB of a cold sequential read | 42,400 | 42,600 |

The weakness is that divergence relies on a write replacing its index page. An index that appends deltas leaves the
forks sharing the base's pages until it folds them. `own_mib_per_disk` shows that.

## Real blocks

Replaying a recording in a loop repeats its bytes, which a stream codec would remove. XOR with a keystream for each
cycle would destroy the repetitions within the cycle too. A permutation of byte values keeps those and nothing else.
Guests rewrite identical blocks, so a table of content hashes cannot tell a stale block from a new one; each block
carries a trailer of 12 bytes instead.

Bytes per record with zstd level 3. The stream's window is 16 MiB, and the replay is two cycles.

| Trace | Separate: recorded, replayed | Streamed: recorded, replayed |
|---|---|---|
| `real-sqlite-wal` | 5,501, 5,549 | 1,985, 2,067 |
| `real-sqlite-rollback` | 3,515, 3,551 | 1,026, 1,089 |
| `real-git-fsync` | 3,946, 3,994 | 642, 703 |
| `real-dpkg` | 2,975, 3,025 | 2,090, 2,142 |

## The link

A FIFO of whole requests would put a small commit behind all of a 16 MiB pack, which TCP does not. The model serves
64 KiB segments round-robin. Neither was compared with a real link.
