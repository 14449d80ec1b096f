//! The open loop of sandbox lifetimes that runs beside the flushes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep_until, timeout_at};
use wakedisk_api::ApiError;

use crate::churn::Sandboxes;
use crate::histogram::LatencyHistogram;
use crate::print_progress;
use crate::report::Report;
use crate::setup::Setup;

/// A part of the load with a constant rate.
pub struct Period {
    /// The suffix of the figures of the lifetimes that start in this period.
    pub name: &'static str,
    pub times: Range<Instant>,
    pub rate: f64,
}

/// A lifetime fails if the API returns an error or `deadline` passes. Any other error, such as a wrong block, ends the run.
pub async fn run_lifetimes(
    setup: &Setup,
    sandboxes: &Sandboxes,
    periods: &[Period],
    deadline: Instant,
) -> Result<Report> {
    let mut lifetimes = FuturesUnordered::new();
    for Period { name, times, rate } in periods {
        // Generators with a common start time must not start their sandboxes at the same moments.
        let offset = rand::random::<f64>();
        let get_start_time = |index: u32| times.start + Duration::from_secs_f64((f64::from(index) + offset) / rate);
        lifetimes.extend((0..).map(get_start_time).take_while(|time| *time < times.end).map(|start_time| async move {
            sleep_until(start_time.into()).await;
            (name, timeout_at(deadline.into(), sandboxes.run_lifetime(setup, 0, start_time)).await)
        }));
    }
    let (mut latencies, mut failed_count, mut unanswered_count) = (BTreeMap::<_, LatencyHistogram>::new(), 0, 0);
    while let Some((period_name, result)) = lifetimes.next().await {
        match result {
            Ok(Ok(steps)) => steps.into_iter().for_each(|(step_name, duration)| {
                latencies.entry(format!("sandbox_{step_name}_{period_name}_ms")).or_default().record(duration)
            }),
            Ok(Err(error)) if error.is::<ApiError>() => {
                print_progress(format_args!("a sandbox failed: {error:#}"));
                failed_count += 1;
            }
            Ok(Err(error)) => return Err(error),
            Err(_) => unanswered_count += 1,
        }
    }
    let mut report = Report::new("");
    latencies.into_iter().for_each(|(name, histogram)| report.add_latency(&name, histogram));
    report.add_value("failed_sandbox_count", failed_count.into());
    report.add_value("unanswered_sandbox_count", unanswered_count.into());
    Ok(report)
}
