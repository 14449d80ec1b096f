# K802: damaged settings shortened the retention

**Found by** an independent test of the fixes of K510 to K527. One flipped bit let a host with a short `backup-keep` delete points.

**Cause.** The fix of K526 replaced them with that host's own.

**Fix.** Lost or damaged settings get the longest retention, until `backup accept retention`. The clock tells them from those of a new target.

**Cost.** One GET per pass.

**Test.** `lost_settings_remove_no_point_until_a_retention_is_accepted`. Seen to fail with the fix disabled.
