//! The system's usage and the first host's metrics at chosen moments of a measurement.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep_until;

use crate::report::Report;
use crate::setup::Setup;
use crate::usage::UsageSample;

/// The figures of [`Report::add_usage`] that are also given for parts of the measurement.
const PERIOD_FIGURES: [&str; 8] = [
    "uploaded_mb_per_second",
    "downloaded_mb_per_second",
    "puts_per_second",
    "request_cost_dollars_per_month",
    "zonal_cost_dollars_per_month",
    "store_late_response_count",
    "stored_mib",
    "host_cores",
];

struct Snapshot {
    usage: UsageSample,
    /// By name with labels.
    host_metrics: BTreeMap<String, f64>,
}

/// Snapshots by their offset into the measurement.
pub struct Timeline(BTreeMap<Duration, Snapshot>);

/// Returns the series of an OpenMetrics document whose name with labels contains any of `patterns`.
pub fn parse_metrics(text: &str, patterns: &[String]) -> BTreeMap<String, f64> {
    text.lines()
        .filter(|line| !line.starts_with('#'))
        .filter_map(|line| line.rsplit_once(' '))
        .filter(|(name, _)| patterns.iter().any(|pattern| name.contains(pattern)))
        .filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?)))
        .collect()
}

impl Timeline {
    /// Takes a snapshot at each of `offsets` from `start_time`.
    pub async fn record(
        setup: &Setup,
        start_time: Instant,
        offsets: BTreeSet<Duration>,
        metric_patterns: &[String],
    ) -> Result<Self> {
        let mut snapshots = BTreeMap::new();
        for offset in offsets {
            sleep_until((start_time + offset).into()).await;
            let usage = setup.take_sample().await?;
            let text =
                if metric_patterns.is_empty() { String::new() } else { setup.get_client(0)?.get_metrics().await? };
            snapshots.insert(offset, Snapshot { usage, host_metrics: parse_metrics(&text, metric_patterns) });
        }
        Ok(Self(snapshots))
    }

    /// Panics unless `offset` was recorded.
    pub fn get_usage(&self, offset: Duration) -> &UsageSample {
        &self.0[&offset].usage
    }

    /// Adds the figures of `period`, with `suffix` after their names: counters as rates, and gauges as at its end.
    pub fn add_period(&self, report: &mut Report, period: &Range<Duration>, suffix: &str) {
        let (start, end, mut usage) = (&self.0[&period.start], &self.0[&period.end], Report::new(""));
        usage.add_usage(&start.usage, &end.usage, "");
        for name in PERIOD_FIGURES {
            if let Some(value) = usage.get_value(name) {
                report.add_maximum(&format!("{name}{suffix}"), value);
            }
        }
        let seconds = (end.usage.time - start.usage.time).as_secs_f64();
        for (name, &value) in &end.host_metrics {
            let is_counter = name.split('{').next().is_some_and(|family| family.ends_with("_total"));
            let rate = (value - start.host_metrics.get(name).unwrap_or(&0.0)) / seconds;
            report.add_maximum(&format!("{name}{suffix}"), if is_counter { rate } else { value });
        }
    }
}
