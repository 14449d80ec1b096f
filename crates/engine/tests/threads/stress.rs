//! Parallel guest requests beside eviction, checkpoints, snapshots, compaction and seals of the log.

use std::sync::Arc;

use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use wakedisk_block::BlockDevice;
use wakedisk_cache::MemoryStorage;
use wakedisk_engine::{Disk, WakeMode};

use crate::fixture::{Cluster, parse_name};
use crate::{create_awake_disk, expect_completion, start_engine};

const SECTOR_SIZE: usize = 512;
/// An odd count, so that the regions of adjacent tasks share a block.
const REGION_SECTOR_COUNT: usize = 2051;

/// Sends random requests to the region at `region_offset`, verifies each read, and returns the flushed content.
async fn send_requests(disk: Arc<Disk>, region_offset: u64, seed: u64) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut content = vec![0; REGION_SECTOR_COUNT * SECTOR_SIZE];
    for _ in 0..1500 {
        let sector_count = 1 << random.random_range(0..9);
        let first_sector = random.random_range(0..REGION_SECTOR_COUNT + 200).saturating_sub(100);
        let start = first_sector.min(REGION_SECTOR_COUNT - sector_count) * SECTOR_SIZE;
        let (offset, expected) = (region_offset + start as u64, &mut content[start..][..sector_count * SECTOR_SIZE]);
        match random.random_range(0..16) {
            0 => disk.flush().await.unwrap(),
            1 => drop(disk.flush().now_or_never()),
            2 => drop(disk.read(offset, expected.len()).now_or_never()),
            3 => {
                expected.fill(0);
                disk.write_zeroes(offset, expected.len() as u64).await.unwrap();
            }
            4..9 => {
                random.fill_bytes(expected);
                disk.write(offset, expected.to_vec().into()).await.unwrap();
            }
            _ => assert!(disk.read(offset, expected.len()).await.unwrap() == *expected, "seed={seed} offset={offset}"),
        }
    }
    disk.flush().await.unwrap();
    content
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn preserves_every_write_of_parallel_tasks() {
    let cluster = Cluster::default();
    let holder = start_engine(&cluster, 0, Arc::new(MemoryStorage::new()), 2 << 20).await;
    let successor = start_engine(&cluster, 1, Arc::new(MemoryStorage::new()), 2 << 20).await;
    let mut tasks = Vec::new();
    for disk_index in 0..3 {
        let disk = create_awake_disk(&holder, &format!("disk-{disk_index}")).await;
        for region_index in 0..4 {
            let offset = (region_index * REGION_SECTOR_COUNT * SECTOR_SIZE) as u64;
            let task = tokio::spawn(send_requests(disk.clone(), offset, tasks.len() as u64));
            tasks.push((disk.name().clone(), offset, task));
        }
    }
    let (contested, snapshot) = (create_awake_disk(&holder, "contested").await, parse_name("snapshot"));
    for (name, ..) in &tasks {
        let disturb_holder = async {
            holder.create_snapshot(name, &snapshot).await.unwrap();
            // This seals the holder's log, so that it re-attaches its other disks.
            successor.wake_disk(contested.name(), WakeMode::Force).await.unwrap();
            successor.sleep_disk(contested.name()).await.unwrap();
            holder.delete_snapshot(name, &snapshot).await.unwrap();
            holder.wake_disk(contested.name(), WakeMode::Force).await.unwrap();
        };
        expect_completion("a snapshot or takeover", disturb_holder).await;
    }
    let mut regions = Vec::new();
    for (name, offset, task) in tasks {
        regions.push((name, offset, expect_completion("a request", task).await.unwrap()));
    }
    for (name, offset, expected) in regions {
        let disk = successor.wake_disk(&name, WakeMode::Force).await.unwrap();
        assert!(disk.read(offset, expected.len()).await.unwrap() == expected, "disk={name} offset={offset}");
    }
}
