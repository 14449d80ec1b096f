//! Runs blocking cache I/O so that a hung device costs a bounded number of threads and a bounded wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use wakedisk_store::{Environment, Pool};

/// The device is stalled while a job has been running for at least this long.
pub(super) const STALL_THRESHOLD: Duration = Duration::from_secs(5);

#[derive(Default)]
struct RunningJobs {
    /// By job id, and so in chronological order.
    start_times: BTreeMap<u64, Instant>,
    next_id: u64,
    is_stall_logged: bool,
}

impl RunningJobs {
    fn get_stall_duration(&self) -> Option<Duration> {
        self.start_times.values().next().map(Instant::elapsed).filter(|elapsed| *elapsed >= STALL_THRESHOLD)
    }

    fn start_job(&mut self) -> u64 {
        self.next_id += 1;
        self.start_times.insert(self.next_id, Instant::now());
        self.next_id
    }
}

/// The jobs of one kind of operation.
pub(super) struct CacheJobs {
    operation: &'static str,
    pool: Pool,
    permits: Arc<Semaphore>,
    timeout: Duration,
    running: Arc<Mutex<RunningJobs>>,
}

impl CacheJobs {
    pub fn new(operation: &'static str, pool: Pool, max_thread_count: usize, timeout: Duration) -> Self {
        Self { operation, pool, permits: Arc::new(Semaphore::new(max_thread_count)), timeout, running: Arc::default() }
    }

    /// Returns the age of the oldest running job if the device is stalled. Logs the start and the end of a stall.
    pub fn detect_stall(&self) -> Option<Duration> {
        let mut running = self.running.lock();
        let duration = running.get_stall_duration();
        let was_stalled = std::mem::replace(&mut running.is_stall_logged, duration.is_some());
        drop(running);
        let operation = self.operation;
        match (was_stalled, duration) {
            (false, Some(duration)) => tracing::warn!(operation, ?duration, "the cache device is stalled and bypassed"),
            (true, None) => tracing::info!(operation, "the cache device responds again"),
            _ => {}
        }
        duration
    }

    /// Returns `None` at once during a stall, and otherwise after `timeout`. A job that has not started by then is
    /// dropped.
    pub async fn run_job<T: Send + 'static>(
        &self,
        environment: &Arc<dyn Environment>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.detect_stall().is_some() {
            return None;
        }
        let completion = async {
            let permit = self.permits.clone().acquire_owned().await;
            let (running, job_id) = (self.running.clone(), self.running.lock().start_job());
            let tracked_job = move || {
                let result = job();
                running.lock().start_times.remove(&job_id);
                drop(permit);
                result
            };
            environment.run_job(self.pool, tracked_job).await
        };
        tokio::time::timeout(self.timeout, completion).await.inspect_err(|_| _ = self.detect_stall()).ok()
    }
}
