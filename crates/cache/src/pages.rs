//! Index pages: entries of any length, in a key space of their own, that eviction prefers to keep.

use crate::allocator::EntryKind;
use crate::checksum::EntryKey;
use crate::{BLOCK_SIZE, Cache, CacheStorage, FrameKey, Lookup, MAX_FRAME_BLOCKS, ReadFunction};

const PART_SIZE: usize = MAX_FRAME_BLOCKS as usize * BLOCK_SIZE;

impl Cache {
    /// Stores the parts of `page` that are not indexed. May block.
    pub fn insert_page(&self, owner: u128, key: &FrameKey, page: &[u8]) {
        let entries = page.chunks(PART_SIZE).zip(1..).filter_map(|(part, part_number)| {
            let mut padded = vec![0; part.len().next_multiple_of(BLOCK_SIZE)];
            padded[..part.len()].copy_from_slice(part);
            self.prepare_entry(EntryKey::new(key, part_number), &[padded.into()])
        });
        self.insert_entries(owner, EntryKind::Page, false, &entries.collect::<Vec<_>>());
    }

    /// Whether the start of the page is indexed. A read can still miss.
    pub fn contains_page(&self, key: &FrameKey) -> bool {
        self.contains_entry(EntryKey::new(key, 1).compute_fingerprint())
    }

    /// Fills `buffer`, which has the page's length, without waiting for the device. `buffer` is unspecified unless
    /// the result is a hit.
    pub fn try_read_page(&self, key: &FrameKey, buffer: &mut [u8]) -> Lookup {
        self.read_parts(key, buffer, CacheStorage::try_read)
    }

    /// Like [`Cache::try_read_page`], but may block. Returns true on a hit.
    pub fn read_page(&self, key: &FrameKey, buffer: &mut [u8]) -> bool {
        self.read_parts(key, buffer, CacheStorage::read) == Lookup::Hit
    }

    /// Continues after a miss, so that every damaged part is removed and one insert repairs the page.
    fn read_parts(&self, key: &FrameKey, buffer: &mut [u8], read_storage: ReadFunction) -> Lookup {
        let (mut result, mut padded) = (Lookup::Hit, Vec::new());
        for (part, part_number) in buffer.chunks_mut(PART_SIZE).zip(1..) {
            padded.resize(part.len().next_multiple_of(BLOCK_SIZE), 0);
            match self.read_entry(&[], &EntryKey::new(key, part_number), 0, &mut padded, read_storage) {
                Lookup::Hit => part.copy_from_slice(&padded[..part.len()]),
                Lookup::Miss => result = Lookup::Miss,
                Lookup::WouldBlock => return Lookup::WouldBlock,
            }
        }
        result
    }
}
