//! Disks whose snapshots do not fit in their heads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use wakedisk_engine::{EngineError, GcOptions};
use wakedisk_format::{Head, SnapshotDirectory, decode_object, keys};
use wakedisk_store::Method;

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

async fn start_host(cluster: &Cluster) -> Host {
    cluster.start_configured_host(|config| config.index.page_snapshot_count = 4).await
}

async fn list_snapshot_names(host: &Host) -> Vec<String> {
    let snapshots = host.engine.list_snapshots(&parse_name("disk")).await.unwrap();
    snapshots.iter().map(|snapshot| snapshot.name.to_string()).collect()
}

/// Creates the awake disk `disk` with the snapshots `s0`, `s1` and so on, and returns their contents.
async fn create_history(host: &Host, snapshot_count: u64) -> Vec<Image> {
    let (disk, mut image, mut images) = (host.create_awake_disk("disk").await, Image::default(), Vec::new());
    for index in 0..snapshot_count {
        image.write_blocks(&disk, [0, index + 1]).await;
        host.create_snapshot("disk", &format!("s{index}")).await;
        images.push(image.clone());
    }
    images
}

#[tokio::test(start_paused = true)]
async fn forks_restores_deletes_and_collects_paged_snapshots() {
    let cluster = Cluster::default();
    let (host, name) = (start_host(&cluster).await, parse_name("disk"));
    let images = create_history(&host, 30).await;
    start_host(&cluster).await.create_fork("fork", "disk", "s6").await;
    for index in [3, 6] {
        host.delete_snapshot("disk", &format!("s{index}")).await;
    }
    host.sleep_disk("disk").await;

    let other = start_host(&cluster).await;
    other.delete_snapshot("disk", "s17").await;
    assert!(matches!(
        other.engine.create_snapshot(&name, &parse_name("s12")).await,
        Err(EngineError::AlreadyExists(_))
    ));
    other.collect_garbage().await;
    let kept_indexes = (0..30).filter(|index| ![3, 6, 17].contains(index));
    assert_eq!(
        list_snapshot_names(&other).await,
        Vec::from_iter(kept_indexes.clone().map(|index| format!("s{index}")))
    );
    // Six full pages and one directory, which has a base or not, depending on the order of the last swaps.
    let head = Head::decode("heads/disk/00000000", &cluster.store.get_object("heads/disk/00000000").unwrap()).unwrap();
    let key = keys::format_snapshot_object_key(head.id, head.paged_snapshots.unwrap().directory);
    let directory: SnapshotDirectory = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    assert_eq!(cluster.count_objects("snapshots/"), 7 + usize::from(directory.base.is_some()));
    assert_eq!(other.check_disks().await.snapshot_count, 27);
    for index in kept_indexes {
        other.engine.restore_snapshot(&name, &parse_name(&format!("s{index}"))).await.unwrap();
        other.collect_garbage().await;
        cluster.assert_content("disk", &images[index]).await;
    }

    other.delete_disk("disk").await;
    other.collect_garbage().await;
    cluster.assert_content("fork", &images[6]).await;
    other.delete_disk("fork").await;
    other.collect_garbage().await;
    cluster.assert_no_data();
    assert_eq!(cluster.count_objects("snapshots/"), 0);
}

