//! The size of the bucket under steady overwrites that exceed GC's usual share. All times are simulated.

use std::sync::OnceLock;

use az::SaturatingAs;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tokio::time::{Duration, Instant, sleep};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method, NetworkProfile};

use crate::fixture::{Cluster, Image, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn packs_reach_a_plateau_while_overwrites_fill_the_link() {
    const DISK_COUNT: u64 = 3;
    const BLOCK_COUNT: u64 = 8192;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.log_size_target = 16 << 20).await;
    let link_rate = Some("40Mbit".parse().unwrap());
    host.connection.set_profile(NetworkProfile { latency: "30ms".parse().unwrap(), link_rate, is_cross_zone: false });
    let end = Instant::now() + Duration::from_secs(300);
    let run_guest = async |index: u64| {
        let (disk, mut image) = (host.create_awake_disk(&format!("disk-{index}")).await, Image::default());
        let (mut random, popularity) = (SmallRng::seed_from_u64(index), Zipf::new(BLOCK_COUNT as f64, 0.7).unwrap());
        image.write_blocks(&disk, 0..BLOCK_COUNT).await;
        while Instant::now() < end {
            let blocks = Vec::from_iter((0..2048).map(|_| random.sample(popularity).saturating_as::<u64>() - 1));
            image.write_blocks(&disk, blocks).await;
            disk.flush().await.unwrap();
        }
        image
    };
    let measure_ratios = async {
        let mut ratios = Vec::new();
        while Instant::now() < end {
            sleep_seconds(10).await;
            ratios.push(cluster.get_pack_bytes() as f64 / (DISK_COUNT * BLOCK_COUNT * BLOCK_SIZE as u64 / 2) as f64);
        }
        ratios
    };
    let (images, ratios) = tokio::join!(join_all((0..DISK_COUNT).map(run_guest)), measure_ratios);
    assert!(ratios.iter().all(|ratio| *ratio < 5.0), "ratios={ratios:.1?}");
    for (index, image) in images.iter().enumerate() {
        cluster.assert_content(&format!("disk-{index}"), image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn packs_reach_a_plateau_while_they_become_garbage_faster_than_the_gc_rate() {
    let cluster = Cluster::default();
    let host = cluster
        .start_configured_host(|config| (config.pack_size, config.inline_limit, config.gc.rate) = (16 << 10, 0, 1.0))
        .await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    let mut pack_counts = Vec::new();
    for _ in 0..10 {
        for _ in 0..600 {
            image.write_blocks(&disk, 0..4).await;
            disk.flush().await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        pack_counts.push(cluster.count_objects("packs/"));
    }
    assert!(pack_counts.iter().all(|count| *count < 800), "pack_counts={pack_counts:?}");
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn one_throttled_delete_holds_up_no_later_garbage() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    let throttled_key = OnceLock::new();
    host.connection.set_interceptor(move |request| {
        let is_pack_delete = request.method == Method::Delete && request.key.starts_with("packs/");
        (is_pack_delete && throttled_key.get_or_init(|| request.key.to_owned()) == request.key)
            .then_some(Fault::Refuse(StoreError::Throttled))
    });
    for _ in 0..30 {
        image.write_blocks(&disk, 0..4).await;
        disk.flush().await.unwrap();
        sleep_seconds(40).await;
    }
    let pack_count = cluster.count_objects("packs/");
    assert!((2..10).contains(&pack_count), "pack_count={pack_count}");
}

#[tokio::test(start_paused = true)]
async fn large_puts_stop_timing_out_on_a_slow_link_that_hides_their_progress() {
    const PUT_LATENCY: Duration = Duration::from_secs(10);
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| (config.pack_size, config.inline_limit) = (16 << 20, 0)).await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    host.connection.set_interceptor(|request| {
        (request.method == Method::Put && request.key.starts_with("packs/"))
            .then_some(Fault::DelayResponse(PUT_LATENCY))
    });
    let mut latencies = Vec::new();
    for _ in 0..3 {
        image.write_blocks(&disk, 0..1024).await;
        let started_at = Instant::now();
        disk.flush().await.unwrap();
        latencies.push(started_at.elapsed());
    }
    let has_timed_out = Vec::from_iter(latencies.iter().map(|latency| *latency > PUT_LATENCY + Duration::from_secs(2)));
    assert_eq!(has_timed_out, [true, true, false], "latencies={latencies:?}");
}
