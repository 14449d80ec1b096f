# K23: a chain of short-lived forks keeps its overwritten data

**Fixed. Found by** the [measurements of space](../space.md). Each fork overwrites a quarter of the disk, lives for 2 s, and is purged once
it has a fork. `leads/fork_chain_keeps_garbage.py` measured 8.8 times the disk's size after 40 forks.

**Cause.** Random overwrites empty no pack, so only compaction frees space. The transfer of the parent's packs, the merge and the copy
follow one another, and the last two swap the fork's head. By then that fork is pinned or purged, and the work starts again.

**First attempt: start earlier.** Variants of the script ran `wakedisk gc`, which has no delay, after the purge. One run each, on 16 MiB,
a loaded machine and a store with 20 to 200 ms:

| Variant | Stored per needed byte | Duration of 40 forks |
|---|---|---|
| Unchanged | 8.8 | 84 s |
| A concurrent `gc` after every purge, with `--gc-rate=10000` | 8.0 | 85 s |
| Every fourth wake waits for a `gc` | 1.0 after each | 242 s |

Earlier collection hardly helps. Waiting works, but would delay such a wake by 13 to 18 s, and by more for a larger disk.

**Second attempt: let the copy outlive the fork.** A later descendant would publish the copy that an ancestor began. An exhaustive model,
which is not in the tree, had one pack, its copy, one compactor and one collector, each pausing between any two requests.

| The copy is | Result |
|---|---|
| A pack of the live disk above its watermark, as today | Safe |
| A pack of the ancestor | Data loss: the collector reads the head, the copy is published, and the collector lists and deletes it |
| The same, and a root in the ancestor's tombstone until it is published | Data loss: the collector reads both heads before that root exists, and lists afterwards |
| The same, and the collector lists first, then reads the ancestors, then the head | Safe |

Every released collector relies on the rule that no later version of a head gains a reference to an inherited pack. The last design breaks
that rule, and one paused collector of 0.3.0 suffices for the counterexample of the third row. A newer format of the tombstone does
not stop a collector that has already read it.

**Decision for 0.4.0.** Nothing was changed, because the only design that delays no wake can lose data during a rolling upgrade. The garbage is
collected once a fork lives longer, or by a `wakedisk gc` while the newest fork sleeps.

**The safe order was not built.** With format 5 it would be allowed, but it does not suffice. The descendants merge their runs in every
checkpoint, so the copy can be published only by redirecting fragments, in a swap of a head that is nearly always held or pinned. The plan would
have to reach that holder, and every collector would change its order.

**Fix.** A copy needs no ownership; only a deletion does. Every fourth generation therefore copies its sparse inherited packs at its first wake, and the
ordinary collection frees them when the transfers arrive. The check takes the usage pages, one LIST for each ancestor with packs, and the parent's head and
pins, so that the many forks of one purged base do not each copy it. A user's sleep or snapshot waits for the result, for at most 5 s after the wake.

In the engine's test with 40 forks and 20 to 200 ms of simulated latency, the packs end at 6.9 times the disk without the fix. With it they
stay between 1.5 and 3.0 if the parent is purged before the fork's wake, and reach 4.6 if it is purged after the sleep.

The wait was first in the disk's own sleep. A forced wake gives the holder only 1.5 s before it takes the whole host over, so the wait moved to the requests of users, outside
the disk's lock.

**Tests.** `space::compacts_a_chain_of_forks_that_are_purged_before_their_parents_are_collected`, and `leads/fork_chain_keeps_garbage.py`.
