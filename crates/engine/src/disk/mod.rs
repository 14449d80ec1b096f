//! A disk that is awake on this host.
//!
//! [`Disk`] serves guest I/O under one lock, which is never held across an `await`. Whatever involves the head is a
//! request to the disk's [`Checkpointer`].

mod checkpointer;
mod compaction;
mod compression;
mod flush;
mod head_edit;
mod history;
mod info;
mod journal;
mod layers;
mod pending_requests;
mod prefetch;
mod quiescence;
mod read;
mod registry;
mod replay;
mod requests;
mod state;
mod write;
mod writeback;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wakedisk_block::{BlockDevice, BlockError, Extent, GuestScope, MAX_PAYLOAD_SIZE, check_range};
use wakedisk_format::{
    AttachmentId, ContentId, DiskId, DiskKey, DiskName, DiskTenant, InheritedContent, PackId, PackPosition,
};
use wakedisk_store::{Class, Direction, Environment, Requester, Store};

use self::checkpointer::Checkpointer;
pub(crate) use self::checkpointer::CheckpointerServices;
pub(crate) use self::compaction::PendingRewrite;
pub(crate) use self::head_edit::HeadEdit;
pub use self::info::{DiskDetails, DiskInfo, ParentInfo};
use self::layers::Layers;
use self::pending_requests::PendingRequests;
pub(crate) use self::registry::OpenDisks;
pub(crate) use self::replay::Replay;
use self::state::{Access, CloseCause, Phase, State};
pub(crate) use self::writeback::{WritebackServices, run_writeback};
use crate::bucket::{ContentVersion, HeadStore, StoredHead, check_content_version};
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};
use crate::log::{DurabilityTracker, Log};
use crate::metrics::Counters;
use crate::packs::PackStore;
use crate::packs::manifest::Manifest;
use crate::prefetch::{Prefetcher, ReadTracker};
use crate::tenants::DiskKeys;
use crate::util::memory::{MemoryAccount, MemoryBudget};
use crate::util::precondition::DiskVersion;
use crate::util::supervisor::Supervisor;

const READ_KIND: &str = "read";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskStatus {
    pub epoch: u64,
    /// The newest generation that a flush has asked for.
    pub generation: u64,
    pub durable_generation: u64,
    pub checkpoint_generation: u64,
    /// Written data in memory.
    pub dirty_bytes: u64,
    /// The age of the oldest write that no flush has followed.
    pub unflushed_write_age: Option<std::time::Duration>,
    pub stall_reason: Option<String>,
    /// Why every request fails.
    pub failure: Option<String>,
}

/// The components that [`Disk`] uses.
pub(crate) struct DiskServices {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub supervisor: Arc<Supervisor>,
    pub counters: Arc<Counters>,
    pub memory: Arc<MemoryBudget>,
    pub store: Arc<Store>,
    pub heads: Arc<HeadStore>,
    pub packs: Arc<PackStore>,
    pub prefetcher: Arc<Prefetcher>,
}

pub struct Disk {
    this: Weak<Disk>,
    services: Arc<DiskServices>,
    key: DiskKey,
    id: DiskId,
    tenant: Option<DiskTenant>,
    keys: DiskKeys,
    attachment_id: AttachmentId,
    created_at: u64,
    opened_at: Instant,
    opened_content_id: ContentId,
    inherited_content: Option<InheritedContent>,
    /// From the newest head that this host knows.
    details: Mutex<DiskDetails>,
    wake_nonce: u64,
    /// Only [`Self::set_size`] changes it.
    size: AtomicU64,
    has_read_deadline: AtomicBool,
    state: Mutex<State>,
    memory: Arc<MemoryAccount>,
    durability: Arc<DurabilityTracker>,
    pending_requests: PendingRequests,
    /// The queue of the disk's checkpointer.
    requests: mpsc::UnboundedSender<checkpointer::Request>,
    generation_committed: Notify,
    /// Wakes the writes that wait for space in the journal.
    journal_progress: Notify,
    history_saved: Notify,
    resized: Notify,
    /// See [`Self::begin_chain_compaction`].
    chain_compaction: Arc<tokio::sync::Mutex<()>>,
    /// Signals the change to [`Phase::Closed`].
    closed: CancellationToken,
}

