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

## The check before a creation

Reading the index beside the reservation's PUT would have kept a fork at four round trips. But the reservation then has the lost key already. It
cannot be deleted safely, because a late DELETE would hit the restored head. A crash or a competing request cancels it like any other, which frees the
name and removes the entry: the loss is forgotten. So the reads come first. A reused name gains from them, since it sends no PUT that must fail.

## What cannot be detected

- **A rollback without a later fork, undelete or pack.** The bucket is then one that GC could have met without any fault, so no rule can tell the
  two apart. The same holds for an import that is rolled back to its reservation before any write. Only that disk is affected. A record of each
  swap in a second object would show it, at the price of a PUT for each checkpoint.
- **A wake or a purge of the earlier version** passes the later packs. That is indistinguishable from the legitimate use of a restored bucket, and
  harms no fork.
- **Which of two heads is the right one.** Both are valid histories. GC keeps everything, and `fsck` names both. Likewise, a later incarnation hides a
  restored disk of that name, which `fsck` reports.
- **An undelete or a fork that 0.5.0 has made** has no references until the audit or, for a fork, `wakedisk gc` has seen it. The audit learns of an undelete from its
  redirect, which a restore overwrites. A host of 0.5.0 checks nothing.
- **A lost final tombstone, redirect, or tombstone without packs** has no index entry, so a new disk can take its key. Links compare the id, so no
  data is deleted, but putting the old object back then replaces the new head.

## Tests that were changed

| Test | Change, and evidence |
|---|---|
| Round trips of a fork, in `starts`, `rules::pins` and `forks`; the LISTs in `collection_cost` | One more each, which are the costs of K533 and K721 |
| `shares_disks_between_hosts_and_then_only_polls_the_queue` | Its hosts have a rate of 100. At 300, two hosts examined the 1,200 entries that were due together between the 32nd and the 41st second, and a host polls every 4 to 8 s, so the third got none. The test depended on the order of polls, which other random draws changed. The assertions are the same |
| `forks_of_a_shared_base_share_its_packs_and_cache_entries` | The forks run at a latency of 1 ms. With the longer fork, the packs had grown by 154 bytes at the assertion. That is taken to be the first fork's access history, which its reads save in the background; the pack was not inspected. The assertions are the same |
| `audit_reads_cold_packs_only_of_a_disk_with_an_orphan` | The orphan has the sequence of a maintenance pack. No crash can leave the previous one, a holder's pack of the next epoch |
| Tests in which a new disk takes a lost head's key | They remove the index entries first, as that is refused otherwise |
