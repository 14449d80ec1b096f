//! The metrics of the upload pipeline, which tell a slow store from a full link and a spent budget.

use wakedisk_store::{Priority, QueueStatus};

use crate::engine::Engine;
use crate::metrics::Metric;

impl Engine {
    pub(super) fn get_upload_metrics(&self) -> Vec<Metric> {
        let uploads = self.store.uploads();
        let (pending_count, saved_requests) = self.logs.get_newest().map(|log| log.get_backlog()).unwrap_or_default();
        let gauges = [
            ("store_put_latency_seconds", "The mean latency of a small PUT", self.store.get_idle_latency()),
            ("upload_link_full", "Whether the uploads that guests need fill the link", uploads.is_link_full().into()),
            ("upload_copy_window_bytes", "Copies fill commits up to these unanswered bytes", uploads.get_copy_window()),
            ("pending_flush_records", "Records that are not durable yet", pending_count as f64),
            ("saved_put_requests", "Commits that the PUT budget allows at once", saved_requests),
        ];
        let mut metrics = Vec::from(gauges.map(|(name, help, value)| Metric::from_gauge(name, help, value)));
        type Selector = fn(&QueueStatus) -> f64;
        let families: [(_, _, Selector); 4] = [
            ("upload_unanswered_bytes", "Uploads that were sent and not answered", |status| {
                status.unanswered_bytes as f64
            }),
            ("upload_window_bytes", "The unanswered bytes above which uploads wait", |status| status.window_bytes),
            ("upload_waiting_bytes", "Packs that wait for their window", |status| status.waiting_bytes as f64),
            ("upload_queueing_seconds", "The mean delay that the link adds to uploads", |status| {
                status.queueing_seconds
            }),
        ];
        let statuses = Priority::ALL.map(|priority| (priority, uploads.get_queue_status(priority)));
        for (name, help, select_value) in families {
            metrics.extend(statuses.iter().map(|(priority, status)| Metric {
                labels: vec![("priority", priority.as_str())],
                ..Metric::from_gauge(name, help, select_value(status))
            }));
        }
        metrics
    }
}
