//! Decides which host runs the scheduled passes, and publishes their results. Two coordinators only duplicate work.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use wakedisk_api::{BackupPass, BackupReport, BackupStatus};
use wakedisk_engine::{EngineError, Metric};
use wakedisk_format::BACKUP_SCHEDULE_KEY;

use crate::catalog::Catalog;
use crate::dispatch::{Dispatcher, Peers};
use crate::error::Result;
use crate::pass::{Pass, Summaries, refresh_summaries};
use crate::worker::{Task, Worker};

/// How often a host reads the schedule, and a coordinator publishes its progress.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Another host becomes the coordinator once a pass or its progress is this late.
const FAILOVER_DELAY: Duration = Duration::from_secs(15);

/// Times count from the Unix epoch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Schedule {
    /// Tells this target's snapshots at the source from those of other targets. Zero until the first pass.
    target_id: u32,
    created_at: u64,
    coordinator: String,
    /// When the coordinator's last pass began, and when it last reported.
    claimed_at: Duration,
    reported_at: Duration,
    running: Option<BackupReport>,
    last_pass: Option<BackupPass>,
    error: Option<String>,
}

impl Schedule {
    fn compute_lag(&self, now: u64) -> u64 {
        let get_current_at = |pass: &BackupPass| {
            pass.report.behind.iter().map(|problem| problem.current_at).fold(pass.started_at, u64::min)
        };
        now.saturating_sub(self.last_pass.as_ref().map_or(self.created_at, get_current_at))
    }

    /// Returns the time until `host_name` may begin the next pass. The coordinator goes first, because it has the
    /// summaries. `unchanged_for` bounds the wait if the coordinator's clock is ahead of `now`.
    fn compute_delay(&self, host_name: &str, interval: Duration, now: Duration, unchanged_for: Duration) -> Duration {
        let (since, delay) = match &self.running {
            Some(_) => (self.reported_at, FAILOVER_DELAY),
            None if self.coordinator == host_name => (self.claimed_at, interval),
            None => (self.reported_at, (self.claimed_at + interval).saturating_sub(self.reported_at) + FAILOVER_DELAY),
        };
        delay.saturating_sub(now.saturating_sub(since).max(unchanged_for))
    }
}

impl Catalog {
    pub async fn get_status(&self) -> Result<BackupStatus> {
        let schedule: Schedule = self.read_object(BACKUP_SCHEDULE_KEY).await?.value;
        if schedule.target_id == 0 {
            let message = "this cluster is no backup target: none of its hosts has run with --backup-source";
            return Err(EngineError::NotFound(message.to_owned()).into());
        }
        let (lag_seconds, Schedule { coordinator, running, last_pass, error, reported_at, .. }) =
            (schedule.compute_lag(self.get_unix_seconds()), schedule);
        let running = running.filter(|_| self.environment.get_unix_time() < reported_at + FAILOVER_DELAY);
        Ok(BackupStatus { lag_seconds, coordinator, running, last_pass, error })
    }
}

pub(crate) struct Scheduler {
    worker: Arc<Worker>,
    interval: Duration,
    /// The newest version that this host has seen, and when it first saw that `reported_at`.
    schedule: Mutex<(Schedule, Instant)>,
    summaries: Mutex<Arc<Summaries>>,
}

impl Scheduler {
    pub fn new(worker: Arc<Worker>, interval: Duration) -> Self {
        let schedule = Schedule { created_at: worker.catalog.get_unix_seconds(), ..Schedule::default() };
        Self { worker, interval, schedule: Mutex::new((schedule, Instant::now())), summaries: Mutex::default() }
    }

    pub fn get_metrics(&self) -> Vec<Metric> {
        let schedule = &self.schedule.lock().0;
        let lag = schedule.compute_lag(self.worker.catalog.get_unix_seconds());
        let behind_count = schedule.last_pass.as_ref().map_or(0, |pass| pass.report.behind_count);
        vec![
            Metric::from_gauge("backup_lag_seconds", "Age of the oldest write that the backup may lack", lag as f64),
            Metric::from_gauge(
                "backup_behind_disks",
                "Disks that the last pass did not make current",
                behind_count as f64,
            ),
        ]
    }

    fn get_unchanged_duration(&self, schedule: &Schedule) -> Duration {
        let (known, seen_at) = &*self.schedule.lock();
        if known.reported_at == schedule.reported_at { seen_at.elapsed() } else { Duration::ZERO }
    }

