# Takeover and re-attachment

All runs: 100 disks at 50 flushes/s of 16 KiB, `bench takeover`, an idle 8-core VM.

## A dead host

Sealing and indexing take 0.5 s, reading the records 0.8-1.1 s, and writing the deltas about 1 s. All of it overlaps
the 2.75 s wait for the lease, which is the roofline, plus five round trips: 3.4 s. Measured: 3.7-4.0 s.

Commit objects put new records before copies and flag the copies, so recovery reads each header and then one range of
originals above the checkpoints: 394 MiB of a log of about 3 GB.

### Checkpoint interval

| `--log-size-target` | Interval | Last disk readable | Flush mean / p99 | PUT/s |
|---|---|---|---|---|
| 128M | 3 s | 3.9 s | 119 / 208 | 136 |
| 256M | 6 s | 3.8 s | 112 / 200 | 113 |
| **512M** | 13 s | 3.7 s | 103 / 186 | 112 |
| 1G | 26 s | 6.1 s | 101 / 181 | 112 |

Below 512M the lease hides any gain, and checkpoints take requests from commits. The interval follows from the byte
rate, up to 30 s, because bytes and not seconds decide the length of a takeover.

## Dividing the work

Over a real network one host was the limit: it downloaded 400 MB and uploaded 300 MB, beside its own commit objects
([fleet.md](fleet.md)).

| Option | Why not, or why |
|---|---|
| A delta that names records in the log instead of copying them | Nothing to copy, but a new format, and the log's lifetime would depend on every disk's next checkpoint |
| Each host recovers the disks that it wakes | A disk's records are in about 300 slots: 30,000 GETs in all, against 5,500/s for the log's partition |
| Divide the disks among hosts | Every host reads a part of every slot: 1,500 GETs per host |
| **Divide the slots among hosts** | Each slot is read once. It costs a pack for each disk and share: about 1,400 PUTs instead of 100 |

I first thought that a share had to be a contiguous run of each disk's generations, which needs the order of slots across
lanes. It does not. A host keeps the newest data of each block within its share, and returns a change set for every
record. The recoverer applies them in order, so the last writer of a block wins, and that one is exact.

Ten hosts on 6-core machines, nine of them busy with 5,000 flushes/s, and nine store shards. Links carried 230-480 MB/s.
The victim was killed and its API dropped packets. All 100 disks woke on one busy host, and were read back. The builds
alternated.

| Build | Last disk readable, s | The taker's flush p99 in those 10 s, ms (185-208 before) |
|---|---|---|
| One host copies everything | 6.1, 6.4, 8.0 | 1,338, 1,470, 2,210 |
| Shares | 3.9, 3.8, 4.2 | 199, 201, 253 |
| Shares; each wake proceeds when its own head is swapped; indexing overlaps the head reads | 4.1, 3.7; 4.1 with `--on auto` | 206, 196 |

The other hosts' p99 stayed within 2%. Sealing and indexing take 0.6-0.8 s, the heads 0.2-0.5 s and the shares 0.8-1.1 s, which
just fits in the lease. So the last row gains nothing here, and I had begun to remove it. It does gain without peers, on
an idle taker:

| Build | Last disk readable, s |
|---|---|
| One host copies everything | 5.7, 6.5, 9.3 |
| Shares, all on that host | 5.1, 6.5, 6.5 |
| With the two smaller changes | 5.0, 5.6 |

With two busy peers and a busy taker on links of 230-310 MB/s, one run took 7.1 s. A log of 16 shares needs eight peers.

Two later changes came from larger runs.

- With `--on auto` on 30 hosts, a takeover took 14.8 s. The 27 hosts that waited polled the descriptor every 50 ms with
  hedged reads, its shard throttled, and one in 30 of the recoverer's own reads backed off with them. They now poll every
  200-400 ms, unhedged.
- Without peers, 16 shares cost 1,000 PUTs more than one. Shares that stay on the recoverer are now five times as large.
  In `--scenario partition` on 8 cores, where the lease hides nothing, the forced disk took 3.6-4.0 s with no shares, 3.9-4.2 s
  with small ones and 3.8-4.1 s with large ones (three runs each, in parallel). A disk's delta still waits for every
  share, and for one more PUT than before.

## A live host that is sealed

| Design | Other disks stall | Forced disk readable |
|---|---|---|
| The host recovers its own log, then re-attaches | 5.3-6.0 s | 7.3-8.6 s |
| The host checkpoints each disk into its new log | 1.1-1.2 s | 2.3-2.4 s |

The first design had one code path, but both hosts downloaded the log and wrote deltas for data that the old host still
had in memory, and then it uploaded that data a third time. Now one swap publishes everything and names the new log.
The recoverer then finds heads that no longer name the sealed log. The model has the new step.

