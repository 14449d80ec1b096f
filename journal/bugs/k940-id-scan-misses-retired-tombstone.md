# K940: the scan of K532 missed a tombstone that no index has

**Found by** an independent test of the fixes of GC. After a restore over an undelete by 0.5.0, GC deleted the restored disk's pack.

**Cause.** The scan listed only `live/` and `deleted/`. A tombstone that only links its successor to its ancestors is in neither, but that successor deletes the packs of its id.

**Fix.** Every scan lists `heads/`.

**Cost.** Before format 6, a LIST for each 1,000 names that were ever used, in each scan.

**Test.** `id_scan_finds_a_left_over_tombstone_that_no_index_has`, not run without the fix. The finder's script fails without it.
