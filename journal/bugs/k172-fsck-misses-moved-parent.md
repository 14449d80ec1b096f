# K172: `fsck` reported a dropped snapshot behind a purged redirect

The fix of [K155](k155-purged-root-redirect-erases-descendant.md) pointed to it. After the purge of a parent's damaged redirect, `fsck`
failed on an intact fork.

**Cause.** It looked for the pinned snapshot in the replacement tombstone.

**Fix.** If the redirects end early, it searches all heads for the parent's id. Without a result it still reports a fork that needs
its ancestors' packs, because that report keeps the operator from deleting them as belonging to no head.

**Cost.** One scan of all heads for each such parent.

**Tests.** `fencing/fsck_reports_snapshot_behind_purged_redirect.py`, and `fsck_finds_a_parent_whose_redirect_was_purged`.
