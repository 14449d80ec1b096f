//! Hosts that keep running while their bucket is restored to an earlier state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout};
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

    // The host deletes the garbage of the restored bucket.
    host.delete_disk("disk").await;
    host.collect_garbage().await;
    cluster.assert_no_data();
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
            host.engine.catalog.list_disks(None, 1000).await.unwrap();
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

/// Refuses the host's requests with `method` under `prefix`, and returns a gate that the first one reaches.
fn refuse_requests(host: &Host, method: Method, prefix: impl Into<String>) -> Gate {
    let (gate, prefix) = (Gate::default(), prefix.into());
    let shared = gate.clone();
    host.connection.set_interceptor(move |request| {
        (request.method == method && request.key.starts_with(&prefix)).then(|| {
            shared.mark_reached();
            Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))
        })
    });
    gate
}

/// Restores `backup` during an outage of `host`, which then keeps running for a minute.
async fn restore_backup(cluster: &Cluster, host: &Host, backup: &MemoryStore) {
    host.cut_off_store();
    sleep_seconds(1).await;
    cluster.store.exchange_objects(backup);
    host.connection.clear_interceptor();
    sleep_seconds(60).await;
}

#[tokio::test(start_paused = true)]
async fn unreadable_head_delays_only_its_own_deletes() {
    let faults = [Fault::LoseRequest, Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))];
    for (fault, is_restored) in faults.into_iter().flat_map(|fault| [(fault.clone(), false), (fault, true)]) {
        let cluster = Cluster::default();
        let host = start_isolated_host(&cluster).await;
        let image = host.create_filled_disk("disk", 16).await;
        let pack_keys = cluster.store.list_keys("packs/");
        let backup = delete_disk_after_backup(&cluster, &host, &host).await;
        if is_restored {
            cluster.store.exchange_objects(&backup);
        }
        host.connection.set_interceptor(move |request| request.key.starts_with("heads/disk/0").then(|| fault.clone()));
        host.create_filled_disk("other", 16).await;
        host.delete_disk("other").await;
        drop(host.run_collection(GcOptions::default()));
        sleep_seconds(60).await;
        assert_eq!(cluster.store.list_keys("packs/"), pack_keys);
        assert!(host.engine.get_store_error().is_some_and(|error| error.contains("heads/disk/")));
        host.connection.clear_interceptor();
        sleep_seconds(60).await;
        if is_restored { cluster.assert_content("disk", &image).await } else { cluster.assert_no_data() }
    }
}

#[tokio::test(start_paused = true)]
async fn validation_expires_while_the_host_is_paused() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    let image = host.create_filled_disk("disk", 16).await;
    let backup = cluster.store.copy();
    host.delete_disk("disk").await;
    let (validation, mut has_listed_packs) = (Gate::default(), false);
    let gate = validation.clone();
    host.connection.set_interceptor(move |request| {
        has_listed_packs |= request.method == Method::List && request.key.starts_with("packs/");
        (has_listed_packs && request.method == Method::Get && request.key.starts_with("heads/")).then(|| {
            gate.mark_reached();
            Fault::DelayResponse(Duration::from_secs(2))
        })
    });
    drop(host.run_collection(GcOptions::default()));
    validation.wait_until_reached().await;
    sleep_seconds(1).await;
    host.process.pause();
    host.connection.clear_interceptor();
    sleep_seconds(3).await;
    cluster.store.exchange_objects(&backup);
    host.process.resume();
    sleep_seconds(60).await;
    cluster.assert_content("disk", &image).await;
}

/// Creates `parent`, and its fork `fork`, which has overwritten all of it. Returns the content of `parent`.
async fn create_parent_and_fork(host: &Host) -> Image {
    let image = host.create_filled_disk("parent", 16).await;
    host.create_snapshot("parent", "base").await;
    host.create_fork("fork", "parent", "base").await;
    host.update_disk("fork", &image, 0..16).await;
    image
}

