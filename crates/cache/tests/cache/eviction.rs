//! Which data a full cache keeps. Each cache here holds 1,024 frames of 16 blocks.

use super::*;

const CAPACITY: u64 = 64 * MIB;

/// Reads each frame, and inserts it after a miss. Returns the number of hits.
fn read_through(cache: &Cache, owner: u128, sequences: Range<u64>) -> usize {
    let read_frame = |sequence| {
        let hit_count = count_hits(cache, owner, sequence..sequence + 1, 16);
        insert_frames(cache, owner, sequence..sequence + 1, 16);
        hit_count
    };
    sequences.map(read_frame).sum()
}

fn insert_frame(cache: &Cache, key: FrameKey, is_prefetched: bool) {
    let frames = [(key, vec![make_frame(&key, 16)])];
    cache.insert_frames(
        key.disk_id,
        is_prefetched,
        &frames.map(|(key, parts)| wakedisk_cache::NewFrame { key, parts, cipher: None }),
    );
}

fn fill_with_idle_owners(cache: &Cache, pass_count: usize) {
    for owner in 100..164 {
        (0..pass_count).for_each(|_| _ = read_through(cache, owner, 0..16));
    }
}

/// Inserts five times the capacity, and reads each frame `read_count` times, 32 frames behind the inserts.
fn scan_frames(cache: &Cache, owner: u128, read_count: usize) {
    for sequence in 10_000..15_120 {
        insert_frames(cache, owner, sequence + 32..sequence + 33, 16);
        (0..read_count).for_each(|_| _ = count_hits(cache, owner, sequence..sequence + 1, 1));
    }
}

#[test]
fn gives_the_space_of_idle_owners_to_a_busy_one() {
    for idle_pass_count in [1, 3] {
        let (cache, _) = create_memory_cache(CAPACITY);
        fill_with_idle_owners(&cache, idle_pass_count);
        (0..10).for_each(|_| _ = read_through(&cache, 1, 0..768));
        assert_eq!(read_through(&cache, 1, 0..768), 768, "idle_pass_count={idle_pass_count}");
    }
}

#[test]
fn keeps_a_working_set_during_a_scan() {
    // A bulk write, a sequential read, small reads of compressed frames, and a scan by the working set's owner.
    for (scan_owner, read_count) in [(2, 0), (2, 1), (2, 16), (1, 1)] {
        let (cache, _) = create_memory_cache(CAPACITY);
        (0..3).for_each(|_| _ = read_through(&cache, 1, 0..700));
        scan_frames(&cache, scan_owner, read_count);
        assert_eq!(count_hits(&cache, 1, 0..700, 16), 700, "scan_owner={scan_owner} read_count={read_count}");
    }
}

#[test]
fn limits_a_scan_to_a_16th_of_a_cache_that_is_all_in_use() {
    for (is_prefetched, read_count) in [(false, 0), (false, 1), (true, 1)] {
        let (cache, _) = create_memory_cache(CAPACITY);
        (0..3).for_each(|_| _ = read_through(&cache, 1, 0..1024));
        for sequence in 0..5000 {
            insert_frame(&cache, make_key(2, sequence + 32), is_prefetched);
            (0..read_count)
                .for_each(|_| assert_eq!(count_hits(&cache, 2, sequence..sequence + 1, 16), (sequence >= 32).into()));
        }
        assert_eq!(count_hits(&cache, 1, 0..1024, 16), 1024 - 64 - 4, "is_prefetched={is_prefetched}");
        assert_eq!(cache.get_probation_capacity(), CAPACITY / 16);
    }
}

#[test]
fn keeps_the_prefetch_of_a_wake_in_a_cache_that_is_all_in_use() {
    let (cache, _) = create_memory_cache(CAPACITY);
    (0..3).for_each(|_| _ = read_through(&cache, 1, 0..1024));
    (0..256).for_each(|sequence| insert_frame(&cache, make_key(2, sequence), true));
    assert_eq!(count_hits(&cache, 2, 0..256, 16), 256);
}

#[test]
fn keeps_unread_data_during_a_scan_that_uses_all_free_space() {
    let (cache, _) = create_memory_cache(CAPACITY);
    insert_frames(&cache, 1, 0..256, 16);
    insert_frames(&cache, 2, 0..2000, 16);
    assert_eq!(count_hits(&cache, 1, 0..256, 16), 256);
    assert_eq!(count_hits(&cache, 2, 0..2000, 16), 768);
}

#[test]
fn limits_a_scan_of_a_full_cache_to_a_quarter_and_keeps_older_pages() {
    let (cache, _) = create_memory_cache(CAPACITY);
    (0..100).for_each(|sequence| cache.insert_page(1, &make_key(1, sequence), &[7; 20_000]));
    fill_with_idle_owners(&cache, 3);
    scan_frames(&cache, 1, 1);
    assert_eq!(count_hits(&cache, 1, 10_000..16_000, 16), 256 + 4);
    assert!((0..100).all(|sequence| cache.read_page(&make_key(1, sequence), &mut [0; 20_000])));
}

#[test]
fn evicts_unused_pages_for_data_that_is_in_use() {
    let (cache, _) = create_memory_cache(CAPACITY);
    (0..1024).for_each(|sequence| cache.insert_page(1, &make_key(1, sequence), &vec![7; 65_536]));
    (0..20).for_each(|_| _ = read_through(&cache, 2, 0..512));
    assert_eq!(read_through(&cache, 2, 0..512), 512);
}

#[test]
fn counts_released_owners_as_one_owner() {
    let (cache, _) = create_memory_cache(CAPACITY);
    insert_frames(&cache, 1000, 0..256, 16);
    for owner in 1..=100 {
        insert_frames(&cache, owner, 0..32, 16);
        cache.release_owner(owner);
    }
    assert_eq!(count_hits(&cache, 1000, 0..256, 16), 256);
    assert_eq!(count_hits(&cache, 1, 0..32, 16), 0);
    assert_eq!(count_hits(&cache, 100, 0..32, 16), 32);
}

#[test]
fn keeps_data_that_is_read_once_between_bursts_of_its_owner() {
    let (cache, _) = create_memory_cache(CAPACITY);
    insert_frames(&cache, 1, 0..128, 16);
    for round in 1..20 {
        assert_eq!(count_hits(&cache, 1, 0..128, 16), 128, "round={round}");
        insert_frames(&cache, 1, round * 512..(round + 1) * 512, 16);
    }
}
