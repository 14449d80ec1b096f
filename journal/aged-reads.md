# Sequential reads and fsck on aged disks

## The problem

Overwriting 15% of 100 GiB in random 4 KiB blocks leaves 3.9 million frames in about 1,000 packs. Each pack spans the
whole disk, in ascending order of chunk, and has about 40 frames per GiB. Readahead advanced by 4 MiB, so each frame
took a GET: 42,000 per GiB. `fsck --verify-data` read frames page by page, again for each snapshot, and had not finished
after 9 minutes.

The lower bound without moving data is one GET per pack for each sweep, however wide the sweep is.

Unless stated, figures are GETs of `bench index --case sequential-read`: the first GiB of a stream, verified, on the
standard store. The machine's load average was 80 to 130 on 32 cores, so times say little.

## Readahead: each step by itself

| Step | 100 GiB at 128:1 |
|---|---|
| f96b031 | 24,206, 41,367, 42,262, 42,742 |
| Sorted runs as the index | 41,361 |
| Extend each GET of small fragments to its pack's fragments in the next 2 GiB | 3,224 |
| Also no hedging or overtaking for a read of more than 16 GETs | 2,721 |
| Also a read waits for a pending readahead plan | 2,182, 3,531 |
| Also consecutive misses in one region count once, and GETs extend to 1 MiB instead of 512 KiB | 1,998, 2,033, 2,322 |
| Control: the fifth row without the extension | 42,054 |

The extension adds no GET, so it is harmless where packs are too small to gain from it. A fixed second window for
small fragments, the first idea, would send 80,000 GETs for a short stream on a disk of single-frame packs.

While the first plan loaded 2 GiB of index pages, the guest's reads missed, widened read-around and started hydration.
Hence the fifth row. Four concurrent first reads also counted as four misses, which is the likely cause of its 3,531,
and of f96b031's occasional low figures: hydration fetches by pack too.

Of the remaining 2,000, about 1,000 are the sweep, 400 the large frames of 1.5 GiB, and 500 the first 8 MiB, before a
stream is detected. Over 12 GiB (reads not verified), the mean was 740 per GiB.

With 10 GiB at 2:1, the size to which GETs extend was lost in that noise: 1,009 and 1,455 at 256 KiB, 1,241 and 1,253
at 512 KiB, 1,090 at 1 MiB. The final build takes 1,050 to 1,115, against 386 on an unaged disk, and downloads 950 MiB
against 774. f96b031 took 18,356 and 18,534 (660 MiB), or 2,071 and 2,095 (930 MiB).

### Small caches

Extended frames are older than the rest of their scan, so a full cache evicted them first. They now have a cache owner
of their own: in `aged_reads.rs`, 560 GETs without it, 1,614 without any extension, and under 400 with both.

They were first allowed 3/4 of that owner's quarter, on the wrong guess that sweeps would be spread over time. All packs
are in fact due at once, while the previous sweep's frames are still needed. GETs per GiB over 7 GiB with a 1 GiB cache
(not verified; 1/2 was emulated with `--readahead-size=128M`):

| Share | Empty cache | 500 MiB of reread data in the cache |
|---|---|---|
| 3/4 | 1,030 | 4,385 |
| 1/2, chosen | | 1,900 |
| 7/16 | 1,770 | 2,233 |

## Defragmenting

