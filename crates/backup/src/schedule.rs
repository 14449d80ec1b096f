//! Decides which host runs the scheduled passes, and publishes their results. Two coordinators only duplicate work.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use wakedisk_api::{BackupPass, BackupReport, BackupStatus};
use wakedisk_engine::{EngineError, Metric};
use wakedisk_format::{BACKUP_CLOCK_KEY, BACKUP_SCHEDULE_KEY};
use wakedisk_store::Environment;

use crate::Backup;
use crate::catalog::Catalog;
use crate::clock::{ClockTime, StoredClock, Timer};
use crate::dispatch::{Dispatcher, Peers, retry_transient_errors};
use crate::error::Result;
use crate::pass::Pass;
use crate::retention::Retention;
use crate::settings::StoredSettings;
use crate::source::{SourceIdentity, Survey};
use crate::summary::Summaries;
use crate::worker::Worker;

/// How often a host reads the schedule, and a coordinator publishes its progress.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Another host becomes the coordinator once a pass or its progress is this late.
const FAILOVER_DELAY: Duration = Duration::from_secs(15);

/// Times count from the Unix epoch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Schedule {
    /// The first value of that in the settings, and the one that release 0.5.0 uses. Zero until the first pass.
    target_id: u32,
    created_at: u64,
    coordinator: String,
    /// When the coordinator's last pass began, and when it last reported.
    claimed_at: Duration,
    reported_at: Duration,
    running: Option<BackupReport>,
    last_pass: Option<BackupPass>,
    error: Option<String>,
    /// Started with `last_pass`.
    #[serde(default)]
    last_pass_timer: Option<Timer>,
    /// That in the settings after the last pass. It replaces theirs if they are lost.
    #[serde(default)]
    source: Option<SourceIdentity>,
}

impl Schedule {
    /// Returns the time since `last_pass` began, on the clock that cannot jump.
    fn get_last_pass_age(&self, now: Option<ClockTime>) -> Option<Duration> {
        now?.get_elapsed(self.last_pass_timer.as_ref()?)
    }

    /// The wall clock can step back, and the stored clock stops while no host runs, so the larger result counts.
    fn compute_lag(&self, wall_seconds: u64, now: Option<ClockTime>) -> u64 {
        let get_current_at = |pass: &BackupPass| {
            pass.report.behind.iter().map(|problem| problem.current_at).fold(pass.started_at, u64::min)
        };
        let min_now =
            self.last_pass.as_ref().zip(self.get_last_pass_age(now)).map(|(pass, age)| pass.started_at + age.as_secs());
        wall_seconds
            .max(min_now.unwrap_or(0))
            .saturating_sub(self.last_pass.as_ref().map_or(self.created_at, get_current_at))
    }

