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
| Disk id, `generation` and size | Needs no new field, because a restore already raises `generation`. But two copies of a bucket that are written separately reach equal versions |
| Those, and the `wake_nonce` under which `generation` last changed | Chosen. Unlike a value drawn by each checkpoint, the holder knows it for generations that are only in its log |

The version is compared with every head that the wake reads, the last of which its swap replaces. Comparing only after
the release would let a `wake --force` with an outdated version evict a running guest for nothing. Comparing only before
would miss flushes that are still in the holder's log. A forced wake therefore also asks the holder for its status first.
A conditional sleep would close the remaining race with the guest's first write, but the holder would have to drain its
export and then reopen it.

A JSON `null` for `if_content_version` is refused. An awake disk's `content_version` is null, and a caller that passed
it on would otherwise wake unconditionally.
