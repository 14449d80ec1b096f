# K798: a rehearsal of the upgrade claimed production's key store

**Found by** an independent test of the fixes of K500 to K509. Its `disable` ended production's guests, and production's `enable` was
refused.

**Cause.** The first upgraded cluster claimed a key store of 0.5.0, and could change states.

**Fix.** Nothing claims it. Until `adopt`, commands only add keys.

**Cost.** Between the upgrade and `adopt`, upgraded hosts refuse `disable` and `enable`.

**Test.** `key_store_of_the_previous_release_is_erased_only_after_an_adoption`. It failed with the fix disabled.
