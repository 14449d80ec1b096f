# K508: `destroy` left the keys in a versioned key store

**Found by** an independent test of tenants. On MinIO with versioning, the command succeeded and the previous version kept the keys.

**Cause.** Only the manual asked for an unversioned bucket.

**Fix.** `destroy` overwrites a scratch object, and refuses if the store returns its previous version, or forbids reading that. A version id
alone is no proof, since a store can send one without keeping versions. [K794](k794-suspended-versioning-keeps-keys.md) adds suspended versioning.

**Cost.** One PUT and one DELETE for each `destroy`.

**Test.** `destroy_refuses_a_versioned_key_store`. It failed with the check disabled.
On MinIO, `destroy` succeeded before versioning was enabled, and was refused afterwards.
