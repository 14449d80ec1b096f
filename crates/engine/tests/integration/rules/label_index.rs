//! The index of labels, with crashes and late requests, and the cost of filtered listings.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use wakedisk_engine::{DiskFilter, DiskInfo, DiskSpecification, EngineConfig, ForkSpecification, FsckOptions, Labels};
use wakedisk_format::Head;
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Host, parse_name, sleep_seconds};

const LABEL_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("labels/");
const HEAD_KEY: &str = "heads/disk/00000000";

fn build_labels(keys: &[&str]) -> Labels {
    keys.iter().map(|key| ((*key).to_owned(), "yes".to_owned())).collect()
}

async fn create_disk(host: &Host, name: &str, label_keys: &[&str]) {
    let specification = DiskSpecification { size: DISK_SIZE, labels: build_labels(label_keys), tenant: None };
    host.engine.create_disk_with(&parse_name(name), specification).await.unwrap();
}

async fn set_label(host: &Host, name: &str, is_set: bool) {
    let changes = BTreeMap::from([("tag".to_owned(), is_set.then(|| "yes".to_owned()))]);
    host.engine.update_labels(&parse_name(name), changes).await.unwrap();
}

/// Follows pages of `limit` disks.
async fn find_disks(host: &Host, label_keys: &[&str], is_held: bool, limit: usize) -> Vec<String> {
    let (labels, mut names, mut after) = (Vec::from_iter(build_labels(label_keys)), Vec::new(), None);
    let predicate = |info: &DiskInfo| {
        labels.iter().all(|(key, value)| info.details.labels.get(key) == Some(value))
            && (!is_held || info.holder.is_some() || info.suspended_by.is_some())
    };
    let filter = DiskFilter { labels: &labels, is_held, predicate: Some(&predicate), ..DiskFilter::default() };
    loop {
        let page = host.engine.catalog.find_disks(filter, after.as_ref(), limit).await.unwrap();
        names.extend(page.disks.iter().map(|info| info.name.to_string()));
        after = page.next_after;
        if after.is_none() {
            return names;
        }
    }
}

async fn find_tagged_disks(host: &Host) -> Vec<String> {
    find_disks(host, &["tag"], false, 1000).await
}

async fn start_auditing_host(cluster: &Cluster) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.gc.is_enabled = true;
        (config.gc.pass_interval, config.gc.audit_interval) = (Duration::from_secs(10), Duration::from_secs(10));
    };
    cluster.start_configured_host(configure).await
}

