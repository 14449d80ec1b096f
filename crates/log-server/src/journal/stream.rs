//! The state of one stream in memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_log_protocol::{BatchSummary, Incarnation, MAX_INDEX_SIZE, StreamId};

use super::catalog::{CatalogSegment, CatalogStream};
use super::entry::BatchHeader;

/// The limits of one page of a fence, which is built under the journal's lock.
const MAX_PAGE_BATCH_COUNT: usize = 8192;
const MAX_PAGE_INDEX_SIZE: usize = MAX_INDEX_SIZE;
/// The memory of a batch besides its index and its locations: its part of a tree node, and allocation overhead.
const BATCH_MEMORY_OVERHEAD: usize = 192;
/// The writable segments that a truncation leaves to a stream.
const RETAINED_SEGMENT_COUNT: usize = 2;

/// The indexes of the unallocated segments.
pub type FreeSegments = Arc<Mutex<VecDeque<u32>>>;

/// The right to write a segment. It is freed once neither the durable catalog nor a write in flight refers to it.
pub struct Allocation {
    pub index: u32,
    pub nonce: u64,
    pub free_segments: FreeSegments,
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.free_segments.lock().push_back(self.index);
    }
}

#[derive(Clone)]
pub struct Segment {
    pub allocation: Arc<Allocation>,
    /// A multiple of the block size. No block is written twice, so a torn write harms no earlier entry.
    pub written_size: usize,
    pub entry_count: u32,
    pub max_batch_number: u64,
    /// No further entry will be written.
    pub is_closed: bool,
}

impl Segment {
    pub fn new(allocation: Allocation) -> Self {
        Self { allocation: allocation.into(), written_size: 0, entry_count: 0, max_batch_number: 0, is_closed: false }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryLocation {
    pub segment_index: u32,
    pub offset: u32,
}

pub struct StoredBatch {
    pub header: BatchHeader,
    pub index: Bytes,
    /// One for each fragment.
    pub locations: Box<[EntryLocation]>,
}

impl StoredBatch {
    pub fn get_memory_size(header: &BatchHeader) -> usize {
        BATCH_MEMORY_OVERHEAD + header.index_size as usize + header.get_fragment_count() * size_of::<EntryLocation>()
    }
}

#[derive(Default)]
pub struct Stream {
    pub incarnation: Incarnation,
    /// This process created the stream.
    pub is_continuous: bool,
    pub is_fenced: bool,
    pub is_damaged: bool,
    /// When its latest batch or check arrived.
    pub used_at: Option<Instant>,
    pub floor: u64,
    /// The state of each segment as of its last sync, by its index.
    pub segments: BTreeMap<u32, Segment>,
    /// The segments that are in the durable catalog, have room, and are not being written. Used ones come first.
    pub writable_indexes: VecDeque<u32>,
    /// Only synced batches.
    pub batches: BTreeMap<u64, StoredBatch>,
    /// The sum of `StoredBatch::get_memory_size` over `batches`.
    pub memory_size: usize,
}

impl Stream {
    pub fn is_open(&self) -> bool {
        self.is_continuous && !self.is_fenced
    }

    /// Has no effect if the batch is below the floor, or its number is taken.
    pub fn insert_batch(&mut self, batch: StoredBatch) {
        if batch.header.number >= self.floor && !self.batches.contains_key(&batch.header.number) {
            self.memory_size += StoredBatch::get_memory_size(&batch.header);
            self.batches.insert(batch.header.number, batch);
        }
    }

    /// Returns the removed segments and batches. The caller drops them once the catalog is durable.
    pub fn raise_floor(&mut self, floor: u64) -> (Vec<Segment>, BTreeMap<u64, StoredBatch>) {
        self.floor = floor;
        let kept_batches = self.batches.split_off(&floor);
        let removed_batches = std::mem::replace(&mut self.batches, kept_batches);
        self.memory_size -=
            removed_batches.values().map(|old| StoredBatch::get_memory_size(&old.header)).sum::<usize>();
        for index in self.writable_indexes.drain(RETAINED_SEGMENT_COUNT.min(self.writable_indexes.len())..) {
            self.segments.entry(index).and_modify(|segment| segment.is_closed = true);
        }
        let removed = self.segments.extract_if(.., |_, segment| segment.is_closed && segment.max_batch_number < floor);
        (removed.map(|(_, segment)| segment).collect(), removed_batches)
    }

    /// Returns the batches of one page, and the number with which the next page starts.
    pub fn list_batches(&self, first_batch_number: u64) -> (Vec<BatchSummary>, Option<u64>) {
        let (mut batches, mut index_size) = (Vec::new(), 0);
        for (&number, batch) in self.batches.range(first_batch_number..) {
            if batches.len() == MAX_PAGE_BATCH_COUNT || index_size >= MAX_PAGE_INDEX_SIZE {
                return (batches, Some(number));
            }
            index_size += batch.index.len();
            let data_size = batch.header.size - batch.header.index_size;
            batches.push(BatchSummary { number, data_size, index: batch.index.clone() });
        }
        (batches, None)
    }

    pub fn to_catalog_stream(&self, id: StreamId) -> CatalogStream {
        let describe_segment = |segment: &Segment| CatalogSegment {
            index: segment.allocation.index,
            nonce: segment.allocation.nonce,
            synced_entry_count: segment.entry_count,
        };
        let segments = self.segments.values().map(describe_segment).collect();
        CatalogStream { id, incarnation: self.incarnation, floor: self.floor, is_damaged: self.is_damaged, segments }
    }
}
