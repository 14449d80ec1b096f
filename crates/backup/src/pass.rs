//! One pass: lists the source and the records once, and runs a job for each disk that needs one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_api::{ApiError, BackupPass, BackupProblem, BackupReport, Disk, DiskPage, ErrorKind, ListQuery};
use wakedisk_engine::DiskId;
use wakedisk_format::{BackupKey, is_replica_name};
use wakedisk_store::ETag;

use crate::dispatch::{Dispatcher, RETRY_DELAYS};
use crate::error::{BackupError, Result};
use crate::record::compute_fingerprint;
use crate::tenants::follow_tenants;
use crate::worker::{JobResult, Outcome, Task, Worker};

const MAX_PROBLEM_COUNT: usize = 1000;
/// No disk can have this name.
const TENANTS_PROBLEM_NAME: &str = "(tenants)";
const CONCURRENT_READ_COUNT: usize = 64;

/// What a pass needs of one version of a record. The default makes it run a job.
#[derive(Default)]
pub(crate) struct Summary {
    etag: Option<ETag>,
    fingerprint: Option<u64>,
    next_expiry: Option<u64>,
    is_deleted: bool,
    newest_point_time: Option<u64>,
}

/// Saves the next pass the read of each record whose ETag is unchanged.
pub(crate) type Summaries = BTreeMap<BackupKey, Arc<Summary>>;

pub(crate) async fn refresh_summaries(worker: &Worker, previous: &Summaries) -> Summaries {
    let summarize = |(key, etag): (BackupKey, Option<ETag>)| async move {
        if let Some(summary) = previous.get(&key).filter(|summary| etag.is_some() && summary.etag == etag) {
            return (key, summary.clone());
        }
        // The job reports why a record is unreadable.
        let stored = worker.catalog.read_record(&key).await.unwrap_or_default();
        let summary = Summary {
            etag: stored.etag,
            fingerprint: stored.value.fingerprint,
            next_expiry: stored.value.get_next_expiry(&worker.retention),
            is_deleted: stored.value.deleted_at.is_some(),
            newest_point_time: stored.value.points.last().map(|point| point.time),
        };
        (key, Arc::new(summary))
    };
    worker
        .catalog
        .stream_records(None, None)
        .map(summarize)
        .buffer_unordered(CONCURRENT_READ_COUNT)
        .boxed()
        .collect()
        .await
}

/// A disk that needs a job.
struct Work {
    key: BackupKey,
    /// Set for a fork without a restore point. It waits for its parent, so that both replicas share their base.
    parent_id: Option<DiskId>,
    has_point: bool,
    /// The source has listed the disk, so it counts in the report.
    is_listed: bool,
    /// The backup has every write that completed before this time, whatever earlier passes found.
    min_current_at: u64,
}

pub(crate) struct Pass<'a> {
    pub worker: &'a Worker,
    pub dispatcher: Dispatcher<'a>,
    pub task: Task,
    /// Transfers that are unfinished by then are left to the next pass.
    pub deadline: Option<Instant>,
    pub previous: Option<BackupPass>,
    pub summaries: &'a Summaries,
    pub report: &'a Mutex<BackupReport>,
}

