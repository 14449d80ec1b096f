//! fsck's findings and its accounting.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{FsckOptions, WakeMode};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn accounts_for_live_snapshot_garbage_and_shared_bytes() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 100).await;
    let first_bytes = cluster.get_pack_bytes();
    host.create_snapshot("parent", "base").await;
    host.create_fork("fork", "parent", "base").await;
    host.update_disk("parent", &image, 0..100).await;
    let second_bytes = cluster.get_pack_bytes() - first_bytes;
    host.update_disk("parent", &image, 0..100).await;

    let report = host.check_disks().await;
    assert_eq!((report.disk_count, report.snapshot_count, report.pack_count, report.problem_count), (2, 1, 3, 0));
    assert_eq!((report.snapshot_bytes, report.shared_bytes), (first_bytes, first_bytes));
    assert_eq!((report.garbage_bytes, report.unreferenced_pack_count), (second_bytes, 1));
    assert_eq!(report.live_bytes, cluster.get_pack_bytes() - first_bytes - second_bytes);
}

#[tokio::test(start_paused = true)]
async fn names_each_missing_truncated_or_corrupted_object() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("parent", 600).await;
    host.create_snapshot("parent", "base").await;
    host.create_fork("fork", "parent", "base").await;
    for key in [cluster.store.list_keys("packs/"), cluster.store.list_keys("pins/")].concat() {
        let original = cluster.store.get_object(&key).unwrap();
        let mut corrupted = original.to_vec();
        corrupted[20] ^= 1;
        let damages =
            [(None, false), (Some(original.slice(..100.min(original.len()))), false), (Some(corrupted.into()), true)];
        for (damaged, is_data_verified) in damages.into_iter().take(if key.starts_with("pins/") { 1 } else { 3 }) {
            cluster.store.set_object(&key, damaged);
            let (options, report) = (
                FsckOptions { name: Some(parse_name("fork")), is_data_verified, ..FsckOptions::default() },
                Mutex::default(),
            );
            host.engine.check_disks(&options, &report).await.unwrap();
            let problems = report.into_inner().problems;
            assert!(problems.len() == 1 && problems[0].contains(&key), "key={key} problems={problems:?}");
        }
        cluster.store.set_object(&key, Some(original));
    }
    assert_eq!(host.check_disks().await.problem_count, 0);
}

#[tokio::test(start_paused = true)]
async fn verifies_data_that_forks_share_only_once() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("parent", 600).await;
    host.create_snapshot("parent", "base").await;
    let (data_pack, mut read_counts) = (cluster.store.list_keys("packs/").remove(0), Vec::new());
    for fork_count in [0, 20] {
        for index in 0..fork_count {
            host.create_fork(&format!("fork-{index}"), "parent", "base").await;
        }
        let requests = host.record_requests();
        assert_eq!(host.check_disks().await.problem_count, 0);
        read_counts.push(requests.lock().iter().filter(|(_, key)| *key == data_pack).count());
    }
    assert!(read_counts[0] > 0 && read_counts[0] == read_counts[1], "read_counts={read_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn names_only_the_snapshots_that_reference_a_damaged_frame() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 64).await;
    let key = cluster.store.list_keys("packs/").remove(0);
    for (name, blocks) in [("first", 16..32), ("second", 0..16), ("third", 32..48)] {
        host.create_snapshot("disk", name).await;
        host.update_disk("disk", &image, blocks).await;
    }
    cluster.store.set_object(&key, flip_bit(&cluster.store.get_object(&key).unwrap(), 20));
    let problems = find_problems(&host, "disk", true).await;
    let subjects: Vec<_> = problems.iter().filter_map(|problem| problem.split(": ").nth(1)).collect();
    assert_eq!(subjects, ["snapshot first", "snapshot second"]);
}

#[tokio::test(start_paused = true)]
async fn reports_a_name_with_two_live_incarnations() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    let key = cluster.store.list_keys("heads/").remove(0);
    let live_head = cluster.store.get_object(&key);
    host.delete_disk("disk").await;
    host.create_filled_disk("disk", 1).await;
    host.create_filled_disk("other", 1).await;
    assert_eq!(host.check_disks().await.problems, [""; 0]);

    cluster.store.set_object(&key, live_head);
    for problems in [host.check_disks().await.problems, find_problems(&host, "disk", false).await] {
        assert_eq!(
            problems,
            [format!("disk disk: {key} is live, but the name has the newer incarnation heads/disk/00000001")]
        );
    }
}

/// Starts a host with one lane and an awake disk `disk`, and returns the keys of the slots of its three flushes.
async fn start_flushing_host(cluster: &Cluster) -> (Host, Vec<String>) {
    let host = cluster.start_configured_host(|config| (config.lane_count, config.flush_hedge_count) = (1, 1)).await;
    let disk = host.create_awake_disk("disk").await;
    for block in 0..3 {
        Image::default().write_blocks(&disk, [block]).await;
        disk.flush().await.unwrap();
    }
    let slot_keys: Vec<String> =
        cluster.store.list_keys("logs/").into_iter().filter(|key| !key.ends_with("descriptor")).collect();
    assert_eq!(slot_keys.len(), 3);
    (host, slot_keys)
}

