# K507: a fork inherited a shared tenant after an upgrade

**Found by** an independent test of tenants. After an upgrade during an outage of the key store, other tenants could read that fork.

**Cause.** The hand-over does not say whether a tenant is shared, and the default was false.

**Fix.** The value is unknown until the key store answers, and a fork that depends on it fails with `key_unavailable`. Passing it would
still leave that case for a predecessor of 0.5.0.

**Cost.** Those forks fail between such an upgrade and the end of the outage.

**Test.** `fork_does_not_inherit_a_shared_tenant_after_a_hand_over_without_the_key_store`. It failed with the earlier default.
