//! Saving and restoring, with damaged and stale files.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_cache::StoreVersion;

use super::*;

const CAPACITY: u64 = 8 * MIB;
const VERSION: StoreVersion = StoreVersion { log_id: 1, nonce: 2 };

fn restore_cache(directory: &Path, capacity: u64) -> Arc<Cache> {
    let cache = open_cache(directory, capacity).unwrap();
    if let Some(mut saved) = cache.find_saved() {
        assert_eq!(saved.store_version, VERSION);
        while saved.restore_batch() {}
    }
    cache
}

/// Returns a directory with a saved cache that is full of the frames `0..128` of owner 1.
fn save_full_cache() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path(), CAPACITY).unwrap();
    insert_frames(&cache, 1, 0..128, 16);
    cache.save(VERSION);
    directory
}

#[test]
fn keeps_frames_and_pages_over_63_restarts() {
    let directory = tempfile::tempdir().unwrap();
    for run_index in 0..70 {
        let cache = restore_cache(directory.path(), 64 * MIB);
        let expected = (0..run_index).take(63).count();
        assert_eq!(count_hits(&cache, 1, 0..run_index, 3), expected);
        let has_page = |sequence: &u64| cache.read_page(&make_key(1, *sequence), &mut [0; 5000]);
        assert_eq!((0..run_index).filter(has_page).count(), expected);
        assert_eq!(cache.get_statistics().corruption_count, 0);
        insert_frames(&cache, 1, run_index..run_index + 1, 3);
        cache.insert_page(1, &make_key(1, run_index), &[7; 5000]);
        cache.save(VERSION);
    }
}

#[test]
fn keeps_what_fits_after_a_change_of_capacity() {
    for (capacity, expected) in [(2 * CAPACITY, 128), (CAPACITY / 2, 64), (MIB, 0), (0, 0)] {
        let directory = save_full_cache();
        assert_eq!(count_hits(&restore_cache(directory.path(), capacity), 1, 0..128, 16), expected);
        assert!(sum_file_sizes(directory.path()) <= 4096 + capacity * 1012 / 1000, "capacity={capacity}");
    }
}

#[test]
fn overwrites_saved_segments_only_after_they_are_restored_or_discarded() {
    for is_restored in [true, false] {
        let directory = save_full_cache();
        let cache = open_cache(directory.path(), CAPACITY).unwrap();
        let mut saved = cache.find_saved().unwrap();
        insert_frames(&cache, 2, 0..16, 16);
        assert_eq!(count_hits(&cache, 1, 0..128, 16), 0);
        if is_restored {
            assert!(!saved.restore_batch())
        } else {
            drop(saved)
        }
        assert_eq!(count_hits(&cache, 1, 0..128, 16), if is_restored { 128 } else { 0 });
        insert_frames(&cache, 2, 0..128, 16);
        assert_eq!(count_hits(&cache, 2, 0..128, 16), if is_restored { 8 + 4 } else { 128 });
    }
}

#[test]
fn ignores_the_cache_of_another_store() {
    let directory = save_full_cache();
    let cache = Arc::into_inner(open_cache(directory.path(), CAPACITY).unwrap()).unwrap();
    assert!(Arc::new(cache.with_store_name("other".into())).find_saved().is_none());
}

#[test]
fn does_not_pass_on_discarded_entries() {
    let directory = save_full_cache();
    let cache = open_cache(directory.path(), CAPACITY).unwrap();
    drop(cache.find_saved().unwrap());
    cache.save(VERSION);
    drop(cache);
    assert_eq!(count_hits(&restore_cache(directory.path(), CAPACITY), 1, 0..128, 16), 0);
}

#[test]
fn stale_header_restores_nothing_that_was_cached_after_it() {
    let directory = save_full_cache();
    let index_path = directory.path().join("index.cache");
    let stale_index = fs::read(&index_path).unwrap();
    let header_size = stale_index.len() - 128 * 16 * 24;
    let cache = restore_cache(directory.path(), CAPACITY);
    insert_frames(&cache, 2, 0..16, 16);
    cache.save(StoreVersion { log_id: 3, nonce: 4 });
    drop(cache);
    let index = fs::read(&index_path).unwrap();
    fs::write(&index_path, [&stale_index[..header_size], &index[header_size..]].concat()).unwrap();

    let cache = restore_cache(directory.path(), CAPACITY);
    assert_eq!(count_hits(&cache, 1, 0..128, 16), 112);
    assert_eq!(count_hits(&cache, 2, 0..16, 16), 0);
}

#[test]
fn returns_no_wrong_block_and_refills_after_damage_to_saved_files() {
    let mut hit_count = 0;
    for seed in 0..60 {
        let (directory, mut random) = (save_full_cache(), SmallRng::seed_from_u64(seed));
        let path = directory.path().join(if seed % 4 == 0 { "frames-03.cache" } else { "index.cache" });
        let mut bytes = fs::read(&path).unwrap();
        let length = bytes.len();
        match seed % 3 {
            0 => bytes.truncate(random.random_range(0..length)),
            1 => (0..seed * 20).for_each(|_| bytes[random.random_range(length / 40..length)] = random.random()),
            // Whole records, which then describe other blocks.
            _ => bytes.copy_within(length - 24 * 500.., length - 24 * random.random_range(501..2000)),
        }
        fs::write(&path, bytes).unwrap();

        let cache = restore_cache(directory.path(), 2 * CAPACITY);
        hit_count += count_hits(&cache, 1, 0..128, 16);
        insert_frames(&cache, 1, 0..128, 16);
        assert_eq!(count_hits(&cache, 1, 0..128, 16), 128, "seed={seed}");
    }
    assert!((1..60 * 128).contains(&hit_count), "hit_count={hit_count}");
}

#[test]
fn release_that_ends_after_its_withdrawal_leaves_the_cache_writable() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Arc::new(FileStorage::new(directory.path(), CAPACITY));
    storage.open_directory().unwrap();
    let cache = Arc::new(Cache::with_storage(storage.clone(), CAPACITY));
    storage.set_release_requested(true);
    storage.update_directory_lock().unwrap();
    drop(open_cache(directory.path(), CAPACITY).unwrap());
    storage.set_release_requested(false);
    // The second call stands for that of an earlier request, which a stalled device has delayed.
    (0..2).for_each(|_| storage.update_directory_lock().unwrap());
    insert_frames(&cache, 1, 0..4, 3);
    assert_eq!(count_hits(&cache, 1, 0..4, 3), 4);
    assert!(open_cache(directory.path(), CAPACITY).is_err());
}