impl Disk {
    /// `stored` is the head that names `log` as the holder, and `manifest` is its manifest.
    pub(crate) fn open(
        services: Arc<DiskServices>,
        checkpointer_services: Arc<CheckpointerServices>,
        stored: StoredHead,
        keys: DiskKeys,
        manifest: Arc<Manifest>,
        log: Arc<Log>,
        replay: Option<Replay>,
    ) -> Arc<Self> {
        let head = &stored.head;
        let durability = Arc::new(DurabilityTracker::new(head.epoch, head.generation));
        log.add_disk(stored.key.clone(), head, durability.clone());
        let (requests, request_receiver) = mpsc::unbounded_channel();
        let disk = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            key: stored.key.clone(),
            id: head.id,
            tenant: head.tenant.clone(),
            keys,
            attachment_id: head.attachment_id,
            created_at: head.created_at,
            opened_at: Instant::now(),
            opened_content_id: head.get_own_content_id(),
            inherited_content: head.inherited_content,
            details: Mutex::new(head.into()),
            wake_nonce: head.wake_nonce,
            size: AtomicU64::new(head.size),
            has_read_deadline: AtomicBool::new(true),
            state: Mutex::new(State {
                phase: Phase::Open,
                access: Access::ReadWrite,
                is_quiesced: false,
                client_change_count: 0,
                layers: Layers::new(head.generation),
                manifest,
                log,
                uncheckpointed_since: None,
                checkpoint_generation: head.generation,
                next_pack: PackPosition::choose_first(head.epoch, head.nonce),
                is_checkpoint_queued: false,
                is_spill_queued: false,
                may_have_slept: false,
                mean_flush_bytes: 0,
                are_blocks_logged: true,
                watched_blocks: BTreeMap::new(),
                tracker: ReadTracker::new(services.prefetcher.limits),
            }),
            memory: replay.as_ref().map_or_else(|| MemoryAccount::new(services.memory.clone()), Replay::get_account),
            durability,
            pending_requests: PendingRequests::default(),
            requests,
            generation_committed: Notify::new(),
            journal_progress: Notify::new(),
            history_saved: Notify::new(),
            resized: Notify::new(),
            chain_compaction: Arc::default(),
            closed: CancellationToken::new(),
            services,
        });
        // A checkpoint before this would raise the watermark above the packs that the journal names.
        replay.into_iter().for_each(|replay| replay.apply_to(&disk, &stored.head));
        let checkpointer = Checkpointer::new(checkpointer_services, disk.clone(), stored);
        let task = disk.get_guest_scope().instrument(checkpointer.serve_requests(request_receiver));
        disk.services.supervisor.spawn_task("disk checkpointer", task);
        disk
    }

    pub fn name(&self) -> &DiskName {
        &self.key.name
    }

    pub fn id(&self) -> DiskId {
        self.id
    }

    pub fn tenant(&self) -> Option<&DiskTenant> {
        self.tenant.as_ref()
    }

    pub fn keys(&self) -> &DiskKeys {
        &self.keys
    }

    pub fn attachment_id(&self) -> AttachmentId {
        self.attachment_id
    }

    pub(crate) fn key(&self) -> &DiskKey {
        &self.key
    }

    pub(crate) fn get_info(&self) -> DiskInfo {
        let (state, details) = (self.state.lock(), self.details.lock().clone());
        let (incarnation, wake_nonce) = (self.key.incarnation, details.wake_nonce);
        DiskInfo {
            name: self.name().clone(),
            id: self.id.to_string(),
            version: DiskVersion { id: self.id, incarnation, wake_nonce, generation: state.checkpoint_generation },
            size: self.size(),
            epoch: state.epoch(),
            generation: state.checkpoint_generation,
            holder: Some(state.log.get_holder().into()),
            attachment_id: Some(self.attachment_id),
            suspended_by: None,
            content_version: None,
            created_at: self.created_at,
            details,
        }
    }

    /// Returns `None` while the disk has unflushed writes.
    pub fn get_content_version(&self) -> Option<ContentVersion> {
        self.compute_content_version(&self.state.lock().layers)
    }

    /// Fails unless the disk has `expected_version`. Otherwise refuses writes from now on, and the caller must sleep it.
    pub(crate) fn begin_conditional_sleep(&self, expected_version: ContentVersion) -> Result<()> {
        self.lock_state_with_version(expected_version)?.access = Access::ReadOnly;
        Ok(())
    }

    /// Returns once a provisional release has ended, if one is running.
    pub(crate) async fn wait_until_unpaused(&self) {
        if self.state.lock().access == Access::Paused {
            // The checkpointer serves no request until then.
            drop(self.get_head().await);
        }
    }

    /// Fails unless the disk is open and has `expected_version`.
    pub(crate) fn check_open_version(&self, expected_version: ContentVersion) -> Result<()> {
        self.lock_state_with_version(expected_version).map(drop)
    }

    fn lock_state_with_version(&self, expected_version: ContentVersion) -> Result<MutexGuard<'_, State>> {
        let state = self.lock_open_state()?;
        check_content_version(self.name(), Some(expected_version), self.compute_content_version(&state.layers))?;
        Ok(state)
    }

    /// Fails unless the disk has `expected_version`.
    pub fn check_content_version(&self, expected_version: ContentVersion) -> Result<()> {
        check_content_version(self.name(), Some(expected_version), self.get_content_version())
    }

    fn compute_content_version(&self, layers: &Layers) -> Option<ContentVersion> {
        let mut id = ContentId { size: self.size(), ..self.opened_content_id };
        if layers.generation != id.generation {
            id = ContentId { generation: layers.generation, content_nonce: self.wake_nonce, ..id };
        }
        (!layers.has_unflushed_changes()).then_some(ContentVersion(id.resolve(self.inherited_content)))
    }

    pub fn get_status(&self) -> DiskStatus {
        let state = self.state.lock();
        let durable_generation = self.durability.get_durable_generation();
        let (health, reader) = (self.services.store.health(), self.get_requester(Class::DemandRead));
        let stall_reason = match health.get_stall_cause() {
            _ if state.phase != Phase::Open => None,
            _ if state.access == Access::Paused => Some("the disk is released to a forced wake".to_owned()),
            _ if state.log.is_sealed() => Some("this host's log was sealed; the disk is being re-attached".to_owned()),
            Some(error) if !self.memory.has_capacity() => Some(format!("writes wait for memory: {error}")),
            None if !self.memory.has_capacity() => Some("writes wait for uploads to free memory".to_owned()),
            Some(error) if durable_generation < state.layers.generation => Some(format!("flushes wait: {error}")),
            Some(error) if !state.log.has_valid_leases() => Some(format!("reads wait: {error}")),
            Some(error) if state.is_quiesced => Some(format!("writes wait: {error}")),
            _ => health
                .find_failure(|failure| failure.requester == reader)
                .map(|failure| format!("reads wait: {failure}"))
                .or_else(|| self.describe_stalled_request(&state)),
        };
        DiskStatus {
            epoch: state.epoch(),
            generation: state.layers.generation,
            durable_generation,
            checkpoint_generation: state.checkpoint_generation,
            dirty_bytes: self.memory.get_used_bytes(),
            unflushed_write_age: state.layers.unflushed_since.map(|since| since.elapsed()),
            stall_reason,
            failure: state.phase.describe_failure(self.name()),
        }
    }

    /// Reports the waits that have no failing request of their own, as in a series of throttled or slow ones.
    fn describe_stalled_request(&self, state: &State) -> Option<String> {
        let (stall, store) = (self.pending_requests.describe_stall()?, &self.services.store);
        let is_throttled =
            [Direction::Read, Direction::Write].iter().any(|kind| store.get_throttle_factor(*kind) > 1.0);
        Some(match store.health().get_stall_cause() {
            Some(error) => format!("{stall}: {error}"),
            None if state.is_quiesced => {
                format!("{stall}: after a reconnection, writes wait for a PUT of the disk's head")
            }
            None if is_throttled => format!("{stall}, and the object store has throttled recent requests"),
            None => stall,
        })
    }

    /// Waits until the disk is asleep or lost to another host, and returns the reason.
    pub async fn wait_until_closed(&self) -> String {
        self.closed.cancelled().await;
        self.get_close_error().to_string()
    }

    /// Returns once the size has changed since the previous call returned. Only one task may wait.
    pub async fn wait_until_resized(&self) {
        self.resized.notified().await;
    }

    fn set_size(&self, size: u64) {
        if self.size.swap(size, Relaxed) != size {
            self.resized.notify_one();
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    /// Like [`DiskStatus::failure`], but `None` for a disk that is being released or has been.
    pub fn get_loss_reason(&self) -> Option<String> {
        match &self.state.lock().phase {
            Phase::Closing | Phase::Closed(CloseCause::Released) => None,
            phase => phase.describe_failure(self.name()),
        }
    }

    /// Returns whether the disk was closed because another host had opened or changed it.
    pub fn is_fenced(&self) -> bool {
        self.state.lock().phase == Phase::Closed(CloseCause::Fenced)
    }

    /// Returns whether the disk was fenced during a provisional release, so that the head has every completed write.
    pub fn is_released_to_wake(&self) -> bool {
        let state = self.state.lock();
        state.phase == Phase::Closed(CloseCause::Fenced) && state.access == Access::Paused
    }

    /// Fails if the swap of a sleep that found the disk fenced may have landed. A repetition of that sleep could end an
    /// attachment that only the sleep has allowed.
    pub fn check_sleep_repeatable(&self) -> Result<()> {
        match self.state.lock().may_have_slept {
            true => Err(EngineError::from_unknown_outcome(self.name())),
            false => Ok(()),
        }
    }

    /// Fails if the disk is closed while `future` is pending.
    async fn run_until_closed<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            reason = self.wait_until_closed() => Err(EngineError::Fenced(reason)),
        }
    }

    /// Returns why the checkpointer has ended. Only the engine's shutdown ends it while the disk is open.
    fn get_close_error(&self) -> EngineError {
        let failure = self.state.lock().phase.describe_failure(self.name());
        EngineError::Fenced(failure.unwrap_or_else(|| format!("the host of disk {} has shut down", self.name())))
    }

    fn to_arc(&self) -> Arc<Self> {
        self.this.upgrade().expect("a Disk is only ever inside its Arc")
    }

    pub(crate) fn get_requester(&self, class: Class) -> Requester {
        Requester { class, owner: self.id.into() }
    }

    pub(crate) fn allocate_pack(&self) -> PackId {
        self.get_pack_id(self.state.lock().allocate_pack())
    }

    fn get_pack_id(&self, position: PackPosition) -> PackId {
        PackId { disk_id: self.id, position }
    }

    fn lock_open_state(&self) -> Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        match state.phase.describe_failure(self.name()) {
            Some(reason) => Err(EngineError::Fenced(reason)),
            None => Ok(state),
        }
    }

    /// Exempts reads from `request_deadline`. A failed page fault kills its process.
    pub fn remove_read_deadline(&self) {
        self.has_read_deadline.store(false, Relaxed);
    }

    /// Every request of a guest that can wait passes through this. `kind` names it in a stall reason.
    async fn serve_request<T>(
        &self,
        kind: &'static str,
        request: impl Future<Output = Result<T, BlockError>>,
    ) -> Result<T, BlockError> {
        let _guard = self.pending_requests.add_request(kind);
        let request = self.get_guest_scope().instrument(request);
        let has_deadline = kind != READ_KIND || self.has_read_deadline.load(Relaxed);
        let Some(deadline) = self.services.config.request_deadline.filter(|_| has_deadline) else {
            return request.await;
        };
        let result = tokio::time::timeout(deadline, request).await;
        result.unwrap_or_else(|_| Err(BlockError::Io(format!("request exceeded the deadline of {deadline:?}"))))
    }

    /// Runs `read` once no other host can have written to the disk before this call.
    async fn serve_read<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T, BlockError> {
        self.serve_request(READ_KIND, async {
            self.confirm_ownership().await?;
            Ok(read.await?)
        })
        .await
    }

    fn check_payload(&self, offset: u64, length: usize) -> Result<(), BlockError> {
        if length > MAX_PAYLOAD_SIZE {
            return Err(BlockError::LimitExceeded(format!("payload of {length} bytes exceeds {MAX_PAYLOAD_SIZE}")));
        }
        check_range(offset, length as u64, self.size())
    }
}

