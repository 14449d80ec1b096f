//! The graceful stop: it suspends every disk, and leaves its write journal without changes for the next process.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use wakedisk_api::ErrorKind;

use crate::cluster::host_directory::DEAD_HOST_RETENTION;
use crate::error::{HostError, HostResult};
use crate::export::exports::Exports;
use crate::export::{Export, Phase};

/// Guests wait for a restart, and the markers of earlier logs only affect the list of hosts.
const SUPERSEDE_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval of the checks of [`expire_blocking_requests`].
const REQUEST_EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// Makes every completed write durable, suspends every disk and retires the host.
pub async fn shut_down(exports: &Arc<Exports>) -> anyhow::Result<()> {
    let has_no_successor = !exports.get_mode().is_handing_over;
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
    let (disk, attachment_id) = (export.disk(), export.disk().attachment_id());
    export.suspend().await;
    let info = match exports.engine.suspend_disk(disk.name()).await {
        Ok(info) => info,
        Err(error) => {
            export.close().await;
            exports.report_export_totals(&export);
            exports.remove_attachment(attachment_id).await;
            // A wake has taken such a disk with every completed write, which leaves nothing to resume.
            return if disk.is_released_to_wake() { Ok(()) } else { Err(error.into()) };
        }
    };
    tracing::info!(disk = %info.name, generation = info.generation, "disk is suspended");
    let result = exports.sockets.preserve_journal(attachment_id, export.get_description(), info.generation).await;
    if result.is_err() {
        // This keeps the files of an attachment that still has its journal.
        drop(exports.sockets.release_attachment(attachment_id).await);
    }
    result.map_err(|error| HostError::new(ErrorKind::Internal, format!("cannot keep the write journal: {error:#}")))
}
