//! The exports of one host, and the operations that open and close them.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{Attachment, ErrorKind, IoTotals, Limits, Protocol, WakeRequest};
use wakedisk_engine::{
    AttachmentId, ContentVersion, Creation, Disk, DiskInfo, DiskName, Engine, EngineError, ForkSpecification, LogId,
    RequestScope, WakeMode, check_tenant,
};
use wakedisk_journal::{Budget, MAX_METADATA_SIZE};
use wakedisk_store::Environment;

use crate::cluster::cordon::Cordon;
use crate::config::DaemonConfig;
use crate::error::{HostError, HostResult};
use crate::export::limiter::merge_limits;
use crate::export::metered_device::MeteredDevice;
use crate::export::rate_quotas::RateQuotas;
use crate::export::{Export, Phase};
use crate::metrics::Metrics;
use crate::sockets::{DetachedSocket, ExportDescription, SocketOptions, Sockets};

/// A check of the socket directory that takes longer than this has failed.
const SOCKET_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FINAL_TOTALS_COUNT: usize = 8192;

/// Owns every [`Export`]. An export changes its phase only inside [`Self::run_exclusively`], or when its disk is lost.
pub struct Exports {
    pub config: Arc<DaemonConfig>,
    pub engine: Arc<Engine>,
    pub sockets: Arc<dyn Sockets>,
    pub cordon: Arc<Cordon>,
    pub rate_quotas: RateQuotas,
    /// The log of the process that hands, or has handed, all its disks to this one.
    pub predecessor_log_id: Mutex<Option<LogId>>,
    /// The attachments of that process, until the transfer has ended.
    pub incoming_attachments: Mutex<BTreeSet<AttachmentId>>,
    /// The attachments whose journals this process has listed, and has neither resumed nor refused yet.
    pub pending_resumptions: Mutex<BTreeSet<AttachmentId>>,
    pub journal_budget: Arc<Budget>,
    /// One for each disk that is being resumed or adopted.
    pub open_permits: Arc<tokio::sync::Semaphore>,
    pub environment: Arc<dyn Environment>,
    /// Makes every API request time out. A stop cancels it if it has no export left, and still waits for a disk's lock.
    pub are_requests_expired: CancellationToken,
    drain_changed: tokio::sync::Notify,
    pub metrics: Arc<Metrics>,
    /// Those of the attachments that this host has recently put to sleep.
    final_totals: Cache<AttachmentId, IoTotals>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    exports: BTreeMap<DiskName, Arc<Export>>,
    /// Has an entry only while an operation on that disk runs or waits.
    disk_locks: BTreeMap<DiskName, Arc<tokio::sync::Mutex<()>>>,
    /// Wakes that were admitted and have no export yet.
    pending_wake_count: usize,
    is_shutting_down: bool,
    /// Why the latest check of `sockets` failed.
    socket_error: Option<String>,
}

impl State {
    fn get_awake_count(&self) -> usize {
        self.exports.len() + self.pending_wake_count
    }
}

/// Answers a sleep with `expected_version` for a disk that this host does not hold. Such a sleep changes nothing, so it
/// succeeds only if the attachment has ended.
fn check_conditional_sleep(
    info: DiskInfo,
    attachment_id: Option<AttachmentId>,
    expected_version: Option<ContentVersion>,
) -> HostResult<DiskInfo> {
    let name = info.name.clone();
    if let Some(holder) = info.holder {
        return Err(HostError::HeldElsewhere { name, holder });
    }
    let interrupted_id = info.details.interrupted_holder.as_ref().map(|last| last.attachment_id);
    let last_id = interrupted_id.or(info.details.last_holder.as_ref().map(|last| last.attachment_id));
    let (kind, cause) = if attachment_id.zip(last_id).is_some_and(|(id, last_id)| id != last_id) {
        // The version would be taken for that of the attachment.
        return Ok(DiskInfo { content_version: None, ..info });
    } else if interrupted_id.is_some() {
        (ErrorKind::UnflushedWrites, "may lack writes that its guest had not flushed")
    } else if info.suspended_by.is_some() {
        (ErrorKind::Conflict, "is suspended")
    } else if info.content_version != expected_version {
        (ErrorKind::ContentChanged, "is asleep, and has been written or restored since")
    } else if attachment_id.is_some_and(|id| Some(id) != info.details.slept_attachment_id) {
        // `last_holder` outlasts a discard, an eviction and a restore.
        return Ok(DiskInfo { content_version: None, ..info });
    } else {
        return Ok(info);
    };
    Err(HostError::new(kind, format!("disk {name} does not satisfy `if_content_version`: it {cause}")))
}

