//! Prometheus metrics: those that the daemon records, and the encoding of the engine's.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::time::Instant;
use wakedisk_engine::{Metric, MetricKind, RecordDurations};

pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PREFIX: &str = "wakedisk";

/// Exports are spread over this many sets of counters, so that busy disks rarely share a cache line.
const SHARD_COUNT: usize = 256;

/// Finest between 20 and 300 ms, where object store latencies lie. The first ones are for log servers.
const DURATION_BUCKETS: [f64; 24] = [
    0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.065, 0.08, 0.1, 0.125, 0.15, 0.175, 0.2, 0.25, 0.3,
    0.5, 1.0, 2.5, 5.0, 15.0, 60.0,
];

/// An index into [`GUEST_COUNTERS`].
#[derive(Clone, Copy)]
pub enum GuestCounter {
    Reads,
    ReadBytes,
    Writes,
    WrittenBytes,
    ThrottledRequests,
    FailedRequests,
    MissingFlushes,
}

const GUEST_COUNTERS: [(&str, &str); 7] = [
    ("guest_reads", "Read requests from guests"),
    ("guest_read_bytes", "Bytes that guests asked to read"),
    ("guest_writes", "Write, trim and write-zeroes requests from guests"),
    ("guest_written_bytes", "Bytes that guests asked to write"),
    ("guest_throttled_requests", "Guest requests that a per-disk limit delayed"),
    ("guest_failed_requests", "Guest requests that failed"),
    ("guests_without_flushes", "Guests that wrote for 30 s before their first flush"),
];

#[derive(Default)]
#[repr(align(64))]
pub struct GuestCounters([AtomicU64; GUEST_COUNTERS.len()]);

impl GuestCounters {
    #[inline]
    pub fn add(&self, counter: GuestCounter, amount: u64) {
        self.0[counter as usize].fetch_add(amount, Ordering::Relaxed);
    }
}

pub struct Metrics {
    pub flush_duration: Histogram,
    pub wake_duration: Histogram,
    pub lost_exports: Counter,
    pub refused_requests: Counter,
    pub suppressed_audit_lines: Counter,
    pub resumptions: Counter,
    pub refused_resumptions: Counter,
    started_at: Instant,
    shards: Vec<Arc<GuestCounters>>,
    next_shard_index: AtomicUsize,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            flush_duration: Histogram::new(DURATION_BUCKETS),
            wake_duration: Histogram::new(DURATION_BUCKETS),
            lost_exports: Counter::default(),
            refused_requests: Counter::default(),
            suppressed_audit_lines: Counter::default(),
            resumptions: Counter::default(),
            refused_resumptions: Counter::default(),
            started_at: Instant::now(),
            shards: (0..SHARD_COUNT).map(|_| Arc::default()).collect(),
            next_shard_index: AtomicUsize::new(0),
        }
    }

    /// Returns the counters for a new export.
    pub fn select_counters(&self) -> Arc<GuestCounters> {
        self.shards[self.next_shard_index.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT].clone()
    }

    /// Encodes these metrics, `samples` and `record_durations` in the OpenMetrics text format.
    pub fn encode_text(&self, mut samples: Vec<Metric>, record_durations: Option<&RecordDurations>) -> String {
        samples.extend(GUEST_COUNTERS.iter().enumerate().map(|(index, &(name, help))| {
            let total: u64 = self.shards.iter().map(|shard| shard.0[index].load(Ordering::Relaxed)).sum();
            Metric::from_count(name, help, total)
        }));
        let uptime = self.started_at.elapsed().as_secs_f64();
        samples.push(Metric::from_gauge("uptime_seconds", "Time since this process began its counters", uptime));
        let mut registry = Registry::with_prefix(PREFIX);
        registry.register("flush_duration_seconds", "Latency of guest flushes", self.flush_duration.clone());
        registry.register(
            "wake_duration_seconds",
            "Time from a wake request to its export",
            self.wake_duration.clone(),
        );
        if let Some(RecordDurations { queue, quorum }) = record_durations {
            registry.register("log_server_queue_seconds", "Time until a record's batch is sent", queue.clone());
            registry.register("log_server_quorum_seconds", "Time from then until a quorum has it", quorum.clone());
        }
        registry.register("lost_exports", "Exports that failed permanently", self.lost_exports.clone());
        registry.register("api_refused_requests", "API requests that were refused", self.refused_requests.clone());
        registry.register(
            "audit_suppressed_lines",
            "Refusals that exceeded their token's budget of audit lines",
            self.suppressed_audit_lines.clone(),
        );
        registry.register("resumptions", "Guests of an earlier process that continue", self.resumptions.clone());
        let refused_count = self.refused_resumptions.clone();
        registry.register("refused_resumptions", "Guests of an earlier process that were refused", refused_count);
        registry.register_collector(Box::new(Samples(samples)));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}

#[derive(Debug)]
struct Samples(Vec<Metric>);

impl Collector for Samples {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut families: BTreeMap<&str, Vec<&Metric>> = BTreeMap::new();
        for sample in &self.0 {
            families.entry(sample.name).or_default().push(sample);
        }
        for (name, samples) in families {
            let metric_type = match samples[0].kind {
                MetricKind::Counter => MetricType::Counter,
                MetricKind::Gauge => MetricType::Gauge,
            };
            let mut family_encoder = encoder.encode_descriptor(name, samples[0].help, None, metric_type)?;
            for sample in samples {
                if sample.labels.is_empty() {
                    encode_value(sample, family_encoder)?;
                    break;
                }
                encode_value(sample, family_encoder.encode_family(&sample.labels)?)?;
            }
        }
        Ok(())
    }
}

fn encode_value(sample: &Metric, mut encoder: MetricEncoder) -> fmt::Result {
    match sample.kind {
        MetricKind::Counter => ConstCounter::new(sample.value).encode(encoder),
        MetricKind::Gauge => encoder.encode_gauge(&sample.value),
    }
}
