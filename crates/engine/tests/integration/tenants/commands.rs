//! The commands of the key store.

use std::time::Duration;

use wakedisk_engine::{EngineError, KeyId, TenantState, WakeMode};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, FaultRates, Method};

use super::{assert_conflict, assert_key_unavailable, create_cluster, flush_blocks};
use crate::fixture::{Cluster, Gate, Host, Image, create_master_keys, parse_name, sleep_seconds};

/// Returns the same buckets with other `master_keys` for new hosts.
pub(super) fn change_master_keys(cluster: &Cluster, master_keys: &[u8]) -> Cluster {
    let host_count = cluster.host_count.fetch_add(10, std::sync::atomic::Ordering::Relaxed).into();
    let (store, key_store, registry) = (cluster.store.clone(), cluster.key_store.clone(), cluster.registry.clone());
    Cluster { store, key_store, registry, host_count, master_keys: master_keys.to_vec(), ..Cluster::default() }
}

async fn try_start_host(cluster: &Cluster, master_keys: &[u8]) -> Result<Host, EngineError> {
    change_master_keys(cluster, master_keys).try_start_host(|connection| connection, |_| {}).await
}

/// Holds the host's PUTs of tenants' records, after `skip_count` of them.
pub(super) fn hold_record_writes(host: &Host, mut skip_count: i32) -> Gate {
    let gate = Gate::default();
    let shared = gate.clone();
    host.key_connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("tenants/")).then(|| skip_count -= 1)?;
        (skip_count < 0).then(|| shared.hold_request())
    });
    gate
}

#[tokio::test(start_paused = true)]
async fn destroy_needs_the_id_and_the_delay_and_reaches_copies_of_the_bucket() {
    let cluster = create_cluster();
    let host = cluster.start_configured_host(|config| config.tenant_destroy_delay = Duration::from_secs(600)).await;
    let (tenants, [name, other]) = (&host.engine.tenants, ["acme", "other"].map(parse_name));
    for name in ["acme", "other"] {
        host.wake_tenant_disk(name).await;
    }
    host.update_disk("acme", &Image::default(), 0..8).await;
    let image = host.update_disk("other", &Image::default(), 0..8).await;
    let copy = Cluster { store: cluster.store.copy(), ..change_master_keys(&cluster, &[1]) };
    let id = tenants.get_tenant(&name).await.unwrap().id;
    let assert_refused = async |name, id: KeyId, expected_text: &str| {
        let error = tenants.destroy_tenant(name, id).await.unwrap_err().to_string();
        assert!(error.contains(expected_text), "error={error}");
    };

    assert_refused(&name, id, "tenant disable acme").await;
    tenants.disable_tenant(&other).await.unwrap();
    tenants.disable_tenant(&name).await.unwrap();
    sleep_seconds(500).await;
    tenants.enable_tenant(&name).await.unwrap();
    tenants.disable_tenant(&name).await.unwrap();
    sleep_seconds(500).await;
    assert_refused(&name, id, "remain").await;
    assert_refused(&other, id, "does not have the id").await;
    tenants.disable_tenant(&name).await.unwrap();
    sleep_seconds(110).await;
    for _ in 0..2 {
        assert_eq!(tenants.destroy_tenant(&name, id).await.unwrap().state, TenantState::Destroyed);
    }

    let results = [
        tenants.enable_tenant(&name).await.err(),
        tenants.rotate_key(&name).await.err(),
        tenants.create_tenant(&name, false, None).await.err(),
    ];
    assert!(results.iter().all(|error| matches!(error, Some(EngineError::Conflict(_)))), "results={results:?}");
    assert_key_unavailable(copy.start_host().await.engine.wake_disk(&name, WakeMode::Force).await, "is destroyed");
    assert_eq!(host.get_metric("tenant_keys_loaded"), 0.0);
    tenants.enable_tenant(&other).await.unwrap();
    cluster.assert_content("other", &image).await;
}

