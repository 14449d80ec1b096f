//! Overwrites the blocks of deleted packs. See `journal/cache-erasure.md`.
//!
//! The storage has the origin of each block, and memory has the disks of each segment. Both describe what the storage
//! holds, including the blocks of evicted entries and of earlier processes that nothing has overwritten yet.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::checksum::EntryKey;
use crate::index::RECORD_SIZE;
use crate::layout::ORIGIN_SIZE;
use crate::{Area, BLOCK_SIZE, Cache, FrameKey, NewEntry, Position};

const _: () = assert!(size_of::<Origin>() == ORIGIN_SIZE);

/// The pack of a block. It is all zeros for a block without data.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Origin {
    disk_id: [u8; 16],
    position_hash: u64,
}

impl Origin {
    fn new(EntryKey(bytes): &EntryKey) -> Self {
        Self { disk_id: *bytes.first_chunk().expect("a key has a disk id"), position_hash: xxh3_64(&bytes[16..32]) }
    }
}

/// Each disk that has blocks in a segment, with a bit for each of them. Its lock is held while the segment is written.
#[derive(Default)]
pub(crate) struct SegmentDisks(SmallVec<[([u8; 16], u64); 1]>);

impl SegmentDisks {
    fn add_blocks(&mut self, disk_id: [u8; 16], mask: u64) {
        match self.0.iter_mut().find(|(other_id, _)| *other_id == disk_id) {
            Some((_, blocks)) => *blocks |= mask,
            None => self.0.push((disk_id, mask)),
        }
    }

    fn remove_blocks(&mut self, mask: u64) {
        self.0.iter_mut().for_each(|(_, blocks)| *blocks &= !mask);
        self.0.retain(|(_, blocks)| *blocks != 0);
    }

    fn add_origins(&mut self, first_block: u32, origins: &[Origin]) {
        for (origin, block) in origins.iter().zip(first_block..).filter(|(origin, _)| **origin != Origin::zeroed()) {
            self.add_blocks(origin.disk_id, 1 << block);
        }
    }

    fn get_blocks(&self, disk_id: u128) -> u64 {
        self.0.iter().find(|(other_id, _)| *other_id == disk_id.to_le_bytes()).map_or(0, |(_, blocks)| *blocks)
    }
}

/// `blocks` is not empty.
fn compute_mask(blocks: &Range<u32>) -> u64 {
    u64::MAX >> (u64::BITS - (blocks.end - blocks.start)) << blocks.start
}

/// The packs of one disk that still exist.
pub struct RemainingPacks {
    disk_id: u128,
    origins: BTreeSet<Origin>,
}

impl RemainingPacks {
    /// Each of `positions` is an epoch and a sequence.
    pub fn new(disk_id: u128, positions: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let build_origin =
            |(epoch, sequence)| Origin::new(&EntryKey::new(&FrameKey { disk_id, epoch, sequence, offset: 0 }, 0));
        Self { disk_id, origins: positions.into_iter().map(build_origin).collect() }
    }
}

impl Cache {
    pub fn get_segment_count(&self) -> u32 {
        self.tables.layout.segment_count
    }

    /// Stores the origins of `entries`, which start at `address`, and calls `write` while no erasure runs in its segment.
    pub(crate) fn write_with_origins(
        &self,
        address: u32,
        entries: &[NewEntry],
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (layout, list_origins) = (self.tables.layout, |entry: &NewEntry| {
            std::iter::repeat_n(Origin::new(&entry.key), entry.block_count.into())
        });
        let (origins, first_block) =
            (Vec::from_iter(entries.iter().flat_map(list_origins)), address % layout.segment_blocks);
        let mut disks = self.segment_disks[layout.get_segment_index(address) as usize].lock();
        self.storage.write(layout.locate_origin(address), &mut [IoSlice::new(cast_slice(&origins))])?;
        let result = write();
        // After a failure, a block may have the old data or the new.
        if result.is_ok() {
            disks.remove_blocks(compute_mask(
                &(first_block..first_block + entries.iter().map(|entry| u32::from(entry.block_count)).sum::<u32>()),
            ));
        }
        disks.add_origins(first_block, &origins);
        result
    }

    /// Returns zeros for the blocks whose origins cannot be read, and whether all could.
    fn read_origins(&self, segment_index: u32) -> (Vec<Origin>, bool) {
        let mut origins = vec![Origin::zeroed(); self.tables.layout.segment_blocks as usize];
        let position = Position { area: Area::Origins, segment_index, offset: 0 };
        let is_present = self.storage.read(position, cast_slice_mut(&mut origins)).is_ok();
        (origins, is_present)
    }

    /// Finds what earlier processes have left in `segment_indexes`, whether or not it is restored. Returns false if the
    /// storage has none of them in full, and so ends before them. May block.
    pub fn load_origins(&self, segment_indexes: Range<u32>) -> bool {
        let load_segment = |segment_index: u32| {
            let mut disks = self.segment_disks[segment_index as usize].lock();
            let (origins, is_present) = self.read_origins(segment_index);
            disks.add_origins(0, &origins);
            is_present
        };
        segment_indexes.map(load_segment).filter(|is_present| *is_present).count() > 0
    }

    /// Returns those of `segment_indexes` that have blocks of each disk that `is_selected`. May block.
    pub fn find_disk_segments(
        &self,
        segment_indexes: Range<u32>,
        mut is_selected: impl FnMut(u128) -> bool,
    ) -> BTreeMap<u128, Vec<u32>> {
        let mut segments = BTreeMap::<u128, Vec<u32>>::new();
        for segment_index in segment_indexes {
            let disks = self.segment_disks[segment_index as usize].lock();
            for disk_id in
                disks.0.iter().map(|(disk_id, _)| u128::from_le_bytes(*disk_id)).filter(|id| is_selected(*id))
            {
                segments.entry(disk_id).or_default().push(segment_index);
            }
        }
        segments
    }

    /// Removes and overwrites the segment's blocks of the disk of `remaining`, except those of its remaining packs.
    /// Returns the erased bytes. May block.
    pub fn erase_deleted_packs(&self, segment_index: u32, remaining: &RemainingPacks) -> io::Result<u64> {
        let (layout, mut disks) = (self.tables.layout, self.segment_disks[segment_index as usize].lock());
        let mut mask = disks.get_blocks(remaining.disk_id);
        if mask != 0 && !remaining.origins.is_empty() {
            let origins = self.read_origins(segment_index).0.into_iter().enumerate();
            origins
                .filter(|(_, origin)| remaining.origins.contains(origin))
                .for_each(|(block, _)| mask &= !(1 << block));
        }
        let (erased_bytes, start) =
            (u64::from(mask.count_ones()) * BLOCK_SIZE as u64, layout.get_addresses(segment_index).start);
        while mask != 0 {
            let first_block = mask.trailing_zeros();
            let blocks = first_block..first_block + (mask >> first_block).trailing_ones();
            // A concurrent read then finds its entry removed, and misses.
            blocks.clone().for_each(|block| _ = self.tables.index.remove_entry_if(start + block, || true));
            let (address, block_count) = (start + first_block, blocks.len());
            self.storage.erase(layout.locate_data(address), block_count * BLOCK_SIZE)?;
            self.storage.erase(layout.locate_record(address), block_count * RECORD_SIZE)?;
            self.storage.erase(layout.locate_origin(address), block_count * ORIGIN_SIZE)?;
            disks.remove_blocks(compute_mask(&blocks));
            mask &= !compute_mask(&blocks);
        }
        Ok(erased_bytes)
    }
}
