//! The linked list of segments that holds a journal's entries.
//!
//! A segment starts with a commit word: the size of its entries in units of 8 bytes (14 bits), the index of the next
//! segment (18 bits), and a checksum of the entries, of both numbers and of its own index (32 bits). Every change of the
//! list takes effect with one store of such a word, or of the header's state.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use az::StrictAs;
use crc_fast::{CrcAlgorithm, Digest};
use wakedisk_format::PackPosition;
use xxhash_rust::xxh3::xxh3_64;

use crate::allocator::{Allocator, MAX_SEGMENT_COUNT, get_segment_range};
use crate::entry::{EncodedEntry, take_entry};
use crate::header::State;
use crate::{Budget, Change, JournalError, SEGMENT_SIZE, Storage};

const WORD_SIZE: usize = 8;
const MAX_ENTRIES_SIZE: usize = SEGMENT_SIZE - WORD_SIZE;
const SIZE_BIT_COUNT: u32 = 14;
const INITIAL_CRC_STATE: u64 = 0xffff_ffff;

/// Within a generation, the segments have the order of these variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Names data in packs. It has entries of only one generation.
    Stored,
    /// Has data of only one generation, which is on its way to this pack and perhaps to earlier ones.
    Uploading(PackPosition),
    Written,
}

pub(crate) struct Segment {
    pub index: u32,
    /// The bytes of its entries.
    size: usize,
    crc_state: u64,
    pub kind: Kind,
    /// The generation of its last entry.
    pub generation: u64,
    /// Where the entries of `generation` begin.
    generation_offset: usize,
}

impl Segment {
    pub fn new(index: u32, kind: Kind, generation: u64) -> Self {
        Self { index, size: 0, crc_state: INITIAL_CRC_STATE, kind, generation, generation_offset: 0 }
    }

    fn get_entries_offset(&self) -> usize {
        get_segment_range(self.index).start + WORD_SIZE
    }

    pub fn has_room(&self, entry: &EncodedEntry) -> bool {
        self.size + entry.get_size() <= MAX_ENTRIES_SIZE
    }

    fn add_to_checksum(&mut self, parts: &[&[u8]]) {
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, self.crc_state);
        parts.iter().for_each(|part| digest.update(part));
        self.crc_state = digest.get_state();
    }

    fn record_entry(&mut self, generation: u64, size: usize) {
        if generation != self.generation {
            (self.generation, self.generation_offset) = (generation, self.size);
        }
        self.size += size;
    }

    /// The bytes of `parts` count only from the next [`Self::commit`] on.
    pub fn append_bytes(&mut self, storage: &mut dyn Storage, generation: u64, parts: &[&[u8]]) {
        for part in parts {
            storage.write(self.get_entries_offset() + self.size, part);
            self.record_entry(generation, part.len());
        }
        self.add_to_checksum(parts);
    }

    fn encode_word(&self, next_index: Option<u32>) -> u64 {
        let low_bits = u64::from(next_index.unwrap_or(MAX_SEGMENT_COUNT)) << SIZE_BIT_COUNT | (self.size / 8) as u64;
        let checked = [low_bits | u64::from(self.index) << 32, self.crc_state].map(u64::to_le_bytes);
        xxh3_64(checked.as_flattened()) << 32 | low_bits
    }

    fn commit(&self, storage: &mut dyn Storage, next_index: Option<u32>) {
        storage.commit(get_segment_range(self.index).start, self.encode_word(next_index));
    }

    /// Verifies the segment `index`, and returns it with the index of the next one.
    fn load(storage: &mut (dyn Storage + 'static), index: u32) -> Result<(Self, Option<u32>), JournalError> {
        let describe_damage = |cause| JournalError::from_cause(format!("segment {index} {cause}"));
        let range = get_segment_range(index);
        if range.end > storage.get_capacity() || !storage.allocate(range.clone()) {
            return Err(describe_damage("is missing"));
        }
        let word = storage.read_word(range.start);
        let size = (word & ((1 << SIZE_BIT_COUNT) - 1)).strict_as::<usize>() * 8;
        let next_index = ((word & 0xffff_ffff) >> SIZE_BIT_COUNT).strict_as::<u32>();
        let next_index = (next_index != MAX_SEGMENT_COUNT).then_some(next_index);
        let mut segment = Self::new(index, Kind::Written, 0);
        let bytes = storage.read_bytes(segment.get_entries_offset(), size.min(MAX_ENTRIES_SIZE));
        segment.add_to_checksum(&[&bytes]);
        if (Self { size: bytes.len(), ..segment }).encode_word(next_index) != word {
            return Err(describe_damage("has a wrong checksum"));
        }
        let mut remaining = &bytes[..];
        while !remaining.is_empty() {
            let (generation, change) = take_entry(&mut remaining)?;
            segment.kind = if change.is_stored() { Kind::Stored } else { Kind::Written };
            segment.record_entry(generation, bytes.len() - remaining.len() - segment.size);
        }
        Ok((segment, next_index))
    }
}

