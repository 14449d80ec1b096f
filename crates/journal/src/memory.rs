//! A [`Storage`] on the heap, for the simulator, the fuzzer and tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Storage, StorageId};

const PAGE_SIZE: usize = 4096;
const CAPACITY: usize = 1 << 30;

#[derive(Clone, Default)]
struct Content {
    id: StorageId,
    /// By index. An absent page is zeros.
    pages: BTreeMap<usize, Box<[u8; PAGE_SIZE]>>,
    is_full: bool,
    /// How many more changes take effect.
    remaining_change_count: Option<usize>,
}

/// Clones share the content, as mappings of one file do.
#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<Content>>);

/// Divides `length` bytes at `offset` into page indices, with the range in the page and the range in the bytes.
fn split_into_pages(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / PAGE_SIZE..(offset + length).div_ceil(PAGE_SIZE)).map(move |index| {
        let page_start = index * PAGE_SIZE;
        let (start, end) = (offset.max(page_start), (offset + length).min(page_start + PAGE_SIZE));
        (index, start - page_start..end - page_start, start - offset..end - offset)
    })
}

impl MemoryStorage {
    pub fn set_id(&self, id: StorageId) {
        self.0.lock().id = id;
    }

    /// While `is_full`, no range can be allocated whose first page has no content.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Ignores all but the next `change_count` writes, commits and releases, as if the process had crashed then.
    pub fn crash_after(&self, change_count: usize) {
        self.0.lock().remaining_change_count = Some(change_count);
    }

    /// Returns whether [`Self::crash_after`] lets no further change take effect.
    pub fn has_crashed(&self) -> bool {
        self.0.lock().remaining_change_count == Some(0)
    }

    /// Returns an independent storage with the same id and content.
    pub fn take_snapshot(&self) -> Self {
        Self(Arc::new(Content { remaining_change_count: None, ..self.0.lock().clone() }.into()))
    }

    /// Lists the byte ranges of the pages that have been written, and not released.
    pub fn list_pages(&self) -> Vec<Range<usize>> {
        self.0.lock().pages.keys().map(|index| index * PAGE_SIZE..(index + 1) * PAGE_SIZE).collect()
    }

    fn change_pages(&self, change: impl FnOnce(&mut BTreeMap<usize, Box<[u8; PAGE_SIZE]>>)) {
        let mut content = self.0.lock();
        match &mut content.remaining_change_count {
            Some(0) => return,
            Some(count) => *count -= 1,
            None => {}
        }
        change(&mut content.pages);
    }
}

impl Storage for MemoryStorage {
    fn get_id(&self) -> StorageId {
        self.0.lock().id
    }

    fn share(&self) -> Box<dyn Storage> {
        Box::new(self.clone())
    }

    fn get_capacity(&self) -> usize {
        CAPACITY
    }

    fn allocate(&mut self, range: Range<usize>) -> bool {
        let content = self.0.lock();
        !content.is_full || content.pages.contains_key(&(range.start / PAGE_SIZE))
    }

    fn release(&mut self, range: Range<usize>) {
        let indices = range.start.div_ceil(PAGE_SIZE)..range.end / PAGE_SIZE;
        self.change_pages(|pages| pages.extract_if(indices, |_, _| true).for_each(drop));
    }

    fn read(&self, offset: usize, buffer: &mut [u8]) {
        let content = self.0.lock();
        for (index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            let page = content.pages.get(&index).map_or(&[0; PAGE_SIZE], |page| page);
            buffer[buffer_range].copy_from_slice(&page[page_range]);
        }
    }

    fn write(&mut self, offset: usize, data: &[u8]) {
        self.change_pages(|pages| {
            for (index, page_range, data_range) in split_into_pages(offset, data.len()) {
                let page = pages.entry(index).or_insert_with(|| Box::new([0; PAGE_SIZE]));
                page[page_range].copy_from_slice(&data[data_range]);
            }
        });
    }

    fn commit(&mut self, offset: usize, word: u64) {
        self.write(offset, &word.to_le_bytes());
    }
}
