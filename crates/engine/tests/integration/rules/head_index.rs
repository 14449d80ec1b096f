//! The indexes of live and of deleted heads, with crashes and late requests.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_engine::{EngineConfig, FsckOptions};
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskKey, DiskState, Head, keys};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, parse_name, sleep_seconds};

const LIVE_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("live/");
const DELETED_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("deleted/");

fn get_first_key(name: &str) -> DiskKey {
    DiskKey { name: parse_name(name), incarnation: 0 }
}

fn get_state(cluster: &Cluster, name: &str) -> Option<DiskState> {
    let key = keys::format_head_key(&get_first_key(name));
    Some(Head::decode(&key, &cluster.store.get_object(&key)?).unwrap().state)
}

fn list_entries(cluster: &Cluster) -> Vec<String> {
    [cluster.store.list_keys("live/"), cluster.store.list_keys("deleted/")].concat()
}

fn remove_entries(cluster: &Cluster) {
    let keys = [list_entries(cluster), cluster.store.list_keys("held/")].concat();
    keys.iter().for_each(|key| cluster.store.set_object(key, None));
}

async fn list_disks(host: &Host) -> Vec<String> {
    let page = host.engine.catalog.list_disks(None, 1000).await.unwrap();
    assert!(page.damaged_names.is_empty() && page.next_after.is_none(), "{page:?}");
    page.disks.iter().map(|disk| disk.name.to_string()).collect()
}

async fn list_deleted_disks(host: &Host) -> Vec<String> {
    let page = host.engine.catalog.list_deleted_disks(None).await.unwrap();
    page.disks.iter().map(|disk| disk.name.to_string()).collect()
}

async fn scan_names(host: &Host) -> Vec<String> {
    let names = Mutex::new(BTreeSet::new());
    host.engine.catalog.scan_names("", |batch| async { names.lock().extend(batch) }).await.unwrap();
    names.into_inner().iter().map(ToString::to_string).collect()
}

/// Runs `operation` while every request that satisfies `matcher` is lost, and then crashes `host`.
async fn crash_without(host: Host, matcher: Matcher, operation: impl AsyncFnOnce(&Host)) {
    set_script(&host, [lose_requests(matcher)]);
    assert!(tokio::time::timeout(Duration::from_secs(20), operation(&host)).await.is_err());
    host.process.crash();
}

