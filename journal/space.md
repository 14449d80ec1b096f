# Space with snapshots and purged ancestors

## Problem

In 0.1.0, compaction skipped every pack that a snapshot referenced, so a disk that always had one recent snapshot was
never compacted. A fork kept the whole snapshot of every ancestor. [The last section](#larger-disks) has
the figures before and after: 8.8 and 203 stored bytes per needed byte at worst.

Only the chosen options were built. The others were rejected on the reasoning given, and have no measurements.

## Compacting snapshots

| Option for the manifests | Verdict |
|---|---|
| Append the moved blocks to each manifest and merge, as for a disk | Every snapshot gets an index of its own |
| A table of moved frames that reads consult | One more lookup on every first read, and the table never shrinks |
| **Write each affected run again, and substitute it in all manifests** | Runs stay shared. Reads and takeovers run the same code as before |

| Option for a fork that races with the swap | Verdict |
|---|---|
| Move the name to a new snapshot id, and mark the old one | Needs no new rule, but a delete that has resolved the old id is lost, and a repeated fork no longer recognizes itself |
| Store the manifest in the pin | Every collection reads every pin |
| **Keep the previous manifest until a listing shows no pin** | One more swap per compaction |

Usage pages give a pack's live bytes per run, not their union over manifests. The maximum over manifests is exact while
history is linear. A new pack that mixed the blocks of several snapshots would look sparse forever, and be compacted
again and again, so blocks are grouped by the oldest manifest that has them.

A snapshot can capture a manifest whose background merge has not finished. Its overwritten data would count as live for
as long as the snapshot exists, so GC does that merge for it.

## Purged ancestors

| Option | Verdict |
|---|---|
| Release the pin once the fork names no pack of an ancestor | Helps only if the fork overwrites everything |
| Copy all ancestors' data once they hold 1.5 times what is needed | The peak is 2.5 times, in one burst of the disk's size |
| The ancestor's GC keeps the union of its forks' packs | Reads 1,000 manifests per pass for a shared base, and scattered overwrites empty no pack |
| Pin the nearest needed ancestor instead of the parent | A new pin on a marked snapshot races with a listing, also that of 0.1.0 |
| **A tombstone with one pin transfers its packs to that fork** | One swap. The fork's ordinary collection and compaction do the rest, and a base with several forks is untouched |

0.1.0 cannot decode a pin or a head of format 2, and skips the disk, so it collects nothing that they protect.

## Costs

With the method of the benchmarks, one run each.

| | 0.1.0 | Now |
|---|---|---|
| Rolling snapshots, 10 GiB: bytes moved per overwritten byte | 0 | 1.1 |
| The same: peak RSS, MiB | 430 | 1,255 |
| The same: stored per needed byte while 6% is overwritten every 7 s, worst | 2.9 and rising | 2.0 |
| Rolling snapshots, 256 MiB, while 6% is overwritten every 1.3 s, worst of 20 samples | 9.5 | 2.7 |
| The same every 9 s, worst | | 1.33 |
| Chain of 9 forks, 256 MiB, each overwriting 25% and living 45 s | | 1.17 to 1.45 in 6 samples |

The RSS was measured before a relocation's fragments were charged to the memory limit.

## What did not work

- A chain whose forks each live for 2 s is not compacted while it grows: a fork is pinned before GC reaches it. It peaked
  at 13.8 times (256 MiB) and 3.05 times (10 GiB), and fell only once the last fork stayed.
- Finding the inherited disks reads the tombstones one after another, and empty ones become final one after another. A
  `wakedisk gc` after 200 forks took 6 minutes on the standard store.
- Tombstones below an ancestor that still exists stay, without packs, until their successor is purged.
- The first model found no counterexample for `FinalizeOnlyAfterParent`, because each of its forks had a pack of its
  own. It needed a fork that trims its blocks.
- The simulator found an older fault: a victim that became garbage while compaction waited for a checkpoint was
  reported as damage.

## Peaks in 0.3.0

A holder looks for inherited packs only every five minutes, and the host that purged the parent skipped a fork that was
awake. It now deletes that fork's garbage at once. For a chain of 200 forks that each overwrite 4 MiB and live 0.7 s, the
peak fell from 117 times the needed bytes (0.1.0: 208) to **8.0**, with all changes of 0.3.0 together. Rolling snapshots
still peak at **2.9** while 6% is overwritten every 1.3 s: the excess is about 35 s of writes.

## Larger disks

Stored per needed byte, by the [documented method](benchmarks-before-0.5.0.md#space), one run each.

| Load | Data | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|---|
| Overwrite 6%, snapshot, delete the previous snapshot; 200 times, then 60 s idle | 256 MiB | 1.5 | 8.76 | 1.28 |
| The same, 30 times | 10 GiB | 1.5 | 2.92 | 1.29 |
| A chain of 200 forks with purged parents, each overwriting everything in order | 4 MiB | 2 | 203 | 1.02 after 60 s |
| The same, each overwriting 6% | 256 MiB | 2 | 13.96 | 1.16 after 101 s |
| The same, each overwriting 1% | 10 GiB | 2 | 3.60 | 1.62 after 465 s, when the run ended |
| 1,000 forks of a purged base, each overwriting 0.1% | 256 MiB | 1.5 | 1.12 | 1.02 |
| The same, each overwriting 0.01% | 10 GiB | 1.5 | 1.16 | 1.04 |

## Compaction that stalled

Sampling the bucket every second showed that the peaks came from periods without any compaction. There were four causes,
each of which now has a test that fails without its fix.

| Cause | Fix |
|---|---|
| Compaction waited while a merge was due, and under heavy writes the next one always is | It waits for one merge |
| It waited for a background checkpoint, whose timer each snapshot resets | It waits for at most one interval then |
| A full link postponed it, and an idle disk was next examined five minutes later. 575 MiB stayed for 81 | It resumes when the postponement ends |
| A holder looked for inherited packs only after a checkpoint, so forks that lived under 30 s never compacted | It reads the parent's head at doubling intervals after the wake: up to eight GETs for each wake of a fork |

None changes first reads or takeovers. Write amplification rises to what the thresholds always implied.

With 6% of 256 MiB overwritten every second, a round of compaction takes 3 to 4 s of dependent requests, and its garbage is
deleted up to 2 s later. The peak is then about 1.23 + 0.3 to 0.5 for the copies + 6 s of writes, or 2.1 to 2.5 in the samples.
On an overloaded machine the loopback link counts as full for up to 20 s, which gave **2.9 to 3.5**. A peak of 1.5 at that rate
would need a round within about a second, which a store with 110 ms per request does not allow.

A chain whose forks live for under about 10 s still keeps its garbage until one lives longer: the transfer of the packs,
the merge and the copy all need that fork's head, and its own fork pins it first.

## Overwritten bytes that counted as live

A disk with 450,000 very compressible blocks and 64 MiB of random data kept 168 MiB for 81 after that data was overwritten.
The overwrites were under an eighth of the blocks, so no merge found them.

| Option | Verdict |
|---|---|
| Merge once the newer blocks could hide an eighth of the bytes, at 4 KiB each | A true bound, but 128 times as many merges on data that compresses 128:1 |
| Add the bytes to `RunRef`, for the checkpoint's policy | Old runs lack them, and the usage pages already have them |
| GC merges by the runs' bytes before it compacts | Built first. It delays compaction for a merge that may find nothing |
| **The same when there is nothing to compact** | 93 to 95 MiB. The pages cost at most an eighth of the new bytes |

Trimming such data, or overwriting it with data that compresses better, is still bounded only by an eighth of the blocks.
