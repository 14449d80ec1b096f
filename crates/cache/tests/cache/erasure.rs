//! The erasure of deleted packs from the files.

use wakedisk_cache::RemainingPacks;

use super::*;

fn erase_disk(cache: &Cache, disk_id: u128, remaining_sequences: Range<u64>) {
    let remaining = RemainingPacks::new(disk_id, remaining_sequences.map(|sequence| (1, sequence)));
    for segment_index in
        cache.find_disk_segments(0..cache.get_segment_count(), |id| id == disk_id).into_values().flatten()
    {
        cache.erase_deleted_packs(segment_index, &remaining).unwrap();
    }
}

/// Counts the blocks in the files that [`make_frame`] has made for `disk_id`.
fn count_stored_blocks(directory: &Path, disk_id: u8) -> usize {
    let is_of_disk = |block: &&[u8]| block.chunks(8).all(|word| word == &block[..8]) && block[6] == disk_id;
    let count_blocks = |path: &PathBuf| fs::read(path).unwrap().chunks_exact(BLOCK_SIZE).filter(is_of_disk).count();
    list_files(directory).iter().map(count_blocks).sum()
}

#[test]
fn erases_exactly_the_deleted_packs_of_a_disk_from_shared_segments() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path(), 64 * MIB).unwrap();
    let keys = (0..100).flat_map(|sequence| [make_key(1, sequence), make_key(2, sequence)]);
    cache.insert(9, &Vec::from_iter(keys.map(|key| (key, vec![make_frame(&key, 3)]))));
    erase_disk(&cache, 1, 0..40);
    assert_eq!([count_hits(&cache, 1, 0..40, 3), count_hits(&cache, 1, 40..100, 3)], [40, 0]);
    assert_eq!(count_stored_blocks(directory.path(), 1), 120);
    erase_disk(&cache, 1, 0..0);
    assert_eq!([1, 2].map(|disk_id| count_stored_blocks(directory.path(), disk_id)), [0, 300]);
    assert_eq!((count_hits(&cache, 2, 0..100, 3), cache.get_statistics().corruption_count), (100, 0));
    assert!(cache.find_disk_segments(0..cache.get_segment_count(), |_| true).into_keys().eq([2]));
}

#[test]
fn erases_what_eviction_and_a_crash_have_left_in_the_files() {
    for has_crashed in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut cache = open_cache(directory.path(), 4 * MIB).unwrap();
        insert_frames(&cache, 1, 0..64, 16);
        if has_crashed {
            drop(cache);
            cache = open_cache(directory.path(), 4 * MIB).unwrap();
        }
        // Each of these takes a segment, and overwrites only its first block.
        (10..18).for_each(|owner| insert_frames(&cache, owner, 0..1, 1));
        assert!(cache.load_origins(0..cache.get_segment_count()));
        assert_eq!(count_stored_blocks(directory.path(), 1), 1024 - 8);
        erase_disk(&cache, 1, 0..0);
        assert_eq!(count_stored_blocks(directory.path(), 1), 0, "has_crashed={has_crashed}");
        assert_eq!((10..18).map(|owner| count_hits(&cache, owner, 0..1, 1)).sum::<usize>(), 8);
    }
}
