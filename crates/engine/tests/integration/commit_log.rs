//! The commit log and takeover.

mod damage;

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineConfig, EngineError, WakeMode};
use wakedisk_format::{CommitHeader, keys};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

/// Creates an awake disk with one flushed block.
async fn create_flushed_disk(host: &Host, name: &str) -> Image {
    let (disk, mut image) = (host.create_awake_disk(name).await, Image::default());
    image.write_blocks(&disk, [3]).await;
    disk.flush().await.unwrap();
    image
}

fn list_slots(cluster: &Cluster) -> Vec<String> {
    cluster.store.list_keys("logs/").into_iter().filter(|key| !key.ends_with("descriptor")).collect()
}

#[tokio::test(start_paused = true)]
async fn flushes_of_many_disks_share_requests() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let disks = join_all((0..100).map(async |index| host.create_awake_disk(&format!("disk-{index}")).await)).await;
    for disk in &disks {
        Image::default().write_blocks(disk, [0]).await;
    }
    join_all(disks.iter().map(async |disk| disk.flush().await.unwrap())).await;
    assert!((1..=12).contains(&list_slots(&cluster).len()), "slots={:?}", list_slots(&cluster));
    assert_eq!(cluster.count_objects("packs/"), 0);
}

/// Only its heartbeat lease runs out.
async fn start_host_with_long_commit_lease(cluster: &Cluster) -> Host {
    let commit_lease_duration = EngineConfig::default().lease_duration;
    cluster
        .start_configured_host(|config| {
            (config.commit_lease_duration, config.gc.is_enabled) = (commit_lease_duration, false)
        })
        .await
}

#[tokio::test(start_paused = true)]
async fn idle_host_truncates_its_log_and_then_writes_only_heartbeats() {
    let cluster = Cluster::default();
    let host = start_host_with_long_commit_lease(&cluster).await;
    create_flushed_disk(&host, "disk").await;
    sleep_seconds(60).await;
    assert_eq!(list_slots(&cluster), [""; 0]);
    let requests = host.record_requests();
    let disk = host.wake_disk("disk").await;
    // A repeated wake reads the head once, to detect a purge. A heartbeat can coincide with it.
    requests.lock().retain(|(method, key)| *method != Method::Put || !key.ends_with("descriptor"));
    assert_eq!(std::mem::take(&mut *requests.lock()), [(Method::Get, "heads/disk/00000000".to_owned())]);
    disk.read(1 << 29, 512).await.unwrap();
    sleep_seconds(120).await;
    let is_liveness_request = |(method, key): &(Method, String)| match method {
        Method::List => key == "hosts/" || key == "gc/purged/",
        _ => key.ends_with("descriptor"),
    };
    assert!(requests.lock().iter().all(is_liveness_request), "requests={:?}", requests.lock());
}

