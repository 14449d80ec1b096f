//! Garbage that goes although something else is damaged, slow, abandoned or restarted.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::GcOptions;
use wakedisk_format::keys;
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, Fault, Method};

use crate::fixture::{BLOCK_BYTES, Cluster, DISK_SIZE, Gate, Host, Image, generate_block, parse_name, sleep_seconds};
use crate::stored_objects::{flip_stored_bit, format_packs_prefix, read_head};

/// Creates a disk with the snapshot `base`, whose oldest pack is mostly garbage.
async fn create_sparse_disk(host: &Host, name: &str) -> Image {
    let image = host.create_filled_disk(name, 64).await;
    let image = host.update_disk(name, &image, 0..48).await;
    host.create_snapshot(name, "base").await;
    image
}

async fn create_expiring_snapshot(host: &Host, name: &str) {
    let (name, snapshot_name) = (parse_name(name), parse_name("expiring"));
    host.engine.create_expiring_snapshot(&name, &snapshot_name, Some(Duration::from_secs(1))).await.unwrap();
    sleep_seconds(3).await;
}

#[tokio::test(start_paused = true)]
async fn reports_damage_that_follows_its_own_swap() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    create_expiring_snapshot(&host, "disk").await;
    host.create_fork("fork", "disk", "expiring").await;
    flip_stored_bit(&cluster.store, &cluster.store.list_keys("pins/")[0], 12);
    let errors = host.run_collection(GcOptions::default()).await.errors;
    assert!(errors.iter().any(|error| error.starts_with("disk disk: ")), "errors={errors:?}");
}

