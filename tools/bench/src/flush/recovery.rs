//! How long flush latency takes to return to normal after a disturbance.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::summarize_intervals;
use crate::histogram::LatencyHistogram;
use crate::load::FlushSample;
use crate::report::Report;

const INTERVAL: Duration = Duration::from_secs(2);
/// An interval is slow if a percentile exceeds that before the disturbance by its factor.
const MAX_P50_FACTOR: f64 = 1.15;
const MAX_P99_FACTOR: f64 = 1.5;
/// The consecutive normal intervals that make a first recovery.
const STABLE_INTERVAL_COUNT: usize = 3;

impl Report {
    /// Adds the recovery from `disturbance` within the measurement's `window`.
    pub(super) fn add_recovery(
        &mut self,
        samples: &[FlushSample],
        window: &Range<Instant>,
        disturbance: &Range<Instant>,
    ) {
        // The first half includes the start of the load.
        let baseline_period = window.start + (disturbance.start - window.start) / 2..disturbance.start;
        let baseline_samples = samples.iter().filter(|sample| sample.is_write_scheduled_in(&baseline_period));
        let baseline = baseline_samples.map(FlushSample::get_latency).collect::<LatencyHistogram>().summarize();
        if baseline.count == 0 || disturbance.end == window.end {
            return;
        }
        let slow_flags: Vec<bool> = summarize_intervals(samples, &(disturbance.end..window.end), INTERVAL)
            .iter()
            .map(LatencyHistogram::summarize)
            .map(|summary| summary.p50 > baseline.p50 * MAX_P50_FACTOR || summary.p99 > baseline.p99 * MAX_P99_FACTOR)
            .collect();
        let first_stable_index = slow_flags.windows(STABLE_INTERVAL_COUNT).position(|flags| !flags.contains(&true));
        let recovered_index = slow_flags.iter().rposition(|is_slow| *is_slow).map_or(0, |index| index + 1);
        let earlier_samples = samples.iter().filter(|sample| sample.scheduled_time < disturbance.end);
        let backlog_end = earlier_samples.map(|sample| sample.end_time).max().unwrap_or(disturbance.end);
        let queued_samples =
            samples.iter().filter(|sample| sample.is_queued && sample.scheduled_time >= disturbance.end);
        let get_index =
            |sample: &FlushSample| (sample.scheduled_time - disturbance.end).as_millis() / INTERVAL.as_millis();
        let queued_indices: BTreeSet<u128> = queued_samples.map(get_index).collect();
        let drained_index = (0..).zip(queued_indices).take_while(|(index, queued_index)| index == queued_index).count();
        let convert_to_seconds = |interval_count| interval_count as f64 * INTERVAL.as_secs_f64();
        for (name, value) in [
            ("backlog_seconds", backlog_end.saturating_duration_since(disturbance.end).as_secs_f64()),
            ("guest_queue_seconds", convert_to_seconds(drained_index)),
            ("first_recovery_seconds", convert_to_seconds(first_stable_index.unwrap_or(recovered_index))),
            ("recovery_seconds", convert_to_seconds(recovered_index)),
            ("slow_seconds", convert_to_seconds(slow_flags.iter().filter(|is_slow| **is_slow).count())),
        ] {
            self.add_maximum(name, value);
        }
    }
}

#[test]
fn distinguishes_the_backlog_the_first_recovery_and_a_relapse() {
    let start = Instant::now();
    let get_time = |seconds| start + Duration::from_secs(seconds);
    let create_sample = |seconds| {
        let latency_ms = match seconds {
            10..24 => 3000,
            40 => 200,
            _ => 100,
        };
        let (scheduled_time, latency) = (get_time(seconds), Duration::from_millis(latency_ms));
        FlushSample {
            scheduled_time,
            end_time: scheduled_time + latency,
            generator_delay: Duration::ZERO,
            is_queued: matches!(seconds, 10..22 | 40),
            is_empty: false,
        }
    };
    let (mut report, samples) = (Report::new(""), (0..60).map(create_sample).collect::<Vec<_>>());
    report.add_recovery(&samples, &(start..get_time(60)), &(get_time(10)..get_time(20)));
    let names =
        ["backlog_seconds", "guest_queue_seconds", "first_recovery_seconds", "recovery_seconds", "slow_seconds"];
    assert_eq!(names.map(|name| report.get_value(name).unwrap()), [2.0, 2.0, 4.0, 22.0, 6.0]);
}
