//! Journals under random use, with a crash at every store, damage in every byte, and no space.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_format::{AttachmentId, BLOCK_SIZE, ChangeSet, Location, Masks, PackId, PackPosition};
use wakedisk_journal::{
    Budget, Change, JournalError, MappedFile, MemoryStorage, Origin, Reservation, SEGMENT_SIZE, Storage, StorageId,
    WriteJournal,
};

/// The value of each block that a generation changes. A block of zeros has the value 0.
type Changes = BTreeMap<u64, u32>;

fn get_attachment_id() -> AttachmentId {
    7.into()
}

fn create_journal(storage: impl Storage + 'static, budget: &Arc<Budget>) -> WriteJournal {
    let origin = Origin { attachment_id: get_attachment_id(), wake_nonce: 1, generation: 0 };
    WriteJournal::create(Box::new(storage), budget.clone(), origin, b"metadata".to_vec())
}

fn open_journal(storage: impl Storage + 'static) -> Result<WriteJournal, JournalError> {
    WriteJournal::open(Box::new(storage), Budget::new(1 << 30), get_attachment_id())
}

fn encode_blocks(changes: &Changes) -> Vec<(u64, Vec<u8>)> {
    Vec::from_iter(changes.iter().map(|(block, value)| (*block, value.to_le_bytes().repeat(BLOCK_SIZE / 4))))
}

fn iter_changes(blocks: &[(u64, Vec<u8>)]) -> impl Iterator<Item = Change<'_>> {
    blocks.iter().map(|(block, data)| match data[..4] {
        [0, 0, 0, 0] => Change::Zeroes(*block..block + 1),
        _ => Change::Block(*block, data),
    })
}

fn append_blocks(journal: &mut WriteJournal, blocks: std::ops::Range<u64>, value: u32) {
    journal.append_changes(iter_changes(&encode_blocks(&blocks.map(|block| (block, value)).collect())));
}

/// A block becomes the chunk with its index, and its value the offset of that chunk's frame.
fn encode_extents(changes: &Changes) -> ChangeSet {
    let pack = PackId { disk_id: 1.into(), position: PackPosition::default() };
    let rows = changes.iter().map(|(block, value)| {
        (u32::try_from(*block).unwrap(), Location { pack, offset: *value, length: 100 }, Masks { stored: 1, live: 1 })
    });
    ChangeSet { zeroed: Vec::new(), fragments: rows.collect() }
}

fn read_generations(journal: &WriteJournal) -> BTreeMap<u64, Changes> {
    let mut generations = BTreeMap::<u64, Changes>::new();
    let result = journal.visit_changes(|generation, change| {
        let changes = generations.entry(generation).or_default();
        match change {
            Change::Block(block, data) => _ = changes.insert(block, u32::from_le_bytes(data[..4].try_into().unwrap())),
            Change::Zeroes(blocks) => changes.extend(blocks.map(|block| (block, 0))),
            Change::Extents(extents) => {
                changes.extend(extents.fragments.iter().map(|row| (row.0.into(), row.1.offset)))
            }
            Change::Spill(_) => unreachable!("no test here spills"),
        }
    });
    result.map(|()| generations).unwrap()
}

/// Uses a journal as a disk does, and knows what it must contain.
struct Driver {
    journal: WriteJournal,
    random: SmallRng,
    generations: BTreeMap<u64, Changes>,
    durable_generation: u64,
    open: Changes,
    uploads: Vec<(u64, PackPosition, Changes)>,
    /// The finished uploads of each generation.
    stored: BTreeMap<u64, Changes>,
    next_value: u32,
}

impl Driver {
    fn new(seed: u64, storage: &MemoryStorage, budget: &Arc<Budget>) -> Self {
        let (journal, random) = (create_journal(storage.clone(), budget), SmallRng::seed_from_u64(seed));
        let (generations, open, uploads, stored) = Default::default();
        Self { journal, random, generations, durable_generation: 0, open, uploads, stored, next_value: 0 }
    }

