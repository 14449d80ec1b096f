# K148: a snapshot during a restart missed a block device's page cache

**Found by** an independent test of the [fix of K39](k39-writes-in-page-cache.md). Forks and exports share the code.

**Cause.** The flush of the page cache did not wait for the disk's lock. During a resumption it found no export, and during a
suspension one that was closing. It succeeded in both cases, and the engine captured the open disk.

**Fix.** It looks the export up under the disk's lock. The capture thus follows the resumption and a flush, or follows the
suspension and is refused. The flush itself runs outside that lock, or a sleep would wait for it at the disk's rate limits.

**Tests.** `page_cache_is_in_a_fork_that_arrives_during_the_resumption`, `guests/snapshot_during_resumption_misses_cached_writes.py`
and `guests/snapshot_during_stop_misses_cached_writes.py`.