#[tokio::test(start_paused = true)]
async fn successor_keeps_the_packs_of_a_restored_parent() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    let image = create_parent_and_fork(&host).await;
    host.collect_garbage().await;
    let (backup, fork_head) = (cluster.store.copy(), cluster.store.get_object("heads/fork/00000000"));
    host.delete_disk("parent").await;
    let deletion = refuse_requests(&host, Method::Delete, "packs/");
    drop(host.run_collection(GcOptions::default()));
    deletion.wait_until_reached().await;
    assert_eq!(cluster.store.get_object("heads/fork/00000000"), fork_head);
    restore_backup(&cluster, &host, &backup).await;
    cluster.assert_content("parent", &image).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_does_not_publish_packs_that_a_restore_has_removed() {
    for is_restored in [false, true] {
        let cluster = Cluster::default();
        let host = start_isolated_host(&cluster).await;
        let image = host.create_filled_disk("disk", 64).await;
        let image = host.update_disk("disk", &image, (0..64).step_by(2)).await;
        let (backup, swap) = (cluster.store.copy(), refuse_requests(&host, Method::Put, "heads/"));
        let collection = host.run_collection(GcOptions::default());
        swap.wait_until_reached().await;
        host.cut_off_store();
        sleep_seconds(3).await;
        if is_restored {
            cluster.store.exchange_objects(&backup);
        }
        host.connection.clear_interceptor();
        assert!(collection.await.moved_bytes > 0);
        cluster.assert_content("disk", &image).await;
    }
}

const GAP_DURATION: Duration = Duration::from_secs(6);

/// Applies `fault` to each PUT of `host` under `prefix`, and refuses its heartbeats for `GAP_DURATION` from then on.
fn interrupt_heartbeats_on_puts(host: &Host, prefix: &'static str, fault: Fault) {
    let mut gap_end = Instant::now();
    host.connection.set_interceptor(move |request| {
        if request.method == Method::Put && request.key.starts_with(prefix) {
            gap_end = Instant::now() + GAP_DURATION;
            return Some(fault.clone());
        }
        (request.key.starts_with("logs/") && Instant::now() < gap_end)
            .then(|| Fault::Refuse(StoreError::Unavailable("stopped".to_owned())))
    });
}

/// Creates `disk`, whose compaction is due, and returns its content.
async fn create_sparse_disk(host: &Host, has_snapshot: bool) -> Image {
    let image = host.create_filled_disk("disk", 64).await;
    let image = host.update_disk("disk", &image, (0..64).step_by(2)).await;
    if has_snapshot {
        host.create_snapshot("disk", "base").await;
    }
    image
}

