//! What a running takeover shares with the operations that wait for it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;
use wakedisk_format::{Claim, DiskKey, LogDescriptor, LogId};

use super::disk_updates::DiskUpdates;
use super::{Goal, Role};
use crate::bucket::StoredHead;
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};

/// Returns `None` for a damaged part of a log if `is_salvage`. Any chain of the other parts is a prefix of the disk's history.
pub(super) fn skip_damage<T>(is_salvage: bool, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(EngineError::Damaged(_)) if is_salvage => Ok(None),
        result => result.map(Some),
    }
}

/// A takeover that has made no progress for this long lets other hosts race it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the size of a claim.
const MAX_AWAITED_DISK_COUNT: usize = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Sealing,
    Copying,
    WaitingForLease,
    ListingDisks,
}

/// Tells a takeover that is slow, as on a throttled store, from one that is stuck or repeats its work.
pub(super) struct WorkMeter(Mutex<Work>);

struct Work {
    /// The finished reads and uploads of the current attempt.
    step_count: u64,
    /// The highest `step_count` of the current pass.
    max_step_count: u64,
    last_step_at: Instant,
    last_progress_at: Instant,
    /// When the takeover last waited for this host's other work, which is no stall either.
    last_queued_at: Instant,
}

impl Default for WorkMeter {
    fn default() -> Self {
        let now = Instant::now();
        Self(Mutex::new(Work {
            step_count: 0,
            max_step_count: 0,
            last_step_at: now,
            last_progress_at: now,
            last_queued_at: now,
        }))
    }
}

impl WorkMeter {
    pub fn start_pass(&self) {
        self.0.lock().max_step_count = 0;
    }

    pub fn start_attempt(&self) {
        self.0.lock().step_count = 0;
    }

    /// A step is progress only if no earlier attempt of the pass got as far.
    pub fn record_step(&self) {
        let work = &mut *self.0.lock();
        (work.step_count, work.last_step_at) = (work.step_count + 1, Instant::now());
        if work.step_count > work.max_step_count {
            (work.max_step_count, work.last_progress_at) = (work.step_count, work.last_step_at);
        }
    }

    pub fn record_queueing(&self) {
        self.0.lock().last_queued_at = Instant::now();
    }

    fn get_idle_duration(&self) -> Duration {
        let work = self.0.lock();
        work.last_progress_at.max(work.last_queued_at).elapsed()
    }

    /// Returns the time of the last step or progress.
    pub fn get_activity_time(&self) -> Instant {
        let work = self.0.lock();
        work.last_step_at.max(work.last_progress_at)
    }
}

/// One run of the state machine on this host.
pub(crate) struct Takeover {
    pub log_id: LogId,
    pub(super) goal: Goal,
    /// Whether anything but failure detection has requested it. Changes only under the lock of the running takeovers.
    pub(super) is_required: AtomicBool,
    /// Whether it may build a large index. Changes only under the same lock.
    pub(super) has_large_index: AtomicBool,
    /// A boot time that is later than the sending of the log's last successful heartbeat. This host's concurrent
    /// takeovers of the log share it.
    pub(super) lease_start: Arc<Mutex<Option<Duration>>>,
    /// If it is given, only this disk is replayed, no proof is awaited that the log is complete, and no head is swapped.
    pub(super) salvaged_disk: Option<DiskKey>,
    phase: Mutex<Phase>,
    /// Of any attempt.
    furthest_phase: Mutex<Phase>,
    pub(super) work: Arc<WorkMeter>,
    pub(super) role: watch::Sender<Role>,
    /// When this host last began a claim, or the store answered a renewal.
    pub(super) claim_renewed_at: Mutex<Instant>,
    stall_cause: watch::Sender<Weak<EngineError>>,
    pub(super) disks: DiskUpdates,
    /// The disks whose records lack a key. Rule `ReportMissingKey`.
    key_failures: Mutex<BTreeMap<DiskKey, EngineError>>,
    pub(super) result: SetOnce<Result<LogDescriptor>>,
}

