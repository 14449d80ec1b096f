//! Runs: immutable sets of extents, sorted by chunk and divided into pages. A manifest is a stack of them.

use crate::{ChangeSet, FormatError, Invariants, Location, LocationTable, decode_page, format1};

/// Maps the first chunk of each page of a run to the page and its number of chunks. The pages do not overlap.
pub type Directory = LocationTable<u32>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunRef {
    pub layout: RunLayout,
    /// A [`Directory`] page.
    pub directory: Location,
    /// A [`PackUsage`](crate::PackUsage) page.
    pub usage: Location,
    /// The fragments and zeroed ranges. Like `block_count`, it only schedules merges, and is estimated for format 1.
    pub extent_count: u64,
    /// The sum of the live blocks of all extents.
    pub block_count: u64,
}
