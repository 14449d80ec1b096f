//! One pass: lists the source and the records once, and decides which disks need a job.

mod rounds;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_api::{ApiError, BackupPass, BackupProblem, BackupReport, Disk, DiskPage};
use wakedisk_engine::DiskName;
use wakedisk_format::{BackupKey, is_replica_name};

use self::rounds::{JobRunner, Work};
use crate::clock::RunningClock;
use crate::dispatch::Dispatcher;
use crate::error::{BackupError, Result};
use crate::record::compute_fingerprint;
use crate::settings::StoredSettings;
use crate::source::{Survey, parse_key};
use crate::summary::{Summaries, Summary};
use crate::tenants::{TenantFollower, TenantStatus};
use crate::worker::Worker;

const MAX_PROBLEM_COUNT: usize = 1000;
const MAX_WARNING_COUNT: usize = 100;
/// No disk can have these names.
const TENANTS_PROBLEM_NAME: &str = "(tenants)";
const SOURCE_PROBLEM_NAME: &str = "(source)";

type TenantStatuses = BTreeMap<String, TenantStatus>;

/// What is known of the time up to which a backup has every write.
#[derive(Clone, Copy)]
struct Coverage {
    /// A lower bound, whatever earlier passes found. Zero if there is none.
    min_time: u64,
    /// The previous pass has either made the disk current, or reported it as behind.
    is_in_previous_pass: bool,
}

impl Coverage {
    const PREVIOUS_PASS: Self = Self { min_time: 0, is_in_previous_pass: true };
}

pub(crate) struct Pass<'a> {
    pub worker: &'a Worker,
    pub dispatcher: Dispatcher<'a>,
    pub settings: &'a StoredSettings,
    pub survey: &'a Survey,
    pub clock: RunningClock,
    pub started_at: u64,
    /// Transfers that are unfinished by then, and the repetitions of failed jobs, are left to the next pass.
    pub deadline: Option<Instant>,
    pub previous: Option<BackupPass>,
    pub summaries: &'a Summaries,
    /// The `snapshots_version` of each replica.
    pub replica_versions: &'a BTreeMap<DiskName, u64>,
    pub report: &'a Mutex<BackupReport>,
}

