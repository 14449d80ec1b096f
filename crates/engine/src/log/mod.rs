//! This host's commit log: one PUT makes the waiting flushes of all its disks durable.

mod committer;
mod descriptor;
mod heartbeat;
mod queue;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{AttachmentId, DiskId, DiskKey, Holder, LogDescriptor, LogId, LogState, RecordId};
use wakedisk_store::Class;

pub(crate) use self::descriptor::{DescriptorWrite, StoredDescriptor};
use self::queue::LogQueue;
use crate::context::Context;
use crate::disk::Progress;
use crate::token_bucket::TokenBucket;
use crate::{Engine, EngineConfig};

/// New records wait while the log holds this many times its size target.
const MAX_LOG_SIZE_FACTOR: u64 = 4;
/// The most upload bandwidth that small commit objects can save for large records, in bytes.
const MAX_SPARE_BYTES: f64 = (96 << 20) as f64;
/// Heartbeats that are further apart than this many intervals do not count as an unbroken run.
const MAX_HEARTBEAT_GAP: u32 = 4;

/// Times on the boot clock.
#[derive(Default)]
struct Heartbeats {
    lease_end: Duration,
    /// When the current unbroken run of heartbeats began, and when it ends unless there is another.
    run_start: Duration,
    run_end: Duration,
}

pub(crate) struct Log {
    pub id: LogId,
    context: Arc<Context>,
    queue: Mutex<LogQueue>,
    /// Bytes by which commit objects have stayed below their size target at the full request rate.
    spare_bytes: Mutex<TokenBucket>,
    has_work: Notify,
    heartbeats: Mutex<Heartbeats>,
    sealed: CancellationToken,
    evicted_attachment: OnceCell<Option<AttachmentId>>,
}

impl Log {
    pub fn get_holder(&self) -> Holder {
        let config = &self.context.config;
        Holder { log_id: self.id, host_name: config.host_name.clone(), api_url: config.api_url.clone() }
    }

    /// Accepts the records that follow `id`, the generation in the disk's head.
    pub fn add_disk(&self, disk_key: DiskKey, id: RecordId, progress: Arc<Progress>) {
        self.queue.lock().add_member(disk_key, id, progress);
    }

    pub fn remove_disk(&self, disk_id: DiskId, epoch: u64) {
        self.queue.lock().remove_member(disk_id, epoch);
    }

    pub fn record_checkpoint(&self, id: RecordId) {
        self.queue.lock().record_checkpoint(id);
    }

    /// Queues a record. The disk's [`Progress`] learns when it has landed; on a sealed log it never does.
    pub fn append_record(&self, id: RecordId, bytes: Bytes) {
        self.context.counters.record_count.fetch_add(1, Relaxed);
        self.context.counters.record_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.queue.lock().push_record(id, bytes, Instant::now());
        self.has_work.notify_one();
    }

    /// Charges the spare bandwidth for a large record, unless too little would remain to hedge it.
    pub fn try_admit_large_record(&self, byte_count: u64) -> bool {
        let mut spare_bytes = self.spare_bytes.lock();
        let is_admitted = spare_bytes.get_token_count() >= (MAX_SPARE_BYTES / 2.0).max(byte_count as f64);
        spare_bytes.take(if is_admitted { byte_count as f64 } else { 0.0 });
        is_admitted
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.queue.lock().retained_bytes()
    }

    /// Returns true if, at some moment since this call, no recoverer could have released any of the log's disks.
    /// Returns false if the log is sealed.
    pub async fn confirm_ownership(&self) -> bool {
        if self.is_sealed() {
            return false;
        }
        if self.context.environment.get_boot_time() < self.heartbeats.lock().lease_end {
            return true;
        }
        let (sender, receiver) = oneshot::channel();
        self.queue.lock().push_barrier(sender);
        self.has_work.notify_one();
        matches!(self.sealed.run_until_cancelled(receiver).await, Some(Ok(())))
    }

    fn record_heartbeat(&self, first_sent_at: Duration, config: &EngineConfig) {
        let now = self.context.environment.get_boot_time();
        let mut heartbeats = self.heartbeats.lock();
        if now > heartbeats.run_end {
            heartbeats.run_start = now;
        }
        heartbeats.run_end = now + config.heartbeat_interval * MAX_HEARTBEAT_GAP;
        heartbeats.lease_end = first_sent_at + config.lease_duration;
    }

