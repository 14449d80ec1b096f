# K594: one tenant's silent record lengthened a restart, and `host --replace` skipped its check of descriptors

**Found by** an independent test of tenants.

**Cause.** A resumption held its disk's lock for 5 s while it waited for the key store, and a stop needs every lock. The successor counted the descriptors of the control socket's creator in `/proc`,
which fails for a process with a key store, and after any upgrade.

**Fix.** A stop, a hand-over or a drain ends that wait. The successor sends its limit, and the predecessor counts its own descriptors. With a predecessor of 0.5.0, only the earlier check applies.

**Cost.** None.

**Tests.** `stop_does_not_wait_for_the_silent_record_of_a_waiting_guest`, and the end of `host_near_its_descriptor_limit_refuses_an_upgrade`. Both fail without the fix.
