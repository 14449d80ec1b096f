//! A missing key is never damage.

use bytes::Bytes;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, TakeoverState, WakeMode};
use wakedisk_format::{DiskKey, LogDescriptor, decode_object};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, MemoryStore, Method};

use super::{LogKind, assert_key_unavailable, create_cluster, flush_blocks};
use crate::commit_log::damage_records;
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};
use crate::stored_objects::flip_stored_bit;

const RECORD_KEY: &str = "tenants/acme";

#[derive(Debug, Clone, Copy)]
enum KeyLoss {
    Deleted,
    Corrupted,
    Disabled,
    Unreachable,
    /// The key store of another cluster has a tenant with the same name.
    Replaced,
}

impl KeyLoss {
    /// Returns a part of the error.
    async fn apply(self, cluster: &Cluster, host: &Host) -> &'static str {
        match self {
            Self::Deleted => cluster.key_store.set_object(RECORD_KEY, None),
            Self::Corrupted => cluster.key_store.set_object(RECORD_KEY, Some(Bytes::from_static(&[5; 64]))),
            Self::Disabled => drop(host.engine.tenants.disable_tenant(&parse_name("acme")).await.unwrap()),
            Self::Unreachable => {
                host.key_connection.set_interceptor(|request| (request.key == RECORD_KEY).then_some(Fault::LoseRequest))
            }
            Self::Replaced => {
                let other = Cluster { host_count: 100.into(), ..create_cluster() };
                other.start_host().await.create_tenant("acme", false).await;
                cluster.key_store.set_object(RECORD_KEY, other.key_store.get_object(RECORD_KEY));
            }
        }
        ["does not exist", "unreadable", "is disabled", "the key store", "has the id"][self as usize]
    }
}

/// Every command that could discard the log of the held disk `acme` must refuse.
async fn assert_commands_refuse(host: &Host, expected_text: &str) {
    let (engine, name) = (&host.engine, &parse_name("acme"));
    assert_key_unavailable(engine.wake_disk(name, WakeMode::Normal).await, expected_text);
    assert_key_unavailable(engine.wake_disk(name, WakeMode::Force).await, expected_text);
    assert_key_unavailable(engine.accept_checkpoint(name, false).await, expected_text);
    assert_key_unavailable(engine.accept_checkpoint(name, true).await, expected_text);
    assert_key_unavailable(engine.end_attachment(name, None, true).await, expected_text);
    assert_key_unavailable(engine.soft_delete_disk(name).await, expected_text);
    assert_key_unavailable(engine.restore_snapshot(name, &parse_name("empty")).await, expected_text);
}

