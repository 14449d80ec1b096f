//! The binding of a cluster to its key store.

use std::sync::atomic::Ordering::Relaxed;

use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::KEY_STORE_BINDING_KEY;
use wakedisk_test_support::MemoryStore;

use super::{assert_key_unavailable, create_cluster};
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

const REFUSAL: &str = "is not this cluster's key store";

/// Returns the same main bucket, for hosts that have `key_store` at `key_store_prefix`.
pub(super) fn replace_key_store(cluster: &Cluster, key_store: MemoryStore, key_store_prefix: &'static str) -> Cluster {
    let (store, registry) = (cluster.store.clone(), cluster.registry.clone());
    let host_count = (cluster.host_count.fetch_add(20, Relaxed) + 10).into();
    Cluster { store, key_store, key_store_prefix, registry, host_count, ..create_cluster() }
}

pub(super) async fn try_start_host(cluster: &Cluster) -> Result<Host, EngineError> {
    cluster.try_start_host(|connection| connection, |_| {}).await
}

/// Returns a cluster with the tenant `acme` and its sleeping disk `acme`.
pub(super) async fn create_filled_cluster(random_seed: u64) -> (Cluster, Image) {
    let cluster = Cluster { host_count: random_seed.into(), ..create_cluster() };
    let host = cluster.start_host().await;
    host.wake_tenant_disk("acme").await;
    let image = host.update_disk("acme", &Image::default(), 0..8).await;
    (cluster, image)
}

#[tokio::test(start_paused = true)]
async fn host_with_the_url_of_an_empty_or_foreign_key_store_does_not_start() {
    let (cluster, foreign) = (create_filled_cluster(0).await.0, create_filled_cluster(100).await.0);
    let empty_store = MemoryStore::new();
    for (key_store, cause) in [(empty_store.clone(), "lacks the object"), (foreign.key_store, "has the id")] {
        assert_key_unavailable(try_start_host(&replace_key_store(&cluster, key_store, "typo")).await, cause);
    }
    assert_eq!(empty_store.list_keys(""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn hosts_that_start_together_use_one_key_store() {
    let cluster = create_cluster();
    let other = replace_key_store(&cluster, MemoryStore::new(), "typo");
    let (first, second) = tokio::join!(try_start_host(&cluster), try_start_host(&other));
    let (started, refused) = if first.is_ok() { (first, second) } else { (second, first) };
    started.unwrap().create_tenant("acme", false).await;
    assert_key_unavailable(refused, REFUSAL);
}

#[tokio::test(start_paused = true)]
async fn host_that_starts_with_a_lost_or_replaced_key_store_changes_nothing_and_accepts_its_return() {
    let (foreign, name) = (create_filled_cluster(100).await.0, parse_name("acme"));
    for replacement in [MemoryStore::new(), foreign.key_store] {
        let (cluster, image) = create_filled_cluster(0).await;
        cluster.key_store.exchange_objects(&replacement);
        let list_objects = || {
            let keys = cluster.key_store.list_keys("").into_iter();
            Vec::from_iter(keys.map(|key| (cluster.key_store.get_object(&key), key)))
        };
        let (expected_objects, host) = (list_objects(), cluster.start_host().await);
        host.create_awake_disk("plain").await;
        let tenants = &host.engine.tenants;
        assert_key_unavailable(tenants.create_tenant(&parse_name("new"), false, None).await, REFUSAL);
        assert_key_unavailable(tenants.disable_tenant(&name).await, REFUSAL);
        assert_key_unavailable(tenants.rotate_key(&name).await, REFUSAL);
        assert_key_unavailable(tenants.rewrap_tenants().await, REFUSAL);
        assert_key_unavailable(tenants.list_tenants(None).await, REFUSAL);
        assert_key_unavailable(host.create_tenant_disk("second", Some("acme")).await, REFUSAL);
        assert_key_unavailable(host.engine.wake_disk(&name, WakeMode::Normal).await, "key store");
        assert_eq!(list_objects(), expected_objects);

        cluster.key_store.exchange_objects(&replacement);
        sleep_seconds(3).await;
        image.assert_equal(&*host.wake_disk("acme").await).await;
        host.create_tenant("new", false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn moved_key_store_is_accepted_and_a_new_one_only_without_the_binding() {
    let (cluster, image) = create_filled_cluster(0).await;
    cluster.start_host().await.engine.tenants.rewrap_tenants().await.unwrap();
    let moved = replace_key_store(&cluster, cluster.key_store.copy(), "moved");
    let host = moved.start_host().await;
    host.engine.tenants.adopt_key_store(None).await.unwrap();
    host.create_tenant("second", false).await;
    moved.assert_content("acme", &image).await;

    cluster.store.set_object(KEY_STORE_BINDING_KEY, None);
    replace_key_store(&cluster, MemoryStore::new(), "new").start_host().await.create_tenant("third", false).await;
    assert_key_unavailable(try_start_host(&moved).await, "which is s3://keys/new");
}
