# K821: forks that a host of 0.5.0 purges keep their parent's overwritten data

Open. An independent test of GC's fixes found this regression. 70 s after such a host had purged 40 forks, their awake parent stored 40 MiB for 1. With 16 forks it did not.

**Cause.** 0.5.0 deletes a pin but not its copy under `references/`, and `find_pinned_snapshots` trusts a listing of over 16 snapshots.

**Lead.** Check up to 16 in each examination, and continue while any was unneeded. That would also end [K822](k822-purged-restore-keeps-snapshots.md).

**Test.** `tests/reproductions/k821_stale_pin_copies_keep_snapshots.py`.
