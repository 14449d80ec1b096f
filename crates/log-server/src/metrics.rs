//! The Prometheus metrics of a log server.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::Journal;

type CounterByLabel = Family<[(&'static str, &'static str); 1], Counter<u64, AtomicU64>>;

pub struct Metrics {
    pub requests: CounterByLabel,
    pub request_errors: CounterByLabel,
    pub refused_connections: CounterByLabel,
    pub commit_seconds: Histogram,
    pub batch_wait_seconds: Histogram,
    pub batch_commit_seconds: Histogram,
    pub connections: Gauge,
}

impl Default for Metrics {
    fn default() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(50e-6, 2.0, 16));
        Self {
            requests: Family::default(),
            request_errors: Family::default(),
            refused_connections: Family::default(),
            commit_seconds: create_histogram(),
            batch_wait_seconds: create_histogram(),
            batch_commit_seconds: create_histogram(),
            connections: Gauge::default(),
        }
    }
}

impl Metrics {
    /// Returns the OpenMetrics text.
    pub fn encode_text(&self, journal: &Journal, is_reload_failing: bool) -> String {
        let (mut registry, status) = (Registry::with_prefix("wakedisk_log_server"), journal.get_status());
        registry.register("requests", "Requests by kind", self.requests.clone());
        registry.register("request_errors", "Failed requests by error", self.request_errors.clone());
        registry.register("refused_connections", "Refused connections by cause", self.refused_connections.clone());
        registry.register("commit_seconds", "Time to write and sync a group of batches", self.commit_seconds.clone());
        for (name, help, histogram) in [
            (
                "batch_wait_seconds",
                "Estimated time that a batch waits for the previous group",
                &self.batch_wait_seconds,
            ),
            ("batch_commit_seconds", "Time to write and sync a batch's group", &self.batch_commit_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        registry.register("connections", "Open connections", self.connections.clone());
        for (name, help, value) in [
            ("written_bytes", "Bytes of batches that were written, with padding", journal.get_written_bytes()),
            ("unreadable_entries", "Entries that a read could not verify", journal.get_unreadable_entry_count()),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, help, value) in [
            ("capacity_bytes", "Space for streams", status.capacity_bytes),
            ("used_bytes", "Space that streams have", status.used_bytes),
            ("index_bytes", "Memory of the batches' indexes", journal.get_memory_size() as u64),
            ("streams", "Stored streams", status.stream_count),
            ("open_streams", "Streams that accept appends, and that hosts use", status.open_stream_count),
            ("damaged_streams", "Streams that lacked a synced batch at the start", journal.initial_damaged_count),
            (
                "credential_reload_failing",
                "1 if the token or TLS files have changed but are invalid",
                is_reload_failing.into(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
