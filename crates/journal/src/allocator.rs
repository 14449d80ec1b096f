//! The space of segments: a budget for the host, and the reuse of pages within one journal.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use az::{SaturatingAs, StrictAs};

use crate::{HEADER_SIZE, Storage};

/// Holds the entries of 16 blocks.
pub const SEGMENT_SIZE: usize = 17 * 4096;
/// A commit word has 18 bits for the index of the next segment, of which one value marks the end.
pub(crate) const MAX_SEGMENT_COUNT: u32 = (1 << 18) - 1;
/// Only a journal with fewer segments gets the last eighth of the budget, so bulk writers cannot take that of the others.
pub(crate) const SMALL_SEGMENT_COUNT: usize = 16;
/// 2 MiB, which last for 5 ms of small writes.
const MAX_PREALLOCATED_COUNT: usize = 32;
/// A spare segment is released once it has been unused for this many calls of [`Allocator::trim`].
const IDLE_TRIM_COUNT: u32 = 20;
/// Bounds the time for which one [`Allocator::trim`] delays the disk's writes.
const MAX_TRIMMED_COUNT: usize = 256;

/// Bounds the segments of all journals of a host.
pub struct Budget {
    max_segment_count: usize,
    segment_count: AtomicUsize,
    overflow_count: AtomicU64,
}

impl Budget {
    pub fn new(max_bytes: u64) -> Arc<Self> {
        let max_segment_count = max_bytes.saturating_as::<usize>() / SEGMENT_SIZE;
        Arc::new(Self { max_segment_count, segment_count: 0.into(), overflow_count: 0.into() })
    }

    /// Returns the most bytes that one journal can use.
    pub fn get_max_journal_size(&self) -> usize {
        HEADER_SIZE + self.max_segment_count.min(MAX_SEGMENT_COUNT as usize) * SEGMENT_SIZE
    }

    pub fn get_used_bytes(&self) -> u64 {
        (self.segment_count.load(Relaxed) * SEGMENT_SIZE) as u64
    }

    /// Returns how often a journal has discarded its changes for lack of space.
    pub fn get_overflow_count(&self) -> u64 {
        self.overflow_count.load(Relaxed)
    }

    pub(crate) fn record_overflow(&self) {
        self.overflow_count.fetch_add(1, Relaxed);
    }

    /// Charges one more segment to a journal that has `own_count`.
    fn try_charge(&self, own_count: usize) -> bool {
        let reserved_count = if own_count < SMALL_SEGMENT_COUNT { 0 } else { self.max_segment_count / 8 };
        let add_segment = |count| (count + reserved_count < self.max_segment_count).then_some(count + 1);
        self.segment_count.fetch_update(Relaxed, Relaxed, add_segment).is_ok()
    }

    fn is_near_limit(&self) -> bool {
        self.segment_count.load(Relaxed) >= self.max_segment_count / 4 * 3
    }
}

pub(crate) fn get_segment_range(index: u32) -> Range<usize> {
    let start = HEADER_SIZE + index as usize * SEGMENT_SIZE;
    start..start + SEGMENT_SIZE
}

pub(crate) struct ChargedSegment {
    pub index: u32,
    pub has_pages: bool,
}

pub(crate) struct Allocator {
    pub budget: Arc<Budget>,
    /// The segments that are in use, reserved or spare.
    charged_count: usize,
    /// Unused segments that have pages, the most recently used last.
    spare_indices: Vec<u32>,
    /// The segments without pages are these, and those from `end_index` on.
    released_indices: BTreeSet<u32>,
    end_index: u32,
    /// The fewest spare segments during the last `trim_count` trims.
    min_spare_count: usize,
    trim_count: u32,
}

impl Allocator {
    /// Charges the segments `used_indices` whatever the budget has left, and releases all others.
    pub fn new(storage: &mut dyn Storage, budget: Arc<Budget>, used_indices: &BTreeSet<u32>) -> Self {
        budget.segment_count.fetch_add(used_indices.len(), Relaxed);
        let end_index = used_indices.last().map_or(0, |index| index + 1);
        let released_indices = BTreeSet::from_iter((0..end_index).filter(|index| !used_indices.contains(index)));
        released_indices.iter().for_each(|index| storage.release(get_segment_range(*index)));
        storage.release(get_segment_range(end_index).start..storage.get_capacity());
        let (charged_count, spare_indices) = (used_indices.len(), Vec::new());
        Self { budget, charged_count, spare_indices, released_indices, end_index, min_spare_count: 0, trim_count: 0 }
    }

