# GC that keeps up with chains and trees

## Problem

Eight chains that replace a disk by its fork every 2 s stopped a host's GC ([K610](bugs/k610-fork-chains-collapse-gc.md)). The patches of K611 to K617 had
removed the lost entries, but not the cost. Four tests with default settings, in `sustained_churn`, measured what remained:

| Cause | Evidence before |
|---|---|
| Each emptied ancestor led to its chain's owner again, and an owner that had been purged led to the next. A job chased its chain for ever, and every purge added a job | 16 chains: an unrelated purge took 600 s |
| An ancestor confirms only the newest shortcut to it. A collector with an older view fell back to the parent of each tombstone | Read from the code |
| A tombstone that lost its successor read and listed all its ancestors, as did the next one | The last purge of 200 generations: 41,370 requests in 600 s, and not finished |
| The entries of a job waited for each other after each round, and a large purge queued 800 deletions ahead of each step of a small one | 103 s beside 30,000 packs |
| The first pin of each snapshot was confirmed by a GET | With 399 forks of the current content: 404 requests for `usage`, and 544 for a purge |
| Nothing bounded the ancestors of a chain that only appends, since no generation lives until its maintenance | See the wrong guesses |

## Design

- **One transfer leads to one examination of the owner.** That one deletes the inherited garbage even of a tombstone, and leaves the next transfer to that tombstone's own entry.
- **Conditions instead of events.** Whoever collects an owner, its holder included, removes the skipped tombstones from the indexes, and examines the oldest ancestor if that can become final.
- **A shortcut is proven forwards,** from its ancestor along the successors. If they lead elsewhere, the walk ends. The tombstones on that path join the preconditions of the deletion.
- **A tombstone needs nothing once its last successor does not** (`FinalizeAfterLastSuccessor`, the only new rule). The oldest ancestor therefore gives up its pin at once.
- **Entries run independently,** a disk waits for the rate with one batch at a time, and small requests pass the batches.
- **A purge pays for the reads that follow it.** A generation costs 90 to 200 requests, so no fixed rate holds for every load. Deletions and PUTs stay within `--gc-rate`.
- **The compaction of every fourth generation also empties the smallest ancestors.**
- **A pin of a snapshot that the head has needs no GET.** Ids are random, so a corrupted key would name an unknown one.

| Not built | Reason |
|---|---|
| Splicing an empty tombstone out of its chain, which would free its pin at once | It is a lock-free deletion from a doubly linked list. 0.5.0 would take the missing pin for the end of the chain and delete live packs, and so would a rolled-back ancestor |
| A cache of the ancestors' heads and listings | It saves about half of a generation's requests, but only while a chain stays on one host |
| A default rate of 1,000 | It fails at a higher load, and lets each large purge delete three times as fast |
| Deleting the successor's pin once the last successor is finished | That DELETE would need every tombstone in between as a precondition. A swap of the ancestor is abandoned after a gap in the heartbeats |

## What is not bounded

A skipped tombstone keeps its pin and its copy, about 300 bytes, for as long as an older ancestor has packs. The purge of a chain's last disk frees
all data in a bounded number of requests, but those tombstones then become final one after another, at about 27 requests each. The cost is constant
for each purge only if that is counted towards the purge which made the tombstone.

The pins of a parent take about five requests for each 1,000 snapshots, of which there are at most 20,000. A host that has not cached the pages of those
snapshots also reads them. An ancestor with over three packs of live data is not emptied by a short-lived fork, so a large disk can have more than 16.

## Wrong guesses

- The first version let a job transfer the owner that it had reached, and follow on. At 20 to 200 ms a request, one such step took as long as a generation, so it
  never arrived, and an existing test of space failed with 1.74 instead of 1.5.
- An appending chain collapsed in simulated time after 230 generations, but not on the binary. Only the API's sleep waits for the compaction, and the test
  called the engine's. It shows what happens without that compaction: 1,773 ancestors with packs after 1,992 generations, and 852 requests for each.
- At 20,000 forks, a purged parent rewrote all 625 pages of its snapshots for each purge of a fork. The smaller test had not shown it.

## Measured

