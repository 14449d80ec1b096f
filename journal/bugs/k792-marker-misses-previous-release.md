# K792: a marker missed what 0.5.0 did during the upgrade

**Found by** an independent test of the fixes of K500 to K509. A later restore of the record undid that `disable`, or let `rewrap` lose that
key.

**Cause.** Only empty markers were filled, and only a load recorded a later key.

**Fix.** `adopt` waits for the last host of 0.5.0, and then gives each marker the key and the state of its record. Descriptors have a
feature flag for that, since a version string is no proof.

**Cost.** Two GETs for each tenant in an `adopt`.

**Test.** `adoption_records_what_the_previous_release_has_changed_during_the_upgrade`. It failed with the fix disabled.
