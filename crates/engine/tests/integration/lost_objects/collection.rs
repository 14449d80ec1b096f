//! GC while an object is lost or rolled back, and after a restore over later objects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use wakedisk_engine::{GcOptions, GcReport};
use wakedisk_format::{DiskState, Head, keys};
use wakedisk_test_support::{MemoryStore, Method};

use super::{read_head, remove_object, replace_by_fork};
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::create_format_5_cluster;

/// The prefixes of the objects that belong to disks.
const DISK_PREFIXES: [&str; 7] = ["deleted/", "heads/", "live/", "packs/", "pins/", "references/", "snapshots/"];

/// Every version that each object has had, oldest first.
type Versions = BTreeMap<String, Vec<Bytes>>;

fn record_versions(cluster: &Cluster) -> Arc<Mutex<Versions>> {
    let versions = Arc::<Mutex<Versions>>::default();
    let shared = versions.clone();
    cluster.store.set_observer(move |key, _, object| {
        if DISK_PREFIXES.iter().any(|prefix| key.starts_with(prefix)) {
            shared.lock().entry(key.to_owned()).or_default().extend(object.cloned());
        }
    });
    versions
}

/// Runs the passes that one state of the bucket can need, on a new host for which every retention has ended.
async fn run_passes(cluster: &Cluster) -> GcReport {
    let (host, mut report) = (cluster.start_host().await, GcReport::default());
    for _ in 0..3 {
        report = host.run_collection(GcOptions::default()).await;
        sleep_seconds(2).await;
    }
    host.engine.shut_down().await.unwrap();
    report
}

async fn start_host(cluster: &Cluster) -> Host {
    cluster
        .start_configured_host(|config| {
            (config.gc.is_enabled, config.gc.delete_retention) = (false, Duration::from_secs(3))
        })
        .await
}

async fn rename_disk(host: &Host, name: &str, new_name: &str) {
    host.engine.soft_delete_disk(&parse_name(name)).await.unwrap();
    host.engine.undelete_disk(&parse_name(name), None, &parse_name(new_name)).await.unwrap();
}

fn copy_cluster(cluster: &Cluster) -> Cluster {
    Cluster { store: cluster.store.copy(), host_count: 1000.into(), ..Cluster::default() }
}

fn restore_objects(cluster: &Cluster, copy: &MemoryStore) {
    copy.list_keys("").iter().for_each(|key| cluster.store.set_object(key, copy.get_object(key)));
}

/// Builds a bucket with each relation between disks, and returns the content of the live ones.
async fn create_related_disks(host: &Host) -> BTreeMap<&'static str, Image> {
    let mut images = BTreeMap::new();
    let fork_disk = async |name, parent, image: &Image, block| {
        host.create_fork(name, parent, "base").await;
        host.update_disk(name, image, [block]).await
    };
    // A live parent that has overwritten its deleted snapshot.
    let image = host.create_filled_disk("live", 8).await;
    host.create_snapshot("live", "base").await;
    images.insert("live-fork", fork_disk("live-fork", "live", &image, 9).await);
    host.delete_snapshot("live", "base").await;
    images.insert("live", host.update_disk("live", &image, 0..8).await);
    // A purged parent with two forks, of which one is undeleted.
    let image = host.create_filled_disk("shared", 8).await;
    host.create_snapshot("shared", "base").await;
    images.insert("left", fork_disk("left", "shared", &image, 9).await);
    let image = fork_disk("first-name", "shared", &image, 10).await;
    host.delete_disk("shared").await;
    rename_disk(host, "first-name", "right").await;
    images.insert("right", host.update_disk("right", &image, [11]).await);
    // A chain with a shortcut to an undeleted ancestor.
    let image = host.create_filled_disk("old-root", 8).await;
    rename_disk(host, "old-root", "root").await;
    for (parent, name) in [("root", "first"), ("first", "second"), ("second", "survivor")] {
        replace_by_fork(host, parent, name).await;
    }
    images.insert("survivor", image);
    // A reused name, whose parent is purged after the last collection.
    let image = host.create_filled_disk("first", 8).await;
    host.create_snapshot("first", "base").await;
    images.insert("heir", fork_disk("heir", "first", &image, 9).await);
    host.collect_garbage().await;
    host.delete_disk("first").await;
    images
}

