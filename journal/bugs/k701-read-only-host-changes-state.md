# K701: a `disable` that failed on a read-only host took effect

**Found by** an independent review of the fixes of K500 to K509.

**Cause.** Those fixes write the marker first, and every host can write the main bucket.

**Fix.** A change of state first runs the check of the key store's conditional writes, which such a host fails.

**Cost.** None: the first write of a record ran that check anyway.

**Test.** `host_that_may_only_read_the_key_store_serves_disks`. It failed with the fix disabled.
