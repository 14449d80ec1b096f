//! Commits records to the lanes of the main bucket.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use wakedisk_format::{CommitHeader, CommitMode, LogDescriptor};
use wakedisk_store::UploadPermit;

use super::committer::{Pause, run_committer};
use super::degraded::{EMPTY_COMMIT_INTERVAL, ModeNumber};
use super::destination::LogDestination;
use super::lanes::{Lanes, TakenSlot};
use super::queue::{Batch, Destination, Route, Sequence};
use super::{Log, LogWriter};
use crate::config::EngineConfig;
use crate::pacing::commit::{CommitController, Conditions, Plan};
use crate::protocol;

/// A plan examines every pending record, so with this many it is repeated on a timer instead of on each arrival.
const POLLING_MIN_RECORDS: usize = 160;
const POLLING_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct MainBucket {
    pub lanes: Mutex<Lanes>,
    pub controller: Mutex<CommitController>,
    /// Changes only while the log's queue and `lanes` are locked.
    pub mode_number: AtomicU64,
    /// Asks for a commit at once, even without records, unless one has just been sent.
    is_commit_requested: AtomicBool,
    has_work: Notify,
}

struct PlannedCommit {
    batch: Batch,
    slot: TakenSlot,
    /// `None` unless the commit has `is_degraded`.
    mode_number: Option<ModeNumber>,
}

impl LogDestination for MainBucket {
    fn start_tasks(self: Arc<Self>, writer: &Arc<LogWriter>, log: &Arc<Log>) {
        writer.spawn_log_task("committer", log, self.commit_batches(writer.clone(), log.clone()));
        let (task_writer, task_log) = (writer.clone(), log.clone());
        writer.spawn_log_task("truncation", log, async move {
            task_writer.cleaner.delete_truncated_slots(&task_log, &task_writer.slots, None).await;
        });
    }

    fn dispatch_records(&self) {
        self.has_work.notify_one();
    }

    fn prepare_heartbeat(&self, descriptor: LogDescriptor, oldest_needed: Sequence) -> LogDescriptor {
        let mut lanes = self.lanes.lock();
        lanes.replace_stuck_lanes();
        let floors = lanes.raise_floors(oldest_needed);
        protocol::descriptor::publish_main_lanes(descriptor, floors, lanes.iter_ends().collect())
    }

    fn record_heartbeat(&self, log: &Log, _: &LogDescriptor, descriptor: &LogDescriptor) {
        self.lanes.lock().record_heartbeat(descriptor.floors.len());
        log.record_published_mode(descriptor);
    }
}

impl MainBucket {
    pub fn new(config: &EngineConfig) -> Self {
        Self {
            lanes: Mutex::new(Lanes::new(0, config.lane_count)),
            controller: Mutex::new(CommitController::new(config, Instant::now())),
            mode_number: AtomicU64::new(0),
            is_commit_requested: AtomicBool::new(false),
            has_work: Notify::new(),
        }
    }

    pub fn request_commit(&self) {
        self.is_commit_requested.store(true, Relaxed);
        self.dispatch_records();
    }

    async fn commit_batches(self: Arc<Self>, writer: Arc<LogWriter>, log: Arc<Log>) {
        let plan_commit = |first_sent_at| {
            let planned = self.plan_batch(&writer, &log)?;
            Ok(self.clone().commit_batch(writer.clone(), log.clone(), planned, first_sent_at))
        };
        run_committer(&writer, &self.has_work, plan_commit).await;
    }

