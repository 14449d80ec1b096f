//! Manifests: the map from a disk's blocks to frames in packs.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Location, PackId, RunRef};

/// A table lists one pack for each aligned group of this many sequence numbers, because a page of scattered writes
/// names almost as many packs as it has rows.
pub(crate) const PACK_GROUP_SIZE: u32 = 1 << 12;

/// One bit for each block of a chunk.
pub type BlockMask = u16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Masks {
    /// The blocks that the frame contains, in ascending order.
    pub stored: BlockMask,
    /// The subset of `stored` that has not been overwritten.
    pub live: BlockMask,
}

/// Some blocks of one chunk, in one frame. A chunk has one fragment per frame that still holds any of its blocks,
/// so overwriting part of a chunk never needs its old data.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fragment {
    pub location: Location,
    pub masks: Masks,
}

impl Fragment {
    /// Returns the position within the frame of the chunk's block `block_offset`.
    pub fn get_frame_position(&self, block_offset: u32) -> usize {
        (u32::from(self.masks.stored) & ((1 << block_offset) - 1)).count_ones() as usize
    }

    /// Returns the share of the frame's stored bytes that is live. It is positive while any block is live.
    pub fn get_live_bytes(&self) -> u64 {
        (u64::from(self.location.length) * u64::from(self.masks.live.count_ones()))
            .div_ceil(u64::from(self.masks.stored.count_ones().max(1)))
    }
}

/// Everything needed to read one generation of a disk.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestRef {
    /// Oldest first. The newest run that has a block defines it, and a block that none has is zeros.
    pub runs: Vec<RunRef>,
    /// An [`AccessHistory`](crate::AccessHistory) page. It is only a hint.
    pub history: Option<Location>,
}

/// The live bytes of each pack that holds a page or a live frame of a run.
pub type PackUsage = BTreeMap<PackId, u64>;

/// Maps chunk indices to fragments.
pub type FragmentTable = LocationTable<Masks>;

/// Changes that hold no data of their own. `fragments` take precedence over `zeroed`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    /// Disjoint ranges of block indices, in ascending order.
    pub zeroed: Vec<Range<u64>>,
    pub fragments: LocationTable<Masks>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableEntry<T> {
    pub index: u32,
    /// The index of the pack's group times `PACK_GROUP_SIZE`, plus the pack's index in that group.
    pub pack_index: u32,
    pub offset: u32,
    pub length: u32,
    pub detail: T,
}

/// A compact multimap from an index to locations, sorted by index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Vec<PackId>, Vec<TableEntry<T>>)")]
pub struct LocationTable<T> {
    /// The first pack of each group.
    packs: Vec<PackId>,
    entries: Vec<TableEntry<T>>,
}

impl<T> Default for LocationTable<T> {
    fn default() -> Self {
        Self { packs: Vec::new(), entries: Vec::new() }
    }
}

impl<T> TryFrom<(Vec<PackId>, Vec<TableEntry<T>>)> for LocationTable<T> {
    type Error = &'static str;

    fn try_from((packs, entries): (Vec<PackId>, Vec<TableEntry<T>>)) -> Result<Self, Self::Error> {
        let is_valid = entries.is_sorted_by_key(|entry| entry.index)
            && entries.iter().all(|entry| ((entry.pack_index / PACK_GROUP_SIZE) as usize) < packs.len())
            && packs.iter().all(|pack| pack.position.sequence.is_multiple_of(PACK_GROUP_SIZE.into()));
        if is_valid { Ok(Self { packs, entries }) } else { Err("entries are unsorted or name an unknown pack") }
    }
}

impl<T> FromIterator<(u32, Location, T)> for LocationTable<T> {
    /// `items` must be sorted by index.
    fn from_iter<I: IntoIterator<Item = (u32, Location, T)>>(items: I) -> Self {
        let mut table = Self::default();
        let mut group_indices = BTreeMap::new();
        for (index, Location { mut pack, offset, length }, detail) in items {
            assert!(table.entries.last().is_none_or(|last| last.index <= index), "index {index} is out of order");
            let index_in_group = pack.position.sequence % u64::from(PACK_GROUP_SIZE);
            pack.position.sequence -= index_in_group;
            let group_index = *group_indices.entry(pack).or_insert_with(|| {
                table.packs.push(pack);
                table.packs.len() as u64 - 1
            });
            let pack_index = u32::try_from(group_index * u64::from(PACK_GROUP_SIZE) + index_in_group)
                .expect("a table names at most 2^20 groups of packs");
            table.entries.push(TableEntry { index, pack_index, offset, length, detail });
        }
        table.entries.shrink_to_fit();
        table
    }
}

impl<T: Copy> LocationTable<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn packs(&self) -> &[PackId] {
        &self.packs
    }

    pub(crate) fn entries(&self) -> &[TableEntry<T>] {
        &self.entries
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.packs.as_slice()) + size_of_val(self.entries.as_slice())
    }

    /// Iterates over the entries whose index lies in `indices`.
    pub fn iter_range(&self, indices: Range<u32>) -> impl Iterator<Item = (u32, Location, T)> {
        let start = self.entries.partition_point(|entry| entry.index < indices.start);
        self.entries[start..].iter().take_while(move |entry| entry.index < indices.end).map(|entry| self.get_row(entry))
    }

    /// Returns the last entry whose index is at most `index`.
    pub fn find_floor(&self, index: u32) -> Option<(u32, Location, T)> {
        self.entries[..self.entries.partition_point(|entry| entry.index <= index)]
            .last()
            .map(|entry| self.get_row(entry))
    }

    fn get_row(&self, entry: &TableEntry<T>) -> (u32, Location, T) {
        let mut pack = self.packs[(entry.pack_index / PACK_GROUP_SIZE) as usize];
        pack.position.sequence += u64::from(entry.pack_index % PACK_GROUP_SIZE);
        (entry.index, Location { pack, offset: entry.offset, length: entry.length }, entry.detail)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, Location, T)> {
        self.iter_range(0..u32::MAX)
    }
}

impl LocationTable<Masks> {
    /// Iterates over the fragments of `chunks`, each with its chunk index.
    pub fn iter_fragments(&self, chunks: Range<u32>) -> impl Iterator<Item = (u32, Fragment)> {
        self.iter_range(chunks).map(|(chunk, location, masks)| (chunk, Fragment { location, masks }))
    }
}
