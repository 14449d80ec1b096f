//! Serves again the disks whose write journals an earlier process has left, by a graceful stop or by a crash.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ErrorKind, IoTotals, Protocol};
use wakedisk_engine::{AttachmentId, DiskName, EngineError, TenantName};
use wakedisk_journal::WriteJournal;

use crate::error::{HostError, HostResult};
use crate::export::exports::{ExportSource, Exports};
use crate::sockets::ExportDescription;

/// A process that is exiting releases its journals a moment after its socket directory.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The result of [`resume_exports`] waits this long for the key store.
const KEY_STORE_WAIT: Duration = Duration::from_secs(1);

/// Why an attempt has failed.
enum Failure {
    /// No guest may ever continue, so the journal is removed.
    Refused(HostError),
    /// The journal stays, and a later attempt may succeed.
    Postponed(String),
    /// The same, until the key of the disk's tenant is available.
    MissingKey(String),
}

/// Lists the journals that this process is not using. The result returns once each has had one attempt, or waits for
/// the key store; those continue in the background.
pub async fn resume_exports(exports: Arc<Exports>) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let (mut ids, served_ids) = (exports.sockets.list_journals().await?, exports.list_attachments());
    ids.retain(|id| !served_ids.contains(id) && exports.pending_resumptions.lock().insert(*id));
    let start_resumption = |attachment_id| {
        let is_in_background = CancellationToken::new();
        exports.environment.spawn(resume_with_retries(exports.clone(), attachment_id, is_in_background.clone()));
        is_in_background.cancelled_owned()
    };
    let attempts = join_all(ids.into_iter().map(start_resumption));
    Ok(async { drop(attempts.await) })
}

async fn resume_with_retries(exports: Arc<Exports>, attachment_id: AttachmentId, is_in_background: CancellationToken) {
    let (_guard, mut delay, mut logged_cause) = (is_in_background.drop_guard_ref(), FIRST_RETRY_DELAY, None);
    while let Err(error) = run_attempt(&exports, attachment_id, is_in_background.clone()).await {
        let error = error.into_api_error();
        let is_postponed = matches!(error.kind, ErrorKind::Busy | ErrorKind::KeyUnavailable);
        if logged_cause.replace(error.message.clone()).as_ref() != Some(&error.message) {
            tracing::warn!(%attachment_id, error = error.message, will_retry = is_postponed, "disk was not resumed");
        }
        if !is_postponed {
            break;
        }
        exports.postponement_causes.lock().insert(attachment_id, error);
        if delay > FIRST_RETRY_DELAY * 8 || !exports.get_mode().allows_resumption() {
            is_in_background.cancel();
        }
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(MAX_RETRY_DELAY);
        exports.wait_for_mode(|mode| mode.allows_resumption()).await;
        // A drain may have cancelled it.
        if !exports.pending_resumptions.lock().contains(&attachment_id) {
            break;
        }
    }
    exports.pending_resumptions.lock().remove(&attachment_id);
    exports.postponement_causes.lock().remove(&attachment_id);
}

/// Makes one attempt. It fails with `busy` or `key_unavailable` if a later one may succeed.
pub async fn resume_export(exports: &Arc<Exports>, attachment_id: AttachmentId) -> HostResult<()> {
    run_attempt(exports, attachment_id, CancellationToken::new()).await
}

async fn run_attempt(
    exports: &Arc<Exports>,
    attachment_id: AttachmentId,
    is_in_background: CancellationToken,
) -> HostResult<()> {
    match attempt_resumption(exports, attachment_id, is_in_background).await {
        Ok(()) => Ok(()),
        Err(Failure::Postponed(cause)) => Err(HostError::new(ErrorKind::Busy, cause)),
        Err(Failure::MissingKey(cause)) => Err(HostError::new(ErrorKind::KeyUnavailable, cause)),
        Err(Failure::Refused(error)) => {
            end_waiting_attachment(exports, attachment_id).await;
            exports.metrics.refused_resumptions.inc();
            Err(error)
        }
    }
}

/// Returns the disk whose guest could continue from the journal of `attachment_id`, if there is one in this store, and its protocol.
pub async fn find_journal_disk(
    exports: &Exports,
    attachment_id: AttachmentId,
) -> HostResult<Option<(DiskName, Protocol)>> {
    let journal = open_journal(exports, attachment_id).await?.ok();
    let description = journal.and_then(|journal| serde_json::from_slice::<ExportDescription>(journal.metadata()).ok());
    match description {
        Some(ExportDescription { disk, store, .. }) if store != exports.config.store_name => {
            // The journal stays for another process.
            exports.pending_resumptions.lock().remove(&attachment_id);
            tracing::warn!(%attachment_id, disk, store, "the write journal belongs to another store");
            Ok(None)
        }
        description => {
            Ok(description.and_then(|description| Some((description.disk.parse().ok()?, description.options.protocol))))
        }
    }
}

/// Removes the journal of `attachment_id`, if this process waits to resume it. The host is draining.
pub async fn cancel_resumption(exports: &Exports, attachment_id: AttachmentId) {
    if exports.pending_resumptions.lock().remove(&attachment_id) {
        end_waiting_attachment(exports, attachment_id).await;
    }
}