#[tokio::test(start_paused = true)]
async fn writes_no_entry_before_its_head() {
    let cluster = Cluster::default();
    let create = async |host: &Host| drop(host.engine.create_disk(&parse_name("disk"), DISK_SIZE).await);
    crash_without(cluster.start_host().await, HEAD_PUT, create).await;
    assert_eq!(list_entries(&cluster), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn commits_no_disk_before_its_entry() {
    for request in ["create", "fork", "import", "undelete"] {
        let (cluster, name) = (Cluster::default(), parse_name("new"));
        let host = cluster.start_host().await;
        host.create_filled_disk("parent", 1).await;
        host.create_snapshot("parent", "base").await;
        host.create_filled_disk("retained", 1).await;
        host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
        let create = async |host: &Host| match request {
            "create" => drop(host.engine.create_disk(&name, DISK_SIZE).await),
            "fork" => host.create_fork("new", "parent", "base").await,
            "import" => drop(host.engine.begin_import(&name, DISK_SIZE).await),
            _ => drop(host.engine.undelete_disk(&parse_name("retained"), None, &name).await),
        };
        crash_without(cluster.start_host().await, LIVE_PUT, create).await;
        assert_eq!(get_state(&cluster, "new"), Some(DiskState::Creating), "request={request}");
        assert_eq!(list_deleted_disks(&host).await, ["retained"], "request={request}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_no_disk_before_its_entry() {
    for is_purged in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        cluster.start_host().await.create_filled_disk("disk", 1).await;
        let delete = async |host: &Host| match is_purged {
            true => drop(host.engine.delete_disk(&name).await),
            false => drop(host.engine.soft_delete_disk(&name).await),
        };
        crash_without(cluster.start_host().await, DELETED_PUT, delete).await;
        assert_eq!(get_state(&cluster, "disk"), Some(DiskState::Live), "is_purged={is_purged}");
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_entry_of_a_reservation_until_its_late_commit() {
    let cluster = Cluster::default();
    let creator = cluster.start_host().await;
    let collector = cluster.start_configured_host(|config| config.gc.grace_period = Duration::from_secs(3600)).await;
    let commit = Gate::default();
    set_script(&creator, [hold_after(HEAD_PUT, 1, &commit)]);
    let collect = async {
        commit.wait_until_reached().await;
        collector.collect_garbage().await;
        commit.open();
    };
    tokio::join!(creator.create_filled_disk("disk", 1), collect);
    assert_eq!(list_disks(&collector).await, ["disk"]);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_entry_of_a_delete_until_its_late_swap() {
    let cluster = Cluster::default();
    let (deleter, collector) = (cluster.start_host().await, cluster.start_host().await);
    deleter.create_filled_disk("disk", 1).await;
    let (swap, name) = (deleter.hold_requests(Method::Put, "heads/"), parse_name("disk"));
    let collect = async {
        swap.wait_until_reached().await;
        collector.collect_garbage().await;
        assert_eq!(scan_names(&collector).await, ["disk"]);
        swap.open();
    };
    tokio::join!(deleter.engine.soft_delete_disk(&name), collect).0.unwrap();
    assert_eq!(scan_names(&collector).await, [""; 0]);
    collector.collect_garbage().await;
    assert_eq!(list_deleted_disks(&collector).await, ["disk"]);
    assert_eq!(list_entries(&cluster), [IndexKind::Deleted.format_entry_key(&get_first_key("disk"))]);
}

#[tokio::test(start_paused = true)]
async fn late_removal_does_not_hide_the_next_disk_of_that_name() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    host.delete_disk("disk").await;
    host.inject_fault(Method::Delete, "live/", 0, Fault::Duplicate(Duration::from_secs(60)));
    host.collect_garbage().await;
    host.create_filled_disk("disk", 1).await;
    sleep_seconds(120).await;
    assert_eq!(list_disks(&host).await, ["disk"]);
}

#[tokio::test(start_paused = true)]
async fn names_omit_a_deleted_head_whose_entry_a_late_put_has_created_again() {
    // With many disks, a listing of the heads replaces their reads.
    for other_count in [0, 100] {
        let (cluster, delay) = (Cluster::default(), Duration::from_secs(3600));
        let host = cluster.start_host().await;
        set_script(&host, [Box::new(move |request| LIVE_PUT(request).then_some(Fault::Duplicate(delay)))]);
        for name in ["purged", "moved"] {
            host.create_filled_disk(name, 1).await;
        }
        host.connection.clear_interceptor();
        host.delete_disk("purged").await;
        host.engine.soft_delete_disk(&parse_name("moved")).await.unwrap();
        host.engine.undelete_disk(&parse_name("moved"), None, &parse_name("undeleted")).await.unwrap();
        let mut expected = Vec::from_iter((0..other_count).map(|index| format!("disk-{index:03}")));
        for name in &expected {
            host.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
        }
        expected.push("undeleted".to_owned());
        host.collect_garbage().await;
        assert_eq!(list_entries(&cluster).len(), expected.len());
        tokio::time::sleep(delay).await;
        assert_eq!(list_entries(&cluster).len(), expected.len() + 2);
        let requests = host.record_requests();
        assert_eq!(scan_names(&host).await, expected);
        let is_periodic = |key: &str| key.starts_with("logs/") || key == "gc/purged/";
        let requests = Vec::from_iter(requests.lock().drain(..).filter(|(_, key)| !is_periodic(key)));
        assert_eq!(requests.len(), 4, "requests={requests:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn collects_the_entries_and_the_pin_that_a_failed_put_creates_ten_minutes_later() {
    for prefix in ["live/", "deleted/", "pins/", "packs/"] {
        let cluster = Cluster::default();
        let configure =
            |config: &mut EngineConfig| (config.gc.is_enabled, config.gc.audit_interval) = (true, Duration::MAX);
        let host = cluster.start_configured_host(configure).await;
        let image = host.create_filled_disk("parent", 1).await;
        host.create_snapshot("parent", "base").await;
        let expected = cluster.store.list_keys(prefix);
        host.inject_fault(Method::Put, prefix, 0, Fault::FailThenApply(Duration::from_secs(600)));
        host.create_fork("fork", "parent", "base").await;
        host.update_disk("fork", &image, 0..1).await;
        host.delete_disk("fork").await;
        sleep_seconds(590).await;
        assert_eq!(cluster.store.list_keys(prefix), expected);
        sleep_seconds(1500).await;
        assert_eq!(cluster.store.list_keys(prefix), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn requested_pass_finds_the_late_objects_of_a_finished_head() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.index.page_snapshot_count = 2).await;
    let image = host.create_filled_disk("parent", 1).await;
    host.create_snapshot("parent", "base").await;
    let prefixes = ["packs/", "pins/", "snapshots/"];
    let expected = prefixes.map(|prefix| cluster.store.list_keys(prefix));
    host.create_fork("fork", "parent", "base").await;
    host.update_disk("fork", &image, 0..1).await;
    for index in 0..4 {
        host.create_snapshot("fork", &format!("snapshot-{index}")).await;
    }
    let read_objects =
        |prefix| cluster.store.list_keys(prefix).into_iter().map(|key| (cluster.store.get_object(&key), key));
    let late_objects = prefixes.map(|prefix| Vec::from_iter(read_objects(prefix)));
    host.delete_disk("fork").await;
    host.collect_garbage().await;
    for objects in late_objects {
        objects.into_iter().for_each(|(body, key)| cluster.store.set_object(&key, body));
        assert_ne!(prefixes.map(|prefix| cluster.store.list_keys(prefix)), expected);
        host.collect_garbage().await;
        assert_eq!(prefixes.map(|prefix| cluster.store.list_keys(prefix)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn removes_the_entries_of_purged_disks_and_unfinished_creations() {
    let cluster = Cluster::default();
    let (host, creator) = (cluster.start_collecting_host().await, cluster.start_host().await);
    host.create_filled_disk("purged", 1).await;
    host.create_snapshot("purged", "base").await;
    let commit = Gate::default();
    set_script(&creator, [hold_after(HEAD_PUT, 1, &commit)]);
    tokio::select! {
        () = creator.create_fork("unfinished", "purged", "base") => panic!("the commit was not held"),
        () = commit.wait_until_reached() => creator.process.crash(),
    }
    host.delete_disk("purged").await;
    assert_eq!(list_entries(&cluster).len(), 3);
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    sleep_seconds(120).await;
    assert_eq!(list_entries(&cluster), [""; 0]);
    // The entry that the crashed host wrote for the fork's wake waits for the hourly sweep.
    sleep_seconds(3600).await;
    assert_eq!(cluster.store.list_keys("held/"), [""; 0]);
    assert_eq!(cluster.store.list_keys("heads/"), ["heads/purged/00000000", "heads/unfinished/00000000"]);
}

#[tokio::test(start_paused = true)]
async fn cost_of_listings_is_independent_of_purged_names() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    for index in 0..12_000 {
        let key = keys::format_head_key(&get_first_key(&format!("disk-{index:05}")));
        cluster.store.set_object(&key, Some(Head::new_final_tombstone(index.into()).encode_finalized(&key)));
    }
    let expected = ["disk-03999", "disk-04000", "disk-11000"];
    for name in expected {
        host.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
    }
    let requests = host.record_requests();
    let count_requests = || requests.lock().drain(..).filter(|(_, key)| !key.starts_with("logs/")).count();
    assert_eq!((list_disks(&host).await, count_requests()), (expected.map(String::from).into(), 4));
    assert_eq!((scan_names(&host).await, count_requests()), (expected.map(String::from).into(), 4));
    assert_eq!((list_deleted_disks(&host).await, count_requests()), (Vec::new(), 1));
    host.collect_garbage().await;
    assert!(requests.lock().iter().all(|(method, key)| *method != Method::List || !key.starts_with("heads/")));
    assert!(count_requests() < 50);
}

#[tokio::test(start_paused = true)]
async fn finalization_indexes_the_heads_of_a_release_that_wrote_no_entries() {
    let cluster = create_unfinalized_cluster();
    let host = cluster.start_host().await;
    for name in ["asleep", "purged", "retained"] {
        host.create_filled_disk(name, 1).await;
    }
    host.delete_disk("purged").await;
    host.collect_garbage().await;
    host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
    let _disk = host.create_awake_disk("awake").await;
    remove_entries(&cluster);
    // That release purges a disk without removing its entry.
    cluster.store.set_object(&IndexKind::Live.format_entry_key(&get_first_key("purged")), Some("entry".into()));
    let check_listings = async || {
        assert_eq!(list_disks(&host).await, ["asleep", "awake"]);
        assert_eq!(scan_names(&host).await, ["asleep", "awake"]);
        assert_eq!(list_deleted_disks(&host).await, ["retained"]);
        assert_eq!(super::holder_index::list_disks_of(&host, "host-0").await, ["awake"]);
    };
    check_listings().await;

    let refuse_entries: Matcher = |request| DELETED_PUT(request);
    let fault = Fault::Refuse(StoreError::Unavailable("outage".to_owned()));
    set_script(&host, [Box::new(move |request| refuse_entries(request).then(|| fault.clone()))]);
    let report = Mutex::default();
    assert!(tokio::time::timeout(Duration::from_secs(60), host.engine.finalize_bucket(&report)).await.is_err());
    check_listings().await;

    host.connection.clear_interceptor();
    host.engine.finalize_bucket(&report).await.unwrap();
    check_listings().await;
    assert_eq!(list_entries(&cluster).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn next_swap_indexes_a_head_of_a_stray_host() {
    let cluster = Cluster::default();
    let (host, key) = (cluster.start_host().await, keys::format_head_key(&get_first_key("stray")));
    cluster.store.set_object(&key, Some(Head::new(1.into(), DISK_SIZE).encode(&key)));
    host.wake_disk("stray").await;
    assert_eq!(list_disks(&host).await, ["stray"]);
}

async fn check_disks(host: &Host, is_index_repaired: bool) -> Vec<String> {
    let report = Mutex::default();
    host.engine.check_disks(&FsckOptions { is_index_repaired, ..FsckOptions::default() }, &report).await.unwrap();
    report.into_inner().problems
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_and_repairs_each_missing_entry_and_gc_deletes_nothing_for_it() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("retained", 4).await;
    host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
    host.create_filled_disk("awake", 1).await;
    let _disk = host.wake_disk("awake").await;
    for (prefix, name) in [("live/", "awake"), ("deleted/", "retained"), ("held/", "awake")] {
        let keys = cluster.store.list_keys(prefix);
        keys.iter().filter(|key| key.contains(name)).for_each(|key| cluster.store.set_object(key, None));
        host.collect_garbage().await;
        let problems = check_disks(&host, false).await;
        let expected = format!("disk {name}: the index {prefix} lacks it");
        assert!(matches!(&problems[..], [problem] if problem.starts_with(&expected)), "problems={problems:?}");
        assert_eq!((check_disks(&host, true).await, check_disks(&host, false).await), (vec![], vec![]));
    }
    assert_eq!(
        (list_disks(&host).await, list_deleted_disks(&host).await),
        (vec!["awake".into()], vec!["retained".into()])
    );
    assert_eq!(super::holder_index::list_disks_of(&host, "host-0").await, ["awake"]);
    host.engine.undelete_disk(&parse_name("retained"), None, &parse_name("retained")).await.unwrap();
    cluster.assert_content("retained", &image).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_finds_an_unindexed_head_through_its_packs_or_pin_and_otherwise_among_all_names() {
    for name in ["written", "fork", "damaged", "empty"] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        host.create_filled_disk("parent", 1).await;
        host.create_snapshot("parent", "base").await;
        match name {
            "fork" => host.create_fork(name, "parent", "base").await,
            "empty" => drop(host.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap()),
            _ => drop(host.create_filled_disk(name, 1).await),
        }
        cluster.store.set_object(&IndexKind::Live.format_entry_key(&get_first_key(name)), None);
        if name == "damaged" {
            cluster.store.set_object("heads/damaged/00000000", Some("damage".into()));
        }
        let problems = host.check_disks().await.problems;
        assert!(matches!(&problems[..], [problem] if problem.starts_with(&format!("disk {name}: "))), "{problems:?}");
        assert_eq!(check_disks(&host, false).await, if name == "empty" { Vec::new() } else { problems });
    }
}

#[tokio::test(start_paused = true)]
async fn fsck_finds_a_live_head_before_a_final_tombstone_at_a_cost_independent_of_purged_names() {
    // With many disks, a listing of the heads replaces the reads of their next incarnations.
    for (disk_count, purged_count) in [(2, 0), (2, 30_000), (100, 0), (100, 30_000)] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let add_tombstone = |key: DiskKey, index: u128| {
            let key = keys::format_head_key(&key);
            cluster.store.set_object(&key, Some(Head::new_final_tombstone(index.into()).encode_finalized(&key)));
        };
        for index in 0..disk_count {
            host.engine.create_disk(&parse_name(&format!("disk-{index:02}")), DISK_SIZE).await.unwrap();
        }
        (0..purged_count).for_each(|index| add_tombstone(get_first_key(&format!("disk-00-{index:05}")), index));
        add_tombstone(DiskKey { incarnation: 1, ..get_first_key("disk-01") }, purged_count);
        let requests = host.record_requests();
        let problems = check_disks(&host, false).await;
        assert!(matches!(&problems[..], [problem] if problem.contains("newer incarnation")), "problems={problems:?}");
        let is_head_listing = |(method, key): &&(Method, String)| *method == Method::List && key.starts_with("heads/");
        assert_eq!(requests.lock().iter().filter(is_head_listing).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_the_lost_head_of_an_empty_disk_until_it_is_restored_or_purged() {
    for is_restored in [true, false] {
        let (cluster, name, key) = (Cluster::default(), parse_name("disk"), "heads/disk/00000000");
        let host = cluster.start_host().await;
        host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
        let head = cluster.store.get_object(key);
        cluster.store.set_object(key, None);
        host.run_collection(Default::default()).await;
        assert_eq!(host.engine.catalog.list_disks(None, 10).await.unwrap().damaged_names, [name.clone()].into());
        assert!(matches!(&check_disks(&host, true).await[..], [problem] if problem.contains(key)));
        match is_restored {
            true => cluster.store.set_object(key, head),
            false => host.engine.purge_damaged_heads(&name).await.unwrap(),
        }
        assert_eq!(list_disks(&host).await.len(), usize::from(is_restored));
        assert_eq!(scan_names(&host).await.len(), usize::from(is_restored));
        assert_eq!(check_disks(&host, false).await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn fsck_finds_a_disk_that_is_created_and_deleted_meanwhile_without_reading_tombstones() {
    let cluster = Cluster::default();
    let (host, checker) = (cluster.start_host().await, cluster.start_host().await);
    host.create_filled_disk("purged", 1).await;
    host.delete_disk("purged").await;
    host.collect_garbage().await;
    let (pin_listing, index_listing) = (Gate::default(), Gate::default());
    let is_pin_listing: Matcher = |request| request.method == Method::List && request.key == "pins/";
    // The first of these is the check's own.
    let is_index_listing: Matcher = |request| request.method == Method::List && request.key == "live/";
    let is_tombstone: Matcher = |request| HEAD_GET(request) && request.key.starts_with("heads/purged/");
    set_script(
        &checker,
        [
            hold_after(is_pin_listing, 0, &pin_listing),
            hold_after(is_index_listing, 1, &index_listing),
            lose_requests(is_tombstone),
        ],
    );
    let change_disks = async {
        pin_listing.wait_until_reached().await;
        host.create_filled_disk("new", 1).await;
        pin_listing.open();
        index_listing.wait_until_reached().await;
        host.engine.soft_delete_disk(&parse_name("new")).await.unwrap();
        host.collect_garbage().await;
        index_listing.open();
    };
    let check = tokio::time::timeout(Duration::from_secs(600), check_disks(&checker, false));
    assert_eq!(tokio::join!(check, change_disks).0, Ok(Vec::new()));
}