All runs shared a machine whose load was 90 to 280. Requests include those of the users' operations.

### 10,000 generations and 20,000 forks

Real engines in simulated time, at 15 to 40 ms a request (`WAKEDISK_CHURN_SCALE=25`), and the binary on a store with 1 to 2 ms, at ten generations a second:

| | Requests for each generation | `usage` | The last purge, until all data is free |
|---|---|---|---|
| 200 generations that overwrite, before | 103 | 13 | Not within 600 s and 41,370 requests |
| The same, now | 86 | 13 | 117 requests, 3.9 s |
| 10,000 generations that overwrite | 87 | 13 | 121 requests, 3.9 s |
| 400 generations that append | 211 | 19 | 153 requests, 4.5 s |
| 10,000 generations that append, with packs of 1 MiB | 332 | 31 | 280 requests, 7.3 s |
| 10,000 generations that append, on the binary | 91 to 128 | 29 | 60 requests, 2.1 s |

The 332 exceed the test's bound of 250, so that test fails at this scale. The likely cause is the limit above: its 21 MiB are many times three of its small packs.
After that last purge on the binary, 6,639 skipped tombstones remained, and 666 of them after 20 minutes, when the run was ended.

| Requests for `usage` / for the purge of one fork | 399 forks, before | 399 | 19,999 | 19,999 on the binary |
|---|---|---|---|---|
| Of a named snapshot | 7 / 23 | 7 / 23 | 10 / 33 | |
| The same, with a purged parent | 16 / 78 | 16 / 78 | 17 / 90 | |
| Of the current content | 404 / 544 | 7 / 132 | 102 / 262 | 107 / 265 |
| The same, with a purged parent | | 16 / 154 | 16 / 249 | 19 / 258 |

Each of these purges had freed its packs after 2.0 to 2.2 s. Sixteen chains at 8 generations a second took 149 requests for each, and an unrelated purge 2.1 s.

### An hour at 8 lifetimes a second

`tests/reproductions/run_agent_traffic.py` ran 28,792 verified lifetimes on one host with default settings and the standard store, on a release build from before the fixes of
K850, K851 and K940 to K944. GC counted no error, and `fsck --verify-data` found no problem. Samples are a minute apart.

| Minutes | 1-10 | 11-20 | 21-30 | 31-40 | 41-50 | 51-60 |
|---|---|---|---|---|---|---|
| Packs in MiB, mean / maximum | 160 / 183 | 176 / 190 | 193 / 204 | 193 / 207 | 188 / 204 | 185 / 198 |
| Batches in the queue, mean / maximum | 480 / 779 | 750 / 893 | 828 / 901 | 947 / 1,039 | 903 / 987 | 1,012 / 1,212 |
| Unfinished tombstones in `deleted/`, mean / maximum | 204 / 236 | 262 / 288 | 309 / 336 | 318 / 342 | 309 / 344 | 338 / 372 |
| Pins, mean / maximum | 1,251 / 1,892 | 2,381 / 2,606 | 3,175 / 3,507 | 3,684 / 3,923 | 4,200 / 4,420 | 4,091 / 4,384 |
| Slowest purge of an unrelated disk, s | 2.8 | 2.2 | 3.5 | 3.3 | 3.4 | 2.6 |
| Requests of all kinds for each lifetime | 186 | 196 | 198 | 205 | 201 | 212 |

Stored bytes are level from minute 20 on. The queue is nearly level from minute 30 on, but its last ten minutes were the highest, so a slow drift is not ruled out.
All packs were gone 26 s after the last disk's purge. The last pin went after 819 s: on this store, a chain releases 0.75 tombstones a second.
The pins follow the age of the longest chains, which live for up to 80 minutes; they fell from minute 50 on. No batch was overdue in a look at
minute 37. Most were intents of jobs, which probably wait for one of the four relocations.

The previous code stored 111, 180, 264, 349 and 418 MiB after the first five minutes of this traffic, and from the third on an unrelated purge took over 30 s.

### The LISTs after a zone's recovery

A full-size run had shown about 65,000. That was not reproduced. It matches two for each of the 33,000 disks of a zone: a new holder lists the packs and the references once.
