# K610: chains of short-lived forks stopped a host's GC

**Found by** an independent test of the lifecycle. Eight chains with a purge every 2 s stored 217 MiB for 32.

**Cause.** Each examination of a tombstone walked its chain twice: forwards to the owner, and back again to see whether a shortcut
had skipped it. The walks grew as GC fell behind, and used the whole rate.

**Fix.** Partial. A host caches the end of each chain, merges the examinations of one disk, and walks back only for an entry,
since only a late upload needs it. The successor's head replaces the listing of pins. Eight simulated chains of 100 generations,
at 5.5 purges a second, end with 702 packs with the cache and the merging, and 373 with all of it; 8 are live. Not examining the
direct successor after a transfer gave 127, but a single fast chain then took up to four times as much space over eight seeds, so
that was dropped. GC still falls behind: each examination of an owner lists every ancestor since the last shortcut, a chain is
released one generation after another, and a backlog shares the rate with other purges.

**Cost.** None.

**Test.** None of its own. The finder's script passes since the first two changes, with an unrelated purge after 20 s instead of
over 45, but had 481 unfinished tombstones.
