//! A sparse device in memory, for tests and protocol benchmarks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use az::StrictAs;
use bytes::Bytes;
use parking_lot::RwLock;

use crate::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice, BlockError, Extent, check_range};

/// A sparse device in memory. Every request completes at once, and `flush` is only counted.
pub struct MemoryDevice {
    size: u64,
    blocks: RwLock<BTreeMap<u64, Box<[u8; BLOCK_SIZE]>>>,
    flush_count: AtomicU64,
}

impl MemoryDevice {
    pub fn new(size: u64) -> Self {
        Self { size, blocks: RwLock::default(), flush_count: AtomicU64::new(0) }
    }

    pub fn flush_count(&self) -> u64 {
        self.flush_count.load(Ordering::Relaxed)
    }

    fn copy_out(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BlockError> {
        check_range(offset, buffer.len() as u64, self.size)?;
        let blocks = self.blocks.read();
        for (index, block_range, buffer_range) in split_range(offset, buffer.len()) {
            match blocks.get(&index) {
                Some(block) => buffer[buffer_range].copy_from_slice(&block[block_range]),
                None => buffer[buffer_range].fill(0),
            }
        }
        Ok(())
    }

    fn copy_in(&self, offset: u64, data: &[u8]) -> Result<(), BlockError> {
        check_range(offset, data.len() as u64, self.size)?;
        let mut blocks = self.blocks.write();
        for (index, block_range, data_range) in split_range(offset, data.len()) {
            let block = blocks.entry(index).or_insert_with(|| Box::new([0; BLOCK_SIZE]));
            block[block_range].copy_from_slice(&data[data_range]);
        }
        Ok(())
    }
}

/// Yields, for each block that the range touches, its index, the range within it and the range within the buffer.
fn split_range(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut position = 0;
    std::iter::from_fn(move || {
        let device_offset = offset + position as u64;
        let start = (device_offset % BLOCK_BYTES) as usize;
        let count = (BLOCK_SIZE - start).min(length - position);
        position += count;
        (count > 0).then(|| (device_offset / BLOCK_BYTES, start..start + count, position - count..position))
    })
}

#[async_trait]
impl BlockDevice for MemoryDevice {
    fn size(&self) -> u64 {
        self.size
    }

    fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.copy_out(offset, buffer).is_ok()
    }

    fn try_write(&self, offset: u64, data: &[u8]) -> bool {
        self.copy_in(offset, data).is_ok()
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        let mut buffer = vec![0; length];
        self.copy_out(offset, &mut buffer)?;
        Ok(buffer.into())
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.copy_in(offset, &data)
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        check_range(offset, length, self.size)?;
        let end = offset + length;
        let indexes = offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES);
        let zero_block = |index: &u64, block: &mut Box<[u8; BLOCK_SIZE]>| {
            let block_offset = index * BLOCK_BYTES;
            let range = offset.saturating_sub(block_offset).strict_as::<usize>()
                ..(end - block_offset).min(BLOCK_BYTES) as usize;
            let is_whole_block = range.len() == BLOCK_SIZE;
            block[range].fill(0);
            is_whole_block
        };
        self.blocks.write().extract_if(indexes, zero_block).for_each(drop);
        Ok(())
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.flush_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        check_range(offset, length, self.size)?;
        let end = offset + length;
        let mut extents: Vec<Extent> = Vec::new();
        let mut position = offset;
        let mut extend_to = |boundary: u64, is_allocated: bool| {
            let length = boundary.clamp(position, end) - position;
            position += length;
            match extents.last_mut() {
                Some(last) if last.is_allocated == is_allocated => last.length += length,
                _ if length > 0 => extents.push(Extent { length, is_allocated }),
                _ => {}
            }
        };
        for (index, _) in self.blocks.read().range(offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)) {
            extend_to(index * BLOCK_BYTES, false);
            extend_to((index + 1) * BLOCK_BYTES, true);
        }
        extend_to(end, false);
        Ok(extents)
    }
}
