//! Access histories: the chunks that a guest read after its recent wakes.

use crate::encode_page;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HistoryEntry {
    pub chunk: u32,
    /// One bit for each recorded wake after which the chunk was read. The highest bit is the newest wake.
    pub heat: u8,
}

/// A hint for prefetching. It never affects what a read returns.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AccessHistory {
    /// The chunks of the newest wake in the order of their first read, then the others by descending heat.
    pub entries: Vec<HistoryEntry>,
}

impl AccessHistory {
    /// Returns the uncompressed page.
    pub fn encode(&self) -> Vec<u8> {
        encode_page(self)
    }
}
