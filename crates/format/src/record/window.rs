//! Finds the earlier blocks that a record is compressed against. See `journal/record-references.md`.

use az::StrictAs;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Dictionary, MAX_REFERENCE_DISTANCE, Record};
use crate::{BLOCK_SIZE, RecordId};

/// A block has one feature for each segment of this size.
const SEGMENT_SIZE: usize = 512;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// After this many consecutive blocks without a reference, the next `BYPASS_BLOCK_COUNT` are neither searched nor kept.
const MAX_UNMATCHED_BLOCK_COUNT: usize = 128;
const BYPASS_BLOCK_COUNT: usize = 1024;

/// Returns the minimum hash of the nonzero words of each segment. Words at every offset count, so data that has moved
/// by any number of bytes keeps most of its features.
fn compute_features(block: &[u8]) -> impl Iterator<Item = u64> {
    let hash_word = |word: &[u8; 8]| u64::from_le_bytes(*word).wrapping_mul(HASH_MULTIPLIER).wrapping_sub(1);
    let segments = block.as_chunks::<SEGMENT_SIZE>().0.iter().filter(|segment| **segment != [0; SEGMENT_SIZE]);
    segments.map(move |segment| segment.array_windows().map(hash_word).fold(u64::MAX, u64::min))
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
    index_by_feature: FxHashMap<u64, usize>,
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
            for feature in compute_features(data) {
                let previous = self.index_by_feature.insert(feature, self.blocks.len());
                indices.extend(previous.filter(|index| *index < earlier_count));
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
