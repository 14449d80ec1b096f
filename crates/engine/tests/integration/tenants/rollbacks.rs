//! A key store that is restored from an older copy, and the objects of release 0.5.0.

use std::time::Duration;

use wakedisk_engine::{TenantState, WakeMode};
use wakedisk_format::keys::BUCKET_FORMAT_KEY;
use wakedisk_format::{
    BucketFormat, KEY_STORE_BINDING_KEY, KEY_STORE_OWNER_KEY, KeyStoreBinding, Marker, TenantRecord, decode_object,
    encode_object,
};

use super::binding::create_filled_cluster;
use super::commands::{change_master_keys, hold_record_writes};
use super::{assert_conflict, assert_key_unavailable, flush_blocks};
use crate::fixture::{Cluster, parse_name, sleep_seconds};

const RECORD_KEY: &str = "tenants/acme";

/// Makes the record at `key` one that release 0.5.0 has written.
fn remove_revision(cluster: &Cluster, key: &str) {
    let record: TenantRecord = decode_object(key, &cluster.key_store.get_object(key).unwrap()).unwrap();
    cluster.key_store.set_object(key, Some(encode_object(key, &TenantRecord { revision: None, ..record })));
}

/// Removes what release 0.5.0 does not write.
pub(super) fn downgrade_objects(cluster: &Cluster) {
    let bytes = cluster.store.get_object(KEY_STORE_BINDING_KEY).unwrap();
    let KeyStoreBinding { store_id, url, .. } = decode_object(KEY_STORE_BINDING_KEY, &bytes).unwrap();
    let binding = KeyStoreBinding { store_id, url, ..KeyStoreBinding::default() };
    cluster.store.set_object(KEY_STORE_BINDING_KEY, Some(encode_object(KEY_STORE_BINDING_KEY, &binding)));
    cluster.key_store.set_object(KEY_STORE_OWNER_KEY, None);
    for key in cluster.store.list_keys("tenants/") {
        cluster.store.set_object(&key, Some(encode_object(&key, &Marker)));
        remove_revision(cluster, &key);
    }
}

