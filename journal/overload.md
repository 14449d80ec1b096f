# Long storms and overload

Times are in ms. Unless stated, figures are single runs of `scripts/scenarios/run_scenario.py` on 1 Gbit/s, on 8-core
VMs that ran two scenarios at once, with one build whose mechanisms had switches. [Results](#results) has the repeats.

## Compaction's downloads

A ten-minute storm had a p99 of 940-1,030 in its worst 5 s, although it needs only 58 of 125 MB/s: 41 for records and 17
for checkpoints. CPU, index merges and the log's size did not differ between good and bad intervals. Every bad one had
compaction, which uploads 9 MB/s and downloads 22.

Six steps of compaction each sent up to 64 GETs at once. The responses overflowed the link's queue of 20 ms, which on a
loopback device the commits share. On a duplex link, their acknowledgements and responses do. Those GETs now take a permit
of the `background` window, which is a third of the bytes in flight, or 4 MiB, while the link is scarce.

| 200 s | p50 | p99 | Worst 5 s | Downloads, MB/s |
|---|---|---|---|---|
| Before (420 s) | 167 | 360 | 940 | 22 |
| A window of 3 MiB | 162 | 218 | 290 | 20 |
| And a moment's full link no longer cuts copies or compaction | 158 | 218 | 235 | 19 |
| The same with 1.5 MiB | 157 | 221 | 244 | 16 |

I first chose an eighth, or 2 MiB, from these short runs. After ten minutes, compaction then downloaded only 11 MB/s, and the
bucket had 6,821 MiB and grew linearly; 781bcb7 has 2,763. The chosen window gives 21 MB/s and 4,785 MiB, which still grow by
about 200 a minute. Plans wait for the window for seconds and may go stale, but that was not measured.

Reading victims from the local cache was not built. They are the oldest packs, and the scenario's cache keeps 15 s.

## What limits the busiest disk

It flushes 964 times a second with at most 256 in flight, so it needs a latency under 265 and gains on a backlog only
slowly. Worse, after any stall its 256 writes arrived as one flush of 4 MiB, which on a "full" link went to a pack. That
further round trip made the next group as large. And any burst of packs marked the link as full, so with half of it idle
the disk stayed in that state for minutes, without copies.

- A medium flush now goes to a pack only if the disk's previous flushes were large too.
- *Overloaded* means full for 85% of the last second. Only that limits compaction to 5%.

The backlog of a fourfold burst then took 49 s instead of 79, and that of 503s 5 s instead of 16.

## Light guests

| Cause | Change | Scenario | p99 without | With |
|---|---|---|---|---|
| Self-clocked fair queueing puts a new record behind one of every disk with a backlog | Start-time fair queueing | `burst`, worst 5 s | 991 | 634 |
| In a nearly full log, 64 KiB per object is 5 flushes/s for each disk: a light guest's own rate | A 1,024th of what the log has left | `burst` | 759 | 406 |
| A burst filled an open window of 32 MiB before any response showed it | Twice the need on a scarce link | `burst` | 505 | 406 |
| Each record had two chances of 50% | The lightest disks are in every object | `throttling` | 1,132 | 339-411, once 667 |
| Refused PUTs used the window but did not count as need, so it shrank to 6 MB | They count | `throttling` | 712 | 404 |

A disk is light by its bytes in 8 s. Over 1 s, a guest with 5 flushes/s often looked like one with 10: p99 543 against 330-453.

With half of the PUTs refused, every byte crosses the link twice, so there is little room. Light copies of 15%, 30%, 50%
and 100% of the new bytes gave 342, 783, 1,412 and 2,672. Weighting all copies by their disk's rate was not built: it would
take the copies from the busiest disk, whose limit is above. A first backoff of 80 instead of 20 ms gave 382-855.

## An object limit that capped throughput

An object had at most a quarter of the window, so that light records wait for little. That assumes many objects in each
round trip. The log stores get one, and so does a throttled main bucket. A closed window of 3.3 MB then carried 41 MB/s
whatever the link, which is exactly the storm. The limit now follows the request rate, and the log stores have none.

## The zonal log on a slow link

Its records cross the link twice, so its storm needs 100 MB/s. On an overloaded link they now get 60% of it, and the busiest
disks beyond that use the main bucket. The pacer already had that mechanism for its budget.

| Zonal `storm` on 650 Mbit/s, 40 s | p50 | p99 | p99 of the last 20 s |
|---|---|---|---|
| No limit | 65 | 12,734 | 3,550-13,933, with guests waiting for memory |
| 60% | 63 | 1,962 | 241-252 |
| 45% | 99 | 1,713 | |

With 45%, `halved-link-zonal` had a p50 of 56 instead of 30.

## The idle latency

Two of ten storms on `s3` had a p50 of 100 instead of 75, and storms behind the proxy varied as much. I suspected the rules
for when to learn, and tried a dozen variants in the controller's model without gain. Printing the samples showed the
cause. A hundred wakes are answered in order of latency, so the mean of the last eight looked like a store that had become
slower, and replaced the baseline. That mean now covers at least a second.

| Model, 12 seeds: median and largest p99 of the worst 5 s | `standard`, shared 1 Gbit/s | `s3`, unlimited | `s3`, shared 1 Gbit/s |
|---|---|---|---|
| Before (30 s) | 282, 302 | 200, 296 | 255, 317 |
| The baseline fixed (15 s, as below) | 282, 312 | 144, 160 | |
| An excess under 30% of it is noise, not 10% | 238, 262 | 144, 222 | |
| No probe of new sizes with 5 MiB in flight | 242, 264 | 142, 164 | 296, 344 |
| A commit's excess is at most twice the baseline (chosen) | 246, 250 | 138, 154 | 232, 256 |

The real binary's baseline was 41 ms, not 31, which left an excess close to that threshold, and half of its storms still
lost their copies. The margin on the excess is now 2.5 instead of 1.75, and an excess with 64 samples always counts. Each
size also takes 64 samples unconditionally instead of 16. With such a baseline, that took the model's serial p99 on `s3` from
148-214 to 90-100, and raised the storm's on a shared link from 262 to 272.

## Two faults on a slow link

A test on 100 Mbit/s began to fail with a latency of 21 s. Both causes were old, and had been masked by the seed.

- Uploads that share a link finish together. The rate was then so low that the queue looked like noise, and the window
  reopened to 32 MiB. It now stays closed while the latest PUT was late.
- Resends ignored the window. Behind a queue every record is overdue, so they raised the unanswered bytes to 123 MB. A full
  window now admits one object of them in each resend delay.

Copies also took 6% of an overloaded link while new records waited. Stopping them then took first sends from 82-90% of the
model's link to 91-93%.

## Deleting slots

At 57 writes/s, three of 30 seeds kept more than the 600 slots that the test allows. Deleting an eighth of the truncated
slots in each round, instead of a sixteenth, took 20 seeds from 458-613 to 366-539, at a p99 of 343-363. Deleting 1.05
instead of 1.02 keys for each new object gained nothing more.

## Ablations

| Removed | Effect | |
|---|---|---|
| The probe | Above | Deleted |
| Cutting copies faster on a full link; a latency ratio of 1.5 as a sign of one; the pack window that followed the copy window | All three, beside bulk writers on the proxy: 156-161 against 158-174. `burst`: 441 against 406 | Deleted |
| Discounting what was learned | The model's p99 on 1 Gbit/s is 235-253 instead of 214-219, and a PUT on 100 Mbit/s takes 2-3 s instead of 1.2 | Kept |
| A large commit that finds the gate full marks the link as full | The own p99 of 4 MiB flushers is 849 instead of 385 | Kept |
| Packs displace copies at once | The model's largest p99 on `s3` is 218 instead of 164 | Kept |
| Learning while the window is unused | The same: 228 | Kept |

The link now counts as full for 10 s instead of 2. Behind the proxy, 4 MiB flushers had alternated between records, which
filled it, and packs, which did not: their p99 was 406-1,887, and is 384. Small records and their copies keep 45% of a full
link instead of 33%, which took the small guests' p99 beside bulk writers there from 176 to 153.

## Results

One scenario at a time on each VM. fd511f8 is the final build, and 1a882da differs from it in compaction's window, the 64
samples and the stopped copies. Pairs are standard / zonal. Every run verified its blocks after a host kill.

| Figure | Target | 781bcb7 | 1a882da | fd511f8 |
|---|---|---|---|---|
| `long-storm`, worst 5 s | 280 | 1,049 | 271; proxy 267 | **283**; its other intervals at most 235 |
| Beside bulk writers | 160 / 30 | 733 / 949 | 132-143 / 23-26 | 140, 144 / 23, 24 |
| The same behind the proxy | | | **160-165** / 25-28 | 156, 160 |
| Beside 4 MiB flushers | 170 / 40 | 238 / 469 | 144-154 / 22-25 | 147, 149 / 23 |
| Their own p99 | No worse | 1,280 / 1,307 | 352-359 / 263-323 | 347, 353 / 274 |
| Both behind the proxy, standard | | | 155-**172**; 406-**1,827** | 161, 163; **1,317, 1,586** |
| Halved link, zonal p50 | 30 | 2,624-4,303 | 19-20 | 19-21 |
| Light guests meanwhile | 44 | 3,360-6,216 | 33, 34, **62** | 33-41 |
| Light guests, halved link, standard | 428 | 2,140 | 217-238 | 214-224 |
| Light guests, 503s | 428 | 2,185, 2,286 | 330, **431, 453** | 350-385 |
| Light guests, burst | 420 | 2,010 | 353, 355, **445** | 365, 407, **441** |
| Usual latency after the guests' own backlog, s | 5 | | 0-2 | 0-4; burst not measured |
| Zonal `storm`, p99 | 40 | | 38, **535**; proxy **179, 846** | **42** |

The guests' own backlog after 503s lasts 8 s, against 32 s in one run of 781bcb7. The zonal storm's slow runs were not
examined.

| Unlimited link | 781bcb7: serial mean; storm p50 / p99 | fd511f8 |
|---|---|---|
| `standard` | 58-61; 102-105 / 193-194 | 60-62; 101-104 / 186-192 |
| `lognormal` | 43-45; 59-61 / 99-101 | 42; 58-59 / 97-106 |
| `steady` | 115-117; 124-125 / 140 | 116; 125-126 / 139-141 |
| `s3` | 49-53; 76 / 132-139 | 48-56; 73-76 / 129-153 |
| `s3-correlated` | 53-55; 78-80 / 176-209 | 51-55; 73-82 / 147, 171, **266** |

781bcb7's three runs alternated with those of 1a882da, on a VM that also ran a long storm.