The second row includes two smaller changes. The forced wake polls its head instead of waiting for the whole recovery.
And it gives up on a holder that does not answer a health check in 0.3 s, instead of waiting 1.5 s for the sleep. That
wait was 3 s at first, which only slowed the case of a holder that answers but cannot reach the store (7.5-7.9 s
against 6.0 s).

## A paused or partitioned host

Its other disks stall for as long as the fault lasts, which in the benchmark is until the forced disk is readable, and
then for their re-attachment. That exceeded the target of 5 s. The timeline at 30150db, from
`RUST_LOG=info,wakedisk_engine::takeover=debug` on 8 cores of a 32-core machine:

| Phase, s | `partition` | `pause` |
|---|---|---|
| The sleep request, until its timeout | 1.5 | 0.3 |
| Sealing and indexing | 0.5 | 0.5 |
| Reading the heads | 0.25 | 0.25 |
| Repacking the records of all disks | 0.8; up to 2.1 | 0.8; up to 2.2 |
| The deltas, the rest of the lease, and the swaps | 0.4 | 1.0 |
| Other round trips: head, descriptor, `Sealing`, the wake's swap, the first read | 0.3 | 0.4 |
| Re-attachment of the slowest of 99 disks | 1.3 | 1.3 |

The lease puts the roofline of the forced disk at about 3.2 s. `pause` was there unless repacking was slow, and
`partition` never was. Three changes followed, none of them to a rule. Each row includes those above it (`partition`,
four alternating runs each, on a shared machine):

| Build | Forced disk readable, s | Longest stall, s |
|---|---|---|
| 30150db | 3.8, 3.9, 3.6, 3.8 | 5.2, 5.2, 4.9, 5.1 |
| Re-attachment uses the head that its caller saw, and loads the delta during the swap | 4.2, 3.8, 3.9, 3.9 | 5.2, 5.0, 5.0, 5.0 |
| The forced disk is repacked apart from the others | 3.4, 3.3, 3.6, 3.5 | 4.6, 4.7, 4.7, 4.8 |
| The descriptor is polled during the sleep request | 3.4, 3.4, 3.4, 3.2 | 4.5, 4.6, 4.9, 4.6 |

- The first shortens the re-attachment, the difference of the columns, from 1.25-1.34 to 1.07-1.18 s.
- The second costs one more GET for each slot with a record of that disk, a few hundred. A disk with more than a share of
  the log stays with the others, so that peers still divide it.
- The third only removes an outlier. A heartbeat that landed after the wake had read the descriptor was noticed when the
  swap to `Sealing` conflicted, and the wait for the lease began again then. In an engine test on a simulated clock, the
  wake took 1.9 lease durations from that heartbeat before the change, and under 1.5 after it.

Nine alternating runs of each build on another such machine, with the two scenarios and `bench fork` on separate cores:

| Median and range, s | 30150db | e70517d |
|---|---|---|
| `partition`: forced disk readable | 3.75, 3.62-4.75 | 3.35, 3.28-3.56 |
| `partition`: longest stall | 5.14, 4.90-6.14 | 4.73, 4.40-4.93 |
| `pause`: forced disk readable | 3.29, 3.13-4.10 | 3.25, 3.10-3.41 |
| `pause`: longest stall | 4.60, 4.37-5.67 | 4.32, 4.27-4.54 |

The old build was faster here than [on 8-core machines](regressions.md), where the new one was not measured. Beside builds
and tests (load average 25), one `partition` run without the third change still took 5.4 s.

| Not done | Why |
|---|---|
| A holder whose commits hang refuses the sleep request early | The forced disk is within 0.2 s of the lease's limit without it, and a false positive seals a working host. It might still help: the old host now returns while the recoverer swaps the other heads, and a disk that loses that race uploads its checkpoint twice |
| One swap both reclaims a recovered head and publishes the checkpoint | It saves one round trip, but is a new step that the model would have to check |

## Bugs found before release

| Found by | Bug |
|---|---|
| Model | A resume checked only the attachment id, which recovery keeps. After a crash, the guest's next flush would have vouched for lost writes. Heads now have `is_resumable` |
| Reading the code against the model's rules | A disk that closed because its head was unreadable let the log truncate its acknowledged records. It now gives up the log |
| The same | One damaged record kept a log `Sealing`, and so blocked all its idle disks. `Recovered` now lists damaged disks |
| Simulator | A forced wake's seal also evicted a later attachment of the same disk |
| Fault campaign | `sleep` on another host found a recovered head and reported success, and then the old holder re-attached the disk. Such a sleep now clears the attachment id |

In that state a snapshot lacks the cut-off guest's unflushed writes. Ending the attachment would not put them in the
snapshot, and would make a scheduled backup fail every guest of a briefly partitioned host. Refusing would also refuse
every disk of a crashed host, which looks the same. So the snapshot has the flushed writes, and the manual says so.
