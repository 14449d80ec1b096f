//! Garbage collection.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_block::BlockDevice;
use wakedisk_engine::GcOptions;
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn reports_in_a_dry_run_what_it_then_deletes() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("kept", 600).await;
    let image = host.update_disk("kept", &image, 0..600).await;
    host.create_filled_disk("deleted", 600).await;
    host.create_snapshot("deleted", "snapshot").await;
    host.delete_disk("deleted").await;
    // The queue's entries for these operations are stored in the background.
    sleep_seconds(60).await;

    let (stored_bytes, requests) = (cluster.get_pack_bytes(), host.record_requests());
    let estimate = host.run_collection(GcOptions { is_dry_run: true, ..GcOptions::default() }).await;
    // Nor does the dry run leave a write to the background.
    sleep_seconds(60).await;
    let mut writes = requests.lock().clone();
    writes.retain(|(method, key)| !matches!(method, Method::Get | Method::List) && !key.starts_with("logs/"));
    assert_eq!(writes, []);
    assert!(estimate.deleted_bytes > 0, "{estimate:?}");
    assert_eq!(host.collect_garbage().await, estimate);
    assert_eq!(cluster.get_pack_bytes(), stored_bytes - estimate.deleted_bytes);
    assert_eq!(host.check_disks().await.garbage_bytes, 0);
    cluster.assert_content("kept", &image).await;
}

#[tokio::test(start_paused = true)]
async fn shares_disks_between_hosts_and_then_only_polls_the_queue() {
    let cluster = Cluster::default();
    let writer = cluster.start_host().await;
    let prepare_disk = async |index: usize| {
        let name = format!("disk-{index}");
        let image = writer.create_filled_disk(&name, 1).await;
        writer.update_disk(&name, &image, [0]).await;
        if index.is_multiple_of(2) {
            writer.delete_disk(&name).await;
        }
    };
    join_all((0..600).map(prepare_disk)).await;
    writer.engine.shut_down().await.unwrap();
    // At this rate the work outlasts a poll of every host, whichever polls first.
    let start_host =
        |_| cluster.start_configured_host(|config| (config.gc.audit_interval, config.gc.rate) = (Duration::MAX, 100.0));
    let hosts = join_all((0..3).map(start_host)).await;
    hosts.iter().for_each(|host| host.connection.set_latency(20..200));
    sleep_seconds(120).await;

    assert_eq!(cluster.count_objects("packs/"), 300);
    let get_examined_count = |host: &Host| host.get_metric("gc_examined_disks");
    // Each of the 1,200 sleeps and 300 purges has an entry.
    assert_eq!(hosts.iter().map(get_examined_count).sum::<f64>(), 1500.0);
    assert!(
        hosts.iter().all(|host| get_examined_count(host) > 0.0),
        "{:?}",
        Vec::from_iter(hosts.iter().map(get_examined_count))
    );

    let requests = hosts[0].record_requests();
    sleep_seconds(100).await;
    let mut requests = requests.lock().clone();
    requests.retain(|(_, key)| !key.starts_with("logs/") && !key.starts_with("hosts/"));
    assert!(requests.contains(&(Method::List, "gc/queue/".to_owned())), "requests={requests:?}");
    assert!(requests.iter().all(|(_, key)| key.starts_with("gc/")), "requests={requests:?}");
}

