//! Whether a burst of writes goes into its flush's record or into packs.

use std::time::Duration;

use wakedisk_block::BlockDevice;

use crate::fixture::{BLOCK_BYTES, Cluster, Image, sleep_seconds};

const PACK_BLOCK_COUNT: u64 = 200;
const INLINE_BLOCK_COUNT: u64 = 3 * PACK_BLOCK_COUNT;

/// Writes `block_count` blocks over a trimmed range, waits for `pause`, and flushes. Checks the content after a crash,
/// and returns the number of packs before it.
async fn count_packs_of_flush(block_count: u64, pause: Duration) -> usize {
    let cluster = Cluster::default();
    let host = cluster
        .start_configured_host(|config| {
            config.pack_size = PACK_BLOCK_COUNT * BLOCK_BYTES;
            config.inline_limit = INLINE_BLOCK_COUNT * BLOCK_BYTES;
        })
        .await;
    sleep_seconds(1).await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, [0, 300, 999]).await;
    disk.flush().await.unwrap();
    image.trim_blocks(&disk, 0..1000).await;
    image.write_blocks(&disk, 1..=block_count).await;
    tokio::time::sleep(pause).await;
    disk.flush().await.unwrap();
    host.process.crash();
    let pack_count = cluster.count_objects("packs/");
    cluster.assert_content("disk", &image).await;
    pack_count
}

#[tokio::test(start_paused = true)]
async fn burst_up_to_the_inline_limit_needs_no_pack() {
    assert_eq!(count_packs_of_flush(INLINE_BLOCK_COUNT, Duration::ZERO).await, 0);
}

#[tokio::test(start_paused = true)]
async fn larger_burst_is_divided_into_packs_and_then_streams() {
    assert_eq!(count_packs_of_flush(INLINE_BLOCK_COUNT + 1, Duration::ZERO).await, 3);
    assert_eq!(count_packs_of_flush(INLINE_BLOCK_COUNT + 1 + PACK_BLOCK_COUNT, Duration::ZERO).await, 4);
}

#[tokio::test(start_paused = true)]
async fn full_packs_are_uploaded_if_no_flush_follows() {
    assert_eq!(count_packs_of_flush(2 * PACK_BLOCK_COUNT, Duration::from_millis(250)).await, 2);
    assert_eq!(count_packs_of_flush(PACK_BLOCK_COUNT - 1, Duration::from_millis(250)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_do_not_fill_a_pack_wait_for_the_next_one() {
    assert_eq!(count_packs_of_flush(INLINE_BLOCK_COUNT + PACK_BLOCK_COUNT, Duration::ZERO).await, 4);
}
