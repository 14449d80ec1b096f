//! The cache through its public interface, with damaged and missing storage.

mod encryption;
mod erasure;
mod eviction;
mod memory;
mod restart;
mod retention;
mod writeback;

use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use wakedisk_cache::{Area, Cache, CacheStorage, FileStorage, FrameKey, Lookup, MemoryStorage, Position};

const BLOCK_SIZE: usize = 4096;
const MIB: u64 = 1 << 20;

fn make_key(owner: u128, sequence: u64) -> FrameKey {
    FrameKey { disk_id: owner, epoch: 1, sequence, offset: 0 }
}

fn make_frame(key: &FrameKey, block_count: usize) -> Bytes {
    let base = u64::try_from(key.disk_id).unwrap() << 48 | key.sequence << 16;
    let blocks = (0..block_count as u64).map(|block| (base + block).to_le_bytes().repeat(BLOCK_SIZE / 8));
    blocks.collect::<Vec<_>>().concat().into()
}

fn insert_frames(cache: &Cache, owner: u128, sequences: Range<u64>, block_count: usize) {
    let keys = sequences.map(|sequence| make_key(owner, sequence));
    cache.insert(owner, &keys.map(|key| (key, vec![make_frame(&key, block_count)])).collect::<Vec<_>>());
}

/// Reads the frames, and asserts that every hit has the inserted content.
fn count_hits(cache: &Cache, owner: u128, sequences: Range<u64>, block_count: usize) -> usize {
    let mut buffer = vec![0; block_count * BLOCK_SIZE];
    let is_hit = |key: &FrameKey| {
        let lookup = cache.try_read(key, 0, &mut buffer);
        let is_hit = lookup == Lookup::Hit || (lookup == Lookup::WouldBlock && cache.read(key, 0, &mut buffer));
        assert!(!is_hit || buffer == make_frame(key, block_count), "wrong content for {key:?}");
        is_hit
    };
    sequences.map(|sequence| make_key(owner, sequence)).filter(is_hit).count()
}

fn create_memory_cache(capacity: u64) -> (Cache, Arc<MemoryStorage>) {
    let storage = Arc::new(MemoryStorage::new());
    (Cache::with_storage(storage.clone(), capacity), storage)
}

