//! fsck's findings and its accounting.

use parking_lot::Mutex;
use wakedisk_engine::FsckOptions;

use crate::fixture::{Cluster, parse_name};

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
            let (options, report) =
                (FsckOptions { name: Some(parse_name("fork")), is_data_verified }, Mutex::default());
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
