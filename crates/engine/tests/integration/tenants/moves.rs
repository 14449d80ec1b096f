//! Copies of the main bucket and of the key store.

use std::time::Duration;

use bytes::Bytes;
use wakedisk_engine::{TenantState, WakeMode};
use wakedisk_format::{Features, LogDescriptor, decode_object, encode_object};
use wakedisk_test_support::{MemoryStore, Method};

use super::binding::{create_filled_cluster, replace_key_store, try_start_host};
use super::rollbacks::downgrade_objects;
use super::{assert_conflict, assert_key_unavailable, create_cluster};
use crate::fixture::{Cluster, Host, parse_name, sleep_seconds};

fn list_objects(store: &MemoryStore) -> Vec<(Option<Bytes>, String)> {
    store.list_keys("").into_iter().map(|key| (store.get_object(&key), key)).collect()
}

/// Returns another cluster in `store`, which has the key store of `cluster` and prefers another master key.
fn share_key_store(cluster: &Cluster, store: MemoryStore, store_address: (&'static str, &'static str)) -> Cluster {
    let (key_store, master_keys) = (cluster.key_store.clone(), vec![2, 1]);
    Cluster { store, key_store, store_address, master_keys, host_count: 100.into(), ..create_cluster() }
}

async fn start_host_without_delay(cluster: &Cluster) -> Host {
    cluster.start_configured_host(|config| config.tenant_destroy_delay = Duration::ZERO).await
}

#[tokio::test(start_paused = true)]
async fn other_cluster_changes_a_key_store_only_after_it_has_named_the_owner() {
    for (is_copy, address) in
        [(true, ("copy", "")), (true, ("", "http://other")), (false, ("", "")), (false, ("new", ""))]
    {
        let ((cluster, image), name) = (create_filled_cluster(0).await, parse_name("acme"));
        let owner = start_host_without_delay(&cluster).await;
        let id = owner.engine.tenants.disable_tenant(&name).await.unwrap().id;
        let other = share_key_store(&cluster, if is_copy { cluster.store.copy() } else { MemoryStore::new() }, address);
        owner.engine.tenants.enable_tenant(&name).await.unwrap();
        let (expected_objects, host) = (list_objects(&cluster.key_store), start_host_without_delay(&other).await);
        let (tenants, refusal) = (&host.engine.tenants, "tenant adopt --from s3://main/");
        assert_conflict(tenants.disable_tenant(&name).await, refusal);
        assert_conflict(tenants.enable_tenant(&name).await, refusal);
        assert_conflict(tenants.destroy_tenant(&name, id).await, refusal);
        assert_conflict(tenants.rewrap_tenants().await, refusal);
        assert_conflict(tenants.adopt_key_store(None).await, refusal);
        assert_conflict(tenants.adopt_key_store(Some("s3://main/typo")).await, refusal);
        if !is_copy {
            assert_conflict(tenants.get_tenant(&name).await, refusal);
            assert_conflict(tenants.create_tenant(&name, false, None).await, refusal);
            assert_key_unavailable(host.create_tenant_disk("disk", Some("acme")).await, refusal);
        }
        assert_eq!(list_objects(&cluster.key_store), expected_objects);
        cluster.assert_content("acme", &image).await;

        tenants.adopt_key_store(Some("s3://main/")).await.unwrap();
        assert_eq!(tenants.disable_tenant(&name).await.unwrap().state, TenantState::Disabled);
        assert_conflict(owner.engine.tenants.enable_tenant(&name).await, "tenant adopt --from");
    }
}

