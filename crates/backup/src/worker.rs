//! Runs the jobs that passes send to this host. Each job does a bounded amount of work, and saves its progress.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use wakedisk_engine::{DiskId, DiskName, Engine, EngineError, Metric};
use wakedisk_format::BackupKey;
use wakedisk_store::Environment;

use crate::BackupConfig;
use crate::catalog::Catalog;
use crate::clock::{ClockTime, RunningClock};
use crate::error::Result;
use crate::job::{BackupResult, Job};
use crate::retention::Retention;
use crate::source::Source;

pub(crate) const MAX_JOB_COUNT: usize = 32;
/// Comparisons have permits of their own. That of a small disk mostly waits for round trips.
pub(crate) const MAX_COMPARISON_COUNT: usize = 64;
/// A job starts no download after this long. It is below the 40 s at which an export would need a renewal.
const JOB_DURATION: Duration = Duration::from_secs(20);
/// A request is answered after this long, even if its job still waits or runs.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(45);
/// The result of a job that has outlasted its request is kept for this long.
const RESULT_LIFETIME: Duration = Duration::from_secs(3600);
/// The data that this host's jobs have requested and not yet written.
const MAX_DOWNLOAD_BYTES: usize = 64 << 20;

/// Where a comparison continues: at `offset` of the source snapshot `snapshot_id`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct VerifyCursor {
    pub snapshot_id: Option<String>,
    pub offset: u64,
    /// That snapshot is the base of the next backup, which replaces it.
    #[serde(default)]
    pub is_base: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Task {
    /// Makes the backup at least as new as a source snapshot that the pass `pass_id` creates.
    BackUp {
        target_id: u32,
        pass_id: u64,
    },
    Verify(VerifyCursor),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobRequest {
    pub(crate) name: DiskName,
    pub(crate) id: DiskId,
    pub(crate) task: Task,
    /// Identifies the pass or the verification. Zero if release 0.5.0 runs that.
    #[serde(default)]
    pub(crate) run_id: u64,
    /// Without it, the job removes no restore point.
    #[serde(default)]
    pub(crate) time: Option<ClockTime>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Complete,
    /// This task continues the work.
    Incomplete(Task),
    Failed {
        reason: String,
        is_permanent: bool,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JobResult {
    pub(crate) outcome: Outcome,
    /// The data that was copied or compared.
    pub(crate) data_bytes: u64,
    pub(crate) received_bytes: u64,
    pub(crate) compared_count: u64,
    /// The job still waits or runs. A repetition of the request gets its result.
    #[serde(default)]
    pub(crate) is_pending: bool,
    #[serde(default)]
    pub(crate) is_deletion_unconfirmed: bool,
}

impl From<Outcome> for JobResult {
    fn from(outcome: Outcome) -> Self {
        Self {
            outcome,
            data_bytes: 0,
            received_bytes: 0,
            compared_count: 0,
            is_pending: false,
            is_deletion_unconfirmed: false,
        }
    }
}

#[derive(Default)]
pub(crate) struct ByteCounts {
    pub data_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

impl ByteCounts {
    pub fn add(&self, data_bytes: u64, received_bytes: u64) {
        self.data_bytes.fetch_add(data_bytes, Relaxed);
        self.received_bytes.fetch_add(received_bytes, Relaxed);
    }

    pub fn get_metrics(&self) -> Vec<Metric> {
        let (data_bytes, received_bytes) = (self.data_bytes.load(Relaxed), self.received_bytes.load(Relaxed));
        vec![
            Metric::from_count("backup_changed_bytes", "Data that this host copied from the source", data_bytes),
            Metric::from_count("backup_received_bytes", "The same after compression", received_bytes),
        ]
    }
}

/// A job that has outlasted its request.
struct PendingJob {
    result: BoxFuture<'static, JobResult>,
    expires_at: Instant,
}

pub(crate) struct Worker {
    pub host_name: String,
    pub engine: Arc<Engine>,
    pub environment: Arc<dyn Environment>,
    pub catalog: Catalog,
    pub source: Source,
    /// That of this host's settings. The stored one may be longer.
    pub retention: Retention,
    pub max_replica_snapshot_count: u64,
    pub download_bytes: Semaphore,
    /// Precedes `download_bytes`, so that comparisons do not fill its queue.
    pub comparison_bytes: Semaphore,
    pub counters: ByteCounts,
    job_permits: Arc<Semaphore>,
    comparison_permits: Arc<Semaphore>,
    disk_locks: Mutex<BTreeMap<DiskId, Weak<AsyncMutex<()>>>>,
    /// By `run_id` and disk.
    pending_jobs: Mutex<BTreeMap<(u64, BackupKey), PendingJob>>,
}

impl Worker {
    pub fn new(config: &BackupConfig, host_name: &str, engine: Arc<Engine>, environment: Arc<dyn Environment>) -> Self {
        Self {
            host_name: host_name.to_owned(),
            catalog: Catalog::new(&engine, environment.clone()),
            source: Source::new(config.source.clone(), environment.clone()),
            retention: config.retention.clone(),
            max_replica_snapshot_count: config.max_replica_snapshot_count,
            engine,
            environment,
            download_bytes: Semaphore::new(MAX_DOWNLOAD_BYTES),
            comparison_bytes: Semaphore::new(MAX_DOWNLOAD_BYTES),
            counters: ByteCounts::default(),
            comparison_permits: Arc::new(Semaphore::new(MAX_COMPARISON_COUNT)),
            job_permits: Arc::new(Semaphore::new(MAX_JOB_COUNT)),
            disk_locks: Mutex::default(),
            pending_jobs: Mutex::default(),
        }
    }

    async fn lock_disk(&self, id: DiskId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.disk_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(id, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Fails only if another host should run the job. Once started, a job runs to its end, and so sleeps its replica.
    pub async fn run_job(
        self: &Arc<Self>,
        JobRequest { name, id, task, run_id, time }: JobRequest,
    ) -> Result<JobResult> {
        let (response_deadline, job_key) = (Instant::now() + RESPONSE_TIMEOUT, (run_id, BackupKey { name, id }));
        let clock =
            time.map_or_else(|| RunningClock::from_unix_time(self.environment.get_unix_time()), RunningClock::new);
        let repetition = JobResult { is_pending: true, ..Outcome::Incomplete(task.clone()).into() };
        let pending_job = {
            let mut jobs = self.pending_jobs.lock();
            jobs.retain(|_, job| Instant::now() < job.expires_at);
            jobs.remove(&job_key)
        };
        let mut result = match pending_job {
            Some(job) => job.result,
            None => {
                let permits =
                    if matches!(task, Task::Verify(_)) { &self.comparison_permits } else { &self.job_permits };
                let admit = async { (self.lock_disk(id).await, permits.clone().acquire_owned().await) };
                let Ok(guards) = timeout(JOB_DURATION, admit).await else { return Ok(repetition) };
                if self.engine.is_draining() {
                    return Err(EngineError::Conflict(format!("host {} is draining", self.host_name)).into());
                }
                let (worker, key) = (self.clone(), job_key.1.clone());
                let job = async move {
                    let _guards = guards;
                    Box::pin(worker.run_task(key, task, clock)).await
                };
                self.environment.run_detached(job).boxed()
            }
        };
        if let Ok(result) = timeout_at(response_deadline, &mut result).await {
            return Ok(result);
        } else if run_id != 0 {
            self.pending_jobs
                .lock()
                .insert(job_key, PendingJob { result, expires_at: Instant::now() + RESULT_LIFETIME });
        }
        Ok(repetition)
    }

    pub async fn wait_for_jobs(&self) {
        drop(self.job_permits.acquire_many(az::strict_cast(MAX_JOB_COUNT)).await);
        drop(self.comparison_permits.acquire_many(az::strict_cast(MAX_COMPARISON_COUNT)).await);
    }

    async fn run_task(&self, key: BackupKey, task: Task, clock: RunningClock) -> JobResult {
        let (counts, mut compared_count, mut is_deletion_unconfirmed) = (ByteCounts::default(), 0, false);
        let run = async {
            let mut job = Box::pin(Job::open(self, &key, &counts, clock, JOB_DURATION)).await?;
            let result = match task {
                Task::BackUp { target_id, pass_id } => Box::pin(job.back_up(target_id, pass_id)).await.map(|result| {
                    is_deletion_unconfirmed = result == BackupResult::DeletionUnconfirmed;
                    (result == BackupResult::Incomplete).then_some(task)
                }),
                Task::Verify(cursor) => {
                    Box::pin(job.compare(cursor, &mut compared_count)).await.map(|next| next.map(Task::Verify))
                }
            };
            result.map(|next_task| next_task.map_or(Outcome::Complete, Outcome::Incomplete))
        };
        let outcome = run.await.unwrap_or_else(|error| {
            tracing::warn!(disk = %key.name, %error, "a backup job failed");
            Outcome::Failed { reason: error.to_string(), is_permanent: error.is_permanent() }
        });
        let (data_bytes, received_bytes) = (counts.data_bytes.into_inner(), counts.received_bytes.into_inner());
        JobResult { outcome, data_bytes, received_bytes, compared_count, is_pending: false, is_deletion_unconfirmed }
    }
}
