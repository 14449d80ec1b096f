//! Failures that other storage systems have had in public, replayed against this one.

use std::time::Duration;

use wakedisk_block::{BlockDevice, BlockError};
use wakedisk_engine::{GcOptions, WakeMode};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Image, generate_block, parse_name, sleep_seconds};

/// SlateDB 1622: GC removed the fence, so that an idle former writer succeeded.
#[tokio::test(start_paused = true)]
async fn fences_an_idle_holder_after_everything_was_collected() {
    let cluster = Cluster::default();
    let (stale_holder, host) = (cluster.start_host().await, cluster.start_collecting_host().await);
    let stale_disk = stale_holder.create_awake_disk("disk").await;
    stale_holder.process.pause();
    host.engine.wake_disk(stale_disk.name(), WakeMode::Force).await.unwrap();
    host.sleep_disk("disk").await;
    host.delete_disk("disk").await;
    let image = host.create_filled_disk("disk", 10).await;
    sleep_seconds(600).await;

    stale_disk.write(0, generate_block(1)).await.unwrap();
    stale_holder.process.resume();
    assert!(matches!(stale_disk.flush().await, Err(BlockError::Closed(_))));
    cluster.assert_content("disk", &image).await;
}

/// SlateDB RFC 29: uploads were published out of order, and an early id fell below GC's cutoff.
#[tokio::test(start_paused = true)]
async fn keeps_an_unflushed_pack_that_later_checkpoints_overtake() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, [5000]).await;
    disk.flush().await.unwrap();
    image.write_blocks(&disk, 0..600).await;
    sleep_seconds(60).await;
    assert_eq!(disk.get_status().checkpoint_generation, 1);
    assert_eq!(host.collect_garbage().await.deleted_object_count, 0);
    disk.flush().await.unwrap();
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

/// Neon 5878: a delayed DELETE hit a key that had been created again.
#[tokio::test(start_paused = true)]
async fn survives_a_delete_that_arrives_after_the_name_is_reused() {
    let cluster = Cluster::default();
    let (host, collector) = (cluster.start_host().await, cluster.start_host().await);
    host.create_filled_disk("disk", 600).await;
    host.delete_disk("disk").await;
    let gate = collector.hold_requests(Method::Delete, "packs/");
    let collection = collector.run_collection(GcOptions::default());
    gate.wait_until_reached().await;
    host.collect_garbage().await;
    let image = host.create_filled_disk("disk", 600).await;
    gate.open();
    collection.await;
    cluster.assert_content("disk", &image).await;
}

/// Neon 3266: GC ran between compaction's output being written and its being published.
#[tokio::test(start_paused = true)]
async fn keeps_moved_data_while_other_checkpoints_and_overwrites_happen() {
    let cluster = Cluster::default();
    let (host, collector) = (cluster.start_host().await, cluster.start_host().await);
    let mut image = host.create_filled_disk("disk", 200).await;
    let disk = host.wake_disk("disk").await;
    let sent = host.inject_fault(Method::Put, "packs/", 0, Fault::DelayResponse(Duration::from_secs(3)));
    disk.request_rewrite((0..13).collect());
    sent.cancelled().await;
    image.write_blocks(&disk, 10..40).await;
    host.engine.resize_disk(disk.name(), 2 * DISK_SIZE).await.unwrap();
    collector.collect_garbage().await;
    sleep_seconds(10).await;
    assert!(collector.collect_garbage().await.deleted_object_count > 0);
    cluster.assert_content("disk", &image).await;
}

/// Iceberg 3717: a commit that was judged failed landed later, after cleanup had deleted its files.
#[tokio::test(start_paused = true)]
async fn keeps_the_packs_of_a_swap_that_lands_after_its_host_died() {
    let cluster = Cluster::default();
    let (host, collector) = (cluster.start_host().await, cluster.start_host().await);
    let image = host.create_filled_disk("disk", 200).await;
    let image = host.update_disk("disk", &image, 0..150).await;
    let gate = collector.hold_requests(Method::Put, "heads/");
    drop(collector.run_collection(GcOptions::default()));
    gate.wait_until_reached().await;
    collector.process.crash();

    let second_collector = cluster.start_host().await;
    let second_gate = second_collector.hold_requests(Method::Put, "heads/");
    let collection = second_collector.run_collection(GcOptions::default());
    second_gate.wait_until_reached().await;
    gate.open();
    sleep_seconds(1).await;
    second_gate.open();
    assert_eq!(collection.await.moved_bytes, 0);
    assert_eq!(host.collect_garbage().await.moved_bytes, 0);
    cluster.assert_content("disk", &image).await;
}

