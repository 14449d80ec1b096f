# Pages of snapshots

## Problem

0.1.0 kept all snapshots in the head, which every checkpoint, wake and fork transfers. A step of four small writes and a
snapshot uploaded 14 KiB at first, and 73 KiB near the limit of 1,000. At the limit `export` failed, because it adds an
unnamed snapshot, and so did a rolling window, because deleted snapshots counted until GC dropped them.

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
|---|---|
| One object per snapshot, keyed by name | A head swap would no longer decide the races among snapshots, deletes and GC. |
| One immutable list beside the head | Checkpoints are cheap, but each snapshot rewrites the whole list. |
| Pages by hash of the name | Each snapshot needs a page PUT before its swap. Pins know only ids, and a deleted snapshot has no name. |
| Pages inside packs | Editing a sleeping disk would need a new epoch, which ends its last holder's re-attachment. |
| Up to 47 snapshots in the head, full pages of 32, and a directory of hashes | One snapshot in 32 takes one more round trip. Chosen. |

Loading a page moves its snapshots into the head in memory, and the swap moves unchanged pages out again. The
transitions and their checks therefore stayed as they were, and the model does not know pages. The risk is a collector
that sees a partial list, so it takes its roots through `get_all_snapshots`, which asserts completeness. The simulator
also uses pages of one and two snapshots.

## Result

In 0.2.0, latency and PUTs per snapshot are flat up to 10,000,
and first reads and takeovers read no page. Bytes are not flat: the directory takes 9 bytes per snapshot and is rewritten
with each page, so a step uploads 3.4 KiB at first and 6.7 KiB at the limit.

The list was the smaller cost. Each snapshot also has a run of its own, which a cold GC and fsck have to read. An fsck that
checked one manifest after another took 256 s for 1,000 snapshots in 0.1.0, and did not finish 10,000 within 300 s.
Checking each distinct run once takes 160 s for 10,000.

## Differences from a base

A directory now lists only its differences from an older one, and is written whole once they reach the square root of that
one's pages. A cold lookup takes one more GET. Uploaded bytes per snapshot of a sleeping disk, one run each:

| Snapshots | 1 to 64 | 65 to 640 | The last 576 of 10,000 |
|---|---|---|---|
| 0.2.0 | 904 | 1,233 | 3,753 |
| With a base | 1,014 | 1,290 | 1,461 |
