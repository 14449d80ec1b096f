//! Objects of an older or a newer version among those of this release.

use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, GcOptions, WakeMode};
use wakedisk_format::{
    CheckpointTable, CommitHeader, FINALIZED_VERSION, FORMAT_6_VERSION, Head, LogDescriptor, LogId, LogState,
    RecoveryOutcome, decode_object, encode_object, keys,
};
use wakedisk_test_support::{MemoryStore, Method, Zones};

use super::{assert_digests, load_cluster, read_digests};
use crate::fixture::{Cluster, DISK_SIZE, Image, parse_name, sleep_seconds};

const NEWER_VERSION: u8 = FORMAT_6_VERSION + 1;

/// Gives the section at `offset` of the object at `key` another version and a valid checksum.
pub fn set_section_version(store: &MemoryStore, key: &str, offset: usize, context: &[u8], version: u8) {
    let mut object = store.get_object(key).unwrap().to_vec();
    let section = &mut object[offset..];
    section[0] = version;
    let covered_length = 10 + u32::from_le_bytes(section[6..10].try_into().unwrap()) as usize;
    let checksum =
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &[context, &section[..covered_length]].concat());
    section[covered_length..][..8].copy_from_slice(&checksum.to_le_bytes());
    store.set_object(key, Some(object.into()));
}

fn set_record_versions(cluster: &Cluster, version: u8) {
    for key in cluster.store.list_keys("logs/").iter().filter(|key| keys::parse_slot_key(key).is_some()) {
        let header = CommitHeader::decode(key, &cluster.store.get_object(key).unwrap()).unwrap();
        let (CommitHeader::Records { entries, .. }, mut offset) = header else { continue };
        for entry in entries {
            let varints = [entry.id.epoch, entry.id.generation].map(|value| u8::try_from(value).unwrap());
            let context = [&u128::from(entry.id.disk_id).to_be_bytes()[..], &varints].concat();
            set_section_version(&cluster.store, key, offset, &context, version);
            offset += entry.length as usize;
        }
    }
}

fn read_descriptor(cluster: &Cluster, log_id: LogId) -> LogDescriptor {
    let key = keys::format_descriptor_key(log_id);
    decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap()
}

fn list_logs(cluster: &Cluster) -> Vec<LogId> {
    cluster.store.list_keys(keys::LOG_MARKERS_PREFIX).iter().filter_map(|key| keys::parse_log_marker_key(key)).collect()
}

