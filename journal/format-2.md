# Format 2

Format 1 was postcard: no field tags, one version for all objects, and seals and final tombstones identified by their
size. One more field would have meant a new copy of every type.

## Encoding

| Option | Result |
|---|---|
| Derive prost on the public types | Rejected: every id becomes a `Vec<u8>` and every nested value an `Option`, throughout the engine |
| Hand-written messages and conversions | Rejected: four edits for each field |
| One macro line for each field, converted through a `Wire` trait | Chosen |

Encoded size, and microseconds to encode / decode. Three alternating runs on a busy machine, each the best of 200 batches.

| | Format 1 | Format 2 |
|---|---|---|
| Record of 4 blocks at 2:1, zstd | 8,308 B, 15-20 / 1.9-2.2 | 8,308 B, 19-22 / 1.8-2.0 |
| Commit header, 100 different disks | 3,080 B, 10-11 / 14 | 3,535 B, 18-19 / 30-34 |
| Full, sequentially written leaf, zstd | 9,055 B, 71-74 / 41-48 | 5,849 B, 43-51 / 36-42 |

A commit entry costs 4.6 bytes and 0.1 µs more to write, beside a record of 8 KB. Leaves shrink because columns compress
better than rows.

- Caches and compaction pass a page's payload around without its section, so a page carries its own kind and version.
  Its prefix `80 00` is a non-minimal varint, which format 1 never wrote.
- Format 1 checked the version before the checksum, so a flipped bit could read as a newer version. The order is reversed.

## Without sizes

- **Seals.** Recovery reads every header anyway. It now reads a lane's last one before it writes the seal, which adds a
  round trip to sealing, in parallel with the other reads. Sealing without that read is safe too, but adds a seal with
  every retry on a damaged log.
- **Final tombstones.** Reading them would cost `list` a GET each. A marker beside the head costs one PUT and two GETs for
  each deleted disk, and halves the tombstones in a LIST, to 500. The first design, `<head key>.final`, was wrong twice:
  0.1.0 takes a name's last key for its newest head, and the marker of a lost tombstone would hide the next head at that
  key. The marker now sorts first and names the head's ETag.

## What 0.1.0 does with format 2

It reports every such object as damaged, and that stops its GC for the disk, so it deletes nothing. Reading its code found
four problems, each handled in the new release:

| Behaviour of 0.1.0 | Consequence | Handling |
|---|---|---|
| It cannot watch a new log | A new host whose three watchers are old is never recovered | Old logs do not count towards a watcher's three |
| It takes an unreadable descriptor for "not evicted" | It moves the disk to its next log, so a forced wake cannot win | The wake first rewrites the head in format 2 |
| It takes a new seal for a commit, and seals the next slot | A lane has two seals | The first one counts |
| It lists a disk with a new head as damaged | The log's slots are kept | New hosts check each old log that leaves the listing |

## Checked transitions

An illegal swap panics. An error would be gentler, but recovery files errors as damage, which a restore then discards, and
GC only counts them. A crash loses no flushed data.

`half_of_the_put_budget_at_most_doubles_the_p99` began to fail with this change. Over eight seeds its p99 was 333-719 ms
before and 348-657 after, with three above the limit each time: the tail was the throttle's.
