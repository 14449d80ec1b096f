//! A phase applies one operation to each disk, and repeats failed API requests as a control plane would.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, sleep_until};
use wakedisk_api::{ApiError, ErrorKind};

use crate::histogram::LatencyHistogram;
use crate::print_progress;
use crate::report::Report;

const RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct Phase {
    name: &'static str,
    start_time: Instant,
    step_latencies: Mutex<BTreeMap<&'static str, LatencyHistogram>>,
    /// By the kind of the error.
    retry_counts: Mutex<BTreeMap<String, u32>>,
}

fn is_transient(kind: ErrorKind) -> bool {
    use ErrorKind::{Busy, Conflict, HeldElsewhere, HostUnavailable, HostUnreachable, LogUnavailable, Store, Timeout};
    matches!(
        kind,
        Busy | Conflict | HeldElsewhere | HostUnavailable | HostUnreachable | LogUnavailable | Store | Timeout
    )
}

impl Phase {
    /// The phase's times count from `start_time`, even if the previous phase has overrun it.
    pub fn new(name: &'static str, start_time: Instant) -> Self {
        Self { name, start_time, step_latencies: Mutex::default(), retry_counts: Mutex::default() }
    }

    /// Records the duration of `step` as `PHASE_NAME_ms`.
    pub async fn measure_step<T>(&self, name: &'static str, step: impl Future<Output = Result<T>>) -> Result<T> {
        let start_time = Instant::now();
        let output = step.await?;
        self.step_latencies.lock().entry(name).or_default().record(start_time.elapsed());
        Ok(output)
    }

    /// Repeats `request` while its error is transient. The time of all attempts is that of the step `request`.
    pub async fn retry_request<T, F: Future<Output = Result<T>>>(&self, request: impl Fn() -> F) -> Result<T> {
        let attempts = async {
            loop {
                let error = match request().await {
                    Ok(output) => return Ok(output),
                    Err(error) => error,
                };
                let kind = error.downcast_ref::<ApiError>().map(|error| error.kind);
                let Some(kind) = kind.filter(|&kind| is_transient(kind)) else { return Err(error) };
                if *self.retry_counts.lock().entry(format!("{kind:?}")).and_modify(|count| *count += 1).or_insert(1)
                    == 1
                {
                    print_progress(format_args!("{}: repeating a request after: {error:#}", self.name));
                }
                sleep(RETRY_DELAY).await;
            }
        };
        self.measure_step("request", attempts).await
    }

    /// Awaits `operations` from the start time until `deadline`, and returns their outputs in order. The figures of
    /// those that finished are added to `report` even if another one failed.
    pub async fn run_operations<T, F: Future<Output = Result<T>>>(
        &self,
        operations: impl IntoIterator<Item = F>,
        concurrency: usize,
        deadline: Instant,
        report: &mut Report,
    ) -> Result<Vec<T>> {
        sleep_until(self.start_time.into()).await;
        let finish_times = Mutex::new(LatencyHistogram::default());
        let run_operation = async |(index, operation): (usize, F)| {
            let output = operation.await?;
            finish_times.lock().record(self.start_time.elapsed());
            anyhow::Ok((index, output))
        };
        let outputs = stream::iter(operations.into_iter().enumerate()).map(run_operation).buffer_unordered(concurrency);
        let result = tokio::time::timeout_at(deadline.into(), outputs.try_collect::<BTreeMap<_, _>>()).await;
        let name = self.name;
        report.add_latency(&format!("{name}_finished_ms"), finish_times.into_inner());
        for (step_name, histogram) in std::mem::take(&mut *self.step_latencies.lock()) {
            report.add_latency(&format!("{name}_{step_name}_ms"), histogram);
        }
        for (kind, &count) in self.retry_counts.lock().iter() {
            report.add_value(&format!("{name}_{}_retry_count", kind.to_lowercase()), count.into());
        }
        let outputs = result.map_err(Into::into).flatten().with_context(|| format!("the phase {name} failed"))?;
        Ok(outputs.into_values().collect())
    }
}
