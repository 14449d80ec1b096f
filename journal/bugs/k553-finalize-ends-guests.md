# K553: `finalize` ended the guests of a paused or restarting host of the previous release

**Found by** two independent tests, of the promises and of backups.

**Cause.** It took a recovered log as proof that its host was gone. A paused host's log is recovered too, and so is that of a host in a graceful restart.

**Fix.** Before its first irreversible step it reads every head, and refuses while one has a suspended or interrupted attachment whose log lacks the
format's feature. The operator upgrades that host, or ends the attachment with `sleep --discard-unflushed`. Leaving such heads at their old version was
rejected: the old host would then hold disks in a finalized bucket, and write no index entries for them.

**Cost.** A second listing of the heads, and one more GET for each disk. Disks of old hosts that died long ago, and were never woken again, need that `sleep`.

**Tests.** `finalization_waits_for_the_guests_of_a_paused_host`, with the real 0.4.0, which was seen to fail with 0.5.0 as the newer release, and `finalizes_every_stored_version`. The earlier
`paused_host_of_the_previous_release_cannot_flush_after_its_recovery` had relied on the bug to keep its host from re-attaching a disk.
