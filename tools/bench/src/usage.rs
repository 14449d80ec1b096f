//! What a load costs: store requests, bytes, CPU time and memory.

use std::collections::BTreeMap;
use std::time::Instant;

use wakedisk_dev_cluster::ResourceUsage;
use wakedisk_dev_store::{CounterRow, Counters, RequestKind, STATUS_NO_RESPONSE, is_zonal_bucket};

use crate::report::Report;

/// S3 Standard list prices in us-east-1. LIST costs as much as PUT, HEAD as much as GET, and DELETE is free.
pub(crate) const DOLLARS_PER_PUT: f64 = 0.005 / 1000.0;
pub(crate) const DOLLARS_PER_GET: f64 = 0.0004 / 1000.0;
/// S3 Express One Zone list prices, which also charge for bytes.
const DOLLARS_PER_ZONAL_PUT: f64 = 0.00113 / 1000.0;
const DOLLARS_PER_ZONAL_GET: f64 = 0.00003 / 1000.0;
const DOLLARS_PER_ZONAL_UPLOADED_MIB: f64 = 0.0032 / 1024.0;
const DOLLARS_PER_ZONAL_DOWNLOADED_MIB: f64 = 0.0006 / 1024.0;
pub(crate) const SECONDS_PER_MONTH: f64 = 730.0 * 3600.0;
pub(crate) const BYTES_PER_MIB: f64 = 1024.0 * 1024.0;

/// Cumulative counters at one moment.
#[derive(Debug, Clone)]
pub struct UsageSample {
    pub time: Instant,
    /// `None` unless the store is a `dev-store` with a known endpoint.
    pub counters: Option<Counters>,
    /// By pid.
    pub hosts: BTreeMap<u32, ResourceUsage>,
    /// By pid.
    pub log_servers: BTreeMap<u32, ResourceUsage>,
    pub generator: ResourceUsage,
}

fn compute_dollars(row: &CounterRow) -> f64 {
    let (request_price, mib_price, byte_count) = match (row.kind, is_zonal_bucket(&row.bucket)) {
        (RequestKind::Put | RequestKind::List, false) => (DOLLARS_PER_PUT, 0.0, 0),
        (RequestKind::Get | RequestKind::Head, false) => (DOLLARS_PER_GET, 0.0, 0),
        (RequestKind::Put | RequestKind::List, true) => {
            (DOLLARS_PER_ZONAL_PUT, DOLLARS_PER_ZONAL_UPLOADED_MIB, row.totals.received_bytes)
        }
        (RequestKind::Get | RequestKind::Head, true) => {
            (DOLLARS_PER_ZONAL_GET, DOLLARS_PER_ZONAL_DOWNLOADED_MIB, row.totals.sent_bytes)
        }
        (RequestKind::Delete | RequestKind::Other, _) => return 0.0,
    };
    row.totals.request_count as f64 * request_price + byte_count as f64 / BYTES_PER_MIB * mib_price
}

impl Report {
    /// Adds the usage between two samples. `operation` is a noun such as `flush`: if the report has a value named
    /// `flush_count`, this also adds `puts_per_flush` and the like.
    pub fn add_usage(&mut self, start: &UsageSample, end: &UsageSample, operation: &str) {
        let seconds = (end.time - start.time).as_secs_f64();
        if let (Some(start), Some(end)) = (&start.counters, &end.counters) {
            self.add_store_usage(start, end, seconds, operation);
        }
        let count_cores =
            |start: &ResourceUsage, end: &ResourceUsage| (end.cpu_time - start.cpu_time).as_secs_f64() / seconds;
        for (role, start, end) in
            [("host", &start.hosts, &end.hosts), ("log_server", &start.log_servers, &end.log_servers)]
        {
            let Some(peak_bytes) = end.values().map(|usage| usage.peak_resident_bytes).max() else { continue };
            let get_start_usage = |pid| start.get(pid).copied().unwrap_or_default();
            let cores: f64 = end.iter().map(|(pid, usage)| count_cores(&get_start_usage(pid), usage)).sum();
            let cpu_name = format!("{role}_cpu_us");
            self.add_value(&format!("{role}_cores"), cores);
            self.add_value(&cpu_name, cores * seconds * 1e6);
            self.add_ratio(&format!("{cpu_name}_per_{operation}"), &cpu_name, &format!("{operation}_count"));
            self.add_maximum(&format!("{role}_peak_rss_mib"), peak_bytes as f64 / BYTES_PER_MIB);
        }
        self.add_value("generator_cores", count_cores(&start.generator, &end.generator));
    }