/// Replaces the object at `key` by `replacement` during GC, puts it back, and verifies every disk before and after more GC.
async fn check_replacement(original: &Cluster, images: &BTreeMap<&str, Image>, key: &str, replacement: Option<&Bytes>) {
    let head = replacement.and_then(|object| Head::decode(key, object).ok());
    let is_reservation = head.as_ref().is_some_and(|head| head.state == DiskState::Creating);
    println!("key={key} is_lost={} head={:?}", replacement.is_none(), head.map(|head| (head.state, head.swap_count)));
    let (cluster, object) = (copy_cluster(original), original.store.get_object(key));
    cluster.store.set_object(key, replacement.cloned());
    run_passes(&cluster).await;
    // An object that had been deleted stays, as a leftover.
    if object.is_some() {
        cluster.store.set_object(key, object);
    }
    assert_eq!(run_passes(&cluster).await.errors, [""; 0]);
    let host = cluster.start_host().await;
    for (name, image) in images {
        image.assert_equal(&*host.wake_disk(name).await).await;
    }
    let mut problems = host.check_disks().await.problems;
    // GC cancels a restored reservation, and removes its entry.
    problems.retain(|problem| !(is_reservation && problem.contains("--repair-index")));
    assert_eq!(problems, [""; 0]);
    host.process.crash();
}