#[tokio::test(start_paused = true)]
async fn key_store_of_the_previous_release_is_erased_only_after_an_adoption() {
    let ((cluster, image), name) = (create_filled_cluster(0).await, parse_name("acme"));
    downgrade_objects(&cluster);
    let empty = share_key_store(&cluster, MemoryStore::new(), ("new", "")).start_host().await;
    assert_conflict(empty.engine.tenants.create_tenant(&name, false, None).await, "has no owner");
    let copy = share_key_store(&cluster, cluster.store.copy(), ("copy", ""));

    let rehearsal = copy.start_host().await;
    sleep_seconds(5).await;
    assert_conflict(rehearsal.engine.tenants.disable_tenant(&name).await, "has no owner");
    assert_conflict(rehearsal.engine.tenants.rewrap_tenants().await, "has no owner");

    let host = start_host_without_delay(&cluster).await;
    let tenants = &host.engine.tenants;
    cluster.assert_content("acme", &image).await;
    let id = tenants.rotate_key(&name).await.unwrap().id;
    assert_conflict(tenants.destroy_tenant(&name, id).await, "has no owner");
    tenants.adopt_key_store(None).await.unwrap();
    assert_conflict(rehearsal.engine.tenants.disable_tenant(&name).await, "belongs to the cluster");
    tenants.disable_tenant(&name).await.unwrap();
    tenants.destroy_tenant(&name, id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn copy_that_the_previous_release_may_have_outdated_is_not_adopted() {
    let cluster = create_filled_cluster(0).await.0;
    downgrade_objects(&cluster);
    let (old, stopped) = (cluster.start_host().await, cluster.start_host().await);
    let moved = replace_key_store(&cluster, cluster.key_store.copy(), "moved");
    let new = moved.start_host().await;
    assert_conflict(new.engine.tenants.adopt_key_store(None).await, "was copied before an adoption");

    let key = format!("logs/{}/descriptor", stopped.engine.get_receiving_log().await.id());
    stopped.process.crash();
    sleep_seconds(1).await;
    let descriptor: LogDescriptor = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    let features = descriptor.features - Features::WRITES_TENANT_MARKERS;
    cluster.store.set_object(&key, Some(encode_object(&key, &LogDescriptor { features, ..descriptor })));
    assert_conflict(old.engine.tenants.adopt_key_store(None).await, "upgrade it first");
    sleep_seconds(100).await;
    old.engine.tenants.adopt_key_store(None).await.unwrap();
    moved.key_store.exchange_objects(&cluster.key_store.copy());
    new.engine.tenants.adopt_key_store(None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn copy_at_the_same_url_that_lacks_an_unrecorded_key_is_not_adopted() {
    let ((cluster, image), name) = (create_filled_cluster(0).await, parse_name("acme"));
    let (host, outdated) = (cluster.start_host().await, cluster.key_store.copy());
    host.engine.tenants.rotate_key(&name).await.unwrap();
    let image = host.update_disk("acme", &image, [0]).await;
    host.engine.shut_down().await.unwrap();
    downgrade_objects(&cluster);
    outdated.set_object(wakedisk_format::KEY_STORE_OWNER_KEY, None);

    cluster.key_store.exchange_objects(&outdated);
    let host = cluster.start_host().await;
    assert_key_unavailable(host.engine.adopt_key_store(None).await, "which disk acme uses");
    // The newest frames then have the copy's active key.
    let image = host.update_disk("acme", &image, [100]).await;
    assert_key_unavailable(host.engine.adopt_key_store(None).await, "which disk acme uses");
    cluster.key_store.exchange_objects(&outdated);
    host.engine.adopt_key_store(None).await.unwrap();
    cluster.assert_content("acme", &image).await;
}

#[tokio::test(start_paused = true)]
async fn copy_that_lacks_a_rewrap_is_refused() {
    let cluster = super::commands::change_master_keys(&create_filled_cluster(0).await.0, &[2, 1]);
    let (host, outdated) = (cluster.start_host().await, cluster.key_store.copy());
    host.engine.tenants.rewrap_tenants().await.unwrap();
    let mixed = cluster.key_store.copy();
    mixed.set_object("tenants/acme", outdated.get_object("tenants/acme"));
    for (copy, cause) in [(outdated, "the last `tenant rewrap`"), (mixed, "the retired master key")] {
        let moved = Cluster { master_keys: vec![2, 1], ..replace_key_store(&cluster, copy, "moved") };
        assert_key_unavailable(try_start_host(&moved).await, cause);
    }
}

#[tokio::test(start_paused = true)]
async fn move_of_the_key_store_loses_no_key_and_undoes_no_destruction() {
    let ((cluster, image), [name, erased]) = (create_filled_cluster(0).await, ["acme", "erased"].map(parse_name));
    let old = start_host_without_delay(&cluster).await;
    old.wake_tenant_disk("erased").await;
    old.sleep_disk("erased").await;
    let incomplete = replace_key_store(&cluster, cluster.key_store.copy(), "moved");
    old.engine.tenants.rotate_key(&name).await.unwrap();
    let image = old.update_disk("acme", &image, 4..12).await;
    let moved = replace_key_store(&cluster, cluster.key_store.copy(), "moved");
    let id = old.engine.tenants.disable_tenant(&erased).await.unwrap().id;
    old.engine.tenants.destroy_tenant(&erased, id).await.unwrap();

    assert_key_unavailable(try_start_host(&incomplete).await, "is an incomplete copy");
    let restarted =
        incomplete.start_configured_host(|config| config.start_kind = wakedisk_engine::StartKind::Restart).await;
    assert_key_unavailable(restarted.engine.tenants.adopt_key_store(None).await, "is an incomplete copy");
    restarted.process.crash();
    let new = moved.start_host().await;
    for host in [&old, &new] {
        assert_conflict(host.engine.tenants.rotate_key(&name).await, "while the key store moves");
        assert_conflict(host.engine.tenants.create_tenant(&parse_name("new"), false, None).await, "store moves");
        assert_key_unavailable(host.engine.wake_disk(&erased, WakeMode::Normal).await, "is destroyed");
    }
    new.engine.tenants.adopt_key_store(None).await.unwrap();
    assert_eq!(new.engine.tenants.get_tenant(&erased).await.unwrap().master_key_id, None);
    assert_conflict(old.engine.tenants.rotate_key(&name).await, "while the key store moves");
    new.engine.tenants.rotate_key(&name).await.unwrap();
    moved.assert_content("acme", &image).await;

    moved.key_store.exchange_objects(&MemoryStore::new());
    moved.start_host().await.create_awake_disk("plain").await;
}

#[tokio::test(start_paused = true)]
async fn command_that_a_move_overtakes_records_no_key() {
    for is_creation in [false, true] {
        let ((cluster, image), [name, new_name]) = (create_filled_cluster(0).await, ["acme", "new"].map(parse_name));
        let (old, moved) = (cluster.start_host().await, replace_key_store(&cluster, cluster.key_store.copy(), "moved"));
        let (gate, mut skip_count) = (crate::fixture::Gate::default(), i32::from(is_creation));
        let shared = gate.clone();
        old.connection.set_interceptor(move |request| {
            (request.method == Method::Put && request.key.starts_with("tenants/")).then(|| skip_count -= 1)?;
            (skip_count < 0).then(|| shared.hold_request())
        });
        let run_command = async {
            match is_creation {
                true => old.engine.tenants.create_tenant(&new_name, false, None).await.map(drop),
                false => old.engine.tenants.rotate_key(&name).await.map(drop),
            }
        };
        let move_store = async {
            gate.wait_until_reached().await;
            moved.start_host().await.engine.tenants.adopt_key_store(None).await.unwrap();
            gate.open();
        };
        assert_conflict(tokio::join!(run_command, move_store).0, "while the key store moves");
        assert!(old.create_tenant_disk("disk", Some("new")).await.is_err());
        moved.assert_content("acme", &old.update_disk("acme", &image, 4..12).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn other_endpoint_of_the_key_store_is_no_proof_of_a_copy() {
    let other = share_key_store(&create_filled_cluster(0).await.0, MemoryStore::new(), ("new", "http://other"));
    let host = Cluster { key_store_endpoint: "http://alias", ..other }.start_host().await;
    assert_conflict(host.engine.tenants.adopt_key_store(None).await, "tenant adopt --from");
}
