//! Finds what is left of a disk's flushes in a log that cannot be recovered.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;
use wakedisk_format::{Head, LogDescriptor, LogId};
use wakedisk_store::Class;

use super::Recoverer;
use super::servers::list_available_copies;
use crate::bucket::{SlotStore, StoredRecord};

/// A bucket is left out once it has answered nothing for this long.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_HEADER_READS: usize = 64;

impl Recoverer {
    /// Returns the highest generation of `head` that a readable commit header names, or else that of its checkpoint.
    pub async fn find_newest_generation(&self, log_id: LogId, descriptor: &LogDescriptor, head: &Head) -> u64 {
        let log_stores = descriptor.log_stores.iter().filter_map(|address| self.log_stores.connect(address).ok());
        let buckets = Vec::from_iter(log_stores.map(|log_store| log_store.slots.clone()).chain([self.slots.clone()]));
        let searches = join_all(buckets.iter().map(|slots| search_bucket(slots, log_id, head)));
        let (generations, copies) = futures::join!(searches, list_available_copies(self, log_id, descriptor));
        generations.into_iter().fold(head.generation.max(find_max_generation(copies, head)), u64::max)
    }
}

async fn search_bucket(slots: &SlotStore, log_id: LogId, head: &Head) -> u64 {
    let listed = timeout(INACTIVITY_TIMEOUT, slots.list_slots(Class::Control, log_id, usize::MAX)).await;
    let read_header = |slot| slots.index_slot(Class::Control, log_id, slot);
    let mut headers =
        stream::iter(listed.unwrap_or_default()).map(read_header).buffer_unordered(CONCURRENT_HEADER_READS);
    let mut newest_generation = 0;
    while let Ok(Some(header)) = timeout(INACTIVITY_TIMEOUT, headers.next()).await {
        newest_generation =
            newest_generation.max(find_max_generation(header.ok().flatten().unwrap_or_default().copies, head));
    }
    newest_generation
}

fn find_max_generation(copies: impl IntoIterator<Item = StoredRecord>, head: &Head) -> u64 {
    let ids = copies.into_iter().map(|copy| copy.entry.id);
    ids.filter(|id| (id.disk_id, id.epoch) == (head.id, head.epoch)).map(|id| id.generation).max().unwrap_or(0)
}
