# K502: `rotate` and `rewrap` accepted an outdated record

**Found by** an independent test of tenants. After a restore of the key store, either command left no record with every key.

**Cause.** Nothing outside the record said which keys it must have.

**Fix.** The tenant's marker in the main bucket has the position and id of the newest key before that is used. Loads and edits refuse a
record without it. The model showed that a rewrap must check again after its swap, since a rollback brings back the ETag that the swap
expects.

**Cost.** One GET of the main bucket beside each read of a record, in parallel. One more PUT for a rotation. An outdated record makes the
whole tenant unavailable, where older data used to be readable.

**Test.** `outdated_record_is_neither_used_nor_rotated_nor_rewrapped`,
`key_that_the_previous_release_has_activated_is_recorded_before_its_use` and
`rewrap_fails_if_its_swap_lands_on_a_record_that_was_rolled_back`. Each failed with its check disabled.
