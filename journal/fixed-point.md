# Garbage that never went

## Problem

Every test of GC ended by deleting all disks, so a state in which GC stopped, looped or left data behind a live disk
passed. Scripts against 0.2.0 showed seven such states. The simulator now repeats GC until a pass changes nothing, at most
ten times, and then decodes the runs of each successor to check that it uses every remaining byte of its ancestors.

| State | 0.2.0 | Now |
|---|---|---|
| A merge fails because compaction replaced its input | No more merges or compaction until a sleep | 101 MiB stored for 81 MiB live |
| 60 snapshots with different histories | A compaction in every pass | None |
| 600 purged ancestors | `usage` times out | It takes under a second |
| 1 GiB written to a 64 MiB disk without a flush | All of it stays | 64 MiB |
| A purged disk whose only fork is soft-deleted | Keeps 64 MiB that nobody uses | None |
| 512 trimmed blocks of a purged disk | They stay | None stays |
| A damaged page of snapshots | The disk cannot be purged | It can |

Only the chosen options were built. The others were rejected on the reasoning given.

## Unflushed writes

The watermark must stay below every pack that a later flush may name, so one live block kept all later packs.

| Option | Verdict |
|---|---|
| Cut a generation after some amount | Publishes a state that no flush asked for |
| A list of protected packs in the head | Head swaps without a flush, and a head that grows |
| Delete packs whose blocks are all overwritten | One cold block in each pack still keeps 4,096 times the live data |
| **The holder applies a watermark of its own, with the unflushed extents as roots, and compacts sparse packs** | Chosen. It is safe only while the head has every record, since a record can name an overwritten pack |

A read that began before its pack was deleted was repeated only if the manifest had changed, which it has not here. The
collection therefore replaces the manifest by an equal one.

## The loop

A pack's live bytes are the most that one manifest has in it, so a pack of many snapshots' pages looks almost empty. The
threshold of twice the pages' size covers that, but its estimate left out histories, and is too low for small pages. The
directories are now read for the exact size, only once compaction is otherwise due. Discarding a compaction that freed
nothing was rejected: its uploads would be repeated in each pass.

## Chains

| Option | Verdict |
|---|---|
| Unlink empty tombstones, with their pins | A lock-free list over two heads and a pin. A collector that paused could link to a tombstone that has since become final, which frees live packs |
| Copy all inherited data every 16 forks | 6 GiB per fork of a 100 GiB disk |
| **A shortcut past empty tombstones, a marker so that listings skip them, and emptying the smallest beyond 16** | Chosen. It caches two facts that never change. Each purged ancestor keeps a pin and a larger tombstone |

## Erasure

Sparing packs that hold only what the successor itself overwrote would need a record of the packs' state at the transfer.
Without it, each inherited pack is copied at most once, so a purge costs at most one copy of the disk. **For a chain of
fragmented forks that is one copy per fork**, where 0.2.0 copied only above 1.23 times the live bytes.

At first a sleeping disk was erased by ordinary maintenance, at one pack per second. With packs of 256 KiB, one of about
fifteen runs of a random lifecycle test on a loaded machine had not settled after 25 s; four repetitions of its seed settled
within 3 s, so that cause is likely but not shown. Erasure now publishes up to 256 packs with one swap.

## Checks

Each new engine test failed with its fix or rule removed. 8,000 simulator seeds had no failure of the new property.
