# The PUTs of 1,000 busy disks

## Problem

1,000 disks with 5 flushes/s each took 219 PUT/s, against a target of 130. Commits keep 67 and heartbeats take 1. A
checkpoint takes two, so the target allows one per disk every 32 s. Three limits each force it sooner:

| Limit | Interval with 16 KiB at 2:1, computed |
|---|---|
| `log_size_target`, 512 MiB at 41 MB/s | 13 s |
| Three quarters of `memory_limit` at 82 MB/s, of which a disk holds half an interval on average | 20 s |
| `checkpoint_interval` | 30 s |

## Options

- **Let the interval follow the PUT budget**, where neither the log's size nor memory requires a checkpoint. Chosen: it
  leaves both bounds in place. It helps only with small flushes.
- **Raise both limits.** That meets the target, but nearly doubles the host's memory and gives a takeover 2.7 times the
  log. It is left to operators.
- **Publish checkpoints through the log**, with rare head swaps. Not built. At 13 s the packs alone take 77 PUT/s, or 145
  in all, so it meets the target only together with a log of 800 MiB. It also changes what GC may delete.
- **Packs shared among disks.** Not built. The heads alone take the same 77 PUT/s.

## Results

`bench flush --disks 1000 --rate 5 --warm-up 50s --duration 60s`, on empty disks, one run each. The load average was
about 100 on 32 cores, so latencies could not be compared.

| Flushes | PUT/s before | After | Peak RSS before, MiB | After |
|---|---|---|---|---|
| 4 KiB at 2:1 | 134 | 113 | 593 | 742 |
| 16 KiB at 2:1 (before: 35 s and 45 s) | 219 | 220 | 1,087 | 1,117 |
| The same with `--memory-limit=2G --log-size-target=1400M` | | 125 | | 2,034 |
| `--real-blocks` | 217 | 212 | 1,739 | 1,711 |

Real blocks were expected to meet the target once [their records were smaller](record-references.md). They do not,
probably because memory holds their 26 KiB per flush uncompressed. Keeping flushed blocks compressed is the next option.

## Interim checkpoints

Every byte must move from the log to a pack of its disk, so `N` disks at `R` packs a second hold `N / 2R` seconds of
flushes on average, in memory and in the log. The only free factor was the second PUT.

| Design | Result |
|---|---|
| Carry live records forward | Not built. It helps skewed load only, uploads the bytes again, and frees no memory |
| Publish a checkpoint by a log record | Not built. Each must be logged again at every turnover, and on log stores it is only as safe as they are |
| Upload packs, and keep all records until the head is swapped | Not built. The target would need 4 GB of log |
| One table of all interim manifests, named by a heartbeat | Chosen. At most one PUT a second, in the main bucket, and the head's watermark already protects the packs |
| Compress flushed blocks in memory, or evict them to the cache | Not built. Memory is now the bound, so this is the next step for 3,000 disks |

