//! The limits that `docs/guarantees.md` states.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_engine::{Disk, WakeMode};
use wakedisk_sim::Method;

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, generate_block, parse_name};

const MAX_UNFLUSHED_EXTENT_COUNT: u64 = 4 << 20;

#[tokio::test(start_paused = true)]
async fn writes_fail_at_the_extent_limit_until_a_flush_and_none_is_lost() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.engine.create_disk(&name, 2 * MAX_UNFLUSHED_EXTENT_COUNT * BLOCK_BYTES).await.unwrap();
    let last_block = 2 * (MAX_UNFLUSHED_EXTENT_COUNT - 1);
    let mut image = host.update_disk("disk", &Image::default(), [0, 1, last_block, last_block + 1]).await;

    // A trimmed range is an extent without data.
    let disk = host.wake_disk("disk").await;
    for index in 0..MAX_UNFLUSHED_EXTENT_COUNT {
        image.trim_blocks(&disk, 2 * index..2 * index + 1).await;
    }
    assert!(!disk.try_write(BLOCK_BYTES, &generate_block(1)));
    for result in [
        disk.write(BLOCK_BYTES, generate_block(1)).await,
        disk.write(BLOCK_BYTES, generate_block(1).slice(..BLOCK_SIZE / 2)).await,
        disk.write_zeroes(BLOCK_BYTES, BLOCK_BYTES).await,
    ] {
        let is_explained = matches!(&result, Err(BlockError::LimitExceeded(message)) if message.contains("flush"));
        assert!(is_explained, "{result:?}");
    }
    image.assert_equal(&disk).await;

    disk.flush().await.unwrap();
    image.write_blocks(&disk, [2]).await;
    disk.flush().await.unwrap();
    host.process.crash();
    image.assert_equal(&cluster.start_host().await.engine.wake_disk(&name, WakeMode::Force).await.unwrap()).await;
}

const LEAF_BLOCK_COUNT: u64 = 16384;

async fn create_large_disk(host: &Host, name: &str) -> std::sync::Arc<Disk> {
    host.engine.create_disk(&parse_name(name), 1 << 40).await.unwrap();
    host.wake_disk(name).await
}

/// Trims block `2 * index` for each of `indices`. Returns the number of trims before the first refusal.
async fn trim_alternate_blocks(disk: &Disk, indices: std::ops::Range<u64>) -> u64 {
    for index in indices.clone() {
        if let Err(error) = disk.write_zeroes(2 * index * BLOCK_BYTES, BLOCK_BYTES).await {
            assert!(
                matches!(&error, BlockError::LimitExceeded(message) if message.contains("memory-limit")),
                "{error}"
            );
            return index - indices.start;
        }
    }
    indices.end - indices.start
}

#[tokio::test(start_paused = true)]
async fn unflushed_extents_of_all_disks_share_the_memory_limit_even_behind_stalled_uploads() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = 16 << 20).await;
    let (first, second) = (create_large_disk(&host, "first").await, create_large_disk(&host, "second").await);
    let gate = host.hold_requests(Method::Put, "packs/");
    assert_eq!(trim_alternate_blocks(&first, 0..200_000).await, 200_000);
    Image::default().write_blocks(&first, 0..256).await;
    gate.wait_until_reached().await;
    // At 40 bytes each, two thirds of the limit hold 279,620 extents, and two thirds of the rest 93,206.
    assert!((70_000..90_000).contains(&trim_alternate_blocks(&first, 200_000..400_000).await));
    assert!((85_000..100_000).contains(&trim_alternate_blocks(&second, 0..200_000).await));

    gate.open();
    first.flush().await.unwrap();
    assert_eq!(trim_alternate_blocks(&second, 200_000..300_000).await, 100_000);
}

#[tokio::test(start_paused = true)]
async fn flushed_extents_start_a_checkpoint_and_make_writes_wait_for_it() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = 1 << 20).await;
    let disk = create_large_disk(&host, "disk").await;
    let gate = host.hold_requests(Method::Put, "heads/");
    let mut trims = std::pin::pin!(async {
        for round in 0..20 {
            assert_eq!(trim_alternate_blocks(&disk, round * 1000..(round + 1) * 1000).await, 1000);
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
async fn divides_the_leaves_of_one_checkpoint_among_packs() {
    const PACK_SIZE: u64 = 8 << 10;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.pack_size = PACK_SIZE).await;
    let (disk, mut image) = (create_large_disk(&host, "disk").await, Image::default());
    image.write_blocks(&disk, (0..1000).map(|leaf_index| leaf_index * LEAF_BLOCK_COUNT)).await;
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
    let blocks = LEAF_BLOCK_COUNT - 3000..LEAF_BLOCK_COUNT + 3000;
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
