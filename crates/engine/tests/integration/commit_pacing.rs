//! How the commit log spends its requests and its bandwidth.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_block::BlockDevice;
use wakedisk_engine::EngineConfig;
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image, sleep_seconds};

/// 6 MiB.
const LARGE_BLOCK_COUNT: u64 = 1536;

/// Starts a host with packs of the default size, and lets it save up spare bandwidth.
async fn start_idle_host(cluster: &Cluster) -> Host {
    let host = cluster.start_configured_host(|config| config.pack_size = EngineConfig::default().pack_size).await;
    sleep_seconds(1).await;
    host
}

#[tokio::test(start_paused = true)]
async fn large_flush_on_an_idle_host_needs_no_pack() {
    let cluster = Cluster::default();
    let host = start_idle_host(&cluster).await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, 0..LARGE_BLOCK_COUNT).await;
    disk.flush().await.unwrap();
    host.process.crash();
    assert_eq!(cluster.count_objects("packs/"), 0);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn large_flushes_beyond_the_spare_bandwidth_go_to_packs() {
    let cluster = Cluster::default();
    let host = start_idle_host(&cluster).await;
    let mut guests = Vec::new();
    for index in 0..12 {
        let (disk, mut image) = (host.create_awake_disk(&format!("disk-{index}")).await, Image::default());
        image.write_blocks(&disk, 0..LARGE_BLOCK_COUNT).await;
        guests.push((disk, image));
    }
    join_all(guests.iter().map(async |(disk, _)| disk.flush().await.unwrap())).await;
    host.process.crash();
    // Nine are admitted, until less than half of the spare 96 MiB remains.
    assert_eq!(cluster.count_objects("packs/"), 3);
    for (disk, image) in &guests {
        cluster.assert_content(disk.name().as_str(), image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn serial_guests_stay_within_the_put_budget() {
    const PUT_BUDGET: usize = 40;
    const SECONDS: usize = 20;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.put_budget = PUT_BUDGET).await;
    let disks = join_all((0..10).map(async |index| host.create_awake_disk(&format!("disk-{index}")).await)).await;
    sleep_seconds(5).await;
    let (requests, end) = (host.record_requests(), Instant::now() + Duration::from_secs(SECONDS as u64));
    join_all(disks.iter().map(async |disk| {
        while Instant::now() < end {
            Image::default().write_blocks(disk, [0]).await;
            disk.flush().await.unwrap();
        }
    }))
    .await;
    let put_count = requests.lock().iter().filter(|(method, _)| *method == Method::Put).count();
    assert!(put_count.abs_diff(PUT_BUDGET * SECONDS) <= PUT_BUDGET * 3 / 2, "put_count={put_count}");
}
