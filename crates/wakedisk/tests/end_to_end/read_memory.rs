//! Neither the compression ratio of stored data nor its layout may take a reader beyond its memory bound.

use std::sync::Arc;

use az::StrictAs;
use bytes::Bytes;
use futures::{StreamExt, stream};
use wakedisk_api::GcRequest;
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice};
use wakedisk_dev_cluster::Host;
use wakedisk_nbd::Client;
use wakedisk_workload::{Compressibility, Payload};

use crate::fixture::*;
use crate::memory_cap::run_with_memory_cap;

const MIB: usize = 1 << 20;
const MEMORY_CAP: u64 = 300 << 20;

fn generate_blocks(block_count: usize, compression_ratio: f64) -> Bytes {
    let compressibility = Compressibility::from_ratio(compression_ratio);
    Payload { disk_id: 0, write_number: 0, compressibility }.generate(0, block_count)
}

async fn create_writer(fixture: &Fixture) -> Client {
    fixture.get_host(0).client().create_disk("disk", DISK_SIZE).await.unwrap();
    Client::connect(&fixture.wake_disk("disk", 0, false).await.uri).await.unwrap()
}

async fn move_to_small_host(fixture: &Fixture) -> ([Arc<Host>; 1], Client) {
    let host = fixture.cluster.add_host(&["--memory-limit=64M"]).await.unwrap();
    ([host], Client::connect(&fixture.wake_disk("disk", 1, true).await.uri).await.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readahead_of_very_compressible_data_stays_under_the_cap() {
    const SIZE: u64 = 384 << 20;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (writer, data) = (create_writer(&fixture).await, Bytes::from(generate_blocks(2048, 128.0).repeat(4)));
    // Half of each pack is trimmed, so compaction moves the other halves to one pack, which a single GET could fetch.
    for offset in (0..SIZE).step_by(8 * MIB).flat_map(|offset| [offset, SIZE + offset]) {
        writer.write(offset, data.slice(..8 * MIB)).await.unwrap();
    }
    writer.trim(SIZE, SIZE).await.unwrap();
    writer.flush().await.unwrap();
    writer.disconnect().await;
    let first_host = fixture.get_host(0);
    first_host.client().sleep_disk("disk").await.unwrap();
    first_host.client().collect_garbage(GcRequest::default(), drop).await.unwrap();
    let (hosts, client) = move_to_small_host(&fixture).await;

    let reads = stream::iter((0..SIZE).step_by(data.len())).for_each(async |offset| {
        assert!(client.read(offset, data.len()).await.unwrap() == data, "offset={offset}");
    });
    run_with_memory_cap(&hosts, MEMORY_CAP, reads).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gaps_between_the_frames_of_a_read_stay_under_the_cap() {
    const SIZE: usize = 32 * MIB;
    const STRIDE_BLOCKS: usize = 64;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let writer = create_writer(&fixture).await;
    let data = generate_blocks(STRIDE_BLOCKS, 1.0);
    // Each pass writes one more block of a stride's first chunk, and all its other chunks, which become the gaps.
    for block in 0..16 {
        let offsets = stream::iter((0..SIZE as u64).step_by(data.len()));
        let write_stride = async |offset| {
            for blocks in [block..block + 1, 16..STRIDE_BLOCKS] {
                let part = data.slice(blocks.start * BLOCK_SIZE..blocks.end * BLOCK_SIZE);
                writer.write(offset + blocks.start.strict_as::<u64>() * BLOCK_BYTES, part).await.unwrap();
            }
        };
        offsets.for_each_concurrent(8, write_stride).await;
        fixture.get_host(0).client().create_snapshot("disk", &format!("pass-{block}")).await.unwrap();
    }
    let (hosts, client) = move_to_small_host(&fixture).await;

    let content = run_with_memory_cap(&hosts, MEMORY_CAP, client.read(0, SIZE)).await.unwrap();
    assert!(content.chunks(data.len()).all(|stride| stride == data));
}