fn open_cache(directory: &Path, capacity: u64) -> io::Result<Arc<Cache>> {
    let storage = FileStorage::new(directory, capacity);
    storage.open_directory()?;
    Ok(Arc::new(Cache::with_storage(Arc::new(storage), capacity)))
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn sum_file_sizes(directory: &Path) -> u64 {
    list_files(directory).iter().map(|path| path.metadata().unwrap().len()).sum()
}

#[test]
fn reads_any_block_range_of_a_frame_with_unaligned_parts() {
    let (cache, _) = create_memory_cache(MIB);
    let key = make_key(1, 1);
    let frame = make_frame(&key, 4);
    cache.insert(1, &[(key, vec![frame.slice(..100), Bytes::new(), frame.slice(100..)])]);
    let mut buffer = vec![0; 2 * BLOCK_SIZE];
    assert_eq!(cache.try_read(&key, 1, &mut buffer), Lookup::Hit);
    assert_eq!(buffer, frame[BLOCK_SIZE..3 * BLOCK_SIZE]);
    for (first_block, length) in [(3, 2 * BLOCK_SIZE), (usize::MAX, BLOCK_SIZE), (0, 100), (0, 17 * BLOCK_SIZE)] {
        assert_eq!(cache.try_read(&key, first_block, &mut vec![0; length]), Lookup::Miss);
    }
    assert!(cache.contains(&key));
}

#[test]
fn reads_pages_of_any_length_beside_frames_with_the_same_key() {
    let (cache, storage) = create_memory_cache(8 * MIB);
    for (sequence, length) in (0..).zip([1, 4096, 4097, 65_536, 65_537, 1_000_000]) {
        let (key, mut buffer) = (make_key(1, sequence), vec![0; length]);
        let expected = make_frame(&make_key(2, sequence), 256).slice(..length);
        insert_frames(&cache, 1, sequence..sequence + 1, 16);
        assert!(!cache.contains_page(&key) && !cache.read_page(&key, &mut buffer));
        cache.insert_page(1, &key, &expected);
        assert!(cache.contains_page(&key));
        assert_eq!(cache.try_read_page(&key, &mut buffer), Lookup::Hit);
        assert!(buffer == expected, "length={length}");
    }
    assert_eq!(count_hits(&cache, 1, 0..6, 16), 6);
    storage.corrupt(1, 100);
    assert!(!cache.read_page(&make_key(1, 5), &mut vec![0; 1_000_000]));
}

#[test]
fn skips_invalid_and_duplicate_frames() {
    let (cache, _) = create_memory_cache(MIB);
    for length in [0, 100, 17 * BLOCK_SIZE] {
        cache.insert(1, &[(make_key(1, 0), vec![vec![1; length].into()])]);
    }
    assert_eq!(cache.get_statistics().used_bytes, 0);
    insert_frames(&cache, 1, 0..2, 16);
    for _ in 0..100 {
        insert_frames(&cache, 1, 1..2, 16);
    }
    assert_eq!(count_hits(&cache, 1, 0..2, 16), 2);
}

#[test]
fn stays_within_any_capacity() {
    for capacity in [0, 1, 4096, 12_289, 65_536, 100_000, MIB, 5 * MIB + 1] {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(directory.path(), capacity).unwrap();
        for sequence in 0..300 {
            let (owner, block_count) = (u128::from(sequence % 7), 1 + (sequence % 16) as usize);
            insert_frames(&cache, owner, sequence..sequence + 1, block_count);
            let expected = usize::from((block_count * BLOCK_SIZE) as u64 <= capacity);
            assert_eq!(count_hits(&cache, owner, sequence..sequence + 1, block_count), expected);
            assert!(cache.get_statistics().used_bytes <= capacity);
        }
        let [index_size, origins_size] =
            ["index.cache", "origins.cache"].map(|name| directory.path().join(name).metadata().unwrap().len());
        assert!(sum_file_sizes(directory.path()) - index_size - origins_size <= capacity);
        assert!(index_size <= 4096 + capacity * 6 / 1000);
        assert!(origins_size <= capacity * 6 / 1000);
    }
}

#[test]
fn misses_and_refills_after_storage_faults() {
    let (cache, storage) = create_memory_cache(8 * MIB);
    insert_frames(&cache, 1, 0..20, 1);
    storage.corrupt(7, 2);
    assert_eq!(count_hits(&cache, 1, 0..20, 1), 10);
    assert_eq!(cache.get_statistics().corruption_count, 10);
    storage.wipe();
    assert_eq!(count_hits(&cache, 1, 0..20, 1), 0);
    storage.set_full(true);
    insert_frames(&cache, 1, 0..5000, 1);
    assert_eq!(cache.get_statistics().used_bytes, 0);
    assert!(cache.get_statistics().write_error_count > 0);
    storage.set_full(false);
    storage.set_nonresident(true);
    insert_frames(&cache, 1, 0..1000, 1);
    assert_eq!(cache.try_read(&make_key(1, 0), 0, &mut [0; BLOCK_SIZE]), Lookup::WouldBlock);
    assert_eq!(count_hits(&cache, 1, 0..1000, 1), 1000);
}

#[test]
fn misses_and_refills_after_files_are_truncated_or_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path(), 8 * MIB).unwrap();
    for content in [Vec::new(), vec![0x55; 512 << 10]] {
        insert_frames(&cache, 1, 0..40, 16);
        assert_eq!(count_hits(&cache, 1, 0..40, 16), 40);
        list_files(directory.path()).iter().for_each(|path| fs::write(path, &content).unwrap());
        assert_eq!(count_hits(&cache, 1, 0..40, 16), 0);
    }
}

#[test]
fn recreates_and_locks_a_deleted_directory() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("cache");
    let cache = open_cache(&directory, 8 * MIB).unwrap();
    insert_frames(&cache, 1, 0..40, 16);
    fs::remove_dir_all(&directory).unwrap();
    insert_frames(&cache, 1, 40..80, 16);
    assert_eq!(count_hits(&cache, 1, 0..40, 16), 0);
    assert_eq!(count_hits(&cache, 1, 40..80, 16), 40);
    assert!(sum_file_sizes(&directory) > 0);
    assert!(open_cache(&directory, MIB).is_err());
}

