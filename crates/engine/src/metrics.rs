//! The engine's counters and gauges.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use wakedisk_store::{Class, Direction, Method, StoreError};

use crate::Engine;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MetricKind {
    Counter,
    Gauge,
}

/// One sample. Samples of the same name are adjacent, and names have no prefix or `_total` suffix.
#[derive(Debug, Clone, PartialEq)]
pub struct Metric {
    pub name: &'static str,
    pub help: &'static str,
    pub kind: MetricKind,
    pub labels: Vec<(&'static str, &'static str)>,
    pub value: f64,
}

impl Metric {
    pub fn from_count(name: &'static str, help: &'static str, value: u64) -> Self {
        Self { name, help, kind: MetricKind::Counter, labels: Vec::new(), value: value as f64 }
    }

    pub fn from_gauge(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, kind: MetricKind::Gauge, labels: Vec::new(), value }
    }
}

/// Defines each counter once, with its metric name and help text.
macro_rules! define_counters {
    ($($field:ident => $name:literal, $help:literal;)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $field: AtomicU64,)*
        }

        impl Counters {
            fn get_metrics(&self) -> Vec<Metric> {
                vec![$(Metric::from_count($name, $help, self.$field.load(Relaxed)),)*]
            }
        }
    };
}

define_counters! {
    record_count => "flush_records", "Flushes that published a generation";
    record_bytes => "flush_record_bytes", "Compressed bytes of those flushes, excluding copies";
    empty_flush_count => "empty_flushes", "Flushes with nothing new to publish";
    commit_count => "commit_objects", "Commit objects sent";
    commit_record_count => "commit_object_records", "Records in commit objects, copies included";
    sealed_log_count => "sealed_logs", "Times that another host sealed this host's log";
    recovery_count => "recoveries", "Logs that this host recovered";
    peer_share_count => "repacked_shares", "Shares of sealed logs that this host repacked for other hosts";
    reattachment_count => "reattachments", "Disks re-attached after a seal";
    checkpoint_count => "checkpoints", "Checkpoints published";
    history_count => "history_pages", "Access histories stored";
    history_bytes => "history_page_bytes", "Uncompressed bytes of those histories";
    rewritten_chunk_count => "history_rewritten_chunks", "Chunks of access histories that were stored again, contiguously";
    fenced_disk_count => "fenced_disks", "Awake disks lost to another host";
}

impl Engine {
    pub fn get_metrics(&self) -> Vec<Metric> {
        let context = &self.context;
        let cache = context.fetcher.cache().get_statistics();
        let cache_stall = context.fetcher.detect_cache_stall().unwrap_or_default();
        let log_bytes = context.logs.get_newest().map_or(0, |log| log.get_retained_bytes());
        let window_bytes = context.fetcher.window.get_limit() as f64;
        let mut metrics = context.counters.get_metrics();
        metrics.extend([
            Metric::from_gauge("awake_disks", "Disks awake on this host", self.get_open_disks().len() as f64),
            Metric::from_gauge("dirty_bytes", "Written data in memory", context.memory.get_used_bytes() as f64),
            Metric::from_gauge("log_bytes", "Records that a takeover of this host would read", log_bytes as f64),
            Metric::from_count("cache_hits", "Reads served by the local cache", cache.hit_count),
            Metric::from_count("cache_misses", "Reads that the local cache did not have", cache.miss_count),
            Metric::from_count("cache_corruptions", "Cached blocks that failed verification", cache.corruption_count),
            Metric::from_count("cache_write_errors", "Failed writes to the local cache", cache.write_error_count),
            Metric::from_gauge(
                "cache_stall_seconds",
                "The age of a cache read or write that hangs",
                cache_stall.as_secs_f64(),
            ),
            Metric::from_gauge("cache_bytes", "Data in the local cache", cache.used_bytes as f64),
            Metric::from_gauge("prefetch_window_bytes", "The most prefetched data that may be in flight", window_bytes),
        ]);
        metrics.extend(context.collector.get_metrics());
        for (direction, label) in [(Direction::Read, "read"), (Direction::Write, "write")] {
            let factor = context.store.get_throttle_factor(direction);
            let metric = Metric::from_gauge("store_throttle_factor", "Slowdown in response to throttling", factor);
            metrics.push(Metric { labels: vec![("direction", label)], ..metric });
        }
        for method in Method::ALL {
            for (cause, is_rejected) in [("rejected", true), ("unavailable", false)] {
                let failure = context.store.health().find_failure(|failure| {
                    failure.method == method && matches!(failure.error, StoreError::Rejected(_)) == is_rejected
                });
                let metric = Metric::from_gauge(
                    "store_persistent_failure",
                    "Whether a request fails persistently",
                    failure.is_some().into(),
                );
                metrics.push(Metric { labels: vec![("method", method.as_str()), ("cause", cause)], ..metric });
            }
        }
        let families = [
            ("store_requests", "Requests sent to the object store"),
            ("store_request_bytes", "Bytes sent to the object store or asked of it by range"),
            ("store_throttled_requests", "Requests that the object store throttled"),
            ("store_failed_requests", "Requests that failed or timed out"),
        ];
        for (index, (name, help)) in families.into_iter().enumerate() {
            for (class, method) in Class::ALL.into_iter().flat_map(|class| Method::ALL.map(|method| (class, method))) {
                let counters = context.store.get_counters(class, method);
                if counters.request_count.load(Relaxed) > 0 {
                    let values = [
                        &counters.request_count,
                        &counters.byte_count,
                        &counters.throttled_count,
                        &counters.error_count,
                    ];
                    let labels = vec![("class", class.as_str()), ("method", method.as_str())];
                    metrics.push(Metric { labels, ..Metric::from_count(name, help, values[index].load(Relaxed)) });
                }
            }
        }
        metrics
    }
}
