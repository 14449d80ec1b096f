//! Requests within the documented limits must not take a holder beyond its memory bound.

use std::sync::Arc;

use az::{StrictAs, WrappingAs};
use bytes::Bytes;
use futures::{StreamExt, stream};
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice};
use wakedisk_dev_cluster::Host;
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};
use wakedisk_nbd::Client;

use crate::fixture::*;
use crate::memory_cap::run_with_memory_cap;

const MIB: u64 = 1 << 20;
const MEMORY_CAP: u64 = 400 * MIB;

/// Puts `disk` to sleep on host 0, and connects to it on a new host with a small budget.
async fn move_to_small_host(fixture: &Fixture) -> ([Arc<Host>; 1], Client) {
    let host = fixture.cluster.add_host(&["--memory-limit=64M", "--checkpoint-interval=1s"]).await.unwrap();
    ([host], Client::connect(&fixture.wake_disk("disk", 1, true).await.uri).await.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn block_status_during_an_outage_stays_under_the_cap() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    write_and_flush(&fixture.create_guest("disk", 0).await, 0, 1).await;
    let control = fixture.get_store_control();
    let fault = Fault::new(FaultKind::InternalError).with_request_kind(RequestKind::Get).with_key_containing("packs/");
    control.add_fault(&fault).await.unwrap();
    let (hosts, client) = move_to_small_host(&fixture).await;

    let requests = futures::future::join_all((0..1000).map(|_| client.get_extents(0, 512 * MIB)));
    let end_outage = async {
        // The connection delivers these after the block status requests.
        for _ in 0..20 {
            client.write_fua(1024 * MIB, Bytes::from(vec![1; BLOCK_SIZE])).await.unwrap();
        }
        control.clear_faults().await.unwrap();
    };
    let (replies, ()) = run_with_memory_cap(&hosts, MEMORY_CAP, async { tokio::join!(requests, end_outage) }).await;
    for reply in replies {
        let extents: Vec<_> = reply.unwrap().iter().map(|extent| (extent.length, extent.is_allocated)).collect();
        assert_eq!(extents, [(BLOCK_BYTES, true), (512 * MIB - BLOCK_BYTES, false)]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn compaction_of_sparse_packs_stays_under_the_cap() {
    const SIZE: u64 = 1024 * MIB;
    const STRIDE: u64 = 512 << 10;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let guest = fixture.create_guest("disk", 0).await;
    for first_block in (0..SIZE / BLOCK_BYTES).step_by(4096) {
        write_blocks(&guest, first_block, 4096).await;
    }
    guest.session.flush().await.unwrap();
    let (hosts, client) = move_to_small_host(&fixture).await;
    let expected = client.read(STRIDE, BLOCK_SIZE).await.unwrap();

    let scenario = async {
        for offset in (0..SIZE).step_by(STRIDE.strict_as::<usize>()) {
            client.trim(offset + BLOCK_BYTES, STRIDE - BLOCK_BYTES).await.unwrap();
        }
        client.flush().await.unwrap();
        let is_compacted = async || read_metric(hosts[0].client(), "gc_deleted_bytes_total").await > (SIZE / 4) as f64;
        wait_until("compaction", is_compacted).await;
    };
    run_with_memory_cap(&hosts, MEMORY_CAP, scenario).await;
    assert_eq!(client.read(STRIDE, BLOCK_SIZE).await.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_of_fragmented_chunks_stay_under_the_cap() {
    const SIZE: u64 = 64 * MIB;
    const READ_SIZE: usize = 4 << 20;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let first_host = fixture.get_host(0);
    first_host.client().create_disk("disk", DISK_SIZE).await.unwrap();
    let writer = Client::connect(&fixture.wake_disk("disk", 0, false).await.uri).await.unwrap();
    // Each block of a chunk ends up as the only live one of its frame, so a read decompresses 8.5 times its length.
    for block_offset in 0..16 {
        let data = Bytes::from(vec![block_offset.strict_as::<u8>() + 1; (16 - block_offset) * BLOCK_SIZE]);
        let offsets = stream::iter((block_offset as u64 * BLOCK_BYTES..SIZE).step_by(16 * BLOCK_SIZE));
        offsets.for_each_concurrent(64, async |offset| writer.write(offset, data.clone()).await.unwrap()).await;
        first_host.client().create_snapshot("disk", &format!("pass-{block_offset}")).await.unwrap();
    }
    let (hosts, client) = move_to_small_host(&fixture).await;

    let reads = stream::iter((0..SIZE).step_by(READ_SIZE)).for_each_concurrent(None, async |offset| {
        for (index, block) in client.read(offset, READ_SIZE).await.unwrap().chunks(BLOCK_SIZE).enumerate() {
            assert!(block == [index.wrapping_as::<u8>() % 16 + 1; BLOCK_SIZE], "offset={offset} index={index}");
        }
    });
    run_with_memory_cap(&hosts, MEMORY_CAP, reads).await;
}
