# K173: the purge of a damaged redirect separated a fork from its parent

**Found by** an independent test of `delete --purge --damaged`. The redirect of an undeleted parent and the head of its fork were damaged.
The purge of the redirect was accepted, and the fork restored. After [K155](k155-purged-root-redirect-erases-descendant.md) and
[K172](k172-fsck-misses-moved-parent.md) it kept its data and passed `fsck`, but a later purge of the parent erased nothing.

**Cause.** The parent transferred its packs to the fork, whose link ended at the replacement tombstone. No collector owned them.

**Fix.** `resolve_ancestor` searches all heads for the link's disk id if the redirects end early. GC, `usage` and `fsck` share it. A
tombstone's `successor` proves the transfer however its head was found, so no rule of the protocol changes.

**Rejected.** Refusing the purge. No head shows whether it was ever undeleted, so every unrelated damaged fork would block it. Rewriting the
replacement tombstone as a redirect would change a head that every host takes for final.

**Cost.** Each host reads all heads once for each such parent. [K253](k253-ancestor-search-exceeds-gc-rate.md) limits that search.

**Tests.** `fencing/purged_redirect_stops_erasure_of_parent.py`, and `fork_inherits_the_packs_of_a_parent_whose_redirect_was_purged`.
