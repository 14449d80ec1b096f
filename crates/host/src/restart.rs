//! Graceful restart: a terminating daemon leaves one record per disk, from which its successor serves the same socket.
//!
//! A record states that every write that the guest saw complete is durable. It is therefore written only after a
//! successful suspension, and removed before the guest can write again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{BoxFuture, join_all};
use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_engine::{AttachmentId, DiskName, WakeMode};

use crate::error::{HostError, HostResult};
use crate::export::{Export, Phase};
use crate::exports::{ExportSource, Exports};
use crate::host_directory::DEAD_HOST_RETENTION;
use crate::resume_record::ResumeRecord;

/// Guests wait for a restart, and the markers of earlier logs only affect the list of hosts.
const SUPERSEDE_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval of the checks of [`expire_blocking_requests`].
const REQUEST_EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
const DRAIN_REFUSAL: &str = "the host is draining or shutting down";

/// Makes every completed write durable, suspends every disk and retires the host.
pub async fn shut_down(exports: &Arc<Exports>) -> anyhow::Result<()> {
    // A process that has handed its disks over is draining, and its successor's log is active.
    let has_no_successor = !exports.engine.is_draining();
    exports.begin_shutdown();
    let mut skipped_exports = exports.list_exports();
    let mut failure_count = 0;
    let results = tokio::select! {
        biased;
        results = exports.run_on_exports(suspend_export) => results,
        never = expire_blocking_requests(exports) => match never {},
    };
    for (name, result) in results {
        skipped_exports.retain(|export| *export.disk().name() != name);
        if let Err(error) = result {
            tracing::error!(disk = %name, error = %error.into_api_error(), "cannot suspend the disk");
            failure_count += 1;
        }
    }
    let supersede_logs = exports.engine.supersede_earlier_logs(DEAD_HOST_RETENTION, has_no_successor);
    tokio::join!(biased; exports.engine.shut_down(), tokio::time::timeout(SUPERSEDE_TIMEOUT, supersede_logs)).0?;
    // The engine's shutdown has waited for the end of any outage, so that does not count against the timeout.
    let cordon_result = exports.cordon.flush_with_timeout(&exports.engine).await;
    // These were lost while their suspension waited for another operation.
    skipped_exports.retain(|export| export.get_phase() == Phase::Lost && !export.disk().is_released_to_wake());
    failure_count += skipped_exports.len();
    anyhow::ensure!(failure_count == 0, "{failure_count} disks were not suspended and will not be resumed");
    cordon_result
}

/// Makes API requests time out while no export is left, because the suspended guests wait for this process to exit. An
/// operation that still reads then releases its disk's lock. One that has begun a swap, and any resumption, continues.
async fn expire_blocking_requests(exports: &Exports) -> Infallible {
    loop {
        tokio::time::sleep(REQUEST_EXPIRY_INTERVAL).await;
        if exports.list_exports().is_empty() {
            exports.are_requests_expired.cancel();
        }
    }
}

async fn suspend_export(exports: Arc<Exports>, export: Arc<Export>) -> HostResult<()> {
    let result = suspend_and_record(&exports, &export).await;
    if result.is_err() {
        export.close().await;
    }
    // A wake has taken such a disk with every completed write, which leaves nothing to resume.
    if export.disk().is_released_to_wake() { Ok(()) } else { result }
}

async fn suspend_and_record(exports: &Exports, export: &Export) -> HostResult<()> {
    let disk = export.disk();
    export.suspend().await;
    let info = exports.engine.suspend_disk(disk.name()).await?;
    tracing::info!(disk = %info.name, generation = info.generation, "disk is suspended");
    let record = ResumeRecord {
        disk: disk.name().to_string(),
        options: export.options,
        limits: export.device.limiter.get_limits(),
        store: exports.config.store_name.clone(),
        generation: info.generation,
    };
    let result = export.save_record(serde_json::to_string(&record).expect("records always serialize")).await;
    result.map_err(|error| HostError::new(ErrorKind::Internal, format!("cannot save the resume record: {error:#}")))
}

/// Serves again the disks that the previous process suspended, unless they have been woken or changed since.
pub async fn resume_exports(exports: Arc<Exports>) -> anyhow::Result<()> {
    let records = exports.sockets.list_records().await?;
    join_all(records.into_iter().map(|attachment_id| resume_or_defer(exports.clone(), attachment_id))).await;
    Ok(())
}

/// Repeats a resumption that a drain refused once that drain is undone.
fn resume_or_defer(exports: Arc<Exports>, attachment_id: AttachmentId) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        let Err(error) = resume_export(&exports, attachment_id).await else { return };
        tracing::warn!(%attachment_id, error = format!("{error:#}"), "disk was not resumed");
        if error.downcast_ref::<ApiError>().is_some_and(|error| error.message == DRAIN_REFUSAL) {
            exports.environment.clone().spawn(async move {
                exports.wait_until_not_draining().await;
                resume_or_defer(exports, attachment_id).await;
            });
        }
    })
}

pub async fn resume_export(exports: &Arc<Exports>, attachment_id: AttachmentId) -> anyhow::Result<()> {
    let record: ResumeRecord = serde_json::from_str(&exports.sockets.read_record(attachment_id).await?)?;
    let (store, expected) = (&exports.config.store_name, &record.store);
    if expected != store {
        anyhow::bail!("disk {} is in {expected}, not in {store}: restart with that store to resume it", record.disk);
    }
    let name: DiskName = record.disk.parse().map_err(|error| anyhow::anyhow!("{error}"))?;
    let resumption = exports.run_exclusively(&name, async move |exports, name| {
        // The disk's lock is held meanwhile, so that no wake or sleep precedes the resumption.
        let _permit = exports.open_permits.acquire().await;
        // A drain or shutdown that has begun would miss this disk. The record stays for the next process.
        if exports.engine.is_draining() {
            return Err(HostError::new(ErrorKind::HostUnavailable, DRAIN_REFUSAL));
        }
        // If the process is killed from here on, its successor finds no record and the guest is refused.
        let claim = exports.sockets.claim_record(attachment_id).await;
        claim.map_err(|error| HostError::new(ErrorKind::Conflict, format!("cannot claim its record: {error:#}")))?;
        let generation = exports.engine.get_disk_info(&name).await?.generation;
        if exports.get_export(&name).is_some() || record.generation != generation {
            return Err(HostError::new(ErrorKind::Conflict, "it was opened or changed since the record was written"));
        }
        let disk = exports.engine.wake_disk(&name, WakeMode::Resume(attachment_id)).await?;
        exports.open_export(disk, record.options, record.limits, ExportSource::Resumption).await.map(drop)
    });
    let result = resumption.await;
    if result.is_err() {
        // The next process removes what remains.
        let _ = exports.sockets.release_record(attachment_id).await;
    }
    result.map_err(HostError::into_api_error).with_context(|| format!("disk {name}"))
}
