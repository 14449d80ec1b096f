# K791: a move that began on 0.5.0 lost a key

**Found by** an independent test of the fixes of K500 to K509. An old host rotated after the copy, and `adopt` accepted that copy.

**Cause.** A marker that 0.5.0 had left behind counted as proof that the copy was complete.

**Fix.** `adopt` refuses a copy without an `owner`, which only an adoption at the old address gives a key store of 0.5.0. It also refuses
while a host of 0.5.0 runs. A move on 0.5.0 that changes only the endpoint is not detected, since that release records none.

**Cost.** A cluster that moved its key store on 0.5.0 deletes `cluster/key-store` before its `adopt`.

**Test.** `copy_that_the_previous_release_may_have_outdated_is_not_adopted`. It failed with the fix disabled.
