//! Takeovers of logs that decompress to several times the memory of the hosts that read them.

use bytes::Bytes;
use futures::future::join_all;
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice};

use crate::fixture::*;
use crate::memory_cap::run_with_memory_cap;

const MEMORY_CAP: u64 = 512 << 20;
const FLUSH_COUNT: u8 = 200;
/// With one more block, this is the largest flush that always goes into its record.
const REGION_SIZE: usize = (4 << 20) - BLOCK_SIZE;

fn get_marker_offset(generation: u8) -> u64 {
    (1 << 30) + u64::from(generation) * BLOCK_BYTES
}

async fn connect_client(fixture: &Fixture, name: &str, host_index: usize) -> wakedisk_nbd::Client {
    wakedisk_nbd::Client::connect(&fixture.wake_disk(name, host_index, true).await.uri).await.unwrap()
}

/// Leaves 800 MiB of compressible records in the log of the host. Each has one block that no later one overwrites.
async fn fill_log(fixture: &Fixture, host_index: usize) {
    let (host, name) = (fixture.get_host(host_index), format!("disk-{host_index}"));
    host.client().create_disk(&name, DISK_SIZE).await.unwrap();
    let client = connect_client(fixture, &name, host_index).await;
    for generation in 1..=FLUSH_COUNT {
        client.write(0, vec![generation; REGION_SIZE].into()).await.unwrap();
        client.write_fua(get_marker_offset(generation), vec![generation; BLOCK_SIZE].into()).await.unwrap();
    }
    assert_eq!(read_metric(host.client(), "checkpoints_total").await, 0.0);
    host.destroy().unwrap();
}

async fn take_over_and_verify(fixture: &Fixture, holder_index: usize, recoverer_index: usize) {
    let client = connect_client(fixture, &format!("disk-{holder_index}"), recoverer_index).await;
    assert!(client.read(0, REGION_SIZE).await.unwrap() == vec![FLUSH_COUNT; REGION_SIZE]);
    let expected: Bytes = (1..=FLUSH_COUNT).flat_map(|generation| [generation; BLOCK_SIZE]).collect();
    assert!(client.read(get_marker_offset(1), expected.len()).await.unwrap() == expected);
}

/// Has one of `survivor_count` hosts recover `holder_count` logs at once. Returns the shares that its peers repacked.
async fn recover_compressible_logs(holder_count: usize, survivor_count: usize) -> f64 {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    for _ in 0..holder_count {
        fixture
            .cluster
            .add_host(&["--checkpoint-interval=10m", "--log-size-target=100G", "--failure-timeout=10m"])
            .await
            .unwrap();
    }
    join_all((0..holder_count).map(|index| fill_log(&fixture, index))).await;
    let mut survivors = Vec::new();
    for _ in 0..survivor_count {
        survivors.push(fixture.cluster.add_host(&["--memory-limit=64M", "--log-size-target=1M"]).await.unwrap());
    }
    let takeovers = join_all((0..holder_count).map(|index| take_over_and_verify(&fixture, index, holder_count)));
    run_with_memory_cap(&survivors, MEMORY_CAP, takeovers).await;
    join_all(survivors.iter().map(|host| read_metric(host.client(), "repacked_shares_total"))).await.iter().sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_recoveries_stay_under_a_memory_cap() {
    recover_compressible_logs(2, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peer_repacks_shares_under_a_memory_cap() {
    assert!(recover_compressible_logs(1, 2).await > 0.0);
}