    /// Returns the boot time since which this host's heartbeats have succeeded without a gap.
    pub fn get_healthy_since(&self) -> Option<Duration> {
        let heartbeats = self.heartbeats.lock();
        (self.context.environment.get_boot_time() <= heartbeats.run_end).then_some(heartbeats.run_start)
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed.is_cancelled()
    }

    pub async fn wait_until_sealed(&self) {
        self.sealed.cancelled().await;
    }

    /// Returns the attachment that a forced wake sealed this log to end, if any.
    pub async fn read_evicted_attachment(&self) -> Option<AttachmentId> {
        let read =
            async || self.context.read_descriptor(Class::Control, self.id).await.ok()?.descriptor.evicted_attachment;
        *self.evicted_attachment.get_or_init(read).await
    }

    /// Stops using the log and its lease permanently.
    pub fn mark_sealed(&self) {
        self.sealed.cancel();
        self.queue.lock().abandon_waiters();
    }
}

/// The logs that this process has opened. All but the newest are sealed.
#[derive(Default)]
pub(crate) struct OwnLogs {
    newest: watch::Sender<Option<Arc<Log>>>,
    ids: Mutex<BTreeSet<LogId>>,
}

impl OwnLogs {
    pub fn get_newest(&self) -> Option<Arc<Log>> {
        self.newest.borrow().clone()
    }

    /// Waits for a log that is not known to be sealed.
    pub async fn wait_for_active(&self) -> Arc<Log> {
        let mut receiver = self.newest.subscribe();
        loop {
            if let Some(log) = receiver.borrow_and_update().clone().filter(|log| !log.is_sealed()) {
                return log;
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }

    pub fn contains(&self, log_id: LogId) -> bool {
        self.ids.lock().contains(&log_id)
    }

    /// If `log_id` is one of this process's logs, revokes its lease and returns true.
    pub fn revoke_if_own(&self, log_id: LogId) -> bool {
        self.get_newest().filter(|log| log.id == log_id).inspect(|log| log.mark_sealed());
        self.contains(log_id)
    }

    /// Breaks the reference cycle between the newest log and the context.
    pub fn clear(&self) {
        self.newest.send_replace(None);
    }
}

/// Keeps this host supplied with an active log: whenever one is sealed, opens another.
pub(crate) async fn run_logs(engine: Arc<Engine>) {
    let (context, config) = (&engine.context, &engine.context.config);
    while !engine.is_retiring() {
        let descriptor = LogDescriptor {
            swap_count: 0,
            nonce: context.environment.generate_random(),
            state: LogState::Active,
            floors: vec![0; config.lane_count],
            lease_milliseconds: config.lease_duration.as_micros().div_ceil(1000) as u64,
            evicted_attachment: None,
            host_name: config.host_name.clone(),
            api_url: config.api_url.clone(),
            awake_disk_count: engine.get_open_disks().len() as u64,
            is_draining: engine.is_draining(),
        };
        let first_sent_at = context.environment.get_boot_time();
        let stored = context.create_descriptor(descriptor).await;
        let mut spare_bytes = TokenBucket::new(0.0, MAX_SPARE_BYTES);
        spare_bytes.take(MAX_SPARE_BYTES);
        let log = Arc::new(Log {
            id: stored.log_id,
            context: context.clone(),
            queue: Mutex::new(LogQueue::new(config.lane_count, config.log_size_target * MAX_LOG_SIZE_FACTOR)),
            spare_bytes: Mutex::new(spare_bytes),
            has_work: Notify::new(),
            heartbeats: Mutex::default(),
            sealed: CancellationToken::new(),
            evicted_attachment: OnceCell::new(),
        });
        log.record_heartbeat(first_sent_at, config);
        context.logs.ids.lock().insert(log.id);
        context.logs.newest.send_replace(Some(log.clone()));
        tokio::select! {
            biased;
            () = log.wait_until_sealed() => {}
            () = committer::run_committer(context, &log) => {}
            () = heartbeat::run_heartbeats(&engine, &log, stored) => {}
        }
        log.mark_sealed();
        if !engine.is_retiring() {
            tracing::warn!(log = %log.id, "this host's log was sealed; opening another");
            context.counters.sealed_log_count.fetch_add(1, Relaxed);
        }
    }
}
