//! The move to format 6, and the hosts that may run before and after it.

use std::sync::Arc;

use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{Dependencies, Engine, EngineConfig, EngineError, FinalizeReport};
use wakedisk_format::{
    DiskName, DiskState, FINALIZED_VERSION, FORMAT_6_VERSION, Features, Head, LogDescriptor, LogId, Marker,
    encode_object, keys,
};
use wakedisk_test_support::{MemoryStore, Method, Process};

use super::versions::set_section_version;
use super::{STORED_VERSIONS, assert_digests, load_cluster, read_digests};
use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::create_format_5_cluster;

const HEAD_KEY: &str = "heads/disk/00000000";

async fn start_unfinalized_host(cluster: &Cluster) -> Host {
    cluster.start_configured_host(|config| config.is_new_bucket_finalized = false).await
}

async fn try_start_engine(cluster: &Cluster) -> Result<(), EngineError> {
    let dependencies = Dependencies {
        key_store: None,
        backend: cluster.store.connect(100),
        log_store_connector: None,
        log_server_connector: None,
        cache: Arc::new(Cache::with_storage(Arc::<MemoryStorage>::default(), 0)),
        environment: Arc::new(Process::with_options(100, cluster.process_options)),
        peers: cluster.registry.clone(),
    };
    Engine::start(EngineConfig::default(), dependencies).await.map(drop)
}

fn finalize_bucket(host: &Host) -> impl Future<Output = Result<FinalizeReport, EngineError>> + use<> {
    let engine = host.engine.clone();
    async move {
        let report = Mutex::default();
        engine.finalize_bucket(&report).await.map(|()| report.into_inner())
    }
}

/// Ends each suspended or interrupted attachment, and returns the names of those disks.
pub(super) async fn end_remaining_attachments(host: &Host) -> Vec<DiskName> {
    let mut names = Vec::new();
    for disk in host.engine.catalog.list_disks(None, 1000).await.unwrap().disks {
        if disk.details.interrupted_holder.is_some() || disk.suspended_by.is_some() {
            host.engine.end_attachment(&disk.name, None, true).await.unwrap();
            names.push(disk.name);
        }
    }
    names
}

fn get_version(cluster: &Cluster, key: &str) -> u8 {
    cluster.store.get_object(key).unwrap()[0]
}

