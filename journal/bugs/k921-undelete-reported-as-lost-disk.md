# K921: an undelete during a backup's pass made the disk count as lost

**Found by** an independent test of backups.

**Cause.** The search for a tombstone listed the name's heads, and then read one that pointed to a newer key. It took that key's absence from the earlier listing for the loss of the disk.

**Fix.** It reads that head, and answers `conflict` if it exists, as for any live disk.

**Cost.** One GET in that race.

**Test.** `undelete_during_the_search_for_a_tombstone_does_not_look_like_a_loss`, seen to fail without the fix.
