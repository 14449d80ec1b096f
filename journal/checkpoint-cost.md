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
