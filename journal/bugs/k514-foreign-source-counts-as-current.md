# K514: another cluster's host, or a tenant's token, made all disks current

**Found by** an independent follow-up of earlier testers' leads, and a test of tenants. `backup run` succeeded while it omitted disks.

**Cause.** Any answer of any URL counted, and the token was never checked.

**Fix.** Each job and listing first asks `GET /v1/cluster`, which a token for some disks may not call. A foreign host is skipped and reported. With hosts of 0.5.0, the scope is probed with a route for tenants, and a disk counts as absent only if no URL has it.

**Cost.** One request per job, three to a host of 0.5.0.

**Test.** `a_host_of_another_cluster_makes_no_disk_current_or_deleted`, `refuses_a_token_that_sees_only_some_disks`. Seen to fail with the fix disabled.
