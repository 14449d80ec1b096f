//! In-memory storage with fault injection, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice, Read};

use crate::{Area, BLOCK_SIZE, CacheStorage, Mutex, Position};

#[derive(Default)]
pub struct MemoryStorage {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<(Area, u32), Vec<u8>>,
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
        let blocks = state.segments.values_mut().flat_map(|segment| segment.chunks_mut(BLOCK_SIZE));
        for block in blocks.step_by(block_stride.max(1)) {
            let byte = &mut block[usize::try_from(seed % block.len() as u64).unwrap_or_default()];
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
        let segment = state.segments.get(&(position.area, position.segment_index));
        let length = segment.and_then(|data| data.get(position.offset..)).unwrap_or_default().read(buffer)?;
        if length == buffer.len() { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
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
        let segment = state.segments.entry((position.area, position.segment_index)).or_default();
        let mut start = position.offset;
        let end = start + data.iter().map(|slice| slice.len()).sum::<usize>();
        segment.resize(segment.len().max(end), 0);
        for slice in data {
            segment[start..start + slice.len()].copy_from_slice(slice);
            start += slice.len();
        }
        Ok(())
    }
}
