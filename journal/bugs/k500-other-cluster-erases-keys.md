# K500: another cluster could erase the keys

**Found by** an independent test of documented caveats. A staging cluster with production's key store destroyed a tenant, or rewrapped it. A
backup target accepted its source's key store.

**Cause.** The bucket named its key store, but the key store named no bucket.

**Fix.** The object `owner` has the cluster's id and the address of its main bucket. Every command checks it, and a cluster binds only to a
key store that it owns. `tenant adopt --from` transfers it. A key store of 0.5.0 may be shared already, so it needs one `adopt` before anything is disabled or erased. [The design](../key-store-identity.md) has the options.

**Cost.** Four GETs for each check, which a command makes once or twice. One `tenant adopt` after the upgrade.

**Test.** `other_cluster_changes_a_key_store_only_after_it_has_named_the_owner` and
`key_store_of_the_previous_release_is_erased_only_after_an_adoption`. Both failed with the check disabled.
