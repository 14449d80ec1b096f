//! The guest's requests that have not completed, so that a stall is reported whatever its cause.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A request that has been pending for this long is stalled.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Entries {
    next_id: u64,
    /// The kind and start of each request, by id, and so in chronological order.
    requests: BTreeMap<u64, (&'static str, Instant)>,
}

#[derive(Default)]
pub(super) struct PendingRequests(Mutex<Entries>);

/// Removes its request when it is dropped, which includes a cancellation.
pub(super) struct RequestGuard<'a>(&'a PendingRequests, u64);

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().requests.remove(&self.1);
    }
}

impl PendingRequests {
    pub fn add_request(&self, kind: &'static str) -> RequestGuard<'_> {
        let mut entries = self.0.lock();
        let id = entries.next_id;
        entries.next_id += 1;
        entries.requests.insert(id, (kind, Instant::now()));
        RequestGuard(self, id)
    }

    /// Describes the oldest request, if it is stalled.
    pub fn describe_stall(&self) -> Option<String> {
        let (kind, started_at) = *self.0.lock().requests.values().next()?;
        let age = started_at.elapsed();
        (age >= STALL_THRESHOLD).then(|| format!("a {kind} has waited for {} s", age.as_secs()))
    }
}
