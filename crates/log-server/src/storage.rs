//! The device under a journal.

use std::io;
use std::ops::{Deref, DerefMut};

/// Offsets, lengths and buffer addresses are multiples of this, as `O_DIRECT` requires.
pub const BLOCK_SIZE: usize = 4096;

/// A fixed range of bytes. Calls block, and may run concurrently on different blocks.
pub trait Storage: Send + Sync + 'static {
    fn get_size(&self) -> u64;

    /// Returns a value that survives restarts and power losses, and differs for a copy. `None` if it is unknown.
    fn get_identity(&self) -> Option<u128> {
        None
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Until a later `sync_writes` succeeds, a power loss may keep any subset of the sectors.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes every completed write durable.
    fn sync_writes(&self) -> io::Result<()>;
}

/// Zeroed memory whose address and length are multiples of [`BLOCK_SIZE`].
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    memory: Vec<u8>,
    start: usize,
    length: usize,
}

impl AlignedBuffer {
    pub fn new(min_length: usize) -> Self {
        let length = min_length.next_multiple_of(BLOCK_SIZE);
        let memory = vec![0; length + BLOCK_SIZE];
        Self { start: memory.as_ptr().align_offset(BLOCK_SIZE), memory, length }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..self.start + self.length]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..self.start + self.length]
    }
}