This was at first not built; [the last section](#defragmentation-in-030) has what was. Its result was emulated by writing each of ten rounds of overwrites in ascending order, which is
what sorting each snapshot's small frames would leave (1.6 GiB at 2:1, verified, one run each):

| Layout | Old readahead | With the extension |
|---|---|---|
| Unaged | 391 GETs, 776 MiB | 386, 774 MiB |
| Ten sorted rounds | 3,486, 888 MiB | 697, 898 MiB |

So it does not replace the extension, unless it merges across snapshots, which then stop sharing. By calculation, it
uploads every overwritten block at least once more (2 KiB at 2:1), writes its index entry again, and reads 1,000 packs
for each 96 MiB that it holds: 80,000 GETs per aged disk, as many as one read of the whole disk. Forks could not apply it
to their parent's data. The extension writes nothing, and changes neither flushes nor takeovers.

## What remains

- The cost is about half a GET per pack and GiB. A disk aged by 6,500 checkpoints of 600 blocks would need over 3,000
  per GiB (calculated). Only merging small packs helps there.
- Read-around's credit counts bytes, but a region of an aged disk costs 150 GETs. 1,000 random reads of 64 KiB caused
  20,000 prefetch GETs, and a stream that followed them took about 5,500 for its first GiB. With a history copy
  probably running too, it took 7,347, against 363 before ageing; without earlier reads, 3,141 against 466 (1 GiB cache,
  share 3/4). Charging credit per request needs the cold-start benchmarks first.

## fsck

It now scans the pages of all of a disk's distinct runs in ascending order of chunk, collects up to two million distinct
frames, and verifies them by pack.

| | GETs | Seconds | Downloaded | Peak RSS, MiB |
|---|---|---|---|---|
| 100 GiB, ten snapshots | 9,442 to 9,443 | 27, 45; `lognormal` 18 | 1.2 GiB | 273 to 316 |
| The same in format 1 | 9,385 | 24 | 1.2 GiB | 297 |
| 10 GiB at 2:1 | 2,281 | 8 | 5.8 GiB | 590 |
| The same, f96b031 | 40,984 | 54 | 11.0 GiB | 288 |

It used to remember the usage of each page, a map of several hundred packs for each of up to 65,536 pages. An additive
checksum of 8 bytes now compares pages with their usage page. A frame does not record its runs: if one is damaged, the
pages are read again to name the affected snapshots. Reading whole packs was rejected, since it would report damage in
garbage. A fork that has merged its parent's runs has the shared data read again.

## Memory

- A prefetch GET now has at most 16 MiB of uncompressed frames. Compaction had put hundreds of MiB into one.
- A range that a read waits for cannot wait for the prefetch budget, which queued ranges may hold. It skipped the
  budget, and now reserves from a second pool, as do the gaps in a read's own GETs.
- Frames that are cached compressed were slices, which kept their whole response in memory. They are now copies.

Both tests in `read_memory.rs` exceeded their cap of 300 MiB before these changes.

## Charging requests

Read-around now pays at least 64 KiB of credit for each GET, and a history is not copied after reads that used up the
credit. Both were measured together, once, with a cache of 1 GiB: 1,000 random reads of 64 KiB took 12,484 GETs in all,
where prefetch alone had taken 20,000, and the following GiB took **6,415** instead of 7,347, against 881 before ageing. A
stream of 23 GiB took 3,200 per GiB. Cold starts were not measured again for this change alone.

The target of three times remains out of reach of prefetch. A GiB has 150 MiB of small fragments in 1,000 packs, and this
cache holds 128 MiB of them, so a stream reads each pack more than once per GiB. Only moving the data helps.

## Defragmentation in 0.3.0

GC now sorts scattered packs by chunk. The earlier estimate of 80,000 GETs assumed that all 1,000 packs are merged at once.
Sorting about 85 at a time leaves a dozen sorted groups, which the extension of readahead covers in a few GETs each.

| Question | Option | Verdict |
|---|---|---|
| Finding scattered packs | Scan the index in each pass | 45 MB for each changed disk |
| | Scan after each large merge, or note it when a pack is written | The knowledge is lost with a sleep, and disks sleep often |
| | Sample a page of each run | Cannot tell whether sorting would gain, so it may repeat for ever |
| | **Count windows and blocks for each pack in the usage page** | No further request, on awake and sleeping disks. Older readers skip the columns |
| Publishing | Append the moved blocks as a run | Works only without snapshots, and needs a lookup for each block and then a merge |
| | **Relocate and substitute runs** | The code and the modelled rules of snapshot compaction, unchanged |
| Snapshots | Sort across them | The new packs would look sparse to the usage of any one manifest, and be split again |
| | **Sort within the oldest manifest that has the blocks** | Up to 15 packs for each snapshot stay scattered |

Only the chosen options were built. One run each on a machine with a load average of over 100, with all reads verified.
The first five rows are of a disk of 100 GiB with 4 million overwrites at 30,000 to 40,000 a second, 20 s of rest, and a new host
with a cache of 1 GiB.

| | Before (d636a3c) | With defragmentation |
|---|---|---|
| GETs for 1,000 cold random reads of 64 KiB | 13,420 | 4,573 |
| GETs and seconds for the following sequential GiB (488 GETs before ageing) | 8,172; 14.2 | 1,233; 4.0 |
| GETs and MiB for 40 cold random reads of 4 KiB, prefetch included | 3,789; 50 | 1,812; 159 |
| Uploaded bytes per overwrite, with data that compresses to about 25 | 98 | 175 |
| Host CPU seconds and peak RSS in MiB during the overwrites | 77; 728 | 115; 1,070 |
| GETs of `bench index --case sequential-read` | 2,355 | 1,353 |

Defragmentation kept pace with those writes, at 6,500 GETs in all. A first read takes the same round trips as before, and
a takeover is unaffected, since neither the log nor the number of runs changes; neither was timed for this change alone.
The 40 random reads download more because hydration now gets through its credit within them, which is a guess.
