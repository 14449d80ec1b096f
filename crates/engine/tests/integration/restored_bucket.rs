//! Hosts that keep running while their bucket is restored to an earlier state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineConfig, GcOptions};
use wakedisk_store::{Method, StoreError};
use wakedisk_test_support::{Fault, MemoryStore};

use crate::fixture::{Cluster, Gate, Host, Image, sleep_seconds};

async fn restore_during_deletes(cluster: Cluster, is_log_in_backup: bool) {
    let image = cluster.start_host().await.create_filled_disk("disk", 16).await;
    let mut backup = cluster.store.copy();
    let host = cluster.start_collecting_host().await;
    if is_log_in_backup {
        backup = cluster.store.copy();
    }
    let is_deleting = Arc::new(AtomicBool::new(false));
    host.connection.set_interceptor({
        let is_deleting = is_deleting.clone();
        move |request| {
            is_deleting.fetch_or(request.method == Method::Delete && request.key.starts_with("packs/"), Relaxed);
            (request.method == Method::Delete).then(|| Fault::Refuse(StoreError::Unavailable("stopped".to_owned())))
        }
    });
    host.delete_disk("disk").await;
    while !is_deleting.load(Relaxed) {
        sleep_seconds(1).await;
    }
    sleep_seconds(3).await;
    host.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))));
    sleep_seconds(1).await;
    cluster.store.exchange_objects(&backup);
    host.connection.clear_interceptor();
    sleep_seconds(120).await;
    cluster.assert_content("disk", &image).await;

    // Only a new process deletes again.
    host.create_filled_disk("new", 1).await;
    let pack_count = cluster.count_objects("packs/");
    host.delete_disk("new").await;
    let errors = host.run_collection(GcOptions::default()).await.errors;
    assert!(errors.iter().any(|error| error.contains("restored to an earlier state")), "errors={errors:?}");
    assert_eq!(cluster.count_objects("packs/"), pack_count);
    cluster.start_host().await.collect_garbage().await;
    assert!(cluster.count_objects("packs/") < pack_count);
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_to_a_backup_without_the_log() {
    restore_during_deletes(Cluster::default(), false).await;
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_to_a_backup_with_an_older_descriptor() {
    restore_during_deletes(Cluster::default(), true).await;
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_after_a_heartbeat_recreates_the_descriptor() {
    let cluster = Cluster::default();
    cluster.store.accept_swaps_of_absent_keys();
    restore_during_deletes(cluster, false).await;
}

/// Takes a backup, deletes a disk, and stops the store before the next heartbeat and the DELETE of the disk's packs.
async fn delete_disk_after_backup(cluster: &Cluster, host: &Host, deleting_host: &Host) -> MemoryStore {
    delete_disk_after_backup_and_run(cluster, host, deleting_host, async {}).await
}

/// Like [`delete_disk_after_backup`], and runs `last_operation` before the store stops.
async fn delete_disk_after_backup_and_run(
    cluster: &Cluster,
    host: &Host,
    deleting_host: &Host,
    last_operation: impl Future<Output = ()>,
) -> MemoryStore {
    let (heartbeat, deletion) = (Gate::default(), Gate::default());
    let (heartbeat_gate, deletion_gate) = (heartbeat.clone(), deletion.clone());
    host.connection.set_interceptor(move |request| {
        let gate = match request.method {
            Method::Put if request.key.ends_with("/descriptor") => &heartbeat_gate,
            Method::Delete if request.key.starts_with("packs/") => &deletion_gate,
            _ => return None,
        };
        gate.mark_reached();
        Some(Fault::Refuse(StoreError::Unavailable("stopped".to_owned())))
    });
    heartbeat.wait_until_reached().await;
    let backup = cluster.store.copy();
    deleting_host.delete_disk("disk").await;
    drop(host.run_collection(GcOptions::default()));
    deletion.wait_until_reached().await;
    last_operation.await;
    host.cut_off_store();
    sleep_seconds(1).await;
    backup
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_to_a_backup_with_the_last_heartbeat() {
    for is_deleted_by_peer in [false, true] {
        let cluster = Cluster::default();
        let (host, peer) = (start_isolated_host(&cluster).await, start_isolated_host(&cluster).await);
        let image = host.create_filled_disk("disk", 16).await;
        let backup = delete_disk_after_backup(&cluster, &host, if is_deleted_by_peer { &peer } else { &host }).await;
        peer.process.crash();
        cluster.store.exchange_objects(&backup);
        host.connection.clear_interceptor();
        sleep_seconds(120).await;
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn scan_of_other_heads_does_not_hide_a_restore() {
    for has_earlier_check in [false, true] {
        let cluster = Cluster::default();
        let (host, peer) = (start_isolated_host(&cluster).await, start_isolated_host(&cluster).await);
        let image = peer.create_filled_disk("disk", 16).await;
        for index in 0..100 {
            peer.create_filled_disk(&format!("other{index}"), 0).await;
        }
        let backup = delete_disk_after_backup_and_run(&cluster, &host, &peer, async {
            host.engine.list_disks(None, 1000).await.unwrap();
        })
        .await;
        peer.process.crash();
        cluster.store.exchange_objects(&backup);
        host.connection.clear_interceptor();
        if has_earlier_check {
            // This deletes the cordon's marker.
            host.engine.write_cordon(false).await;
        }
        sleep_seconds(120).await;
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_after_a_takeover_raises_the_restored_swap_count() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    let image = host.create_filled_disk("disk", 16).await;
    let backup = cluster.store.copy();
    sleep_seconds(1).await;
    delete_disk_after_backup(&cluster, &host, &host).await;
    take_over_in_backup(&cluster, &host, &backup).await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn lane_ends_show_a_restore_that_a_takeover_hides() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    host.create_filled_disk("garbage", 1).await;
    let disk = host.create_awake_disk("disk").await;
    let backup = cluster.store.copy();
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    sleep_seconds(2).await;
    take_over_in_backup(&cluster, &host, &backup).await;
    host.delete_disk("garbage").await;
    let errors = host.run_collection(GcOptions::default()).await.errors;
    assert!(errors.iter().any(|error| error.contains("restored to an earlier state")), "errors={errors:?}");
}

#[tokio::test(start_paused = true)]
async fn unreadable_head_blocks_no_delete_after_an_outage() {
    let faults = [Fault::LoseRequest, Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))];
    for fault in faults {
        let cluster = Cluster::default();
        let host = start_isolated_host(&cluster).await;
        host.create_filled_disk("disk", 16).await;
        delete_disk_after_backup(&cluster, &host, &host).await;
        host.connection.set_interceptor(move |request| request.key.starts_with("heads/").then(|| fault.clone()));
        sleep_seconds(15).await;
        assert_eq!(cluster.count_objects("packs/"), 0);
    }
}

/// Starts a host that collects only on request, and takes no other host over.
async fn start_isolated_host(cluster: &Cluster) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.gc.is_enabled = false;
        config.failure_timeout = Duration::from_secs(3600);
    };
    cluster.start_configured_host(configure).await
}

/// Restores `backup` while `host` is paused, and resumes it once a peer has recovered its log there.
async fn take_over_in_backup(cluster: &Cluster, host: &Host, backup: &MemoryStore) {
    host.process.pause();
    cluster.store.exchange_objects(backup);
    let peer = cluster.start_host().await;
    sleep_seconds(60).await;
    assert_eq!(peer.get_metric("recoveries"), 1.0);
    host.connection.clear_interceptor();
    host.process.resume();
    sleep_seconds(120).await;
}