#[tokio::test(start_paused = true)]
async fn disable_is_in_effect_on_every_host_when_it_returns_and_refuses_a_shared_tenant() {
    let cluster = create_cluster();
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    let name = parse_name("acme");
    other.wake_tenant_disk("acme").await;
    other.sleep_disk("acme").await;
    host.engine.tenants.disable_tenant(&name).await.unwrap();
    assert_key_unavailable(other.engine.wake_disk(&name, WakeMode::Normal).await, "is disabled");
    assert_key_unavailable(other.engine.begin_export(&name, None).await, "is disabled");
    assert_key_unavailable(other.fork_for_tenant("fork", "acme", None).await, "is disabled");
    host.engine.tenants.enable_tenant(&name).await.unwrap();
    other.wake_disk("acme").await;

    host.create_tenant("images", true).await;
    assert!(matches!(host.engine.tenants.disable_tenant(&parse_name("images")).await, Err(EngineError::Conflict(_))));
    assert!(matches!(host.engine.tenants.create_tenant(&name, true, None).await, Err(EngineError::AlreadyExists(_))));
    assert!(matches!(host.create_tenant_disk("disk", Some("typo")).await, Err(EngineError::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn host_with_a_fresh_copy_of_the_record_can_export_all_data_after_a_rotation() {
    let cluster = create_cluster();
    let (writer, reader) = (cluster.start_host().await, cluster.start_host().await);
    [&writer.connection, &writer.key_connection, &reader.connection]
        .iter()
        .for_each(|connection| connection.set_latency(1..2));
    let (disk, name, mut image) = (writer.wake_tenant_disk("acme").await, parse_name("acme"), Image::default());
    flush_blocks(&mut image, &disk, 0..8).await;
    let pack_bytes = cluster.get_pack_bytes();
    reader.create_tenant_disk("unused", Some("acme")).await.unwrap();
    assert_eq!(writer.engine.tenants.rotate_key(&name).await.unwrap().key_version, 2);
    assert_eq!(cluster.get_pack_bytes(), pack_bytes);
    let image = writer.update_disk("acme", &image, 4..12).await;

    let export = reader.engine.begin_export(&name, None).await.unwrap();
    let extents = reader.engine.read_export(&export.id, 0..1 << 20).await.unwrap();
    assert_eq!(
        Vec::from_iter(extents.into_iter().map(|(_, data)| data)),
        Vec::from_iter((0..12).map(|block| image.get_block(block)))
    );
}

#[tokio::test(start_paused = true)]
async fn concurrent_commands_lose_no_key_under_faults() {
    let cluster = create_cluster();
    let hosts = [cluster.start_host().await, cluster.start_host().await, cluster.start_host().await];
    let rates = FaultRates {
        lost_response: 0.02,
        failed_but_applied: 0.1,
        duplicate: 0.2,
        conflict: 0.1,
        ..FaultRates::default()
    };
    hosts[1..].iter().for_each(|host| host.key_connection.set_fault_rates(rates));
    let (name, mut image) = (&parse_name("acme"), Image::default());
    let creations =
        futures::future::join_all(hosts.iter().map(|host| host.engine.tenants.create_tenant(name, false, None))).await;
    let creations = Vec::from_iter(creations.into_iter().flatten());
    assert!(
        creations.iter().all(|(info, _)| info.id == creations[0].0.id)
            && creations.iter().filter(|(_, is_new)| *is_new).count() <= 1
    );
    let disk = hosts[0].wake_tenant_disk("acme").await;
    for round in 0..10 {
        futures::future::join_all(hosts.iter().map(|host| host.engine.tenants.rotate_key(name))).await;
        flush_blocks(&mut image, &disk, [round]).await;
        hosts[0].create_snapshot("acme", &format!("round-{round}")).await;
    }
    assert!(hosts[0].engine.tenants.get_tenant(name).await.unwrap().key_version > 20);
    cluster.assert_content("acme", &image).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_master_key_is_refused_at_start_before_and_during_and_after_a_rewrap() {
    let cluster = create_cluster();
    let host = cluster.start_host().await;
    assert_key_unavailable(try_start_host(&cluster, &[2]).await, "wrong master key");
    host.wake_tenant_disk("acme").await;
    let image = host.update_disk("acme", &Image::default(), 0..8).await;
    let tenants = &host.engine.tenants;
    assert_key_unavailable(tenants.replace_master_keys(create_master_keys(&[2])).await, "wrong master key");
    tenants.replace_master_keys(create_master_keys(&[2, 1])).await.unwrap();

    let gate = hold_record_writes(&host, 0);
    tokio::select! {
        result = tenants.rewrap_tenants() => panic!("result={result:?}"),
        () = gate.wait_until_reached() => host.key_connection.clear_interceptor(),
    }
    assert_key_unavailable(try_start_host(&cluster, &[1]).await, "wrong master key");
    assert_key_unavailable(try_start_host(&cluster, &[2]).await, "until `wakedisk tenant rewrap` has finished");
    assert_eq!(tenants.rewrap_tenants().await.unwrap().rewrapped_count, 1);
    assert_eq!(tenants.rewrap_tenants().await.unwrap().rewrapped_count, 0);
    assert_key_unavailable(try_start_host(&cluster, &[1]).await, "wrong master key");
    change_master_keys(&cluster, &[2]).assert_content("acme", &image).await;
}

#[tokio::test(start_paused = true)]
async fn creation_that_a_rewrap_overtakes_ends_with_the_new_master_key() {
    let cluster = create_cluster();
    cluster.start_host().await;
    let (creator, other) =
        (try_start_host(&cluster, &[2, 1]).await.unwrap(), try_start_host(&cluster, &[2, 1]).await.unwrap());
    let (gate, name) = (hold_record_writes(&creator, 0), parse_name("acme"));
    let rewrap = async {
        gate.wait_until_reached().await;
        let report = other.engine.tenants.rewrap_tenants().await.unwrap();
        gate.open();
        report.master_key_id
    };
    let (creation, master_key_id) = tokio::join!(creator.engine.tenants.create_tenant(&name, false, None), rewrap);
    assert_eq!(creation.unwrap().0.master_key_id, Some(master_key_id));
}

#[tokio::test(start_paused = true)]
async fn lost_record_is_neither_created_again_nor_skipped_by_a_rewrap() {
    let cluster = create_cluster();
    let host = cluster.start_host().await;
    host.create_tenant("acme", false).await;
    cluster.key_store.set_object("tenants/acme", None);
    let tenants = &host.engine.tenants;
    assert_key_unavailable(tenants.create_tenant(&parse_name("acme"), false, None).await, "restore its object");
    assert_key_unavailable(tenants.rewrap_tenants().await, "restore its object");
    assert_eq!(cluster.key_store.list_keys("tenants/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn host_that_may_only_read_the_key_store_serves_disks() {
    let cluster = create_cluster();
    let (admin, host) = (cluster.start_host().await, cluster.start_host().await);
    let refusal = Fault::Refuse(StoreError::Rejected("AccessDenied".to_owned()));
    host.key_connection.set_interceptor(move |request| (request.method == Method::Put).then(|| refusal.clone()));
    let error = host.engine.tenants.create_tenant(&parse_name("acme"), false, None).await.unwrap_err().to_string();
    assert!(error.contains("cannot write to the key store") && error.contains("AccessDenied"), "error={error}");
    admin.create_tenant("acme", false).await;
    host.engine.tenants.disable_tenant(&parse_name("acme")).await.unwrap_err();
    host.create_tenant_disk("disk", Some("acme")).await.unwrap();
    cluster.assert_content("disk", &host.update_disk("disk", &Image::default(), 0..8).await).await;
}

#[tokio::test(start_paused = true)]
async fn tenants_need_a_finalized_bucket_and_can_be_required() {
    let cluster = create_cluster();
    let host = cluster.start_configured_host(|config| config.is_new_bucket_finalized = false).await;
    let name = parse_name("acme");
    for error in [
        host.engine.tenants.create_tenant(&name, false, None).await.err(),
        host.create_tenant_disk("disk", Some("acme")).await.err(),
    ] {
        assert!(error.unwrap().to_string().contains("wakedisk finalize"));
    }
    let image = host.create_filled_disk("plain", 8).await;
    host.engine.finalize_bucket(&Default::default()).await.unwrap();

    let strict = cluster.start_configured_host(|config| config.is_encryption_required = true).await;
    let errors = [
        strict.create_tenant_disk("disk", None).await.err(),
        strict.fork_for_tenant("disk", "plain", None).await.err(),
        strict.engine.begin_import(&name, 1 << 20).await.err(),
    ];
    assert!(errors.into_iter().all(|error| error.unwrap().to_string().contains("--require-encryption")));
    strict.create_tenant("acme", false).await;
    strict.fork_for_tenant("disk", "plain", Some("acme")).await.unwrap();
    for name in ["plain", "disk"] {
        image.assert_equal(&*strict.wake_disk(name).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn destroy_refuses_a_versioned_key_store() {
    let (cluster, name) = (create_cluster(), parse_name("acme"));
    let host = cluster.start_configured_host(|config| config.tenant_destroy_delay = Duration::ZERO).await;
    host.create_tenant("acme", false).await;
    let id = host.engine.tenants.disable_tenant(&name).await.unwrap().id;
    cluster.key_store.enable_versioning();
    assert_conflict(host.engine.tenants.destroy_tenant(&name, id).await, "is versioned");
    assert_eq!(host.engine.tenants.get_tenant(&name).await.unwrap().state, TenantState::Disabled);
}

#[tokio::test(start_paused = true)]
async fn holder_of_many_tenants_notices_each_disable_within_30_seconds() {
    let cluster = create_cluster();
    let (holder, other) = (&cluster.start_host().await, &cluster.start_host().await);
    let names = Vec::from_iter((0..400).map(|index| format!("tenant-{index:03}")));
    let _disks = futures::future::join_all(names.iter().map(|name| holder.wake_tenant_disk(name))).await;
    let measure_delay = async |index: u64| {
        sleep_seconds(5 * index).await;
        let name = format!("zeta-{index}");
        let disk = holder.wake_tenant_disk(&name).await;
        let (start, name) = (tokio::time::Instant::now(), parse_name(&name));
        tokio::join!(other.engine.tenants.disable_tenant(&name), disk.keys().wait_until_revoked()).0.unwrap();
        start.elapsed()
    };
    let delays = futures::future::join_all((0..12).map(measure_delay)).await;
    assert!(delays.iter().all(|delay| *delay < Duration::from_secs(30)), "delays={delays:?}");
}

#[tokio::test(start_paused = true)]
async fn unused_keys_of_a_disabled_tenant_are_refused_while_the_key_store_fails() {
    // Release 0.5.0 changes only the record.
    for (is_marker_changed, delay_seconds) in [(true, 0), (false, 30)] {
        let (cluster, name) = (create_cluster(), parse_name("acme"));
        let (host, other) = (cluster.start_host().await, cluster.start_host().await);
        host.wake_tenant_disk("acme").await;
        host.sleep_disk("acme").await;
        sleep_seconds(10).await;
        let marker = cluster.store.get_object("tenants/acme");
        other.engine.tenants.disable_tenant(&name).await.unwrap();
        if !is_marker_changed {
            cluster.store.set_object("tenants/acme", marker);
        }
        sleep_seconds(delay_seconds).await;
        host.key_connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Throttled)));
        assert_key_unavailable(host.engine.begin_export(&name, None).await, "tenant acme");
        assert_key_unavailable(host.engine.wake_disk(&name, WakeMode::Normal).await, "tenant acme");
    }
}

#[tokio::test(start_paused = true)]
async fn fork_does_not_inherit_a_shared_tenant_after_a_hand_over_without_the_key_store() {
    let cluster = create_cluster();
    let (old, new) = (cluster.start_host().await, cluster.start_host().await);
    old.create_tenant("images", true).await;
    old.create_tenant_disk("base", Some("images")).await.unwrap();
    old.create_tenant_disk("awake", Some("images")).await.unwrap();
    let disk = old.wake_disk("awake").await;
    new.key_connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Throttled)));
    let log = new.engine.get_receiving_log().await;
    let target = old.engine.resolve_handover_target(log.id()).await.unwrap();
    let moved = old.engine.hand_over_disk(disk.name(), target).await.unwrap();
    let _adopted = new.engine.adopt_disk(disk.name(), log, moved).await.unwrap();
    assert_key_unavailable(new.fork_for_tenant("fork", "base", None).await, "since the hand-over");
    new.key_connection.clear_interceptor();
    assert!(matches!(new.fork_for_tenant("fork", "base", None).await, Err(EngineError::InvalidArgument(_))));
}