#[tokio::test(start_paused = true)]
async fn compaction_finishes_although_heartbeats_fail_during_each_upload() {
    for has_snapshot in [true, false] {
        let cluster = Cluster::default();
        let host = start_isolated_host(&cluster).await;
        let image = create_sparse_disk(&host, has_snapshot).await;
        let old_keys = cluster.store.list_keys("packs/");
        interrupt_heartbeats_on_puts(&host, "packs/", Fault::DelayResponse(Duration::from_secs(1)));
        let old_bytes = cluster.get_pack_bytes();
        timeout(Duration::from_secs(600), host.collect_garbage()).await.expect("GC did not return");
        // `moved_bytes` omits a swap that took effect although a gap abandoned it.
        let has_new_pack = cluster.store.list_keys("packs/").iter().any(|key| !old_keys.contains(key));
        assert!(has_new_pack && cluster.get_pack_bytes() < old_bytes, "has_snapshot={has_snapshot}");
        assert!(old_keys.iter().any(|key| cluster.store.get_object(key).is_none()), "has_snapshot={has_snapshot}");
        host.connection.clear_interceptor();
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_swaps_that_gaps_keep_ending_and_bounds_their_copies() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    let image = create_sparse_disk(&host, true).await;
    interrupt_heartbeats_on_puts(&host, "heads/", Fault::Refuse(StoreError::Unavailable("stopped".to_owned())));
    let mut pack_counts = Vec::new();
    for _ in 0..6 {
        let collection = timeout(Duration::from_secs(600), host.run_collection(GcOptions::default()));
        let errors = collection.await.expect("GC did not return").errors;
        assert!(errors.len() == 1 && errors[0].contains("heartbeats"), "errors={errors:?}");
        pack_counts.push(cluster.count_objects("packs/"));
    }
    assert_eq!(host.get_metric("gc_errors"), 6.0);
    assert_eq!(pack_counts[3], pack_counts[5], "pack_counts={pack_counts:?}");
    host.connection.clear_interceptor();
    sleep_seconds(10).await;
    assert!(host.collect_garbage().await.moved_bytes > 0);
    assert!(cluster.count_objects("packs/") < pack_counts[5]);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_does_not_publish_pages_whose_data_a_restore_has_removed() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    let image = create_sparse_disk(&host, true).await;
    let (old_keys, upload) = (cluster.store.list_keys("packs/"), Arc::new(parking_lot::Mutex::new(None)));
    let (swap, first_upload) = (Gate::default(), upload.clone());
    let gate = swap.clone();
    host.connection.set_interceptor(move |request| {
        if request.method == Method::Put && request.key.starts_with("packs/") {
            first_upload.lock().get_or_insert(request.key.to_owned());
        }
        (request.method == Method::Put && request.key.starts_with("heads/")).then(|| {
            gate.mark_reached();
            Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))
        })
    });
    let collection = host.run_collection(GcOptions::default());
    swap.wait_until_reached().await;
    assert!(cluster.count_objects("packs/") > old_keys.len() + 1);
    host.cut_off_store();
    tokio::time::sleep(GAP_DURATION).await;
    // A restore during the uploads removes only the earlier ones.
    let data_key = upload.lock().clone().unwrap();
    cluster.store.set_object(&data_key, None);
    host.connection.clear_interceptor();
    assert!(collection.await.moved_bytes > 0);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_pin_of_a_restored_fork() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    create_parent_and_fork(&host).await;
    let backup = cluster.store.copy();
    host.delete_disk("fork").await;
    let deletion = refuse_requests(&host, Method::Delete, "pins/");
    drop(host.run_collection(GcOptions::default()));
    deletion.wait_until_reached().await;
    restore_backup(&cluster, &host, &backup).await;
    assert_eq!(cluster.count_objects("pins/"), 1);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_deleted_snapshot_of_a_restored_fork() {
    for is_last_heartbeat_in_backup in [false, true] {
        let cluster = Cluster::default();
        let host = start_isolated_host(&cluster).await;
        let image = host.create_filled_disk("parent", 16).await;
        host.create_snapshot("parent", "base").await;
        host.create_fork("fork", "parent", "base").await;
        host.update_disk("parent", &image, 0..16).await;
        host.delete_snapshot("parent", "base").await;
        host.collect_garbage().await;
        // The collection below must reach its swap while the last heartbeat is recent.
        host.connection.set_latency(1..2);
        refuse_requests(&host, Method::Put, "logs/").wait_until_reached().await;
        let backup = cluster.store.copy();
        if !is_last_heartbeat_in_backup {
            host.connection.clear_interceptor();
            sleep_seconds(2).await;
        }
        let release = Gate::default();
        let gate = release.clone();
        host.connection.set_interceptor(move |request| {
            let is_release = request.method == Method::Put && request.key.starts_with("heads/parent/");
            is_release.then(|| gate.mark_reached());
            (is_release || request.key.starts_with("logs/"))
                .then(|| Fault::Refuse(StoreError::Unavailable("stopped".to_owned())))
        });
        host.delete_disk("fork").await;
        drop(host.run_collection(GcOptions::default()));
        release.wait_until_reached().await;
        host.cut_off_store();
        sleep_seconds(5).await;
        restore_backup(&cluster, &host, &backup).await;
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn holder_keeps_the_packs_of_a_restored_head_with_a_higher_swap_count() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let image = host.create_filled_disk("disk", 16).await;
    let backup = cluster.store.copy();
    let deletion = refuse_requests(&host, Method::Delete, "packs/");
    let disk = host.wake_disk("disk").await;
    image.clone().write_blocks(&disk, 0..16).await;
    disk.flush().await.unwrap();
    deletion.wait_until_reached().await;
    host.cut_off_store();
    sleep_seconds(3).await;
    cluster.store.exchange_objects(&backup);
    let peer = start_isolated_host(&cluster).await;
    for index in 0..10 {
        peer.create_snapshot("disk", &format!("snapshot-{index}")).await;
    }
    host.connection.clear_interceptor();
    sleep_seconds(60).await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_slots_that_a_restored_descriptor_needs() {
    for is_recovered in [false, true] {
        let cluster = Cluster::default();
        let (holder, peer) = (cluster.start_host().await, cluster.start_host().await);
        let (disk, mut image) = (holder.create_awake_disk("disk").await, Image::default());
        image.write_blocks(&disk, 0..4).await;
        disk.flush().await.unwrap();
        let backup = cluster.store.copy();
        let (deleting_host, crashed_host) = if is_recovered { (&peer, &holder) } else { (&holder, &peer) };
        let marker_keys = cluster.store.list_keys("hosts/");
        let deletion = refuse_requests(deleting_host, Method::Delete, "logs/");
        if is_recovered {
            holder.process.crash();
        }
        deletion.wait_until_reached().await;
        crashed_host.process.crash();
        deleting_host.cut_off_store();
        sleep_seconds(1).await;
        cluster.store.exchange_objects(&backup);
        // Without PUTs, the host neither notices that its log is outdated nor takes one over.
        deleting_host
            .connection
            .set_interceptor(|request| (request.method == Method::Put).then_some(Fault::LoseRequest));
        sleep_seconds(60).await;
        deleting_host.process.crash();
        assert_eq!(cluster.store.list_keys("hosts/"), marker_keys);
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_the_garbage_of_a_disk_that_changes_faster_than_it_is_collected() {
    let cluster = Cluster::default();
    let (host, peer) = (start_isolated_host(&cluster).await, start_isolated_host(&cluster).await);
    let image = peer.create_filled_disk("disk", 16).await;
    let old_keys = cluster.store.list_keys("packs/");
    let image = peer.update_disk("disk", &image, 0..16).await;
    host.connection.set_latency(200..201);
    let change_head = async {
        loop {
            peer.wake_disk("disk").await;
            peer.sleep_disk("disk").await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = host.collect_garbage() => {}
        () = change_head => {}
    }
    assert!(old_keys.iter().all(|key| cluster.store.get_object(key).is_none()));
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn heartbeats_validate_the_truncation_of_the_log() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    let disk = host.create_awake_disk("disk").await;
    let count_slots = || cluster.count_objects("logs/") - 1;
    host.connection.set_interceptor(|request| (request.method == Method::Get).then_some(Fault::LoseRequest));
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    assert!(count_slots() > 0);
    sleep_seconds(60).await;
    assert_eq!(count_slots(), 0);
}

#[tokio::test(start_paused = true)]
async fn log_is_truncated_while_every_request_takes_longer_than_a_validation_lasts() {
    for latency in [2900..3100, 3000..4500, 6000..7000] {
        let cluster = Cluster::default();
        let host = start_isolated_host(&cluster).await;
        let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
        host.connection.set_latency(latency.clone());
        for block in 0..20 {
            image.write_blocks(&disk, [block]).await;
            disk.flush().await.unwrap();
        }
        sleep_seconds(300).await;
        assert_eq!(cluster.count_objects("logs/"), 1, "latency={latency:?}");
        host.process.crash();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_reads_that_are_too_slow_for_a_validation() {
    let cluster = Cluster::default();
    let host = start_isolated_host(&cluster).await;
    host.create_filled_disk("disk", 16).await;
    host.delete_disk("disk").await;
    let delay = Fault::DelayResponse(Duration::from_secs(3));
    host.connection.set_interceptor(move |request| (request.method == Method::Get).then(|| delay.clone()));
    let errors = host.run_collection(GcOptions::default()).await.errors;
    assert!(errors[0].contains("takes over 2.5s"), "errors={errors:?}");
    assert_eq!((host.get_metric("gc_errors"), host.engine.get_deletion_error().is_some()), (1.0, true));
    host.connection.clear_interceptor();
    host.collect_garbage().await;
    cluster.assert_no_data();
    assert_eq!(host.engine.get_deletion_error(), None);
}

#[tokio::test(start_paused = true)]
async fn counts_the_denied_deletes_of_logs_and_awake_disks() {
    for prefix in ["logs/", "packs/"] {
        let cluster = Cluster::default();
        let host = cluster.start_collecting_host().await;
        let mut image = host.create_filled_disk("disk", 16).await;
        let denial = Fault::Refuse(StoreError::Rejected("AccessDenied".to_owned()));
        host.connection.set_interceptor(move |request| {
            (request.method == Method::Delete && request.key.starts_with(prefix)).then(|| denial.clone())
        });
        let disk = host.wake_disk("disk").await;
        image.write_blocks(&disk, 0..16).await;
        disk.flush().await.unwrap();
        sleep_seconds(90).await;
        assert!(host.get_metric("gc_errors") > 0.0 && host.engine.get_deletion_error().is_some(), "prefix={prefix}");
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
