//! The first page of a journal: its signature, and two cells that each change atomically.

use az::StrictAs;
use wakedisk_format::AttachmentId;
use xxhash_rust::xxh3::xxh3_64;

use crate::{JournalError, Storage};

pub const HEADER_SIZE: usize = 4096;
/// The last word of the header, in which a [`crate::MappedFile`] counts its commits. Release 0.5.0 leaves it unchanged.
pub(crate) const COMMIT_COUNT_OFFSET: usize = HEADER_SIZE - 8;
/// Keeps the second slot of the description below [`COMMIT_COUNT_OFFSET`].
pub const MAX_METADATA_SIZE: usize = DESCRIPTION_CELL.capacity - IDENTITY_SIZE - 8;

/// The last byte is the version of the layout.
const SIGNATURE: u64 = u64::from_le_bytes(*b"wakejnl1");
const STATE_WORD_COUNT: usize = 8;
const STATE_CELL: Cell = Cell { offset: 8, capacity: STATE_WORD_COUNT * 8 };
/// The identity, followed by the metadata.
const DESCRIPTION_CELL: Cell = Cell { offset: 144, capacity: (HEADER_SIZE - 144 - 8) / 2 };
const IDENTITY_SIZE: usize = 48;

/// A commit word and two slots of `capacity` bytes. The word has the index of the current slot in bit 0, the length of
/// its value in bits 1 to 15, and above that a checksum of the value and of those bits.
struct Cell {
    offset: usize,
    capacity: usize,
}

impl Cell {
    fn encode_word(slot_index: usize, value: &[u8]) -> u64 {
        let low_bits = (value.len() << 1 | slot_index) as u64;
        (xxh3_64(value) ^ !low_bits) << 16 | low_bits
    }

    fn get_slot_offset(&self, slot_index: usize) -> usize {
        self.offset + 8 + slot_index * self.capacity
    }

    fn store(&self, storage: &mut (dyn Storage + 'static), value: &[u8]) {
        assert!(value.len() <= self.capacity, "{} bytes exceed the capacity of {}", value.len(), self.capacity);
        let slot_index = usize::from(storage.read_word(self.offset) & 1 == 0);
        storage.write(self.get_slot_offset(slot_index), value);
        storage.commit(self.offset, Self::encode_word(slot_index, value));
    }

    fn load(&self, storage: &(dyn Storage + 'static)) -> Result<Vec<u8>, JournalError> {
        let word = storage.read_word(self.offset);
        let (slot_index, length) = (usize::from(word & 1 == 1), ((word & 0xffff) >> 1).strict_as::<usize>());
        let value = storage.read_bytes(self.get_slot_offset(slot_index), length.min(self.capacity));
        let is_intact = Self::encode_word(slot_index, &value) == word;
        is_intact.then_some(value).ok_or_else(|| JournalError::from_cause("the header has a wrong checksum"))
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct State {
    pub wake_nonce: u64,
    /// The nonce that a swap of a resumption may have written to the head.
    pub next_wake_nonce: Option<u64>,
    /// The nonce that a swap of a hand-over may have written, until the successor has this journal.
    pub handover_nonce: Option<u64>,
    /// The journal has every change of the later generations.
    pub base_generation: u64,
    /// The newest generation that has been cut.
    pub generation: u64,
    pub first_segment: Option<u32>,
    pub crash_count: u32,
    pub is_abandoned: bool,
}

impl State {
    pub fn store(&self, storage: &mut (dyn Storage + 'static)) {
        let words: [u64; STATE_WORD_COUNT] = [
            self.wake_nonce,
            self.next_wake_nonce.unwrap_or(0),
            self.handover_nonce.unwrap_or(0),
            self.base_generation,
            self.generation,
            self.first_segment.map_or(u64::MAX, u64::from),
            self.crash_count.into(),
            u64::from(self.next_wake_nonce.is_some())
                | u64::from(self.is_abandoned) << 1
                | u64::from(self.handover_nonce.is_some()) << 2,
        ];
        STATE_CELL.store(storage, words.map(u64::to_le_bytes).as_flattened());
    }

    fn load(storage: &(dyn Storage + 'static)) -> Result<Self, JournalError> {
        let words = Vec::from_iter(STATE_CELL.load(storage)?.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        match words[..] {
            [
                wake_nonce,
                next_wake_nonce,
                handover_nonce,
                base_generation,
                generation,
                first_segment,
                crash_count,
                flags,
            ] if generation < u64::MAX / 2 => Ok(Self {
                wake_nonce,
                next_wake_nonce: (flags & 1 != 0).then_some(next_wake_nonce),
                handover_nonce: (flags & 4 != 0).then_some(handover_nonce),
                base_generation,
                generation,
                first_segment: first_segment.try_into().ok(),
                crash_count: crash_count.try_into().unwrap_or(u32::MAX),
                is_abandoned: flags & 2 != 0,
            }),
            _ => Err(JournalError::from_cause("the header has an invalid state")),
        }
    }
}

fn encode_identity(storage: &dyn Storage, attachment_id: AttachmentId) -> Vec<u8> {
    let id = storage.get_id();
    [id.boot_id, id.file_id, attachment_id.into()].map(u128::to_le_bytes).concat()
}

pub(crate) fn store_metadata(storage: &mut (dyn Storage + 'static), attachment_id: AttachmentId, metadata: &[u8]) {
    let description = [&encode_identity(storage, attachment_id), metadata].concat();
    DESCRIPTION_CELL.store(storage, &description);
}

pub(crate) fn create_header(
    storage: &mut (dyn Storage + 'static),
    attachment_id: AttachmentId,
    state: &State,
    metadata: &[u8],
) {
    store_metadata(storage, attachment_id, metadata);
    state.store(storage);
    storage.commit(0, SIGNATURE);
}

/// Returns the state and the metadata.
pub(crate) fn load_header(
    storage: &(dyn Storage + 'static),
    attachment_id: AttachmentId,
) -> Result<(State, Vec<u8>), JournalError> {
    if storage.read_word(0) != SIGNATURE {
        return Err(JournalError::from_cause("it lacks the signature of this release's journals"));
    }
    let (state, mut description) = (State::load(storage)?, DESCRIPTION_CELL.load(storage)?);
    let identity = encode_identity(storage, attachment_id);
    if !description.starts_with(&identity[..size_of::<u128>()]) {
        Err(JournalError::OtherBoot)
    } else if !description.starts_with(&identity) {
        Err(JournalError::Copied)
    } else if storage.is_rolled_back() {
        Err(JournalError::RolledBack)
    } else if state.is_abandoned {
        Err(JournalError::Abandoned)
    } else {
        Ok((state, description.split_off(IDENTITY_SIZE)))
    }
}