#[tokio::test(start_paused = true)]
async fn takeover_holds_only_the_disk_without_a_key_and_loses_nothing() {
    let losses = [KeyLoss::Deleted, KeyLoss::Corrupted, KeyLoss::Disabled, KeyLoss::Unreachable, KeyLoss::Replaced];
    for (kind, loss) in LogKind::ALL.into_iter().flat_map(|kind| losses.map(|loss| (kind, loss))) {
        println!("kind={kind:?} loss={loss:?}");
        let (cluster, name) = (kind.create_cluster(), parse_name("acme"));
        let (holder, host) = (kind.start_host(&cluster).await, kind.start_host(&cluster).await);
        let disks = [
            holder.wake_tenant_disk("acme").await,
            holder.wake_tenant_disk("other").await,
            holder.create_awake_disk("plain").await,
        ];
        holder.create_snapshot("acme", "empty").await;
        let mut images = [(); 3].map(|()| Image::default());
        for (image, disk) in images.iter_mut().zip(&disks) {
            flush_blocks(image, disk, 0..8).await;
        }
        let record = cluster.key_store.get_object(RECORD_KEY);
        let expected_text = loss.apply(&cluster, &host).await;
        holder.process.crash();

        for (name, image) in ["other", "plain"].into_iter().zip(&images[1..]) {
            image.assert_equal(&host.engine.wake_disk(&parse_name(name), WakeMode::Force).await.unwrap()).await;
        }
        assert_commands_refuse(&host, expected_text).await;
        let takeover = host.engine.get_disk_and_takeover(&name).await.unwrap().1;
        assert!(matches!(takeover, Some(TakeoverState::KeyUnavailable(_))), "takeover={takeover:?}");
        sleep_seconds(400).await;
        host.collect_garbage().await;
        let report = host.check_disks().await;
        assert_eq!((report.problems, report.keyless_disk_count), (Vec::new(), 1));

        match loss {
            KeyLoss::Disabled => drop(host.engine.tenants.enable_tenant(&name).await.unwrap()),
            _ => cluster.key_store.set_object(RECORD_KEY, record),
        }
        host.key_connection.clear_interceptor();
        sleep_seconds(3).await;
        images[0].assert_equal(&*host.wake_disk("acme").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn record_that_lacks_the_newest_key_justifies_no_discard() {
    for kind in LogKind::ALL {
        let (cluster, mut image) = (kind.create_cluster(), Image::default());
        let holder = kind.start_host(&cluster).await;
        let disk = holder.wake_tenant_disk("acme").await;
        holder.create_snapshot("acme", "empty").await;
        let (old_record, old_marker) = (cluster.key_store.get_object(RECORD_KEY), cluster.store.get_object(RECORD_KEY));
        holder.engine.tenants.rotate_key(&parse_name("acme")).await.unwrap();
        flush_blocks(&mut image, &disk, 0..8).await;
        holder.process.crash();
        let record = cluster.key_store.get_object(RECORD_KEY);
        // A rotation by release 0.5.0 leaves the marker unchanged.
        cluster.key_store.set_object(RECORD_KEY, old_record);
        cluster.store.set_object(RECORD_KEY, old_marker);

        let host = kind.start_host(&cluster).await;
        sleep_seconds(100).await;
        assert_commands_refuse(&host, "record in the key store lacks").await;
        cluster.key_store.set_object(RECORD_KEY, record);
        sleep_seconds(3).await;
        image.assert_equal(&*host.wake_disk("acme").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_predate_a_rotation_justify_no_restore_while_the_key_store_is_down() {
    for kind in LogKind::ALL {
        let (cluster, mut image, name) = (kind.create_cluster(), Image::default(), parse_name("acme"));
        let (holder, host) = (kind.start_host(&cluster).await, kind.start_host(&cluster).await);
        host.wake_tenant_disk("acme").await;
        host.create_snapshot("acme", "empty").await;
        host.sleep_disk("acme").await;
        host.create_tenant_disk("awake", Some("acme")).await.unwrap();
        host.wake_disk("awake").await;
        host.key_connection.set_interceptor(|_| Some(Fault::LoseRequest));
        holder.engine.tenants.rotate_key(&name).await.unwrap();
        flush_blocks(&mut image, &*holder.wake_disk("acme").await, 0..8).await;
        holder.process.crash();
        sleep_seconds(100).await;

        assert_commands_refuse(&host, "record in the key store lacks").await;
        host.key_connection.clear_interceptor();
        sleep_seconds(3).await;
        image.assert_equal(&*host.wake_disk("acme").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_discards_a_damaged_log_of_a_tenant_whose_keys_are_complete() {
    let (cluster, name) = (create_cluster(), parse_name("acme"));
    let holder = cluster.start_host().await;
    let disk = holder.wake_tenant_disk("acme").await;
    holder.create_snapshot("acme", "empty").await;
    flush_blocks(&mut Image::default(), &disk, 0..8).await;
    sleep_seconds(1).await;
    holder.process.crash();
    damage_records(&cluster, "acme");

    let host = cluster.start_host().await;
    sleep_seconds(100).await;
    let result = host.engine.wake_disk(&name, WakeMode::Force).await.map(drop);
    assert!(matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
    host.engine.restore_snapshot(&name, &parse_name("empty")).await.unwrap();
    cluster.assert_content("acme", &Image::default()).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_counts_frames_of_a_newer_key_as_keyless_and_still_finds_damage() {
    let cluster = create_cluster();
    let writer = cluster.start_host().await;
    writer.wake_tenant_disk("acme").await;
    let image = writer.update_disk("acme", &Image::default(), 0..64).await;
    writer.create_tenant_disk("unchanged", Some("acme")).await.unwrap();
    writer.update_disk("unchanged", &Image::default(), 0..64).await;
    let (old_record, old_packs) = (cluster.key_store.get_object(RECORD_KEY), cluster.store.list_keys("packs/"));
    writer.engine.tenants.rotate_key(&parse_name("acme")).await.unwrap();
    writer.update_disk("acme", &image, 64..128).await;
    writer.process.crash();
    // The operator has accepted the outdated record.
    cluster.key_store.set_object(RECORD_KEY, old_record);
    cluster.store.set_object(RECORD_KEY, None);

    let host = cluster.start_host().await;
    let report = host.check_disks().await;
    assert_eq!((report.problems, report.keyless_disk_count), (Vec::new(), 1));
    for key in cluster.store.list_keys("packs/").iter().filter(|key| !old_packs.contains(key)) {
        flip_stored_bit(&cluster.store, key, 40);
    }
    let problems = host.check_disks().await.problems;
    assert!(matches!(&problems[..], [problem] if problem.contains("is damaged")), "problems={problems:?}");
}

#[tokio::test(start_paused = true)]
async fn holder_recovers_its_own_log_without_the_key_store() {
    let (cluster, mut image) = (create_cluster(), Image::default());
    let (holder, _peer) = (cluster.start_host().await, cluster.start_host().await);
    let disk = holder.wake_tenant_disk("acme").await;
    flush_blocks(&mut image, &disk, 0..8).await;
    let record = cluster.key_store.get_object(RECORD_KEY);
    cluster.key_store.set_object(RECORD_KEY, None);
    sleep_seconds(3).await;
    assert!(holder.engine.tenants.keys.get_key_error().is_some());
    holder.pause_for_takeover().await;
    flush_blocks(&mut image, &disk, 4..12).await;
    sleep_seconds(5).await;
    assert_eq!(["sealed_logs", "reattachments"].map(|name| holder.get_metric(name)), [1.0; 2]);

    // The holder's swaps are held, so that only its takeover can release the disk.
    flush_blocks(&mut image, &disk, 8..16).await;
    let log = holder.engine.get_receiving_log().await;
    let (key, gate) = (format!("logs/{}/descriptor", log.id()), holder.hold_requests(Method::Put, "heads/"));
    let open_gate = async {
        sleep_seconds(10).await;
        gate.open();
    };
    tokio::join!(holder.engine.recover_receiving_log(&log), open_gate).0.unwrap();
    let descriptor: LogDescriptor = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    assert!(!descriptor.is_listed_as_damaged(&DiskKey { name: disk.name().clone(), incarnation: 0 }));
    holder.sleep_disk("acme").await;
    cluster.key_store.set_object(RECORD_KEY, record);
    cluster.assert_content("acme", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purge_frees_the_log_of_a_destroyed_tenant() {
    let cluster = create_cluster();
    let holder = cluster.start_host().await;
    let host = cluster.start_configured_host(|config| config.tenant_destroy_delay = Default::default()).await;
    flush_blocks(&mut Image::default(), &*holder.wake_tenant_disk("acme").await, 0..8).await;
    let log_id = holder.engine.get_receiving_log().await.id();
    holder.process.crash();
    let name = parse_name("acme");
    let id = host.engine.tenants.disable_tenant(&name).await.unwrap().id;
    host.engine.tenants.destroy_tenant(&name, id).await.unwrap();
    sleep_seconds(100).await;
    assert_commands_refuse(&host, "is destroyed").await;
    let held_count = cluster.count_objects(&format!("logs/{log_id}/"));
    host.delete_disk("acme").await;
    sleep_seconds(100).await;
    assert!(cluster.count_objects(&format!("logs/{log_id}/")) < held_count);
    host.collect_garbage().await;
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn collection_without_the_key_deletes_garbage_and_compacts_later() {
    let cluster = create_cluster();
    let host = cluster.start_host().await;
    host.wake_tenant_disk("acme").await;
    let mut image = host.update_disk("acme", &Image::default(), 0..2048).await;
    image = host.update_disk("acme", &image, (0..2048).filter(|block| block % 4 != 0)).await;
    host.create_tenant_disk("purged", Some("acme")).await.unwrap();
    host.update_disk("purged", &Image::default(), 0..256).await;
    host.engine.tenants.disable_tenant(&parse_name("acme")).await.unwrap();
    host.delete_disk("purged").await;

    let report = host.collect_garbage().await;
    assert!(report.deleted_bytes > 0 && report.moved_bytes == 0, "report={report:?}");
    host.engine.tenants.enable_tenant(&parse_name("acme")).await.unwrap();
    assert!(host.collect_garbage().await.moved_bytes > 0);
    cluster.assert_content("acme", &image).await;
}

#[tokio::test(start_paused = true)]
async fn forced_wake_without_the_key_leaves_the_holder_running() {
    let (cluster, mut image) = (create_cluster(), Image::default());
    let holder = cluster.start_host().await;
    let disk = holder.wake_tenant_disk("acme").await;
    let keyless =
        Cluster { store: cluster.store.clone(), host_count: 1.into(), ..Cluster::default() }.start_host().await;
    assert_key_unavailable(keyless.engine.wake_disk(disk.name(), WakeMode::Force).await, "--key-store");
    flush_blocks(&mut image, &disk, 0..8).await;
    assert_eq!(holder.get_metric("sealed_logs"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn read_of_a_newer_key_waits_for_the_end_of_an_outage() {
    let cluster = create_cluster();
    let (writer, reader) = (cluster.start_host().await, cluster.start_host().await);
    reader.wake_tenant_disk("acme").await;
    reader.sleep_disk("acme").await;
    reader.key_connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Throttled)));
    writer.engine.tenants.rotate_key(&parse_name("acme")).await.unwrap();
    let image = writer.update_disk("acme", &Image::default(), 0..64).await;

    let disk = reader.wake_disk("acme").await;
    let end_outage = async {
        sleep_seconds(60).await;
        reader.key_connection.clear_interceptor();
    };
    tokio::join!(image.assert_equal(&disk), end_outage);
}

#[tokio::test(start_paused = true)]
async fn hand_over_needs_no_key_store() {
    let (cluster, mut image) = (create_cluster(), Image::default());
    let (old, new) = (cluster.start_host().await, cluster.start_host().await);
    let disk = old.wake_tenant_disk("acme").await;
    image.write_blocks(&disk, 0..8).await;
    let empty_store = MemoryStore::new();
    cluster.key_store.exchange_objects(&empty_store);
    let log = new.engine.get_receiving_log().await;
    let target = old.engine.resolve_handover_target(log.id()).await.unwrap();
    let moved = old.engine.hand_over_disk(disk.name(), target).await.unwrap();
    let adopted = new.engine.adopt_disk(disk.name(), log, moved).await.unwrap();
    image.assert_equal(&adopted).await;
    flush_blocks(&mut image, &adopted, 4..12).await;

    cluster.key_store.exchange_objects(&empty_store);
    old.engine.tenants.disable_tenant(&parse_name("acme")).await.unwrap();
    assert!(adopted.keys().wait_until_revoked().await.contains("is disabled"));
    adopted.flush().await.unwrap();
    assert!(matches!(new.create_tenant_disk("second", Some("acme")).await, Err(EngineError::KeyUnavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn fsck_ignores_a_log_that_is_deleted_after_the_return_of_a_key() {
    let (cluster, kind) = (create_cluster(), LogKind::MainBucket);
    let (holder, host) = (kind.start_host(&cluster).await, kind.start_host(&cluster).await);
    flush_blocks(&mut Image::default(), &*holder.wake_tenant_disk("acme").await, 0..8).await;
    let prefix = format!("logs/{}/0", holder.engine.get_receiving_log().await.id());
    sleep_seconds(3).await;
    let record = cluster.key_store.get_object(RECORD_KEY);
    cluster.key_store.set_object(RECORD_KEY, None);
    holder.process.crash();
    sleep_seconds(100).await;

    let checker = kind.start_host(&cluster).await;
    let gate = checker.hold_requests(Method::List, &prefix);
    let repair_disk = async {
        gate.wait_until_reached().await;
        cluster.key_store.set_object(RECORD_KEY, record);
        let initial_count = cluster.count_objects(&prefix);
        host.wake_disk("acme").await;
        sleep_seconds(5).await;
        assert!(cluster.count_objects(&prefix) < initial_count);
        gate.open();
    };
    assert_eq!(tokio::join!(checker.check_disks(), repair_disk).0.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn held_disk_is_released_without_a_wake_once_its_key_returns() {
    for kind in LogKind::ALL {
        let (cluster, mut image) = (kind.create_cluster(), Image::default());
        let (holder, host) = (kind.start_host(&cluster).await, kind.start_host(&cluster).await);
        flush_blocks(&mut image, &*holder.wake_tenant_disk("acme").await, 0..8).await;
        let record = cluster.key_store.get_object(RECORD_KEY);
        cluster.key_store.set_object(RECORD_KEY, None);
        holder.process.crash();
        let get_generation = async || host.engine.get_disk_info(&parse_name("acme")).await.unwrap().generation;
        sleep_seconds(300).await;
        assert_eq!(get_generation().await, 0, "kind={kind:?}");
        cluster.key_store.set_object(RECORD_KEY, record);
        sleep_seconds(70).await;
        assert_eq!(get_generation().await, 1, "kind={kind:?}");
        image.assert_equal(&*host.wake_disk("acme").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn host_starts_although_the_record_of_the_master_key_is_damaged() {
    let cluster = create_cluster();
    cluster.key_store.set_object("master-key", Some(Bytes::from_static(&[5; 64])));
    let host = cluster.start_host().await;
    host.create_awake_disk("plain").await;
    assert_key_unavailable(host.engine.tenants.create_tenant(&parse_name("acme"), false, None).await, "unreadable");
}
