//! The GETs of sequential reads and of fsck on a disk that scattered overwrites have fragmented.

use wakedisk_sim::Method;

use crate::fixture::{Cluster, Host, Image};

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