#[tokio::test(start_paused = true)]
async fn putting_back_any_lost_object_restores_every_disk() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    let images = create_related_disks(&host).await;
    host.engine.shut_down().await.unwrap();
    for key in DISK_PREFIXES.iter().flat_map(|prefix| cluster.store.list_keys(prefix)) {
        check_replacement(&cluster, &images, &key, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn putting_back_any_rolled_back_object_restores_every_disk() {
    let cluster = Cluster::default();
    let (versions, host) = (record_versions(&cluster), start_host(&cluster).await);
    let images = create_related_disks(&host).await;
    host.engine.shut_down().await.unwrap();
    let versions = std::mem::take(&mut *versions.lock());
    for (key, objects) in &versions {
        for object in objects.iter().filter(|object| cluster.store.get_object(key).as_ref() != Some(object)) {
            check_replacement(&cluster, &images, key, Some(object)).await;
        }
    }
}

async fn create_successor() -> (Cluster, Image) {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 8).await;
    replace_by_fork(&host, "parent", "fork").await;
    (cluster, image)
}

#[tokio::test(start_paused = true)]
async fn keeps_the_packs_of_a_successor_whose_only_pin_is_lost() {
    let (cluster, image) = create_successor().await;
    // A pin of release 0.5.0 has no copy.
    cluster.store.list_keys("references/").iter().for_each(|key| cluster.store.set_object(key, None));
    let [key] = cluster.store.list_keys("pins/").try_into().unwrap();
    let pin = remove_object(&cluster, &key);
    run_passes(&cluster).await;
    cluster.store.set_object(&key, pin);
    cluster.assert_content("fork", &image).await;
    run_passes(&cluster).await;
    assert_eq!(cluster.count_objects("references/"), 1);
}

#[tokio::test(start_paused = true)]
async fn reports_the_lost_pack_of_a_purged_parent_and_keeps_it_once_restored() {
    let (cluster, image) = create_successor().await;
    let [key] = cluster.store.list_keys("packs/").try_into().unwrap();
    let pack = remove_object(&cluster, &key);
    assert!(run_passes(&cluster).await.errors.iter().any(|error| error.contains(&key)));
    cluster.store.set_object(&key, pack);
    assert_eq!(run_passes(&cluster).await.errors, [""; 0]);
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_data_of_a_fork_that_the_restored_head_of_its_parent_does_not_know() {
    for is_purged in [false, true] {
        let (cluster, key) = (Cluster::default(), "heads/parent/00000000");
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("parent", 8).await;
        let outdated_head = cluster.store.get_object(key);
        host.create_snapshot("parent", "base").await;
        host.create_fork("fork", "parent", "base").await;
        let head = cluster.store.get_object(key);
        cluster.store.set_object(key, outdated_head);
        let host = cluster.start_collecting_host().await;
        let disk = host.wake_disk("parent").await;
        Image::default().write_blocks(&disk, 0..8).await;
        host.engine.resize_disk(&parse_name("parent"), 2 << 30).await.unwrap();
        sleep_seconds(100).await;
        host.sleep_disk("parent").await;
        if is_purged {
            host.delete_disk("parent").await;
        }
        let errors = run_passes(&cluster).await.errors;
        assert!(errors.iter().any(|error| error.contains("lacks the snapshot of its fork")), "errors={errors:?}");
        host.engine.shut_down().await.unwrap();
        cluster.store.set_object(key, head);
        image.assert_equal(&*cluster.start_host().await.wake_disk("fork").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn head_that_is_left_over_from_an_undelete_deletes_nothing_of_the_restored_disk() {
    for is_purged_before_restore in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("disk", 8).await;
        host.engine.shut_down().await.unwrap();
        let (copy, host) = (cluster.store.copy(), start_host(&cluster).await);
        rename_disk(&host, "disk", "other").await;
        for _ in 0..3 {
            host.update_disk("other", &image, 0..8).await;
        }
        if is_purged_before_restore {
            host.delete_disk("other").await;
        }
        host.collect_garbage().await;
        host.engine.shut_down().await.unwrap();
        restore_objects(&cluster, &copy);

        let host = cluster.start_configured_host(|config| config.gc.audit_interval = Duration::from_secs(60)).await;
        let image = host.update_disk("disk", &image, [9]).await;
        sleep_seconds(600).await;
        run_passes(&cluster).await;
        if !is_purged_before_restore {
            let problems = host.check_disks().await.problems;
            assert!(problems.iter().any(|problem| problem.contains("same disk id")), "problems={problems:?}");
            host.delete_disk("other").await;
        }
        // The packs that are left over become garbage once the disk has passed their epochs.
        for _ in 0..3 {
            host.update_disk("disk", &image, []).await;
        }
        assert_eq!(run_passes(&cluster).await.errors, [""; 0]);
        cluster.assert_content("disk", &image).await;
    }
}

/// Release 0.5.0 writes no references.
#[tokio::test(start_paused = true)]
async fn head_that_is_left_over_from_an_old_undelete_deletes_nothing_of_the_restored_disk() {
    #[derive(Debug, PartialEq)]
    enum Finalization {
        Never,
        BeforeRestore,
        AfterRestore,
    }
    for finalization in [Finalization::Never, Finalization::BeforeRestore, Finalization::AfterRestore] {
        for is_purged_before_restore in [false, true] {
            let cluster = create_format_5_cluster();
            let host = cluster.start_host().await;
            let image = host.create_filled_disk("disk", 8).await;
            host.engine.shut_down().await.unwrap();
            let (copy, host) = (cluster.store.copy(), cluster.start_host().await);
            let format = copy.get_object(keys::BUCKET_FORMAT_KEY);
            rename_disk(&host, "disk", "other").await;
            host.update_disk("other", &image, 0..8).await;
            if is_purged_before_restore {
                host.delete_disk("other").await;
            }
            host.collect_garbage().await;
            cluster.store.list_keys("references/").iter().for_each(|key| cluster.store.set_object(key, None));
            if finalization == Finalization::BeforeRestore {
                host.engine.finalize_bucket(&Mutex::default()).await.unwrap();
                copy.set_object(keys::BUCKET_FORMAT_KEY, cluster.store.get_object(keys::BUCKET_FORMAT_KEY));
                assert_ne!(copy.get_object(keys::BUCKET_FORMAT_KEY), format);
            }
            // Its marker of a complete scan is left over too.
            host.process.crash();
            restore_objects(&cluster, &copy);
            if finalization == Finalization::AfterRestore {
                let host = cluster.start_host().await;
                sleep_seconds(60).await;
                host.engine.finalize_bucket(&Mutex::default()).await.unwrap();
                host.engine.shut_down().await.unwrap();
            }

            let start_host =
                |_| cluster.start_configured_host(|config| config.gc.audit_interval = Duration::from_secs(60));
            let hosts = futures::future::join_all((0..2).map(start_host)).await;
            hosts[0].run_collection(GcOptions::default()).await;
            sleep_seconds(600).await;
            let lost_key = copy.list_keys("packs/").into_iter().find(|key| cluster.store.get_object(key).is_none());
            assert_eq!(
                lost_key, None,
                "finalization={finalization:?} is_purged_before_restore={is_purged_before_restore}"
            );
            image.assert_equal(&*hosts[1].wake_disk("disk").await).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn id_scan_finds_a_left_over_tombstone_that_no_index_has() {
    let cluster = create_format_5_cluster();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("base", 8).await;
    host.create_snapshot("base", "forked").await;
    host.create_fork("disk", "base", "forked").await;
    let image = host.update_disk("disk", &image, 0..8).await;
    host.engine.shut_down().await.unwrap();
    let (copy, host) = (cluster.store.copy(), cluster.start_host().await);
    rename_disk(&host, "disk", "other").await;
    replace_by_fork(&host, "other", "fork").await;
    host.update_disk("fork", &image, 0..8).await;
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    assert_eq!(cluster.count_objects("deleted/other/"), 0);
    cluster.store.list_keys("references/").iter().for_each(|key| cluster.store.set_object(key, None));
    host.engine.shut_down().await.unwrap();
    restore_objects(&cluster, &copy);
    run_passes(&cluster).await;
    image.assert_equal(&*cluster.start_host().await.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn host_waits_for_no_id_scan_that_another_host_has_only_announced() {
    for stopped_index in 0..2 {
        let cluster = create_format_5_cluster();
        let hosts = [cluster.start_collecting_host().await, cluster.start_collecting_host().await];
        let gates = hosts.each_ref().map(|host| host.hold_requests(Method::Put, "gc/id-scans/started"));
        for ((host, gate), name) in hosts.iter().zip(&gates).zip(["first", "second"]) {
            host.create_filled_disk(name, 1).await;
            host.delete_disk(name).await;
            gate.wait_until_reached().await;
        }
        // The first host has completed its scan before the announcement of the second arrives.
        for gate in gates {
            gate.open();
            sleep_seconds(10).await;
        }
        hosts[stopped_index].engine.shut_down().await.unwrap();
        let host = cluster.start_collecting_host().await;
        host.create_filled_disk("third", 1).await;
        host.delete_disk("third").await;
        sleep_seconds(15).await;
        cluster.assert_no_data();
    }
}

#[tokio::test(start_paused = true)]
async fn host_relies_on_the_id_scan_of_a_running_host() {
    let cluster = create_format_5_cluster();
    let first_host = cluster.start_collecting_host().await;
    first_host.create_filled_disk("idle", 1).await;
    for (name, is_scan_expected) in [("first", true), ("second", false)] {
        let host = cluster.start_collecting_host().await;
        host.create_filled_disk(name, 1).await;
        let requests = host.record_requests();
        host.delete_disk(name).await;
        sleep_seconds(10).await;
        assert_eq!(cluster.count_objects("packs/"), 1);
        assert_eq!(requests.lock().iter().any(|(_, key)| key.starts_with("heads/idle/")), is_scan_expected);
    }
}

#[tokio::test(start_paused = true)]
async fn shortcut_that_is_left_over_does_not_skip_a_restored_disk() {
    let (cluster, image) = create_successor().await;
    let (copy, host) = (cluster.store.copy(), cluster.start_host().await);
    replace_by_fork(&host, "fork", "second").await;
    replace_by_fork(&host, "second", "third").await;
    assert!(read_head(&cluster, "heads/second/00000000").shortcut.is_some());
    host.update_disk("third", &image, 0..8).await;
    host.engine.shut_down().await.unwrap();
    restore_objects(&cluster, &copy);
    run_passes(&cluster).await;
    image.assert_equal(&*cluster.start_host().await.wake_disk("fork").await).await;
}

#[tokio::test(start_paused = true)]
async fn confirms_the_shortcut_of_an_earlier_release() {
    let ((cluster, image), key) = (create_successor().await, "heads/parent/00000000");
    let host = cluster.start_host().await;
    replace_by_fork(&host, "fork", "second").await;
    replace_by_fork(&host, "second", "third").await;
    let head = read_head(&cluster, key);
    assert!(head.shortcut_successor.is_some());
    cluster.store.set_object(key, Some(Head { shortcut_successor: None, ..head.clone() }.encode_finalized(key)));
    host.collect_garbage().await;
    assert_eq!(read_head(&cluster, key).shortcut_successor, head.shortcut_successor);
    host.update_disk("third", &image, 0..8).await;
    run_passes(&cluster).await;
    assert_eq!(cluster.count_objects(&keys::format_packs_prefix(head.id)), 0);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_packs_of_a_compaction_while_the_head_is_rolled_back() {
    let (cluster, key) = (Cluster::default(), "heads/disk/00000000");
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 64).await;
    let image = host.update_disk("disk", &image, 0..48).await;
    let outdated_head = cluster.store.get_object(key);
    assert!(host.collect_garbage().await.moved_bytes > 0);
    let head = cluster.store.get_object(key);
    cluster.store.set_object(key, outdated_head);
    let errors = run_passes(&cluster).await.errors;
    cluster.store.set_object(key, head);
    cluster.assert_content("disk", &image).await;
    assert_eq!(errors.len(), 1, "errors={errors:?}");
}

#[tokio::test(start_paused = true)]
async fn keeps_the_copies_of_inherited_data_while_the_head_of_a_successor_is_rolled_back() {
    let (cluster, key) = (Cluster::default(), "heads/fork/00000000");
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 64).await;
    host.create_snapshot("parent", "base").await;
    host.create_fork("fork", "parent", "base").await;
    let image = host.update_disk("fork", &image, 0..16).await;
    let outdated_head = cluster.store.get_object(key);
    host.delete_disk("parent").await;
    run_passes(&cluster).await;
    assert!(read_head(&cluster, "heads/parent/00000000").is_final_tombstone());
    let head = cluster.store.get_object(key);
    cluster.store.set_object(key, outdated_head);
    let errors = run_passes(&cluster).await.errors;
    cluster.store.set_object(key, head);
    cluster.assert_content("fork", &image).await;
    assert_eq!(errors.len(), 1, "errors={errors:?}");
}

#[tokio::test(start_paused = true)]
async fn does_not_compact_a_live_head_that_a_later_disk_of_its_name_hides() {
    let (cluster, name, key) = (Cluster::default(), parse_name("disk"), "heads/disk/00000000");
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 64).await;
    let image = host.update_disk("disk", &image, 0..48).await;
    let (outdated_head, id) = (cluster.store.get_object(key), read_head(&cluster, key).id);
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.create_filled_disk("disk", 1).await;
    host.engine.shut_down().await.unwrap();
    let head = cluster.store.get_object(key);
    cluster.store.set_object(key, outdated_head);
    let errors = run_passes(&cluster).await.errors;
    cluster.store.set_object(key, head);
    cluster.start_host().await.engine.undelete_disk(&name, Some(id), &parse_name("undeleted")).await.unwrap();
    cluster.assert_content("undeleted", &image).await;
    assert_eq!(errors.len(), 1, "errors={errors:?}");
}

#[tokio::test(start_paused = true)]
async fn purged_fork_that_is_left_over_from_before_a_restore_keeps_the_packs_of_the_restored_disk() {
    let (cluster, [name, new_name]) = (Cluster::default(), ["disk", "renamed"].map(parse_name));
    let start_host = || cluster.start_configured_host(|config| config.gc.is_enabled = false);
    let host = start_host().await;
    let image = host.create_filled_disk("disk", 4).await;
    let head = cluster.store.get_object("heads/disk/00000000");
    let entry_key = cluster.store.list_keys("live/").remove(0);
    let entry = cluster.store.get_object(&entry_key);
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &new_name).await.unwrap();
    host.create_snapshot("renamed", "base").await;
    host.create_fork("fork", "renamed", "base").await;
    host.delete_disk("renamed").await;
    host.collect_garbage().await;
    host.engine.shut_down().await.unwrap();
    cluster.store.set_object("heads/disk/00000000", head);
    cluster.store.set_object(&entry_key, entry);

    let slow_host = start_host().await;
    slow_host.delete_disk("fork").await;
    let gate = slow_host.hold_requests(wakedisk_test_support::Method::List, "packs/");
    let collection = tokio::spawn(slow_host.run_collection(GcOptions::default()));
    gate.wait_until_reached().await;
    sleep_seconds(1).await;
    // The examination of the tombstone does this, while that of the fork relies on the earlier version.
    let key = "heads/renamed/00000000";
    let released = Head { successor: None, ..read_head(&cluster, key) };
    cluster.store.set_object(key, Some(released.encode_finalized(key)));
    gate.open();
    collection.await.unwrap();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purged_fork_that_is_left_over_from_before_a_restore_keeps_what_the_restored_disk_has_inherited() {
    let (cluster, [name, new_name]) = (Cluster::default(), ["disk", "renamed"].map(parse_name));
    let host = cluster.start_collecting_host().await;
    let image = host.create_filled_disk("base", 4).await;
    let replace_disk = async |host: &Host, parent_name, fork_name| {
        let specification =
            wakedisk_engine::ForkSpecification::new(&parse_name(fork_name), &parse_name(parent_name), None);
        host.engine.fork_disk(specification).await.unwrap();
        host.delete_disk(parent_name).await;
        sleep_seconds(4).await;
        host.engine.shut_down().await.unwrap();
    };
    replace_disk(&host, "base", "disk").await;
    let (copy, host) = (cluster.store.copy(), cluster.start_collecting_host().await);
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &new_name).await.unwrap();
    replace_disk(&host, "renamed", "fork").await;
    copy.list_keys("").iter().for_each(|key| cluster.store.set_object(key, copy.get_object(key)));

    let host = cluster.start_collecting_host().await;
    host.delete_disk("fork").await;
    sleep_seconds(10).await;
    image.assert_equal(&*cluster.start_host().await.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_packs_of_an_import_whose_head_is_rolled_back_to_its_reservation() {
    let (cluster, name, key) = (Cluster::default(), parse_name("disk"), "heads/disk/00000000");
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("source", 1).await;
    let import = host.engine.begin_import(&name, crate::fixture::DISK_SIZE).await.unwrap();
    let reservation = cluster.store.get_object(key);
    import.write_extents(&[(0, image.get_block(0))]).await.unwrap();
    import.finish().await.unwrap();
    let newest = cluster.store.get_object(key);
    cluster.store.set_object(key, reservation);
    for _ in 0..3 {
        host.run_collection(GcOptions::default()).await;
        sleep_seconds(1).await;
    }
    assert_eq!(read_head(&cluster, key).state, DiskState::Deleted);
    cluster.store.set_object(key, newest);
    image.assert_equal(&*cluster.start_host().await.wake_disk("disk").await).await;
}
