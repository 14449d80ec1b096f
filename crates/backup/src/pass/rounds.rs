//! Runs the jobs of a pass in rounds, so that every disk gets its first job before any failed one is repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use wakedisk_engine::DiskId;
use wakedisk_format::BackupKey;

use super::{Coverage, Pass};
use crate::dispatch::{RETRY_DELAYS, ResponseWatchdog};
use crate::worker::{Outcome, Task};

/// A job that fails after this long marks the holder of its disk as stalled.
const MIN_STALL_DURATION: Duration = Duration::from_secs(5);
/// The jobs that each later round runs for the disks of a stalled holder.
const PROBE_JOB_COUNT: usize = 2;

/// A disk that needs a job.
pub(super) struct Work {
    key: BackupKey,
    /// Set for a fork without a restore point. It waits for its parent, so that both replicas share their base.
    pub parent_id: Option<DiskId>,
    has_point: bool,
    /// The source has listed the disk, so it counts in the report.
    pub is_listed: bool,
    pub is_tenant_disabled: bool,
    /// The host of the source that has the disk awake.
    pub holder: Option<String>,
    coverage: Coverage,
    job_count: usize,
    /// Includes the rounds in which its holder was stalled.
    failure_count: usize,
    /// Why the last round failed, and when the next may begin.
    failure: Option<(String, Instant)>,
    watchdog: ResponseWatchdog,
}

impl Work {
    pub fn new(key: BackupKey, has_point: bool, coverage: Coverage) -> Self {
        Self {
            key,
            parent_id: None,
            has_point,
            is_listed: false,
            is_tenant_disabled: false,
            holder: None,
            coverage,
            job_count: 0,
            failure_count: 0,
            failure: None,
            watchdog: ResponseWatchdog::default(),
        }
    }
}

struct StalledHolder {
    reason: String,
    remaining_probe_count: usize,
}

pub(super) struct JobRunner<'a> {
    pass: &'a Pass<'a>,
    /// How many jobs the target can run at once.
    pub capacity: usize,
    task: Task,
    /// Each job for such a holder's disks would occupy a slot until its timeout. Any success removes the entry.
    stalled_holders: Mutex<BTreeMap<String, StalledHolder>>,
}

impl<'a> JobRunner<'a> {
    pub async fn new(pass: &'a Pass<'a>) -> Self {
        let task =
            Task::BackUp { target_id: pass.settings.target_id, pass_id: pass.worker.environment.generate_random() };
        Self { pass, capacity: pass.dispatcher.get_capacity().await, task, stalled_holders: Mutex::default() }
    }

    /// Fails with the reason if `work` must skip this round.
    fn admit_work(&self, work: &Work) -> Result<(), String> {
        let mut holders = self.stalled_holders.lock();
        let Some(holder) = work.holder.as_ref().and_then(|name| holders.get_mut(name)) else { return Ok(()) };
        holder.remaining_probe_count =
            holder.remaining_probe_count.checked_sub(1).ok_or_else(|| holder.reason.clone())?;
        Ok(())
    }

    async fn send_job(&self, work: &mut Work) -> Outcome {
        let (started_at, Pass { dispatcher, clock, report, .. }) = (Instant::now(), self.pass);
        let result = dispatcher.send_job(&work.key, self.task.clone(), Some(*clock)).await;
        (work.job_count, work.parent_id) = (work.job_count + 1, None);
        let (outcome, mut report) = (work.watchdog.check_result(&result, started_at.elapsed()), report.lock());
        report.changed_bytes += result.data_bytes;
        report.received_bytes += result.received_bytes;
        if matches!(outcome, Outcome::Complete) {
            report.unconfirmed_count += u64::from(result.is_deletion_unconfirmed);
            report.current_count += u64::from(work.is_listed && !result.is_deletion_unconfirmed);
        }
        match (&outcome, &work.holder) {
            (Outcome::Failed { reason, .. }, Some(name)) if started_at.elapsed() >= MIN_STALL_DURATION => {
                let reason =
                    format!("its host {name} is stalled, since the job of disk {} failed: {reason}", work.key.name);
                self.stalled_holders
                    .lock()
                    .entry(name.clone())
                    .or_insert(StalledHolder { reason, remaining_probe_count: 0 });
            }
            (Outcome::Complete | Outcome::Incomplete(_), Some(name)) if !result.is_pending => {
                self.stalled_holders.lock().remove(name);
            }
            _ => {}
        }
        outcome
    }

    /// Returns `work` if it needs another round.
    pub async fn run_job(&self, mut work: Work) -> Option<Work> {
        let outcome = match self.admit_work(&work) {
            Ok(()) => self.send_job(&mut work).await,
            Err(reason) => Outcome::Failed { reason, is_permanent: false },
        };
        match (outcome, RETRY_DELAYS.get(work.failure_count)) {
            (Outcome::Complete, _) => {}
            (Outcome::Incomplete(_), _) => return Some(Work { failure: None, ..work }),
            (Outcome::Failed { .. }, _) if work.is_tenant_disabled => self.pass.report.lock().disabled_count += 1,
            (Outcome::Failed { reason, is_permanent: false }, Some(delay)) => {
                let failure = Some((reason, Instant::now() + *delay));
                return Some(Work { failure, failure_count: work.failure_count + 1, ..work });
            }
            (Outcome::Failed { reason, .. }, _) => self.pass.add_problem(work.key.name.as_str(), work.coverage, reason),
        }
        None
    }

    /// After the deadline, a disk still gets its first job, unless the probes of a round have found its holder stalled.
    fn needs_first_job(&self, work: &Work) -> bool {
        let is_stalled = work.holder.as_ref().is_some_and(|name| self.stalled_holders.lock().contains_key(name));
        work.job_count == 0 && (work.failure_count < 2 || !is_stalled)
    }

    /// Runs rounds of one job for each of `remaining` that does not wait for its parent.
    pub async fn finish_jobs(&self, mut remaining: Vec<Work>) {
        let mut postponed = Vec::<Work>::new();
        loop {
            if self.pass.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                postponed.extend(remaining.extract_if(.., |work| !self.needs_first_job(work)));
            }
            let is_copied = |work: &&Work| !work.has_point && work.failure.is_none();
            let unfinished = remaining.iter().chain(postponed.iter().filter(is_copied));
            let unfinished_ids: BTreeSet<_> = unfinished.map(|work| work.key.id).collect();
            let is_ready = |work: &mut Work| work.parent_id.is_none_or(|id| !unfinished_ids.contains(&id));
            let mut ready: Vec<_> = remaining.extract_if(.., is_ready).collect();
            if ready.is_empty() {
                break;
            }
            if let Some(time) = ready.iter().filter_map(|work| Some(work.failure.as_ref()?.1)).max() {
                sleep_until(time).await;
            }
            ready.sort_by_key(|work| work.job_count);
            self.stalled_holders.lock().values_mut().for_each(|holder| holder.remaining_probe_count = PROBE_JOB_COUNT);
            let results = stream::iter(ready).map(|work| self.run_job(work)).buffer_unordered(self.capacity);
            remaining.extend(results.filter_map(std::future::ready).boxed().collect::<Vec<_>>().await);
        }
        for (works, reason) in
            [(postponed, "its transfer is unfinished"), (remaining, "it waits for its parent's backup")]
        {
            for work in works {
                let reason = work.failure.map_or_else(|| reason.to_owned(), |(reason, _)| reason);
                self.pass.add_problem(work.key.name.as_str(), work.coverage, reason);
            }
        }
    }
}
