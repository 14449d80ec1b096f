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
