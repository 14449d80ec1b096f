//! The limits that `docs/guarantees.md` states.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::Disk;
use wakedisk_test_support::Method;

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, parse_name};

#[tokio::test(start_paused = true)]
async fn unflushed_extents_have_no_limit_and_stay_within_the_memory_limit() {
    const MEMORY_LIMIT: u64 = 1 << 20;
    const TRIM_COUNT: u64 = 100_000;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = MEMORY_LIMIT).await;
    let (disk, mut image) = (create_large_disk(&host, "disk").await, Image::default());
    image.write_blocks(&disk, (0..2 * TRIM_COUNT).step_by(9999)).await;
    disk.flush().await.unwrap();
    // A trimmed range is an extent without data.
    for index in 0..TRIM_COUNT {
        image.trim_blocks(&disk, 2 * index..2 * index + 1).await;
        assert!(index % 1000 != 0 || disk.get_status().dirty_bytes < MEMORY_LIMIT, "index={index}");
    }
    disk.flush().await.unwrap();
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_below_its_share_writes_and_flushes_while_bulk_writers_wait_for_memory() {
    const MEMORY_LIMIT: u64 = 32 << 20;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = MEMORY_LIMIT).await;
    let [small_disk, bulk_disks @ ..] =
        &join_all(["small", "first", "second", "third"].map(|name| create_large_disk(&host, name))).await[..]
    else {
        unreachable!("there are four disks")
    };
    let gate = host.hold_requests(Method::Put, "packs/");
    let mut bulk_writes = std::pin::pin!(join_all(bulk_disks.iter().map(async |disk| {
        for index in 0..256 {
            disk.write(index << 16, vec![1; 1 << 16].into()).await.unwrap();
            tokio::task::yield_now().await;
        }
    })));
    assert!(timeout(Duration::from_secs(1), &mut bulk_writes).await.is_err(), "the bulk writes did not wait");
    let get_metric = |name| host.engine.get_metrics().iter().find(|metric| metric.name == name).unwrap().value;
    assert_eq!(get_metric("memory_waiting_writes"), 3.0);
    for disk in bulk_disks {
        let dirty_bytes = disk.get_status().dirty_bytes;
        assert!(dirty_bytes.abs_diff(MEMORY_LIMIT * 2 / 9) <= 1 << 17, "dirty_bytes={dirty_bytes}");
    }

    // A sixteenth of the limit is less than a third of what each bulk writer holds.
    let mut image = Image::default();
    for first_block in (0..MEMORY_LIMIT / 16 / BLOCK_BYTES).step_by(64) {
        image.write_blocks(small_disk, first_block..first_block + 64).await;
        small_disk.flush().await.unwrap();
        assert_eq!(get_metric("memory_delayed_writes"), 3.0, "the write of block {first_block} waited");
    }
    gate.open();
    timeout(Duration::from_secs(60), bulk_writes).await.expect("the bulk writes did not resume");
    assert_eq!(get_metric("memory_waiting_writes"), 0.0);
    host.process.crash();
    cluster.assert_content("small", &image).await;
}

const BLOCK_STRIDE: u64 = 16384;

async fn create_large_disk(host: &Host, name: &str) -> std::sync::Arc<Disk> {
    host.engine.create_disk(&parse_name(name), 1 << 40).await.unwrap();
    host.wake_disk(name).await
}

/// Trims block `2 * index` for each of `indices`.
async fn trim_alternate_blocks(disk: &Disk, indices: std::ops::Range<u64>) {
    for index in indices {
        disk.write_zeroes(2 * index * BLOCK_BYTES, BLOCK_BYTES).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn unflushed_extents_of_all_disks_share_the_memory_limit_even_behind_stalled_uploads() {
    const MEMORY_LIMIT: u64 = 4 << 20;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = MEMORY_LIMIT).await;
    let disks = join_all(["first", "second", "third"].map(|name| create_large_disk(&host, name))).await;
    let gate = host.hold_requests(Method::Put, "packs/");
    Image::default().write_blocks(&disks[0], 0..256).await;
    gate.wait_until_reached().await;
    let mut trims = std::pin::pin!(join_all(disks.iter().map(|disk| trim_alternate_blocks(disk, 0..40_000))));
    assert!(timeout(Duration::from_secs(5), &mut trims).await.is_err(), "the trims did not wait");
    assert!(disks.iter().map(|disk| disk.get_status().dirty_bytes).sum::<u64>() <= MEMORY_LIMIT);
    gate.open();
    timeout(Duration::from_secs(60), trims).await.expect("the trims waited for a flush");
}

#[tokio::test(start_paused = true)]
async fn flushed_extents_start_a_checkpoint_and_make_writes_wait_for_it() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = 1 << 20).await;
    let disk = create_large_disk(&host, "disk").await;
    let gate = host.hold_requests(Method::Put, "heads/");
    let mut trims = std::pin::pin!(async {
        for round in 0..20 {
            trim_alternate_blocks(&disk, round * 1000..(round + 1) * 1000).await;
            disk.flush().await.unwrap();
        }
    });
    assert!(timeout(Duration::from_secs(5), &mut trims).await.is_err(), "the trims did not wait");
    let status = disk.get_status();
    assert!((512 << 10..1 << 20).contains(&status.dirty_bytes), "{status:?}");
    assert!(status.stall_reason.unwrap().contains("memory"));
    gate.open();
    timeout(Duration::from_secs(15), trims).await.expect("the trims waited for checkpoint_interval");
}

#[tokio::test(start_paused = true)]
async fn divides_the_pages_of_one_checkpoint_among_packs() {
    const PACK_SIZE: u64 = 8 << 10;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.pack_size = PACK_SIZE).await;
    let (disk, mut image) = (create_large_disk(&host, "disk").await, Image::default());
    image.write_blocks(&disk, (0..1000).map(|index| index * BLOCK_STRIDE)).await;
    host.sleep_disk("disk").await;
    for key in cluster.store.list_keys("packs/") {
        let size = cluster.store.get_object(&key).unwrap().len() as u64;
        assert!(size <= 4 * PACK_SIZE, "{key} has {size} bytes");
    }
    host.collect_garbage().await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn block_status_of_a_fragmented_range_comes_in_bounded_replies() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let disk = create_large_disk(&host, "disk").await;
    let blocks = BLOCK_STRIDE - 3000..BLOCK_STRIDE + 3000;
    disk.write(blocks.start * BLOCK_BYTES, vec![1; 6000 * BLOCK_SIZE].into()).await.unwrap();
    host.sleep_disk("disk").await;
    let disk = host.wake_disk("disk").await;
    trim_alternate_blocks(&disk, blocks.start / 2..blocks.end / 2).await;
    let mut block = blocks.start;
    while block < blocks.end {
        let extents = disk.get_extents(block * BLOCK_BYTES, (blocks.end - block) * BLOCK_BYTES).await.unwrap();
        assert!((1..=4096).contains(&extents.len()), "{} extents", extents.len());
        for extent in extents {
            assert_eq!((extent.length, extent.is_allocated), (BLOCK_BYTES, block % 2 == 1), "block={block}");
            block += 1;
        }
    }
}