    fn run_step(&mut self) {
        let generation = self.journal.generation() + 1;
        let committed_generation = self.uploads.first().map_or(generation, |upload| upload.0) - 1;
        self.next_value += 1;
        match self.random.random_range(0..14) {
            0..6 => {
                let (first, count) = (self.random.random_range(0..40), [1, 1, 3, 20][self.random.random_range(0..4)]);
                let value = if self.random.random_bool(0.1) { 0 } else { self.next_value };
                append_blocks(&mut self.journal, first..first + count, value);
                self.open.extend((first..first + count).map(|block| (block, value)));
                self.generations.entry(generation).or_default().extend(&self.open);
            }
            6 | 7 if self.generations.contains_key(&generation) => {
                self.journal.record_cut();
                self.open.clear();
            }
            8 => {
                self.durable_generation = self.random.random_range(self.durable_generation..=committed_generation);
                self.journal.truncate(self.durable_generation);
            }
            9 if !self.open.is_empty() => self.journal.replace_open_changes(iter_changes(&encode_blocks(&self.open))),
            10 if !self.open.is_empty() => {
                let mut pack = PackPosition { epoch: 1, sequence: u64::from(self.next_value) * 2 };
                for _ in 0..self.random.random_range(1..=2) {
                    let remaining = self.open.split_off(&self.random.random_range(0..70));
                    pack.sequence += 1;
                    self.uploads.push((generation, pack, std::mem::replace(&mut self.open, remaining)));
                }
                self.journal.begin_upload(pack, iter_changes(&encode_blocks(&self.open)));
            }
            11 | 12 if !self.uploads.is_empty() => {
                let (generation, pack, changes) = self.uploads.remove(0);
                self.journal.finish_upload(generation, pack, &encode_extents(&changes));
                self.stored.entry(generation).or_default().extend(changes);
            }
            _ => match self.stored.get(&(committed_generation + 1)) {
                Some(stored) => {
                    self.durable_generation = committed_generation;
                    self.journal.replace_stored_changes(committed_generation + 1, None, &encode_extents(stored));
                }
                None => self.journal.trim(),
            },
        }
    }
}

#[test]
fn has_the_state_before_or_after_an_operation_whichever_store_a_crash_follows() {
    for seed in 0..12 {
        // Every third seed runs out of space.
        let max_bytes = if seed % 3 == 0 { 6 * SEGMENT_SIZE as u64 } else { 1 << 30 };
        for change_count in (0..).step_by(if seed < 3 { 1 } else { 7 }) {
            let (storage, budget) = (MemoryStorage::default(), Budget::new(max_bytes));
            let mut driver = Driver::new(seed, &storage, &budget);
            storage.crash_after(change_count);
            let mut previous = BTreeMap::new();
            for _ in (0..60).take_while(|_| !storage.has_crashed()) {
                previous = driver.generations.clone();
                driver.run_step();
            }
            let journal = open_journal(storage.take_snapshot()).unwrap();
            let (actual, first) = (read_generations(&journal), journal.base_generation() + 1);
            let expected = [previous.split_off(&first), driver.generations.split_off(&first)];
            assert!(expected.contains(&actual), "seed={seed} change_count={change_count}");
            assert!(first - 1 <= driver.durable_generation || budget.get_overflow_count() > 0, "seed={seed}");
            if !storage.has_crashed() {
                assert_eq!(actual, expected[1], "seed={seed}");
                break;
            }
        }
    }
}

