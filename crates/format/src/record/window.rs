//! Finds the earlier blocks that a record is compressed against. See `journal/record-references.md`.

use az::StrictAs;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Dictionary, MAX_REFERENCE_DISTANCE, Record};
use crate::{BLOCK_SIZE, RecordId};

/// A block has one feature for each segment of this size.
const SEGMENT_SIZE: usize = 512;
/// The words that start in this part of a segment are hashed. It is a whole number of vectors.
const HASHED_SIZE: usize = SEGMENT_SIZE - 32;
const HASH_MULTIPLIERS: [u32; 2] = [0x9e37_79b1, 0x85eb_ca77];
/// The hash of a word of zeros.
const NO_FEATURE: u32 = u32::MAX;
/// After this many consecutive blocks without a reference, the next `BYPASS_BLOCK_COUNT` are neither searched nor kept.
const MAX_UNMATCHED_BLOCK_COUNT: usize = 128;
const BYPASS_BLOCK_COUNT: usize = 1024;

/// Returns the minimum hash of the nonzero 8-byte words of each segment, or `NO_FEATURE`. Words at every offset count, so
/// data that has moved by any number of bytes keeps most of its features.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn compute_features(block: &[u8]) -> [u32; BLOCK_SIZE / SEGMENT_SIZE] {
    let mut features = [NO_FEATURE; BLOCK_SIZE / SEGMENT_SIZE];
    for (feature, segment) in features.iter_mut().zip(block.as_chunks::<SEGMENT_SIZE>().0) {
        // Each offset modulo 4 gives a loop over consecutive halves of words, which the compiler vectorizes.
        for offset in 0..4 {
            let low_halves = segment[offset..][..HASHED_SIZE].as_chunks().0;
            let high_halves = segment[offset + 4..][..HASHED_SIZE].as_chunks().0;
            for (low, high) in low_halves.iter().zip(high_halves) {
                let low = u32::from_le_bytes(*low).wrapping_mul(HASH_MULTIPLIERS[0]);
                let high = u32::from_le_bytes(*high).wrapping_mul(HASH_MULTIPLIERS[1]);
                *feature = (*feature).min(low.wrapping_add(high).wrapping_sub(1));
            }
        }
    }
    features
}

/// The blocks of the newest consecutive records of one disk.
///
/// A full window is cleared rather than advanced, so that a log divides into sequences that are decoded independently.
#[derive(Default)]
pub struct RecordWindow {
    last_id: Option<RecordId>,
    /// Each block with the generation of its record, oldest first.
    blocks: Vec<(u64, Bytes)>,
    /// The index in `blocks` of the newest block with each feature.
    index_by_feature: FxHashMap<u32, u16>,
    /// The blocks and extents of the records.
    entry_count: usize,
    unmatched_block_count: usize,
    bypass_block_count: usize,
}

impl RecordWindow {
    /// Keeps later records from depending on any record that was added so far.
    pub fn clear(&mut self) {
        (self.blocks, self.index_by_feature, self.entry_count) = Default::default();
    }

    pub fn get_block_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_SIZE) as u64
    }

    /// Returns the blocks of earlier records that resemble those of `record`.
    pub fn add_record(&mut self, id: RecordId, record: &Record) -> Dictionary {
        let entry_count = record.get_entry_count();
        let is_consecutive = self.last_id.replace(id).is_some_and(|last_id| last_id.is_parent_of(id));
        if !is_consecutive || self.entry_count + entry_count > MAX_REFERENCE_DISTANCE || self.bypass_block_count > 0 {
            self.clear();
        }
        if entry_count > MAX_REFERENCE_DISTANCE || self.bypass_block_count > 0 {
            self.bypass_block_count = self.bypass_block_count.saturating_sub(record.blocks.len());
            return Dictionary::default();
        }
        let (earlier_count, mut indices) = (self.blocks.len(), Vec::new());
        for (_, data) in &record.blocks {
            for feature in compute_features(data).into_iter().filter(|feature| *feature != NO_FEATURE) {
                let previous = self.index_by_feature.insert(feature, self.blocks.len().strict_as());
                indices.extend(previous.map(usize::from).filter(|index| *index < earlier_count));
            }
            self.blocks.push((id.generation, data.clone()));
        }
        self.entry_count += entry_count;
        self.unmatched_block_count =
            if indices.is_empty() { self.unmatched_block_count + record.blocks.len() } else { 0 };
        if self.unmatched_block_count >= MAX_UNMATCHED_BLOCK_COUNT && earlier_count > 0 {
            (self.unmatched_block_count, self.bypass_block_count) = (0, BYPASS_BLOCK_COUNT);
        }
        indices.sort_unstable();
        indices.dedup();
        let get_block = |index: &usize| ((earlier_count - index).strict_as(), self.blocks[*index].1.clone());
        Dictionary {
            dependency_count: indices.first().map_or(0, |index| (id.generation - self.blocks[*index].0).strict_as()),
            blocks: indices.iter().map(get_block).collect(),
        }
    }
}
