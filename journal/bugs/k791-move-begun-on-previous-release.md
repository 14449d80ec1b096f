# K791: a move that began on 0.5.0 lost a key

**Found by** an independent test of the fixes of K500 to K509. An old host rotated after the copy, and `adopt` accepted that copy.

**Cause.** A marker that 0.5.0 had left behind counted as proof that the copy was complete.

**Fix.** `adopt` refuses a copy without an `owner`, which only an adoption at the old address gives a key store of 0.5.0. It also refuses
while a host of 0.5.0 runs.

**Cost.** A cluster that moved its key store on 0.5.0 deletes `cluster/key-store` before its `adopt`.

**Test.** `copy_that_the_previous_release_may_have_outdated_is_not_adopted`. It failed with the fix disabled.

**The remainder.** 0.5.0 records no endpoint, so a move that changed only that passed. The data itself shows its keys: the adoption of a key store without an `owner` now reads the key id of each tenant's disk's newest frames, and refuses if
the key store lacks one, or if a disk still waits for the takeover of a host of 0.5.0. Keys are activated in order, so older packs need no read. That costs one GET for each head, and a LIST and about one GET more for a tenant's disk, once.
`copy_at_the_same_url_that_lacks_an_unrecorded_key_is_not_adopted` was seen to fail without the fix.