#[tokio::test(start_paused = true)]
async fn compacts_a_pack_with_a_damaged_history() {
    for has_snapshot in [false, true] {
        let cluster = Cluster::with_cache(16 << 20);
        let host = cluster.start_host().await;
        let mut image = host.create_filled_disk("disk", 512).await;
        let disk = host.wake_disk("disk").await;
        for chunk in 0..32 {
            disk.read(chunk * 7 % 32 * 16 * BLOCK_BYTES, 4096).await.unwrap();
        }
        image.write_blocks(&disk, 512..700).await;
        host.sleep_disk("disk").await;
        let image = host.update_disk("disk", &image, 512..696).await;
        if has_snapshot {
            host.create_snapshot("disk", "base").await;
        }
        let history = read_head(&cluster, "disk").manifest.history.unwrap();
        let key = keys::format_pack_key(history.pack);
        flip_stored_bit(&cluster.store, &key, history.offset as usize + 11);
        cluster.start_host().await.collect_garbage().await;
        assert!(cluster.store.get_object(&key).is_none(), "has_snapshot={has_snapshot}");
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn purges_a_disk_with_a_damaged_pin_of_an_abandoned_export() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 16).await;
    host.engine.begin_export(&parse_name("disk"), None).await.unwrap();
    flip_stored_bit(&cluster.store, &cluster.store.list_keys("pins/")[0], 12);
    host.delete_disk("disk").await;
    host.collect_garbage().await;
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn deletes_the_pin_of_an_abandoned_export_of_a_named_snapshot() {
    for is_awake in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_configured_host(|config| config.gc.grace_period = Duration::from_secs(60)).await;
        host.create_filled_disk("disk", 16).await;
        host.create_snapshot("disk", "base").await;
        host.create_fork("fork", "disk", "base").await;
        if is_awake {
            host.wake_disk("disk").await;
        }
        sleep_seconds(100).await;
        let fork_pins = cluster.store.list_keys("pins/");
        let export = host.engine.begin_export(&parse_name("disk"), Some(&parse_name("base"))).await.unwrap();
        for _ in 0..5 {
            sleep_seconds(40).await;
            assert_eq!(cluster.count_objects("pins/"), 2);
            host.engine.renew_export(&export.id).await.unwrap();
        }
        sleep_seconds(200).await;
        assert_eq!(cluster.store.list_keys("pins/"), fork_pins, "is_awake={is_awake}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_what_an_import_uploads_after_its_cancellation() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let import = host.engine.begin_import(&parse_name("disk"), DISK_SIZE).await.unwrap();
    host.delete_disk("disk").await;
    sleep_seconds(30).await;
    assert!(import.write_extents(&[(0, generate_block(1))]).await.is_err());
    sleep_seconds(10).await;
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn requested_pass_deletes_an_expired_snapshot_of_an_awake_disk() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_awake_disk("disk").await;
    create_expiring_snapshot(&host, "disk").await;
    host.run_collection(GcOptions { is_dry_run: true, ..GcOptions::default() }).await;
    assert_eq!(host.engine.list_snapshots(&parse_name("disk")).await.unwrap().len(), 1);
    host.collect_garbage().await;
    assert_eq!(read_head(&cluster, "disk").snapshots, []);
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_wait_for_the_compaction_of_another_disk() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.pass_interval = Duration::from_secs(3600)).await;
    host.create_filled_disk("purged", 16).await;
    let image = create_sparse_disk(&host, "sparse").await;
    let upload = host.hold_requests(Method::Put, "packs/");
    host.delete_snapshot("sparse", "base").await;
    upload.wait_until_reached().await;
    host.delete_disk("purged").await;
    sleep_seconds(10).await;
    assert_eq!(cluster.count_objects(&format_packs_prefix(&cluster, "purged")), 0);
    upload.open();
    sleep_seconds(30).await;
    assert!(host.get_metric("gc_moved_bytes") > 0.0);
    cluster.assert_content("sparse", &image).await;
}

#[tokio::test(start_paused = true)]
async fn garbage_of_an_awake_disk_does_not_wait_for_the_relocations_of_others() {
    for are_others_awake in [false, true] {
        let cluster = Cluster::default();
        let writer = cluster.start_host().await;
        let other_names = Vec::from_iter((0..4).map(|index| format!("other-{index}")));
        for name in &other_names {
            create_sparse_disk(&writer, name).await;
        }
        writer.engine.shut_down().await.unwrap();
        let (host, upload) = (cluster.start_collecting_host().await, Gate::default());
        let prefixes = Vec::from_iter(other_names.iter().map(|name| format_packs_prefix(&cluster, name)));
        let gate = upload.clone();
        // Only a relocation reads the oldest pack of each disk.
        let held_keys = Vec::from_iter(prefixes.iter().map(|prefix| cluster.store.list_keys(prefix).remove(0)));
        host.connection.set_interceptor(move |request| {
            held_keys.iter().any(|key| key == request.key).then(|| gate.hold_request())
        });
        for name in other_names.iter().filter(|_| are_others_awake) {
            host.wake_disk(name).await;
        }
        upload.wait_until_reached().await;
        sleep_seconds(20).await;

        let mut image = create_sparse_disk(&host, "disk").await;
        let (disk, prefix) = (host.wake_disk("disk").await, format_packs_prefix(&cluster, "disk"));
        let (sparse_key, mut pack_counts) = (cluster.store.list_keys(&prefix).remove(0), Vec::new());
        for _ in 0..4 {
            image.write_blocks(&disk, 100..104).await;
            disk.flush().await.unwrap();
            sleep_seconds(60).await;
            pack_counts.push(cluster.count_objects(&prefix));
        }
        assert!(pack_counts[3] <= pack_counts[0], "are_others_awake={are_others_awake} pack_counts={pack_counts:?}");
        upload.open();
        sleep_seconds(120).await;
        assert!(cluster.store.get_object(&sparse_key).is_none());
        image.assert_equal(&disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pass_continues_a_purge_whose_host_stopped_after_the_transfer() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let image = host.create_filled_disk("parent", 16).await;
    host.create_snapshot("parent", "base").await;
    host.create_fork("fork", "parent", "base").await;
    host.update_disk("parent", &image, 0..16).await;
    let unused_key = cluster.store.list_keys("packs/").pop().unwrap();
    sleep_seconds(100).await;

    let stopped_host = cluster.start_collecting_host().await;
    let listing = stopped_host.hold_requests(Method::List, "packs/");
    let pass = host.hold_requests(Method::List, "heads/");
    stopped_host.delete_disk("parent").await;
    listing.wait_until_reached().await;
    stopped_host.process.crash();
    assert!(read_head(&cluster, "parent").successor.is_some());
    pass.open();
    sleep_seconds(200).await;
    assert!(cluster.store.get_object(&unused_key).is_none());
    cluster.assert_content("fork", &image).await;
}

fn refuse_deletes(host: &Host, prefix: String, error: StoreError) {
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Delete && request.key.starts_with(&prefix)).then(|| Fault::Refuse(error.clone()))
    });
}

/// Rejects each bulk delete that has a key under `locked_prefix`.
struct LockingBackend {
    connection: Arc<Connection>,
    locked_prefix: Arc<Mutex<Option<String>>>,
}

