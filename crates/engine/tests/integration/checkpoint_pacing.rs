//! The cost of background checkpoints.

use std::time::Duration;

use futures::future::join_all;
use wakedisk_block::BlockDevice;
use wakedisk_engine::EngineConfig;
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, generate_block, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn many_busy_disks_stay_within_the_put_budget() {
    const DISK_COUNT: u64 = 200;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.put_budget = 20).await;
    let start_guest = async |index: u64| {
        let disk = host.create_awake_disk(&format!("disk-{index}")).await;
        let guest = tokio::spawn(async move {
            loop {
                disk.write(0, generate_block(index + 1)).await.unwrap();
                disk.flush().await.unwrap();
                tokio::time::sleep(Duration::from_millis(2000 + 7 * index)).await;
            }
        });
        guest.abort_handle()
    };
    let guests = join_all((0..DISK_COUNT).map(start_guest)).await;
    sleep_seconds(60).await;
    let requests = host.record_requests();
    sleep_seconds(60).await;
    assert!(guests.iter().all(|guest| !guest.is_finished()));
    let count_puts = |prefix| {
        requests.lock().iter().filter(|(method, key)| *method == Method::Put && key.starts_with(prefix)).count()
    };
    let (put_count, pack_count) = (count_puts(""), count_puts("packs/"));
    assert!(put_count <= 22 * 60 && pack_count as u64 >= DISK_COUNT, "put_count={put_count} pack_count={pack_count}");
}

#[tokio::test(start_paused = true)]
async fn decompressed_size_of_records_counts_towards_the_log_size_target() {
    let cluster = Cluster::default();
    let configure = |config: &mut EngineConfig| {
        (config.log_size_target, config.checkpoint_interval) = (256 << 10, Duration::from_secs(3600));
    };
    let host = cluster.start_configured_host(configure).await;
    let disk = host.create_awake_disk("disk").await;
    // These take 3 MiB decompressed, and less than 100 bytes each as records.
    for value in 1..=192 {
        disk.write(0, vec![value; 16 << 10].into()).await.unwrap();
        disk.flush().await.unwrap();
        sleep_seconds(1).await;
    }
    let checkpoint_count = host.get_metric("checkpoints");
    assert!((3.0..=5.0).contains(&checkpoint_count), "checkpoint_count={checkpoint_count}");
}

#[tokio::test(start_paused = true)]
async fn prepared_handover_postpones_due_checkpoints_briefly() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.checkpoint_interval = Duration::from_millis(100)).await;
    host.connection.set_latency(2..3);
    let disk = host.create_awake_disk("disk").await;
    disk.prepare_handover().await;
    disk.write(0, generate_block(1)).await.unwrap();
    disk.flush().await.unwrap();
    tokio::time::sleep(Duration::from_millis(800)).await;
    assert_eq!(disk.get_status().checkpoint_generation, 0);
    sleep_seconds(1).await;
    assert_eq!(disk.get_status().checkpoint_generation, 1);
}
