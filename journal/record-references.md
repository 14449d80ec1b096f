# Compressing across a disk's records

## Problem

A commit object has room for a fixed number of bytes, so smaller records get more copies and land sooner. A journalling
guest writes the same data several times, at other addresses and offsets, and each record was compressed alone.

## Options

`cargo run --release --example record_sizes`: mean bytes per record, and CPU time to encode one. zstd level 1, windows
of 1 MiB. The machine was busy, and times varied by about 20% between runs.

| Records | Alone | References to identical blocks | One zstd stream per disk | Similar blocks as a dictionary |
|---|---|---|---|---|
| `real-sqlite-wal` | 5,611, 40 µs | 5,611, 37 µs | 3,975, 35 µs | 4,197, 54 µs |
| `real-sqlite-rollback` | 3,570, 28 µs | 3,483, 27 µs | 1,046, 15 µs | 1,230, 26 µs |
| `real-git-fsync` | 4,028, 41 µs | 2,697, 30 µs | 848, 21 µs | 1,547, 46 µs |
| `real-dpkg` | 3,205, 47 µs | 3,164, 45 µs | 2,366, 39 µs | 2,432, 50 µs |
| Generated, 16 KiB at 2:1 | 8,249, 12 µs | 8,249, 16 µs | 8,231, 20 µs | 8,249, 14 µs |
| Random, 16 KiB | 16,409, 14 µs | 16,409, 15 µs | 16,406, 15 µs | 16,409, 13 µs |

The two middle columns omit a few bytes of references or block indices.

- **Identical blocks** gain only for git.
- **A stream** is smallest and fastest, but holds a private copy of its window: over 1 GiB for 1,000 disks. It also
  forces a disk's records to be encoded one after another, and makes every record depend on its predecessor, even a
  random one, so that no log could be divided by slots.
- **Similar blocks** were chosen. Each 512 bytes of a block give one feature, the minimum hash of the 8-byte words at
  all offsets. The newest earlier blocks with the same features are the record's zstd dictionary. The window shares its
  buffers with the data that waits for a checkpoint. Only the selection needs the disk's lock. After 128 blocks without
  a match, the next 1,024 are not searched.
- **Adding each block's previous version** to the dictionary was expected to close the gap on git. It saved at most
  2 bytes per record on any trace, raised the time for generated data to 33 µs, and made unrelated records depend on
  each other, so that `peers_copy_all_data_of_a_large_log` failed. It was removed.

zstd parses a dictionary that starts with its magic number, which a guest's block may do. So every dictionary starts
with a zero byte.

## What recovery needs

A recovery has every record from the head's generation to the one that it decodes, and nothing older. The window is
therefore cleared when a checkpoint freezes its generations, and when the epoch changes or a generation gets no record.
Without the first of these, the simulator fails.

A full window is cleared, not advanced. So is one that began more than `memory_limit` / 8 of the host's flushed bytes
ago, which bounds both memory and the slots that a sequence spans. With 1,000 equally busy disks that leaves 128 KiB
each, and less gain than above. Slot headers carry each record's dependency count, and a takeover gives each sequence to
the share of its first slot.

`fsck` reads slot by slot, so it verifies a dependent record's checksum and dependency count without decompressing it.

## Results

4b3b089 against 3e2e848, alternately, on empty disks and the `standard` store, with every read verified. The load average
was 30 to 130 on 32 cores, so times are noisy.

| `bench flush --real-blocks --warm-up 10s --duration 35s`, 112 PUT/s | Before | After | Target |
|---|---|---|---|
| Serial, mean, ms | 61.1, 65.4, 64.0 | 56.4, 73.9, 58.1 | 56 |
| 5,000 flushes/s, p50, ms | 88, 89, 90 | 80, 88, 82 | 78 |
| The same, p99, ms | 154, 156, 159 | 142, 152, 146 | 140 |
| The same, host cores | 1.54, 1.51, 1.60 | 1.56, 1.44, 1.61 | |

The takeovers include the gain of [larger batches](takeover-memory.md#results).

| `bench takeover --real-blocks` | Last disk readable, s | PUTs | GETs | MiB read |
|---|---|---|---|---|
| No peers, before | 6.9 | 910 | 7,836 | 464 |
| No peers, after | 5.2 | 562 | 7,764 | 431 |
| Five peers, before | 5.3, 5.7 | 1,267, 1,294 | 11,703, 12,294 | 513, 593 |
| Five peers, after | 5.8, 4.2 | 1,060, 1,062 | 13,373, 12,195 | 502, 383 |
