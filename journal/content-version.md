# Content versions

A memory snapshot holds the guest's view of its filesystem. Resumed on a disk that has changed since, it corrupts that
filesystem, and nothing let a caller rule this out atomically with the wake. No option below was measured: each was
decided by a counterexample.

| What identifies the content | Result |
|---|---|
| `generation` alone | Starts at 0 again when a name is deleted and created, and ignores a resize |
| `epoch`, or the head's ETag | Compaction of a sleeping disk changes both, so valid snapshots would be refused |
| The manifest's root | Changed by compaction too, and by the checkpoint that folds a delta |
| A hash of the data | Would accept a restore to equal bytes, but needs a hash tree in the stored format |
| Disk id, `generation` and size | Chosen. Needs no new field, because a restore already raises `generation` |

The version is compared with every head that the wake reads, the last of which its swap replaces. Comparing only after
the release would let a `wake --force` with an outdated version evict a running guest for nothing. Comparing only before
would miss flushes that are still in the holder's log. Those flushes remain the one case in which a forced wake evicts
the holder and is then refused.

A JSON `null` for `if_content_version` is refused. An awake disk's `content_version` is null, and a caller that passed
it on would otherwise wake unconditionally.

Two copies of a bucket that are written separately can reach the same version with different content. Telling them
apart needs a random value in the head that is drawn whenever `generation` changes.