#[async_trait]
impl Backend for LockingBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.connection.get(key, range).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.connection.put(key, body, condition).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.connection.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        if self.locked_prefix.lock().as_ref().is_some_and(|prefix| keys.iter().any(|key| key.starts_with(prefix))) {
            return Err(StoreError::Rejected("AccessDenied".to_owned()));
        }
        self.connection.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_deletes_of_one_awake_disk_keep_no_garbage_of_another() {
    let cluster = Cluster::default();
    let locked_prefix = Arc::new(Mutex::new(None));
    let wrap_connection = |connection| -> Arc<dyn Backend> {
        Arc::new(LockingBackend { connection, locked_prefix: locked_prefix.clone() })
    };
    let host = cluster.start_host_with_backend(wrap_connection, |_| {}).await;
    let disks = [host.create_awake_disk("locked").await, host.create_awake_disk("other").await];
    let prefixes = ["locked", "other"].map(|name| format_packs_prefix(&cluster, name));
    *locked_prefix.lock() = Some(prefixes[0].clone());
    for disk in [0, 0, 0, 0, 1, 1, 1, 1, 1, 1].map(|index| &disks[index]) {
        Image::default().write_blocks(disk, 0..4).await;
        disk.flush().await.unwrap();
        sleep_seconds(60).await;
    }
    let count_packs = || prefixes.each_ref().map(|prefix| cluster.count_objects(prefix));
    assert!(count_packs()[0] >= 4 && count_packs()[1] <= 2, "pack_counts={:?}", count_packs());
    *locked_prefix.lock() = None;
    sleep_seconds(60).await;
    assert!(count_packs()[0] <= 2, "pack_counts={:?}", count_packs());
}

#[tokio::test(start_paused = true)]
async fn skips_a_disk_whose_deletes_keep_failing_unless_the_store_is_down_or_throttles() {
    let (cluster, error) = (Cluster::default(), StoreError::Unavailable("InternalError".to_owned()));
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    host.delete_disk("disk").await;
    refuse_deletes(&host, "packs/".to_owned(), error);
    let report = tokio::time::timeout(Duration::from_secs(60), host.run_collection(GcOptions::default())).await;
    let errors = report.unwrap().errors;
    assert!(errors.len() == 1 && errors[0].contains("InternalError"), "errors={errors:?}");

    refuse_deletes(&host, "packs/".to_owned(), StoreError::Throttled);
    let collection = host.run_collection(GcOptions::default());
    sleep_seconds(120).await;
    host.cut_off_store();
    sleep_seconds(120).await;
    host.connection.clear_interceptor();
    assert_eq!(collection.await.errors, [""; 0]);
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn log_that_cannot_be_recovered_has_no_share_of_the_passes() {
    let cluster = Cluster::default();
    let lost_host = cluster.start_host().await;
    let names = Vec::from_iter((0..16).map(|index| format!("disk-{index}")));
    for name in &names {
        lost_host.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
        create_expiring_snapshot(&lost_host, name).await;
    }
    lost_host.process.crash();
    let key = cluster.store.list_keys("logs/").into_iter().find(|key| key.ends_with("/descriptor")).unwrap();
    flip_stored_bit(&cluster.store, &key, 12);
    let _host = cluster.start_collecting_host().await;
    sleep_seconds(200).await;
    assert!(names.iter().all(|name| read_head(&cluster, name).snapshots.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn host_without_gc_has_no_share_of_the_passes() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.is_enabled = false).await;
    let names = Vec::from_iter((0..16).map(|index| format!("disk-{index}")));
    for name in &names {
        host.create_filled_disk(name, 1).await;
        host.delete_disk(name).await;
    }
    let _collector = cluster.start_collecting_host().await;
    sleep_seconds(200).await;
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn requested_pass_does_not_wait_for_a_stalled_checkpoint() {
    for has_expired_snapshot in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        host.create_filled_disk("purged", 1).await;
        host.delete_disk("purged").await;
        let disk = host.create_awake_disk("disk").await;
        if has_expired_snapshot {
            create_expiring_snapshot(&host, "disk").await;
        }
        let upload = host.hold_requests(Method::Put, "packs/");
        Image::default().write_blocks(&disk, [0]).await;
        disk.flush().await.unwrap();
        upload.wait_until_reached().await;
        let report = tokio::time::timeout(Duration::from_secs(60), host.run_collection(GcOptions::default())).await;
        assert_eq!(report.unwrap().error_count, u64::from(has_expired_snapshot));
        assert_eq!(host.get_metric("gc_errors"), 0.0);
        cluster.assert_no_data();
    }
}
