//! The exclusive and shared bytes of disks and snapshots.

use wakedisk_engine::{ContentUsage, DiskUsage};

use crate::fixture::{BLOCK_BYTES, Cluster, Host, parse_name};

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
