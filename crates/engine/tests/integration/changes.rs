//! The changes between two exported snapshots.

use std::ops::Range;

use az::StrictAs;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_engine::{EngineError, ExportId, MAX_TRANSFER_SIZE};
use wakedisk_test_support::Method;

use crate::fixture::{BLOCK_BYTES, Cluster, DISK_SIZE, Host, Image, parse_name};

async fn begin_export(host: &Host, source: &str) -> ExportId {
    let (disk, snapshot) = source.split_once('@').unwrap();
    host.engine.begin_export(&parse_name(disk), Some(&parse_name(snapshot))).await.unwrap().id
}

/// Returns the changed ranges of blocks, each with whether it is zeros, and the number of pages.
async fn list_changes(host: &Host, id: &ExportId, base_id: &ExportId) -> (Vec<(Range<u64>, bool)>, usize) {
    let (reader, base) = (host.engine.open_export(id).await.unwrap(), host.engine.open_export(base_id).await.unwrap());
    let (mut changes, mut next_offset, mut page_count) = (Vec::new(), Some(0), 0);
    while let Some(offset) = next_offset {
        let page = reader.list_changes(Some(&base), offset).await.unwrap();
        let to_blocks = |bytes: &Range<u64>| bytes.start / BLOCK_BYTES..bytes.end / BLOCK_BYTES;
        changes.extend(page.changes.iter().map(|change| (to_blocks(&change.bytes), change.is_zero)));
        (next_offset, page_count) = (page.next_offset, page_count + 1);
    }
    (changes, page_count)
}

#[tokio::test(start_paused = true)]
async fn changes_turn_any_snapshot_into_any_other_across_forks_restores_and_gc() {
    const BLOCK_COUNT: u64 = 600;
    let mut max_page_count = 0;
    for seed in 0..6 {
        let (cluster, mut random) = (Cluster::default(), SmallRng::seed_from_u64(seed));
        let host = cluster
            .start_configured_host(|config| (config.index.page_extent_count, config.memory_limit) = (4, 1 << 20))
            .await;
        let mut snapshots = vec![("disk@0".to_owned(), host.create_filled_disk("disk", BLOCK_COUNT / 2).await)];
        host.create_snapshot("disk", "0").await;
        for index in 1..8 {
            let (source, mut image): (String, Image) = snapshots[random.random_range(0..index)].clone();
            let (mut name, snapshot) = source.split_once('@').unwrap();
            let fork_name = format!("fork-{index}");
            if random.random_bool(0.3) {
                host.create_fork(&fork_name, name, snapshot).await;
                name = &fork_name;
            } else {
                host.engine.restore_snapshot(&parse_name(name), &parse_name(snapshot)).await.unwrap();
            }
            let disk = host.wake_disk(name).await;
            for _ in 0..random.random_range(1..40) {
                let start = random.random_range(0..BLOCK_COUNT - 40);
                match random.random_bool(0.2) {
                    true => image.trim_blocks(&disk, start..start + random.random_range(1..40)).await,
                    false => image.write_blocks(&disk, start..start + random.random_range(1..6)).await,
                }
            }
            host.create_snapshot(name, &index.to_string()).await;
            host.sleep_disk(name).await;
            host.collect_garbage().await;
            snapshots.push((format!("{name}@{index}"), image));
        }
        let host = cluster
            .start_configured_host(|config| (config.gc.is_enabled, config.memory_limit) = (false, 1 << 18))
            .await;
        for ((source, image), (base, base_image)) in
            snapshots.iter().flat_map(|a| snapshots.iter().map(move |b| (a, b)))
        {
            let (id, base_id) = (begin_export(&host, source).await, begin_export(&host, base).await);
            let (changes, page_count) = list_changes(&host, &id, &base_id).await;
            max_page_count = max_page_count.max(page_count);
            let mut blocks: Vec<_> = (0..BLOCK_COUNT).map(|block| base_image.get_block(block)).collect();
            for block in changes.iter().filter(|(_, is_zero)| *is_zero).flat_map(|(range, _)| range.clone()) {
                blocks[block.strict_as::<usize>()] = Image::default().get_block(block);
            }
            let ranges = changes.into_iter().filter(|(_, is_zero)| !is_zero).map(|(range, _)| range);
            let bytes = ranges.clone().map(|range| range.start * BLOCK_BYTES..range.end * BLOCK_BYTES).collect();
            let mut data = host.engine.open_export(&id).await.unwrap().read_ranges(bytes).await.unwrap();
            ranges.flatten().for_each(|block| blocks[block.strict_as::<usize>()] = data.split_to(4096));
            let is_equal = (0..).zip(blocks).all(|(block, data)| data == image.get_block(block));
            assert!(is_equal && data.is_empty(), "seed={seed} source={source} base={base}");
        }
    }
    assert!(max_page_count > 2, "max_page_count={max_page_count}");
}

#[tokio::test(start_paused = true)]
async fn lists_only_the_written_blocks_after_compaction_has_moved_the_base() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 4096).await;
    let mut image = host.update_disk("disk", &image, (0..4096).filter(|block| block % 4 != 0)).await;
    host.create_snapshot("disk", "base").await;
    let disk = host.wake_disk("disk").await;
    image.write_blocks(&disk, [5, 6, 900]).await;
    image.trim_blocks(&disk, 100..200).await;
    host.sleep_disk("disk").await;
    assert!(host.collect_garbage().await.moved_bytes > 0);
    host.create_snapshot("disk", "new").await;

    let (id, base_id) = (begin_export(&host, "disk@new").await, begin_export(&host, "disk@base").await);
    assert_eq!(list_changes(&host, &id, &base_id).await.0, [(5..7, false), (100..200, true), (900..901, false)]);
}

#[tokio::test(start_paused = true)]
async fn reads_no_pack_to_compare_equal_snapshots() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1024).await;
    host.create_snapshot("disk", "snapshot").await;
    let id = begin_export(&host, "disk@snapshot").await;
    let other_host = cluster.start_host().await;
    let requests = other_host.record_requests();
    assert_eq!(list_changes(&other_host, &id, &id).await, (Vec::new(), 1));
    assert!(!requests.lock().iter().any(|(method, key)| *method == Method::Get && key.starts_with("packs/")));
}

#[tokio::test(start_paused = true)]
async fn refuses_ranges_that_are_unaligned_unordered_or_too_large() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    host.create_snapshot("disk", "snapshot").await;
    let id = begin_export(&host, "disk@snapshot").await;
    let reader = host.engine.open_export(&id).await.unwrap();
    for ranges in [
        vec![0..4096, 4097..8192],
        vec![4096..8192, 0..4096],
        vec![0..4096, DISK_SIZE..DISK_SIZE + 1],
        vec![0..4096, 4096..MAX_TRANSFER_SIZE + 1],
        (0..1025).map(|block| block * BLOCK_BYTES..block * BLOCK_BYTES + 1).collect(),
    ] {
        assert!(matches!(reader.read_ranges(ranges).await, Err(EngineError::InvalidArgument(_))));
    }
    for offset in [1, DISK_SIZE + BLOCK_BYTES] {
        assert!(matches!(reader.list_changes(None, offset).await, Err(EngineError::InvalidArgument(_))));
    }
}