    /// Applies `edit` to the stored schedule, which it creates if necessary. `edit` returns whether it changed it.
    async fn update_schedule(&self, mut edit: impl FnMut(&mut Schedule) -> bool) -> Result<Schedule> {
        let Worker { catalog, environment, .. } = &*self.worker;
        let update = catalog.update_object(BACKUP_SCHEDULE_KEY, |schedule: &mut Schedule| {
            let is_new = schedule.target_id == 0;
            if is_new {
                schedule.target_id = az::wrapping_cast::<u64, u32>(environment.generate_random()).max(1);
                schedule.created_at = catalog.get_unix_seconds();
            }
            edit(schedule) || is_new
        });
        let schedule = update.await?;
        let seen_at = Instant::now() - self.get_unchanged_duration(&schedule);
        *self.schedule.lock() = (schedule.clone(), seen_at);
        Ok(schedule)
    }

    pub async fn run_schedule(&self, peers: &dyn Peers) {
        loop {
            let delay = self.run_due_pass(peers).await.unwrap_or_else(|error| {
                tracing::error!(%error, "cannot schedule a backup pass");
                POLL_INTERVAL
            });
            sleep(delay.min(POLL_INTERVAL)).await;
        }
    }

    /// Returns the time until a pass is due on this host.
    async fn run_due_pass(&self, peers: &dyn Peers) -> Result<Duration> {
        let Worker { host_name, environment, engine, .. } = &*self.worker;
        let now = environment.get_unix_time();
        let is_claimed = |schedule: &Schedule| (&schedule.coordinator, schedule.claimed_at) == (host_name, now);
        let compute_delay = |schedule: &Schedule| {
            schedule.compute_delay(host_name, self.interval, now, self.get_unchanged_duration(schedule))
        };
        let claim = self.update_schedule(|schedule| {
            let may_claim = compute_delay(schedule).is_zero() && !engine.is_draining();
            if may_claim {
                (schedule.coordinator, schedule.claimed_at, schedule.reported_at) = (host_name.clone(), now, now);
                schedule.running = Some(BackupReport::default());
            }
            may_claim
        });
        let schedule = claim.await?;
        if !is_claimed(&schedule) {
            return Ok(if engine.is_draining() { POLL_INTERVAL } else { compute_delay(&schedule) });
        }
        let report = Mutex::default();
        let publish_progress = async |running: Option<BackupReport>| {
            let update = self.update_schedule(|schedule| {
                (schedule.reported_at, schedule.running) = (environment.get_unix_time(), running.clone());
                is_claimed(schedule)
            });
            update.await.map(|schedule| is_claimed(&schedule))
        };
        let report_while_coordinator = async {
            loop {
                sleep(POLL_INTERVAL).await;
                let running = BackupReport { behind: Vec::new(), ..BackupReport::clone(&report.lock()) };
                if engine.is_draining() || !publish_progress(Some(running)).await? {
                    return Result::Ok(POLL_INTERVAL);
                }
            }
        };
        tokio::select! {
            biased;
            result = report_while_coordinator => return result,
            result = self.run_pass(peers, Some(Instant::now() + self.interval), &report) => {
                result.unwrap_or_else(|error| tracing::error!(%error, "a backup pass failed"));
            }
        }
        publish_progress(None).await.map(|_| Duration::ZERO)
    }

    pub async fn run_pass(
        &self,
        peers: &dyn Peers,
        deadline: Option<Instant>,
        report: &Mutex<BackupReport>,
    ) -> Result<()> {
        let (worker, started_at) = (&self.worker, self.worker.catalog.get_unix_seconds());
        let Schedule { target_id, last_pass: previous, .. } = self.update_schedule(|_| false).await?;
        let previous_summaries = self.summaries.lock().clone();
        let summaries = Arc::new(refresh_summaries(worker, &previous_summaries).await);
        drop(previous_summaries);
        *self.summaries.lock() = summaries.clone();
        let task = Task::BackUp { target_id, pass_id: worker.environment.generate_random() };
        let dispatcher = Dispatcher::new(worker, peers);
        let result = Pass { worker, dispatcher, task, deadline, previous, summaries: &summaries, report }.run().await;
        let pass =
            BackupPass { started_at, finished_at: worker.catalog.get_unix_seconds(), report: report.lock().clone() };
        let publish = self.update_schedule(|schedule| {
            let is_newest = schedule.last_pass.as_ref().is_none_or(|last| last.started_at <= started_at);
            match &result {
                _ if !is_newest => {}
                Ok(()) => (schedule.last_pass, schedule.error) = (Some(pass.clone()), None),
                Err(error) => schedule.error = Some(error.to_string()),
            }
            is_newest
        });
        publish.await.and(result)
    }
}