#[track_caller]
fn assert_unsupported<T>(result: Result<T, EngineError>) {
    let (error, version) = (result.map(drop).unwrap_err(), format!("version {NEWER_VERSION}"));
    assert!(matches!(&error, EngineError::UnsupportedFormat(message) if message.contains(&version)), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn keeps_a_record_of_a_newer_version_through_restore_and_delete() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    let mut image = host.create_filled_disk("disk", 4).await;
    host.create_snapshot("disk", "snapshot").await;
    let disk = host.wake_disk("disk").await;
    image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    sleep_seconds(1).await;
    host.process.crash();
    set_record_versions(&cluster, NEWER_VERSION);

    let host = cluster.start_collecting_host().await;
    assert_unsupported(host.engine.wake_disk(&name, WakeMode::Force).await);
    assert_unsupported(host.engine.restore_snapshot(&name, &parse_name("snapshot")).await);
    assert_unsupported(host.engine.delete_disk(&name).await);
    sleep_seconds(120).await;
    set_record_versions(&cluster, 2);
    sleep_seconds(60).await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_head_of_a_newer_version_and_its_packs() {
    let (cluster, name, key) = (Cluster::default(), parse_name("disk"), "heads/disk/00000000");
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 4).await;
    set_section_version(&cluster.store, key, 0, key.as_bytes(), NEWER_VERSION);
    assert_unsupported(host.engine.wake_disk(&name, WakeMode::Force).await);
    assert_unsupported(host.engine.create_disk(&name, DISK_SIZE).await);
    assert_unsupported(host.engine.delete_disk(&name).await);
    let report = host.run_collection(GcOptions::default()).await;
    assert_eq!((report.error_count, report.deleted_object_count), (1, 0));
    set_section_version(&cluster.store, key, 0, key.as_bytes(), FINALIZED_VERSION);
    cluster.assert_content("disk", &image).await;
}

/// A recoverer of release 0.1.0 takes a seal of a later format for a commit object, and seals the next slot.
#[tokio::test(start_paused = true)]
async fn recovers_a_format_1_log_up_to_the_first_of_two_seals() {
    let cluster = load_cluster(1);
    let is_active = |log_id: &LogId| read_descriptor(&cluster, *log_id).state == LogState::Active;
    let log_id = list_logs(&cluster).into_iter().find(is_active).unwrap();
    let last_key = cluster.store.list_keys(&keys::format_lane_prefix(log_id, 0)).pop().unwrap();
    let first_seal = keys::parse_slot_key(&last_key).unwrap() + 1;
    let seal_keys = [first_seal, first_seal + 1].map(|slot| keys::format_slot_key(log_id, 0, slot));
    for key in &seal_keys {
        cluster.store.set_object(key, Some(encode_object(key, &CommitHeader::Seal)));
    }
    let _host = cluster.start_host().await;
    sleep_seconds(120).await;
    assert_eq!(cluster.store.list_keys(&keys::format_lane_prefix(log_id, 0)), seal_keys);
    assert_digests(&cluster, &read_digests(1)).await;
}

#[tokio::test(start_paused = true)]
async fn lists_disks_without_reading_the_final_tombstones_of_either_format() {
    let cluster = load_cluster(1);
    let host = cluster.start_host().await;
    let name = parse_name("deleted");
    host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
    host.delete_disk("deleted").await;
    host.collect_garbage().await;
    let requests = host.record_requests();
    host.engine.catalog.list_disks(None, 100).await.unwrap();
    assert!(!requests.lock().contains(&(Method::Get, "heads/reused/00000000".to_owned())));
    sleep_seconds(120).await;
    super::finalize::end_remaining_attachments(&host).await;
    host.engine.finalize_bucket(&Default::default()).await.unwrap();
    host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
    host.delete_disk("deleted").await;
    host.collect_garbage().await;
    let head_key = "heads/deleted/00000001";

    let requests = host.record_requests();
    host.engine.catalog.list_disks(None, 100).await.unwrap();
    for (key, version) in [("heads/reused/00000000", 1), (head_key, 5)] {
        let object = cluster.store.get_object(key).unwrap();
        assert!(object[0] == version && Head::decode(key, &object).unwrap().is_final_tombstone(), "key={key}");
        assert!(!requests.lock().contains(&(Method::Get, key.to_owned())), "key={key}");
    }

    // A tombstone that was lost does not hide the next head at its key.
    cluster.store.set_object(head_key, None);
    host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
    assert!(host.engine.catalog.list_disks(None, 100).await.unwrap().disks.iter().any(|disk| disk.name == name));
}

#[tokio::test(start_paused = true)]
async fn cleans_up_a_log_in_which_an_older_release_took_a_newer_head_for_damage() {
    let cluster = load_cluster(1);
    let is_active = |log_id: &LogId| read_descriptor(&cluster, *log_id).state == LogState::Active;
    let log_id = list_logs(&cluster).into_iter().find(is_active).unwrap();
    let host = cluster.start_host().await;
    let _disk = host.create_awake_disk("moved").await;
    sleep_seconds(1).await;

    let damaged_disks = Vec::from_iter(keys::parse_head_key("heads/moved/00000000"));
    let state = LogState::Recovered(RecoveryOutcome { seals: vec![100; 2], damaged_disks, ..Default::default() });
    let (key, descriptor) = (keys::format_descriptor_key(log_id), read_descriptor(&cluster, log_id));
    cluster.store.set_object(&key, Some(encode_object(&key, &LogDescriptor { state, ..descriptor })));
    cluster.store.set_object(&keys::format_log_marker_key(log_id), None);
    assert!(cluster.count_objects(&keys::format_log_prefix(log_id)) > 1);
    sleep_seconds(60).await;
    assert_eq!(cluster.store.list_keys(&keys::format_log_prefix(log_id)), [key]);
}

/// Crashes a host with log stores, and gives their objects that `is_selected` matches a newer version.
async fn assert_newer_log_is_kept(is_selected: fn(&str) -> bool) {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_configured_host(|config| config.log_stores = Zones::list_addresses()).await;
    let (disk, log_id) = (host.create_awake_disk("disk").await, list_logs(&cluster)[0]);
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    host.process.crash();
    sleep_seconds(1).await;
    for store in &cluster.zones.0 {
        for key in store.list_keys("logs/").iter().filter(|key| is_selected(key)) {
            set_section_version(store, key, 0, key.as_bytes(), NEWER_VERSION);
        }
    }
    let host = cluster.start_host().await;
    let errors = [
        host.engine.wake_disk(&name, WakeMode::Force).await.err(),
        host.engine.accept_checkpoint(&name, false).await.err(),
        host.engine.accept_checkpoint(&name, true).await.err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(EngineError::UnsupportedFormat(_)))), "errors={errors:?}");
    let descriptor = read_descriptor(&cluster, log_id);
    assert!(descriptor.state == LogState::Sealing && descriptor.claim.unwrap().is_stalled);
}