#[test]
fn continues_after_it_was_opened_again() {
    for seed in 0..100 {
        let (storage, budget) = (MemoryStorage::default(), Budget::new(1 << 30));
        let mut driver = Driver::new(seed, &storage, &budget);
        for _ in 0..10 {
            (0..20).for_each(|_| driver.run_step());
            driver.journal =
                WriteJournal::open(Box::new(storage.clone()), budget.clone(), get_attachment_id()).unwrap();
            let expected = driver.generations.clone().split_off(&(driver.journal.base_generation() + 1));
            assert_eq!(read_generations(&driver.journal), expected, "seed={seed}");
            // The data of unfinished uploads is in memory again.
            let generation = driver.journal.generation() + 1;
            let uploads = std::mem::take(&mut driver.uploads).into_iter().filter(|upload| upload.0 == generation);
            driver.open = uploads.flat_map(|upload| upload.2).chain(std::mem::take(&mut driver.open)).collect();
            let mut open = driver.generations.get(&generation).cloned().unwrap_or_default();
            open.retain(|block, _| {
                driver.open.contains_key(block)
                    || !driver.stored.get(&generation).is_some_and(|stored| stored.contains_key(block))
            });
            driver.open = open;
        }
        drop(driver);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}

#[test]
fn refuses_or_ignores_damage_in_any_byte() {
    let (mut storage, budget) = (MemoryStorage::default(), Budget::new(1 << 30));
    let mut journal = create_journal(storage.clone(), &budget);
    append_blocks(&mut journal, 0..1, 1);
    journal.begin_upload(PackPosition::default(), []);
    journal.finish_upload(1, PackPosition::default(), &encode_extents(&[(0, 1)].into()));
    journal.record_cut();
    append_blocks(&mut journal, 1..2, 2);
    let get_content = |journal: &mut WriteJournal| {
        (read_generations(journal), journal.generation(), journal.resolve_wake_nonce(0), journal.metadata().to_vec())
    };
    let (expected, mut refusal_count) = (get_content(&mut journal), 0);
    for offset in storage.list_pages().into_iter().flatten() {
        let mut byte = [0];
        storage.read(offset, &mut byte);
        storage.write(offset, &[byte[0] ^ 1 << (offset % 8)]);
        match open_journal(storage.take_snapshot()) {
            Ok(mut journal) => assert_eq!(get_content(&mut journal), expected, "offset={offset}"),
            Err(_) => refusal_count += 1,
        }
        storage.write(offset, &byte);
    }
    assert!(refusal_count > BLOCK_SIZE, "refusal_count={refusal_count}");
}

#[test]
fn refuses_another_boot_a_copy_another_attachment_and_an_abandoned_guest() {
    let (storage, budget) = (MemoryStorage::default(), Budget::new(1 << 30));
    let journal = create_journal(storage.clone(), &budget);
    for (id, expected) in [((1, 0), JournalError::OtherBoot), ((0, 1), JournalError::Copied)] {
        let copy = storage.take_snapshot();
        copy.set_id(StorageId { boot_id: id.0, file_id: id.1 });
        assert_eq!(open_journal(copy).err(), Some(expected));
    }
    assert_eq!(WriteJournal::open(Box::new(storage.clone()), budget, 8.into()).err(), Some(JournalError::Copied));
    journal.abandon();
    assert_eq!(open_journal(storage).err(), Some(JournalError::Abandoned));
}

#[test]
fn handover_ends_with_either_an_adoption_or_a_resumption() {
    let storage = MemoryStorage::default();
    create_journal(storage.clone(), &Budget::new(1 << 30)).begin_handover(2);
    let open_snapshot = || open_journal(storage.take_snapshot()).unwrap();
    assert_eq!([1, 2, 3].map(|head_nonce| open_snapshot().resolve_wake_nonce(head_nonce)), [1, 2, 1]);
    assert_eq!([1, 2].map(|nonce| open_snapshot().is_adoptable(nonce)), [false, true]);

    let mut adopted = open_snapshot();
    adopted.finish_handover(2);
    assert_eq!((adopted.is_in_transit(2), adopted.resolve_wake_nonce(1)), (false, 2));

    let mut resumed = open_snapshot();
    assert_eq!((resumed.resolve_wake_nonce(2), resumed.prepare_wake_nonce(3)), (2, 3));
    assert_eq!((resumed.is_in_transit(2), resumed.is_adoptable(2)), (true, false));
    assert_eq!((resumed.resolve_wake_nonce(3), resumed.resolve_wake_nonce(2), resumed.is_in_transit(2)), (3, 3, false));
}

#[test]
fn bulk_writer_overflows_without_taking_the_space_of_small_writers_and_recovers_at_its_next_flush() {
    let budget = Budget::new(256 * SEGMENT_SIZE as u64);
    let [mut bulk, mut small] = [(); 2].map(|()| create_journal(MemoryStorage::default(), &budget));
    for index in 0..256 {
        append_blocks(&mut bulk, index * 16..index * 16 + 16, 1);
        assert!(budget.get_used_bytes() <= 224 * SEGMENT_SIZE as u64);
    }
    append_blocks(&mut small, 0..100, 1);
    assert_eq!((bulk.base_generation(), small.base_generation(), budget.get_overflow_count()), (1, 0, 1));
    bulk.trim();
    assert!(budget.get_used_bytes() <= 8 * SEGMENT_SIZE as u64);
    bulk.record_cut();
    append_blocks(&mut bulk, 0..1, 2);
    assert_eq!(read_generations(&bulk), [(2, [(0, 2)].into())].into());
}

#[test]
fn reuses_one_segment_for_serial_flushes_and_releases_idle_ones() {
    let (storage, budget) = (MemoryStorage::default(), Budget::new(1 << 30));
    let mut journal = create_journal(storage.clone(), &budget);
    for (block_count, expected_segment_count) in [(1, 1), (1, 1), (1, 1), (160, 10)] {
        append_blocks(&mut journal, 0..block_count, 1);
        journal.record_cut();
        journal.truncate(journal.generation());
        assert_eq!(budget.get_used_bytes(), expected_segment_count * SEGMENT_SIZE as u64);
    }
    (0..40).for_each(|_| journal.trim());
    assert_eq!(budget.get_used_bytes(), SEGMENT_SIZE as u64);
    journal.close();
    assert_eq!((budget.get_used_bytes(), storage.list_pages().len()), (0, 1));
}

#[test]
fn file_grows_stays_locked_without_a_descriptor_and_is_refused_once_truncated() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let (path, budget) = (directory.path().join("journal"), Budget::new(1 << 30));
    let open_file = || MappedFile::open(&path, budget.get_max_journal_size(), 1);
    let mut journal = create_journal(MappedFile::create(&path, budget.get_max_journal_size(), 1).unwrap(), &budget);
    append_blocks(&mut journal, 0..1000, 1);
    let expected = read_generations(&journal);
    assert_eq!(expected[&1].len(), 1000);
    assert_eq!(open_file().err().unwrap().kind(), ErrorKind::WouldBlock);
    drop(journal);
    assert_eq!(read_generations(&open_journal(open_file().unwrap()).unwrap()), expected);
    for size in [2 << 20, 5000, 0] {
        std::fs::File::options().write(true).open(&path).unwrap().set_len(size).unwrap();
        assert!(matches!(open_journal(open_file().unwrap()), Err(JournalError::Damaged(_))), "size={size}");
    }
}