#[tokio::test(start_paused = true)]
async fn empty_flush_always_needs_the_store_and_a_read_only_without_a_lease() {
    let cases = [([3, 3], 0, true), ([3, 9], 4, false), ([9, 3], 4, false), ([0, 3], 0, false)];
    for (lease_seconds, idle_seconds, is_acknowledged) in cases {
        let cluster = Cluster::default();
        let durations = lease_seconds.map(Duration::from_secs);
        let host = cluster
            .start_configured_host(|config| [config.lease_duration, config.commit_lease_duration] = durations)
            .await;
        let disk = host.create_awake_disk("disk").await;
        host.cut_off_store();
        sleep_seconds(idle_seconds).await;
        let limit = Duration::from_secs(60);
        let (result, flush) = tokio::join!(timeout(limit, disk.read(0, 512)), timeout(limit, disk.flush()));
        assert!(flush.is_err());
        assert_eq!(result.is_ok(), is_acknowledged, "lease_seconds={lease_seconds:?} idle_seconds={idle_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_outage_seals_nobody_and_keeps_memory_bounded() {
    const MEMORY_LIMIT: u64 = 8 << 20;
    let cluster = Cluster::default();
    let hosts =
        join_all((0..3).map(|_| cluster.start_configured_host(|config| config.memory_limit = MEMORY_LIMIT))).await;
    let (disk, mut image) = (hosts[0].create_awake_disk("disk").await, Image::default());
    sleep_seconds(30).await;
    hosts.iter().for_each(Host::cut_off_store);
    let write = async {
        image.write_blocks(&disk, 0..20_000).await;
        disk.flush().await.unwrap();
    };
    let end_outage = async {
        sleep_seconds(300).await;
        assert!(disk.get_status().dirty_bytes <= MEMORY_LIMIT);
        assert!(disk.get_status().stall_reason.unwrap().contains("outage"));
        hosts.iter().for_each(|host| host.connection.clear_interceptor());
    };
    tokio::join!(write, end_outage);
    sleep_seconds(60).await;
    assert!(hosts.iter().all(|host| host.get_metric("sealed_logs") == 0.0));
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn forced_wake_fails_one_disk_and_reattaches_the_others_with_their_unflushed_writes() {
    let cluster = Cluster::default();
    let (old_host, new_host) = (cluster.start_host().await, cluster.start_host().await);
    let (taken, kept) = (old_host.create_awake_disk("taken").await, old_host.create_awake_disk("kept").await);
    let mut image = Image::default();
    image.write_blocks(&kept, 0..10).await;
    kept.flush().await.unwrap();
    image.write_blocks(&kept, 5..1000).await;
    new_host.engine.wake_disk(&parse_name("taken"), WakeMode::Force).await.unwrap();
    assert!(taken.flush().await.is_err());
    kept.flush().await.unwrap();
    assert_eq!(old_host.get_metric("reattachments"), 1.0);
    old_host.process.crash();
    cluster.assert_content("kept", &image).await;
}

#[tokio::test(start_paused = true)]
async fn forced_wake_does_not_wait_for_the_records_of_other_disks() {
    let cluster = Cluster::default();
    let (old_host, new_host) = (cluster.start_host().await, cluster.start_host().await);
    let forced_image = create_flushed_disk(&old_host, "forced").await;
    let other_image = create_flushed_disk(&old_host, "other").await;
    let gate = new_host.hold_requests(Method::Put, keys::format_packs_prefix(old_host.wake_disk("other").await.id()));
    old_host.process.crash();
    let wake =
        timeout(Duration::from_secs(60), new_host.engine.wake_disk(&parse_name("forced"), WakeMode::Force)).await;
    forced_image.assert_equal(&wake.expect("the wake waited for the other disk's pack").unwrap()).await;
    gate.wait_until_reached().await;
    gate.open();
    other_image.assert_equal(&*new_host.wake_disk("other").await).await;
}

#[tokio::test(start_paused = true)]
async fn lease_of_a_late_heartbeat_expires_during_the_sleep_request() {
    let cluster = Cluster::default();
    *cluster.registry.sleep_request_latency.lock() = Duration::from_secs(60);
    let (old_host, new_host) = (start_host_with_long_commit_lease(&cluster).await, cluster.start_host().await);
    let disk = old_host.create_awake_disk("disk").await;
    let heartbeat = old_host.hold_requests(Method::Put, "logs/");
    heartbeat.wait_until_reached().await;
    old_host.process.crash();
    let deliver_heartbeat = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        heartbeat.open();
        Instant::now()
    };
    let (result, delivered_at) =
        tokio::join!(new_host.engine.wake_disk(disk.name(), WakeMode::Force), deliver_heartbeat);
    result.unwrap();
    let lease_count = delivered_at.elapsed().div_duration_f64(EngineConfig::default().lease_duration);
    assert!((1.1..1.5).contains(&lease_count), "lease_count={lease_count}");
}

#[tokio::test(start_paused = true)]
async fn reattachment_after_a_recovery_reads_the_head_once() {
    let cluster = Cluster::default();
    let (host, recoverer) = (cluster.start_host().await, cluster.start_host().await);
    let mut image = create_flushed_disk(&host, "disk").await;
    let disk = host.wake_disk("disk").await;
    host.process.pause();
    // The sweep of the index reads the head too, a minute after the start.
    sleep_seconds(30).await;
    assert_eq!(recoverer.get_metric("recoveries"), 1.0);
    let requests = host.record_requests();
    host.process.resume();
    image.write_blocks(&disk, [4]).await;
    disk.flush().await.unwrap();
    let is_head_read = |(method, key): &&(Method, String)| *method == Method::Get && key.starts_with("heads/");
    assert_eq!(requests.lock().iter().filter(is_head_read).count(), 1);
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

/// Flips a byte of every record of `name`, and returns the original objects.
pub fn damage_records(cluster: &Cluster, name: &str) -> Vec<(String, bytes::Bytes)> {
    let damage_slot = |key: String| {
        let original = cluster.store.get_object(&key).unwrap();
        let (CommitHeader::Records { entries, .. }, mut offset) = CommitHeader::decode(&key, &original).unwrap() else {
            panic!("{key} is a seal");
        };
        let mut damaged = original.to_vec();
        for entry in entries {
            offset += entry.length as usize;
            damaged[offset - 1] ^= u8::from(entry.disk_key.name.as_str() == name);
        }
        cluster.store.set_object(&key, Some(damaged.into()));
        (key, original)
    };
    list_slots(cluster).into_iter().map(damage_slot).collect()
}

#[tokio::test(start_paused = true)]
async fn damaged_record_blocks_only_its_disk_until_one_copy_is_restored() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let damaged_image = create_flushed_disk(&host, "damaged").await;
    let intact_image = create_flushed_disk(&host, "intact").await;
    host.create_awake_disk("idle").await;
    sleep_seconds(1).await;
    host.process.crash();
    let originals = damage_records(&cluster, "damaged");

    let new_host = cluster.start_host().await;
    let result = new_host.engine.wake_disk(&parse_name("damaged"), WakeMode::Force).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))));
    intact_image.assert_equal(&*new_host.wake_disk("intact").await).await;
    new_host.wake_disk("idle").await;

    sleep_seconds(120).await;
    let is_damaged = |(key, original): &&(String, bytes::Bytes)| cluster.store.get_object(key).unwrap() != original;
    let (key, original) = originals.iter().rfind(is_damaged).unwrap();
    cluster.store.set_object(key, Some(original.clone()));
    damaged_image.assert_equal(&*new_host.wake_disk("damaged").await).await;
}

