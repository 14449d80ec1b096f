//! The index of each tenant's disks.

use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_engine::{EngineConfig, FsckOptions};
use wakedisk_test_support::{Fault, Method};

use super::create_cluster;
use crate::fixture::{parse_name, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn fsck_reports_and_repairs_the_missing_entries_of_live_and_retained_disks() {
    let cluster = create_cluster();
    let host = cluster.start_host().await;
    host.create_tenant("acme", false).await;
    for name in ["live", "purged", "retained"] {
        host.create_tenant_disk(name, Some("acme")).await.unwrap();
    }
    host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
    let mut expected_keys = cluster.store.list_keys("owned/");
    expected_keys.iter().for_each(|key| cluster.store.set_object(key, None));
    expected_keys.retain(|key| !key.contains("purged"));
    host.delete_disk("purged").await;
    let check_disks = async |is_index_repaired| {
        let report = Mutex::default();
        host.engine.check_disks(&FsckOptions { is_index_repaired, ..FsckOptions::default() }, &report).await.unwrap();
        report.into_inner().problems
    };

    let mut problems = check_disks(false).await;
    problems.sort();
    let prefixes = Vec::from_iter(problems.iter().filter_map(|problem| problem.split(',').next()));
    assert_eq!(prefixes, ["disk live: the index owned/ lacks it", "disk retained: the index owned/ lacks it"]);
    assert_eq!((check_disks(true).await, check_disks(false).await), (vec![], vec![]));
    assert_eq!(cluster.store.list_keys("owned/"), expected_keys);
}

#[tokio::test(start_paused = true)]
async fn fsck_reads_only_the_entries_that_a_listing_of_their_tenant_lacks() {
    let cluster = create_cluster();
    let host = cluster.start_host().await;
    host.create_tenant("acme", false).await;
    for index in 0..100 {
        host.create_tenant_disk(&format!("disk-{index:02}"), Some("acme")).await.unwrap();
    }
    let keys = cluster.store.list_keys("owned/");
    let missing_keys = [0, 50, 99].map(|index| &keys[index]);
    missing_keys.iter().for_each(|key| cluster.store.set_object(key, None));
    let requests = host.record_requests();
    let problems = host.check_disks().await.problems;
    let names = Vec::from_iter(problems.iter().filter_map(|problem| problem.split(':').next()));
    assert_eq!(names, ["disk disk-00", "disk disk-50", "disk disk-99"]);
    let is_unexpected = |(method, key): &(Method, String)| {
        *method == Method::Get && key.starts_with("owned/") && !missing_keys.contains(&key)
    };
    assert!(!requests.lock().iter().any(is_unexpected));
}

#[tokio::test(start_paused = true)]
async fn collects_an_entry_that_a_late_put_creates_after_the_purge() {
    // The host knows of a PUT that has failed. Only the audit finds one that the network has duplicated.
    let delay = Duration::from_secs(600);
    for (fault, audit_interval) in [(Fault::FailThenApply(delay), Duration::MAX), (Fault::Duplicate(delay), delay)] {
        let cluster = create_cluster();
        let configure =
            |config: &mut EngineConfig| (config.gc.is_enabled, config.gc.audit_interval) = (true, audit_interval);
        let host = cluster.start_configured_host(configure).await;
        host.create_tenant("acme", false).await;
        host.inject_fault(Method::Put, "owned/", 0, fault.clone());
        host.create_tenant_disk("kept", Some("acme")).await.unwrap();
        let expected_keys = cluster.store.list_keys("owned/");
        host.inject_fault(Method::Put, "owned/", 0, fault);
        host.create_tenant_disk("purged", Some("acme")).await.unwrap();
        host.delete_disk("purged").await;
        sleep_seconds(590).await;
        assert_eq!(cluster.store.list_keys("owned/"), expected_keys);
        sleep_seconds(3000).await;
        assert_eq!(cluster.store.list_keys("owned/"), expected_keys, "audit_interval={audit_interval:?}");
    }
}