/// ClickHouse 113994: a retry mistook its own first attempt for a rival's.
#[tokio::test(start_paused = true)]
async fn applies_each_operation_once_when_its_response_is_lost_and_the_head_moves_on() {
    let cluster = Cluster::default();
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    let mut image = host.create_filled_disk("disk", 20).await;
    let (name, snapshot) = (parse_name("disk"), parse_name("snapshot"));
    for operation in ["snapshot", "fork", "restore"] {
        // A fork's first PUT only reserves its name.
        let sent = host.inject_fault(Method::Put, "heads/", i64::from(operation == "fork"), Fault::LoseResponse);
        let run_operation = async {
            match operation {
                "snapshot" => host.create_snapshot("disk", "snapshot").await,
                "fork" => host.create_fork("fork", "disk", "snapshot").await,
                _ => drop(host.engine.restore_snapshot(&name, &snapshot).await.unwrap()),
            }
        };
        let target = if operation == "fork" { "fork" } else { "disk" };
        let write_meanwhile = async {
            sent.cancelled().await;
            sleep_seconds(1).await;
            other.update_disk(target, &image, 0..20).await
        };
        image = tokio::join!(run_operation, write_meanwhile).1;
        cluster.assert_content(target, &image).await;
    }
}

/// JuiceFS 6479: the scan for live data ignored errors.
#[tokio::test(start_paused = true)]
async fn deletes_nothing_from_a_disk_with_an_unreadable_root() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 600).await;
    let snapshot_pages = cluster.store.list_keys("packs/").pop().unwrap();
    host.create_snapshot("disk", "snapshot").await;
    for _ in 0..2 {
        host.update_disk("disk", &image, 0..600).await;
    }
    cluster.store.set_object(&snapshot_pages, None);
    let report = cluster.start_host().await.run_collection(GcOptions::default()).await;
    assert_eq!((report.deleted_object_count, report.error_count), (0, 1));
    assert!(report.errors[0].contains(&snapshot_pages), "errors={:?}", report.errors);
}

/// JuiceFS 5068: the cutoff was taken after a long scan, so data written during the scan looked dead.
#[tokio::test(start_paused = true)]
async fn keeps_data_written_while_a_collector_is_paused() {
    let cluster = Cluster::default();
    let (host, collector) = (cluster.start_host().await, cluster.start_host().await);
    let mut image = host.create_filled_disk("disk", 600).await;
    let gate = collector.hold_requests(Method::List, "packs/");
    let collection = collector.run_collection(GcOptions::default());
    gate.wait_until_reached().await;
    for first_block in [0, 300, 600] {
        image = host.update_disk("disk", &image, first_block..first_block + 400).await;
    }
    sleep_seconds(3600).await;
    gate.open();
    assert_eq!(collection.await.deleted_object_count, 0);
    cluster.assert_content("disk", &image).await;
}

/// ZeroFS c2f799e: overwrites that were not durable yet counted against the old data's liveness.
#[tokio::test(start_paused = true)]
async fn keeps_data_whose_overwrite_was_never_flushed() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let image = host.create_filled_disk("disk", 1000).await;
    let (disk, mut unflushed) = (host.wake_disk("disk").await, image.clone());
    unflushed.write_blocks(&disk, 0..700).await;
    unflushed.trim_blocks(&disk, 700..1000).await;
    sleep_seconds(300).await;
    host.collect_garbage().await;
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

/// Sprites: storage errors triggered automatic restores, which rolled disks back.
#[tokio::test(start_paused = true)]
async fn fails_reads_of_damaged_data_instead_of_falling_back_to_a_snapshot() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let image = host.create_filled_disk("disk", 10).await;
    host.create_snapshot("disk", "snapshot").await;
    host.update_disk("disk", &image, 0..10).await;
    cluster.store.set_object(&cluster.store.list_keys("packs/").pop().unwrap(), None);
    sleep_seconds(120).await;
    assert!(matches!(host.wake_disk("disk").await.read(0, 4096).await, Err(BlockError::Io(_))));
}
