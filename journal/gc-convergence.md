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

MEASURED