#[tokio::test(start_paused = true)]
async fn stays_within_the_rate_limit() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let id = host.engine.create_disk(&parse_name("disk"), DISK_SIZE).await.unwrap().disk.id;
    host.delete_disk("disk").await;
    for sequence in 0..10_000 {
        cluster.store.set_object(&format!("packs/{id}/{:016x}-{sequence:016x}", 0), Some("orphan".into()));
    }
    let start_time = Instant::now();
    assert_eq!(host.collect_garbage().await.deleted_object_count, 10_000);
    // The clock is simulated. The default limit is 300 per second.
    assert!((33..40).contains(&start_time.elapsed().as_secs()), "elapsed={:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn frees_trimmed_and_overwritten_data_of_an_awake_disk_beside_a_snapshot() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, 0..1000).await;
    host.create_snapshot("disk", "snapshot").await;
    let snapshot_bytes = cluster.get_pack_bytes();
    for _ in 0..5 {
        image.write_blocks(&disk, 0..2000).await;
        disk.flush().await.unwrap();
    }
    image.trim_blocks(&disk, 0..1990).await;
    disk.flush().await.unwrap();
    sleep_seconds(120).await;
    assert!((snapshot_bytes..snapshot_bytes + 30_000).contains(&cluster.get_pack_bytes()));

    host.delete_snapshot("disk", "snapshot").await;
    sleep_seconds(60).await;
    assert!(cluster.get_pack_bytes() < 30_000);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn collects_what_a_crashed_holder_left_after_the_reattach_timeout() {
    let cluster = Cluster::default();
    let _collector =
        cluster.start_configured_host(|config| config.gc.reattach_timeout = Duration::from_secs(300)).await;
    let host = cluster.start_host().await;
    let mut image = host.create_filled_disk("disk", 1000).await;
    let disk = host.wake_disk("disk").await;
    image.trim_blocks(&disk, 10..1000).await;
    disk.flush().await.unwrap();
    image.clone().write_blocks(&disk, 0..1000).await;
    sleep_seconds(1).await;
    host.process.crash();

    sleep_seconds(200).await;
    assert!(cluster.get_pack_bytes() > 1_000_000);
    sleep_seconds(300).await;
    assert!(cluster.get_pack_bytes() < 30_000, "pack_bytes={}", cluster.get_pack_bytes());
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn holder_reattaches_after_hours_but_not_after_the_reattach_timeout() {
    for (outage_hours, is_reattached) in [(3, true), (25, false)] {
        let cluster = Cluster::default();
        let _collector = cluster.start_configured_host(|config| config.gc = Default::default()).await;
        let host = cluster.start_host().await;
        let (disk, mut flushed) = (host.create_awake_disk("disk").await, Image::default());
        flushed.write_blocks(&disk, 0..10).await;
        disk.flush().await.unwrap();
        let mut unflushed = flushed.clone();
        unflushed.write_blocks(&disk, 5..1000).await;
        sleep_seconds(1).await;
        host.connection.set_interceptor(|_| Some(Fault::LoseRequest));
        host.pause_for_takeover().await;
        sleep_seconds(outage_hours * 3600).await;
        host.connection.clear_interceptor();
        assert_eq!(disk.flush().await.is_ok(), is_reattached);
        cluster.assert_content("disk", if is_reattached { &unflushed } else { &flushed }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn collector_with_a_short_reattach_timeout_waits_for_that_of_the_holder() {
    for (outage_seconds, is_reattached) in [(1800, true), (5400, false)] {
        let cluster = Cluster::default();
        let _collector = cluster.start_collecting_host().await;
        let host = cluster.start_configured_host(|config| config.gc.reattach_timeout = Duration::from_secs(3600)).await;
        let disk = host.create_awake_disk("disk").await;
        Image::default().write_blocks(&disk, 0..1000).await;
        sleep_seconds(1).await;
        host.connection.set_interceptor(|_| Some(Fault::LoseRequest));
        host.pause_for_takeover().await;
        sleep_seconds(outage_seconds).await;
        host.connection.clear_interceptor();
        assert_eq!(disk.flush().await.is_ok(), is_reattached, "outage_seconds={outage_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn finds_a_late_upload_to_a_deleted_disk_by_auditing() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.audit_interval = config.gc.pass_interval).await;
    host.create_filled_disk("disk", 1).await;
    let key = cluster.store.list_keys("packs/").remove(0);
    host.delete_disk("disk").await;
    sleep_seconds(10).await;
    cluster.assert_no_data();
    cluster.store.set_object(&key, Some("late".into()));
    sleep_seconds(60).await;
    cluster.assert_no_data();
}
