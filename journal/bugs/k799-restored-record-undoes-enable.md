# K799: a restored record of 0.5.0 undid `enable`

**Found by** an independent test of the fixes of K500 to K509. The tenant's guests were ended.

**Cause.** A record without a revision never counted as older than the marker.

**Fix.** `enable` stores that record's `disabled_at` in the marker, which identifies its copies. A copy from an earlier period of 0.5.0
still disables the tenant: only the wall clock could tell it from a new `disable` by that release.

**Cost.** None.

**Test.** The end of `adoption_records_what_the_previous_release_has_changed_during_the_upgrade`. It failed with the fix disabled.
