# K514: another cluster's host, or a tenant's token, made all disks current

**Found by** an independent follow-up of earlier testers' leads, and a test of tenants. `backup run` succeeded while it omitted disks.

**Cause.** Any answer of any URL counted, and the token was never checked.

**Fix.** Each job and listing first asks `GET /v1/cluster`, which a token for some disks may not call. A foreign host is skipped and reported. With hosts of 0.5.0, the scope is probed with a route for tenants, and a disk counts as absent only if no URL has it.

**Cost.** One request per job, three to a host of 0.5.0.

**Test.** `a_host_of_another_cluster_makes_no_disk_current_or_deleted`, `refuses_a_token_that_sees_only_some_disks`. Seen to fail with the fix disabled.

**The remainder.** A copy with the same URL passed if it had the log of a host that was still running, and its stale data became the newest restore point. A pass now ends by storing the number of that log's last heartbeat, which an earlier
copy lacks. The copy's own takeover swaps the descriptor too, so its first claim records where the heartbeats ended. The schedule has a copy of the identity, for the loss of the settings. That costs a request to the source and a swap of the settings
for each pass. `refuses_a_copy_that_lacks_what_the_last_pass_has_read` was seen to fail without the fix. `a_disk_that_a_restored_source_lacks_is_kept_and_reported` now needs `backup accept source`, as the manual says of a restored source.

A copy from after that heartbeat has all that the target has seen, apart from the pass's last second, so nothing tells it from the source. Waiting for a further heartbeat would close that second, and delay each `backup run` by as much.
