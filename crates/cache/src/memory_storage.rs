//! In-memory storage with fault injection, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice};

use crate::{BLOCK_SIZE, CacheStorage, Mutex, Position};

#[derive(Default)]
pub struct MemoryStorage {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<u32, Vec<u8>>,
    is_full: bool,
    is_nonresident: bool,
}

impl MemoryStorage {
    pub fn new() -> Self {
        Self::default()
    }

    /// Discards all data, like truncating the cache files.
    pub fn wipe(&self) {
        self.state.lock().segments.clear();
    }

    /// Changes one byte in every `block_stride`-th stored block. `seed` selects the byte.
    pub fn corrupt(&self, seed: u64, block_stride: usize) {
        let mut state = self.state.lock();
        let blocks = state.segments.values_mut().flat_map(|segment| segment.chunks_exact_mut(BLOCK_SIZE));
        for block in blocks.step_by(block_stride.max(1)) {
            let byte = &mut block[seed as usize % BLOCK_SIZE];
            *byte = byte.wrapping_add(1);
        }
    }

    /// While true, writes fail as on a full filesystem.
    pub fn set_full(&self, is_full: bool) {
        self.state.lock().is_full = is_full;
    }

    /// While true, `try_read` would block, as when the data is not in the page cache.
    pub fn set_nonresident(&self, is_nonresident: bool) {
        self.state.lock().is_nonresident = is_nonresident;
    }
}

impl CacheStorage for MemoryStorage {
    fn read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.state.lock();
        let start = position.offset as usize;
        let data = state.segments.get(&position.segment_index).and_then(|data| data.get(start..start + buffer.len()));
        buffer.copy_from_slice(data.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn try_read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        if self.state.lock().is_nonresident {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.read(position, buffer)
    }

    fn write(&self, position: Position, data: &mut [IoSlice<'_>]) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        let segment = state.segments.entry(position.segment_index).or_default();
        let mut start = position.offset as usize;
        let end = start + data.iter().map(|slice| slice.len()).sum::<usize>();
        segment.resize(segment.len().max(end), 0);
        for slice in data {
            segment[start..start + slice.len()].copy_from_slice(slice);
            start += slice.len();
        }
        Ok(())
    }
}