/// Reports the totals in the journal of `attachment_id`, which no process will resume, and removes it.
async fn end_waiting_attachment(exports: &Exports, attachment_id: AttachmentId) {
    if let Ok(Ok(journal)) = open_journal(exports, attachment_id).await
        && let Ok(ExportDescription { disk, state, .. }) = serde_json::from_slice(journal.metadata())
    {
        let unknown = IoTotals { is_partial: true, ..IoTotals::default() };
        exports.report_totals(&disk, attachment_id, state.io_totals.unwrap_or(unknown));
    }
    exports.remove_attachment(attachment_id).await;
}

fn check_mode(exports: &Exports) -> Result<(), Failure> {
    match exports.get_mode().allows_resumption() {
        true => Ok(()),
        false => Err(Failure::Postponed("a drain, a hand-over or a shutdown is running".to_owned())),
    }
}

fn postpone_resumption(error: HostError) -> Failure {
    Failure::Postponed(error.into_api_error().message)
}

fn refuse_journal(cause: impl ToString) -> Failure {
    Failure::Refused(HostError::new(ErrorKind::Conflict, cause.to_string()))
}

/// Locks and verifies a journal. The inner error says why no process can ever resume from it.
pub(super) async fn open_journal(
    exports: &Exports,
    attachment_id: AttachmentId,
) -> HostResult<Result<WriteJournal, String>> {
    let budget = exports.journal_budget.clone();
    let storage = exports.sockets.open_journal(attachment_id, budget.get_max_journal_size()).await;
    let storage = storage.map_err(|error| HostError::new(ErrorKind::Busy, format!("{error:#}")))?;
    let Some(storage) = storage else { return Ok(Err("its write journal is missing".to_owned())) };
    let open = exports.environment.run_blocking(move || WriteJournal::open(storage, budget, attachment_id));
    Ok(open.await.map_err(|error| error.to_string()))
}

/// Cancels `is_in_background` after `KEY_STORE_WAIT`. Gives up for an operation that needs the lock of every disk.
async fn wait_for_key_store(
    exports: &Exports,
    name: &DiskName,
    tenant: &TenantName,
    is_in_background: &CancellationToken,
) -> Result<(), Failure> {
    let mut read = std::pin::pin!(async {
        tokio::select! {
            biased;
            result = exports.engine.tenants.keys.preload_keys(tenant) => {
                result.map_err(|error| Failure::MissingKey(format!("disk {name}: {error}")))
            }
            () = exports.wait_for_mode(|mode| !mode.allows_resumption()) => {
                Err(Failure::Postponed(format!("disk {name}: the key store has not answered for tenant {tenant}")))
            }
        }
    });
    if let Ok(result) = tokio::time::timeout(KEY_STORE_WAIT, &mut read).await {
        return result;
    }
    is_in_background.cancel();
    read.await
}

async fn attempt_resumption(
    exports: &Arc<Exports>,
    attachment_id: AttachmentId,
    is_in_background: CancellationToken,
) -> Result<(), Failure> {
    check_mode(exports)?;
    if exports.list_exports().iter().any(|export| export.disk().attachment_id() == attachment_id) {
        return Ok(());
    }
    let journal = open_journal(exports, attachment_id).await.map_err(postpone_resumption)?.map_err(refuse_journal)?;
    let ExportDescription { disk, options, state, store, tenant } =
        serde_json::from_slice(journal.metadata()).map_err(refuse_journal)?;
    if store != exports.config.store_name {
        let own_store = &exports.config.store_name;
        let cause = format!("disk {disk} is in {store}, not in {own_store}: restart with that store to resume it");
        return Err(Failure::Postponed(cause));
    }
    let name: DiskName = disk.parse().map_err(refuse_journal)?;
    let tenant: Option<TenantName> = tenant.as_deref().map(str::parse).transpose().map_err(refuse_journal)?;
    // The disk's lock is held meanwhile, so that no wake or sleep precedes the resumption.
    let resumption = exports.run_exclusively(&name, async move |exports, name| {
        let resume = async {
            // This precedes the permit, for which the disks of other tenants wait.
            if let Some(tenant) = &tenant {
                wait_for_key_store(&exports, &name, tenant, &is_in_background).await?;
            }
            let _permit = exports.open_permits.acquire().await;
            check_mode(&exports)?;
            let disk = exports.engine.resume_disk(&name, journal).await.map_err(|error| {
                let cause = format!("disk {name}: {error}");
                match error {
                    EngineError::KeyUnavailable(_) => Failure::MissingKey(cause),
                    _ if error.is_final_refusal() => refuse_journal(cause),
                    _ => Failure::Postponed(cause),
                }
            })?;
            let export = exports.open_export(disk, options, ExportSource::Resumption(state)).await;
            export.map_err(postpone_resumption)?;
            exports.metrics.resumptions.inc();
            // A header that remains matches no head once the guest has written.
            drop(exports.sockets.remove_saved_header(attachment_id).await);
            Ok(())
        };
        Ok(resume.await)
    });
    resumption.await.map_err(postpone_resumption)?
}
