# K794: `destroy` left the keys after versioning was suspended

**Found by** an independent test of the fixes of K500 to K509. Suspending is the only way to turn versioning off, so the refusal led to it.

**Cause.** The check looked only at a new object's versions.

**Fix.** `destroy` first asks for the bucket's versioning, and refuses any status. At first it continued if that request was forbidden, and then left the keys. It now refuses, and names the permission: no
other request shows earlier versions without a permission of its own.

**Cost.** One GET for each `destroy`, and hosts that get that command need `s3:GetBucketVersioning`.

**Test.** `a_bucket_whose_versioning_status_is_forbidden_does_not_count_as_unversioned`, seen to fail without the fix. `a_bucket_whose_versioning_is_suspended_counts_as_versioned` tests the status, and also failed with its fix disabled.
