//! Bounds the memory that grows with guest input: written data, and the working memory of tasks.
//!
//! A buffer is charged for as long as any slice of it is alive, so the count is exact however it is shared.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use az::StrictAs;
use bytes::Bytes;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// The bytes that one permit of a pool stands for.
const PERMIT_SIZE: u64 = 1 << 10;

/// A kind of working memory. A reservation waits only for others of its pool, and never for written data, whose upload
/// may depend on the reserving task. To rule out deadlock, a task that holds a reservation may wait only for a pool
/// that is declared later.
#[derive(Clone, Copy)]
pub(crate) enum MemoryPool {
    /// Decompressed frames of which guest reads need only a part.
    FragmentedReads,
    /// What a GET that a guest read waits for returns besides the read's own frames.
    SharedResponses,
    /// The index pages that fsck has loaded, and the frames that it has collected from them.
    CheckedRuns,
    /// Responses to the GETs of compaction, export and fsck.
    Scans,
    /// Records as they are stored in a log.
    EncodedRecords,
    /// Decompressed records, and the packs that are built from them.
    DecodedRecords,
}

const POOL_COUNT: usize = MemoryPool::DecodedRecords as usize + 1;

pub(crate) struct MemoryBudget {
    limit: u64,
    used_bytes: AtomicU64,
    reserved_bytes: AtomicU64,
    pool_permit_count: u32,
    pools: [Arc<Semaphore>; POOL_COUNT],
    has_waiters: AtomicBool,
    released: Notify,
}

impl MemoryBudget {
    pub fn new(limit: u64) -> Self {
        let pool_permit_count = (limit / 4 / PERMIT_SIZE).clamp(1, u32::MAX.into()).strict_as::<u32>();
        Self {
            limit,
            used_bytes: AtomicU64::new(0),
            reserved_bytes: AtomicU64::new(0),
            pool_permit_count,
            pools: std::array::from_fn(|_| Arc::new(Semaphore::new(pool_permit_count as usize))),
            has_waiters: AtomicBool::new(false),
            released: Notify::new(),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(SeqCst)
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(SeqCst)
    }

    pub fn get_pool_size(&self) -> u64 {
        u64::from(self.pool_permit_count) * PERMIT_SIZE
    }

    /// Returns how many bytes should be uploaded now so that no write has to wait.
    pub fn get_excess_bytes(&self) -> u64 {
        (self.get_used_bytes() + self.get_displaced_bytes()).saturating_sub(self.limit / 4 * 3)
    }

    /// Returns the part of the limit that reservations take from written data, which always keeps half.
    fn get_displaced_bytes(&self) -> u64 {
        self.get_reserved_bytes().min(self.limit / 2)
    }

    /// Waits, in FIFO order, until `pool` has `byte_count` free bytes, or is unused if it is smaller than that.
    pub async fn reserve(self: &Arc<Self>, pool: MemoryPool, byte_count: u64) -> Reservation {
        let permit_count = byte_count.div_ceil(PERMIT_SIZE).min(self.pool_permit_count.into()).strict_as::<u32>();
        let permits = self.pools[pool as usize].clone().acquire_many_owned(permit_count).await;
        let mut reservation = self.charge(byte_count);
        reservation.permits = Some(permits.expect("pools are never closed"));
        reservation
    }

    /// Accounts for `byte_count` bytes that are already allocated.
    pub fn charge(self: &Arc<Self>, byte_count: u64) -> Reservation {
        self.reserved_bytes.fetch_add(byte_count, SeqCst);
        Reservation { budget: self.clone(), byte_count, permits: None }
    }

    fn notify_release(&self) {
        if self.has_waiters.load(SeqCst) && self.has_waiters.swap(false, SeqCst) {
            self.released.notify_waiters();
        }
    }
}

/// Working memory that is charged to the budget until this is dropped.
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    byte_count: u64,
    permits: Option<OwnedSemaphorePermit>,
}

impl Reservation {
    /// Sets the charge to `byte_count` without waiting. Shrinking frees space in the pool; growing takes none.
    pub fn resize(&mut self, byte_count: u64) {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        self.budget.reserved_bytes.fetch_add(byte_count.wrapping_sub(previous_count), SeqCst);
        if let Some(permits) = &mut self.permits {
            drop(
                permits
                    .split(permits.num_permits().saturating_sub(byte_count.div_ceil(PERMIT_SIZE).strict_as::<usize>())),
            );
        }
        if byte_count < previous_count {
            self.budget.notify_release();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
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
        let host_limit =
            if own_bytes <= limit / 128 { limit } else { limit - limit / 8 - self.budget.get_displaced_bytes() };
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

    /// Replaces a charge of `old_size` bytes with one of `new_size`.
    fn replace_charge(&self, old_size: u64, new_size: u64) {
        self.used_bytes.fetch_add(new_size.wrapping_sub(old_size), SeqCst);
        self.budget.used_bytes.fetch_add(new_size.wrapping_sub(old_size), SeqCst);
        if new_size < old_size {
            self.budget.notify_release();
        }
    }

    pub fn charge_buffer(self: &Arc<Self>, buffer: Vec<u8>) -> Bytes {
        self.replace_charge(0, buffer.capacity() as u64);
        Bytes::from_owner(ChargedBuffer { buffer, account: self.clone() })
    }
}

/// The memory of the extents that one disk has not written to a run yet. It counts as written data.
pub(crate) struct ExtentCharge {
    account: Arc<MemoryAccount>,
    byte_count: u64,
}

impl ExtentCharge {
    pub fn new(account: Arc<MemoryAccount>) -> Self {
        Self { account, byte_count: 0 }
    }

    pub fn resize(&mut self, byte_count: u64) {
        if byte_count != self.byte_count {
            self.account.replace_charge(std::mem::replace(&mut self.byte_count, byte_count), byte_count);
        }
    }
}

impl Drop for ExtentCharge {
    fn drop(&mut self) {
        self.resize(0);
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
        self.account.replace_charge(self.buffer.capacity() as u64, 0);
    }
}
