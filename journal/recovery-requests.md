# The requests of a recovered disk

## Problem

[At full size](time-budget.md), 33,600 disks of a lost zone took 32.6 s to commit again, at 6.7 accepted PUTs and 13 GETs each. The store's limits set that time, and
the phases ran in series, so that only one limit was in use at once: all heads, then all packs, then all runs and swaps, then the reads.

## Where they went

`bench takeover --disks 800 --real-blocks --disk-skew 1 --log-servers 3 --hosts 2`, with a trace of each accepted request, from the kill to the last flush. Debug builds that already had
[batches of entries](holder-batches.md), on a busy machine, so only the counts mean anything. One run each.

| For each disk | Before, 86 MB of packs | Before, 169 MB, with hedging | After, 108 MB |
|---|---|---|---|
| PUTs of packs and runs | 1.35 | 2.47 | 1.02 |
| Swaps | 2.00 | 3.47 | 1.00 |
| GETs of heads | 2.06 | 4.61 | 2.53 |
| GETs of the descriptor | 1.00 | 1.17 | Under 0.03 |
| GETs of the index and the first frame | 4.08 | 8.83 | 2.50 |
| **All PUTs; all GETs** | **3.5; 7.2** | **6.3; 15.3** | **2.2; 5.1** |

With hedging, the threads that send requests took more CPU time than decoding and compressing the log.

## What each change gains

Real engines in simulated time: two lost hosts of 800 disks with log servers, Zipf 1, and four survivors with six hosts' share of the full size's limits. Memory is scaled with the logs, so
that each has several batches. The survivors have no other load. The test is `lost_zone_with_logs_of_several_batches_takes_few_requests_for_each_disk`; one run of each row.

| | PUTs | GETs | Last disk, s |
|---|---|---|---|
| None of these | 5.51 | 9.37 | 13.7 |
| **All** | **2.10** | **6.24** | **8.8** |
| Without dividing the log by disk | 3.52 | 7.00 | 10.4 |
| Without releasing each disk as soon as its records are copied | 2.80 | 8.04 | 11.4 |
| Without letting a disk's only pack wait for room beside its run | 2.81 | 6.69 | 9.4 |
| Without the joint swap | 3.10 | 6.04 | 8.5 |
| Without batches of entries | 3.06 | 6.36 | 8.8 |
| Without sharing the read of the descriptor | 2.11 | 8.03 | 11.3 |
| Without taking the head from the wake | 2.10 | 7.31 | 10.2 |
| Without one GET for a small run | 2.10 | 6.97 | 10.1 |

Reads are the limit in this test, so the two changes that only save PUTs gain no time in it, and the joint swap costs a little. They count where checkpoints and sandboxes use the write limit.
One more change followed: the preload of a head's manifest, which takes two GETs for each run, is skipped while reads are throttled. That gave **2.08 PUTs, 5.17 GETs and 7.5 s**.

### One pack for each disk

A log was read in batches by age, and each batch gave each disk a pack.

| Option | Why not |
|---|---|
| Keep the records of small disks in memory until their last batch | It reads the journals once, but no disk is finished before the last batch |
| Append to a disk's open pack | The same, and all packs stay in memory |
| **Divide the disks into groups of one batch each** | Chosen |

The servers then pass over their journals once for each group. [Five such passes once took 2.9 s](takeover-phases.md) for a host that had its servers to itself, so there are at most five, in the order of
the disks' oldest records, and a log of one batch is not divided. On a shared server, a host's batches are apart anyway. The first two options were only compared by reading.

I expected the groups to suffice. But encoding outran the store, the room for packs that wait for their runs filled up, and the rest took two PUTs again. They now wait for that room while the
store throttles. The first version looked only at writes, which are not yet throttled when the packs begin: 1.34 PUTs instead of 0.99.

### The joint swap

The [obstacle](takeover-round-trips.md#not-built) was that a head's content version and last holder depend on the swap that publishes the recovery. The recoverer therefore builds that version exactly as it would
write it, and hands it to the wake with the ETag of the stored one. The wake's code is unchanged, and its result has a `swap_count` that is 2 higher. To every reader, 0.5.0 included, that is two swaps between two of its reads.

- The recoverer does not take a follower's word for the swap, since `Recovered` would release the disk without its flushes. It reads the head, so on a follower a GET replaces the PUT.
- A conditional wake takes no proposal, and neither does one whose former holder answers and can re-attach.
- `Recovered` now waits for the wakes, and idle disks wait for that, so they get proposals too. At first they got them at once. That passed most tests, but dozens of those wake an idle disk in order to wait for
  `Recovered`, and no longer did. They now get them once another wake has finished.

### One GET for a small run

A run's pages precede its directory in the pack, so a guest's first read fetches an estimate of their size with it. That also saves a round trip in any cold wake of such a disk.

## What stands in the way

At full size, before the last two savings of GETs, the recovery took 13.3 s. Beside 1,000 sandboxes a second, half of the hosts took 18 s and the last 33.6. There, 39 of 42 logs were `Recovered` within 24 s.
Of the three others, one had a recoverer that lost 1.8 of its 6 cores to steal. Two recoverers had stored their last packs after 18 and 22 s, and then waited 12 s while sending almost nothing, presumably for the swaps of their
followers' wakes. That was not isolated. A recoverer receives about 500 MB, and takes about 6 CPU seconds for it. Peers take none of the first `--log-size-target`.

## On an idle machine

Release builds of 0.5.0 and 252f1015, which also has other changes, three runs each. Milliseconds until the first flush, at p50 and for the last disk.

| `bench takeover` | 0.5.0 | 252f1015 |
|---|---|---|
| 800 disks at 25 flushes/s, Zipf 1, log servers, three busy hosts | 2,496 / 2,730 | 1,761 / 2,250 |
| 800 disks at 5 flushes/s, the bucket alone | 2,514 / 2,823 | 2,546 / 2,743 |
| 100 disks, the bucket alone | 2,374 / 2,544 | 2,244 / 2,363 |
| 100 disks, log servers | 1,045 / 1,268 | 905 / 1,140 |