#[tokio::test(start_paused = true)]
async fn keeps_pages_that_a_pending_swap_publishes() {
    let cluster = Cluster::default();
    let (host, collector) = (start_host(&cluster).await, start_host(&cluster).await);
    create_history(&host, 9).await;
    host.sleep_disk("disk").await;
    let gate = host.hold_requests(Method::Put, "heads/");
    futures::join!(host.create_snapshot("disk", "s9"), async {
        gate.wait_until_reached().await;
        assert_eq!(cluster.count_objects("snapshots/"), 4);
        collector.collect_garbage().await;
        gate.open();
    });
    assert_eq!(list_snapshot_names(&start_host(&cluster).await).await.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn reads_the_current_head_if_its_directory_was_collected() {
    let cluster = Cluster::default();
    let (host, reader) = (start_host(&cluster).await, start_host(&cluster).await);
    let images = create_history(&host, 9).await;
    let gate = reader.hold_requests(Method::Get, "snapshots/");
    futures::join!(reader.create_fork("fork", "disk", "s3"), async {
        gate.wait_until_reached().await;
        host.create_snapshot("disk", "s9").await;
        host.collect_garbage().await;
        assert_eq!(cluster.count_objects("snapshots/"), 3);
        gate.open();
    });
    cluster.assert_content("fork", &images[3]).await;
}

#[tokio::test(start_paused = true)]
async fn holder_collects_replaced_directories_and_keeps_paged_snapshots() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let images = create_history(&host, 120).await;
    sleep_seconds(30).await;
    assert_eq!(cluster.count_objects("snapshots/"), 4);
    host.create_fork("fork", "disk", "s30").await;
    cluster.assert_content("fork", &images[30]).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_no_pack_if_a_page_is_missing() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    create_history(&host, 9).await;
    host.sleep_disk("disk").await;
    for key in cluster.store.list_keys("snapshots/") {
        let (bytes, pack_count) = (cluster.store.get_object(&key), cluster.count_objects("packs/"));
        cluster.store.set_object(&key, None);
        let other = start_host(&cluster).await;
        assert!(matches!(other.engine.list_snapshots(&parse_name("disk")).await, Err(EngineError::Damaged(_))));
        assert_eq!(other.run_collection(GcOptions::default()).await.error_count, 1);
        assert_eq!(cluster.count_objects("packs/"), pack_count);
        cluster.store.set_object(&key, bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_head_small_and_exports_at_the_snapshot_limit() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    host.engine.create_disk(&name, 4096).await.unwrap();
    for index in 0..10_000 {
        host.create_snapshot("disk", &format!("s{index}")).await;
    }
    assert!(cluster.store.get_object("heads/disk/00000000").unwrap().len() < 4096);
    let error = host.engine.create_snapshot(&name, &parse_name("extra")).await.unwrap_err();
    assert!(error.to_string().contains("limit of 10000 snapshots"), "{error}");
    for snapshot_name in [None, Some(parse_name("s5000"))] {
        assert_eq!(host.engine.begin_export(&name, snapshot_name.as_ref()).await.unwrap().size, 4096);
    }
    host.delete_snapshot("disk", "s100").await;
    host.create_snapshot("disk", "extra").await;

    let other = cluster.start_host().await;
    let requests = other.record_requests();
    other.wake_disk("disk").await;
    other.create_fork("fork", "disk", "s7000").await;
    // The directory, its base and one page.
    assert_eq!(requests.lock().iter().filter(|(_, key)| key.starts_with("snapshots/")).count(), 3);
}

#[tokio::test(start_paused = true)]
async fn export_follows_an_undelete_that_overtakes_its_read() {
    let cluster = Cluster::default();
    let (host, reader, name) = (start_host(&cluster).await, start_host(&cluster).await, parse_name("disk"));
    let images = create_history(&host, 30).await;
    host.sleep_disk("disk").await;
    let export = host.engine.begin_export(&name, Some(&parse_name("s12"))).await.unwrap();
    let gate = reader.hold_requests(Method::Get, "snapshots/");
    let overtake = async {
        gate.wait_until_reached().await;
        host.engine.soft_delete_disk(&name).await.unwrap();
        host.engine.undelete_disk(&name, None, &name).await.unwrap();
        // This replaces the page of `s12`.
        for index in [11, 13] {
            host.delete_snapshot("disk", &format!("s{index}")).await;
        }
        host.collect_garbage().await;
        gate.open();
    };
    let (extents, ()) = tokio::join!(reader.engine.read_export(&export.id, 0..4096), overtake);
    assert_eq!(extents.unwrap(), [(0, images[12].get_block(0))]);
}

#[tokio::test(start_paused = true)]
async fn rewrites_a_large_directory_rarely_and_keeps_its_base() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.index.page_snapshot_count = 1).await;
    let image = host.create_filled_disk("disk", 1).await;
    let written_bytes = Arc::new(AtomicUsize::new(0));
    let counter = written_bytes.clone();
    cluster.store.set_observer(move |key, _, new| {
        counter.fetch_add(new.filter(|_| key.starts_with("snapshots/")).map_or(0, |bytes| bytes.len()), Relaxed);
    });
    for index in 0..400 {
        host.create_snapshot("disk", &format!("s{index}")).await;
    }
    // A whole directory of 200 pages has about 5,000 bytes.
    assert!(written_bytes.load(Relaxed) < 400 * 1000, "written_bytes={written_bytes:?}");
    for index in 0..20 {
        host.delete_snapshot("disk", &format!("s{index}")).await;
        host.collect_garbage().await;
        let names = list_snapshot_names(&start_host(&cluster).await).await;
        assert_eq!(names, Vec::from_iter((index + 1..400).map(|index| format!("s{index}"))));
    }
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purges_a_disk_with_a_damaged_page_or_directory() {
    for (key_index, content) in (0..3).flat_map(|index| [(index, None), (index, Some("damaged"))]) {
        let cluster = Cluster::default();
        let host = start_host(&cluster).await;
        create_history(&host, 9).await;
        host.sleep_disk("disk").await;
        host.collect_garbage().await;
        let keys = cluster.store.list_keys("snapshots/");
        cluster.store.set_object(&keys[key_index % keys.len()], content.map(Into::into));
        let other = start_host(&cluster).await;
        assert!(matches!(other.engine.list_snapshots(&parse_name("disk")).await, Err(EngineError::Damaged(_))));
        other.delete_disk("disk").await;
        other.collect_garbage().await;
        cluster.assert_no_data();
    }
}
