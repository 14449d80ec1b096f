//! Listings in which a key is corrupted in transit.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{GcOptions, WakeMode};
use wakedisk_format::{DiskId, FORMAT_1_FINAL_TOMBSTONE_SIZE, keys};
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, Zones};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::{ANY_REQUEST, lose_requests};
use crate::stored_objects::read_head;

/// Replaces the character at a distance from the end of a key, or omits the key as the S3 backend does with an invalid one.
type Corruption = Option<(usize, &'static str)>;

/// Keeps the key, and changes the size to that of a final tombstone.
const SIZE_CORRUPTION: Corruption = Some((0, ""));

/// Corrupts the last key of the non-empty listings under `prefix` that have one of `corrupted_indices`.
struct ListingCorrupter {
    connection: Arc<Connection>,
    prefix: String,
    corrupted_indices: Range<usize>,
    corruption: Corruption,
    listing_count: AtomicUsize,
}

#[async_trait]
impl Backend for ListingCorrupter {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.connection.get(key, range).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.connection.put(key, body, condition).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        let mut page = self.connection.list(prefix, start_after, limit).await?;
        if prefix.starts_with(&self.prefix)
            && (prefix == keys::HEADS_PREFIX) == (self.prefix == keys::HEADS_PREFIX)
            && !page.objects.is_empty()
            && self.corrupted_indices.contains(&self.listing_count.fetch_add(1, Relaxed))
        {
            let mut object = page.objects.pop().unwrap();
            page.objects.extend(self.corruption.map(|(distance, replacement)| {
                if Some((distance, replacement)) == SIZE_CORRUPTION {
                    object.size = FORMAT_1_FINAL_TOMBSTONE_SIZE;
                    return object;
                }
                let index = object.key.len() - 1 - distance;
                let replacement = if object.key[index..=index] == *replacement { "0" } else { replacement };
                object.key.replace_range(index..=index, replacement);
                object
            }));
        }
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

async fn start_corrupted_host(
    cluster: &Cluster,
    prefix: String,
    indices: Range<usize>,
    corruption: Corruption,
) -> Host {
    let wrap_connection = |connection| -> Arc<dyn Backend> {
        Arc::new(ListingCorrupter {
            connection,
            prefix,
            corrupted_indices: indices,
            corruption,
            listing_count: 0.into(),
        })
    };
    cluster.start_host_with_backend(wrap_connection, |config| config.gc.is_enabled = false).await
}

/// A digit gives the key of an absent object, and `w` a malformed key. In a pin, distance 40 is in the snapshot's id.
fn list_corruptions() -> Vec<(Range<usize>, Corruption)> {
    let replacements = [(0, "5"), (0, "w"), (40, "5"), (40, "w")].map(Some);
    let repeated =
        replacements.into_iter().flat_map(|corruption| [0..1, 0..4, 0..usize::MAX].map(|range| (range, corruption)));
    repeated.chain((0..4).map(|index| (index..index + 1, None))).collect()
}

async fn collect_with_corrupted_listings(format_prefix: fn(DiskId) -> String, is_purged: bool) {
    for (indices, corruption) in list_corruptions() {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("parent", 16).await;
        host.create_snapshot("parent", "forked").await;
        host.create_fork("fork", "parent", "forked").await;
        if is_purged {
            host.delete_disk("parent").await;
        } else {
            host.update_disk("parent", &image, 0..16).await;
            host.delete_snapshot("parent", "forked").await;
        }
        let (prefix, is_permanent) = (format_prefix(read_head(&cluster, "parent").id), indices.end == usize::MAX);
        let collector = start_corrupted_host(&cluster, prefix, indices, corruption).await;
        let errors = collector.run_collection(GcOptions::default()).await.errors;
        assert!(is_permanent || errors.is_empty(), "corruption={corruption:?} errors={errors:?}");
        host.collect_garbage().await;
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_pins_keeps_the_fork_of_a_purged_disk() {
    collect_with_corrupted_listings(keys::format_disk_pins_prefix, true).await;
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_pins_keeps_the_fork_of_a_deleted_snapshot() {
    collect_with_corrupted_listings(keys::format_disk_pins_prefix, false).await;
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_packs_keeps_a_fork() {
    collect_with_corrupted_listings(keys::format_packs_prefix, true).await;
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_incarnations_hides_no_disk() {
    for (indices, corruption) in [(0..1, Some((0, "5"))), (0..4, Some((0, "w"))), (0..1, None), (1..2, None)] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let host = cluster.start_host().await;
        host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
        host.engine.soft_delete_disk(&name).await.unwrap();
        let image = host.create_filled_disk("disk", 1).await;
        let host = start_corrupted_host(&cluster, "heads/disk/".to_owned(), indices, corruption).await;
        image.assert_equal(&*host.wake_disk("disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_packs_causes_no_shortcut_over_their_disk() {
    for listing_index in 0..12 {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("base", 16).await;
        for (name, parent) in [("second", "base"), ("third", "second"), ("live", "third")] {
            host.create_snapshot(parent, "forked").await;
            host.create_fork(name, parent, "forked").await;
            host.delete_disk(parent).await;
            if name == "second" {
                host.update_disk(name, &image, 16..32).await;
            }
        }
        // A collector does not move the inherited data of an awake disk.
        host.wake_disk("live").await;
        let prefix = keys::format_packs_prefix(read_head(&cluster, "second").id);
        let collector = start_corrupted_host(&cluster, prefix.clone(), listing_index..listing_index + 1, None).await;
        collector.collect_garbage().await;
        assert_eq!(cluster.count_objects(&prefix), 1);
        assert_eq!(read_head(&cluster, "third").shortcut, None, "listing_index={listing_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_heads_keeps_the_flushes_in_an_abandoned_log() {
    // Distance 9 is the last character of the disk's name.
    let replacements = [(0, "w"), (9, "w")].map(Some).into_iter();
    let repeated = replacements.flat_map(|corruption| [0..1, 0..4, 0..usize::MAX].map(|range| (range, corruption)));
    for (indices, corruption) in repeated.chain([(0..1, None), (1..2, None), (0..4, SIZE_CORRUPTION)]) {
        // A finalized bucket has an index of the log's disks.
        let (cluster, mut image) = (crate::rules::script::create_unfinalized_cluster(), Image::default());
        let holder = cluster.start_configured_host(|config| config.log_stores = Zones::list_addresses()).await;
        let (_purged, disk) = (holder.create_awake_disk("first").await, holder.create_awake_disk("second").await);
        sleep_seconds(5).await;
        image.write_blocks(&disk, 0..1).await;
        disk.flush().await.unwrap();
        holder.process.crash();
        let host = start_corrupted_host(&cluster, keys::HEADS_PREFIX.to_owned(), indices.clone(), corruption).await;
        host.zone_connections.0.iter().for_each(|zone| zone.set_interceptor(lose_requests(ANY_REQUEST)));
        sleep_seconds(20).await;
        let result = host.engine.accept_checkpoint(&parse_name("first"), true).await;
        assert_eq!(result.is_ok(), indices.end != usize::MAX, "indices={indices:?} result={result:?}");
        host.process.crash();
        let peer = cluster.start_host().await;
        image.assert_equal(&peer.engine.wake_disk(disk.name(), WakeMode::Force).await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_heads_hides_no_disk_from_list_or_fsck() {
    let corruptions = [Some((0, "w")), Some((0, "5")), Some((9, "w")), None, SIZE_CORRUPTION];
    for (index, corruption) in corruptions.into_iter().flat_map(|corruption| [(0, corruption), (1, corruption)]) {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let start_reader = || start_corrupted_host(&cluster, keys::HEADS_PREFIX.into(), index..index + 1, corruption);
        for name in ["first", "second"] {
            host.create_filled_disk(name, 1).await;
        }
        let page = start_reader().await.engine.catalog.list_disks(None, 10).await.unwrap();
        assert_eq!((page.disks.len(), page.damaged_names.len()), (2, 0), "index={index} corruption={corruption:?}");
        assert_eq!(start_reader().await.check_disks().await.problems, [""; 0], "corruption={corruption:?}");
        host.engine.soft_delete_disk(&parse_name("second")).await.unwrap();
        let page = start_reader().await.engine.catalog.list_deleted_disks(None).await.unwrap();
        assert_eq!((page.disks.len(), page.damaged_names.len()), (1, 0), "index={index} corruption={corruption:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn newest_incarnation_is_found_although_every_listing_omits_it() {
    for deleted_count in 0..3 {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let host = cluster.start_host().await;
        for _ in 0..deleted_count {
            host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
            host.engine.soft_delete_disk(&name).await.unwrap();
        }
        let image = host.create_filled_disk("disk", 1).await;
        let host = start_corrupted_host(&cluster, "heads/disk/".to_owned(), 0..usize::MAX, None).await;
        image.assert_equal(&*host.wake_disk("disk").await).await;
        host.engine.sleep_disk(&name).await.unwrap();
        host.engine.soft_delete_disk(&name).await.unwrap();
        host.engine.undelete_disk(&name, None, &name).await.unwrap();
        image.assert_equal(&*host.wake_disk("disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_of_a_lane_causes_no_problem_in_fsck() {
    let (cluster, mut image) = (Cluster::default(), Image::default());
    let host = cluster.start_host().await;
    let disk = host.create_awake_disk("disk").await;
    image.write_blocks(&disk, 0..1).await;
    disk.flush().await.unwrap();
    let log_id = read_head(&cluster, "disk").holder.unwrap().log_id;
    let checker = start_corrupted_host(&cluster, keys::format_log_prefix(log_id), 0..usize::MAX, Some((1, "1"))).await;
    assert_eq!(checker.check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn corrupted_entry_of_an_index_hides_no_disk() {
    // Those of the checksum, of the incarnation and of the name.
    for distance in [0, 9, 18] {
        let cluster = Cluster::default();
        cluster.start_host().await.create_filled_disk("disk", 1).await;
        let host = start_corrupted_host(&cluster, "live/".to_owned(), 0..3, Some((distance, "1"))).await;
        let page = host.engine.catalog.list_disks(None, 10).await.unwrap();
        assert_eq!((page.disks.len(), page.damaged_names.len()), (1, 0), "distance={distance}");
    }
}
