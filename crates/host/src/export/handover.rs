//! Moves one export between the two processes of an upgrade.
//!
//! Its write journal stays in place, unlocked, until the successor opens it. If either process dies before that, the
//! export is resumed from the journal as after any crash.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use wakedisk_api::{ErrorKind, Protocol};
use wakedisk_engine::{Disk, DiskName, HandoverTarget, MovedHead, ReceivingLog};
use wakedisk_export::{SharedFd, wait_for_free_descriptors};
use wakedisk_journal::WriteJournal;

use crate::error::{HostError, HostResult};
use crate::export::expiring_device::ExpiringDevice;
use crate::export::exports::{ExportSource, Exports};
use crate::export::resumption::open_journal;
use crate::export::{Export, Phase};
use crate::sockets::{DetachedSocket, ExportState, SocketOptions};

/// The predecessor keeps a journal locked until it has finished allocating that journal's pages.
const JOURNAL_LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const JOURNAL_LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

/// It crosses releases, so a new field needs `#[serde(default)]`.
#[derive(Serialize, Deserialize)]
pub struct MovedDisk {
    pub head: MovedHead,
    pub options: SocketOptions,
    #[serde(flatten)]
    pub state: ExportState,
    pub socket: DetachedSocket,
    /// A memory file with what the predecessor would have cached for the disk since it shared the cache.
    pub cache_entries: Option<SharedFd>,
}

/// Does the part of a move that the guest need not pause for. Returns false if the export is no longer served.
pub async fn prepare_move(exports: &Exports, export: &Export) -> bool {
    export.disk().prepare_handover().await;
    exports.engine.wait_for_checkpoints(export.disk()).await;
    export.get_phase() == Phase::Serving && !export.disk().is_released_to_wake()
}

/// Pauses the guest, and makes `target` the holder. An error disconnects the guest. The caller runs exclusively.
pub async fn hand_over_export(
    exports: &Exports,
    export: &Arc<Export>,
    target: HandoverTarget,
) -> HostResult<MovedDisk> {
    let mut socket = export.detach().await;
    let mut swap = pin!(exports.engine.hand_over_disk(export.disk().name(), target));
    // A read of a mappable file has no deadline, and no request can move once it has been received.
    let deadline = exports.config.engine.request_deadline.filter(|_| !export.options.is_mappable);
    let early_head = tokio::select! {
        biased;
        head = &mut swap => Ok(head),
        Some(deadline) = OptionFuture::from(deadline.map(|deadline| sleep(deadline).map(move |()| deadline))) => Err(deadline),
    };
    let head = match early_head {
        Ok(head) => head,
        Err(deadline) => {
            let device = Arc::new(ExpiringDevice { device: export.device.clone(), deadline });
            wait_for_free_descriptors(&socket).await;
            let binding = exports.sockets.bind_socket(export.disk().clone(), device, export.options, Some(socket));
            let (head, binding) = futures::join!(swap, binding);
            match binding {
                Ok(expiring_socket) => socket = expiring_socket.detach().await,
                Err(error) => {
                    exports.remove_export(export);
                    return Err(HostError::new(
                        ErrorKind::Internal,
                        format!("cannot serve the paused guest: {error:#}"),
                    ));
                }
            }
            head
        }
    };
    exports.remove_export(export);
    Ok(MovedDisk {
        head: head?,
        options: export.options,
        state: export.device.get_state(),
        socket,
        cache_entries: None,
    })
}

/// Locks the journal of `head`. Returns `None` if it has none from which any process could resume the disk.
async fn open_moved_journal(exports: &Exports, head: &MovedHead) -> HostResult<Option<WriteJournal>> {
    let Some(attachment_id) = head.get_journal_id() else { return Ok(None) };
    let deadline = tokio::time::Instant::now() + JOURNAL_LOCK_TIMEOUT;
    let journal = loop {
        match open_journal(exports, attachment_id).await {
            Err(_) if tokio::time::Instant::now() < deadline => tokio::time::sleep(JOURNAL_LOCK_RETRY_DELAY).await,
            result => break result?.ok(),
        }
    };
    journal.iter().try_for_each(|journal| head.check_journal(journal))?;
    Ok(journal)
}

/// Serves `moved`, which was handed to `log`. `prepare_guest` runs once its disk is open, and before the guest continues.
pub async fn adopt_export<F: Future<Output = DetachedSocket> + Send>(
    exports: &Arc<Exports>,
    log: ReceivingLog,
    moved: MovedDisk,
    prepare_guest: impl FnOnce(Arc<Disk>, DetachedSocket) -> F + Send + 'static,
) -> HostResult<()> {
    let MovedDisk { head, options, state, socket, .. } = moved;
    let name: DiskName = head.name.parse().map_err(|error| HostError::invalid_argument(format!("{error}")))?;
    let adoption = exports.run_exclusively(&name, async move |exports, name| {
        let journal = open_moved_journal(&exports, &head).await?;
        let disk = exports.engine.adopt_disk(&name, log, head).await?;
        // Its wake was still running at the last check. The page cache may have completed writes that the disk lacks.
        if options.protocol == Protocol::BlockDevice {
            disk.abandon_attachment().await;
            return Err(HostError::invalid_argument("protocol block-device has been removed"));
        }
        journal.into_iter().for_each(|journal| disk.adopt_journal(journal));
        let socket = prepare_guest(disk.clone(), socket).await;
        exports.open_export(disk, options, ExportSource::Adoption(state, socket.into())).await.map(drop)
    });
    adoption.await
}
