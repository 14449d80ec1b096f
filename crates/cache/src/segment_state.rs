//! What readers know of a segment, and record in it, without the allocator's lock.

use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use crate::{MAX_FRAME_BLOCKS, atomic};

/// All fields but `generation` only guide eviction, so concurrent readers may lose each other's updates.
#[derive(Default)]
pub(crate) struct SegmentState {
    /// Incremented after the segment's entries are unlinked, and before any writer gets space in it.
    generation: atomic::AtomicU64,
    /// The allocator's clock at the last insert or hit.
    last_use_time: AtomicU64,
    /// Bit `n` is set if block `n` has been read.
    read_mask: AtomicU64,
    previous_read_mask: AtomicU64,
    /// The blocks that a reader got on their way to the cache. It may still read their rest here, which is no reread.
    delivered_mask: AtomicU64,
    /// How many consecutive reads have overlapped their predecessor.
    overlap_count: AtomicU8,
    /// Whether any of the data was needed twice, which a scan does not cause.
    is_reread: AtomicBool,
}

impl SegmentState {
    /// If this is unchanged after a read of the storage, that read saw no later generation's data.
    pub fn get_generation(&self) -> u64 {
        atomic::fence(Acquire);
        self.generation.load(Relaxed)
    }

    pub fn start_generation(&self) {
        self.generation.fetch_add(1, Relaxed);
        atomic::fence(SeqCst);
        self.read_mask.store(0, Relaxed);
        self.previous_read_mask.store(0, Relaxed);
        self.delivered_mask.store(0, Relaxed);
        self.is_reread.store(false, Relaxed);
    }

    pub fn get_last_use_time(&self) -> u64 {
        self.last_use_time.load(Relaxed)
    }

    pub fn record_use(&self, time: u64) {
        // Testing first keeps the cache line shared between the readers of a hot segment.
        if self.get_last_use_time() != time {
            self.last_use_time.store(time, Relaxed);
        }
    }

    pub fn count_read_blocks(&self) -> u32 {
        (self.read_mask.load(Relaxed) | self.delivered_mask.load(Relaxed)).count_ones()
    }

    pub fn record_delivery(&self, mask: u64) {
        self.delivered_mask.fetch_or(mask, Relaxed);
    }

    pub fn is_reread(&self) -> bool {
        self.is_reread.load(Relaxed)
    }

    pub fn mark_reread(&self) {
        self.is_reread.store(true, Relaxed);
    }

    /// Records a read of the blocks in `mask`. A scan in small requests reads a compressed frame once for each of its
    /// blocks, so up to `MAX_FRAME_BLOCKS` consecutive reads of the same blocks count as one.
    pub fn record_read(&self, mask: u64) {
        if self.is_reread() {
            return;
        }
        let read_mask = self.read_mask.load(Relaxed);
        let is_overlapping = self.previous_read_mask.load(Relaxed) & mask != 0;
        let overlap_count = if is_overlapping { self.overlap_count.load(Relaxed).saturating_add(1) } else { 0 };
        if overlap_count >= MAX_FRAME_BLOCKS || (!is_overlapping && read_mask & mask != 0) {
            self.mark_reread();
        }
        self.read_mask.store(read_mask | mask, Relaxed);
        self.previous_read_mask.store(mask, Relaxed);
        self.overlap_count.store(overlap_count, Relaxed);
    }
}
