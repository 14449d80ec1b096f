# K571: a dead host's stream stayed if the host had its own endpoint

**Found by** an independent test of log servers. A server that missed the deletion kept 28 MiB for ever.

**Cause.** The deletion was sent once, and sweeps list only their own `bucket_id`.

**Fix.** After an unconfirmed deletion, the host's sweeps list that `bucket_id` too, and a retention marker outlasts its restart.

**Cost.** One request to each server in a sweep, for each such endpoint.

**Tests.** `frees_a_recovered_log_at_once_and_on_a_returned_server_by_a_sweep`, which was seen to fail.