#[tokio::test(start_paused = true)]
async fn sets_no_label_before_its_entry() {
    for request in ["create", "fork", "update", "update while awake", "undelete"] {
        let (cluster, name) = (Cluster::default(), parse_name("new"));
        let (host, reader) = (cluster.start_host().await, cluster.start_host().await);
        host.create_filled_disk("disk", 1).await;
        host.create_snapshot("disk", "base").await;
        create_disk(&host, "retained", &["tag"]).await;
        host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
        let run_request = async || match request {
            "create" => create_disk(&host, "new", &["tag"]).await,
            "fork" => {
                let specification = ForkSpecification::new(&name, &parse_name("disk"), Some(&parse_name("base")));
                let specification = ForkSpecification { labels: build_labels(&["tag"]), ..specification };
                host.engine.fork_disk(specification).await.unwrap();
            }
            "undelete" => _ = host.engine.undelete_disk(&parse_name("retained"), None, &name).await.unwrap(),
            _ => set_label(&host, "disk", true).await,
        };
        if request == "update while awake" {
            host.wake_disk("disk").await;
        }
        set_script(&host, [lose_requests(LABEL_PUT)]);
        let restore_store = async {
            sleep_seconds(20).await;
            let disks = reader.engine.catalog.list_disks(None, 10).await.unwrap().disks;
            assert!(disks.iter().all(|info| info.details.labels.is_empty()), "request={request}");
            host.connection.clear_interceptor();
        };
        tokio::join!(run_request(), restore_store);
        assert_eq!(find_tagged_disks(&reader).await.len(), 1, "request={request}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_removal_does_not_hide_a_label_that_is_set_again() {
    let cluster = Cluster::default();
    let host = start_auditing_host(&cluster).await;
    create_disk(&host, "disk", &["tag"]).await;
    host.inject_fault(Method::Delete, "labels/", 0, Fault::Duplicate(Duration::from_secs(120)));
    set_label(&host, "disk", false).await;
    sleep_seconds(60).await;
    assert_eq!(cluster.store.list_keys("labels/"), [""; 0]);
    set_label(&host, "disk", true).await;
    sleep_seconds(120).await;
    assert_eq!(find_tagged_disks(&host).await, ["disk"]);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_entry_of_a_label_until_its_late_swap() {
    let cluster = Cluster::default();
    let (host, collector) = (cluster.start_host().await, start_auditing_host(&cluster).await);
    create_disk(&host, "disk", &[]).await;
    let swap = host.hold_requests(Method::Put, "heads/");
    let audit = async {
        swap.wait_until_reached().await;
        sleep_seconds(120).await;
        swap.open();
    };
    tokio::join!(set_label(&host, "disk", true), audit);
    assert_eq!(find_tagged_disks(&collector).await, ["disk"]);
}

#[tokio::test(start_paused = true)]
async fn finalization_indexes_a_label_that_an_earlier_release_has_set_again() {
    let cluster = create_unfinalized_cluster();
    let host = cluster.start_collecting_host().await;
    create_disk(&host, "disk", &[]).await;
    let set_label_without_entry = || {
        let head = Head::decode(HEAD_KEY, &cluster.store.get_object(HEAD_KEY).unwrap()).unwrap();
        let head = Head { labels: build_labels(&["tag"]), label_version: 0, swap_count: head.swap_count + 1, ..head };
        cluster.store.set_object(HEAD_KEY, Some(head.encode(HEAD_KEY)));
    };
    set_label_without_entry();
    host.inject_fault(Method::Delete, "labels/", 0, Fault::Duplicate(Duration::from_secs(600)));
    set_label(&host, "disk", false).await;
    sleep_seconds(300).await;
    set_label_without_entry();
    assert_eq!(find_tagged_disks(&host).await, ["disk"]);
    host.engine.finalize_bucket(&Mutex::default()).await.unwrap();
    sleep_seconds(600).await;
    assert_eq!(find_tagged_disks(&host).await, ["disk"]);
}

#[tokio::test(start_paused = true)]
async fn removes_the_entries_of_deleted_disks_and_the_audit_those_of_a_crashed_host() {
    let cluster = Cluster::default();
    let (host, _collector) = (cluster.start_host().await, cluster.start_collecting_host().await);
    for name in ["purged", "retained", "last"] {
        create_disk(&host, name, &["tag", name]).await;
    }
    host.delete_disk("purged").await;
    host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
    sleep_seconds(300).await;
    host.delete_disk("last").await;
    host.process.crash();
    sleep_seconds(300).await;
    assert_eq!(cluster.store.list_keys("labels/").len(), 2);
    let auditor = start_auditing_host(&cluster).await;
    assert_eq!(find_tagged_disks(&auditor).await, [""; 0]);
    sleep_seconds(600).await;
    assert_eq!(cluster.store.list_keys("labels/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_and_repairs_a_missing_entry() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    create_disk(&host, "disk", &["tag"]).await;
    cluster.store.set_object(&cluster.store.list_keys("labels/")[0], None);
    for (is_index_repaired, expected_count) in [(false, 1), (true, 0), (false, 0)] {
        let report = Mutex::default();
        host.engine.check_disks(&FsckOptions { is_index_repaired, ..FsckOptions::default() }, &report).await.unwrap();
        assert_eq!(report.into_inner().problems.len(), expected_count);
    }
    assert_eq!(find_tagged_disks(&host).await, ["disk"]);
}

#[tokio::test(start_paused = true)]
async fn filtered_listings_read_only_the_disks_that_match() {
    let cluster = Cluster::default();
    let hosts = join_all((0..4).map(|_| cluster.start_host())).await;
    let names = Vec::from_iter((0..2500).map(|index| format!("disk-{index:04}")));
    let select_names = |step: usize| Vec::from_iter(names.iter().step_by(step).cloned());
    let create_indexed_disk = async |(index, name): (usize, &String)| {
        create_disk(&hosts[0], name, &["all", "tag"][..1 + usize::from(index % 200 == 0)]).await;
        if index % 300 == 0 {
            hosts[index / 300 % 4].wake_disk(name).await;
        }
    };
    join_all(names.iter().enumerate().map(&create_indexed_disk)).await;
    // Their disks are suspended, and no list of logs names them.
    for host in &hosts[1..3] {
        for disk in host.engine.get_open_disks() {
            host.engine.suspend_disk(disk.name()).await.unwrap();
        }
        host.engine.shut_down().await.unwrap();
    }
    sleep_seconds(600).await;
    let cases: [(&[&str], _, _); 5] = [
        (&["tag"], false, 200),
        (&["all", "tag"], false, 200),
        (&[], true, 300),
        (&["all"], true, 300),
        (&["tag"], true, 600),
    ];
    for (label_keys, is_held, step) in cases {
        let (reader, expected) = (cluster.start_host().await, select_names(step));
        let requests = reader.record_requests();
        assert_eq!(find_disks(&reader, label_keys, is_held, 1000).await, expected);
        assert_eq!(requests.lock().iter().filter(|(_, key)| key.starts_with("heads/")).count(), expected.len());
        assert_eq!(find_disks(&reader, label_keys, is_held, 2).await, expected);
    }
    assert_eq!(find_disks(&hosts[0], &["all"], false, 700).await, names);
}
