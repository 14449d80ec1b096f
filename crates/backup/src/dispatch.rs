//! Divides jobs among the target's hosts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_api::{ApiError, Client};
use wakedisk_engine::{HostInfo, LogId};
use wakedisk_format::BackupKey;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::RunningClock;
use crate::error::BackupError;
use crate::worker::{JobRequest, JobResult, MAX_JOB_COUNT, Outcome, RESPONSE_TIMEOUT, Task, Worker};

/// Their sum exceeds the takeover of a host on either side.
pub(crate) const RETRY_DELAYS: [Duration; 4] =
    [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(4), Duration::from_secs(8)];
/// How long a host gets no job after it has failed to answer one.
const EXCLUSION_DURATION: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A job starts no download after 20 s, so one that has no result after this long is stalled.
const MAX_PENDING_DURATION: Duration = Duration::from_secs(300);

/// Runs `attempt` until it does not fail, fails permanently, or has failed too often.
pub(crate) async fn retry_transient_errors<T, F: Future<Output = Result<T, BackupError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, BackupError> {
    let mut delays = RETRY_DELAYS.into_iter();
    loop {
        match (attempt().await, delays.next()) {
            (Err(error), Some(delay)) if !error.is_permanent() => sleep(delay).await,
            (result, _) => return result,
        }
    }
}

/// Fails the job of one disk once it has been pending for too long.
#[derive(Default)]
pub(crate) struct ResponseWatchdog {
    pending_duration: Duration,
}

impl ResponseWatchdog {
    /// Returns the outcome that counts for `result`, which arrived `duration` after its request.
    pub fn check_result(&mut self, result: &JobResult, duration: Duration) -> Outcome {
        self.pending_duration = if result.is_pending { self.pending_duration + duration } else { Duration::ZERO };
        if self.pending_duration < MAX_PENDING_DURATION {
            return result.outcome.clone();
        }
        let reason = format!("its job has had no result for {} s", self.pending_duration.as_secs());
        Outcome::Failed { reason, is_permanent: true }
    }
}

/// The hosts of the target.
#[async_trait]
pub trait Peers: Send + Sync {
    /// Is called for each job, so it should return a cached listing.
    async fn list_hosts(&self) -> Vec<HostInfo>;

    fn get_client(&self, host: &HostInfo) -> Result<Client, ApiError>;
}

pub(crate) struct Dispatcher<'a> {
    worker: &'a Arc<Worker>,
    peers: &'a dyn Peers,
    run_id: u64,
    excluded_until: Mutex<BTreeMap<LogId, Instant>>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(worker: &'a Arc<Worker>, peers: &'a dyn Peers) -> Self {
        Self { worker, peers, run_id: worker.environment.generate_random(), excluded_until: Mutex::default() }
    }

    /// Returns how many jobs the target can run at once.
    pub async fn get_capacity(&self) -> usize {
        MAX_JOB_COUNT * self.peers.list_hosts().await.len().max(1)
    }

    /// Tries the hosts in the order of rendezvous hashing, so that the jobs of one disk wait for each other on one host.
    pub async fn send_job(&self, key: &BackupKey, task: Task, clock: Option<RunningClock>) -> JobResult {
        let mut request = JobRequest { name: key.name.clone(), id: key.id, task, run_id: self.run_id, time: None };
        let mut hosts = self.peers.list_hosts().await;
        hosts.sort_by_cached_key(|host| xxh3_64(format!("{}/{}", request.id, host.name).as_bytes()));
        let mut reason = "no host of the target accepts jobs".to_owned();
        for host in hosts {
            if self.excluded_until.lock().get(&host.log_id).is_some_and(|until| Instant::now() < *until) {
                continue;
            }
            request.time = clock.map(|clock| clock.get_time());
            match self.send_job_to(&host, &request).await {
                Ok(result) => return result,
                Err(error) => reason = format!("host {} ran no job: {error}", host.name),
            }
            if self.excluded_until.lock().insert(host.log_id, Instant::now() + EXCLUSION_DURATION).is_none() {
                tracing::warn!(reason, "a backup pass continues without a host");
            }
        }
        Outcome::Failed { reason, is_permanent: false }.into()
    }

    async fn send_job_to(&self, host: &HostInfo, request: &JobRequest) -> Result<JobResult, String> {
        if host.name == self.worker.host_name {
            return self.worker.run_job(request.clone()).await.map_err(|error| error.to_string());
        }
        let client = self.peers.get_client(host).map_err(|error| error.message)?;
        let client = client.with_timeout(RESPONSE_TIMEOUT * 4 / 3).with_probe_timeout(PROBE_TIMEOUT);
        client.run_backup_job(request).await.map_err(|error| error.message)
    }
}
