# K283: read-only new keys got a read-only session

Found by reading the reference of CreateSession for other instances of K276. It was not observed on AWS.

**Cause.** Without `x-amz-create-session-mode`, AWS grants a read-only session to keys that may not write. The request succeeds, so the
previous keys were not tried, and every write to the zonal bucket would be denied.

**Fix.** The host requests the mode `ReadWrite`.

**Test.** `read_only_keys_do_not_get_a_read_only_session`, against a proxy that follows the reference.
