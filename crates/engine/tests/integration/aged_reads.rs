//! The GETs of sequential reads and of fsck on a disk that scattered overwrites have fragmented.

use wakedisk_test_support::Method;

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, parse_name, sleep_seconds};

const BLOCK_COUNT: u64 = 40_960;
const ROUND_COUNT: u64 = 40;

/// Creates a sleeping disk of 160 MiB. Each round overwrites one block in every 2 MiB, and ends with a snapshot.
async fn create_aged_disk(cluster: &Cluster) -> Image {
    let host =
        cluster.start_configured_host(|config| (config.gc.is_enabled, config.pack_size) = (false, 16 << 20)).await;
    let mut image = host.create_filled_disk("disk", BLOCK_COUNT).await;
    for round in 0..ROUND_COUNT {
        image = host.update_disk("disk", &image, (round * 12..BLOCK_COUNT).step_by(512)).await;
        host.create_snapshot("disk", &format!("round-{round}")).await;
    }
    image
}

async fn count_pack_reads(host: &Host, operation: impl Future<Output = ()>) -> u64 {
    let requests = host.record_requests();
    operation.await;
    requests.lock().iter().filter(|(method, key)| *method == Method::Get && key.starts_with("packs/")).count() as u64
}

#[tokio::test(start_paused = true)]
async fn readahead_and_fsck_read_scattered_overwrites_by_pack() {
    // The scan overflows this cache, which must keep the small fragments until they are read.
    let cluster = Cluster::with_cache(80 << 20);
    let image = create_aged_disk(&cluster).await;
    let host = cluster.start_host().await;
    host.connection.set_latency(100..101);
    let disk = host.wake_disk("disk").await;
    // A GET for each pack and each of the 40 regions would be 1,600.
    let get_count = count_pack_reads(&host, image.assert_equal(&disk)).await;
    assert!(get_count <= 400, "get_count={get_count}");

    let check_disk = async { assert_eq!(host.check_disks().await.problems, [""; 0]) };
    let get_count = count_pack_reads(&host, check_disk).await;
    assert!(get_count <= 7 * ROUND_COUNT, "get_count={get_count}");
}

const WINDOW_BLOCK_COUNT: u64 = 1 << 18;
const WINDOW_COUNT: u64 = 4;
const SCATTERED_PACK_COUNT: u64 = 96;

/// Creates a sleeping disk whose packs each have one block in every window, with a snapshot after every
/// `snapshot_interval` packs. Returns the content of the snapshots, and then that of the disk.
async fn create_scattered_disk(cluster: &Cluster, snapshot_interval: u64) -> Vec<Image> {
    let (host, mut images) = (cluster.start_host().await, vec![Image::default()]);
    host.engine.create_disk(&parse_name("disk"), WINDOW_COUNT * WINDOW_BLOCK_COUNT * BLOCK_BYTES).await.unwrap();
    for index in 0..SCATTERED_PACK_COUNT {
        let blocks = (0..WINDOW_COUNT).map(|window| window * WINDOW_BLOCK_COUNT + index * 2);
        let image = host.update_disk("disk", &images.pop().unwrap(), blocks).await;
        if (index + 1) % snapshot_interval == 0 {
            host.create_snapshot("disk", &format!("snapshot-{}", images.len())).await;
            images.push(image.clone());
        }
        images.push(image);
    }
    images
}

/// Starts a host that compacts nothing for its space.
async fn start_defragmenting_host(cluster: &Cluster) -> Host {
    cluster.start_configured_host(|config| config.gc.min_compaction_bytes = 1 << 30).await
}

#[tokio::test(start_paused = true)]
async fn sorts_scattered_packs_once_and_within_each_snapshot() {
    for (is_awake, snapshot_interval) in [(false, u64::MAX), (true, u64::MAX), (false, 32), (true, 32)] {
        let cluster = Cluster::default();
        let images = create_scattered_disk(&cluster, snapshot_interval).await;
        let (image, snapshots) = images.split_last().unwrap();
        let host = start_defragmenting_host(&cluster).await;
        if is_awake {
            host.wake_disk("disk").await;
        }
        sleep_seconds(120).await;
        let disk = host.wake_disk("disk").await;
        // A GET for each of the original packs and each window would be 384.
        let get_count = count_pack_reads(&host, image.assert_equal(&disk)).await;
        assert!(get_count <= 24, "get_count={get_count} is_awake={is_awake} snapshot_interval={snapshot_interval}");
        host.sleep_disk("disk").await;
        assert_eq!(host.collect_garbage().await.moved_bytes, 0);
        let report = host.check_disks().await;
        assert!(report.stored_bytes < SCATTERED_PACK_COUNT * WINDOW_COUNT * BLOCK_BYTES * 3 / 5, "report={report:?}");
        for (index, image) in snapshots.iter().enumerate() {
            let name = format!("snapshot-{index}");
            host.create_fork(&name, "disk", &name).await;
            cluster.assert_content(&name, image).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leaves_scattered_packs_that_snapshots_separate_or_a_fork_shares() {
    for (snapshot_interval, has_fork) in [(8, false), (SCATTERED_PACK_COUNT, true)] {
        let cluster = Cluster::default();
        create_scattered_disk(&cluster, snapshot_interval).await;
        let host = start_defragmenting_host(&cluster).await;
        if has_fork {
            host.create_fork("fork", "disk", "snapshot-0").await;
        }
        assert_eq!(host.collect_garbage().await.moved_bytes, 0, "has_fork={has_fork}");
    }
}
