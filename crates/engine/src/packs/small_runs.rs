//! Reads the pages of a small run in the GET of its directory, which they precede. See `journal/recovery-requests.md`.

use std::sync::{Arc, Weak};

use az::StrictAs;
use bytes::Bytes;
use wakedisk_format::{Directory, Location, RunLayout, RunRef, decode_page, keys};
use wakedisk_store::{Class, Requester};

use super::page_cache::PageCache;
use super::reader::decode_entry;

const MAX_EXTENT_COUNT: u64 = 2048;
/// A generous estimate of the stored size of a run's pages. Those that begin earlier take their own GET.
const BASE_PAGE_SIZE: u64 = 1024;
const PAGE_SIZE_PER_EXTENT: u64 = 24;

impl PageCache {
    /// Caches the directory of `run` and its pages, if a guest waits for them and `run` is small. Leaves every error to the
    /// loads that need them.
    pub(super) async fn preload_small_run(&self, requester: Requester, run: &RunRef) {
        let is_missing = || !self.contains_page(run.directory) && !self.fetcher.in_flight.contains(run.directory);
        let is_small = run.layout == RunLayout::Paged && run.extent_count <= MAX_EXTENT_COUNT;
        if requester.class != Class::DemandRead || !is_small || !is_missing() {
            return;
        }
        let lock = {
            let mut locks = self.run_locks.lock();
            let lock = locks.get(&run.directory).and_then(Weak::upgrade).unwrap_or_default();
            locks.retain(|_, lock| lock.strong_count() > 0);
            locks.insert(run.directory, Arc::downgrade(&lock));
            lock
        };
        let _guard = lock.lock().await;
        if is_missing() {
            self.read_small_run(requester, run).await;
        }
    }

    async fn read_small_run(&self, requester: Requester, run: &RunRef) -> Option<()> {
        let (reader, pack, end) = (&self.fetcher.reader, run.directory.pack, run.directory.get_end());
        let start =
            u64::from(run.directory.offset).saturating_sub(BASE_PAGE_SIZE + PAGE_SIZE_PER_EXTENT * run.extent_count);
        let copy_count = reader.hedges.choose_copy_count(requester.class, end - start);
        let object =
            reader.store.get_hedged(requester, &keys::format_pack_key(pack), Some(start..end), copy_count).await?;
        // Returns the entry as it is stored, and its verified payload.
        let decode = |location: Location| {
            let offset = u64::from(location.offset).checked_sub(start).filter(|_| location.pack == pack)?;
            let entry = object.bytes.get(offset.strict_as::<usize>()..)?.get(..location.length as usize)?;
            let entry = Bytes::copy_from_slice(entry);
            decode_entry(location, &entry).ok().map(|payload| (entry, payload))
        };
        let (entry, payload) = decode(run.directory)?;
        let directory: Directory = decode_page(&payload).ok()?;
        let mut entries = vec![(run.directory, entry)];
        for (_, location, _) in directory.iter() {
            if let Some((entry, payload)) = decode(location)
                && let Ok(page) = run.layout.decode_page(&payload)
            {
                self.insert_page(location, Arc::new(page));
                entries.push((location, entry));
            }
        }
        self.insert_page(run.directory, Arc::new(directory));
        self.fetcher.spawn_page_insert(requester.owner, entries);
        Some(())
    }
}
