//! This host's commit log: one PUT makes the waiting flushes of all its disks durable.

mod checkpoint_tables;
mod committer;
mod confirmations;
mod continuity;
mod degraded;
mod destination;
mod durability;
mod heartbeat;
mod holders;
mod lanes;
mod main_bucket;
mod ownership;
mod queue;
mod servers;
mod truncation;
mod zonal;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{AttachmentId, DiskId, DiskKey, Head, Holder, LogDescriptor, LogId, RecordId};
use wakedisk_store::{Class, Environment, Store, UploadScheduler};

use self::destination::{Admission, FastTier, LogDestination};
pub(crate) use self::durability::DurabilityTracker;
use self::main_bucket::MainBucket;
use self::ownership::Ownership;
use self::queue::{Destination, LogQueue, Route};
pub use self::servers::LogServerInfo;
use self::servers::ServerLog;
pub(crate) use self::servers::{ServerPool, SpaceLimit};
pub(crate) use self::truncation::LogCleaner;
use self::zonal::state::ZonalLog;
use crate::bucket::{DescriptorStore, FormatGate, LogStore, SlotStore, StoredDescriptor};
use crate::config::EngineConfig;
use crate::error::Result;
use crate::metrics::Counters;
use crate::pacing::commit::LARGE_RECORD_BYTES;
use crate::pacing::window::PrefetchWindow;
use crate::protocol::descriptor::{HostStatus, open_log};
use crate::util::supervisor::Supervisor;
use crate::util::token_bucket::TokenBucket;

/// New records wait while the log holds this many times its size target.
const MAX_LOG_SIZE_FACTOR: u64 = 4;
/// The most bytes that can be saved for records that could go to a pack instead.
const MAX_LARGE_RECORD_BURST: f64 = (96 << 20) as f64;

pub(crate) struct Log {
    pub id: LogId,
    config: Arc<EngineConfig>,
    environment: Arc<dyn Environment>,
    counters: Arc<Counters>,
    descriptors: Arc<DescriptorStore>,
    slots: Arc<SlotStore>,
    uploads: Arc<UploadScheduler>,
    /// Locked before any other field.
    queue: Mutex<LogQueue>,
    main: Arc<MainBucket>,
    fast_tier: Option<Arc<dyn FastTier>>,
    /// Fills at the rate of commit objects that have their target size.
    large_record_budget: Mutex<TokenBucket>,
    /// Asks for a heartbeat before its interval ends.
    needs_heartbeat: Notify,
    /// The newest version of the descriptor that this host is known to have written.
    published: watch::Sender<LogDescriptor>,
    tables: checkpoint_tables::CheckpointTables,
    /// Learns of each swap of a head before `tables` and `queue` do.
    holders: Mutex<holders::Holders>,
    ownership: Ownership,
    sealed: CancellationToken,
    sealed_descriptor: OnceCell<Result<StoredDescriptor>>,
}

impl Log {
    pub fn get_holder(&self) -> Holder {
        let config = &self.config;
        Holder { log_id: self.id, host_name: config.host_name.clone(), api_url: config.api_url.clone(), number: 0 }
    }

    /// Returns a holder with a new number, for one swap that begins an epoch.
    pub fn allocate_holder(&self) -> Holder {
        Holder { number: self.holders.lock().allocate_number(), ..self.get_holder() }
    }

    /// The swap for which `holder` was allocated has conflicted with `current`, which may have followed that swap.
    pub fn record_swap_conflict(&self, holder: &Holder, current: &Head) {
        if current.holder.as_ref() != Some(holder) {
            self.holders.lock().discard_number(holder.number);
        }
    }

    /// Accepts the records that follow the generation of `head`, which names this log.
    pub fn add_disk(&self, disk_key: DiskKey, head: &Head, durability: Arc<DurabilityTracker>) {
        let id = RecordId { disk_id: head.id, epoch: head.epoch, generation: head.generation };
        self.holders.lock().add_disk(head);
        self.queue.lock().add_disk(disk_key, id, durability);
    }

    pub fn remove_disk(&self, disk_id: DiskId, epoch: u64) {
        // A disk that is closed while its head may still name the log marks the log as sealed first.
        if !self.is_sealed() {
            self.holders.lock().record_release(disk_id, epoch);
        }
        self.tables.remove_entry(disk_id, epoch);
        self.queue.lock().remove_disk(disk_id, epoch);
    }

    pub fn begin_checkpoint(&self, disk_id: DiskId, epoch: u64) {
        self.queue.lock().begin_checkpoint(disk_id, epoch);
    }

    pub fn record_checkpoint(&self, id: RecordId) {
        self.holders.lock().record_checkpoint(id);
        self.tables.remove_entry(id.disk_id, id.epoch);
        self.queue.lock().record_checkpoint(id);
    }

