# K23: a chain of short-lived forks keeps its overwritten data

**Open. Found by** the [measurements of space](../space.md). Each fork overwrites a quarter of the disk, lives for 2 s, and is purged once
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

**Decision.** Nothing was changed, because the only design that delays no wake can lose data during a rolling upgrade. The garbage is
collected once a fork lives longer, or by a `wakedisk gc` while the newest fork sleeps.

**Test.** `leads/fork_chain_keeps_garbage.py` is an expected failure.

**With format 5.** The gate removes the objection of a rolling upgrade, but the safe order is still not built. It changes the order of every
collection, and a holder's inventory, which is listed once and then kept. A second design needs no new rule: GC plans the copy on any ancestor, and a
descendant's wake copies those fragments to its own packs, and publishes the unchanged ones with its sleep. That adds the copy and a whole merge to a sleep,
and works only if the plan reaches the host of that wake. Neither was measured.
