# K552: a drain deleted the journal of a waiting guest

**Found by** an independent test of crashes, which restarted the daemon under another name while the key store failed. A plain `drain` succeeded, and the completed writes were gone.

**Cause.** The drain found disks by the host's current name, skipped damaged heads, and took every journal that was left for that of a purged or moved disk.

**Fix.** It reads the head of each pending journal's disk, and treats that attachment as its own under any name. A head that cannot be read fails the drain,
unless it has `--discard-unflushed`. A journal of another store stays.

**Cost.** One GET for each pending journal, and a second search by host name if there is any.

**Test.** `drain_keeps_a_pending_journal_whose_head_has_another_host_name_or_is_damaged`. It fails without the fix.
