//! Dividing the takeover of a log among hosts.

use std::sync::atomic::AtomicU64;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::{PackPosition, keys};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

/// Crashes a host whose log has about 3 MB of overlapping writes and trims. Returns the content of its disks.
async fn crash_busy_host(cluster: &Cluster) -> Vec<(String, Image)> {
    let host = cluster.start_host().await;
    let fill_disk = async |index: u64| {
        let (name, mut image, mut random) = (format!("disk-{index}"), Image::default(), SmallRng::seed_from_u64(index));
        let disk = host.create_awake_disk(&name).await;
        for _ in 0..100 {
            let (written, trimmed) = (random.random_range(0..60), random.random_range(0..60));
            image.write_blocks(&disk, written..written + 5).await;
            image.trim_blocks(&disk, trimmed..trimmed + 2).await;
            disk.flush().await.unwrap();
        }
        (name, image)
    };
    let disks = join_all((0..3).map(fill_disk)).await;
    assert_eq!(cluster.count_objects("packs/"), 0);
    host.process.crash();
    disks
}

async fn start_hosts(cluster: &Cluster, count: usize) -> Vec<Host> {
    join_all((0..count).map(|_| cluster.start_configured_host(|config| config.log_size_target = 8 << 20))).await
}

async fn take_over(host: &Host, disks: &[(String, Image)]) {
    for (name, image) in disks {
        image.assert_equal(&host.engine.wake_disk(&parse_name(name), WakeMode::Force).await.unwrap()).await;
    }
}

/// Excludes the packs of a compaction, which the recoverer may run on a disk that it woke.
fn count_recovery_uploads(requests: &[(Method, String)]) -> usize {
    let is_recovery_upload = |(method, key): &&(Method, String)| {
        let sequence = keys::parse_pack_key(key).map(|pack| pack.position.sequence);
        *method == Method::Put && sequence >= Some(PackPosition::FIRST_RECOVERY_SEQUENCE)
    };
    requests.iter().filter(is_recovery_upload).count()
}

#[tokio::test(start_paused = true)]
async fn peers_copy_all_data_of_a_large_log() {
    let cluster = Cluster::default();
    let disks = crash_busy_host(&cluster).await;
    let (recoverer, peers) = (start_hosts(&cluster, 1).await.remove(0), start_hosts(&cluster, 6).await);
    let requests = recoverer.record_requests();
    take_over(&recoverer, &disks).await;
    assert!(peers.iter().all(|peer| peer.get_metric("repacked_shares") >= 1.0));
    assert_eq!(count_recovery_uploads(&requests.lock()), disks.len(), "expected only the delta pages");

    for (name, image) in &disks {
        recoverer.sleep_disk(name).await;
        sleep_seconds(120).await;
        cluster.assert_content(name, image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recoverer_repacks_the_shares_of_crashed_and_stalled_peers() {
    let cluster = Cluster::default();
    let disks = crash_busy_host(&cluster).await;
    let hosts = start_hosts(&cluster, 4).await;
    hosts[1].process.crash();
    hosts[2].cut_off_store();
    take_over(&hosts[0], &disks).await;
    assert_eq!(hosts.iter().map(|host| host.get_metric("repacked_shares")).collect::<Vec<_>>(), [0.0, 0.0, 0.0, 2.0]);
    assert_eq!(hosts[0].check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn ignores_a_share_that_a_peer_repacked_in_another_store() {
    let original = Cluster::default();
    let disks = crash_busy_host(&original).await;
    let peers = start_hosts(&original, 3).await;
    let (store, registry) = (original.store.copy(), original.registry.clone());
    let copy = Cluster { store, registry, host_count: AtomicU64::new(100), ..Cluster::default() };
    let recoverer = start_hosts(&copy, 1).await.remove(0);
    take_over(&recoverer, &disks).await;
    assert!(peers.iter().all(|peer| peer.get_metric("repacked_shares") >= 1.0));
    assert_eq!(recoverer.check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn change_sets_that_exceed_a_share_are_streamed_in_order() {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    let (disk, mut image) = (holder.create_awake_disk("disk").await, Image::default());
    let mut random = SmallRng::seed_from_u64(0);
    for generation in 0..120 {
        let written = random.random_range(0..300);
        image.write_blocks(&disk, written..written + 10).await;
        // Only the share with this record is too large: 1,000 ranges take 16 KB, and `memory_limit` allows 4 KiB.
        for block in (0..if generation == 90 { 2000 } else { 0 }).step_by(2) {
            image.trim_blocks(&disk, block..block + 1).await;
        }
        disk.flush().await.unwrap();
    }
    assert_eq!(cluster.count_objects("packs/"), 0);
    holder.process.crash();

    let start_host =
        |_| cluster.start_configured_host(|config| (config.log_size_target, config.memory_limit) = (8 << 20, 1 << 20));
    let hosts = join_all((0..7).map(start_host)).await;
    let requests = hosts[0].record_requests();
    take_over(&hosts[0], &[("disk".to_owned(), image)]).await;
    assert!(hosts.iter().map(|host| host.get_metric("repacked_shares")).sum::<f64>() >= 4.0);
    assert!(count_recovery_uploads(&requests.lock()) > 1, "expected packs of streamed records besides the delta page");
    assert_eq!(hosts[0].check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn refuses_a_malformed_request() {
    let result = Cluster::default().start_host().await.engine.repack_share(b"not a share").await;
    assert!(matches!(result, Err(EngineError::InvalidArgument(message)) if message.contains("repack request")));
}
