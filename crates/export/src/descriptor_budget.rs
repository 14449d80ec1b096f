//! Budgets the process's file descriptors. See `journal/descriptor-budget.md`.
//!
//! Guests never release theirs, so they reserve them. The store and the API size their limits by what is left.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use rustix::process::{Resource, getrlimit};

static RESERVED_COUNT: AtomicUsize = AtomicUsize::new(0);

fn get_limit() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Returns the part of `RLIMIT_NOFILE` that guests have not reserved, and at least a quarter.
pub fn get_unreserved_descriptor_count() -> usize {
    let limit = get_limit();
    limit.saturating_sub(RESERVED_COUNT.load(SeqCst)).max(limit / 4)
}

/// Descriptors of guests, which are reserved until this is dropped.
#[derive(Default)]
pub struct DescriptorReservation(usize);

impl DescriptorReservation {
    /// For descriptors that are open already, or without which a guest would end.
    pub fn reserve_unconditionally(count: usize) -> Self {
        RESERVED_COUNT.fetch_add(count, SeqCst);
        Self(count)
    }

    /// Fails if guests would have over half of the limit.
    pub fn reserve_for_wake(count: usize) -> io::Result<Self> {
        let limit = get_limit();
        Self::reserve_within(count, limit / 2, limit)
    }

    /// For an export that exists. Fails if guests would have over three quarters of the limit.
    pub fn reserve_for_guest(count: usize) -> io::Result<Self> {
        let limit = get_limit();
        Self::reserve_within(count, limit / 4 * 3, limit)
    }

    fn reserve_within(count: usize, max_count: usize, limit: usize) -> io::Result<Self> {
        let add_count = |reserved_count| Some(reserved_count + count).filter(|total| *total <= max_count);
        RESERVED_COUNT.fetch_update(SeqCst, SeqCst, add_count).map(|_| Self(count)).map_err(|reserved_count| {
            io::Error::other(format!(
                "guests have reserved {reserved_count} file descriptors, and may have {max_count} of the limit of {limit}"
            ))
        })
    }

    /// Raises the reservation to at least `count`, with `reserve` for the difference.
    pub fn grow_to(&mut self, count: usize, reserve: impl FnOnce(usize) -> io::Result<Self>) -> io::Result<()> {
        if count > self.0 {
            self.0 += std::mem::take(&mut reserve(count - self.0)?.0);
        }
        Ok(())
    }
}

impl Drop for DescriptorReservation {
    fn drop(&mut self) {
        RESERVED_COUNT.fetch_sub(self.0, SeqCst);
    }
}
