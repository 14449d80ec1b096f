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

If the old host is paused or cut off from the store, its other disks stall for as long as that lasts, plus 1.4-1.9 s.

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
