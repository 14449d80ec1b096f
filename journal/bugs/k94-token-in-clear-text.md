# K94: `gc` sent the caller's token in clear text

**Found by** an independent test of a cluster that was moving to TLS. **Cause.** `gc` divides its pass among all healthy hosts, and
used any URL that they advertise.

**Fix.** After an `https` URL it uses only `https` URLs. It uses `http` beyond loopback only if the caller did.

**Cost.** In such a cluster fewer hosts share the pass.

**Tests.** `sends_the_token_in_clear_text_only_as_far_as_the_caller_did` covers only `is_token_protected`, and passes if `gc`
never calls it. `gc_over_tls_gives_no_shard_to_a_cleartext_host` runs the command, and fails in that case.