    /// Queues a record. The disk's [`DurabilityTracker`] learns when it is durable; on a sealed log it never does.
    pub fn append_record(&self, id: RecordId, bytes: Bytes) {
        self.counters.record_count.fetch_add(1, Relaxed);
        self.counters.record_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let (byte_count, now) = (bytes.len(), Instant::now());
        let choose_route = |disk_bytes| self.choose_route(byte_count, disk_bytes);
        let route = self.queue.lock().append_record(id, bytes, now, choose_route);
        match (route.map(|route| route.destination), &self.fast_tier) {
            (Some(Destination::FastTier), Some(fast_tier)) => fast_tier.dispatch_records(),
            (Some(_), _) => self.main.dispatch_records(),
            (None, _) => {}
        }
    }

    /// `disk_bytes` are the recent bytes of the record's disk.
    fn choose_route(&self, byte_count: usize, disk_bytes: f64) -> Route {
        let route = Route { destination: Destination::MainBucket, is_large: byte_count > LARGE_RECORD_BYTES };
        match self.fast_tier.as_ref().map(|tier| tier.admit_record(self, byte_count, route.is_large, disk_bytes)) {
            None => route,
            Some(Admission::Admitted) => Route { destination: Destination::FastTier, ..route },
            Some(Admission::Spilled) => Route { is_large: true, ..route },
            Some(Admission::Unavailable) => {
                self.record_fallback(1);
                route
            }
        }
    }

    fn record_fallback(&self, record_count: usize) {
        let Counters { fallback_record_count, server_fallback_record_count, .. } = &*self.counters;
        let counter =
            if self.config.log_servers.is_empty() { fallback_record_count } else { server_fallback_record_count };
        counter.fetch_add(record_count as u64, Relaxed);
        self.main.dispatch_records();
    }

    fn iter_destinations(&self) -> impl Iterator<Item = Arc<dyn LogDestination>> {
        [self.main.clone() as _].into_iter().chain(self.fast_tier.clone().map(|tier| tier as _))
    }

    fn dispatch_records(&self) {
        self.iter_destinations().for_each(|destination| destination.dispatch_records());
    }

    /// Returns whether `byte_count` bytes may go into a record, although a checkpoint uploads them again.
    pub fn try_admit_large_record(&self, byte_count: u64) -> bool {
        let mut large_record_budget = self.large_record_budget.lock();
        !self.uploads.is_link_full()
            && large_record_budget.get_token_count() >= MAX_LARGE_RECORD_BURST / 2.0
            && large_record_budget.try_take(byte_count as f64).is_ok()
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.queue.lock().get_retained_bytes()
    }

    pub fn get_server_space(&self) -> u64 {
        self.fast_tier.as_ref().map_or(0, |tier| tier.get_server_space())
    }

    pub fn has_uncheckpointed_records(&self) -> bool {
        self.queue.lock().has_uncheckpointed_records()
    }

    /// Returns the records that are not durable yet, and the requests that the PUT budget has saved.
    pub fn get_backlog(&self) -> (usize, f64) {
        let pending_count = self.queue.lock().get_pending_count();
        (pending_count, self.main.controller.lock().get_saved_requests())
    }

    /// Returns the indices of the log stores that work, or of the log servers that get new records.
    pub fn list_working_members(&self) -> Vec<usize> {
        self.fast_tier.as_ref().map(|tier| tier.list_working_members()).unwrap_or_default()
    }

    pub fn count_server_groups(&self) -> usize {
        self.published.borrow().server_groups.len()
    }

    /// If checkpoints should release a retired group of the fast tier now, returns when the host stopped using it.
    pub fn get_retirement_time(&self) -> Option<Instant> {
        self.fast_tier.as_ref()?.get_retirement_time()
    }

    pub fn is_link_full(&self) -> bool {
        self.uploads.is_link_full()
    }

    /// Waits until the descriptor has a group of the fast tier, if `is_expected`, or else until it has none.
    pub async fn wait_for_groups(&self, is_expected: bool) {
        let mut published = self.published.subscribe();
        let is_reached = |descriptor: &LogDescriptor| {
            (descriptor.lane_groups.is_empty() && descriptor.server_groups.is_empty()) != is_expected
        };
        self.sealed.run_until_cancelled(published.wait_for(is_reached)).await;
    }

    /// Returns once the log can be recovered from the main bucket alone.
    pub async fn close_fast_tier(&self) {
        if let Some(fast_tier) = &self.fast_tier {
            fast_tier.close();
            self.needs_heartbeat.notify_one();
            self.wait_for_groups(false).await;
        }
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed.is_cancelled()
    }

    pub async fn wait_until_sealed(&self) {
        self.sealed.cancelled().await;
    }

    /// Returns whether a forced wake sealed this log to end `attachment_id`.
    pub async fn is_evicted(&self, attachment_id: AttachmentId) -> Result<bool> {
        let read = || self.descriptors.read_descriptor(Class::Recovery, self.id);
        let stored = self.sealed_descriptor.get_or_init(read).await.as_ref().map_err(Clone::clone)?;
        Ok(stored.descriptor.is_evicted(attachment_id))
    }

