//! Budgets the process's file descriptors. See `journal/descriptor-budget.md`.
//!
//! Guests never release theirs, so they reserve them. The store and the API size their limits by what is left.

use std::io;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

#[derive(Default, Clone, Copy)]
struct Counts {
    /// What exports and admitted wakes need with one connection each, whether or not that exists.
    planned: usize,
    /// What guests have beyond that.
    additional: usize,
    /// Those of both that are in use.
    open: usize,
}

static TOTALS: Mutex<Counts> = Mutex::new(Counts { planned: 0, additional: 0, open: 0 });

fn get_limit() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

impl Counts {
    fn get_reserved_count(self) -> usize {
        self.planned + self.additional
    }

    fn combine(self, other: Self, operator: fn(usize, usize) -> usize) -> Self {
        Self {
            planned: operator(self.planned, other.planned),
            additional: operator(self.additional, other.additional),
            open: operator(self.open, other.open),
        }
    }
}

/// Returns the part of `RLIMIT_NOFILE` that guests have not reserved, and at least a quarter.
pub fn get_unreserved_descriptor_count() -> usize {
    let limit = get_limit();
    limit.saturating_sub(TOTALS.lock().get_reserved_count()).max(limit / 4)
}

/// Descriptors of guests, which are reserved until this is dropped.
#[derive(Default)]
pub struct DescriptorReservation(Counts);

impl DescriptorReservation {
    fn add_counts(counts: Counts) -> Self {
        let totals = &mut *TOTALS.lock();
        *totals = totals.combine(counts, usize::wrapping_add);
        Self(counts)
    }

    /// Fails if the totals with `counts` give `count_used` more than `quarter_count` quarters of the limit.
    fn add_counts_within(
        counts: Counts,
        quarter_count: usize,
        count_used: fn(Counts, usize) -> usize,
    ) -> io::Result<Self> {
        let (limit, totals) = (get_limit(), &mut *TOTALS.lock());
        let (new_totals, max_count) = (totals.combine(counts, usize::wrapping_add), limit / 4 * quarter_count);
        if count_used(new_totals, limit) > max_count {
            let used_count = count_used(*totals, limit);
            return Err(io::Error::other(format!(
                "guests have reserved {used_count} file descriptors, and may have {max_count} of the limit of {limit}"
            )));
        }
        *totals = new_totals;
        Ok(Self(counts))
    }

    /// Fails if guests would have over half of the limit.
    pub fn reserve_for_wake(count: usize) -> io::Result<Self> {
        Self::add_counts_within(Counts { planned: count, ..Counts::default() }, 2, |totals, _| {
            totals.get_reserved_count()
        })
    }

    /// For an export that needs `planned_count` with one connection, and has `open_count` without any.
    pub fn reserve_for_export(planned_count: usize, open_count: usize) -> Self {
        Self::add_counts(Counts { planned: planned_count, additional: 0, open: open_count })
    }

    /// For the connection that an export has planned. Fails if three quarters of the limit are in use, which needs more
    /// exports than wakes would be admitted.
    pub(crate) fn reserve_planned_connection(count: usize) -> io::Result<Self> {
        Self::add_counts_within(Counts { open: count, ..Counts::default() }, 3, |totals, _| totals.open)
    }

    /// For what an export has not planned. Fails if guests would have over three quarters of the limit.
    pub fn reserve_for_guest(count: usize) -> io::Result<Self> {
        // Resumptions and adoptions can plan more than all guests could open. Those that connect then go first.
        let count_used =
            |totals: Counts, limit| if totals.planned > limit / 2 { totals.open } else { totals.get_reserved_count() };
        Self::add_counts_within(Counts { planned: 0, additional: count, open: count }, 3, count_used)
    }

    /// Like [`Self::reserve_for_guest`], for descriptors that are open already.
    pub fn reserve_unconditionally(count: usize) -> Self {
        Self::add_counts(Counts { planned: 0, additional: count, open: count })
    }

    /// Raises the descriptors in use to at least `count`, with `reserve` for the difference.
    pub fn grow_to(&mut self, count: usize, reserve: impl FnOnce(usize) -> io::Result<Self>) -> io::Result<()> {
        if count > self.0.open {
            self.0 = self.0.combine(std::mem::take(&mut reserve(count - self.0.open)?.0), usize::wrapping_add);
        }
        Ok(())
    }
}

impl Drop for DescriptorReservation {
    fn drop(&mut self) {
        let totals = &mut *TOTALS.lock();
        *totals = totals.combine(self.0, usize::wrapping_sub);
    }
}
