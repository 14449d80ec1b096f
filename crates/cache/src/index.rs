//! The sharded map from a frame's key to its allocation and checksums.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

use crate::allocator::Allocation;
use crate::{FrameKey, Mutex};

const SHARD_COUNT: usize = 256;

type Checksums = SmallVec<[u64; 2]>;

pub(crate) struct Index {
    shards: Box<[Shard]>,
}

/// Aligned so that shards share no cache line.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Shard {
    table: Mutex<Table>,
    pub hit_count: AtomicU64,
    pub miss_count: AtomicU64,
}

#[derive(Default)]
struct Table {
    entries: FxHashMap<FrameKey, Entry>,
    block_count: u64,
}

struct Entry {
    allocation: Allocation,
    checksums: Checksums,
}

impl Index {
    pub fn new() -> Self {
        Self { shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect() }
    }

    pub fn get_shard(&self, key: &FrameKey) -> &Shard {
        // The table takes its bucket from the lowest bits of the hash and its tag from the highest.
        let hash = FxBuildHasher.hash_one(key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &self.shards[(hash >> 48) as usize % SHARD_COUNT]
    }

    pub fn get_shards(&self) -> &[Shard] {
        &self.shards
    }
}

impl Shard {
    pub fn contains(&self, key: &FrameKey) -> bool {
        self.table.lock().entries.contains_key(key)
    }

    /// Fills `checksums` with those of the blocks from `first_block`, and returns the allocation of the frame.
    pub fn find_blocks(&self, key: &FrameKey, first_block: usize, checksums: &mut [u64]) -> Option<Allocation> {
        let table = self.table.lock();
        let entry = table.entries.get(key)?;
        checksums.copy_from_slice(entry.checksums.get(first_block..)?.get(..checksums.len())?);
        Some(entry.allocation)
    }

    pub fn insert(&self, key: FrameKey, allocation: Allocation, checksums: Checksums) {
        let mut table = self.table.lock();
        table.block_count += checksums.len() as u64;
        if let Some(replaced) = table.entries.insert(key, Entry { allocation, checksums }) {
            table.block_count -= replaced.checksums.len() as u64;
        }
    }

    /// Removes the entry if its allocation satisfies `predicate`, and returns whether it did.
    pub fn remove_if(&self, key: &FrameKey, predicate: impl FnOnce(Allocation) -> bool) -> bool {
        let mut table = self.table.lock();
        let Some(entry) = table.entries.get(key).filter(|entry| predicate(entry.allocation)) else {
            return false;
        };
        table.block_count -= entry.checksums.len() as u64;
        table.entries.remove(key);
        true
    }

    pub fn get_block_count(&self) -> u64 {
        self.table.lock().block_count
    }
}
