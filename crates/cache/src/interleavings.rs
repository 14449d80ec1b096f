//! Reads and evictions under Shuttle's scheduler. All checksums are equal, so only generations detect reuse.

use shuttle::thread;

use super::*;

fn make_key(disk_id: u8) -> FrameKey {
    FrameKey { disk_id: disk_id.into(), epoch: 1, sequence: 0, offset: 0 }
}

fn insert_block(cache: &Cache, disk_id: u8) {
    cache.insert(0, &[(make_key(disk_id), vec![vec![disk_id; BLOCK_SIZE].into()])]);
}

/// Fills a cache of one segment with the blocks `1..=block_count`. Then reads the last one while each of `writers`
/// inserts its blocks.
fn check_read_during_inserts(block_count: u8, writers: &'static [&'static [u8]]) {
    let run_threads = move || {
        let mut cache = Cache::with_storage(Arc::new(MemoryStorage::new()), u64::from(block_count) * BLOCK_SIZE as u64);
        cache.compute_checksum = |_, _, _, _| 0;
        let cache = &cache;
        (1..=block_count).for_each(|disk_id| insert_block(cache, disk_id));
        thread::scope(|scope| {
            for disk_ids in writers {
                scope.spawn(move || disk_ids.iter().for_each(|disk_id| insert_block(cache, *disk_id)));
            }
            scope.spawn(|| {
                let mut block = vec![0; BLOCK_SIZE];
                let is_hit = cache.read(&make_key(block_count), 0, &mut block);
                assert!(!is_hit || block[0] == block_count, "disk {block_count} read a block of disk {}", block[0]);
            });
        });
        assert_eq!(cache.corruption_count.load(Relaxed), 0);
    };
    shuttle::check_pct(run_threads, 20_000, 4);
}

#[test]
fn misses_when_two_writers_append_to_the_evicted_segment() {
    check_read_during_inserts(2, &[&[3], &[4]]);
}

#[test]
fn misses_when_the_frame_is_evicted_and_reinserted_at_the_same_position() {
    check_read_during_inserts(1, &[&[2], &[1]]);
}