    fn plan_batch(&self, writer: &LogWriter, log: &Log) -> Result<(PlannedCommit, UploadPermit), Pause> {
        let (store, destination) = (&writer.store, Destination::MainBucket);
        let slowdown_factor = self.lanes.lock().get_slowdown_factor();
        let conditions = Conditions {
            allowance: store.uploads().get_allowance(),
            throttle_factor: store.get_commit_throttle_factor().max(slowdown_factor),
            is_secondary: log.fast_tier.as_ref().is_some_and(|tier| tier.is_writable()),
        };
        let (now, small_bytes) = {
            let (mut controller, now) = (self.controller.lock(), Instant::now());
            controller.advance_time(now, &store.take_put_samples(), conditions);
            let request_time = controller.get_request_time(1.0);
            if request_time > now {
                return Err(Pause::Sleep(request_time));
            }
            (now, controller.get_new_byte_limit())
        };
        let (mut queue, mut lanes) = (log.queue.lock(), self.lanes.lock());
        lanes.retain_large_records(|sequence| queue.is_pending(sequence));
        if !lanes.has_free_lane(false) {
            return Err(Pause::WaitForWork(None));
        }
        let large_bytes = if lanes.has_free_lane(true) { conditions.allowance.large_bytes } else { 0 };
        let mut records = queue.list_new_records(Route { destination, is_large: false }, small_bytes);
        records.extend(queue.list_new_records(Route { destination, is_large: true }, large_bytes));
        records.extend(queue.iter_sent_records());
        let plan = {
            let mut controller = self.controller.lock();
            match (controller.plan_commit(&records), self.is_commit_requested.swap(false, Relaxed)) {
                (Plan::WaitUntil(_) | Plan::Idle, true) if controller.get_idle_time() >= EMPTY_COMMIT_INTERVAL => {
                    controller.plan_empty_commit()
                }
                (plan, _) => plan,
            }
        };
        match plan {
            Plan::Send(selection) => {
                let route = Route { destination, is_large: selection.is_large };
                let batch =
                    queue.take_batch(route, selection.sequences, log.ownership.confirmations.begin_request(), now);
                let permit = store.uploads().start_commit(batch.get_priority(), batch.byte_count as u64);
                let slot = lanes.take_slot(batch.list_large_sequences());
                Ok((PlannedCommit { batch, slot, mode_number: log.choose_commit_mode(&lanes) }, permit))
            }
            Plan::WaitUntil(time) if records.len() >= POLLING_MIN_RECORDS => {
                Err(Pause::Sleep(time.min(now + POLLING_INTERVAL)))
            }
            Plan::WaitUntil(time) => Err(Pause::WaitForWork(Some(time))),
            Plan::Idle if queue.has_waiters(destination) => Err(Pause::WaitForWindow(None)),
            Plan::Idle => Err(Pause::WaitForWork(None)),
        }
    }

    async fn commit_batch(
        self: Arc<Self>,
        writer: Arc<LogWriter>,
        log: Arc<Log>,
        (mut commit, permit): (PlannedCommit, UploadPermit),
        first_sent_at: Duration,
    ) {
        let (started_at, is_large) = (Instant::now(), commit.batch.route.is_large);
        // Rule `ValidateMainWrite`: the slot's seal may have been deleted, so the PUT alone proves no ownership.
        let write =
            async { self.write_slot(&writer, &log, &mut commit, permit).await && log.confirm_ownership().await };
        let is_durable = tokio::select! {
            biased;
            is_durable = write => is_durable,
            never = log.renew_lease_of_slow_commit() => never,
        };
        if !is_durable {
            return;
        }
        commit.mode_number.inspect(|number| log.record_degraded_commit(*number, first_sent_at));
        log.acknowledge_batch(commit.batch, first_sent_at, |queue, durable_count| {
            let pending_count = queue.get_pending_count();
            self.controller.lock().record_completion(durable_count, pending_count, started_at, Instant::now());
        });
        if !is_large {
            writer.window.record_commit(started_at.elapsed());
        }
        self.dispatch_records();
    }

    /// Returns false if the log is sealed, or the slot is skipped. The controller then sends its records again.
    async fn write_slot(
        &self,
        writer: &LogWriter,
        log: &Log,
        PlannedCommit { batch, slot, mode_number }: &mut PlannedCommit,
        _permit: UploadPermit,
    ) -> bool {
        writer.counters.commit_count.fetch_add(1, Relaxed);
        writer.counters.commit_record_count.fetch_add(batch.entries.len() as u64, Relaxed);
        let (entries, records) = (std::mem::take(&mut batch.entries), std::mem::take(&mut batch.records));
        let ends = self.lanes.lock().iter_ends().collect();
        let group_ends = log.fast_tier.as_ref().map(|tier| tier.list_group_ends()).unwrap_or_default();
        let mode = CommitMode { is_degraded: mode_number.is_some(), skipped_slot_count: slot.skipped_count };
        let header = CommitHeader::Records { entries, ends, store_index: None, group_ends, mode };
        let put = batch.get_priority().scope(writer.slots.create_commit(log.id, slot.id, header, records));
        match slot.is_skipped.run_until_cancelled(log.sealed.run_until_cancelled(put)).await {
            Some(Some(true)) => self.lanes.lock().complete_slot(slot.id, batch.sequence_end),
            Some(_) => {
                log.mark_sealed();
                false
            }
            None => false,
        }
    }
}