#[tokio::test(start_paused = true)]
async fn disk_with_a_missing_manifest_fails_old_reads_but_does_not_pin_the_log() {
    let cluster = Cluster::default();
    cluster.start_host().await.create_filled_disk("disk", 16).await;
    cluster.store.list_keys("packs/").iter().for_each(|key| cluster.store.set_object(key, None));
    let host = cluster.start_host().await;
    let disk = host.wake_disk("disk").await;
    assert!(disk.read(0, 4096).await.is_err());
    Image::default().write_blocks(&disk, [100]).await;
    disk.flush().await.unwrap();
    sleep_seconds(60).await;
    assert_eq!((list_slots(&cluster), disk.get_status().checkpoint_generation), (vec![], 2));
}

#[tokio::test(start_paused = true)]
async fn damaged_head_of_an_awake_disk_does_not_lose_its_records() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = create_flushed_disk(&host, "disk").await;
    let key = cluster.store.list_keys("heads/").remove(0);
    let original = cluster.store.get_object(&key);
    cluster.store.set_object(&key, Some("damaged".into()));
    sleep_seconds(120).await;
    assert!(host.engine.get_open_disks().is_empty());
    cluster.store.set_object(&key, original);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_leaves_slow_deletions_to_a_peer() {
    let cluster = Cluster::default();
    let (host, _peer) = (cluster.start_host().await, cluster.start_host().await);
    let image = create_flushed_disk(&host, "disk").await;
    host.hold_requests(Method::Delete, "logs/");
    timeout(Duration::from_secs(10), host.engine.shut_down()).await.unwrap().unwrap();
    host.process.crash();
    assert_eq!(cluster.count_objects("hosts/"), 2);
    sleep_seconds(60).await;
    let seal_count = EngineConfig::default().lane_count;
    assert_eq!((cluster.count_objects("hosts/"), list_slots(&cluster).len()), (1, seal_count));
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_commit_header_blocks_wakes_until_it_is_restored() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = create_flushed_disk(&host, "disk").await;
    host.process.crash();
    let key = list_slots(&cluster).remove(0);
    let original = cluster.store.get_object(&key).unwrap();
    cluster.store.set_object(&key, Some(vec![0xff; original.len()].into()));
    let result = cluster.start_host().await.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))));
    cluster.store.set_object(&key, Some(original));
    cluster.assert_content("disk", &image).await;
}