impl Takeover {
    pub(super) fn new(log_id: LogId, goal: Goal, lease_start: Arc<Mutex<Option<Duration>>>) -> Self {
        Self {
            log_id,
            goal,
            lease_start,
            salvaged_disk: None,
            is_required: AtomicBool::new(false),
            has_large_index: AtomicBool::new(false),
            phase: Mutex::new(Phase::Sealing),
            furthest_phase: Mutex::new(Phase::Sealing),
            work: Arc::default(),
            role: watch::Sender::new(Role::Follower),
            claim_renewed_at: Mutex::new(Instant::now()),
            stall_cause: watch::Sender::default(),
            disks: DiskUpdates::default(),
            key_failures: Mutex::default(),
            result: SetOnce::new(),
        }
    }

    pub(super) fn set_phase(&self, phase: Phase) {
        *self.phase.lock() = phase;
        let mut furthest_phase = self.furthest_phase.lock();
        if phase > *furthest_phase {
            *furthest_phase = phase;
            self.record_progress();
        }
    }

    /// The takeover counts as stalled until the result is dropped.
    #[must_use]
    pub(super) fn report_stall(&self, cause: EngineError) -> Arc<EngineError> {
        let cause = Arc::new(cause);
        self.stall_cause.send_replace(Arc::downgrade(&cause));
        cause
    }

    pub(super) fn get_stall_cause(&self) -> Option<EngineError> {
        self.stall_cause.borrow().upgrade().map(Arc::unwrap_or_clone)
    }

    pub(super) async fn wait_for_stall(&self) -> EngineError {
        let mut changes = self.stall_cause.subscribe();
        loop {
            if let Some(cause) = self.get_stall_cause() {
                return cause;
            }
            changes.changed().await.expect("self holds the sender");
        }
    }

    pub(super) fn record_progress(&self) {
        self.work.0.lock().last_progress_at = Instant::now();
    }

    pub(super) fn set_role(&self, role: Role) {
        self.role.send_if_modified(|current| std::mem::replace(current, role) != role);
    }

    pub(super) fn is_active_claimant(&self) -> bool {
        *self.role.borrow() == Role::Claimant && !self.is_stalled()
    }

    /// Slowness is no `stall_cause`, which would justify discarding the log.
    pub(super) fn is_stalled(&self) -> bool {
        self.get_stall_cause().is_some() || self.work.get_idle_duration() >= PROGRESS_TIMEOUT
    }

    pub(super) fn describe_claim(&self, config: &EngineConfig, own_log_id: Option<LogId>) -> Claim {
        let stall_cause = self.get_stall_cause().map(|cause| cause.to_string());
        let phase = match *self.phase.lock() {
            Phase::Sealing => "sealing and reading the log",
            Phase::Copying => "copying the log's records",
            Phase::WaitingForLease => "waiting for the lease to expire",
            Phase::ListingDisks => "listing the disks that the damaged log holds",
        };
        let is_stalled = self.is_stalled();
        let status = stall_cause.unwrap_or_else(|| phase.to_owned());
        let keys = self.disks.wakes.list_disks().into_iter().take(if is_stalled { 0 } else { MAX_AWAITED_DISK_COUNT });
        let (host_name, api_url) = (config.host_name.clone(), config.api_url.clone());
        Claim { host_name, api_url, own_log_id, is_stalled, status, awaited_disks: keys.map(|key| key.name).collect() }
    }

    /// `stored` is a version of the head that the log does not hold.
    pub(super) fn record_release(&self, stored: StoredHead) {
        if self.disks.publish_release(stored) {
            self.record_progress();
        }
    }

    pub(super) fn record_disk_failure(&self, key: &DiskKey, error: &EngineError) {
        if let EngineError::KeyUnavailable(_) = error {
            self.key_failures.lock().insert(key.clone(), error.clone());
        }
    }

    /// Fails if this takeover has lacked a key of the disk `key`, so that its failure is no evidence of damage.
    pub(super) fn check_disk_keys(&self, key: &DiskKey) -> Result<()> {
        self.key_failures.lock().get(key).cloned().map_or(Ok(()), Err)
    }

    /// Returns the `Recovered` descriptor.
    pub async fn wait_for_result(&self) -> Result<LogDescriptor> {
        self.result.wait().await.clone()
    }
}
