# Memory snapshots

## Problem

A sleeping microVM is a disk and a memory snapshot, and only the first was in the bucket. Firecracker loads a snapshot by mapping a
file privately, and overwrites a file of the right size in place. So memory can be an ordinary disk, with forks, GC and the access history.

The targets, for 2 GiB: a second sleep uploads at most 1.2 times the changed pages, and a guest that touches the same 64 MiB as last time has
them within 1 s on a new host.

## No cached writes

The plan was a FUSE file that uses the page cache. That allows shared writable mappings, whose dirty pages the daemon cannot see. A snapshot
of the open disk, a forced wake and every content version would then have needed a writeback first, and a way to learn that it had failed: the
kind of bug that ended the [block device](block-device.md).

Reading the kernel showed that none of this is needed. A file with `FOPEN_DIRECT_IO` refuses shared mappings, but serves private ones through
the page cache, and drops that cache at each `mmap`. So a mappable file is the same file as any other, no dirty page can exist, and a mapping
counts as an open, which makes `sleep` fail. `--mappable` changes only what follows. The price is that a VMM that needs a shared mapping cannot use it.

userfaultfd was not built. It needs code for each VMM, and its own recovery after a crash, whereas a page fault is resent like any read.

## Uploads

`bench memory` changes 16 MiB of incompressible pages.

| Change | Uploaded bytes for each changed byte |
|---|---|
| A write cache, as on any disk | 2.00, and 3.0 to 4.0 for 4 MiB |
| No blocks in the commit log | 1.00 to 1.01 |

We had not expected the first row. The VMM's `fsync` put the pages into a record, small ones in several copies, and the sleep then wrote them to a pack. A
mappable disk now flushes through packs, which takes one more round trip.

A full snapshot of a resumed guest first reads every page, so the host's cache has it. Writes are compared with that copy, and equal blocks are dropped: a
full snapshot of 1 GiB uploaded 1.01 times the changed pages. A comparison never waits for the store, or a freshly booted guest would download the snapshot that it replaces.

These ratios omit one upload. A guest that runs for more than a few seconds makes the host copy its history's scattered chunks next to each other: 186 MiB in the
first such resumption of 12 s, and nothing in the next two. That cut a wake's GETs from about 1,200 to 200–280.

## Resumption

Seconds from the wake's request to the last touch, on the `standard` store and 32 idle cores, with a release build. Each cell is the range of three runs, with two
resumptions each where there is a history. The guest sleeps at once, so its chunks stay scattered.

| Kernel's readahead | Runs of 64 KiB: no history | With a history | Downloaded, MiB | Runs of 8 KiB: no history | With a history |
|---|---|---|---|---|---|
| None | 2.72–3.03 | 1.72–2.30 | 99–121 | 2.75–3.05 | 3.50–4.82 |
| 16 KiB | 1.66–1.89 | 0.85–1.21 | 238–277 | 2.23–2.45 | 3.33–3.67 |
| 32 KiB, chosen | 1.81–2.10 | 0.86–1.10 | 227–271 | 2.21–2.49 | 3.17–3.72 |
| 128 KiB, the default | 1.75–2.12 | 0.85–1.07 | 305–330 | 2.96–3.27 | 3.34–3.92 |

**The target of 1 s is missed,** narrowly for runs of 64 KiB: the median is 1.05 s.

- Without readahead, 16,384 faults add about a second, or 60 µs each. With it, the kernel centres its window on the fault, so each run also
  reads its neighbours, and the history has three times the touched bytes. The sizes differ only in those bytes.
- `FUSE_NOTIFY_STORE` could fill exactly one chunk. It was rejected unbuilt: it waits for page locks that other faults hold until the server answers them, so a killed
  daemon might never exit.
- Runs of 8 KiB at uniformly random addresses touch about 7,000 chunks, and a history held 4,096. The misses then made read-around fetch the whole disk, after
  the history's small GETs, which was slower than no history. We have no trace of a real guest to say which pattern is typical.

### A larger history

A mappable disk now records four times `--history-size`. One run each of the second resumption, on 32 cores of which another job used about 8:

| Runs | History | Seconds | GETs | Downloaded, MiB |
|---|---|---|---|---|
| 8 KiB | 4,096 chunks | 4.05 | 3,618 | 2,531 |
| 8 KiB | 16,384 chunks | 2.93 | 3,237 | 979 |
| 64 KiB | 16,384 chunks | 1.29 | 1,147 | 228 |

Runs of 8 KiB still take as long as without a history (2.80 s), which fetches everything in large ranges. The history of 64 KiB runs fitted before, and that run was not
repeated on an idle machine. The following limits are computed, not profiled:

- The head, the history, the index pages and the first frames are four requests in a row: 0.44 s on average, and up to 0.8 s.
- A host has 192 prefetch GETs in flight, of 110 ms each. So 3,237 take 1.9 s and 1,147 take 0.66 s, which with the above explains most of both times.
- Without that limit, 979 MiB need 0.8 s of a 10 Gbit/s link. A frame has 64 KiB, so no prefetch of this layout reaches 1 s for runs of 8 KiB.
- A contiguous copy of only the touched pages would take 16 GETs and about 0.7 s. It needs a history of pages, and uploads 64 MiB where the guest changed 16, against the
  other target. It was not built.

## On real Firecracker

Firecracker 1.17.0 in its jailer, under emulation, with 384 MiB. A guest that commits to SQLite and git moved to a second host with a full snapshot and back with a
diff, and kept committing. The outdated pair was then refused. Two forks of its three disks resumed on different hosts.

With the write journal, all seven scenarios passed again: `move`, `clone`, `crash` with both cache types, `restart`, `upgrade` and `resize`. On a machine with a load average of 60 to 100,
`move` and `clone` took about 640 s, beyond the 570 s of their tests, and so ran without that timeout. In a first attempt, both `crash` scenarios also exceeded it, one before its guest's first commit; their repetitions took 230 and 300 s.