    pub fn allocate(&mut self, storage: &mut dyn Storage) -> Option<u32> {
        let segment = self.charge_segment(storage.get_capacity())?;
        if segment.has_pages || storage.allocate(get_segment_range(segment.index)) {
            return Some(segment.index);
        }
        self.return_segment(storage, segment);
        None
    }

    /// Like [`Self::allocate`], but leaves the allocation of the pages to the caller.
    pub fn charge_segment(&mut self, capacity: usize) -> Option<ChargedSegment> {
        if let Some(index) = self.spare_indices.pop() {
            self.min_spare_count = self.min_spare_count.min(self.spare_indices.len());
            return Some(ChargedSegment { index, has_pages: true });
        }
        self.charge_new_segment(capacity)
    }

    /// Like [`Self::charge_segment`], but takes no spare one.
    pub fn charge_new_segment(&mut self, capacity: usize) -> Option<ChargedSegment> {
        let index = self.released_indices.first().copied().unwrap_or(self.end_index);
        if index == MAX_SEGMENT_COUNT
            || get_segment_range(index).end > capacity
            || !self.budget.try_charge(self.charged_count)
        {
            return None;
        }
        self.charged_count += 1;
        self.end_index += u32::from(!self.released_indices.remove(&index));
        Some(ChargedSegment { index, has_pages: false })
    }

    /// Undoes [`Self::charge_segment`], also after a failed allocation of the pages.
    pub fn return_segment(&mut self, storage: &mut dyn Storage, ChargedSegment { index, has_pages }: ChargedSegment) {
        if has_pages {
            return self.free(index);
        }
        storage.release(get_segment_range(index));
        self.released_indices.insert(index);
        self.charged_count -= 1;
        self.budget.segment_count.fetch_sub(1, Relaxed);
    }

    /// Returns how many spare segments to add, if a large journal is about to run out of them.
    pub fn get_preallocation_count(&self) -> Option<usize> {
        let count = (self.charged_count / 2).min(MAX_PREALLOCATED_COUNT);
        let is_due = self.charged_count >= SMALL_SEGMENT_COUNT && self.spare_indices.len() < count;
        (is_due && !self.budget.is_near_limit()).then_some(count)
    }

    /// Returns whether the next segment would take a large journal further into the last quarter of the budget.
    pub fn is_near_limit(&self) -> bool {
        self.spare_indices.is_empty() && self.charged_count >= SMALL_SEGMENT_COUNT && self.budget.is_near_limit()
    }

    /// Returns how many segments are in the list, reserved or being allocated.
    pub fn get_used_count(&self) -> usize {
        self.charged_count - self.spare_indices.len()
    }

    pub fn free(&mut self, index: u32) {
        self.spare_indices.push(index);
    }

    /// Releases the spare segments that have been idle, or all of them if the budget is nearly used up. One stays for
    /// the guest's next write.
    pub fn trim(&mut self, storage: &mut dyn Storage) {
        self.trim_count = self.trim_count.saturating_add(1);
        let idle_count = match self.budget.is_near_limit() {
            true => self.spare_indices.len(),
            false if self.trim_count >= IDLE_TRIM_COUNT => self.min_spare_count,
            false => return,
        };
        let count = idle_count.min(self.charged_count.saturating_sub(1)).min(MAX_TRIMMED_COUNT);
        self.release_spare_segments(storage, count);
        if count < MAX_TRIMMED_COUNT {
            (self.min_spare_count, self.trim_count) = (self.spare_indices.len(), 0);
        }
    }

    /// Releases up to `max_count` spare segments, the least recently used first.
    pub fn release_spare_segments(&mut self, storage: &mut dyn Storage, max_count: usize) {
        let mut indices = Vec::from_iter(self.spare_indices.drain(..max_count.min(self.spare_indices.len())));
        indices.sort_unstable();
        for adjacent in indices.chunk_by(|left, right| left + 1 == *right) {
            let end_index = adjacent[0] + adjacent.len().strict_as::<u32>();
            storage.release(get_segment_range(adjacent[0]).start..get_segment_range(end_index).start);
        }
        self.charged_count -= indices.len();
        self.min_spare_count = self.min_spare_count.saturating_sub(indices.len());
        self.budget.segment_count.fetch_sub(indices.len(), Relaxed);
        self.released_indices.extend(indices);
    }
}

impl Drop for Allocator {
    fn drop(&mut self) {
        self.budget.segment_count.fetch_sub(self.charged_count, Relaxed);
    }
}
