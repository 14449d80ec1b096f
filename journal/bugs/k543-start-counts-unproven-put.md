# K543: one unproven response made a start refuse a correct store as "not atomic"

**Found by** an independent fault campaign, whose proxy answered a racing PUT of the start-up check with an empty 200.

**Cause.** A success whose body a GET does not show counted as a second winner, because on a store without checksums an overwritten winner looks like that.

**Fix.** Once a response of the store has proven a write, a success without that proof is not the store's, and is no winner. Where a read is the only proof, the two cannot be told
apart, so the store is refused only if three checks in a row have such a race. Two proven winners refuse it at once, as before. A `NoSuchKey` in answer to a request that reads no key
is now repeated too; it counted as the store's rejection.

**Rejected.** Repeating the check in every case: with 15% of such responses, only 4% of checks have none in their 20 losing PUTs. For a store
whose only proof is a read, that rate therefore still gives the wrong diagnosis.

**Cost.** None for a store that passes.

**Test.** `proxy_response_to_any_kind_of_request_does_not_fail_the_probe`, seen to fail without the fix.
`probe_refuses_a_store_whose_only_proof_is_a_read_and_that_accepts_every_racing_write` shows that the refusal remains.
