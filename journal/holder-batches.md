# One index object for a burst of wakes

## Problem

[At full size](time-budget.md), 100,000 wakes took 18.2 s, and waited only for the store's write limit. Each had 2.1 accepted PUTs: its swap, and its entry in `held/`.

The entry lets `list --host`, `list --state`, `drain`, GC after a takeover and the abandonment of a log find a host's disks without reading all heads. It justifies no
deletion. Hosts of 0.5.0 read only one key for each disk, and `fsck` reports a missing one.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Names in the descriptor, with the heartbeat | A wake would wait up to 1 s, and 0.5.0 drops the field when it claims the log |
| Write the entry after the swap | A crash hides the newest wakes for good |
| Only shared objects, behind a new format | They must be rewritten as their disks sleep, or a listing reads a head for each name ever woken. New buckets would refuse 0.5.0, and old ones gain nothing before `finalize` |
| **A shared object that stands for the entries until they are written** | Chosen |

A batch only defers the entry of a disk that stays awake, and then costs a little more in total: its own PUT and DELETE. A disk that sleeps within the minute saves the PUT and the DELETE
of its entry. The entries take 3% of the PUT budget, so 800 need four minutes; one PUT at a time had exceeded a small budget. After that, the bucket is as 0.5.0 expects.

- **When to batch.** Waiting for a PUT in flight would add a third of a round trip to each wake of a small burst. Eight unfinished PUTs stay single instead, and further entries collect for
  5 ms. A throttled store holds hosts at so few requests that this would rarely batch, so there the limit is one PUT, and the delay up to 200 ms.
- **How to know that no older host runs.** Reading every descriptor takes a GET for each pair of hosts. The marker of a log has a field instead, which a listing shows by its size. That LIST runs beside the batch's
  PUT, at most once in 2 s.
- **Listings** take one more LIST in a row, since a batch can be expanded between two concurrent ones. Four copies of each make up for that.

## Result

Real engines in simulated time: four hosts with 800 wakes each, 256 at a time, and their share of the full size's limits.

| | Accepted PUTs for each wake, with hedged copies | Last wake, s |
|---|---|---|
| Single entries | 2.05 | 14.4 |
| Batches | 1.18 | 7.9 |

One PUT for each wake would take 7.1 s at the limit.

At full size the wakes still took 1.55 PUTs each, and the last 14.2 s. The first 2 s had 2.6, probably hedged copies. Later intervals had 1.3 to 1.6, with only 2 to 9% of the PUTs refused: the
request windows keep refusals rare, and I had tied the delay to the throttle factor. It now also follows the time that recent swaps were queued. That has a test, but was not measured at full size here.

## What failed

Recognizing 0.5.0 by its marker left [K840](bugs/k840-old-host-ignores-batches.md): a host that starts later is in no listing. Batches now need [format 6](format-6.md), and the marker's field is gone.
