//! The exclusive and shared bytes of disks and snapshots.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_engine::{ContentUsage, DiskUsage, EngineError};

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, parse_name};

/// The stored size of 100 blocks.
const UNIT_BYTES: u64 = 100 * BLOCK_BYTES / 2;

async fn get_usage(host: &Host, name: &str) -> DiskUsage {
    host.engine.get_disk_usage(&parse_name(name)).await.unwrap()
}

/// Returns the exclusive and shared units of each snapshot, of the current content and in total.
async fn count_units(host: &Host, name: &str) -> Vec<[u64; 2]> {
    let DiskUsage { total, current, snapshots, .. } = get_usage(host, name).await;
    let round = |usage: ContentUsage| {
        [usage.exclusive_bytes, usage.shared_bytes].map(|bytes| (bytes + UNIT_BYTES / 2) / UNIT_BYTES)
    };
    snapshots.into_iter().map(|(_, usage)| usage).chain([current, total]).map(round).collect()
}

#[tokio::test(start_paused = true)]
async fn attributes_bytes_to_snapshots_forks_and_successors() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 600).await;
    for (name, blocks) in [("first", 0..300), ("second", 0..200), ("third", 500..600)] {
        host.create_snapshot("disk", name).await;
        host.update_disk("disk", &image, blocks).await;
    }
    assert_eq!(count_units(&host, "disk").await, [[3, 3], [2, 4], [0, 6], [1, 5], [12, 0]]);

    host.create_fork("fork", "disk", "first").await;
    host.update_disk("fork", &image, 600..700).await;
    assert_eq!(count_units(&host, "disk").await, [[0, 6], [2, 4], [0, 6], [1, 5], [6, 6]]);
    assert_eq!(count_units(&host, "fork").await, [[1, 6], [1, 6]]);
    let (disk_usage, fork_usage) = (get_usage(&host, "disk").await, get_usage(&host, "fork").await);
    let stored_bytes = cluster.get_pack_bytes();
    assert_eq!(disk_usage.stored_bytes + fork_usage.stored_bytes, stored_bytes);

    // With a second fork, the first does not yet inherit the packs and compact them.
    host.create_fork("sibling", "disk", "first").await;
    host.delete_disk("disk").await;
    host.collect_garbage().await;
    assert_eq!(stored_bytes - cluster.get_pack_bytes(), disk_usage.total.exclusive_bytes);
    host.delete_disk("sibling").await;
    host.collect_garbage().await;
    assert_eq!(count_units(&host, "fork").await, [[7, 0], [7, 0]]);
}

/// Returns the sum of `stored_bytes` over all live and retained disks.
async fn sum_stored_bytes(host: &Host) -> u64 {
    let mut sum = 0;
    for disk in host.engine.catalog.list_disks(None, 1000).await.unwrap().disks {
        sum += host.engine.get_disk_usage(&disk.name).await.unwrap().stored_bytes;
    }
    for disk in host.engine.catalog.list_deleted_disks(None).await.unwrap().disks {
        sum += host.engine.get_deleted_disk_usage(&disk.name, Some(disk.id)).await.unwrap().stored_bytes;
    }
    sum
}

#[tokio::test(start_paused = true)]
async fn counts_each_pack_for_one_disk_while_a_tree_of_forks_is_deleted() {
    const DISK_COUNT: usize = 12;
    for seed in 0..8 {
        let cluster = Cluster { host_count: seed.into(), ..Cluster::default() };
        let (host, mut random) = (cluster.start_host().await, SmallRng::seed_from_u64(seed));
        let mut names = Vec::from_iter((0..DISK_COUNT).map(|index| format!("disk-{index}")));
        host.create_filled_disk(&names[0], 8).await;
        for (index, name) in names.iter().enumerate().skip(1) {
            let parent = &names[random.random_range(0..index.div_ceil(2))];
            host.create_snapshot(parent, name).await;
            host.create_fork(name, parent, name).await;
            host.update_disk(name, &Image::default(), 0..4).await;
        }
        while !names.is_empty() {
            let name = names.remove(random.random_range(0..names.len().div_ceil(2)));
            host.engine.soft_delete_disk(&parse_name(&name)).await.unwrap();
            assert_eq!(sum_stored_bytes(&host).await, cluster.get_pack_bytes(), "seed={seed} deleted={name}");
            host.engine.purge_disk(&parse_name(&name), None).await.unwrap();
            let purged_bytes = cluster.get_pack_bytes() - sum_stored_bytes(&host).await;
            let deleted_bytes = host.collect_garbage().await.deleted_bytes;
            assert!(purged_bytes <= deleted_bytes, "seed={seed} purged={name}");
            assert_eq!(sum_stored_bytes(&host).await, cluster.get_pack_bytes(), "seed={seed} purged={name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reports_each_retained_disk_of_a_name() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let mut expected = Vec::new();
    for block_count in [10, 20] {
        host.create_filled_disk("disk", block_count).await;
        expected.push((
            host.engine.get_disk_info(&name).await.unwrap().id.parse().unwrap(),
            get_usage(&host, "disk").await,
        ));
        host.engine.soft_delete_disk(&name).await.unwrap();
    }
    for (id, index) in [(Some(expected[0].0), 0), (Some(expected[1].0), 1), (None, 1)] {
        assert_eq!(host.engine.get_deleted_disk_usage(&name, id).await.unwrap(), expected[index].1);
    }
    host.engine.undelete_disk(&name, None, &parse_name("undeleted")).await.unwrap();
    let result = host.engine.get_deleted_disk_usage(&name, Some(expected[1].0)).await;
    assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
}