    /// Adds the main totals between two samples, with `prefix` before their names.
    pub fn add_phase_usage(&mut self, prefix: &str, start: &UsageSample, end: &UsageSample) {
        let mut usage = Report::new("");
        usage.add_usage(start, end, "");
        for name in ["put_count", "get_count", "uploaded_kib", "downloaded_kib", "host_cores", "host_peak_rss_mib"] {
            if let Some(value) = usage.get_value(name) {
                self.add_maximum(&format!("{prefix}{name}"), value);
            }
        }
    }

    fn add_store_usage(&mut self, start: &Counters, end: &Counters, seconds: f64, operation: &str) {
        let count_increase =
            |read_counter: &dyn Fn(&Counters) -> u64| read_counter(end).saturating_sub(read_counter(start)) as f64;
        let count_requests = |kind| count_increase(&|counters| counters.sum_kind(kind).request_count);
        let put_count = count_requests(RequestKind::Put);
        let list_count = count_requests(RequestKind::List);
        let get_count = count_requests(RequestKind::Get) + count_requests(RequestKind::Head);
        let uploaded_bytes = count_increase(&|counters| counters.sum_rows(|_| true).received_bytes);
        let downloaded_bytes = count_increase(&|counters| counters.sum_rows(|_| true).sent_bytes);
        let is_failure = |row: &CounterRow| row.status >= 500 || row.status == STATUS_NO_RESPONSE;
        let compute_monthly_dollars = |includes_bucket: fn(&str) -> bool| {
            let sum_dollars = |counters: &Counters| -> f64 {
                counters.rows.iter().filter(|row| includes_bucket(&row.bucket)).map(compute_dollars).sum()
            };
            (sum_dollars(end) - sum_dollars(start)).max(0.0) / seconds * SECONDS_PER_MONTH
        };
        for (name, value) in [
            ("put_count", put_count),
            ("get_count", get_count),
            ("list_count", list_count),
            ("deleted_key_count", count_increase(&|counters| counters.sum_kind(RequestKind::Delete).key_count)),
            ("store_error_count", count_increase(&|counters| counters.sum_rows(is_failure).request_count)),
            ("store_late_response_count", count_increase(&|counters| counters.late_response_count)),
            ("uploaded_kib", uploaded_bytes / 1024.0),
            ("downloaded_kib", downloaded_bytes / 1024.0),
            ("puts_per_second", put_count / seconds),
            ("gets_per_second", get_count / seconds),
            ("uploaded_mb_per_second", uploaded_bytes / 1e6 / seconds),
            ("downloaded_mb_per_second", downloaded_bytes / 1e6 / seconds),
            ("stored_mib", end.stored_bytes as f64 / BYTES_PER_MIB),
            ("request_cost_dollars_per_month", compute_monthly_dollars(|_| true)),
            ("zonal_cost_dollars_per_month", compute_monthly_dollars(is_zonal_bucket)),
        ] {
            self.add_maximum(name, value);
        }
        for (prefix, numerator) in [
            ("puts", "put_count"),
            ("gets", "get_count"),
            ("uploaded_kib", "uploaded_kib"),
            ("downloaded_kib", "downloaded_kib"),
        ] {
            self.add_ratio(&format!("{prefix}_per_{operation}"), numerator, &format!("{operation}_count"));
        }
    }
}

#[test]
fn only_zonal_buckets_charge_for_bytes() {
    let totals = wakedisk_dev_store::Totals { request_count: 1000, received_bytes: 1 << 30, ..Default::default() };
    for (bucket, expected) in [("main", 0.005), ("log--az1--x-s3", 0.00113 + 0.0032)] {
        let row = CounterRow {
            client: String::new(),
            bucket: bucket.to_owned(),
            kind: RequestKind::Put,
            status: 200,
            totals,
        };
        assert!((compute_dollars(&row) - expected).abs() < 1e-9, "bucket={bucket}");
    }
}
