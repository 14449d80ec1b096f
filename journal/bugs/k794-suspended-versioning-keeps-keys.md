# K794: `destroy` left the keys after versioning was suspended

**Found by** an independent test of the fixes of K500 to K509. Suspending is the only way to turn versioning off, so the refusal led to it.

**Cause.** The check looked only at a new object's versions.

**Fix.** `destroy` first asks for the bucket's versioning, and refuses any status. Without the permission for that request, only the earlier
check applies.

**Cost.** One GET for each `destroy`.

**Test.** Only the finder's reproduction on MinIO, since the development store has no versioning.
