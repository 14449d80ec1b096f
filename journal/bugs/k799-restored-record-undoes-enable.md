# K799: a restored record of 0.5.0 undid `enable`

**Found by** an independent test of the fixes of K500 to K509. The tenant's guests were ended.

**Cause.** A record without a revision never counted as older than the marker.

**Fix.** `enable` stores that record's `disabled_at` in the marker, which identifies its copies. Only the wall clock could tell a copy from an earlier period
from a new `disable` by 0.5.0, which must count for as long as a cluster can go back to that release. So `finalize` copies each record's state to its marker, and marks that as migrated; every record without a revision is
then older. If the key store has no owner yet, `adopt` does it. An independent test of this fix found that a host without a key store skipped it; such a host now refuses to finalize.

Rejected: a counter in `created_at`, the one field that 0.5.0 preserves and ignores. It needs no format, but falsifies a time that users see, and adds a write of each record to `adopt`.

**Cost.** `finalize` needs the key store, and sends two GETs and a PUT for each tenant.

**Test.** The end of `adoption_records_what_the_previous_release_has_changed_during_the_upgrade`. It failed with the fix disabled.
`record_of_the_previous_release_disables_a_tenant_only_until_the_finalization` tests the migration, and failed with it disabled.
