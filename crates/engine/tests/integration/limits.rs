//! The limits that `docs/guarantees.md` states.

use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_engine::WakeMode;

use crate::fixture::{BLOCK_BYTES, Cluster, Image, generate_block, parse_name};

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
