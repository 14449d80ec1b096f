//! What a running takeover shares with the operations that wait for it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;
use wakedisk_format::{Claim, DiskKey, LogDescriptor, LogId};

use super::Goal;
use super::disk_updates::DiskUpdates;
use crate::bucket::StoredHead;
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};

/// A takeover that has neither reached a further phase nor released a disk for this long lets other hosts race it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Sealing,
    Copying,
    WaitingForLease,
    ListingDisks,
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
    /// If it is given, only this disk is replayed, no proof is awaited from log servers, and no head is swapped.
    pub(super) salvaged_disk: Option<DiskKey>,
    phase: Mutex<Phase>,
    /// The furthest phase of any attempt, and the time of the last progress.
    progress: Mutex<(Phase, Instant)>,
    /// When records were last read, or their packs stored. That is no `progress`, since each attempt repeats it.
    pub(super) copied_at: Arc<Mutex<Instant>>,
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
            progress: Mutex::new((Phase::Sealing, Instant::now())),
            copied_at: Arc::new(Mutex::new(Instant::now())),
            stall_cause: watch::Sender::default(),
            disks: DiskUpdates::default(),
            key_failures: Mutex::default(),
            result: SetOnce::new(),
        }
    }

    pub(super) fn set_phase(&self, phase: Phase) {
        *self.phase.lock() = phase;
        let mut progress = self.progress.lock();
        if phase > progress.0 {
            *progress = (phase, Instant::now());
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
        self.progress.lock().1 = Instant::now();
    }

    pub(super) fn get_progress_time(&self) -> Instant {
        self.progress.lock().1
    }

    /// Slowness is no `stall_cause`, which would justify discarding the log.
    pub(super) fn is_stalled(&self) -> bool {
        self.get_stall_cause().is_some() || self.get_progress_time().elapsed() >= PROGRESS_TIMEOUT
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
        Claim { host_name: config.host_name.clone(), api_url: config.api_url.clone(), own_log_id, is_stalled, status }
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
