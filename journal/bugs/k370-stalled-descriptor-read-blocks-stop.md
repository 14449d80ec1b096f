# K370: a request that waits for a peer's descriptor blocks the stop

An independent test of the fix of [K323](k323-silent-pins-block-forks.md) found it; 0.3.0 has it too. A wake or sleep of a disk that was awake on a peer got
no answer for that peer's descriptor. After the request's timeout, SIGTERM suspended the other disks, but did not end the host.

**Cause.** The read of the descriptor in `wait_for_release` did not end with its request, which kept the disk's lock.

**Fix.** It ends with the request. The check after that read already failed such a request, so only the time of the error changes.

**Limit.** The stop still waits for the later steps of a takeover. `docs/operation.md` now names the reads that end.

**Tests.** `fencing/stalled_descriptor_read_blocks_stop.py`, also with `--sleep`, and `stop_expires_a_request_that_waits_for_the_descriptor_of_a_peer`.