#[async_trait]
impl BlockDevice for Disk {
    fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    fn record_new_client(&self) {
        self.start_unquiescing();
    }

    fn record_disconnection(&self) {
        self.start_quiescing();
    }

    fn set_crash_resumable(&self, is_resumable: bool) {
        self.state.lock().layers.journal.iter_mut().for_each(|journal| journal.set_resumable(is_resumable));
    }

    fn get_guest_scope(&self) -> GuestScope {
        GuestScope::new(self.attachment_id.into())
    }

    fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let _scope = self.get_guest_scope().enter();
        self.check_payload(offset, buffer.len()).is_ok()
            && self.try_read_blocks(offset, buffer).inspect(|blocks| self.record_read(blocks)).is_some()
    }

    fn try_write(&self, offset: u64, data: &[u8]) -> bool {
        let _scope = self.get_guest_scope().enter();
        self.check_payload(offset, data.len()).is_ok() && self.try_write_blocks(offset, data)
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.check_payload(offset, length)?;
        self.serve_read(self.read_bytes(offset, length)).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.check_payload(offset, data.len())?;
        self.serve_request("write", self.write_range(offset..offset + data.len() as u64, Some(&data))).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        check_range(offset, length, self.size())?;
        self.serve_request("write", self.write_range(offset..offset + length, None)).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.serve_request("flush", async { Ok(self.flush_writes().await?) }).await
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        check_range(offset, length, self.size())?;
        self.serve_read(self.list_extents(offset, length)).await
    }
}
