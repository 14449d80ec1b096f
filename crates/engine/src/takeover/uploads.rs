//! Packs of a takeover that are uploaded while the runs that name them are written.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{DiskId, PackBuilder};
use wakedisk_store::Requester;

use super::Recoverer;
use crate::packs::writer::PackWriter;
use crate::util::memory::Reservation;

/// Each token is cancelled when its pack is stored.
#[derive(Default)]
pub(super) struct PackUploads(Mutex<BTreeMap<DiskId, Vec<CancellationToken>>>);

impl PackUploads {
    /// Keeps `reservation` until the upload has finished.
    pub fn start_upload(
        &self,
        recoverer: &Recoverer,
        requester: Requester,
        builder: PackBuilder,
        reservation: Reservation,
    ) {
        let (packs, is_stored) = (recoverer.packs.clone(), CancellationToken::new());
        self.0.lock().entry(builder.id().disk_id).or_default().push(is_stored.clone());
        recoverer.supervisor.spawn_task("takeover upload", async move {
            PackWriter { packs: &packs, requester, is_cached: false }.upload_pack(builder).await;
            is_stored.cancel();
            drop(reservation);
        });
    }

    /// Rule `UploadBeforeSwap`.
    pub async fn wait_for_disk(&self, disk_id: DiskId) {
        let tokens = self.0.lock().get(&disk_id).cloned().unwrap_or_default();
        join_all(tokens.iter().map(CancellationToken::cancelled)).await;
    }
}