    /// Returns `last_pass` with the times that it would have if the clock had been as it is at `now`.
    fn get_corrected_pass(&self, now: ClockTime) -> Option<BackupPass> {
        let mut pass = self.last_pass.clone()?;
        let max_start = now
            .get_unix_seconds_ceiling()
            .saturating_sub(self.get_last_pass_age(Some(now)).unwrap_or_default().as_secs());
        let step = pass.started_at.saturating_sub(max_start);
        let times = pass.report.behind.iter_mut().map(|problem| &mut problem.current_at).chain([&mut pass.started_at]);
        times.for_each(|time| *time = time.saturating_sub(step));
        Some(pass)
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
    /// Returns when the last pass began that has listed all of the source.
    pub(crate) async fn read_last_pass_time(&self) -> Result<Option<u64>> {
        Ok(self.read_object::<Schedule>(BACKUP_SCHEDULE_KEY).await?.value.last_pass.map(|pass| pass.started_at))
    }

    /// `backup` is this host's part in the backup, if it has one.
    pub async fn get_status(&self, backup: Option<&Backup>) -> Result<BackupStatus> {
        let (schedule, settings) =
            futures::try_join!(self.read_object::<Schedule>(BACKUP_SCHEDULE_KEY), self.read_settings())?;
        let (schedule, now) = (schedule.value, backup.and_then(|backup| backup.scheduler.clock.get_known_time()));
        if schedule.target_id == 0 {
            let message = "this cluster is no backup target: none of its hosts has run with --backup-source";
            return Err(EngineError::NotFound(message.to_owned()).into());
        }
        let (lag_seconds, Schedule { coordinator, running, last_pass, error, reported_at, .. }) =
            (schedule.compute_lag(self.get_unix_seconds(), now), schedule);
        let running = running.filter(|_| self.environment.get_unix_time() < reported_at + FAILOVER_DELAY);
        let source = settings.source.map(|source| source.to_string());
        let retention = (!settings.retention.rules.is_empty()).then(|| settings.retention.to_string());
        Ok(BackupStatus { lag_seconds, coordinator, running, last_pass, error, source, retention })
    }
}

fn generate_target_id(environment: &dyn Environment) -> u32 {
    az::wrapping_cast::<u64, u32>(environment.generate_random()).max(1)
}

pub(crate) struct Scheduler {
    worker: Arc<Worker>,
    interval: Duration,
    store_url: String,
    pub clock: StoredClock,
    /// The newest version that this host has seen, and when it first saw that `reported_at`.
    schedule: Mutex<(Schedule, Instant)>,
    summaries: Mutex<Arc<Summaries>>,
}

impl Scheduler {
    pub fn new(worker: Arc<Worker>, interval: Duration, store_url: &str) -> Self {
        let (clock, store_url) = (StoredClock::new(worker.catalog.clone()), store_url.to_owned());
        let schedule = Schedule { created_at: worker.catalog.get_unix_seconds(), ..Schedule::default() };
        Self {
            worker,
            interval,
            store_url,
            clock,
            schedule: Mutex::new((schedule, Instant::now())),
            summaries: Mutex::default(),
        }
    }

    pub fn get_metrics(&self) -> Vec<Metric> {
        let schedule = &self.schedule.lock().0;
        let lag = schedule.compute_lag(self.worker.catalog.get_unix_seconds(), self.clock.get_known_time());
        let report = schedule.last_pass.as_ref().map(|pass| &pass.report);
        let (behind_count, disabled_count) =
            report.map_or((0, 0), |report| (report.behind_count, report.disabled_count));
        vec![
            Metric::from_gauge("backup_lag_seconds", "Age of the oldest write that the backup may lack", lag as f64),
            Metric::from_gauge(
                "backup_behind_disks",
                "Disks that the last pass did not make current",
                behind_count as f64,
            ),
            Metric::from_gauge(
                "backup_disabled_disks",
                "Disks whose changes cannot be copied while their tenant is disabled",
                disabled_count as f64,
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
                schedule.target_id = generate_target_id(&**environment);
                schedule.created_at = catalog.get_unix_seconds();
            }
            edit(schedule) || is_new
        });
        let schedule = update.await?;
        let seen_at = Instant::now() - self.get_unchanged_duration(&schedule);
        *self.schedule.lock() = (schedule.clone(), seen_at);
        Ok(schedule)
    }

    /// Adds this host's retention to the stored settings, and gives a new target or a copy of one its id.
    async fn register_settings(&self) -> Result<StoredSettings> {
        let (Schedule { target_id: first_id, source, .. }, worker) =
            (self.update_schedule(|_| false).await?, &self.worker);
        // The clock is created after the settings, so it shows that absent ones have been lost.
        let has_clock = worker.catalog.has_object(BACKUP_CLOCK_KEY).await;
        let update = worker.catalog.update_settings(|settings| {
            if has_clock && settings.retention.rules.is_empty() {
                settings.retention = Retention::create_maximum();
                settings.source = settings.source.take().or(source.clone());
            }
            if settings.target_id == 0 {
                settings.target_id = first_id;
            } else if settings.store_url != self.store_url {
                settings.target_id = generate_target_id(&*worker.environment);
            }
            settings.store_url = self.store_url.clone();
            if !settings.retention.covers_retention(&worker.retention) {
                settings.retention = worker.retention.merge_with(&settings.retention);
            }
        });
        update.await
    }

    pub async fn refresh_summaries(&self, retention: &Retention, clock_id: u64) -> Arc<Summaries> {
        let previous = self.summaries.lock().clone();
        let summaries = Arc::new(previous.load_changes(&self.worker.catalog, retention, clock_id).await);
        *self.summaries.lock() = summaries.clone();
        summaries
    }

