//! A sparse disk in memory with a volatile write cache, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{BLOCK_SIZE, Storage};

const SECTOR_SIZE: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StorageOperation {
    Read,
    Write,
    Sync,
}

type FailurePredicate = Box<dyn FnMut(StorageOperation) -> bool + Send>;

/// Clones refer to the same disk.
#[derive(Clone)]
pub struct MemoryStorage {
    size: u64,
    identity: u128,
    disk: Arc<Mutex<Disk>>,
}

/// The maps are keyed by the offset of a block.
#[derive(Default)]
struct Disk {
    synced_blocks: BTreeMap<u64, Bytes>,
    unsynced_blocks: BTreeMap<u64, Bytes>,
    should_fail: Option<FailurePredicate>,
}

impl Disk {
    fn check_failure(&mut self, operation: StorageOperation) -> io::Result<()> {
        match self.should_fail.as_mut().is_some_and(|should_fail| should_fail(operation)) {
            true => Err(io::Error::other(format!("injected failure of a {operation:?}"))),
            false => Ok(()),
        }
    }

    fn copy_synced_block(&self, offset: u64) -> Vec<u8> {
        self.synced_blocks.get(&offset).map_or_else(|| vec![0; BLOCK_SIZE], |block| block.to_vec())
    }
}

impl MemoryStorage {
    pub fn new(size: u64) -> Self {
        Self { size, identity: 0, disk: Arc::default() }
    }

    /// Returns the same disk as a copy of a file, rather than a snapshot of its device.
    #[must_use]
    pub fn with_other_identity(self) -> Self {
        Self { identity: self.identity + 1, ..self }
    }

    /// Returns an independent disk with what a power loss would leave now: the synced blocks, and those unsynced
    /// sectors for which `is_sector_kept` is true.
    pub fn copy_after_power_loss(&self, mut is_sector_kept: impl FnMut() -> bool) -> Self {
        let disk = self.disk.lock();
        let mut synced_blocks = disk.synced_blocks.clone();
        for (&offset, new_block) in &disk.unsynced_blocks {
            let mut block = disk.copy_synced_block(offset);
            for (sector, new_sector) in block.chunks_mut(SECTOR_SIZE).zip(new_block.chunks(SECTOR_SIZE)) {
                if is_sector_kept() {
                    sector.copy_from_slice(new_sector);
                }
            }
            synced_blocks.insert(offset, block.into());
        }
        Self { disk: Arc::new(Mutex::new(Disk { synced_blocks, ..Disk::default() })), ..*self }
    }

    /// Fails each later operation for which `should_fail` is true.
    pub fn inject_failures(&self, should_fail: impl FnMut(StorageOperation) -> bool + Send + 'static) {
        self.disk.lock().should_fail = Some(Box::new(should_fail));
    }

    /// Returns the offsets of the blocks that were ever synced.
    pub fn list_blocks(&self) -> Vec<u64> {
        self.disk.lock().synced_blocks.keys().copied().collect()
    }

    /// Returns the offset of the first copy of `bytes` in each synced block that has one.
    pub fn find_bytes(&self, bytes: &[u8]) -> Vec<u64> {
        let find_in_block = |(offset, block): (&u64, &Bytes)| {
            block.windows(bytes.len()).position(|window| window == bytes).map(|index| offset + index as u64)
        };
        self.disk.lock().synced_blocks.iter().filter_map(find_in_block).collect()
    }

    /// Inverts the synced byte at `offset`.
    pub fn corrupt_byte(&self, offset: u64) {
        let (mut disk, byte_index) = (self.disk.lock(), offset % BLOCK_SIZE as u64);
        let mut block = disk.copy_synced_block(offset - byte_index);
        block[az::strict_cast::<_, usize>(byte_index)] ^= 0xff;
        disk.synced_blocks.insert(offset - byte_index, block.into());
    }

    fn assert_aligned(&self, offset: u64, bytes: &[u8]) {
        let is_aligned = (offset | (bytes.len() | bytes.as_ptr().addr()) as u64).is_multiple_of(BLOCK_SIZE as u64);
        assert!(is_aligned && offset + bytes.len() as u64 <= self.size, "offset={offset} length={}", bytes.len());
    }
}

impl Storage for MemoryStorage {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn get_identity(&self) -> Option<u128> {
        Some(self.identity)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.assert_aligned(offset, buffer);
        let mut disk = self.disk.lock();
        disk.check_failure(StorageOperation::Read)?;
        for (offset, output) in (offset..).step_by(BLOCK_SIZE).zip(buffer.chunks_mut(BLOCK_SIZE)) {
            let block = disk.unsynced_blocks.get(&offset).or(disk.synced_blocks.get(&offset));
            output.copy_from_slice(block.map_or(&[0; BLOCK_SIZE], |block| block));
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.assert_aligned(offset, bytes);
        let mut disk = self.disk.lock();
        disk.check_failure(StorageOperation::Write)?;
        let blocks = bytes.chunks(BLOCK_SIZE).map(Bytes::copy_from_slice);
        disk.unsynced_blocks.extend((offset..).step_by(BLOCK_SIZE).zip(blocks));
        Ok(())
    }

    fn sync_writes(&self) -> io::Result<()> {
        let disk = &mut *self.disk.lock();
        disk.check_failure(StorageOperation::Sync)?;
        disk.synced_blocks.extend(std::mem::take(&mut disk.unsynced_blocks));
        Ok(())
    }
}