#[test]
fn opens_a_private_locked_directory_and_replaces_files_that_are_not_private() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("cache");
    let get_mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    let cache = open_cache(&directory, MIB).unwrap();
    insert_frames(&cache, 1, 0..4, 16);
    let files = list_files(&directory);
    assert_eq!(get_mode(&directory), 0o700);
    assert!(files.iter().all(|path| get_mode(path) == 0o600));

    let error = open_cache(&directory, MIB).err().unwrap();
    assert!(error.to_string().contains("another host is using it"), "{error}");
    assert_eq!(list_files(&directory), files);
    drop(cache);

    let unrelated = directory.join("unrelated");
    fs::write(&unrelated, "kept").unwrap();
    fs::set_permissions(&files[0], fs::Permissions::from_mode(0o644)).unwrap();
    for path in &files[1..] {
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink(&unrelated, path).unwrap();
    }
    insert_frames(&open_cache(&directory, MIB).unwrap(), 1, 0..16, 16);
    assert!(files.iter().all(|path| get_mode(path) == 0o600));
    assert_eq!(fs::read(unrelated).unwrap(), b"kept");
}

#[test]
fn returns_correct_blocks_during_concurrent_eviction() {
    let directory = tempfile::tempdir().unwrap();
    let cache = &open_cache(directory.path(), MIB).unwrap();
    std::thread::scope(|scope| {
        for owner in 0..8 {
            scope.spawn(move || {
                for sequence in (0..2000).step_by(4) {
                    insert_frames(cache, owner % 4, sequence..sequence + 4, 5);
                    count_hits(cache, (owner + 1) % 4, sequence.saturating_sub(8)..sequence + 4, 5);
                    count_hits(cache, owner % 4, sequence..sequence + 4, 5);
                    if sequence % 100 == 0 {
                        cache.release_owner(owner % 4);
                    }
                }
            });
        }
    });
    let indexed_count: usize = (0..4).map(|owner| count_hits(cache, owner, 0..2000, 5)).sum();
    let statistics = cache.get_statistics();
    assert!(statistics.hit_count > 0);
    assert_eq!(statistics.used_bytes, (indexed_count * 5 * BLOCK_SIZE) as u64);
}

/// Runs a callback between a read's index lookup and its storage access.
#[derive(Default)]
struct InterruptedStorage {
    storage: MemoryStorage,
    before_read: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl CacheStorage for InterruptedStorage {
    fn read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        if let Some(callback) = self.before_read.lock().take() {
            callback();
        }
        self.storage.read(position, buffer)
    }

    fn try_read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        self.read(position, buffer)
    }

    fn write(&self, position: Position, data: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.storage.write(position, data)
    }
}

#[test]
fn misses_when_a_block_with_an_equal_checksum_replaces_the_one_being_read() {
    let [first, second] = make_blocks_with_equal_crc();
    let storage = Arc::new(InterruptedStorage::default());
    let cache = Arc::new(Cache::with_storage(storage.clone(), BLOCK_SIZE as u64));
    cache.insert(1, &[(make_key(1, 0), vec![first])]);
    let writer = cache.clone();
    *storage.before_read.lock() = Some(Box::new(move || writer.insert(2, &[(make_key(2, 0), vec![second])])));
    assert!(!cache.read(&make_key(1, 0), 0, &mut [0; BLOCK_SIZE]));
    assert_eq!(cache.get_statistics().corruption_count, 0);
}

fn make_blocks_with_equal_crc() -> [Bytes; 2] {
    let [first, second] = [1, 2].map(|byte| {
        let payload = vec![byte; BLOCK_SIZE - 8];
        Bytes::from([&payload[..], &crc_fast::crc64_nvme(&payload).to_le_bytes()].concat())
    });
    assert_eq!(crc_fast::crc64_nvme(&first), crc_fast::crc64_nvme(&second));
    [first, second]
}

#[test]
fn misses_when_the_storage_returns_another_block_with_an_equal_crc() {
    let [first, second] = make_blocks_with_equal_crc();
    let (cache, storage) = create_memory_cache(MIB);
    cache.insert(1, &[(make_key(1, 0), vec![first])]);
    storage.write(Position { area: Area::Data, segment_index: 0, offset: 0 }, &mut [IoSlice::new(&second)]).unwrap();
    assert!(!cache.read(&make_key(1, 0), 0, &mut [0; BLOCK_SIZE]));
    assert_eq!(cache.get_statistics().corruption_count, 1);
}