/// Registers a host of the release `version`, and sends `heartbeat_count` heartbeats for it.
async fn run_earlier_host(store: MemoryStore, version: &str, heartbeat_count: u64) {
    let log_id = LogId::from(1);
    let (key, marker_key) = (keys::format_descriptor_key(log_id), keys::format_log_marker_key(log_id));
    store.set_object(&marker_key, Some(encode_object(&marker_key, &Marker)));
    for swap_count in 0..heartbeat_count {
        let (host_name, host_version) = ("earlier".to_owned(), version.to_owned());
        let features = if version == "0.5.0" { Features::READS_FORMAT_5 } else { Features::empty() };
        let descriptor =
            LogDescriptor { swap_count, floors: vec![0], host_name, host_version, features, ..Default::default() };
        store.set_object(&key, Some(encode_object(&key, &descriptor)));
        sleep_seconds(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_bucket_is_finalized() {
    let cluster = Cluster::default();
    let (host, _) = tokio::join!(cluster.start_host(), cluster.start_host());
    host.create_filled_disk("disk", 1).await;
    assert_eq!(get_version(&cluster, HEAD_KEY), FINALIZED_VERSION);
    assert_eq!(get_version(&cluster, keys::BUCKET_FORMAT_KEY), FORMAT_6_VERSION);
    assert!(finalize_bucket(&host).await.unwrap().was_finalized);
}

#[tokio::test(start_paused = true)]
async fn unfinalized_bucket_gets_only_descriptors_of_format_5() {
    let (cluster, digests) = (load_cluster(4), read_digests(4));
    assert_digests(&cluster, &digests).await;
    let host = cluster.start_collecting_host().await;
    host.create_filled_disk("disk", 4).await;
    host.create_snapshot("disk", "snapshot").await;
    host.create_fork("new-fork", "disk", "snapshot").await;
    host.delete_disk("disk").await;
    sleep_seconds(600).await;
    for key in cluster.store.list_keys("") {
        let max_version = if key.ends_with("/descriptor") { FINALIZED_VERSION } else { FINALIZED_VERSION - 1 };
        assert!(get_version(&cluster, &key) <= max_version, "key={key}");
    }
}

#[tokio::test(start_paused = true)]
async fn bucket_of_format_5_gets_format_6_only_once_every_descriptor_has_it() {
    let cluster = create_format_5_cluster();
    let (host, slow_host) = (cluster.start_host().await, cluster.start_host().await);
    let image = host.create_filled_disk("disk", 4).await;
    sleep_seconds(600).await;
    assert!(cluster.store.list_keys("").iter().all(|key| get_version(&cluster, key) < FORMAT_6_VERSION));
    let gate = slow_host.hold_requests(Method::Get, keys::BUCKET_FORMAT_KEY);
    gate.wait_until_reached().await;
    let error = finalize_bucket(&host).await.unwrap_err();
    assert!(error.to_string().contains("host-1"), "{error}");

    gate.open();
    let expected = FinalizeReport { disk_count: 1, examined_disk_count: 1, ..FinalizeReport::default() };
    assert_eq!(finalize_bucket(&host).await.unwrap(), expected);
    let mut descriptor_keys = cluster.store.list_keys(keys::LOGS_PREFIX);
    descriptor_keys.retain(|key| key.ends_with("/descriptor"));
    let versions = Vec::from_iter(descriptor_keys.iter().map(|key| get_version(&cluster, key)));
    assert_eq!(versions, [FORMAT_6_VERSION; 2]);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn finalizes_every_stored_version() {
    for version in STORED_VERSIONS.filter(|version| *version < FORMAT_6_VERSION) {
        let cluster = load_cluster(version);
        let (host, format) = (cluster.start_host().await, cluster.store.get_object(keys::BUCKET_FORMAT_KEY));
        // The bucket has the logs of hosts that have crashed.
        assert!(matches!(finalize_bucket(&host).await, Err(EngineError::Conflict(_))), "version={version}");
        sleep_seconds(120).await;
        // Those hosts could be paused or restarting instead, with running guests.
        let error = finalize_bucket(&host).await.unwrap_err().to_string();
        assert_eq!(cluster.store.get_object(keys::BUCKET_FORMAT_KEY), format);
        for name in end_remaining_attachments(&host).await {
            assert!(error.contains(&format!(" {name} (host")), "version={version} name={name} error={error}");
        }
        assert_eq!(finalize_bucket(&host).await.unwrap().damaged_disk_count, 0, "version={version}");
        for key in cluster.store.list_keys("heads/").iter().filter(|key| keys::parse_head_key(key).is_some()) {
            let head = Head::decode(key, &cluster.store.get_object(key).unwrap()).unwrap();
            let is_exempt = head.is_final_tombstone() || head.state == DiskState::Creating;
            assert!(is_exempt || get_version(&cluster, key) == FINALIZED_VERSION, "version={version} key={key}");
        }
        host.engine.shut_down().await.unwrap();
        assert_digests(&cluster, &read_digests(version)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_while_a_host_of_0_5_0_runs() {
    let cluster = Cluster::default();
    let earlier_host = tokio::spawn(run_earlier_host(cluster.store.clone(), "0.5.0", 60));
    sleep_seconds(1).await;
    let host = cluster.start_host().await;
    let error = finalize_bucket(&host).await.unwrap_err();
    assert!(matches!(&error, EngineError::Conflict(message) if message.contains("earlier")), "{error:?}");
    assert_eq!(cluster.store.get_object(keys::BUCKET_FORMAT_KEY), None);
    earlier_host.await.unwrap();
    sleep_seconds(60).await;
    assert!(!finalize_bucket(&host).await.unwrap().was_finalized);
}

#[tokio::test(start_paused = true)]
async fn refuses_to_start_only_while_a_host_before_0_5_0_runs() {
    let cluster = Cluster::default();
    let earlier_host = tokio::spawn(run_earlier_host(cluster.store.clone(), "0.4.0", 60));
    sleep_seconds(1).await;
    let error = try_start_engine(&cluster).await.unwrap_err();
    assert!(error.to_string().contains("host earlier"), "{error}");
    assert_eq!(cluster.count_objects(keys::LOG_MARKERS_PREFIX), 1);
    earlier_host.await.unwrap();
    try_start_engine(&cluster).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn hands_no_disk_to_a_process_of_0_5_0_that_has_started_during_the_finalization() {
    for is_finalized in [false, true] {
        let cluster = create_format_5_cluster();
        let host = cluster.start_host().await;
        if is_finalized {
            finalize_bucket(&host).await.unwrap();
        }
        run_earlier_host(cluster.store.clone(), "0.5.0", 1).await;
        assert_eq!(host.engine.resolve_handover_target(1.into()).await.is_err(), is_finalized);
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_to_start_if_a_later_release_finalizes_the_bucket_meanwhile() {
    let (cluster, key) = (Cluster::default(), keys::BUCKET_FORMAT_KEY);
    cluster.start_host().await.engine.shut_down().await.unwrap();
    let log_object_count = cluster.count_objects(keys::LOGS_PREFIX);
    let raise_version = async {
        while cluster.count_objects(keys::LOGS_PREFIX) == log_object_count {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        set_section_version(&cluster.store, key, 0, key.as_bytes(), FORMAT_6_VERSION + 1);
    };
    let (result, ()) = tokio::join!(try_start_engine(&cluster), raise_version);
    assert!(matches!(result, Err(EngineError::UnsupportedFormat(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn refuses_to_start_on_a_bucket_of_a_later_release() {
    let (cluster, key) = (Cluster::default(), keys::BUCKET_FORMAT_KEY);
    cluster.start_host().await.engine.shut_down().await.unwrap();
    set_section_version(&cluster.store, key, 0, key.as_bytes(), FORMAT_6_VERSION + 1);
    assert!(matches!(try_start_engine(&cluster).await, Err(EngineError::UnsupportedFormat(_))));
    assert_eq!(cluster.count_objects(keys::LOG_MARKERS_PREFIX), 0);
}

#[tokio::test(start_paused = true)]
async fn migrates_no_head_before_every_host_writes_format_5() {
    let cluster = Cluster::default();
    let (host, slow_host) = (start_unfinalized_host(&cluster).await, start_unfinalized_host(&cluster).await);
    let mut image = host.create_filled_disk("disk", 4).await;
    let (disk, mut awake_image) = (slow_host.create_awake_disk("awake").await, Image::default());
    let gate = slow_host.hold_requests(Method::Get, keys::BUCKET_FORMAT_KEY);
    gate.wait_until_reached().await;
    let error = finalize_bucket(&host).await.unwrap_err();
    assert!(error.to_string().contains("host-1"), "{error}");
    assert!(get_version(&cluster, HEAD_KEY) < FINALIZED_VERSION);
    image = slow_host.update_disk("disk", &image, [1]).await;

    gate.open();
    finalize_bucket(&host).await.unwrap();
    assert_eq!(get_version(&cluster, HEAD_KEY), FINALIZED_VERSION);
    awake_image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    slow_host.sleep_disk("awake").await;
    assert_eq!(get_version(&cluster, "heads/awake/00000000"), FINALIZED_VERSION);
    assert_eq!(slow_host.get_metric("sealed_logs"), 0.0);
    cluster.assert_content("disk", &image).await;
    cluster.assert_content("awake", &awake_image).await;
}

#[tokio::test(start_paused = true)]
async fn migration_keeps_a_concurrent_change_of_a_head() {
    let cluster = Cluster::default();
    let (host, other_host) = (start_unfinalized_host(&cluster).await, start_unfinalized_host(&cluster).await);
    let image = host.create_filled_disk("disk", 4).await;
    let gate = host.hold_requests(Method::Put, HEAD_KEY);
    let finalization = tokio::spawn(finalize_bucket(&host));
    gate.wait_until_reached().await;
    let image = other_host.update_disk("disk", &image, [1]).await;
    gate.open();
    finalization.await.unwrap().unwrap();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn resumes_after_a_crash_and_skips_a_damaged_head() {
    let cluster = Cluster::default();
    let host = start_unfinalized_host(&cluster).await;
    let image = host.create_filled_disk("disk", 4).await;
    host.engine.create_disk(&parse_name("damaged"), DISK_SIZE).await.unwrap();
    let intact_head = cluster.store.get_object("heads/damaged/00000000");
    cluster.store.set_object("heads/damaged/00000000", Some("damage".into()));
    let gate = host.hold_requests(Method::Put, HEAD_KEY);
    let finalization = tokio::spawn(finalize_bucket(&host));
    gate.wait_until_reached().await;
    finalization.abort();
    host.process.crash();

    let host = cluster.start_host().await;
    let expected =
        FinalizeReport { was_finalized: false, disk_count: 2, examined_disk_count: 2, damaged_disk_count: 1 };
    assert_eq!(finalize_bucket(&host).await.unwrap(), expected);
    assert_eq!(get_version(&cluster, HEAD_KEY), FINALIZED_VERSION);
    cluster.store.set_object("heads/damaged/00000000", intact_head);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn replaces_a_damaged_or_lost_format_object() {
    for object in [Some("damage".into()), None] {
        let cluster = Cluster::default();
        let image = cluster.start_host().await.create_filled_disk("disk", 4).await;
        cluster.store.set_object(keys::BUCKET_FORMAT_KEY, object);
        cluster.assert_content("disk", &image).await;
        let host = cluster.start_host().await;
        assert!(!finalize_bucket(&host).await.unwrap().was_finalized);
        assert!(finalize_bucket(&host).await.unwrap().was_finalized);
    }
}

/// Purges a new disk like a host of 0.4.0, which enqueues nothing.
async fn purge_without_entry(cluster: &Cluster, name: &str) {
    let host = cluster
        .start_configured_host(|config| (config.is_new_bucket_finalized, config.gc.is_enabled) = (false, false))
        .await;
    host.create_filled_disk(name, 1).await;
    host.delete_disk(name).await;
    host.engine.shut_down().await.unwrap();
    cluster.store.list_keys("gc/queue/").iter().for_each(|key| cluster.store.set_object(key, None));
    assert_eq!(cluster.count_objects("packs/"), 1);
}

#[tokio::test(start_paused = true)]
async fn passes_find_work_without_entries_until_the_finalization_enqueues_it() {
    let cluster = Cluster::default();
    let host = start_unfinalized_host(&cluster).await;
    purge_without_entry(&cluster, "before").await;
    sleep_seconds(60).await;
    cluster.assert_no_data();

    purge_without_entry(&cluster, "during").await;
    finalize_bucket(&host).await.unwrap();
    let requests = host.record_requests();
    sleep_seconds(100).await;
    cluster.assert_no_data();
    assert!(!requests.lock().contains(&(Method::List, keys::HEADS_PREFIX.to_owned())));
}