#[tokio::test(start_paused = true)]
async fn reports_no_loss_for_commit_objects_of_a_newer_version() {
    assert_newer_log_is_kept(|key| keys::parse_slot_key(key).is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn reports_no_loss_for_group_markers_of_a_newer_version() {
    assert_newer_log_is_kept(|key| key.contains("/group-")).await;
}

/// A damaged commit object fails the takeover first, so that only `accept_checkpoint` itself finds the table's version.
#[tokio::test(start_paused = true)]
async fn reports_no_loss_for_a_checkpoint_table_of_a_newer_version() {
    for is_commit_damaged in [false, true] {
        let (cluster, name, head_key) = (Cluster::default(), parse_name("disk"), "heads/disk/00000000");
        let host = cluster.start_host().await;
        let (disk, log_id, store) = (host.create_awake_disk("disk").await, list_logs(&cluster)[0], &cluster.store);
        Image::default().write_blocks(&disk, [0]).await;
        disk.flush().await.unwrap();
        host.process.crash();
        sleep_seconds(1).await;
        let (table_key, descriptor_key) =
            (keys::format_checkpoint_table_key(log_id, 0), keys::format_descriptor_key(log_id));
        let descriptor = LogDescriptor { checkpoint_table: Some(0), ..read_descriptor(&cluster, log_id) };
        store.set_object(&descriptor_key, Some(encode_object(&descriptor_key, &descriptor)));
        store.set_object(&table_key, Some(encode_object(&table_key, &CheckpointTable::default())));
        set_section_version(store, &table_key, 0, table_key.as_bytes(), NEWER_VERSION);
        for key in
            store.list_keys("logs/").iter().filter(|key| is_commit_damaged && keys::parse_slot_key(key).is_some())
        {
            store.set_object(key, Some(vec![0xff; 1000].into()));
        }
        let (host, head) = (cluster.start_host().await, store.get_object(head_key));
        let error = host.engine.wake_disk(&name, WakeMode::Force).await.err();
        assert_eq!(matches!(error, Some(EngineError::Damaged(_))), is_commit_damaged, "error={error:?}");
        assert_unsupported(host.engine.accept_checkpoint(&name, false).await);
        assert_unsupported(host.engine.accept_checkpoint(&name, true).await);
        assert_eq!((read_descriptor(&cluster, log_id).state, store.get_object(head_key)), (LogState::Sealing, head));
    }
}