/// Why an export is opened.
pub enum ExportSource {
    Wake,
    Resumption,
    Adoption(Box<DetachedSocket>),
}

/// Runs a closure when dropped.
struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Exports {
    pub fn new(
        config: Arc<DaemonConfig>,
        engine: Arc<Engine>,
        sockets: Arc<dyn Sockets>,
        environment: Arc<dyn Environment>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            open_permits: Arc::new(tokio::sync::Semaphore::new(sockets.get_max_concurrent_opens())),
            journal_budget: Budget::new(config.journal_size),
            pending_resumptions: Mutex::default(),
            config,
            engine,
            sockets,
            environment,
            metrics,
            drain_changed: tokio::sync::Notify::new(),
            are_requests_expired: CancellationToken::new(),
            cordon: Arc::default(),
            rate_quotas: RateQuotas::default(),
            final_totals: Cache::new(MAX_FINAL_TOTALS_COUNT),
            predecessor_log_id: Mutex::default(),
            incoming_attachments: Mutex::default(),
            state: Mutex::default(),
        })
    }

    /// Checks that a new export would work, and keeps the result for [`Self::get_socket_error`].
    pub async fn check_sockets(&self) -> HostResult<()> {
        let error = match tokio::time::timeout(SOCKET_CHECK_TIMEOUT, self.sockets.check_usable()).await {
            Ok(result) => result.err().map(|error| format!("{error:#}")),
            Err(_) => Some(format!("--socket-dir did not respond within {SOCKET_CHECK_TIMEOUT:?}")),
        };
        if std::mem::replace(&mut self.state.lock().socket_error, error.clone()) != error {
            match &error {
                Some(error) => tracing::error!(error, "refusing wakes"),
                None => tracing::info!("accepting wakes again"),
            }
        }
        error.map_or(Ok(()), |message| Err(HostError::new(ErrorKind::HostUnavailable, message)))
    }

    /// Runs `operation` when no other operation on the disk `name` runs. Once started, it finishes even if this
    /// future is dropped, so a timeout or a disconnected client cannot leave a disk open without its export.
    pub async fn run_exclusively<T, F>(
        self: &Arc<Self>,
        name: &DiskName,
        operation: impl FnOnce(Arc<Self>, DiskName) -> F,
    ) -> HostResult<T>
    where
        T: Send + 'static,
        F: Future<Output = HostResult<T>> + Send + 'static,
    {
        let (this, entry_name) = (self.clone(), name.clone());
        let entry_guard = DropGuard(move || {
            let locks = &mut this.state.lock().disk_locks;
            if locks.get(&entry_name).is_some_and(|lock| Arc::strong_count(lock) == 1) {
                locks.remove(&entry_name);
            }
        });
        let lock = self.state.lock().disk_locks.entry(name.clone()).or_default().clone();
        let lock_guard = lock.lock_owned().await;
        let (engine, operation) = (self.engine.clone(), operation(self.clone(), name.clone()));
        let task = self.environment.run_detached(RequestScope::propagate_to(async move {
            let _guards = (lock_guard, entry_guard);
            engine.check_request_scope()?;
            operation.await
        }));
        task.await
    }

    /// Omits a disk of another tenant than that of the request.
    pub fn get_export(&self, name: &DiskName) -> Option<Arc<Export>> {
        let export = self.state.lock().exports.get(name).cloned();
        export.filter(|export| check_tenant(name, export.disk().tenant().map(|tenant| &tenant.name)).is_ok())
    }

    /// Returns the requests of the last attachment of the sleeping disk `info`, if this host has recently ended it.
    pub fn find_final_totals(&self, info: &DiskInfo) -> Option<IoTotals> {
        self.final_totals.get(&info.details.last_holder.as_ref().filter(|_| info.holder.is_none())?.attachment_id)
    }

    pub fn list_exports(&self) -> Vec<Arc<Export>> {
        self.state.lock().exports.values().cloned().collect()
    }

    pub fn list_attachments(&self) -> BTreeSet<AttachmentId> {
        self.state.lock().exports.values().map(|export| export.disk().attachment_id()).collect()
    }

    /// Includes the wakes that were admitted and have no export yet.
    pub fn get_awake_count(&self) -> usize {
        self.state.lock().get_awake_count()
    }

    /// Returns why the latest [`Self::check_sockets`] failed.
    pub fn get_socket_error(&self) -> Option<String> {
        self.state.lock().socket_error.clone()
    }

    /// Wakes the disk `name` on this host, whatever `request.on` says.
    pub async fn wake_disk(self: &Arc<Self>, name: &DiskName, request: &WakeRequest) -> HostResult<Attachment> {
        let WakeRequest { force, limits, .. } = *request;
        let expected_version = request.if_content_version.as_deref().map(str::parse).transpose()?;
        let request = request.clone();
        let mode = if force { WakeMode::Force } else { WakeMode::Normal };
        self.run_exclusively(name, async move |this, name| {
            let start = Instant::now();
            let is_repeated = this.get_export(&name).is_some();
            let mut _admission = this.admit_wake(&name, is_repeated)?;
            let options = this.resolve_options(&request).await.map_err(|error| this.refuse_options(&error))?;
            if this.get_export(&name).is_none() {
                this.check_sockets().await?;
            }
            let disk = if is_repeated && let Some(disk) = this.engine.repeat_wake(&name, expected_version).await? {
                disk
            } else {
                if is_repeated {
                    _admission = this.admit_wake(&name, false)?;
                }
                this.engine.wake_disk_if(&name, mode, expected_version).await?
            };
            let export = match this.get_export(&name) {
                Some(export) if Arc::ptr_eq(export.disk(), &disk) && export.get_phase() == Phase::Serving => {
                    let restoration = export.restore_socket().await;
                    restoration.map_err(|error| {
                        HostError::new(ErrorKind::Conflict, format!("disk {name} is awake without a socket: {error:#}"))
                    })?;
                    this.engine.check_request_scope()?;
                    export.apply_repeated_wake(options, limits)?;
                    export
                }
                _ => {
                    let limits = merge_limits(limits, this.config.default_limits);
                    let export = this.open_export(disk, options, limits, ExportSource::Wake).await?;
                    this.metrics.wake_duration.observe(start.elapsed().as_secs_f64());
                    export
                }
            };
            Ok(export.describe_attachment(&this.config.engine))
        })
        .await
    }

    /// Creates a fork, and serves it as `request` says if its creation has opened it. Creates nothing if this host would
    /// refuse the wake.
    pub async fn fork_and_wake_disk(
        self: &Arc<Self>,
        fork: ForkSpecification,
        request: &WakeRequest,
    ) -> HostResult<(Creation, Option<Attachment>)> {
        let request = request.clone();
        self.run_exclusively(&fork.name.clone(), async move |this, name| {
            let options = this.resolve_options(&request).await.map_err(|error| this.refuse_options(&error))?;
            if this.get_export(&name).is_some() {
                return Ok((this.engine.fork_disk(fork).await?, None));
            }
            let _admission = this.admit_wake(&name, false)?;
            this.check_sockets().await?;
            let (creation, disk) = this.engine.fork_and_wake_disk(fork).await?;
            let Some(disk) = disk else { return Ok((creation, None)) };
            let limits = merge_limits(request.limits, this.config.default_limits);
            let export = this.open_export(disk, options, limits, ExportSource::Wake).await?;
            Ok((creation, Some(export.describe_attachment(&this.config.engine))))
        })
        .await
    }

    fn refuse_options(&self, error: &anyhow::Error) -> HostError {
        HostError::invalid_argument(format!("host {}: {error:#}", self.config.engine.host_name))
    }

    async fn resolve_options(&self, request: &WakeRequest) -> anyhow::Result<SocketOptions> {
        let WakeRequest { protocol, write_cache, mappable, user, .. } = request.clone();
        let is_file = protocol == Protocol::File;
        anyhow::ensure!(is_file || !write_cache, "`write_cache` is only for protocol file; {protocol} always has one");
        anyhow::ensure!(is_file || !mappable, "`mappable` is only for protocol file, not for {protocol}");
        self.sockets.check_protocol(protocol).await?;
        let user_id = OptionFuture::from(user.map(|user| self.sockets.resolve_user(user))).await.transpose()?;
        let is_write_through = is_file && !write_cache && !mappable;
        Ok(SocketOptions { protocol, user_id, is_write_through, is_mappable: mappable })
    }

    /// Counts a wake of `name` as pending until the result is dropped, or refuses it. One that `is_repeated` adds no disk.
    fn admit_wake(&self, name: &DiskName, is_repeated: bool) -> HostResult<impl Sized + use<'_>> {
        let mut state = self.state.lock();
        let added_count = usize::from(!is_repeated);
        let other_count = state.get_awake_count() - usize::from(state.exports.contains_key(name));
        let max_count = self.config.max_awake_disks;
        let refusal = if state.is_shutting_down {
            "is shutting down".to_owned()
        } else if self.engine.is_draining() {
            "is draining; `wakedisk drain --undo` makes it accept wakes".to_owned()
        } else if added_count > 0 && self.cordon.is_set() {
            "is cordoned; `wakedisk uncordon` makes it accept wakes".to_owned()
        } else if added_count > 0 && other_count >= max_count {
            format!("has reached its --max-awake-disks of {max_count}")
        } else {
            state.pending_wake_count += added_count;
            return Ok(DropGuard(move || self.state.lock().pending_wake_count -= added_count));
        };
        Err(HostError::new(ErrorKind::HostUnavailable, format!("host {} {refusal}", self.config.engine.host_name)))
    }

    /// Serves `disk`, or releases it if that fails. The caller runs exclusively.
    pub async fn open_export(
        self: &Arc<Self>,
        disk: Arc<Disk>,
        options: SocketOptions,
        limits: Limits,
        source: ExportSource,
    ) -> HostResult<Arc<Export>> {
        let device = MeteredDevice::new(disk.clone(), limits, &self.metrics);
        if !matches!(source, ExportSource::Wake) {
            device.skip_flush_check();
            device.add_earlier_totals(None);
        }
        self.rate_quotas.attach_device(&device);
        let predecessor = if let ExportSource::Adoption(socket) = source { Some(*socket) } else { None };
        let name = disk.name().clone();
        let description = ExportDescription {
            disk: name.to_string(),
            options,
            limits,
            store: self.config.store_name.clone(),
            io_totals: None,
        };
        let bind_export = async {
            match self.prepare_journal(&disk, &description).await {
                // The guest is connected already, and loses only its protection against a crash.
                Err(error) if predecessor.is_some() => {
                    tracing::warn!(disk = %name, error = format!("{error:#}"), "the adopted disk has no write journal");
                }
                result => result?,
            }
            Export::bind(&*self.sockets, device, description, predecessor).await
        };
        let export = match bind_export.await {
            Ok(export) => Arc::new(export),
            Err(error) => {
                let result = self.engine.sleep_disk(&name).await;
                self.remove_attachment(disk.attachment_id()).await;
                result?;
                return Err(HostError::new(
                    ErrorKind::HostUnavailable,
                    format!("cannot export disk {name}: {error:#}"),
                ));
            }
        };
        tracing::info!(disk = %name, epoch = export.disk().get_status().epoch, protocol = %options.protocol, "disk is awake");
        self.state.lock().exports.insert(name, export.clone());
        // A reload of the quotas may have missed this export.
        self.rate_quotas.attach_device(&export.device);
        self.environment.spawn(self.clone().remove_export_when_closed(export.clone()));
        Ok(export)
    }

    async fn prepare_journal(&self, disk: &Disk, description: &ExportDescription) -> anyhow::Result<()> {
        let metadata = description.encode();
        anyhow::ensure!(metadata.len() <= MAX_METADATA_SIZE, "the URL of the store is too long for a write journal");
        if disk.has_journal() {
            disk.set_journal_metadata(metadata);
        } else {
            let storage = self.sockets.create_journal(disk.attachment_id(), self.journal_budget.get_max_journal_size());
            disk.start_journal(storage.await?, self.journal_budget.clone(), metadata);
        }
        Ok(())
    }

    /// A journal that remains after a failure matches no head, and the next process removes it.
    pub async fn remove_journal(&self, attachment_id: AttachmentId) {
        if let Err(error) = self.sockets.remove_journal(attachment_id).await {
            tracing::warn!(%attachment_id, error = format!("{error:#}"), "cannot remove a write journal");
        }
    }

    /// Removes the files of those of `ids` that a hand-over has lost, so that the requests of a file's guest fail.
    pub async fn release_unserved_attachments(&self, ids: &BTreeSet<AttachmentId>) {
        for &id in ids.difference(&self.list_attachments()) {
            if let Err(error) = self.sockets.release_attachment(id).await {
                tracing::warn!(attachment_id = %id, error = format!("{error:#}"), "cannot remove a lost export");
            }
        }
    }

    /// Removes the journal and every other file of an attachment that has ended.
    pub async fn remove_attachment(&self, attachment_id: AttachmentId) {
        self.remove_journal(attachment_id).await;
        if let Err(error) = self.sockets.release_attachment(attachment_id).await {
            tracing::warn!(%attachment_id, error = format!("{error:#}"), "cannot remove the files of an attachment");
        }
    }

    async fn remove_export_when_closed(self: Arc<Self>, export: Arc<Export>) {
        let reason = tokio::select! {
            biased;
            reason = export.disk().wait_until_closed() => reason,
            never = export.device.report_missing_flushes() => match never {},
            never = export.announce_remote_resizes() => match never {},
            never = self.sleep_when_revoked(&export) => match never {},
        };
        let is_current = self.remove_export(&export);
        if export.mark_lost() {
            if !export.disk().is_released_to_wake() {
                tracing::error!(disk = %export.disk().name(), reason, "export failed permanently");
                self.metrics.lost_exports.inc();
            }
            tokio::join!(biased; export.close_after_loss(), self.remove_journal(export.disk().attachment_id()));
        } else if is_current && export.get_phase() == Phase::Closing {
            // In the other phases, the guest continues with another process.
            self.remove_attachment(export.disk().attachment_id()).await;
        }
    }

    /// Sleeps the disk with every completed write once its tenant is disabled, which lets this host drop the keys.
    async fn sleep_when_revoked(self: &Arc<Self>, export: &Export) -> Infallible {
        let (disk, cause) = (export.disk(), export.disk().keys().wait_until_revoked().await);
        tracing::warn!(disk = %disk.name(), cause, "putting the disk to sleep");
        if let Err(error) = Box::pin(self.sleep_disk(disk.name(), Some(disk.attachment_id()), true, None)).await {
            tracing::warn!(disk = %disk.name(), error = %error.into_api_error(), "cannot put the disk to sleep");
        }
        std::future::pending().await
    }

    /// Returns false if `export` has been removed or replaced already.
    pub fn remove_export(&self, export: &Arc<Export>) -> bool {
        let (exports, name) = (&mut self.state.lock().exports, export.disk().name());
        exports.get(name).is_some_and(|current| Arc::ptr_eq(current, export)) && exports.remove(name).is_some()
    }

    /// Grows the disk `name`, and tells its guest if it is awake on this host.
    pub async fn resize_disk(self: &Arc<Self>, name: &DiskName, size: u64) -> HostResult<DiskInfo> {
        let resize = self.run_exclusively(name, async move |this, name| {
            let info = this.engine.resize_disk(&name, size).await?;
            if let Some(export) = this.get_export(&name) {
                export.announce_size();
            }
            Ok(info)
        });
        resize.await
    }

    /// With `attachment_id`, leaves any other attachment of the disk awake. Fails if the holder was taken over or the file
    /// is open, unless `may_discard_unflushed`. With `expected_version`, affects only an export of this host that has this content.
    pub async fn sleep_disk(
        self: &Arc<Self>,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        may_discard_unflushed: bool,
        expected_version: Option<ContentVersion>,
    ) -> HostResult<DiskInfo> {
        self.run_exclusively(name, async move |this, name| match this.get_export(&name) {
            Some(export) if attachment_id.is_none_or(|id| id == export.disk().attachment_id()) => {
                let info = this.sleep_export(&export, may_discard_unflushed, expected_version).await?;
                if attachment_id.is_none() {
                    export.disk().check_sleep_repeatable()?;
                }
                if !export.disk().is_fenced() {
                    Ok(info)
                } else if expected_version.is_some() {
                    check_conditional_sleep(this.engine.get_disk_info(&name).await?, attachment_id, expected_version)
                } else {
                    this.finish_fenced_sleep(&name, attachment_id, may_discard_unflushed).await
                }
            }
            Some(_) if this.engine.get_unpurged_disk(&name).await.is_some() => {
                Ok(this.engine.get_disk_info(&name).await?)
            }
            _ if expected_version.is_some() => {
                check_conditional_sleep(this.engine.get_disk_info(&name).await?, attachment_id, expected_version)
            }
            _ => Ok(this.engine.end_attachment(&name, attachment_id, may_discard_unflushed).await?),
        })
        .await
    }

    /// Like [`Self::sleep_disk`] with `expected_version`, but the guest continues unless a forced wake follows.
    pub async fn release_disk_provisionally(
        self: &Arc<Self>,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        expected_version: ContentVersion,
    ) -> HostResult<DiskInfo> {
        let release = self.run_exclusively(name, async move |this, name| {
            let export = this.get_export(&name);
            let export = export.filter(|export| attachment_id.is_none_or(|id| id == export.disk().attachment_id()));
            let Some(export) = export else { return Ok(None) };
            let device = export.device.clone();
            let finish_requests = async move { device.finish_delayed_requests().await };
            match this.engine.release_disk_provisionally(export.disk(), expected_version, finish_requests).await {
                Err(_) if export.disk().is_fenced() => Ok(None),
                result => Ok(Some(result?)),
            }
        });
        match release.await? {
            Some(info) => Ok(info),
            None => self.sleep_disk(name, attachment_id, false, Some(expected_version)).await,
        }
    }

    /// Resolves `name` again after a sleep found its disk lost: by now it may belong to another attachment or disk.
    /// With `attachment_id`, leaves that one awake if it has a holder.
    async fn finish_fenced_sleep(
        &self,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        may_discard_unflushed: bool,
    ) -> HostResult<DiskInfo> {
        loop {
            match self.engine.end_attachment(name, attachment_id, may_discard_unflushed).await {
                Err(EngineError::HeldElsewhere { .. }) if attachment_id.is_some() => {}
                result => return Ok(result?),
            }
            let info = self.engine.get_disk_info(name).await?;
            if info.holder.is_some() {
                return Ok(info);
            }
        }
    }

    /// Closes `export` and puts its disk to sleep. The guest continues if the disk lacks `expected_version`, or if its
    /// file is open and not `may_discard_unflushed`. The caller runs exclusively.
    pub async fn sleep_export(
        &self,
        export: &Arc<Export>,
        may_discard_unflushed: bool,
        expected_version: Option<ContentVersion>,
    ) -> HostResult<DiskInfo> {
        let _barrier = if may_discard_unflushed { None } else { export.refuse_opens().await? };
        let info = match expected_version {
            Some(version) => {
                let (device, closing_export) = (export.device.clone(), export.clone());
                let finish_requests = async move { device.finish_delayed_requests().await };
                let drain_export = async move { closing_export.close().await };
                self.engine.sleep_disk_conditionally(export.disk(), version, finish_requests, drain_export).await?
            }
            None => {
                // The wait for the barrier can outlast the request, whose caller then expects the guest to continue.
                self.engine.check_request_scope()?;
                export.close().await;
                self.engine.sleep_disk(export.disk().name()).await?
            }
        };
        self.remove_export(export);
        self.remove_attachment(export.disk().attachment_id()).await;
        let (attachment, totals) = (export.disk().attachment_id(), export.device.get_totals());
        self.final_totals.insert(attachment, totals);
        let IoTotals { read_count, read_bytes, write_count, written_bytes, flush_count, is_partial } = totals;
        tracing::info!(
            disk = %info.name, generation = info.generation, %attachment,
            read_count, read_bytes, write_count, written_bytes, flush_count, is_partial,
            "disk is asleep"
        );
        Ok(info)
    }

    pub fn set_draining(&self, is_draining: bool) {
        // The lock orders this with `admit_wake`.
        let state = self.state.lock();
        self.engine.set_draining(is_draining || state.is_shutting_down);
        self.drain_changed.notify_waiters();
        tracing::info!(is_draining, "drain state changed");
    }

    pub async fn wait_until_not_draining(&self) {
        loop {
            let drain_changed = self.drain_changed.notified();
            if !self.engine.is_draining() {
                return;
            }
            drain_changed.await;
        }
    }

    /// Refuses wakes from now on.
    pub fn begin_shutdown(&self) {
        let mut state = self.state.lock();
        state.is_shutting_down = true;
        self.engine.set_draining(true);
    }

    /// Runs `operation` concurrently on every export, including those of wakes that have already been admitted.
    pub async fn run_on_exports<T, F>(
        self: &Arc<Self>,
        operation: impl Fn(Arc<Self>, Arc<Export>) -> F + Clone + Send + 'static,
    ) -> Vec<(DiskName, HostResult<T>)>
    where
        T: Send + 'static,
        F: Future<Output = HostResult<T>> + Send + 'static,
    {
        let names: BTreeSet<DiskName> = {
            let state = self.state.lock();
            state.exports.keys().chain(state.disk_locks.keys()).cloned().collect()
        };
        let results = join_all(names.iter().map(|name| {
            let operation = operation.clone();
            self.run_exclusively(name, async move |this, name| match this.get_export(&name) {
                Some(export) => operation(this, export).await.map(Some),
                None => Ok(None),
            })
        }))
        .await;
        names.into_iter().zip(results).filter_map(|(name, result)| Some((name, result.transpose()?))).collect()
    }
}
