//! Collects the metrics of all components.

mod uploads;

use std::sync::atomic::Ordering::Relaxed;

use wakedisk_store::{Class, Direction, Method, StoreError};

use super::Engine;
use crate::metrics::Metric;

impl Engine {
    pub fn get_metrics(&self) -> Vec<Metric> {
        let cache = self.fetcher.cache().get_statistics();
        let cache_stall = self.fetcher.detect_cache_stall().unwrap_or_default();
        let log_bytes = self.logs.get_newest().map_or(0, |log| log.get_retained_bytes());
        let window_bytes = self.window.get_limit() as f64;
        let memory_share = self.memory.get_share() as f64;
        let (waiting_write_count, delayed_write_count) = self.memory.get_wait_counts();
        let mut metrics = self.counters.get_metrics();
        metrics.extend([
            Metric::from_gauge("awake_disks", "Disks awake on this host", self.get_open_disks().len() as f64),
            Metric::from_gauge("dirty_bytes", "Written data in memory", self.memory.get_used_bytes() as f64),
            Metric::from_gauge("reserved_bytes", "Working memory of tasks", self.memory.get_reserved_bytes() as f64),
            Metric::from_gauge("memory_share_bytes", "The written data at which a disk's writes wait", memory_share),
            Metric::from_gauge("memory_waiting_writes", "Writes that wait for memory", waiting_write_count as f64),
            Metric::from_count("memory_delayed_writes", "Writes that have waited for memory", delayed_write_count),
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
            Metric::from_gauge(
                "page_cache_bytes",
                "Decoded index pages in memory",
                self.packs.pages.get_memory_size() as f64,
            ),
            Metric::from_gauge("prefetch_window_bytes", "The most prefetched data that may be in flight", window_bytes),
        ]);
        metrics.extend(self.tenants.keys.get_metrics());
        metrics.extend(self.collector.get_metrics());
        metrics.extend(self.get_log_store_metrics());
        metrics.extend(self.get_log_server_metrics());
        metrics.extend(self.get_upload_metrics());
        for (direction, label) in [(Direction::Read, "read"), (Direction::Write, "write")] {
            let factor = self.store.get_throttle_factor(direction);
            let metric = Metric::from_gauge("store_throttle_factor", "Slowdown in response to throttling", factor);
            metrics.push(Metric { labels: vec![("direction", label)], ..metric });
        }
        for method in Method::ALL {
            for (cause, is_rejected) in [("rejected", true), ("unavailable", false)] {
                let failure = self.store.health().find_failure(|failure| {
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
                let counters = self.store.get_counters(class, method);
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
