//! Packs of a takeover that are uploaded while the runs that name them are written.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{DiskId, PackBuilder};
use wakedisk_store::Requester;

use super::Recoverer;
use crate::packs::writer::PackWriter;
use crate::util::memory::Reservation;

/// The urgent disk may need memory that the others hold, so they wait for it no longer than this.
const MAX_YIELD_TIME: Duration = Duration::from_millis(300);

pub(super) struct PackUploads {
    /// Each token is cancelled when its pack is stored.
    tokens: Mutex<BTreeMap<DiskId, Vec<CancellationToken>>>,
    /// The disk that is released before the others, with a token that is cancelled once all its uploads have begun.
    urgent_disk: Option<(DiskId, CancellationToken)>,
}

impl PackUploads {
    pub fn new(urgent_disk_id: Option<DiskId>) -> Self {
        Self { tokens: Mutex::default(), urgent_disk: urgent_disk_id.map(|id| (id, CancellationToken::new())) }
    }

    /// Keeps the jobs and uploads of `disk_id` from queueing ahead of those of the urgent disk.
    pub async fn yield_to_urgent_disk(&self, disk_id: DiskId) {
        if let Some((_, is_uploading)) = self.urgent_disk.as_ref().filter(|(id, _)| *id != disk_id) {
            _ = timeout(MAX_YIELD_TIME, is_uploading.cancelled()).await;
        }
    }

    pub fn record_last_upload(&self, disk_id: DiskId) {
        self.urgent_disk.iter().filter(|(id, _)| *id == disk_id).for_each(|(_, is_uploading)| is_uploading.cancel());
    }

    /// Keeps `reservation` until the upload has finished.
    pub fn start_upload(
        &self,
        recoverer: &Recoverer,
        requester: Requester,
        builder: PackBuilder,
        reservation: Reservation,
    ) {
        let (packs, is_stored) = (recoverer.packs.clone(), CancellationToken::new());
        self.tokens.lock().entry(builder.id().disk_id).or_default().push(is_stored.clone());
        recoverer.supervisor.spawn_task("takeover upload", async move {
            PackWriter { packs: &packs, requester, is_cached: false }.upload_pack(builder).await;
            is_stored.cancel();
            drop(reservation);
        });
    }

    /// Rule `UploadBeforeSwap`.
    pub async fn wait_for_disk(&self, disk_id: DiskId) {
        let tokens = self.tokens.lock().get(&disk_id).cloned().unwrap_or_default();
        join_all(tokens.iter().map(CancellationToken::cancelled)).await;
    }
}