#[test]
fn moves_to_another_storage_only_with_space_and_without_a_reservation() {
    let (first, second, budget) = (MemoryStorage::default(), MemoryStorage::default(), Budget::new(1 << 30));
    second.set_id(StorageId { boot_id: 0, file_id: 2 });
    let mut journal = create_journal(first.clone(), &budget);
    append_blocks(&mut journal, 0..100, 1);
    journal.record_cut();
    let reservation = reserve_blocks(&mut journal, 0..100, 2);
    assert!(!journal.move_to_storage(Box::new(MemoryStorage::default())));
    assert!(journal.append_reservation(reservation));
    journal.truncate(1);
    let full = MemoryStorage::default();
    full.set_full(true);
    assert!(!journal.move_to_storage(Box::new(full)));
    open_journal(first.take_snapshot()).unwrap();

    assert!(journal.move_to_storage(Box::new(second.clone())));
    append_blocks(&mut journal, 100..200, 3);
    let expected = Changes::from_iter((0..200).map(|block| (block, if block < 100 { 2 } else { 3 })));
    assert_eq!(read_generations(&open_journal(second.take_snapshot()).unwrap()), [(2, expected)].into());
    assert!(matches!(open_journal(first), Err(JournalError::Abandoned)));
}

fn reserve_blocks(journal: &mut WriteJournal, blocks: std::ops::Range<u64>, value: u32) -> Reservation {
    let blocks = encode_blocks(&blocks.map(|block| (block, value)).collect());
    let mut reservation = journal.reserve_changes(blocks.len()).unwrap();
    reservation.write_changes(iter_changes(&blocks));
    reservation
}

#[test]
fn reservations_take_effect_atomically_and_in_the_order_of_their_appends() {
    let create_changes = |parts: &[(std::ops::Range<u64>, u32)]| {
        Changes::from_iter(parts.iter().flat_map(|(blocks, value)| blocks.clone().map(|block| (block, *value))))
    };
    let parts = [(0..3, 1), (2..40, 2), (30..70, 3), (69..71, 4)];
    let (states, mut seen_counts) = ([1, 2, 3, 4].map(|count| create_changes(&parts[..count])), Vec::new());
    for change_count in 0.. {
        let storage = MemoryStorage::default();
        let mut journal = create_journal(storage.clone(), &Budget::new(1 << 30));
        append_blocks(&mut journal, 0..3, 1);
        storage.crash_after(change_count);
        let reservations = [reserve_blocks(&mut journal, 30..70, 3), reserve_blocks(&mut journal, 2..40, 2)];
        assert!(reservations.into_iter().rev().all(|reservation| journal.append_reservation(reservation)));
        append_blocks(&mut journal, 69..71, 4);
        let changes = read_generations(&open_journal(storage.take_snapshot()).unwrap()).remove(&1).unwrap();
        seen_counts.push(states.iter().position(|state| *state == changes).expect("a request is torn") + 1);
        if !storage.has_crashed() {
            break;
        }
    }
    seen_counts.dedup();
    assert_eq!(seen_counts, [1, 2, 3, 4]);
}

