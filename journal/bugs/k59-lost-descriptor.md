# K59: one lost descriptor impaired the cluster for good

Independent tests of takeover, the API and the log stores damaged or deleted one descriptor. `hosts` and placement then
failed on every host, a share of the disks was never collected, and no command freed a disk that named the log.

**Cause.** Listings failed at the first unreadable descriptor, every marker gets a share of GC, and each way out of a
lost log began by reading its descriptor.

**Fix.** Listings of hosts log and skip it. `accept-checkpoint --discard-flushes` waits 10 s, confirms the damage with
four equal reads, replaces the descriptor and abandons the log. The replacement names a checkpoint table that never
exists, so that no release replays the log without its floors and lane groups.

A restore or purge at first still failed until one such discard, and the log's records stayed in the log stores. Both commands now replace
the descriptor in the same way, which costs the other disks nothing: they wake with all flushes if the original descriptor is restored.
A replacement names no log stores, so a host cleans up all that it knows, under the usual rule of witnesses. It keeps each lane's seals.

**Still open.** No command abandons a log that cannot be recovered and holds no disk, although it
[has no share of GC](k67-garbage-that-stayed.md). A lane that was truncated
completely shows no position for its seal, so a holder of 0.3.0 or earlier that is paused throughout may acknowledge a
flush there before its next heartbeat fails.

**Tests.** `lost_descriptor_fails_no_listing_of_hosts`, `disks_behind_a_lost_descriptor_are_freed_only_on_request`,
`restore_and_purge_need_no_descriptor_and_keep_the_flushes_of_other_disks`, `records_behind_a_lost_descriptor_are_deleted_with_the_last_disk`
and `takeover/lost_descriptor_blocks_restore_and_purge.py`.
