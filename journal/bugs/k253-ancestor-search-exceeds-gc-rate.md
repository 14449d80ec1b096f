# K253: GC's search for an ancestor ignored `--gc-rate`

**Found by** a review of the fix for [K173](k173-purged-redirect-stops-erasure.md).

**Cause.** If a fork's link to its parent ends at a replacement tombstone or a redirect, `resolve_ancestor` reads every head, 256 at a
time, and charged none of them. Each fork searched separately. If the parent had no intact head, each collection repeated the search,
as did each check of an awake fork's parent. With 40,000 disks, one search is 40,000 GETs.

**Fix.** GC charges the search to its rate limit, and runs one at a time, so that forks share the result. It caches the absence of a head
for an hour, or until a requested pass. That cannot make a pack garbage: a fork without a known ancestor collects only its own packs.

**Cost.** With 40,000 disks and the default rate, the collection of such a fork waits at least 200 s for the search.

**Test.** `search_for_an_ancestor_is_shared_and_keeps_to_the_gc_rate`.
