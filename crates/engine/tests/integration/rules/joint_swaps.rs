//! Forced wakes that publish their disk's recovery, and the other requests that a recovered disk takes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{ReleaseReason, WakeMode};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, LogServers, Method};

use super::script::*;
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};
use crate::zone_loss::{crash_with_disks, wake_on_all_hosts};

const DISK_COUNT: usize = 20;

type Requests = Arc<parking_lot::Mutex<Vec<(Method, String)>>>;

fn count_requests(requests: &[Requests], method: Method, pattern: &str) -> usize {
    let is_match = |request: &&(Method, String)| request.0 == method && request.1.contains(pattern);
    requests.iter().map(|requests| requests.lock().iter().filter(is_match).count()).sum()
}

#[tokio::test(start_paused = true)]
async fn wakes_on_several_hosts_take_one_swap_each_and_share_the_read_of_the_descriptor() {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    let hosts = [cluster.start_host().await, cluster.start_host().await];
    holder.create_awake_disk("idle").await;
    let mut disks = crash_with_disks(&holder, "disk", 5 * DISK_COUNT).await;
    disks.push(("idle".to_owned(), Image::default()));
    let requests = hosts.each_ref().map(Host::record_requests);
    wake_on_all_hosts(&hosts, &disks).await;
    sleep_seconds(1).await;
    assert_eq!(hosts.iter().map(|host| host.get_metric("recoveries")).sum::<f64>(), 1.0);
    assert_eq!(count_requests(&requests, Method::Put, "heads/"), disks.len());
    let read_count = count_requests(&requests, Method::Get, "/descriptor");
    assert!(read_count < disks.len() / 2, "read_count={read_count}");
    let info = hosts[0].engine.get_disk_info(&parse_name(&disks[0].0)).await.unwrap();
    assert_eq!(info.details.last_holder.map(|last| last.reason), Some(ReleaseReason::Takeover));
    hosts.iter().for_each(|host| host.process.crash());
    for (name, image) in &disks[..2] {
        cluster.assert_content(name, image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recoverer_swaps_the_head_of_a_wake_that_does_not() {
    for is_crashed in [false, true] {
        let cluster = Cluster::default();
        let holder = cluster.start_host().await;
        let (recoverer, follower) = (cluster.start_host().await, cluster.start_host().await);
        let disks = crash_with_disks(&holder, "disk", 2).await;
        let first_wake = start_forced_wake(&recoverer, &disks[0].0);
        sleep(Duration::from_millis(800)).await;
        let swap = follower.hold_requests(Method::Put, "heads/");
        let (engine, name) = (follower.engine.clone(), parse_name(&disks[1].0));
        let second_wake = follower.process.run(async move { engine.wake_disk(&name, WakeMode::Force).await });
        swap.wait_until_reached().await;
        assert_eq!(recoverer.get_metric("recoveries"), 0.0);
        if is_crashed {
            follower.process.crash();
        }
        first_wake.await;
        sleep_seconds(5).await;
        assert_eq!(recoverer.get_metric("recoveries"), if is_crashed { 2.0 } else { 1.0 });
        if is_crashed {
            cluster.assert_content(&disks[1].0, &disks[1].1).await;
        } else {
            swap.open();
            let disk = second_wake.await.unwrap().unwrap();
            disks[1].1.assert_equal(&disk).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_disk_of_a_log_of_several_batches_on_servers_takes_one_pack_under_throttling() {
    let servers = LogServers::new(3);
    let urls = servers.list_urls();
    let cluster = Cluster { log_servers: Some(servers), ..Cluster::default() };
    let holder = cluster.start_configured_host(|config| config.log_servers = urls).await;
    let hosts = [cluster.start_configured_host(|config| config.memory_limit = 16 << 20).await];
    sleep_seconds(5).await;
    let write_disk = async |index| {
        let name = format!("disk-{index}");
        let (disk, mut image) = (holder.create_awake_disk(&name).await, Image::default());
        for block in 0..12 {
            image.write_blocks(&disk, [block]).await;
            disk.flush().await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        (name, image)
    };
    let disks = join_all((0..6 * DISK_COUNT).map(write_disk)).await;
    holder.process.crash();
    let (pack_keys, mut put_count) = (Arc::new(parking_lot::Mutex::new(BTreeSet::new())), 0);
    let recorded_keys = pack_keys.clone();
    hosts[0].connection.set_interceptor(move |request| {
        if request.method == Method::Put && request.key.starts_with("packs/") {
            recorded_keys.lock().insert(request.key.to_string());
        }
        put_count += usize::from(request.method == Method::Put);
        (request.method == Method::Put && put_count % 4 == 0).then_some(Fault::Refuse(StoreError::Throttled))
    });
    wake_on_all_hosts(&hosts, &disks).await;
    let pack_count = pack_keys.lock().len();
    assert!(pack_count <= disks.len(), "pack_count={pack_count}");
}

#[tokio::test(start_paused = true)]
async fn first_read_of_a_small_run_takes_one_get_for_its_index() {
    let cluster = Cluster::default();
    let image = cluster.start_host().await.create_filled_disk("disk", 1).await;
    let host = cluster.start_configured_host(|config| config.history_size = 0).await;
    let requests = [host.record_requests()];
    let disk = host.wake_disk("disk").await;
    assert!(disk.read(0, image.get_block(0).len()).await.unwrap() == image.get_block(0));
    assert_eq!(count_requests(&requests, Method::Get, "packs/"), 2);
}

#[tokio::test(start_paused = true)]
async fn returned_holder_reattaches_only_the_disks_that_no_forced_wake_waits_for() {
    let cluster = Cluster::default();
    let (holder, hosts) = (cluster.start_host().await, [cluster.start_host().await, cluster.start_host().await]);
    let write_disk = async |index| {
        let name = format!("disk-{index}");
        let (disk, mut image) = (holder.create_awake_disk(&name).await, Image::default());
        image.write_blocks(&disk, [0]).await;
        disk.flush().await.unwrap();
        (disk, (name, image))
    };
    let (open_disks, disks): (Vec<_>, Vec<_>) = join_all((0..DISK_COUNT).map(write_disk)).await.into_iter().unzip();
    holder.process.pause();
    let uploads = hosts.each_ref().map(|host| host.hold_requests(Method::Put, "packs/"));
    let resume_holder = async {
        sleep_seconds(3).await;
        holder.process.resume();
        assert!(timeout(Duration::from_secs(3), try_flush(&open_disks[0])).await == Ok(true));
        sleep_seconds(2).await;
        uploads.iter().for_each(|gate| gate.open());
    };
    tokio::join!(wake_on_all_hosts(&hosts, &disks[1..]), resume_holder);
    sleep_seconds(5).await;
    assert_eq!([holder.get_metric("reattachments"), holder.get_metric("sealed_logs")], [1.0, 1.0]);
    assert_eq!(holder.get_metric("fenced_disks"), (DISK_COUNT - 1) as f64);
}

#[tokio::test(start_paused = true)]
async fn takeover_ignores_the_head_that_a_wake_has_read_before_an_undelete() {
    let cluster = Cluster::default();
    let (holder, waker) = (cluster.start_host().await, cluster.start_host().await);
    // A takeover repacks the evicted disk apart from the others, and `other` keeps the log from being truncated.
    let (names, mut images) = (["other", "disk-0", "disk-1", "disk-2"], Vec::new());
    for name in names {
        let (disk, mut image) = (holder.create_awake_disk(name).await, Image::default());
        image.write_blocks(&disk, [0]).await;
        disk.flush().await.unwrap();
        images.push(image);
    }
    let descriptor_reads = waker.hold_requests(Method::Get, "logs/");
    let start_wake = |name: &&str| {
        let (engine, name) = (waker.engine.clone(), parse_name(name));
        waker.process.run(async move { engine.wake_disk(&name, WakeMode::Force).await.map(drop) })
    };
    let wakes = Vec::from_iter(names[1..].iter().map(start_wake));
    sleep_seconds(1).await;
    let move_disk = async |(name, image): (&&str, &mut Image)| {
        holder.sleep_disk(name).await;
        holder.engine.soft_delete_disk(&parse_name(name)).await.unwrap();
        holder.engine.undelete_disk(&parse_name(name), None, &parse_name(name)).await.unwrap();
        let disk = holder.wake_disk(name).await;
        image.write_blocks(&disk, [1]).await;
        disk.flush().await.unwrap();
    };
    join_all(names.iter().zip(&mut images).skip(1).map(move_disk)).await;
    sleep_seconds(2).await;
    holder.process.crash();
    descriptor_reads.open();
    join_all(wakes).await;
    sleep_seconds(10).await;
    waker.process.crash();
    for (name, image) in names.iter().zip(&images) {
        cluster.assert_content(name, image).await;
    }
}
