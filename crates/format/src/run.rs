//! Runs: immutable sets of extents, sorted by chunk and divided into pages. A manifest is a stack of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ChangeSet, FormatError, Invariants, Location, LocationTable, PackId, PackUsage, decode_page, format1};

/// A [`Spread`] divides a disk into aligned windows of this many chunks, which is 1 GiB.
pub const WINDOW_CHUNK_COUNT: u32 = 1 << 14;

/// Maps the first chunk of each page of a run to the page and its number of chunks. The pages do not overlap.
pub type Directory = LocationTable<u32>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RunLayout {
    Paged,
    /// `directory` is the root of a format 1 tree, whose leaves are the pages.
    Format1Tree,
    /// `directory` and `usage` both name a format 1 delta, which is the only page.
    Format1Delta,
}

impl RunLayout {
    /// Parses the verified payload of a page that the run's directory lists.
    pub fn decode_page(self, payload: &[u8]) -> Result<ChangeSet, FormatError> {
        match self {
            Self::Format1Tree => format1::parse_leaf(payload)?.into_checked(),
            Self::Paged | Self::Format1Delta => decode_page(payload),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunRef {
    pub layout: RunLayout,
    /// A [`Directory`] page.
    pub directory: Location,
    /// A [`RunUsage`] page.
    pub usage: Location,
    /// The fragments and zeroed ranges. Like `block_count`, it only schedules merges, and is estimated for format 1.
    pub extent_count: u64,
    /// The sum of the live blocks of all extents.
    pub block_count: u64,
}

/// How widely the fragments that a run has in one pack are distributed over the disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Spread {
    /// The windows that have one of the fragments. A sequential read of the disk takes about as many GETs of the pack.
    pub window_count: u32,
    /// Their live blocks.
    pub block_count: u32,
}

/// What a run's pages and fragments add up to in each pack.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RunUsage {
    pub live_bytes: PackUsage,
    /// For the packs of `live_bytes` that have fragments. It only schedules defragmentation, and is empty in the runs of
    /// releases before 0.3.0.
    pub spreads: BTreeMap<PackId, Spread>,
}

impl From<PackUsage> for RunUsage {
    fn from(live_bytes: PackUsage) -> Self {
        Self { live_bytes, spreads: BTreeMap::new() }
    }
}
