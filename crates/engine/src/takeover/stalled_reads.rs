//! Finds the log stores that answer a takeover's checks, but not its reads of records.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::watch;
use wakedisk_store::ProgressTracker;

/// Covers one attempt at a takeover.
#[derive(Clone)]
pub(super) struct StalledReads {
    timeout: Duration,
    store_indices: watch::Sender<BTreeSet<usize>>,
}

impl StalledReads {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, store_indices: watch::Sender::default() }
    }

    /// Runs `read` to its end, and records `store_index` if it makes no progress for the timeout.
    pub async fn monitor_read<T>(&self, store_index: usize, read: impl Future<Output = T>) -> T {
        let progress = ProgressTracker::start();
        let mut read = pin!(progress.scope(read));
        tokio::select! {
            biased;
            output = &mut read => return output,
            () = progress.wait_for_stall(self.timeout) => {}
        }
        self.store_indices.send_if_modified(|indices| indices.insert(store_index));
        read.await
    }

    pub async fn wait_for_stall(&self) {
        _ = self.store_indices.subscribe().wait_for(|indices| !indices.is_empty()).await;
    }

    pub fn get_store_indices(&self) -> BTreeSet<usize> {
        self.store_indices.borrow().clone()
    }
}