#[tokio::test(start_paused = true)]
async fn outdated_record_is_neither_used_nor_rotated_nor_rewrapped() {
    for is_from_previous_release in [false, true] {
        let ((cluster, image), name) = (create_filled_cluster(0).await, parse_name("acme"));
        let (writer, outdated) = (cluster.start_host().await, cluster.key_store.get_object(RECORD_KEY));
        writer.engine.tenants.rotate_key(&name).await.unwrap();
        let image = writer.update_disk("acme", &image, 4..12).await;
        writer.process.crash();
        sleep_seconds(100).await;
        if is_from_previous_release {
            downgrade_objects(&cluster);
        }
        let host = change_master_keys(&cluster, &[2, 1]).start_host().await;
        sleep_seconds(5).await;
        let (tenants, current) = (&host.engine.tenants, cluster.key_store.get_object(RECORD_KEY));
        tenants.adopt_key_store(None).await.unwrap();
        cluster.key_store.set_object(RECORD_KEY, outdated.clone());

        assert_key_unavailable(tenants.rotate_key(&name).await, "is outdated");
        assert_key_unavailable(tenants.rewrap_tenants().await, "is outdated");
        assert_key_unavailable(host.engine.wake_disk(&name, WakeMode::Normal).await, "is outdated");
        assert_eq!(tenants.list_tenants(None).await.unwrap().unreadable_names, [parse_name("acme")]);
        assert_eq!(cluster.key_store.get_object(RECORD_KEY), outdated);
        cluster.key_store.set_object(RECORD_KEY, current);
        tenants.rewrap_tenants().await.unwrap();
        change_master_keys(&cluster, &[2]).assert_content("acme", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn key_that_the_previous_release_has_activated_is_recorded_before_its_use() {
    let ((cluster, image), name) = (create_filled_cluster(0).await, parse_name("acme"));
    let host = cluster.start_host().await;
    let (outdated, marker) = (cluster.key_store.get_object(RECORD_KEY), cluster.store.get_object(RECORD_KEY));
    host.engine.tenants.rotate_key(&name).await.unwrap();
    cluster.store.set_object(RECORD_KEY, marker);
    sleep_seconds(3).await;
    host.update_disk("acme", &image, 4..12).await;
    cluster.key_store.set_object(RECORD_KEY, outdated);
    assert_key_unavailable(host.engine.tenants.rotate_key(&name).await, "is outdated");
}

#[tokio::test(start_paused = true)]
async fn read_of_a_newer_key_waits_while_the_record_is_outdated() {
    let ((cluster, image), name) = (create_filled_cluster(0).await, parse_name("acme"));
    let (writer, reader) = (cluster.start_host().await, cluster.start_host().await);
    reader.create_tenant_disk("awake", Some("acme")).await.unwrap();
    reader.wake_disk("awake").await;
    let outdated = cluster.key_store.get_object(RECORD_KEY);
    reader.key_connection.set_interceptor(|_| Some(wakedisk_test_support::Fault::LoseRequest));
    writer.engine.tenants.rotate_key(&name).await.unwrap();
    let image = writer.update_disk("acme", &image, 0..64).await;
    let (disk, current) = (reader.wake_disk("acme").await, cluster.key_store.get_object(RECORD_KEY));
    cluster.key_store.set_object(RECORD_KEY, outdated);
    reader.key_connection.clear_interceptor();
    let restore_record = async {
        sleep_seconds(60).await;
        assert_eq!(reader.get_metric("tenant_keys_unavailable"), 1.0);
        cluster.key_store.set_object(RECORD_KEY, current);
    };
    tokio::join!(image.assert_equal(&disk), restore_record);
}

#[tokio::test(start_paused = true)]
async fn rollback_of_the_record_undoes_no_change_of_state() {
    let ((cluster, mut image), name) = (create_filled_cluster(0).await, parse_name("acme"));
    let host = cluster.start_configured_host(|config| config.tenant_destroy_delay = Duration::from_secs(600)).await;
    let (tenants, enabled) = (&host.engine.tenants, cluster.key_store.get_object(RECORD_KEY));
    let id = tenants.disable_tenant(&name).await.unwrap().id;
    let disabled = cluster.key_store.get_object(RECORD_KEY);
    let restore_record = async |record| {
        cluster.key_store.set_object(RECORD_KEY, record);
        sleep_seconds(700).await;
    };
    restore_record(enabled.clone()).await;
    assert_key_unavailable(host.engine.wake_disk(&name, WakeMode::Normal).await, "is disabled");

    tenants.enable_tenant(&name).await.unwrap();
    let disk = host.wake_disk("acme").await;
    tokio::select! {
        cause = disk.keys().wait_until_revoked() => panic!("cause={cause}"),
        () = restore_record(disabled) => flush_blocks(&mut image, &disk, 0..8).await,
    }
    assert_conflict(tenants.destroy_tenant(&name, id).await, "tenant disable acme");
    host.sleep_disk("acme").await;
    tenants.disable_tenant(&name).await.unwrap();
    assert_conflict(tenants.destroy_tenant(&name, id).await, "remain");

    sleep_seconds(600).await;
    tenants.destroy_tenant(&name, id).await.unwrap();
    restore_record(enabled).await;
    assert_key_unavailable(host.engine.wake_disk(&name, WakeMode::Normal).await, "is destroyed");
    assert_conflict(tenants.enable_tenant(&name).await, "is destroyed");
    let info = tenants.destroy_tenant(&name, id).await.unwrap();
    assert_eq!((info.state, info.master_key_id), (TenantState::Destroyed, None));
}

#[tokio::test(start_paused = true)]
async fn rewrap_fails_if_its_swap_lands_on_a_record_that_was_rolled_back() {
    let cluster = change_master_keys(&create_filled_cluster(0).await.0, &[2, 1]);
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    let (gate, outdated) = (hold_record_writes(&host, 0), cluster.key_store.get_object(RECORD_KEY));
    let roll_back_rotation = async {
        gate.wait_until_reached().await;
        other.engine.tenants.rotate_key(&parse_name("acme")).await.unwrap();
        cluster.key_store.set_object(RECORD_KEY, outdated);
        gate.open();
    };
    assert_key_unavailable(tokio::join!(host.engine.tenants.rewrap_tenants(), roll_back_rotation).0, "is outdated");
}

#[tokio::test(start_paused = true)]
async fn adoption_records_what_the_previous_release_has_changed_during_the_upgrade() {
    let (cluster, name) = (create_filled_cluster(0).await.0, parse_name("acme"));
    let host = cluster.start_host().await;
    sleep_seconds(100).await;
    let (tenants, marker) = (&host.engine.tenants, cluster.store.get_object(RECORD_KEY));
    let outdated = cluster.key_store.get_object(RECORD_KEY);
    tenants.rotate_key(&name).await.unwrap();
    tenants.disable_tenant(&name).await.unwrap();
    cluster.store.set_object(RECORD_KEY, marker);
    remove_revision(&cluster, RECORD_KEY);
    let disabled = cluster.key_store.get_object(RECORD_KEY);
    tenants.adopt_key_store(None).await.unwrap();

    cluster.key_store.set_object(RECORD_KEY, outdated);
    assert_key_unavailable(tenants.rewrap_tenants().await, "is outdated");
    assert_key_unavailable(host.engine.wake_disk(&name, WakeMode::Normal).await, "is disabled");
    cluster.key_store.set_object(RECORD_KEY, disabled.clone());
    tenants.enable_tenant(&name).await.unwrap();
    cluster.key_store.set_object(RECORD_KEY, disabled);
    sleep_seconds(3).await;
    host.wake_disk("acme").await;
}

#[tokio::test(start_paused = true)]
async fn record_of_the_previous_release_disables_a_tenant_only_until_the_finalization() {
    for (is_adopted_first, is_disabled) in [(true, false), (false, false), (true, true), (false, true)] {
        let (cluster, name) = (create_filled_cluster(0).await.0, parse_name("acme"));
        let (writer, enabled) = (cluster.start_host().await, cluster.key_store.get_object(RECORD_KEY));
        writer.engine.tenants.disable_tenant(&name).await.unwrap();
        writer.engine.shut_down().await.unwrap();
        remove_revision(&cluster, RECORD_KEY);
        let disabled = cluster.key_store.get_object(RECORD_KEY);
        cluster.key_store.set_object(RECORD_KEY, enabled);
        downgrade_objects(&cluster);
        let enabled = cluster.key_store.get_object(RECORD_KEY);
        let format = BucketFormat { is_finalized: true, is_format_6: false };
        cluster.store.set_object(BUCKET_FORMAT_KEY, Some(encode_object(BUCKET_FORMAT_KEY, &format)));
        let host = cluster.start_host().await;
        let tenants = &host.engine.tenants;
        if is_adopted_first {
            tenants.adopt_key_store(None).await.unwrap();
        }
        // The previous release may still run a `disable`.
        let [current, restored] = if is_disabled { [disabled, enabled] } else { [enabled, disabled] };
        cluster.key_store.set_object(RECORD_KEY, current);
        sleep_seconds(100).await;
        let keyless = Cluster { store: cluster.store.clone(), host_count: 50.into(), ..Cluster::default() };
        let keyless = keyless.start_host().await;
        assert_conflict(keyless.engine.finalize_bucket(&Default::default()).await, "--key-store");
        host.engine.finalize_bucket(&Default::default()).await.unwrap();
        if !is_adopted_first {
            tenants.adopt_key_store(None).await.unwrap();
        }
        cluster.key_store.set_object(RECORD_KEY, restored);
        sleep_seconds(3).await;
        let result = host.engine.wake_disk(&name, WakeMode::Normal).await.map(drop);
        assert_eq!(result.is_err(), is_disabled, "is_adopted_first={is_adopted_first} result={result:?}");
    }
}
