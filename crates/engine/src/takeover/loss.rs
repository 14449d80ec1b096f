//! Finds what is left of a disk's flushes in a log that cannot be recovered.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_format::{CommitEntry, Head, LogDescriptor, LogId, RecordId};
use wakedisk_store::Class;

use super::Recoverer;
use crate::bucket::SlotStore;

/// A bucket is left out once it has answered nothing for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_HEADER_READS: usize = 64;

impl Recoverer {
    /// Returns the highest generation of `head` that a readable commit header names, or else that of its checkpoint.
    pub async fn find_newest_generation(&self, log_id: LogId, descriptor: &LogDescriptor, head: &Head) -> u64 {
        let newest_generation = Mutex::new(head.generation);
        let visit_entry = |CommitEntry { id: RecordId { disk_id, epoch, generation }, .. }| {
            if (disk_id, epoch) == (head.id, head.epoch) {
                let mut newest_generation = newest_generation.lock();
                *newest_generation = generation.max(*newest_generation);
            }
        };
        self.visit_readable_entries(log_id, descriptor, visit_entry).await;
        newest_generation.into_inner()
    }

    /// Calls `visit_entry` with each entry of each commit header that any of the log's buckets returns.
    pub(super) async fn visit_readable_entries(
        &self,
        log_id: LogId,
        descriptor: &LogDescriptor,
        visit_entry: impl Fn(CommitEntry),
    ) {
        let log_stores = descriptor.log_stores.iter().filter_map(|address| self.log_stores.connect(address).ok());
        let buckets = Vec::from_iter(log_stores.map(|log_store| log_store.slots.clone()).chain([self.slots.clone()]));
        join_all(buckets.iter().map(|slots| search_bucket(slots, log_id, &visit_entry))).await;
    }
}

async fn search_bucket(slots: &SlotStore, log_id: LogId, visit_entry: &impl Fn(CommitEntry)) {
    let listed = timeout(SILENCE_TIMEOUT, slots.list_slots(Class::Control, log_id, usize::MAX)).await;
    let read_header = |slot| slots.index_slot(Class::Control, log_id, slot);
    let mut headers =
        stream::iter(listed.unwrap_or_default()).map(read_header).buffer_unordered(CONCURRENT_HEADER_READS);
    while let Ok(Some(header)) = timeout(SILENCE_TIMEOUT, headers.next()).await {
        header.ok().flatten().unwrap_or_default().copies.into_iter().for_each(|copy| visit_entry(copy.entry));
    }
}