    /// Stores the source's current identity. A target without backups follows `backup-source` to any cluster.
    async fn bind_source(&self, settings: &mut StoredSettings) -> Result<Survey> {
        let (Worker { source, catalog, .. }, previous) = (&*self.worker, settings.source.clone());
        let mut expected = previous.as_ref();
        if expected.is_some() && catalog.stream_records(None, None).boxed().next().await.is_none() {
            expected = None;
        }
        let survey = retry_transient_errors(|| source.survey_hosts(expected)).await?;
        survey.require_source_host()?;
        let identity =
            survey.identify_source(previous.as_ref()).await?.filter(|_| expected.is_some() || survey.has_identity());
        if identity != previous {
            *settings = catalog.replace_source(&previous, &identity).await?;
        }
        Ok(survey)
    }

    pub async fn run_schedule(&self, peers: &dyn Peers) {
        let run_clock = async {
            loop {
                self.clock
                    .tick_if_due()
                    .await
                    .unwrap_or_else(|error| tracing::error!(%error, "cannot advance the backup's clock"));
                sleep(POLL_INTERVAL).await;
            }
        };
        futures::join!(run_clock, self.run_due_passes(peers));
    }

    async fn run_due_passes(&self, peers: &dyn Peers) {
        // Each pass repeats this, and reports its failure.
        drop(self.register_settings().await);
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
                let running =
                    BackupReport { behind: Vec::new(), warnings: Vec::new(), ..BackupReport::clone(&report.lock()) };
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
        let result = Box::pin(self.run_published_pass(peers, deadline, report)).await;
        if let Err(error) = &result {
            let message = Some(error.to_string());
            self.update_schedule(|schedule| std::mem::replace(&mut schedule.error, message.clone()) != message).await?;
        }
        result
    }

    async fn run_published_pass(
        &self,
        peers: &dyn Peers,
        deadline: Option<Instant>,
        report: &Mutex<BackupReport>,
    ) -> Result<()> {
        let (worker, mut settings) = (&self.worker, self.register_settings().await?);
        let previous_timer = self.schedule.lock().0.last_pass_timer;
        // This precedes any request to the source, because a restore after its loss needs the markers.
        let replica_versions = &worker.catalog.survey_replicas(&worker.engine).await?;
        let survey = &self.bind_source(&mut settings).await?;
        let clock = self.clock.start_clock(survey.get_wall_clock()).await?;
        let start = clock.get_time();
        let (started_at, previous) = (start.unix_time.as_secs(), self.schedule.lock().0.get_corrected_pass(start));
        let summaries = &*self.refresh_summaries(&settings.retention, start.clock_id).await;
        let (dispatcher, settings) = (Dispatcher::new(worker, peers), &settings);
        let result = Pass {
            worker,
            dispatcher,
            settings,
            survey,
            clock,
            started_at,
            deadline,
            previous,
            summaries,
            replica_versions,
            report,
        }
        .run()
        .await;
        // A copy of the source that lacks what this pass has read then fails the next one.
        let mut source = settings.source.clone();
        if let Some(identity) =
            OptionFuture::from(source.as_ref().map(|source| survey.advance_identity(source))).await.flatten()
        {
            source = worker.catalog.replace_source(&source, &Some(identity)).await?.source;
        }
        result?;

        let pass =
            BackupPass { started_at, finished_at: clock.get_time().unix_time.as_secs(), report: report.lock().clone() };
        let publish = self.update_schedule(|schedule| {
            // Only a pass that ran at the same time can be newer, whatever a clock that was restored says.
            let is_concurrent = |timer: Timer| Some(timer) != previous_timer && timer.is_after(&start);
            let is_newest = !schedule.last_pass_timer.is_some_and(is_concurrent);
            if is_newest {
                (schedule.last_pass, schedule.last_pass_timer) = (Some(pass.clone()), Some(start.start_timer()));
                (schedule.target_id, schedule.error, schedule.source) = (settings.target_id, None, source.clone());
            }
            is_newest
        });
        publish.await.map(drop)
    }
}
