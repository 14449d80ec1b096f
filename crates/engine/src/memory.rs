//! Bounds the memory that holds written data.
//!
//! A buffer is charged for as long as any slice of it is alive, so the count is exact however it is shared.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use tokio::sync::Notify;

pub(crate) struct MemoryBudget {
    limit: u64,
    used_bytes: AtomicU64,
    has_waiters: AtomicBool,
    released: Notify,
}

impl MemoryBudget {
    pub fn new(limit: u64) -> Self {
        Self { limit, used_bytes: AtomicU64::new(0), has_waiters: AtomicBool::new(false), released: Notify::new() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(SeqCst)
    }

    /// Returns how many bytes should be uploaded now so that no write has to wait.
    pub fn get_excess_bytes(&self) -> u64 {
        self.get_used_bytes().saturating_sub(self.limit / 4 * 3)
    }
}

/// One disk's share of the budget.
pub(crate) struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    used_bytes: AtomicU64,
}

impl MemoryAccount {
    pub fn new(budget: Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self { budget, used_bytes: AtomicU64::new(0) })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(SeqCst)
    }

    /// One disk may use half of the limit. The last eighth is reserved for disks that use little, so bulk writers
    /// never stall small ones. A write is admitted whatever its size, so large writes are not starved either.
    pub fn has_capacity(&self) -> bool {
        let (limit, own_bytes) = (self.budget.limit, self.get_used_bytes());
        let host_limit = if own_bytes <= limit / 128 { limit } else { limit - limit / 8 };
        own_bytes <= limit / 2 && self.budget.get_used_bytes() <= host_limit
    }

    /// Returns whether this disk alone is close to its cap.
    pub fn is_near_limit(&self) -> bool {
        self.get_used_bytes() > self.budget.limit / 8 * 3
    }

    pub async fn wait_for_capacity(&self) {
        loop {
            let released = self.budget.released.notified();
            self.budget.has_waiters.store(true, SeqCst);
            if self.has_capacity() {
                return;
            }
            released.await;
        }
    }

    pub fn charge_buffer(self: &Arc<Self>, buffer: Vec<u8>) -> Bytes {
        self.used_bytes.fetch_add(buffer.capacity() as u64, SeqCst);
        self.budget.used_bytes.fetch_add(buffer.capacity() as u64, SeqCst);
        Bytes::from_owner(ChargedBuffer { buffer, account: self.clone() })
    }
}

struct ChargedBuffer {
    buffer: Vec<u8>,
    account: Arc<MemoryAccount>,
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for ChargedBuffer {
    fn drop(&mut self) {
        let (size, budget) = (self.buffer.capacity() as u64, &self.account.budget);
        self.account.used_bytes.fetch_sub(size, SeqCst);
        budget.used_bytes.fetch_sub(size, SeqCst);
        if budget.has_waiters.load(SeqCst) && budget.has_waiters.swap(false, SeqCst) {
            budget.released.notify_waiters();
        }
    }
}
