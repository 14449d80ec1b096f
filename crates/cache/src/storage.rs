//! The interface to the device.

use std::io::{self, IoSlice};

use crate::StoreVersion;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Area {
    /// A segment's blocks, at most 256 KiB.
    Data,
    /// One index record for each of a segment's blocks.
    Records,
    /// The salt and the authentication tag of each of a segment's encrypted blocks.
    Tags,
    /// The pack of each of a segment's blocks.
    Origins,
    /// What [`crate::Cache::save`] writes. Its `segment_index` is 0.
    Header,
}

/// An address in the storage.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Position {
    pub area: Area,
    pub segment_index: u32,
    /// Bytes from the start of the segment in `area`.
    pub offset: usize,
}

/// An implementation may lose or damage data at any time.
pub trait CacheStorage: Send + Sync + 'static {
    /// If the data ends early, this fills the start of `buffer` and fails.
    fn read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()>;

    /// Like `read`, but fails with [`io::ErrorKind::WouldBlock`] instead of waiting for the device.
    fn try_read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()>;

    fn write(&self, position: Position, data: &mut [IoSlice<'_>]) -> io::Result<()>;

    /// Replaces `length` bytes by zeros.
    fn erase(&self, position: Position, length: usize) -> io::Result<()> {
        self.write(position, &mut [IoSlice::new(&vec![0; length])])
    }

    /// Returns the version with which a process that is still running has saved this storage.
    fn get_inherited_version(&self) -> Option<StoreVersion> {
        None
    }
}
