//! The memory of one journal.

use std::ops::Range;

/// Tells a storage from its copies, and from any that has outlasted a reboot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StorageId {
    pub boot_id: u128,
    pub file_id: u128,
}

/// Bytes that outlive the process. A crash can tear a [`Self::write`], but not a [`Self::commit`].
///
/// The first [`crate::HEADER_SIZE`] bytes are always allocated. Any other range must be allocated before it is accessed.
pub trait Storage: Send {
    fn get_id(&self) -> StorageId;

    /// Returns whether something other than a journal has undone commits.
    fn is_rolled_back(&self) -> bool {
        false
    }

    /// Returns another handle of the same bytes. Only one handle at a time may access a range.
    fn share(&self) -> Box<dyn Storage>;

    /// Returns the offset below which ranges can be allocated.
    fn get_capacity(&self) -> usize;

    /// Keeps the content of `range`. Returns false if there is no space.
    fn allocate(&mut self, range: Range<usize>) -> bool;

    fn release(&mut self, range: Range<usize>);

    fn read(&self, offset: usize, buffer: &mut [u8]);

    fn write(&mut self, offset: usize, data: &[u8]);

    /// Stores `word` at `offset`, a multiple of 8, after all earlier writes and before all later ones.
    fn commit(&mut self, offset: usize, word: u64);
}

impl dyn Storage {
    pub(crate) fn read_word(&self, offset: usize) -> u64 {
        let mut bytes = [0; 8];
        self.read(offset, &mut bytes);
        u64::from_le_bytes(bytes)
    }

    pub(crate) fn read_bytes(&self, offset: usize, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.read(offset, &mut bytes);
        bytes
    }
}