    /// Stops using the log and its lease permanently.
    pub fn mark_sealed(&self) {
        self.ownership.revoke_lease();
        self.sealed.cancel();
        self.queue.lock().abandon_waiters();
    }
}

/// The logs that this process has opened. All but the newest are sealed.
#[derive(Default)]
pub(crate) struct OwnLogs {
    newest: watch::Sender<Option<Arc<Log>>>,
    ids: Mutex<BTreeSet<LogId>>,
    is_draining: AtomicBool,
    is_retiring: AtomicBool,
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

    /// Keeps another log from being opened when the newest is sealed.
    pub fn begin_retirement(&self) {
        self.is_retiring.store(true, Relaxed);
    }

    pub fn set_draining(&self, is_draining: bool) {
        self.is_draining.store(is_draining, Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }
}

/// Opens this host's logs, and sends their commits and heartbeats.
pub(crate) struct LogWriter {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub supervisor: Arc<Supervisor>,
    pub counters: Arc<Counters>,
    pub store: Arc<Store>,
    pub window: Arc<PrefetchWindow>,
    pub descriptors: Arc<DescriptorStore>,
    pub gate: Arc<FormatGate>,
    pub slots: Arc<SlotStore>,
    /// Those of `config.log_stores`.
    pub log_stores: Vec<Arc<LogStore>>,
    pub server_pool: Arc<ServerPool>,
    pub cleaner: Arc<LogCleaner>,
    pub logs: Arc<OwnLogs>,
    /// Supplies the count that heartbeats publish.
    pub count_awake_disks: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl LogWriter {
    fn create_fast_tier(&self, log: &Weak<Log>) -> Option<Arc<dyn FastTier>> {
        if !self.config.log_servers.is_empty() {
            return Some(ServerLog::new(log.clone(), self.server_pool.clone()));
        }
        (!self.log_stores.is_empty()).then(|| Arc::new(ZonalLog::new(self.config.log_store_put_budget)) as _)
    }

    fn get_host_status(&self) -> HostStatus {
        HostStatus {
            awake_disk_count: (self.count_awake_disks)(),
            is_draining: self.logs.is_draining(),
            features: self.gate.get_features(),
        }
    }
}

/// Runs until the log is sealed. Parsing a listing must not delay commits, so each committer has a task of its own.
async fn serve_log(writer: &Arc<LogWriter>, log: &Arc<Log>, stored: StoredDescriptor) {
    log.iter_destinations().for_each(|destination| destination.start_tasks(writer, log));
    let (task_writer, task_log) = (writer.clone(), log.clone());
    writer.spawn_log_task("descriptor reads", log, async move {
        ownership::run_descriptor_reads(&task_writer, &task_log).await;
    });
    tokio::select! {
        biased;
        () = log.wait_until_sealed() => {}
        () = heartbeat::run_heartbeats(writer, log, stored) => {}
    }
}

/// Keeps this host supplied with an active log: whenever one is sealed, opens another.
pub(crate) async fn run_logs(writer: Arc<LogWriter>) {
    let config = &writer.config;
    let large_record_rate = config.put_budget as f64 * config.commit_size_target as f64;
    while !writer.logs.is_retiring.load(Relaxed) {
        let descriptor = open_log(config, writer.environment.generate_random(), writer.get_host_status());
        let first_sent_at = writer.environment.get_boot_time();
        let stored = writer.descriptors.create_descriptor(descriptor).await;
        let log = Arc::new_cyclic(|this| Log {
            id: stored.log_id,
            config: config.clone(),
            environment: writer.environment.clone(),
            counters: writer.counters.clone(),
            descriptors: writer.descriptors.clone(),
            slots: writer.slots.clone(),
            uploads: writer.store.uploads().clone(),
            main: Arc::new(MainBucket::new(config)),
            fast_tier: writer.create_fast_tier(this),
            large_record_budget: Mutex::new(TokenBucket::new(large_record_rate, MAX_LARGE_RECORD_BURST)),
            published: watch::Sender::new(stored.descriptor.clone()),
            queue: Mutex::new(LogQueue::new(config.log_size_target * MAX_LOG_SIZE_FACTOR)),
            needs_heartbeat: Notify::new(),
            tables: Default::default(),
            holders: Mutex::default(),
            ownership: Ownership::new(),
            sealed: CancellationToken::new(),
            sealed_descriptor: OnceCell::new(),
        });
        log.record_heartbeat(first_sent_at);
        writer.logs.ids.lock().insert(log.id);
        writer.logs.newest.send_replace(Some(log.clone()));
        serve_log(&writer, &log, stored).await;
        log.mark_sealed();
        if !writer.logs.is_retiring.load(Relaxed) {
            tracing::warn!(log = %log.id, "this host's log was sealed; opening another");
            writer.counters.sealed_log_count.fetch_add(1, Relaxed);
        }
    }
    // The engine stops this task once it has recovered the last log.
    std::future::pending().await
}
