//! The metrics of the upload pipeline, which tell a slow store from a full link and a spent budget.

use wakedisk_store::{Priority, QueueStatus, UplinkStatus};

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
        metrics.extend(self.store.get_uplink_status().into_iter().flat_map(get_uplink_metrics));
        metrics
    }
}

fn get_uplink_metrics(status: UplinkStatus) -> Vec<Metric> {
    let full_time = Metric::from_count("uplink_full_seconds", "Time in which socket writes waited for a full link", 0);
    let delivery_rate = status.delivery_rate.unwrap_or(0.0);
    let mut metrics = vec![
        Metric { value: status.full_time.as_secs_f64(), ..full_time },
        Metric::from_gauge("uplink_bytes_per_second", "The link's rate when it was last full, or 0", delivery_rate),
        Metric::from_gauge("uplink_window_bytes", "The limit on unacknowledged TCP bytes", status.window_bytes as f64),
    ];
    metrics.extend(Priority::ALL.into_iter().zip(status.queued_bytes).map(|(priority, byte_count)| Metric {
        labels: vec![("priority", priority.as_str())],
        ..Metric::from_gauge("uplink_queued_bytes", "What started uploads have yet to write", byte_count as f64)
    }));
    metrics
}
