# Guests that survive their daemon

## Problem

One panic or OOM kill ended every guest of a healthy machine. Their unflushed writes were only in the daemon's heap, so a guest
that reconnected had to be refused. [The write journal](../docs/internals/write-journal.md) describes the result, and
[benchmarks](../docs/benchmarks.md#crashes-of-the-daemon) has the figures.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the writes are | A mapped file in tmpfs, or in `/dev/shm` if the socket directory is on a drive | The cache's drive: wiping the cache must change nothing, and tenants' plaintext would persist. A memfd in systemd's store: a plain restart has none |
| Its structure | A linked list of segments, each change one store of a word | A ring: a bulk write replaces its data by extents in the middle, and a guest that never flushes would pin the tail |
| A full journal | It raises its base generation, and covers the guest again after its next flush | Waiting, or failing the write: the journal would then harm guests whose daemon does not crash |
| Bulk writers near the limit | They wait for their own uploads. On a full link, five of eight writers that overwrote recent blocks had overflowed, since a journal keeps overwritten entries during their upload | A rewrite before each upload: another copy, and it misses packs that wait for an earlier one. Charging the excess to `--memory-limit`: that would stall small writers too |
| Replay | The same generations are cut again, and the journal stays in use | Writing the changes into a new journal: that needs twice the space, and a second commit protocol for a crash in between |
| Copies of a journal | Each resumption draws a new wake nonce, and records it before its swap | Keeping the nonce: an older copy would match the head, and its guest would lack writes |
| The lease | Skipped only for a log that a head with the journal's attachment and nonce names | Skipping it for any log with the host's name: a later holder can have that name and be alive |
| A request that crashes the daemon | The crashing thread removes its guest's journal | Refusing after three crashes: that ends every guest, not the one. A count of 32 remains for crashes without a thread to blame |
| The check of the store | Its result is kept beside the journals until a graceful stop | Repeating it: it took over a second of each pause |
| The cache | Its header is saved each second, on a finalized bucket | Verifying the final descriptor, which a crashed process has not written |

One task that owns each export was considered twice. A resumption and an adoption turned out to need only `open_export`. The lock of a name also orders operations
that have no export, such as the wake or resize of a sleeping disk, so such a task would not replace it, and the exports kept their structure.

## A crash during an upgrade

At first the predecessor removed each journal after its swap, and the successor created another. Up to 64 disks are in transit at once, so a kill in the middle of an
upgrade of 90 guests refused 41 to 74 of them.

| Option | Result |
|---|---|
| Suspend the disk, and let the successor resume it | No new state, but a second swap in every guest's pause |
| Send the journal's descriptor, and with it the lock | The lock then proves nothing once both processes have dropped a message in transit, and each disk needs one more descriptor |
| Record the hand-over's nonce as that of a resumption | A resumption would skip the lease of a successor that never had the journal, and may be alive. Both swaps can also be in flight at once |
| **A third nonce, which marks the journal as in transit** | Whoever locks the journal first continues the guest. A resumption of a disk in transit waits for the lease, 1.65 s at most |

The simulator had no hand-overs. It now moves disks with the daemon's code, in a range of seeds of its own, so that the other seeds keep their runs.
Its oracle first failed 4 of 1,000 seeds: an adoption reads no head, so it can continue a guest that a forced wake has fenced meanwhile. That guest is like any of a
paused holder, and its reads and flushes are still checked. Killing the old process, the new one or both in an upgrade of 90 guests now refuses none (one run each).

## What failed

- A suspension whose response was lost ends as `Fenced` inside the engine, and at first abandoned its journal. An existing test of suspensions found that.
  A disk that closes with every write committed now keeps its journal, and the head decides.
- A peer's probe for a disk that had just been resumed waited until the host was ready, up to 10 s, so the peer could have taken the disk.

The fuzz target `journal` found nothing in 6.3 million inputs (five minutes, one core).

## Targets

The targets are 2.5 s for 100 guests and 4 s for 800, or 1.5 s and 2.5 s with log servers. With those, the pauses were at first 1.83 and 3.31 s (medians of three), and
are now 1.44 and 2.20 s (one run each). The changes were timed only together:

| Change | Expected gain, ms |
|---|---|
| The start reads the bucket's format and the marker of log servers at once, and hedges those, the cordon and the log's marker | 200 |
| The successor lists the lanes during its claim | 60 |
| Up to 1,476 disks are opened at once with 20,000 descriptors, instead of 156. The packaged unit's limit already allowed all | 1,000 for 800 guests |
| A small pack shares the PUT of its run | Only requests |

I had blamed the chain of requests for the 800 too, until a trace showed that only 184 of them had joined the takeover. The others waited for a permit, in five rounds.

| Last guest, ms after the kill | Claimed | Sealed | Records read | Run stored | Released | Awake |
|---|---|---|---|---|---|---|
| 100 | 436 | 641 | 875 | 1,175 | 1,312 | 1,400 |
| 800 | 685 | 920 | 1,297 | 1,973 | 2,131 | 2,309 |

Not tried: starting the takeover before the new log exists, and one swap for both the release and the resumption.

## The journal's cost

It was to cost at most 5%, and first cost 23% of a sequential write, 11% of writes at depth 32 and 8% of a serial flush.

**Sequential writes.** I suspected page faults. In a profile they were 1.3% of the host's samples, beside about 5% for the copy and 1% for the CRC. That is little, but all of it ran
under the disk's lock, for nearly as long as the connection's reader needs for the same bytes. Threads that waited for the lock could not run that reader either.
A large write now reserves its segments, fills them without the lock, and links them. If a flush has cut the generation meanwhile, it copies again.

| `bench io --size 4G --rounds 0`, one binary, 32 idle cores | MB/s | Host's cores |
|---|---|---|
| No journal | 1,674, 1,520, 1,530 | 4.7, 4.6, 4.7 |
| The copy under the lock | 1,283, 1,257, 1,257 | 4.1, 4.1, 3.9 |
| **The copy outside it** | 1,706, 1,590, 1,585 | 5.5, 5.6, 5.0 |

The roofline is the first row: the reader's copy from the socket.

**Serial flushes.** The 8% was noise. Four alternating pairs gave 0.555, 0.530, 0.481 and 0.490 ms with the journal, and 0.532, 0.583, 0.592 and 0.522 without. Its own functions
and the CRC are about 1% of the guest threads' samples at 3,000 flushes/s.

**Small writes at depth 32 still miss.** One thread serves them, so every microsecond counts. With fio on idle cores, two runs gave 60,000 and 50,000 a second, against 70,000 and 75,000 without the journal.

| Change | Result |
|---|---|
| A `compute` thread allocates the journal's pages ahead | Kept. 11 of the 12 samples in tmpfs's allocation left the guest's thread. The [rates afterwards](../docs/benchmarks.md#random-io) are 7% and 22% below those without a journal, too noisy to show its gain |
| Using the journal's pages as the write buffers | Not built: buffers live until the checkpoint, and journal entries only until the flush |

The two copies of a block, to the heap and to the journal, are 21% of that thread's samples, and both go to memory that no CPU cache has. So a design with a second copy costs about 10% here, and only the last row could reach 5%.

## Limits

- An earlier content of a journal that is written back in place, within one process and without a flush in between, was not detected until [K640](bugs/k640-journal-written-back.md).
