# K229: a successful fork left its temporary snapshot

An independent test of the clients found a snapshot `fork-…` after 8 of 86 forks of a disk that moved between hosts.

**Cause.** Only a disk's holder can delete its snapshot. The fork only logged that another host had woken the parent.

**Fix.** The fork's host sends the deletion to the holder. It waits at most 5 s, so that a dead holder cannot fail a fork that has
succeeded. The snapshot then expires as before.

**Tests.** `fork_deletes_its_snapshot_on_the_new_holder_of_its_parent`, `lifecycle/fork_leaves_temporary_snapshot.py`.
