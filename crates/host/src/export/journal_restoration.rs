//! Creates the files of an export again after they were deleted, so that its guest still survives a crash.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use futures::future::join_all;

use crate::export::exports::Exports;
use crate::export::{Export, Phase};

/// Marks each export whose journal has no file, and tries once to restore it.
pub async fn restore_deleted_journals(exports: &Arc<Exports>) {
    // The journal of each of these existed before the listing.
    let mut served = exports.list_exports();
    let Ok(ids) = exports.sockets.list_journals().await.map(BTreeSet::from_iter) else { return };
    served.retain(|export| {
        let is_deleted = !ids.contains(&export.disk().attachment_id());
        export.is_journal_deleted.store(is_deleted, Relaxed);
        is_deleted && export.disk().has_journal()
    });
    let restore = async |export: Arc<Export>| {
        let name = export.disk().name().clone();
        let restoration = exports.run_exclusively(&name, async move |exports, name| {
            if let Err(error) = restore_files(&exports, &export).await {
                tracing::debug!(disk = %name, error = format!("{error:#}"), "cannot restore a deleted write journal");
            }
            Ok(())
        });
        drop(restoration.await);
    };
    join_all(served.into_iter().map(restore)).await;
}

/// The caller runs exclusively.
async fn restore_files(exports: &Exports, export: &Export) -> anyhow::Result<()> {
    let (disk, id) = (export.disk(), export.disk().attachment_id());
    if export.get_phase() != Phase::Serving {
        return Ok(());
    }
    // This comes first, since a journal that exists ends the attempts.
    export.restore_socket().await?;
    let storage = exports.sockets.create_journal(id, exports.journal_budget.get_max_journal_size()).await?;
    let moved_disk = disk.clone();
    let is_moved = exports.environment.run_blocking(move || moved_disk.move_journal(storage)).await;
    if !is_moved {
        exports.remove_journal(id).await;
    }
    ensure!(is_moved, "the tmpfs is full, or a write is running");
    export.is_journal_deleted.store(false, Relaxed);
    tracing::warn!(disk = %disk.name(), "the write journal was deleted, and has been recreated");
    Ok(())
}
