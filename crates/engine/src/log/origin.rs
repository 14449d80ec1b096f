//! Detects that the main bucket was replaced by a copy in which this log's heartbeats succeed.
//!
//! The copy shares the log stores with the original, which needs their records. Unless the copy keeps modification times,
//! it has another one for the log's marker, which is written only once.

use super::{Log, LogWriter};

/// Sets `marker_time`. The log gets no lane group before that, so a bucket that needs its records has this time.
pub(super) async fn record_marker_time(writer: &LogWriter, log: &Log) {
    *log.marker_time.lock() = writer.descriptors.read_marker_time(log.id).await;
}

/// Rule `CheckMarkerBeforeTruncation`. Raises `confirmed_swap_count` after each heartbeat, and returns in a copy.
pub(super) async fn confirm_heartbeats(log: &Log) {
    let mut published = log.published.subscribe();
    if log.marker_time.lock().is_none() {
        log.confirmed_swap_count.send_replace(u64::MAX);
        return std::future::pending().await;
    }
    while published.changed().await.is_ok() {
        let swap_count = published.borrow_and_update().swap_count;
        if !log.confirm_original_bucket().await {
            return;
        }
        log.confirmed_swap_count.send_replace(swap_count);
    }
}

impl Log {
    /// Returns false if the main bucket is known not to be the one in which the log's lane groups were first published.
    pub async fn confirm_original_bucket(&self) -> bool {
        let marker_time = *self.marker_time.lock();
        self.descriptors.check_marker_time(self.id, marker_time).await
    }
}
