//! The keys to which a PUT may have been applied, or may still be applied, after their objects were deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Store;
use crate::StoreError;

/// No object is deleted sooner after its creation, except the pin of a fork that fails.
const MAX_PROMPT_PUT_DURATION: Duration = Duration::from_secs(1);
const MAX_LATE_KEY_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct LatePuts {
    keys: Mutex<BTreeSet<String>>,
    added: Notify,
}

/// One attempt of a PUT. Dropping it records `key`, unless [`Self::record_response`] has ruled out a late effect.
pub(super) struct PutAttempt<'a> {
    late_puts: &'a LatePuts,
    key: &'a str,
    sent_at: Instant,
    may_be_late: bool,
}

impl LatePuts {
    pub fn start_attempt<'a>(&'a self, key: &'a str) -> PutAttempt<'a> {
        PutAttempt { late_puts: self, key, sent_at: Instant::now(), may_be_late: true }
    }
}

impl PutAttempt<'_> {
    /// `has_concurrent_copies` says that the caller may have continued on the response to another request.
    pub fn record_response(mut self, error: Option<&StoreError>, has_concurrent_copies: bool) {
        self.may_be_late = match error {
            None => has_concurrent_copies && self.sent_at.elapsed() > MAX_PROMPT_PUT_DURATION,
            Some(error) => !matches!(error, StoreError::PreconditionFailed | StoreError::Throttled),
        };
    }
}

impl Drop for PutAttempt<'_> {
    fn drop(&mut self) {
        if self.may_be_late {
            let mut keys = self.late_puts.keys.lock();
            if keys.len() < MAX_LATE_KEY_COUNT {
                keys.insert(self.key.to_owned());
                self.late_puts.added.notify_one();
            }
        }
    }
}

impl Store {
    /// Waits for keys whose PUT was cancelled, had no definite response, or was the slow copy of a hedged one. Those of commits
    /// and heartbeats are not tracked.
    pub async fn take_late_puts(&self) -> BTreeSet<String> {
        self.late_puts.added.notified().await;
        std::mem::take(&mut self.late_puts.keys.lock())
    }
}