async fn find_problems(host: &Host, name: &str, is_data_verified: bool) -> Vec<String> {
    let (options, report) =
        (FsckOptions { name: Some(parse_name(name)), is_data_verified, ..FsckOptions::default() }, Mutex::default());
    host.engine.check_disks(&options, &report).await.unwrap();
    report.into_inner().problems
}

fn flip_bit(bytes: &Bytes, index: usize) -> Option<Bytes> {
    let mut corrupted = bytes.to_vec();
    corrupted[index] ^= 1;
    Some(corrupted.into())
}

#[tokio::test(start_paused = true)]
async fn names_each_missing_or_damaged_object_of_the_holders_log() {
    let cluster = Cluster::default();
    let (host, slot_keys) = start_flushing_host(&cluster).await;
    host.create_filled_disk("sleeping", 1).await;
    let descriptor_key = cluster.store.list_keys("logs/").pop().unwrap();
    host.process.crash();
    let checker = cluster.start_configured_host(|config| config.failure_timeout = Duration::from_secs(3600)).await;
    let slot = cluster.store.get_object(&slot_keys[1]).unwrap();
    for (key, damaged, is_data_verified) in [
        (&descriptor_key, None, false),
        (&slot_keys[0], None, false),
        (&slot_keys[1], None, false),
        (&slot_keys[1], flip_bit(&slot, 20), true),
        (&slot_keys[1], flip_bit(&slot, slot.len() / 2), true),
        (&slot_keys[1], flip_bit(&slot, slot.len() - 20), true),
        (&slot_keys[2], cluster.store.get_object(&slot_keys[2]).map(|bytes| bytes.slice(..bytes.len() - 1)), true),
        (&slot_keys[2], cluster.store.get_object(&slot_keys[2]).map(|bytes| bytes.slice(..bytes.len() / 2)), true),
    ] {
        let original = cluster.store.get_object(key);
        cluster.store.set_object(key, damaged);
        let problems = find_problems(&checker, "disk", is_data_verified).await;
        assert!(problems.len() == 1 && problems[0].contains(key), "key={key} problems={problems:?}");
        assert_eq!(find_problems(&checker, "sleeping", true).await, [""; 0]);
        cluster.store.set_object(key, original);
    }
    assert_eq!(checker.check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn names_the_record_that_blocks_a_wake_until_it_is_restored() {
    let cluster = Cluster::default();
    let (host, slot_keys) = start_flushing_host(&cluster).await;
    host.process.crash();
    let (key, slot) = (&slot_keys[2], cluster.store.get_object(&slot_keys[2]).unwrap());
    cluster.store.set_object(key, flip_bit(&slot, slot.len() / 2));
    let checker = cluster.start_host().await;
    assert!(checker.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.is_err());
    let problems = find_problems(&checker, "disk", false).await;
    assert!(problems.len() == 1 && problems[0].contains(key), "problems={problems:?}");
    cluster.store.set_object(key, Some(slot));
    assert_eq!(find_problems(&checker, "disk", false).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn slots_that_are_truncated_or_recovered_during_the_check_are_no_problem() {
    for is_crashed in [false, true] {
        let cluster = Cluster::default();
        let (host, slot_keys) = start_flushing_host(&cluster).await;
        let checker = cluster.start_host().await;
        let gate = checker.hold_requests(Method::Get, &slot_keys[0]);
        let delete_slots = async {
            gate.wait_until_reached().await;
            checker.connection.set_interceptor(|_| None);
            if is_crashed {
                host.process.crash();
            }
            sleep_seconds(60).await;
            assert_eq!(cluster.store.get_object(&slot_keys[0]), None);
            gate.open();
        };
        assert_eq!(tokio::join!(checker.check_disks(), delete_slots).0.problems, [""; 0]);
    }
}

/// With a round trip for each page, an awake disk replaces its runs faster than they are checked.
#[tokio::test(start_paused = true)]
async fn reads_pages_in_batches_under_a_small_memory_limit() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.index.page_extent_count = 1).await;
    let image = host.create_filled_disk("disk", 0).await;
    host.update_disk("disk", &image, (0..200).map(|chunk| 16 * chunk)).await;
    let host = cluster.start_configured_host(|config| config.memory_limit = 16 << 10).await;
    let (requests, report) = (host.record_requests(), Mutex::default());
    host.engine.check_disks(&FsckOptions::default(), &report).await.unwrap();
    assert_eq!(report.into_inner().problems, [""; 0]);
    let get_count =
        requests.lock().iter().filter(|(method, key)| *method == Method::Get && key.starts_with("packs/")).count();
    assert!(get_count <= 10, "get_count={get_count}");
}
