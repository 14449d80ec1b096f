//! The batches that stand for the entries of concurrent wakes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_engine::{DiskFilter, DiskInfo};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::holder_index::list_disks_of;
use super::script::create_format_5_cluster;
use crate::fixture::{Cluster, DISK_SIZE, Host, parse_name, sleep_seconds};

const DISK_COUNT: usize = 40;
/// Longer than a batch waits for its expansion.
const EXPANSION_SECONDS: u64 = 100;

/// Creates disks on `creator`, wakes them all at once on `host`, and returns their names in order.
async fn wake_burst(creator: &Host, host: &Host) -> Vec<String> {
    let names = Vec::from_iter((0..DISK_COUNT).map(|index| format!("disk-{index:02}")));
    for name in &names {
        creator.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
    }
    join_all(names.iter().map(|name| host.wake_disk(name))).await;
    names
}

fn count_entries_and_batches(cluster: &Cluster) -> [usize; 2] {
    ["held/", "held-batches/"].map(|prefix| cluster.count_objects(prefix))
}

/// Lists the awake disks that start with `name_prefix`, in pages of seven.
async fn list_pages(host: &Host, host_name: Option<&str>, name_prefix: &str) -> Vec<String> {
    let is_awake = |info: &DiskInfo| info.holder.is_some();
    let filter = DiskFilter { name_prefix, host_name, is_held: true, predicate: Some(&is_awake), labels: &[] };
    let (mut names, mut after) = (Vec::new(), None);
    loop {
        let page = host.engine.catalog.find_disks(filter, after.as_ref(), 7).await.unwrap();
        names.extend(page.disks.iter().map(|disk| disk.name.to_string()));
        after = page.next_after;
        if after.is_none() {
            return names;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_wakes_share_a_batch_that_listings_and_fsck_read() {
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    let names = wake_burst(&peer, &host).await;
    assert_eq!(count_entries_and_batches(&cluster), [8, 1]);
    for host_name in [Some("host-0"), None] {
        assert_eq!(list_pages(&peer, host_name, "").await, names);
        assert_eq!(list_pages(&peer, host_name, "disk-2").await, names[20..30]);
    }
    assert!(peer.check_disks().await.problems.is_empty());
}

#[tokio::test(start_paused = true)]
async fn keeps_a_batch_until_its_entries_are_written() {
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    let names = wake_burst(&peer, &host).await;
    join_all(names[30..].iter().map(|name| host.sleep_disk(name))).await;
    let (requests, writes) = (host.record_requests(), host.hold_requests(Method::Put, "held/"));
    sleep_seconds(EXPANSION_SECONDS).await;
    assert_eq!(list_disks_of(&peer, "host-0").await, names[..30]);
    writes.open();
    sleep_seconds(EXPANSION_SECONDS).await;
    assert_eq!(count_entries_and_batches(&cluster), [30, 0]);
    assert!(requests.lock().iter().all(|(_, key)| !key.starts_with("held/host-host-0/disk-3")));
    join_all(names[..30].iter().map(|name| host.sleep_disk(name))).await;
    sleep_seconds(EXPANSION_SECONDS).await;
    assert_eq!(count_entries_and_batches(&cluster), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn listing_finds_the_disks_of_a_batch_that_is_expanded_meanwhile() {
    for (method, prefix) in [(Method::List, "held-batches/"), (Method::Get, "held-batches/"), (Method::List, "held/")] {
        let cluster = Cluster::default();
        let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
        let names = wake_burst(&peer, &host).await;
        sleep_seconds(55).await;
        let reads = peer.hold_requests(method, prefix);
        let expand_batch = async {
            while cluster.count_objects("held-batches/") > 0 {
                sleep_seconds(1).await;
            }
            reads.open();
        };
        assert_eq!(tokio::join!(list_disks_of(&peer, "host-0"), expand_batch).0, names, "{method:?} {prefix}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_wake_writes_its_entry_while_an_older_host_can_start() {
    let cluster = create_format_5_cluster();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    wake_burst(&peer, &host).await;
    assert_eq!(count_entries_and_batches(&cluster), [DISK_COUNT, 0]);
}

#[tokio::test(start_paused = true)]
async fn running_host_writes_batches_after_the_finalization() {
    let cluster = create_format_5_cluster();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    peer.engine.finalize_bucket(&Default::default()).await.unwrap();
    sleep_seconds(3).await;
    wake_burst(&peer, &host).await;
    assert_eq!(count_entries_and_batches(&cluster), [8, 1]);
}

#[tokio::test(start_paused = true)]
async fn another_host_expands_the_batch_of_a_recovered_log() {
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    let names = wake_burst(&peer, &host).await;
    host.process.crash();
    sleep_seconds(30).await;
    assert_eq!(list_disks_of(&peer, "host-0").await, names);
    peer.wake_disk(&names[DISK_COUNT - 1]).await;
    sleep_seconds(5000).await;
    assert_eq!(
        (cluster.count_objects("held/host-host-0/"), cluster.count_objects("held-batches/")),
        (DISK_COUNT - 1, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn damaged_batch_hides_no_disk() {
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    let names = wake_burst(&peer, &host).await;
    cluster.store.set_object(&cluster.store.list_keys("held-batches/")[0], Some("damaged".into()));
    for host_name in [Some("host-0"), None] {
        assert_eq!(list_pages(&peer, host_name, "").await, names);
    }
}

#[tokio::test(start_paused = true)]
async fn wakes_whose_swaps_are_queued_share_batches_without_throttling() {
    const WAKE_COUNT: u32 = 600;
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    let names = Vec::from_iter((0..WAKE_COUNT).map(|index| format!("disk-{index}")));
    join_all(names.iter().map(async |name| peer.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap())).await;
    // Each swap takes a second, but no request does, and none is throttled.
    let mut first_attempts = BTreeMap::new();
    host.connection.set_interceptor(move |request| {
        let is_swap = request.method == Method::Put && request.key.starts_with("heads/");
        let first_attempt = first_attempts.entry((request.key.to_string(), is_swap)).or_insert_with(Instant::now);
        (is_swap && first_attempt.elapsed() < Duration::from_secs(1))
            .then(|| Fault::Refuse(StoreError::Unavailable("busy".to_owned())))
    });
    let wake_disk = async |(index, name): (u32, &String)| {
        tokio::time::sleep(Duration::from_millis(20) * index).await;
        host.wake_disk(name).await;
    };
    join_all((0..).zip(&names).map(wake_disk)).await;
    let object_count: usize = count_entries_and_batches(&cluster).iter().sum();
    assert!(object_count < names.len() / 2, "object_count={object_count}");
}
