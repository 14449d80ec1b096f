# GC beside lost, rolled back and left over objects

The manual tells operators to restore a lost head, but GC took an absent object, or any object at the right key, as proof. One lost
object could so destroy other disks for good (K530 to K534). The aim: the loss or rollback of any one object harms only the disks
that need it, and is undone by putting it back. [The result](../docs/internals/garbage-collection.md#lost-and-restored-objects) needs no new format.

## References

Three faults have no trace in the head that GC works from: a lost pin, a head from before a fork, and a second head with the same id.
Each needs a second object that says so, and GC must find it from the disk's id alone.

| Option | Verdict |
|---|---|
| A field in the undeleted head that names its first key | Only the later head can check it. The restored one does not know of the other, and its retention or its GC deletes the shared packs |
| A second pin under `pins/` | 0.5.0 would keep it for ever, and never transfer the packs |
| A scan of all heads before a deletion | Its cost grows with the bucket |
| **One prefix for each disk, with a copy of each pin and the keys of each undelete** | One LIST covers all three, and 0.5.0 ignores it |

The copy was first written beside the pin. The test that rolls back each object then showed an unwritten fork whose head is back at its
reservation: GC cancelled it, and released the pin. A copy that follows the commit proves the commit, and is off the fork's path.

Two further wrong guesses:

- Checking only before a disk's own deletions. The model found that the *parent* releases the pin of a rolled back and purged fork first.
  So the check is also part of the decision that a pin is not needed.
- Finalizing a tombstone whose id another head owns. Its forks would take that for the end of their ancestors, so it stays unfinished.

## Shortcuts

A shortcut that is left over skips a restored live disk. Verifying it by a walk costs each host the length of the chain, which shortcuts
exist to avoid. So the ancestor names the tombstone that skips to it. A restore resets that field, and so does a swap by 0.5.0; GC then walks the
parents once, and writes it again. `usage` and `fsck` delete nothing, and follow any shortcut.

## The check beside a creation

The first fix read the indexes before the reservation's PUT, because a reservation at a lost key cannot be deleted safely: a late DELETE would hit the restored head. A crash or a
competing request would also cancel it like any other, and the loss would be forgotten. That made a fork five round trips, and a start 427 ms instead of 365.

| Option for the round trip | Verdict |
|---|---|
| The pin beside the reservation | After a crash a pin can lack its head, and only the absence of objects would justify its release |
| The same with a pending pin, which is swapped beside the confirmation | Safe, but one more PUT, and `create` stays slower |
| A standing pin of the host on a busy snapshot | Needs a clock or the same confirmation, and cold forks stay slower |
| One GET instead of three | Keeps the round trip |
| **The reservation beside the reads. Entries have their head's id, and a reservation with another head's entry counts as damaged** | No PUT. The loss is in the stored state, so no crash forgets it |

My first draft checked the entries only where a reservation is cancelled or a name is looked up. But a takeover or the holder would then have read another disk at that key, and freed the
lost disk's records. So the check is in the one function that decodes a head which was read. It costs one round trip to whoever reads another request's reservation.

The pin first waited for the three reads, beside the reservation's PUT. That counts as no round trip, but the slowest of three GETs with two copies each outlasts a PUT with four: a fork took 338 and 356 ms against 300 on 0.5.0, and 363
with the round trip. Now only the PUT of the entry in `live/` and each swap of the reservation wait for them, and the pin and the confirmation overlap both. [Figures](bugs/k533-lost-head-becomes-zeros.md).

The price is that a refused request can leave its reservation at the lost key, which the operator must overwrite. A host of 0.5.0 takes it for an abandoned creation, as it would take the key itself. While such a host
cancels a reservation whose creator has crashed, a later release can report it as damaged, since that host's entry has no id.

A finished head has no entry. With one object for each purged name, its loss leaves the bucket of an unused name, so a second object is needed:

| Option for a finished head | Verdict |
|---|---|
| Keep its entry in `deleted/` | Listings grow with the purged names, and 0.5.0 removes it |
| `heads/<name>/-exists-00000000` | Doubles every listing of `heads/` |
| Write the marker instead of the entry in `deleted/`, and keep that in `live/` until the end | Saves the PUT, but `fsck` of 0.5.0 reports each unfinished tombstone, and its GC can leave one in no index |
| Batches of names | A creation must find its name with one GET, so each batch would be one name again |
| **`used/<name>`, written by GC** | One PUT that nobody waits for. Later incarnations have their marker already |

## What cannot be detected

- **A rollback without a later fork, undelete or pack.** The bucket is then one that GC could have met without any fault, so no rule can tell the
  two apart. The two versions then have the same data. An import has a marker of its commit, unless 0.5.0 made it. A record of each
  swap in a second object would show it, at the price of a PUT for each checkpoint.
- **A wake or a purge of the earlier version** passes the later packs. That is indistinguishable from the legitimate use of a restored bucket, and
  harms no fork.
- **Which of two heads is the right one.** Both are valid histories. GC keeps everything, and `fsck` names both. Likewise, a later incarnation hides a
  restored disk of that name, which `fsck` reports.
- **A fork that 0.5.0 has made** has no references until the audit or `wakedisk gc` has seen it. Its undeletes are found by a
  [scan](bugs/k532-leftovers-of-a-later-state.md#undeletes-by-050). A host of 0.5.0 checks nothing.
- **A lost head that 0.5.0 has finished,** until the audit has marked its key, and one of 0.4.0 before `finalize`. A new disk can take its key. Links compare the id, so no
  data is deleted, but putting the old object back then replaces the new head.

## Tests that were changed

| Test | Change, and evidence |
|---|---|
| The LISTs in `collection_cost` | One more, which is the cost of K721 |
| `names_omit_a_deleted_head_whose_entry_a_late_put_has_created_again` | Its count of requests leaves out the poll of `gc/purged/`, as it does heartbeats. Other random draws moved that poll into the listing |
| `no_request_takes_the_key_of_a_lost_head` | It required an absent key after the refusals. It now allows a reservation, and also checks that GC leaves it, that `fsck` reports it, and that a later `create` is refused |
| `shares_disks_between_hosts_and_then_only_polls_the_queue` | Its hosts have a rate of 100. At 300, two hosts examined the 1,200 entries that were due together between the 32nd and the 41st second, and a host polls every 4 to 8 s, so the third got none. The test depended on the order of polls, which other random draws changed. The assertions are the same |
| `forks_of_a_shared_base_share_its_packs_and_cache_entries` | The forks run at a latency of 1 ms. With the longer fork, the packs had grown by 154 bytes at the assertion. That is taken to be the first fork's access history, which its reads save in the background; the pack was not inspected. The assertions are the same |
| `audit_reads_cold_packs_only_of_a_disk_with_an_orphan` | The orphan has the sequence of a maintenance pack. No crash can leave the previous one, a holder's pack of the next epoch |
| Tests in which a new disk takes a lost head's key | They remove the index entries first, as that is refused otherwise |
