//! The index of each host's disks, with crashes and late requests.

use std::time::Duration;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{DiskFilter, DiskInfo, ReleaseReason, WakeMode};
use wakedisk_format::{CommitHeader, encode_object, keys};
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name, sleep_seconds};

const ENTRY_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("held/");
/// Longer than the interval between two sweeps of all hosts' entries.
const SWEEP_SECONDS: u64 = 4000;

pub async fn list_disks_of(host: &Host, host_name: &str) -> Vec<String> {
    let is_selected = |info: &DiskInfo| {
        let last = info.details.last_holder.as_ref().filter(|last| last.reason == ReleaseReason::Takeover);
        let holder_name = info.holder.as_ref().map(|holder| &holder.host_name);
        holder_name.or(last.map(|last| &last.holder.host_name)).is_some_and(|name| name == host_name)
    };
    let filter = DiskFilter { host_name: Some(host_name), predicate: Some(&is_selected), ..DiskFilter::default() };
    let page = host.engine.catalog.find_disks(filter, None, 1000).await.unwrap();
    page.disks.iter().map(|disk| disk.name.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn wake_swaps_no_head_before_its_entry() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
    set_script(&host, [lose_requests(ENTRY_PUT)]);
    assert!(tokio::time::timeout(Duration::from_secs(20), host.wake_disk("disk")).await.is_err());
    assert_eq!(host.engine.get_disk_info(&name).await.unwrap().holder, None);
}

#[tokio::test(start_paused = true)]
async fn wake_writes_its_entry_beside_the_read_of_the_head() {
    const LATENCY_MILLIS: u64 = 100;
    let cluster = Cluster::default();
    cluster.start_host().await.engine.create_disk(&parse_name("disk"), DISK_SIZE).await.unwrap();
    let host = cluster.start_host().await;
    host.connection.set_latency(LATENCY_MILLIS..LATENCY_MILLIS + 1);
    let start_time = tokio::time::Instant::now();
    host.wake_disk("disk").await;
    // The clock is simulated.
    assert_eq!(start_time.elapsed().as_millis() / u128::from(LATENCY_MILLIS), 2);
}

#[tokio::test(start_paused = true)]
async fn lists_a_disk_that_has_moved_to_the_next_log_of_its_host() {
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    let disk = host.create_awake_disk("disk").await;
    host.pause_for_takeover().await;
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    sleep_seconds(SWEEP_SECONDS).await;
    assert_eq!((list_disks_of(&peer, "host-0").await, cluster.count_objects("held/")), (vec!["disk".to_owned()], 1));
}

#[tokio::test(start_paused = true)]
async fn keeps_the_entry_of_a_wake_until_its_late_swap() {
    for delay_seconds in [100, SWEEP_SECONDS] {
        let cluster = Cluster::default();
        let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
        host.engine.create_disk(&parse_name("disk"), DISK_SIZE).await.unwrap();
        let swap = host.hold_requests(Method::Put, "heads/");
        let delay_swap = async {
            sleep_seconds(delay_seconds).await;
            swap.open();
        };
        tokio::join!(host.wake_disk("disk"), delay_swap);
        assert_eq!(list_disks_of(&peer, "host-0").await, ["disk"], "delay_seconds={delay_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_removal_does_not_hide_the_next_wake() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    host.inject_fault(Method::Delete, "held/", 0, Fault::Duplicate(Duration::from_secs(60))).cancelled().await;
    host.wake_disk("disk").await;
    sleep_seconds(120).await;
    assert_eq!((list_disks_of(&host, "host-0").await, cluster.count_objects("held/")), (vec!["disk".to_owned()], 1));
}

#[tokio::test(start_paused = true)]
async fn lists_the_disks_of_a_dead_host_until_they_are_woken_and_reads_no_other() {
    let cluster = Cluster::default();
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    peer.create_filled_disk("unrelated", 1).await;
    for name in ["idle", "moved", "written"] {
        let disk = host.create_awake_disk(name).await;
        Image::default().write_blocks(&disk, 0..u64::from(name == "written")).await;
        disk.flush().await.unwrap();
    }
    host.process.crash();
    peer.engine.wake_disk(&parse_name("moved"), WakeMode::Force).await.unwrap();
    sleep_seconds(SWEEP_SECONDS).await;
    let requests = peer.record_requests();
    assert_eq!(list_disks_of(&peer, "host-0").await, ["idle", "written"]);
    let head_keys =
        Vec::from_iter(requests.lock().drain(..).map(|(_, key)| key).filter(|key| key.starts_with("heads/")));
    assert_eq!(head_keys, ["heads/idle/00000000", "heads/written/00000000"]);
    assert_eq!(list_disks_of(&peer, "host-1").await, ["moved"]);
}

#[tokio::test(start_paused = true)]
async fn successor_removes_the_entry_of_a_handover_after_the_sleep() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (sender, receiver) = (cluster.start_host().await, cluster.start_host().await);
    sender.create_awake_disk("disk").await;
    let log = receiver.engine.get_receiving_log().await;
    let target = sender.engine.resolve_handover_target(log.id()).await.unwrap();
    // The guest is paused from here on.
    set_script(&sender, [lose_requests(ENTRY_PUT)]);
    let moved = sender.engine.hand_over_disk(&name, target).await.unwrap();
    assert_eq!(list_disks_of(&receiver, "host-1").await, ["disk"]);
    receiver.engine.adopt_disk(&name, log, moved).await.unwrap();
    receiver.sleep_disk("disk").await;
    sleep_seconds(60).await;
    assert_eq!(cluster.store.list_keys("held/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn idle_host_lists_a_bounded_part_of_the_seals_of_earlier_processes() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.audit_interval = Duration::from_secs(100)).await;
    for number in 0..50_000_u128 {
        let key = keys::format_slot_key((number * (u128::MAX / 50_000)).into(), 0, 0);
        cluster.store.set_object(&key, Some(encode_object(&key, &CommitHeader::Seal)));
    }
    let requests = host.record_requests();
    sleep_seconds(150).await;
    assert_eq!(requests.lock().iter().filter(|(method, key)| *method == Method::List && key == "logs/").count(), 32);
}

#[tokio::test(start_paused = true)]
async fn undeleted_disk_no_longer_counts_as_taken_over() {
    let (cluster, [name, new_name]) = (Cluster::default(), ["disk", "renamed"].map(parse_name));
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    host.create_awake_disk("disk").await;
    host.process.crash();
    sleep_seconds(60).await;
    assert_eq!(list_disks_of(&peer, "host-0").await, ["disk"]);
    peer.engine.soft_delete_disk(&name).await.unwrap();
    assert_eq!(peer.engine.undelete_disk(&name, None, &new_name).await.unwrap().disk.details.last_holder, None);
}