impl Pass<'_> {
    /// Fails if the source cannot be listed.
    pub async fn run(&self) -> Result<()> {
        let capacity = self.dispatcher.get_capacity().await;
        if let Err(error) = Box::pin(follow_tenants(self.worker)).await {
            self.add_problem(TENANTS_PROBLEM_NAME, 0, format!("cannot follow the source's tenants: {error}"));
        }
        let unlisted = Mutex::new(self.summaries.keys().collect::<BTreeSet<_>>());
        let damaged_names = Mutex::new(BTreeSet::new());
        let pages = stream::try_unfold(Some(None), |cursor: Option<Option<String>>| async {
            let Some(after) = cursor else { return Ok(None) };
            let page = self.list_source(after).await?;
            damaged_names.lock().extend(page.damaged_names.into_iter().filter(|name| !is_replica_name(name)));
            let mut works = Vec::new();
            for disk in page.disks.iter().filter(|disk| !is_replica_name(&disk.name)) {
                let key = parse_key(disk)?;
                unlisted.lock().remove(&key);
                works.extend(self.plan_listed_disk(key, disk).map(Ok::<_, BackupError>));
            }
            Ok::<_, BackupError>(Some((stream::iter(works), page.next_after.map(Some))))
        });
        let run_first_job = |work: Work| async move {
            Ok(if work.parent_id.is_some() { Some(work) } else { self.run_job(work).await })
        };
        let results = pages.try_flatten().map_ok(run_first_job).try_buffer_unordered(capacity);
        let mut remaining: Vec<Work> =
            results.try_filter_map(|work| std::future::ready(Ok(work))).boxed().try_collect().await?;

        let damaged_names = damaged_names.into_inner();
        for name in &damaged_names {
            self.report.lock().disk_count += 1;
            self.add_problem(name, 0, "source: its head is damaged".to_owned());
        }
        let unlisted = unlisted.into_inner().into_iter().filter(|key| !damaged_names.contains(key.name.as_str()));
        remaining.extend(unlisted.filter_map(|key| self.plan_unlisted_disk(key)));
        self.finish_jobs(remaining, capacity).await;
        Ok(())
    }

    async fn list_source(&self, after: Option<String>) -> Result<DiskPage> {
        let (query, mut delays) = (ListQuery { after, ..ListQuery::default() }, RETRY_DELAYS.into_iter());
        loop {
            let result =
                async { Ok::<_, BackupError>(self.worker.source.select_host().await?.list_disks(&query).await?) }.await;
            match (result, delays.next()) {
                (Err(error), Some(delay)) if !error.is_permanent() => sleep(delay).await,
                (result, _) => return result,
            }
        }
    }

    fn is_expiry_due(&self, summary: &Summary) -> bool {
        summary.next_expiry.is_some_and(|expiry| expiry <= self.worker.catalog.get_unix_seconds())
    }

    fn plan_listed_disk(&self, key: BackupKey, disk: &Disk) -> Option<Work> {
        let summary = self.summaries.get(&key).cloned().unwrap_or_default();
        let is_unchanged = summary.fingerprint.is_some() && summary.fingerprint == compute_fingerprint(disk);
        let mut report = self.report.lock();
        report.disk_count += 1;
        if is_unchanged && !self.is_expiry_due(&summary) {
            report.current_count += 1;
            return None;
        }
        let has_point = summary.newest_point_time.is_some();
        let parent_id = disk.parent.as_ref().filter(|_| !has_point).and_then(|parent| parent.id.parse().ok());
        let min_current_at = summary.newest_point_time.unwrap_or(disk.created_at);
        Some(Work { key, parent_id, has_point, is_listed: true, min_current_at })
    }

    /// A listing can omit a disk, so only the job's own request shows that it was deleted.
    fn plan_unlisted_disk(&self, key: &BackupKey) -> Option<Work> {
        let summary = &self.summaries[key];
        let min_current_at = summary.newest_point_time.unwrap_or_else(|| self.worker.catalog.get_unix_seconds());
        let work = Work { key: key.clone(), parent_id: None, has_point: true, is_listed: false, min_current_at };
        (!summary.is_deleted || self.is_expiry_due(summary)).then_some(work)
    }

    /// Returns `work` if it needs another job.
    async fn run_job(&self, work: Work) -> Option<Work> {
        let count_bytes = |result: &JobResult| {
            let mut report = self.report.lock();
            report.changed_bytes += result.data_bytes;
            report.received_bytes += result.received_bytes;
        };
        match self.dispatcher.run_job(&work.key, self.task.clone(), count_bytes).await {
            Outcome::Complete => self.report.lock().current_count += u64::from(work.is_listed),
            Outcome::Incomplete(_) => return Some(Work { parent_id: None, ..work }),
            Outcome::Failed { reason, .. } => self.add_problem(work.key.name.as_str(), work.min_current_at, reason),
        }
        None
    }

    /// Runs rounds of one job for each of `remaining` that does not wait for its parent.
    async fn finish_jobs(&self, mut remaining: Vec<Work>, capacity: usize) {
        let (mut postponed, mut incomplete) = (Vec::<Work>::new(), Vec::new());
        loop {
            let is_due = self.deadline.is_some_and(|deadline| Instant::now() >= deadline);
            if is_due { &mut postponed } else { &mut remaining }.append(&mut incomplete);
            let unfinished = remaining.iter().chain(postponed.iter().filter(|work| !work.has_point));
            let unfinished_ids: BTreeSet<_> = unfinished.map(|work| work.key.id).collect();
            let is_ready = |work: &mut Work| work.parent_id.is_none_or(|id| !unfinished_ids.contains(&id));
            let ready: Vec<_> = remaining.extract_if(.., is_ready).collect();
            if ready.is_empty() {
                break;
            }
            let results = stream::iter(ready).map(|work| self.run_job(work)).buffer_unordered(capacity);
            incomplete = results.filter_map(std::future::ready).boxed().collect().await;
        }
        for (works, reason) in
            [(postponed, "its transfer is unfinished"), (remaining, "it waits for its parent's backup")]
        {
            works
                .iter()
                .for_each(|work| self.add_problem(work.key.name.as_str(), work.min_current_at, reason.to_owned()));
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
        let current_at = match previous_time.unwrap_or(0).max(min_current_at) {
            0 => self.worker.catalog.get_unix_seconds(),
            time => time,
        };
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
