# K797: another spelling of the endpoint let a cluster adopt a key store without `--from`

**Found by** an independent test of the fixes of K500 to K509. The refusal recommended that command, and a `destroy` then erased
production's keys.

**Cause.** A different address counted as proof of a copy.

**Fix.** Only a different URL does. Otherwise `adopt` needs `--from`.

**Cost.** A copy with the same URL at another endpoint needs `--from` too.

**Test.** `other_endpoint_of_the_key_store_is_no_proof_of_a_copy`. It failed with the fix disabled.
