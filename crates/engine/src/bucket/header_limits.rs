//! Bounds the memory of the commit headers that a takeover has requested from one bucket, but not indexed yet.

use std::sync::Arc;

use az::SaturatingAs;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::util::memory::{MemoryBudget, Reservation};

/// The buffers of one connection, with a header as it is stored.
const READ_SIZE: u64 = 64 << 10;
const MIN_READ_COUNT: usize = 256;
/// A `StoredRecord`, with the allocation of its disk name.
const ENTRY_SIZE: u64 = 160;
/// Decoded headers may use the pool size divided by this.
const DECODED_POOL_DIVISOR: u64 = 4;

/// Returns how many slots one step of a takeover may read at once.
pub(crate) fn get_max_slot_read_count(memory: &MemoryBudget) -> usize {
    (memory.get_pool_size() / READ_SIZE).saturating_as::<usize>().max(MIN_READ_COUNT)
}

/// Each index has its own, so that neither a stalled takeover nor a silent bucket blocks another.
pub(crate) struct HeaderLimits {
    memory: Arc<MemoryBudget>,
    reads: Semaphore,
    entries: Arc<Semaphore>,
    max_entry_count: u32,
}

/// The right to keep one decoded header.
pub(crate) struct HeaderPermit {
    _permit: OwnedSemaphorePermit,
    _reservation: Reservation,
}

impl HeaderLimits {
    pub fn new(memory: &Arc<MemoryBudget>) -> Arc<Self> {
        let max_entry_count =
            (memory.get_pool_size() / DECODED_POOL_DIVISOR / ENTRY_SIZE).saturating_as::<u32>().max(1);
        let (reads, entries) =
            (Semaphore::new(get_max_slot_read_count(memory)), Arc::new(Semaphore::new(max_entry_count as usize)));
        Arc::new(Self { memory: memory.clone(), reads, entries, max_entry_count })
    }

    pub async fn acquire_read_permit(&self) -> SemaphorePermit<'_> {
        self.reads.acquire().await.expect("reads is never closed")
    }

    pub fn try_acquire_permit(&self, entry_count: usize) -> Option<HeaderPermit> {
        let permit = self.entries.clone().try_acquire_many_owned(self.count_permits(entry_count)).ok()?;
        Some(self.charge_permit(permit))
    }

    /// A header of more than `max_entry_count` entries waits until it is the only one.
    pub async fn acquire_permit(&self, entry_count: usize) -> HeaderPermit {
        let permit = self.entries.clone().acquire_many_owned(self.count_permits(entry_count)).await;
        self.charge_permit(permit.expect("entries is never closed"))
    }

    fn count_permits(&self, entry_count: usize) -> u32 {
        entry_count.saturating_as::<u32>().min(self.max_entry_count)
    }

    fn charge_permit(&self, permit: OwnedSemaphorePermit) -> HeaderPermit {
        HeaderPermit { _reservation: self.memory.charge(permit.num_permits() as u64 * ENTRY_SIZE), _permit: permit }
    }
}