/// The budget or the storage has no space. The list must be cleared.
pub(crate) struct NoSpace;

pub(crate) struct SegmentList {
    pub storage: Box<dyn Storage>,
    /// A change of it is committed with the next change of the first segment, or by [`Self::store_state`].
    pub state: State,
    pub segments: VecDeque<Segment>,
    pub allocator: Allocator,
}

impl SegmentList {
    pub fn load(mut storage: Box<dyn Storage>, budget: Arc<Budget>, state: State) -> Result<Self, JournalError> {
        let (mut segments, mut indices, mut next_index) = (VecDeque::new(), BTreeSet::new(), state.first_segment);
        while let Some(index) = next_index {
            if !indices.insert(index) {
                return Err(JournalError::from_cause(format!("segment {index} follows itself")));
            }
            let segment;
            (segment, next_index) = Segment::load(&mut *storage, index)?;
            segments.push_back(segment);
        }
        Ok(Self { allocator: Allocator::new(&mut *storage, budget, &indices), storage, state, segments })
    }

    pub fn store_state(&mut self) {
        self.state.store(&mut *self.storage);
    }

    pub fn visit_entries(&self, mut visit: impl FnMut(u64, Change<'_>)) -> Result<(), JournalError> {
        for segment in &self.segments {
            let bytes = self.storage.read_bytes(segment.get_entries_offset(), segment.size);
            let mut remaining = &bytes[..];
            while !remaining.is_empty() {
                take_entry(&mut remaining).map(|(generation, change)| visit(generation, change))?;
            }
        }
        Ok(())
    }

    /// Atomically replaces the segments at `positions` by `changes` of `generation`. These first fill the preceding
    /// segment, if it has the same `kind`.
    pub fn splice<'a>(
        &mut self,
        positions: Range<usize>,
        kind: Kind,
        generation: u64,
        changes: impl IntoIterator<Item = Change<'a>>,
    ) -> Result<(), NoSpace> {
        let (storage, mut added) = (&mut *self.storage, Vec::<Segment>::new());
        let previous = positions.start.checked_sub(1).map(|position| &mut self.segments[position]);
        let mut previous = previous
            .filter(|segment| segment.kind == kind && (kind == Kind::Written || segment.generation == generation));
        for change in changes {
            let entry = EncodedEntry::new(generation, change);
            if let Some(segment) =
                added.last_mut().or(previous.as_deref_mut()).filter(|segment| segment.has_room(&entry))
            {
                segment.append_bytes(storage, generation, &entry.get_parts());
            } else if entry.get_size() <= MAX_ENTRIES_SIZE
                && let Some(index) = self.allocator.allocate(storage)
            {
                added.push_mut(Segment::new(index, kind, generation)).append_bytes(
                    storage,
                    generation,
                    &entry.get_parts(),
                );
            } else {
                added.iter().for_each(|segment| self.allocator.free(segment.index));
                return Err(NoSpace);
            }
        }
        self.link_segments(positions, added);
        Ok(())
    }

    pub fn remove_first_segments(&mut self, count: usize) {
        self.link_segments(0..count, Vec::new());
    }

    /// Moves the entries of the newest generation of the segment at `position` to a segment of their own, unless it has
    /// no others. Returns the position of the segment that has them.
    pub fn split_off_generation(&mut self, position: usize) -> Result<usize, NoSpace> {
        let Some(segment) = self.segments.get_mut(position).filter(|segment| segment.generation_offset > 0) else {
            return Ok(position);
        };
        let (storage, &mut Segment { kind, generation, .. }) = (&mut *self.storage, &mut *segment);
        let mut newer = Segment::new(self.allocator.allocate(storage).ok_or(NoSpace)?, kind, generation);
        let bytes = storage.read_bytes(segment.get_entries_offset(), segment.size);
        let (older_bytes, newer_bytes) = bytes.split_at(segment.generation_offset);
        newer.append_bytes(storage, generation, &[newer_bytes]);
        *segment = Segment { size: older_bytes.len(), ..Segment::new(segment.index, kind, generation - 1) };
        segment.add_to_checksum(&[older_bytes]);
        self.link_segments(position + 1..position + 1, vec![newer]);
        Ok(position + 1)
    }

    /// Replaces the segments at `positions` by `added`, and commits what has been appended to the preceding segment.
    pub fn link_segments(&mut self, positions: Range<usize>, added: Vec<Segment>) {
        let mut next_index = self.segments.get(positions.end).map(|segment| segment.index);
        for segment in added.iter().rev() {
            segment.commit(&mut *self.storage, next_index.replace(segment.index));
        }
        if let Some(position) = positions.start.checked_sub(1) {
            self.segments[position].commit(&mut *self.storage, next_index);
        } else {
            self.state.first_segment = next_index;
            self.store_state();
        }
        if !positions.is_empty() {
            self.segments.drain(positions.clone()).rev().for_each(|segment| self.allocator.free(segment.index));
        }
        (positions.start..).zip(added).for_each(|(position, segment)| self.segments.insert(position, segment));
    }
}