impl Pass<'_> {
    /// Fails if the source cannot be listed.
    pub async fn run(&self) -> Result<()> {
        self.check_unidentified_source().await?;
        if let Some(error) = self.survey.find_mismatch() {
            self.add_problem(SOURCE_PROBLEM_NAME, Coverage::PREVIOUS_PASS, error.message.clone());
        }
        if !self.worker.retention.covers_retention(&self.settings.retention) {
            self.add_warning(format!(
                "the retention is {}, which exceeds the settings of host {}; see `wakedisk backup accept retention`",
                self.settings.retention, self.worker.host_name
            ));
        }
        let (tenant_statuses, runner) = (&Box::pin(self.follow_tenants()).await, &JobRunner::new(self).await);
        let unlisted = Mutex::new(self.summaries.by_key.keys().collect::<BTreeSet<_>>());
        let damaged_names = Mutex::new(BTreeSet::new());
        let pages = stream::try_unfold(Some(None), |cursor: Option<Option<String>>| async {
            let Some(after) = cursor else { return Ok(None) };
            let page = self.list_source(after).await?;
            damaged_names.lock().extend(page.damaged_names.into_iter().filter(|name| !is_replica_name(name)));
            let mut works = Vec::new();
            for disk in page.disks.iter().filter(|disk| !is_replica_name(&disk.name)) {
                let key = parse_key(disk)?;
                unlisted.lock().remove(&key);
                works.extend(self.plan_listed_disk(key, disk, tenant_statuses).map(Ok::<_, BackupError>));
            }
            Ok::<_, BackupError>(Some((stream::iter(works), page.next_after.map(Some))))
        });
        let run_first_job = |work: Work| async move {
            Ok(if work.parent_id.is_some() { Some(work) } else { runner.run_job(work).await })
        };
        let results = pages.try_flatten().map_ok(run_first_job).try_buffer_unordered(runner.capacity);
        let mut remaining: Vec<Work> =
            results.try_filter_map(|work| std::future::ready(Ok(work))).boxed().try_collect().await?;

        let damaged_names = damaged_names.into_inner();
        for name in &damaged_names {
            self.report.lock().disk_count += 1;
            self.add_problem(name, Coverage::PREVIOUS_PASS, "source: its head is damaged".to_owned());
        }
        let unlisted = unlisted.into_inner().into_iter().filter(|key| !damaged_names.contains(key.name.as_str()));
        remaining.extend(unlisted.filter_map(|key| self.plan_unlisted_disk(key)));
        runner.finish_jobs(remaining).await;
        Ok(())
    }

    async fn follow_tenants(&self) -> TenantStatuses {
        let tenants =
            TenantFollower { worker: self.worker, settings: self.settings, clock: self.clock }.follow_tenants().await;
        tenants.warnings.into_iter().for_each(|warning| self.add_warning(warning));
        if let Some(error) = tenants.error {
            self.add_problem(
                TENANTS_PROBLEM_NAME,
                Coverage::PREVIOUS_PASS,
                format!("cannot follow the source's tenants: {error}"),
            );
        }
        tenants.statuses
    }

    /// If the source has reported its id, but now only hosts of release 0.5.0 answer, they must have one of its disks.
    async fn check_unidentified_source(&self) -> Result<()> {
        let has_live_disk = || self.summaries.by_key.values().any(|summary| !summary.is_deleted && !summary.is_missing);
        let Some(source) = self.settings.source.as_ref().filter(|_| !self.survey.has_identity() && has_live_disk())
        else {
            return Ok(());
        };
        let mut cursor = Some(None);
        while let Some(after) = cursor {
            let page = self.list_source(after).await?;
            if page.disks.iter().any(|disk| parse_key(disk).is_ok_and(|key| self.summaries.by_key.contains_key(&key))) {
                return Ok(());
            }
            cursor = page.next_after.map(Some);
        }
        let message = format!(
            "this target backs up {source}, but the hosts that answer run release 0.5.0 and have none of its disks: correct \
             --backup-source, or run `wakedisk backup accept source`"
        );
        Err(ApiError::invalid_argument(message).into())
    }

    async fn list_source(&self, after: Option<String>) -> Result<DiskPage> {
        self.worker.source.list_disks(self.settings.source.as_ref(), after).await
    }

    fn is_expiry_due(&self, summary: &Summary) -> bool {
        summary.next_expiry.is_some_and(|expiry| expiry.is_due(&self.clock.get_time()))
    }

    fn plan_listed_disk(&self, key: BackupKey, disk: &Disk, tenant_statuses: &TenantStatuses) -> Option<Work> {
        let summary = self.summaries.by_key.get(&key).cloned().unwrap_or_default();
        let has_point = summary.newest_point_time.is_some();
        let may_have_been_disabled =
            disk.tenant.is_some() && self.previous.as_ref().is_some_and(|pass| pass.report.disabled_count > 0);
        let coverage = Coverage {
            min_time: summary.newest_point_time.unwrap_or(disk.created_at),
            is_in_previous_pass: has_point && !(may_have_been_disabled || summary.is_deleted || summary.is_missing),
        };
        self.report.lock().disk_count += 1;
        let tenant = disk.tenant.as_ref().map(|name| (name, tenant_statuses.get(name)));
        let tenant_problem = match tenant {
            Some((_, Some(TenantStatus::DestroyedAtSource))) => {
                self.report.lock().disabled_count += 1;
                return None;
            }
            Some((_, Some(TenantStatus::Unusable(reason)))) => Some(reason.clone()),
            Some((name, None)) if has_point => Some(format!("target: the keys of tenant {name} are unavailable")),
            _ => None,
        };
        if let Some(reason) = tenant_problem {
            self.add_problem(&disk.name, coverage, reason);
            return None;
        }
        let is_unchanged = summary.fingerprint.is_some() && summary.fingerprint == compute_fingerprint(disk);
        let has_replica = summary
            .current_replica
            .as_ref()
            .is_some_and(|(name, version)| self.replica_versions.get(name) == Some(version));
        if is_unchanged && has_replica && !self.is_expiry_due(&summary) {
            self.report.lock().current_count += 1;
            return None;
        }
        let mut work = Work::new(key, has_point, coverage);
        work.parent_id = disk.parent.as_ref().filter(|_| !has_point).and_then(|parent| parent.id.parse().ok());
        work.is_tenant_disabled = matches!(tenant, Some((_, Some(TenantStatus::DisabledAtSource))));
        (work.is_listed, work.holder) = (true, disk.host.clone());
        Some(work)
    }

    /// A listing can omit a disk, so only the job's own requests show that it was deleted.
    fn plan_unlisted_disk(&self, key: &BackupKey) -> Option<Work> {
        let summary = &self.summaries.by_key[key];
        if summary.is_missing && !self.survey.has_identity() {
            self.report.lock().unconfirmed_count += 1;
            return None;
        }
        let work = Work::new(
            key.clone(),
            true,
            Coverage { min_time: summary.newest_point_time.unwrap_or(self.started_at), is_in_previous_pass: true },
        );
        (!summary.is_deleted || self.is_expiry_due(summary)).then_some(work)
    }

    fn add_warning(&self, warning: String) {
        let warnings = &mut self.report.lock().warnings;
        if warnings.len() < MAX_WARNING_COUNT {
            tracing::warn!(warning, "a backup pass has a warning");
            warnings.push(warning);
        }
    }

    fn add_problem(&self, name: &str, coverage: Coverage, reason: String) {
        let previous_time = self.previous.as_ref().and_then(|BackupPass { started_at, report, .. }| {
            let is_complete = report.behind.len() as u64 == report.behind_count;
            let problem = report.behind.iter().find(|problem| problem.name == name);
            // A problem that the list omits is no older than its last one.
            let unlisted_time =
                report.behind.last().filter(|_| !is_complete).map_or(*started_at, |last| last.current_at);
            problem.map(|problem| problem.current_at).or(coverage.is_in_previous_pass.then_some(unlisted_time))
        });
        // A time after the start of the pass comes from a clock that was wrong.
        let times =
            previous_time.into_iter().chain([coverage.min_time]).filter(|time| (1..=self.started_at).contains(time));
        let current_at = times.max().unwrap_or(self.started_at);
        let mut report = self.report.lock();
        let index = report.behind.partition_point(|problem| problem.current_at <= current_at);
        report.behind.insert(index, BackupProblem { name: name.to_owned(), current_at, reason });
        report.behind.truncate(MAX_PROBLEM_COUNT);
        report.behind_count += 1;
    }
}
