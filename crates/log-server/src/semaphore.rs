//! A weighted semaphore for threads, which serves them in order of arrival.

use parking_lot::{Condvar, Mutex};

/// It has admitted an acquisition once everything that was requested up to it, less what was released, fits.
pub struct Semaphore {
    capacity: u64,
    totals: Mutex<Totals>,
    has_release: Condvar,
}

#[derive(Default)]
struct Totals {
    requested: u64,
    released: u64,
}

pub struct Permit<'a>(&'a Semaphore, u64);

impl Semaphore {
    pub fn new(capacity: usize) -> Self {
        Self { capacity: capacity as u64, totals: Mutex::default(), has_release: Condvar::new() }
    }

    pub fn acquire_permit(&self, weight: usize) -> Permit<'_> {
        let (mut totals, weight) = (self.totals.lock(), self.capacity.min(weight as u64));
        totals.requested += weight;
        let requested = totals.requested;
        self.has_release.wait_while(&mut totals, |totals| requested > totals.released + self.capacity);
        Permit(self, weight)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.totals.lock().released += self.1;
        self.0.has_release.notify_all();
    }
}