#[test]
fn reservation_without_space_or_of_an_ended_generation_adds_nothing_and_frees_its_segments() {
    let (storage, budget) = (MemoryStorage::default(), Budget::new(10 * SEGMENT_SIZE as u64));
    let mut journal = create_journal(storage.clone(), &budget);
    append_blocks(&mut journal, 0..1, 1);
    let ended = reserve_blocks(&mut journal, 0..32, 2);
    journal.record_cut();
    assert!(!journal.append_reservation(ended));
    storage.set_full(true);
    let without_pages = reserve_blocks(&mut journal, 0..64, 3);
    assert!(!journal.append_reservation(without_pages));
    storage.set_full(false);
    let without_budget = reserve_blocks(&mut journal, 0..160, 4);
    assert!(!journal.append_reservation(without_budget));
    assert_eq!(read_generations(&open_journal(storage.take_snapshot()).unwrap()), [(1, [(0, 1)].into())].into());
    journal.close();
    assert_eq!((budget.get_used_bytes(), budget.get_overflow_count(), storage.list_pages().len()), (0, 0, 1));
}

#[test]
fn threads_fill_reservations_while_the_file_grows() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let (path, budget) = (directory.path().join("journal"), Budget::new(1 << 30));
    let mut journal = create_journal(MappedFile::create(&path, budget.get_max_journal_size(), 1).unwrap(), &budget);
    let mut reservations = Vec::from_iter((0..16).map(|_| journal.reserve_changes(256).unwrap()));
    let expected = Changes::from_iter((0..16 * 256).map(|block| (block, 1)));
    let blocks = encode_blocks(&expected);
    std::thread::scope(|scope| {
        for (reservation, blocks) in reservations.iter_mut().zip(blocks.chunks(256)) {
            scope.spawn(|| reservation.write_changes(iter_changes(blocks)));
        }
    });
    assert!(reservations.into_iter().all(|reservation| journal.append_reservation(reservation)));
    drop(journal);
    assert_eq!(read_generations(&open_journal(MappedFile::open(&path, 0, 1).unwrap()).unwrap())[&1], expected);
}

#[test]
fn only_a_large_journal_preallocates_and_its_next_appends_need_no_new_segment() {
    let (storage, budget) = (MemoryStorage::default(), Budget::new(1 << 30));
    let mut journal = create_journal(storage.clone(), &budget);
    append_blocks(&mut journal, 0..15 * 16, 1);
    assert!(journal.begin_preallocation().is_none());
    append_blocks(&mut journal, 0..16, 2);
    for (is_full, expected_segment_count) in [(true, 16), (false, 24)] {
        storage.set_full(is_full);
        let mut preallocation = journal.begin_preallocation().unwrap();
        assert!(journal.begin_preallocation().is_none());
        preallocation.allocate_pages();
        journal.finish_preallocation(preallocation);
        assert_eq!(budget.get_used_bytes(), expected_segment_count * SEGMENT_SIZE as u64);
    }
    append_blocks(&mut journal, 0..8 * 16, 3);
    assert_eq!(budget.get_used_bytes(), 24 * SEGMENT_SIZE as u64);
    assert_eq!(read_generations(&open_journal(storage.take_snapshot()).unwrap())[&1][&127], 3);
}

#[test]
fn refuses_a_file_whose_earlier_content_was_written_back() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let (path, budget) = (directory.path().join("1.journal"), Budget::new(1 << 30));
    let paths = [path.clone(), path.with_extension(wakedisk_journal::COUNTER_EXTENSION)];
    let open_file = || open_journal(MappedFile::open(&path, 0, 1).unwrap()).map(drop);
    for (file_count, is_truncated) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut journal = create_journal(MappedFile::create(&path, budget.get_max_journal_size(), 1).unwrap(), &budget);
        append_blocks(&mut journal, 0..1, 1);
        let copies = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        append_blocks(&mut journal, 0..1, 2);
        drop(journal);
        assert_eq!(open_file(), Ok(()));
        for (path, copy) in paths.iter().zip(copies).take(file_count) {
            let mut file = std::fs::File::options().write(true).truncate(is_truncated).open(path).unwrap();
            std::io::Write::write_all(&mut file, &copy).unwrap();
        }
        for _ in 0..2 {
            assert_eq!(
                open_file(),
                Err(JournalError::RolledBack),
                "file_count={file_count} is_truncated={is_truncated}"
            );
        }
    }
    // A journal of release 0.5.0 has no counter.
    std::fs::remove_file(&paths[1]).unwrap();
    assert_eq!(open_file(), Ok(()));
}
