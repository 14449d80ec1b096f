//! Bounds on the memory that guests' requests and unread replies occupy.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Every connection may use this much, whatever the others do.
const GUARANTEED_BYTES: usize = 4 << 20;
/// The limit of one connection: 1.3 GB/s at a latency of 200 ms.
const CONNECTION_LIMIT: usize = 256 << 20;
/// The limit on what all connections of the process use beyond their guarantees.
const SHARED_LIMIT: usize = 2 << 30;

static SHARED_USAGE: AtomicUsize = AtomicUsize::new(0);

/// The admission control of one connection.
///
/// A connection that holds nothing is always admitted. A refused connection therefore waits only for its own requests
/// and replies, never for another connection.
#[derive(Default)]
pub struct MemoryBudget {
    borrowed_bytes: usize,
}

impl MemoryBudget {
    /// Returns whether a connection that holds `used_bytes` may start a request that needs `request_bytes` more.
    pub fn try_admit(&mut self, used_bytes: usize, request_bytes: usize) -> bool {
        let total_bytes = used_bytes + request_bytes;
        let is_admitted = used_bytes == 0
            || total_bytes <= GUARANTEED_BYTES
            || (total_bytes <= CONNECTION_LIMIT && self.try_borrow(total_bytes - GUARANTEED_BYTES));
        self.set_usage(if is_admitted { total_bytes } else { used_bytes });
        is_admitted
    }

    /// Sets `borrowed_bytes` unless `SHARED_LIMIT` is reached. The check and the update are one atomic operation.
    fn try_borrow(&mut self, borrowed_bytes: usize) -> bool {
        let update_usage = |usage| (usage < SHARED_LIMIT).then(|| usage - self.borrowed_bytes + borrowed_bytes);
        let is_borrowed = SHARED_USAGE.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update_usage).is_ok();
        if is_borrowed {
            self.borrowed_bytes = borrowed_bytes;
        }
        is_borrowed
    }

    /// Records that the connection now holds `used_bytes`.
    pub fn set_usage(&mut self, used_bytes: usize) {
        let borrowed_bytes = used_bytes.saturating_sub(GUARANTEED_BYTES);
        if borrowed_bytes != self.borrowed_bytes {
            // Atomic addition wraps, so this subtracts when the usage fell.
            SHARED_USAGE.fetch_add(borrowed_bytes.wrapping_sub(self.borrowed_bytes), Ordering::Relaxed);
            self.borrowed_bytes = borrowed_bytes;
        }
    }
}

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        self.set_usage(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_budget(budget: &mut MemoryBudget) -> usize {
        let request_bytes = 1 << 20;
        (0..).map(|count| count * request_bytes).find(|&used| !budget.try_admit(used, request_bytes)).unwrap()
    }

    #[test]
    fn exhausted_shared_limit_leaves_the_guarantee() {
        let mut budgets: Vec<MemoryBudget> = (0..20).map(|_| MemoryBudget::default()).collect();
        let usages: Vec<usize> = budgets.iter_mut().map(fill_budget).collect();
        assert_eq!(usages[0], CONNECTION_LIMIT);
        assert_eq!(usages[19], GUARANTEED_BYTES);
        assert_eq!(usages.iter().sum::<usize>(), SHARED_LIMIT + 20 * GUARANTEED_BYTES);
        assert!(MemoryBudget::default().try_admit(0, 32 << 20));
        drop(budgets);
        assert_eq!(fill_budget(&mut MemoryBudget::default()), CONNECTION_LIMIT);
    }
}
