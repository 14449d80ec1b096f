//! One pass: lists the source and the records once, and decides which disks need a job.

mod rounds;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_api::{ApiError, BackupPass, BackupProblem, BackupReport, Disk, DiskPage, ErrorKind, ListQuery};
use wakedisk_engine::DiskName;
use wakedisk_format::{BackupKey, is_replica_name};

use self::rounds::{JobRunner, Work};
use crate::clock::RunningClock;
use crate::dispatch::{Dispatcher, retry_transient_errors};
use crate::error::{BackupError, Result};
use crate::record::compute_fingerprint;
use crate::replicas::stream_replicas;
use crate::settings::StoredSettings;
use crate::source::Survey;
use crate::summary::{Summaries, Summary};
use crate::tenants::{TenantFollower, TenantStatus};
use crate::worker::Worker;

const MAX_PROBLEM_COUNT: usize = 1000;
const MAX_WARNING_COUNT: usize = 100;
/// No disk can have these names.
const TENANTS_PROBLEM_NAME: &str = "(tenants)";
const SOURCE_PROBLEM_NAME: &str = "(source)";

/// What the target needs, besides a record, to restore a disk.
struct Inventory {
    /// The `snapshots_version` of each replica.
    replica_versions: BTreeMap<DiskName, u64>,
    tenant_statuses: BTreeMap<String, TenantStatus>,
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
    pub report: &'a Mutex<BackupReport>,
}

impl Pass<'_> {
    /// Fails if the source or the replicas cannot be listed.
    pub async fn run(&self) -> Result<()> {
        if let Some(error) = self.survey.find_mismatch() {
            self.add_problem(SOURCE_PROBLEM_NAME, 0, error.message.clone());
        }
        if !self.worker.retention.covers_retention(&self.settings.retention) {
            self.add_warning(format!(
                "the retention is {}, which exceeds the settings of host {}; see `wakedisk backup accept retention`",
                self.settings.retention, self.worker.host_name
            ));
        }
        let (inventory, runner) = (&Box::pin(self.load_inventory()).await?, &JobRunner::new(self).await);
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
                works.extend(self.plan_listed_disk(key, disk, inventory).map(Ok::<_, BackupError>));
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
            self.add_problem(name, 0, "source: its head is damaged".to_owned());
        }
        let unlisted = unlisted.into_inner().into_iter().filter(|key| !damaged_names.contains(key.name.as_str()));
        remaining.extend(unlisted.filter_map(|key| self.plan_unlisted_disk(key)));
        runner.finish_jobs(remaining).await;
        Ok(())
    }

    async fn load_inventory(&self) -> Result<Inventory> {
        let follower = TenantFollower { worker: self.worker, settings: self.settings, clock: self.clock };
        let replicas =
            stream_replicas(&self.worker.engine, None).map_ok(|info| (info.name, info.details.snapshots_version));
        let (tenants, replica_versions) = futures::join!(follower.follow_tenants(), replicas.try_collect());
        tenants.warnings.into_iter().for_each(|warning| self.add_warning(warning));
        if let Some(error) = tenants.error {
            self.add_problem(TENANTS_PROBLEM_NAME, 0, format!("cannot follow the source's tenants: {error}"));
        }
        Ok(Inventory { replica_versions: replica_versions?, tenant_statuses: tenants.statuses })
    }

    async fn list_source(&self, after: Option<String>) -> Result<DiskPage> {
        let query = &ListQuery { after, ..ListQuery::default() };
        let list = || async move {
            Ok(self.worker.source.select_host(self.settings.source.as_ref()).await?.list_disks(query).await?)
        };
        retry_transient_errors(list).await
    }

    fn is_expiry_due(&self, summary: &Summary) -> bool {
        summary.next_expiry.is_some_and(|expiry| expiry.is_due(&self.clock.get_time()))
    }

    fn plan_listed_disk(&self, key: BackupKey, disk: &Disk, inventory: &Inventory) -> Option<Work> {
        let summary = self.summaries.by_key.get(&key).cloned().unwrap_or_default();
        let has_point = summary.newest_point_time.is_some();
        let min_current_at = summary.newest_point_time.unwrap_or(disk.created_at);
        self.report.lock().disk_count += 1;
        let tenant = disk.tenant.as_ref().map(|name| (name, inventory.tenant_statuses.get(name)));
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
            self.add_problem(&disk.name, min_current_at, reason);
            return None;
        }
        let is_unchanged = summary.fingerprint.is_some() && summary.fingerprint == compute_fingerprint(disk);
        let has_replica = summary
            .current_replica
            .as_ref()
            .is_some_and(|(name, version)| inventory.replica_versions.get(name) == Some(version));
        if is_unchanged && has_replica && !self.is_expiry_due(&summary) {
            self.report.lock().current_count += 1;
            return None;
        }
        let mut work = Work::new(key, has_point, min_current_at);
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
        let work = Work::new(key.clone(), true, summary.newest_point_time.unwrap_or(self.started_at));
        (!summary.is_deleted || self.is_expiry_due(summary)).then_some(work)
    }

    fn add_warning(&self, warning: String) {
        let warnings = &mut self.report.lock().warnings;
        if warnings.len() < MAX_WARNING_COUNT {
            tracing::warn!(warning, "a backup pass has a warning");
            warnings.push(warning);
        }
    }

    fn add_problem(&self, name: &str, min_current_at: u64, reason: String) {
        let previous_time = self.previous.as_ref().and_then(|BackupPass { started_at, report, .. }| {
            let is_complete = report.behind.len() as u64 == report.behind_count;
            let problem = report.behind.iter().find(|problem| problem.name == name);
            // A problem that the list omits is no older than its last one.
            problem
                .or(report.behind.last().filter(|_| !is_complete))
                .map(|problem| problem.current_at)
                .or(Some(*started_at))
        });
        // A time after the start of the pass comes from a clock that was wrong.
        let times =
            previous_time.into_iter().chain([min_current_at]).filter(|time| (1..=self.started_at).contains(time));
        let current_at = times.max().unwrap_or(self.started_at);
        let mut report = self.report.lock();
        let index = report.behind.partition_point(|problem| problem.current_at <= current_at);
        report.behind.insert(index, BackupProblem { name: name.to_owned(), current_at, reason });
        report.behind.truncate(MAX_PROBLEM_COUNT);
        report.behind_count += 1;
    }
}

fn parse_key(disk: &Disk) -> Result<BackupKey, ApiError> {
    let parse = || Some(BackupKey { name: disk.name.parse().ok()?, id: disk.id.parse().ok()? });
    parse().ok_or_else(|| {
        ApiError::new(ErrorKind::Internal, format!("invalid disk {:?} with id {:?}", disk.name, disk.id))
    })
}
