# K505: a disabled tenant's disk was read while the key store failed

**Found by** an independent test of tenants. 40 s after a `destroy`, a host exported and woke the disk.

**Cause.** Unused keys stayed for 5 minutes without a poll, and served as a fallback.

**Fix.** An operation also reads the marker, which has the state. Unused keys are erased 25 s after the last attempt to read the record,
which covers a `disable` by 0.5.0.

**Cost.** During an outage of the key store, a tenant without an awake disk can be woken for 25 s instead of 5 minutes.

**Test.** `unused_keys_of_a_disabled_tenant_are_refused_while_the_key_store_fails`. It failed without the marker's state, and with the
earlier timeout.
