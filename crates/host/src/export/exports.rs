//! The exports of one host, and the operations that open and close them.

mod mode;
mod sleep;
mod totals;
mod waiting_guests;
mod wake;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ApiError, ErrorKind, IoTotals, Limits};
use wakedisk_engine::{AttachmentId, Disk, DiskId, DiskInfo, DiskName, Engine, LogId, RequestScope, check_tenant};
use wakedisk_journal::{Budget, MAX_METADATA_SIZE};
use wakedisk_store::Environment;

pub use self::waiting_guests::find_guest;
use crate::cluster::cordon::Cordon;
use crate::config::DaemonConfig;
use crate::error::{HostError, HostResult};
use crate::export::guest_memory::GuestMemoryBudget;
use crate::export::limiter::Debt;
use crate::export::metered_device::MeteredDevice;
use crate::export::rate_quotas::RateQuotas;
use crate::export::{Export, Phase, get_partial_totals};
use crate::metrics::Metrics;
use crate::sockets::{DetachedSocket, ExportDescription, ExportState, SocketOptions, Sockets};

/// A check of the socket directory that takes longer than this has failed.
const SOCKET_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FINAL_TOTALS_COUNT: usize = 8192;
const MAX_RATE_DEBT_COUNT: usize = 8192;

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
    /// Why the latest attempt for each of those was postponed.
    pub postponement_causes: Mutex<BTreeMap<AttachmentId, ApiError>>,
    pub journal_budget: Arc<Budget>,
    guest_memory: Arc<GuestMemoryBudget>,
    /// One for each disk that is being resumed or adopted.
    pub open_permits: Arc<tokio::sync::Semaphore>,
    pub environment: Arc<dyn Environment>,
    /// Makes every API request time out. A stop cancels it if it has no export left, and still waits for a disk's lock.
    pub are_requests_expired: CancellationToken,
    mode: tokio::sync::watch::Sender<mode::Mode>,
    pub metrics: Arc<Metrics>,
    /// Those of the attachments whose end this process has recently reported.
    final_totals: Cache<(String, AttachmentId), IoTotals>,
    /// What the last attachment of each disk on this host owes to its rate limits.
    rate_debts: Cache<DiskId, Debt>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    exports: BTreeMap<DiskName, Arc<Export>>,
    /// Has an entry only while an operation on that disk runs or waits.
    disk_locks: BTreeMap<DiskName, Arc<tokio::sync::Mutex<()>>>,
    /// Wakes that were admitted and have no export yet.
    pending_wake_count: usize,
    /// Why the latest check of `sockets` failed.
    socket_error: Option<String>,
}

impl State {
    fn get_awake_count(&self) -> usize {
        self.exports.len() + self.pending_wake_count
    }
}

/// Why an export is opened.
pub enum ExportSource {
    Wake(Limits),
    Resumption(ExportState),
    Adoption(ExportState, Box<DetachedSocket>),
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
            guest_memory: GuestMemoryBudget::new(&config),
            pending_resumptions: Mutex::default(),
            postponement_causes: Mutex::default(),
            config,
            engine,
            sockets,
            environment,
            metrics,
            mode: Default::default(),
            are_requests_expired: CancellationToken::new(),
            cordon: Arc::default(),
            rate_quotas: RateQuotas::default(),
            final_totals: Cache::new(MAX_FINAL_TOTALS_COUNT),
            rate_debts: Cache::new(MAX_RATE_DEBT_COUNT),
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

    /// Serves `disk`, or releases it if that fails: to a suspension if a guest waits, from which it can be resumed. The caller runs exclusively.
    pub async fn open_export(
        self: &Arc<Self>,
        disk: Arc<Disk>,
        options: SocketOptions,
        source: ExportSource,
    ) -> HostResult<Arc<Export>> {
        let (limits, earlier_state) = match source {
            ExportSource::Wake(limits) => (limits, None),
            ExportSource::Resumption(state) | ExportSource::Adoption(state, _) => (state.limits, Some(state)),
        };
        let mut device = MeteredDevice::new(disk.clone(), limits, &self.metrics);
        device.guest_memory = self.guest_memory.create_claim();
        earlier_state.into_iter().for_each(|state| device.restore_state(state));
        if let Some((_, debt)) = self.rate_debts.remove(&disk.id()) {
            device.limiter.inherit_debt(debt);
        }
        self.rate_quotas.attach_device(&device);
        let predecessor = if let ExportSource::Adoption(_, socket) = source { Some(*socket) } else { None };
        let name = disk.name().clone();
        let description = ExportDescription {
            disk: name.to_string(),
            options,
            state: ExportState { io_totals: get_partial_totals(&device), ..device.get_state() },
            store: self.config.store_name.clone(),
            tenant: disk.tenant().map(|tenant| tenant.name.to_string()),
        };
        let bind_export = async {
            match self.prepare_journal(&disk, &description).await {
                // The guest is connected already, and loses only its protection against a crash.
                Err(error) if predecessor.is_some() => {
                    tracing::warn!(disk = %name, error = format!("{error:#}"), "the adopted disk has no write journal");
                }
                result => result?,
            }
            Export::bind(&*self.sockets, device, description.clone(), predecessor).await
        };
        let export = match bind_export.await {
            Ok(export) => Arc::new(export),
            Err(error) => {
                if let Some(state) = earlier_state.filter(|_| disk.has_journal()) {
                    // The totals are still complete, since the guest has not been served.
                    let metadata = ExportDescription { state, ..description }.encode();
                    if metadata.len() <= MAX_METADATA_SIZE {
                        disk.set_journal_metadata(metadata);
                    }
                    self.engine.suspend_disk(&name).await?;
                } else {
                    let result = self.engine.sleep_disk(&name).await;
                    self.remove_attachment(disk.attachment_id()).await;
                    result?;
                }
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
            never = export.save_description() => match never {},
            never = export.announce_resizes() => match never {},
            never = self.sleep_when_revoked(&export) => match never {},
        };
        let is_current = self.remove_export(&export);
        if export.mark_lost() {
            self.report_export_totals(&export);
            if !export.disk().is_released_to_wake() {
                tracing::error!(disk = %export.disk().name(), reason, "export failed permanently");
                self.metrics.lost_exports.inc();
            }
            tokio::join!(biased; export.close_after_loss(), self.remove_journal(export.disk().attachment_id()));
        } else if is_current && export.get_phase() == Phase::Closing {
            // In the other phases, the guest continues with another process.
            self.report_export_totals(&export);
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
        let is_current = exports.get(name).is_some_and(|current| Arc::ptr_eq(current, export));
        if is_current && let Some(debt) = export.device.limiter.get_debt() {
            self.rate_debts.insert(export.disk().id(), debt);
        }
        is_current && exports.remove(name).is_some()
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
