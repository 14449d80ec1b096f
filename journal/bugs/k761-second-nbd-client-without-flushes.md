# K761: a guest without flushes is not reported after an earlier client has flushed

Open. An independent test of guests found it. One NBD client wrote, flushed and disconnected. The next one on that attachment wrote for 69 s without a flush,
and neither `status` nor the log reported it. Without the first client, the report came after 30 s.

**Cause.** Only files call `record_new_client`, so for NBD and vhost-user-blk the check stays passed.

**Lead.** Call it when a connection takes the transmission lock. A client that reconnects after a restart needs the saved state that K591 lacks. No fix was attempted.

**Test.** `tests/reproductions/k761_second_nbd_client_without_flushes.py`.
