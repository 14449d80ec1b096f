//! The parser of a write journal. The input is the 64 bytes of its state, and then for each segment its size in units of
//! 8 bytes (2 bytes), the index of the next one (1 byte, 255 for none) and its entries. The checksums are valid.

use wakedisk_format::{BLOCK_SIZE, ChangeSet, PackPosition};
use wakedisk_journal::{Budget, Change, HEADER_SIZE, MemoryStorage, Origin, SEGMENT_SIZE, Storage, WriteJournal};
use xxhash_rust::xxh3::xxh3_64;

use crate::AcceptedKinds;

const STATE_SIZE: usize = 64;

fn build_storage(input: &[u8]) -> Option<MemoryStorage> {
    let (mut storage, (state, mut input)) = (MemoryStorage::default(), input.split_at_checked(STATE_SIZE)?);
    let origin = Origin { attachment_id: 1.into(), wake_nonce: 0, generation: 0 };
    WriteJournal::create(Box::new(storage.clone()), Budget::new(0), origin, Vec::new());
    let low_bits = STATE_SIZE as u64 * 2;
    storage.write(16, state);
    storage.commit(8, (xxh3_64(state) ^ !low_bits) << 16 | low_bits);
    for index in 0..255 {
        let Some(&[size_low, size_high, next_index]) = input.split_off(..3) else { break };
        let size = (usize::from(u16::from_le_bytes([size_low, size_high])) * 8).min(input.len() / 8 * 8);
        let (entries, offset) = (input.split_off(..size)?, HEADER_SIZE + index * SEGMENT_SIZE);
        let next_index = if next_index == u8::MAX { (1 << 18) - 1 } else { u64::from(next_index) };
        let low_bits = next_index << 14 | (size / 8) as u64;
        let checked =
            [low_bits | (index as u64) << 32, u64::from(!crc_fast::crc32_iscsi(entries))].map(u64::to_le_bytes);
        storage.write(offset + 8, entries);
        storage.commit(offset, xxh3_64(checked.as_flattened()) << 32 | low_bits);
    }
    Some(storage)
}

fn list_kinds(journal: &WriteJournal) -> AcceptedKinds {
    let mut kinds = AcceptedKinds::new();
    let result = journal.visit_changes(|_, change| {
        let kind = match change {
            Change::Block(..) => "block",
            Change::Zeroes(_) => "zeroes",
            Change::Extents(_) => "extents",
            Change::Spill(_) => "spill",
        };
        kinds.insert(kind.to_owned());
    });
    result.map(|()| kinds).expect("a journal that opens is readable")
}

pub fn check_journal(input: &[u8]) -> AcceptedKinds {
    let (Some(storage), budget) = (build_storage(input), Budget::new(1 << 30)) else { return AcceptedKinds::new() };
    let open_journal = || WriteJournal::open(Box::new(storage.clone()), budget.clone(), 1.into());
    let Ok(mut journal) = open_journal() else { return AcceptedKinds::new() };
    let (kinds, generation) = (list_kinds(&journal), journal.generation() + 1);
    journal.append_changes([Change::Block(0, &[1; BLOCK_SIZE])]);
    journal.replace_open_changes([Change::Zeroes(0..1)]);
    journal.begin_upload(PackPosition::default(), [Change::Zeroes(1..2)]);
    journal.finish_upload(generation, PackPosition::default(), &ChangeSet::default());
    journal.truncate(generation - 1);
    assert_eq!(list_kinds(&open_journal().expect("a journal stays valid in use")), list_kinds(&journal));
    drop(journal);
    assert_eq!(budget.get_used_bytes(), 0);
    kinds
}