The log may also span twice its target when packs alone exceed their share. The two changes were not measured apart; by
computation, the first gives 148 PUT/s. The `interim` model has 361,000 states and seven rules. The engine test of each
[fails without it](#removing-each-interim-rule).

5,000 flushes/s of 16 KiB at 2:1 on empty disks, 30 s after a warm-up of 25 s. The host was then killed, one other host
woke every disk, and every block was verified. The machine had a load average of 70 to 130 on 32 cores, and runs did not
alternate, so only the counts are comparable.

| Disks | Build | PUT/s | Peak RSS, MiB | Takeover: MB read | PUTs | Seconds |
|---|---|---|---|---|---|---|
| 1,000 | 781bcb7 | 221, 227 | 1,043, 1,184 | 694, 712 | 5,180, 5,482 | 8.6, 11.3 |
| 1,000 | Budget without debt | 146, 147 | 1,234 | 1,197, 1,241 | 7,465, 7,468 | 7.7, 7.7 |
| 1,000 | afcc550 | 119 | 1,333 | 1,182 | 7,634 | 8.5 |
| 3,000 | 781bcb7 | 515, 517 | 1,219, 1,301 | 755, 778 | 15,849, 16,028 | 16.0, 19.3 |
| 3,000 | Budget without debt | **251** | 1,370 | 1,124 | 20,109 | 15.8 |
| 3,000 | afcc550 | **217** | 1,364 | 1,100 | 20,587 | 17.9 |

The first budget never went below zero. Checkpoints start in bursts, every 100 ms, so each burst began with two heads.

Four further runs, made two at a time while the machine was most loaded, did not keep up: with 1,000 disks the p99 was
2.5 and 8 s at 132 and 177 PUT/s, and with 3,000 it was 1.9 and 27 s at 240 and 782. The worst p99 of 781bcb7 under
similar load was 1.1 s. Memory now runs at its threshold, with 3 s of slack instead of 6. The cause was
[found later](flush-cpu.md#when-cpu-is-short).

While the store throttles, the share is divided by the throttle factor, and the log stretches by up to 1.4. Either alone
makes the p99 at 57 writes/s pass its limit of 380 ms, from 388. A stretch of 2 left 732 slots, against a limit of 600.

## A log that fills within seconds

On an idle 32-core machine, `peak-rate` then had a p99 of 4.6 to 5.3 s and carried 45,000 of its 50,000 flushes/s. Before
interim checkpoints its p99 was 323-495 ms. I had blamed the CPU, but the log's size showed a sawtooth up to its limit.

The interval ignored how long a checkpoint takes to release records. An interim one waits for the next table, for the
heartbeat that names it, and for the heartbeat after that: up to 4 s. At 400 MB/s that is three times the size target before
any interval, and new records wait from 3.5 times. A head swap needs up to 2 s.

| Option | Outcome |
|---|---|
| Raise the floors in the swap that names the table | Not built. It saves one of the four seconds, and changes a rule of the protocol |
| A higher limit on the log | Not built. The limit is what bounds a takeover |
| Swap heads while the log is large | Not built. Interim checkpoints that start while it is small still hold the floors |
| **The interval plus the delay spans at most three targets; above 134 MB/s no checkpoint is interim** | Chosen |

A model of two fifths of the size, 400 disks at 20,000 flushes/s with `--log-size-target=205M`, one run each on a busy machine:

| | p50 / p99, ms | Log after the first 5 s, MB | PUT/s in one second, after those |
|---|---|---|---|
| Before | 211 / 1,930 | 337-759 | 214-753 |
| After | 186 / 248 | 322-518 | 381-525 |

The price is the heads' PUTs on such a host. A checkpoint that waits up to 3 s for compaction is still not counted.

## Removing each interim rule

Each rule was removed from the engine by itself. The test that `tools/model/tests/engine_tests.rs` names for it failed.

| Rule | Removal | Failure |
|---|---|---|
| `CheckpointOnlyDurableGenerations` | The checkpoint does not wait for its records | The flush after a re-attachment does not succeed |
| `TruncateOnlyPublishedTables` | Records are released before the table's PUT | A block differs |
| `KeepEntryUntilHeadSwap` | An entry is dropped once one table has published it | A block differs |
| `KeepPublishedTable` | The previous table is deleted before the heartbeat | The wake finds no table |
| `ProtectInterimPacks` | `has_committed_changes` ignores `interim`, for all callers or only for GC | A pack is missing |
| `ReplayFromInterimCheckpoint` | Recovery ignores the table, or only its disks without records | A block differs |
| `IgnoreSupersededEntries` | `advance_head` accepts any generation | The check that a head's generation never falls panics |

Releasing the records after the table's PUT, but before the heartbeat, fails none of the 11 tests in `rules/interim.rs`.
By inspection it is safe: `prepare_descriptor` puts the raised floors and the table's number in the same descriptor.
