# K79: a running host read discarded data after a restore of the bucket

**Found by** an independent test of backups. The bucket was restored while an idle host kept running. Another host then flushed
a block, and the idle host later read that block's content from the discarded history.

**Cause.** The caches are keyed by pack id: disk, epoch and a sequence from 0. A restored head repeats its epochs, so the next
wake wrote other content under the same ids. Only a restart checked that the bucket had the cache's history.

**Fix.** A holder numbers an epoch's packs from 50 random bits of the head version that began the epoch. No reader depended on
the start, so the format is unchanged.

Clearing the caches when a heartbeat finds an older descriptor was the first idea. A takeover of a paused host hides that
evidence, and a restore of single objects leaves none.

**Cost.** A pack id takes up to 8 more bytes. A table stores one for each 4,096 packs.

**Remainder.** Hosts of earlier releases still count from 0, so the check of a saved cache stays.

**Test.** `cache_restart::running_host_reads_nothing_from_before_a_restore_of_the_bucket` fails without the fix. Its neighbour
had asserted that two histories use the same keys, as its precondition, and now gets that by repeating a random seed.
