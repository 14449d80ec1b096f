//! The compaction of snapshots that are being forked, and the transfer of a tombstone's packs to its fork.

use wakedisk_engine::GcOptions;
use wakedisk_format::{Pin, decode_object, encode_object};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image};

/// Creates `parent` with the snapshot `base`, whose oldest pack is mostly garbage.
async fn create_sparse_parent() -> (Cluster, Host, Image) {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 64).await;
    let image = host.update_disk("parent", &image, 0..48).await;
    host.create_snapshot("parent", "base").await;
    (cluster, host, image)
}

#[tokio::test(start_paused = true)]
async fn fork_uses_the_manifest_of_a_compaction_that_precedes_its_pin() {
    let (cluster, host, image) = create_sparse_parent().await;
    let forking_host = cluster.start_host().await;
    let pin = forking_host.hold_requests(Method::Put, "pins/");
    tokio::join!(forking_host.create_fork("fork", "parent", "base"), async {
        pin.wait_until_reached().await;
        assert!(host.collect_garbage().await.moved_bytes > 0);
        pin.open();
    });
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_previous_manifest_of_a_snapshot_that_is_forked_during_its_compaction() {
    let (cluster, host, image) = create_sparse_parent().await;
    let collector = cluster.start_host().await;
    let swap = collector.hold_requests(Method::Put, "heads/");
    let collection = collector.run_collection(GcOptions::default());
    swap.wait_until_reached().await;
    host.create_fork("fork", "parent", "base").await;
    swap.open();
    assert!(collection.await.moved_bytes > 0);
    cluster.assert_content("fork", &image).await;

    // A run of the compacted snapshot stays in the disk, and in a newer snapshot that is compacted in turn.
    let updated = host.update_disk("parent", &image, 64..256).await;
    let updated = host.update_disk("parent", &updated, 64..240).await;
    host.create_snapshot("parent", "newer").await;
    assert!(host.collect_garbage().await.moved_bytes > 0);
    cluster.assert_content("fork", &image).await;

    host.delete_disk("fork").await;
    assert!(host.collect_garbage().await.deleted_bytes > 64 * 2048);
    cluster.assert_content("parent", &updated).await;
}

#[tokio::test(start_paused = true)]
async fn only_fork_of_a_live_parent_deletes_none_of_its_packs() {
    let (cluster, host, image) = create_sparse_parent().await;
    host.create_fork("fork", "parent", "base").await;
    host.delete_snapshot("parent", "base").await;
    host.update_disk("fork", &image, 0..48).await;
    host.collect_garbage().await;
    cluster.assert_content("parent", &image).await;
}

#[tokio::test(start_paused = true)]
async fn collector_of_a_deleted_fork_does_not_inherit_the_packs_of_its_sibling() {
    let (cluster, host, image) = create_sparse_parent().await;
    host.create_fork("deleted", "parent", "base").await;
    host.create_fork("sibling", "parent", "base").await;
    host.delete_disk("parent").await;
    host.delete_disk("deleted").await;
    let collector = cluster.start_host().await;
    let parent_read = collector.hold_requests(Method::Get, "heads/parent/");
    let collection = collector.run_collection(GcOptions::default());
    parent_read.wait_until_reached().await;
    crate::fixture::sleep_seconds(1).await;
    host.collect_garbage().await;
    parent_read.open();
    assert_eq!(collection.await.errors, [""; 0]);
    cluster.assert_content("sibling", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_pin_of_a_tombstone_without_packs_whose_successor_reads_an_ancestor() {
    let (cluster, host, image) = create_sparse_parent().await;
    host.create_fork("empty", "parent", "base").await;
    host.create_snapshot("empty", "base").await;
    host.create_fork("descendant", "empty", "base").await;
    for name in ["empty", "parent"] {
        host.delete_disk(name).await;
        for _ in 0..2 {
            host.collect_garbage().await;
        }
        cluster.assert_content("descendant", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pin_of_format_1_keeps_its_whole_snapshot() {
    let (cluster, host, image) = create_sparse_parent().await;
    host.create_fork("fork", "parent", "base").await;
    let (key, parent_packs) = (cluster.store.list_keys("pins/").remove(0), cluster.store.list_keys("packs/"));
    let Ok(Pin::Fork(fork_key)) = decode_object(&key, &cluster.store.get_object(&key).unwrap()) else {
        panic!("key={key}")
    };
    cluster.store.set_object(&key, Some(encode_object(&key, &Pin::Format1Fork(fork_key))));
    host.update_disk("fork", &image, 0..64).await;
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    assert!(parent_packs.iter().all(|key| cluster.store.get_object(key).is_some()));
}
