//! A purge erases a disk's data from every host's cache, and leaves what its forks use.

use std::sync::Arc;

use wakedisk_cache::{Area, CacheStorage, MemoryStorage, Position};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image, sleep_seconds};

const CAPACITY: u64 = 64 << 20;
const BLOCK_COUNT: u64 = 512;

async fn start_caching_host(cluster: &mut Cluster) -> (Host, Arc<MemoryStorage>) {
    let storage = cluster.cache_storage.insert(Arc::default()).clone();
    let host = cluster.start_collecting_host().await;
    cluster.cache_storage = None;
    (host, storage)
}

/// Counts those of `blocks` whose first 64 bytes the storage has, as they are or inside a compressed frame.
fn count_stored_blocks(storage: &MemoryStorage, image: &Image, blocks: std::ops::Range<u64>) -> usize {
    let mut remaining =
        std::collections::HashSet::<Vec<u8>>::from_iter(blocks.map(|block| image.get_block(block)[..64].to_vec()));
    let initial_count = remaining.len();
    for segment_index in 0..64 {
        let mut data = vec![0; 256 << 10];
        _ = storage.read(Position { area: Area::Data, segment_index, offset: 0 }, &mut data);
        data.windows(64).filter(|window| window[..4] != [0; 4]).for_each(|window| _ = remaining.remove(window));
    }
    initial_count - remaining.len()
}

async fn read_disk(host: &Host, name: &str, image: &Image) {
    image.assert_equal(&*host.wake_disk(name).await).await;
    host.sleep_disk(name).await;
    sleep_seconds(1).await;
}

#[tokio::test(start_paused = true)]
async fn purge_erases_a_disk_on_every_host_within_two_minutes() {
    let mut cluster = Cluster::with_cache(CAPACITY);
    let hosts = [start_caching_host(&mut cluster).await, start_caching_host(&mut cluster).await];
    let purged = hosts[0].0.create_filled_disk("purged", BLOCK_COUNT).await;
    let kept = hosts[0].0.create_filled_disk("kept", BLOCK_COUNT).await;
    for (host, storage) in &hosts {
        read_disk(host, "purged", &purged).await;
        read_disk(host, "kept", &kept).await;
        assert_eq!(count_stored_blocks(storage, &purged, 0..BLOCK_COUNT), 512);
    }
    cluster.start_collecting_host().await.delete_disk("purged").await;
    sleep_seconds(120).await;
    for (host, storage) in &hosts {
        assert_eq!([&purged, &kept].map(|image| count_stored_blocks(storage, image, 0..BLOCK_COUNT)), [0, 512]);
        assert_eq!(host.get_metric("cache_corruptions"), 0.0);
    }
    sleep_seconds(3700).await;
    assert_eq!(cluster.count_objects("gc/purged/"), 0);
}

#[tokio::test(start_paused = true)]
async fn erasure_lists_no_packs_of_a_disk_without_forks() {
    let mut cluster = Cluster::with_cache(CAPACITY);
    let (host, storage) = start_caching_host(&mut cluster).await;
    let image = host.create_filled_disk("disk", BLOCK_COUNT).await;
    read_disk(&host, "disk", &image).await;
    host.delete_disk("disk").await;
    sleep_seconds(20).await;
    assert_eq!((cluster.count_objects("packs/"), count_stored_blocks(&storage, &image, 0..BLOCK_COUNT)), (0, 512));
    let requests = host.record_requests();
    sleep_seconds(100).await;
    assert_eq!(count_stored_blocks(&storage, &image, 0..BLOCK_COUNT), 0);
    assert_eq!(requests.lock().iter().find(|(_, key)| key.starts_with("packs/")), None);
}

#[tokio::test(start_paused = true)]
async fn purge_frees_the_decoded_pages_of_only_that_disk() {
    let cluster = Cluster::with_cache(CAPACITY);
    let host = cluster.start_collecting_host().await;
    read_disk(&host, "kept", &host.create_filled_disk("kept", BLOCK_COUNT).await).await;
    sleep_seconds(120).await;
    let expected_size = host.get_metric("page_cache_bytes");
    read_disk(&host, "purged", &host.create_filled_disk("purged", BLOCK_COUNT).await).await;
    assert!(0.0 < expected_size && expected_size < host.get_metric("page_cache_bytes"));
    host.delete_disk("purged").await;
    sleep_seconds(120).await;
    assert_eq!(host.get_metric("page_cache_bytes"), expected_size);
}

#[tokio::test(start_paused = true)]
async fn forks_keep_what_they_share_of_a_purged_parent_until_their_own_purge() {
    for fork_names in [&["fork"][..], &["fork", "sibling"]] {
        let mut cluster = Cluster::with_cache(CAPACITY);
        let (host, storage) = start_caching_host(&mut cluster).await;
        let shared = host.create_filled_disk("parent", BLOCK_COUNT).await;
        host.create_snapshot("parent", "v1").await;
        for name in fork_names {
            host.create_fork(name, "parent", "v1").await;
        }
        let later = host.update_disk("parent", &shared, 0..BLOCK_COUNT).await;
        read_disk(&host, "parent", &later).await;
        read_disk(&host, "fork", &shared).await;
        let count_blocks = || [&shared, &later].map(|image| count_stored_blocks(&storage, image, 0..BLOCK_COUNT));
        assert_eq!(count_blocks(), [512, 512]);
        host.delete_disk("parent").await;
        sleep_seconds(180).await;
        let [shared_count, later_count] = count_blocks();
        // A successor's compaction moves the data that shares a pack with the parent's old index.
        assert!(shared_count >= [256, 512][fork_names.len() - 1] && later_count == 0, "{shared_count} {later_count}");
        read_disk(&host, "fork", &shared).await;
        for name in fork_names {
            host.delete_disk(name).await;
        }
        sleep_seconds(180).await;
        assert_eq!(count_blocks(), [0, 0], "fork_names={fork_names:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn audit_erases_what_a_crash_and_a_lost_notice_have_left() {
    let mut cluster = Cluster::with_cache(CAPACITY);
    let (host, storage) = start_caching_host(&mut cluster).await;
    let image = host.create_filled_disk("disk", BLOCK_COUNT).await;
    read_disk(&host, "disk", &image).await;
    host.delete_disk("disk").await;
    sleep_seconds(10).await;
    host.process.crash();
    assert_eq!((cluster.count_objects("gc/purged/"), count_stored_blocks(&storage, &image, 0..BLOCK_COUNT)), (0, 512));
    cluster.cache_storage = Some(storage.clone());
    let _successor = cluster.start_collecting_host().await;
    sleep_seconds(300).await;
    assert_eq!(count_stored_blocks(&storage, &image, 0..BLOCK_COUNT), 0);
}

#[tokio::test(start_paused = true)]
async fn idle_host_sends_75_listings_an_hour_for_erasures() {
    let cluster = Cluster::with_cache(CAPACITY);
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", BLOCK_COUNT).await;
    sleep_seconds(30).await;
    let requests = host.record_requests();
    sleep_seconds(3600).await;
    let mut requests = requests.lock().clone();
    requests.retain(|(_, key)| key.starts_with("gc/purged/") || key.starts_with("packs/"));
    assert!(requests.iter().all(|(method, _)| *method == Method::List), "{requests:?}");
    assert!((70..=75).contains(&requests.len()), "request_count={}", requests.len());
}
