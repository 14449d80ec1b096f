//! A cache is used only in the history of the bucket that it was filled from.

use std::sync::Arc;

use wakedisk_cache::MemoryStorage;
use wakedisk_test_support::MemoryStore;

use crate::fixture::{Cluster, Image, sleep_seconds};

fn create_cluster(store: MemoryStore, cache_storage: Option<Arc<MemoryStorage>>, first_host_index: u64) -> Cluster {
    Cluster { store, cache_storage, host_count: first_host_index.into(), ..Cluster::with_cache(64 << 20) }
}

/// Starts a host, reads the disk and shuts down. Returns the bytes that the host had restored.
async fn restart_and_verify(cluster: &Cluster, expected: &Image) -> f64 {
    let host = cluster.start_host().await;
    sleep_seconds(1).await;
    let restored_bytes = host.get_metric("cache_bytes");
    expected.assert_equal(&*host.wake_disk("disk").await).await;
    host.engine.shut_down().await.unwrap();
    restored_bytes
}

#[tokio::test(start_paused = true)]
async fn restores_the_cache_after_each_shutdown() {
    let cluster = create_cluster(MemoryStore::new(), Some(Arc::default()), 0);
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 1024).await;
    host.engine.shut_down().await.unwrap();
    for _ in 0..2 {
        assert!(restart_and_verify(&cluster, &image).await >= f64::from(4 << 20));
    }
}

#[tokio::test(start_paused = true)]
async fn restores_the_cache_after_each_crash_unless_an_earlier_release_can_write_to_the_bucket() {
    for is_finalized in [true, false] {
        let cluster = create_cluster(MemoryStore::new(), Some(Arc::default()), 0);
        let mut host = cluster.start_configured_host(|config| config.is_new_bucket_finalized = is_finalized).await;
        let image = host.create_filled_disk("disk", 1024).await;
        for _ in 0..2 {
            sleep_seconds(2).await;
            host.process.crash();
            host = cluster.start_host().await;
            sleep_seconds(1).await;
            assert_eq!(host.get_metric("cache_bytes") >= f64::from(4 << 20), is_finalized);
        }
        image.assert_equal(&*host.wake_disk("disk").await).await;
        assert_eq!(host.get_metric("cache_misses") == 0.0, is_finalized);
    }
}

#[tokio::test(start_paused = true)]
async fn discards_the_cache_on_a_diverged_copy_of_the_bucket() {
    let original = create_cluster(MemoryStore::new(), Some(Arc::default()), 0);
    let creator = original.start_host().await;
    let base = creator.create_filled_disk("disk", 1).await;
    creator.engine.shut_down().await.unwrap();
    let copy_without_log = original.store.copy();
    let host = original.start_host().await;
    let copy_with_log = original.store.copy();
    host.update_disk("disk", &base, 0..1024).await;
    host.engine.shut_down().await.unwrap();

    // With the random seed of `host`, the copy repeats its pack ids, as hosts of earlier releases always do.
    for (store, host_index) in [(copy_without_log, 1), (copy_with_log, 10)] {
        let copy = create_cluster(store, None, host_index);
        let expected = copy.start_host().await.update_disk("disk", &base, 0..1024).await;
        assert_eq!(copy.store.list_keys("packs/") == original.store.list_keys("packs/"), host_index == 1);
        let copy = create_cluster(copy.store.copy(), original.cache_storage.clone(), 20);
        let host = copy.start_host().await;
        sleep_seconds(1).await;
        let restored_bytes = host.get_metric("cache_bytes");
        expected.assert_equal(&*host.wake_disk("disk").await).await;
        assert_eq!(restored_bytes, 0.0);
        // The next copy gets the same header.
        host.process.crash();
    }
}

#[tokio::test(start_paused = true)]
async fn running_host_reads_nothing_from_before_a_restore_of_the_bucket() {
    let cluster = create_cluster(MemoryStore::new(), None, 0);
    let host = cluster.start_host().await;
    let base = host.create_filled_disk("disk", 1).await;
    let backup = cluster.store.copy();
    host.update_disk("disk", &base, 0..16).await;
    cluster.store.exchange_objects(&backup);
    sleep_seconds(30).await;
    let expected = cluster.start_host().await.update_disk("disk", &base, 0..16).await;
    expected.assert_equal(&*host.wake_disk("disk").await).await;
}
