//! Compaction of awake and sleeping disks.

use az::SaturatingAs;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{FsckReport, GcOptions};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Image, sleep_seconds};

const BLOCK_COUNT: u64 = 8192;

fn get_space_ratio(report: &FsckReport) -> f64 {
    assert_eq!(report.problems, [""; 0]);
    report.stored_bytes as f64 / report.live_bytes as f64
}

/// Returns blocks that are scattered over several leaves, a few of them far more often than the rest.
fn choose_skewed_blocks(random: &mut SmallRng, count: usize) -> Vec<u64> {
    let popularity = Zipf::new(BLOCK_COUNT as f64, 0.9).unwrap();
    (0..count)
        .map(|_| spread_block(random.sample(popularity).saturating_as::<u64>() * 2_654_435_761 % BLOCK_COUNT))
        .collect()
}

fn spread_block(index: u64) -> u64 {
    index / 1024 * 16384 + index % 1024
}

#[tokio::test(start_paused = true)]
async fn bounds_the_space_of_an_awake_disk_under_skewed_overwrites() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, (0..BLOCK_COUNT).map(spread_block)).await;
    let (mut random, mut ratios) = (SmallRng::seed_from_u64(1), Vec::new());
    for round in 0..200 {
        image.write_blocks(&disk, choose_skewed_blocks(&mut random, 200)).await;
        disk.flush().await.unwrap();
        sleep_seconds(30).await;
        if round >= 100 && round % 10 == 0 {
            ratios.push(get_space_ratio(&host.check_disks().await));
        }
    }
    assert!(ratios.iter().sum::<f64>() / ratios.len() as f64 <= 1.3, "ratios={ratios:?}");
    sleep_seconds(120).await;
    assert!(get_space_ratio(&host.check_disks().await) <= 1.25);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn compacts_a_sleeping_disk_with_two_collectors_at_once() {
    let cluster = Cluster::default();
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    let mut image = host.create_filled_disk("disk", 0).await;
    image = host.update_disk("disk", &image, (0..BLOCK_COUNT).map(spread_block)).await;
    let mut random = SmallRng::seed_from_u64(2);
    for _ in 0..10 {
        image = host.update_disk("disk", &image, choose_skewed_blocks(&mut random, 2000)).await;
    }
    assert!(get_space_ratio(&host.check_disks().await) > 2.0);
    tokio::join!(host.collect_garbage(), other.collect_garbage());
    host.collect_garbage().await;
    assert!(get_space_ratio(&host.check_disks().await) <= 1.25);
    assert_eq!(host.collect_garbage().await.moved_bytes, 0);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn lets_a_wake_preempt_compaction_of_a_sleeping_disk() {
    for prefix in ["packs/", "heads/"] {
        let cluster = Cluster::default();
        let (host, collector) = (cluster.start_host().await, cluster.start_host().await);
        let image = host.create_filled_disk("disk", 200).await;
        let image = host.update_disk("disk", &image, 0..150).await;
        let gate = collector.hold_requests(Method::Put, prefix);
        let collection = collector.run_collection(GcOptions::default());
        gate.wait_until_reached().await;
        let image = host.update_disk("disk", &image, 140..160).await;
        gate.open();
        let report = collection.await;
        assert_eq!((report.moved_bytes, report.error_count), (0, 0), "prefix={prefix}");
        host.collect_garbage().await;
        assert_eq!(host.check_disks().await.unreferenced_pack_count, 0);
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stores_rewritten_chunks_next_to_each_other() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let mut image = host.create_filled_disk("disk", 0).await;
    for chunk in 0..8 {
        image = host.update_disk("disk", &image, chunk * 16..chunk * 16 + 16).await;
    }
    let disk = host.wake_disk("disk").await;
    disk.request_rewrite((0..8).collect());
    sleep_seconds(5).await;
    let requests = host.record_requests();
    disk.read(0, 8 << 16).await.unwrap();
    assert_eq!(requests.lock().iter().filter(|(_, key)| key.starts_with("packs/")).count(), 1);
    cluster.assert_content("disk", &image).await;
}
