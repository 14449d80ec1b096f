//! The division of a capacity into segments and blocks.

use std::ops::Range;

use crate::index::{RECORD_SIZE, TAG_SIZE};
use crate::{Area, BLOCK_SIZE, MAX_FRAME_BLOCKS, Position};

/// One bit of a `u64` for each.
const MAX_SEGMENT_BLOCKS: u32 = u64::BITS;
/// The bytes of a block in [`Area::Origins`].
pub(crate) const ORIGIN_SIZE: usize = 24;
/// Small caches use smaller segments, so that they still have this many units of eviction.
const MIN_SEGMENT_COUNT: u32 = 16;

/// A block's address is its index among the blocks of all segments, and is below `u32::MAX`.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub segment_blocks: u32,
    pub segment_count: u32,
}

impl Layout {
    /// Uses at most 16 TiB of `capacity`.
    pub fn new(capacity: u64) -> Self {
        let total_blocks = u32::try_from(capacity / BLOCK_SIZE as u64).unwrap_or(u32::MAX);
        let frame_blocks = u32::from(MAX_FRAME_BLOCKS);
        let frame_count = (total_blocks / MIN_SEGMENT_COUNT / frame_blocks).max(1);
        let segment_blocks = (frame_count * frame_blocks).min(MAX_SEGMENT_BLOCKS).min(total_blocks).max(1);
        Self { segment_blocks, segment_count: total_blocks / segment_blocks }
    }

    pub fn get_addresses(self, segment_index: u32) -> Range<u32> {
        segment_index * self.segment_blocks..(segment_index + 1) * self.segment_blocks
    }

    pub fn get_segment_index(self, address: u32) -> u32 {
        address / self.segment_blocks
    }

    pub fn locate_data(self, address: u32) -> Position {
        self.locate_item(Area::Data, BLOCK_SIZE, address)
    }

    pub fn locate_record(self, address: u32) -> Position {
        self.locate_item(Area::Records, RECORD_SIZE, address)
    }

    pub fn locate_tag(self, address: u32) -> Position {
        self.locate_item(Area::Tags, TAG_SIZE, address)
    }

    pub fn locate_origin(self, address: u32) -> Position {
        self.locate_item(Area::Origins, ORIGIN_SIZE, address)
    }

    fn locate_item(self, area: Area, item_size: usize, address: u32) -> Position {
        let offset = (address % self.segment_blocks) as usize * item_size;
        Position { area, segment_index: self.get_segment_index(address), offset }
    }
}

/// Maps the high bits of `hash` to `0..count`.
pub(crate) fn scale_hash(hash: u64, count: u32) -> u32 {
    (((hash >> 32) * u64::from(count)) >> 32) as u32
}
