//! The uploads of packs that are queued or in flight, by disk.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_format::DiskId;
use wakedisk_store::Health;

/// While some of a disk's requests fail, its uploads progress for this long after one has succeeded.
const SUCCESS_RETENTION: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Entry {
    upload_count: usize,
    succeeded_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct PendingUploads(Mutex<BTreeMap<DiskId, Entry>>);

/// Ends its upload when it is dropped, which includes a cancellation.
struct UploadGuard<'a>(&'a PendingUploads, DiskId);

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        let mut entries = self.0.0.lock();
        let entry = entries.entry(self.1).or_default();
        entry.upload_count -= 1;
        if entry.upload_count == 0 {
            entries.remove(&self.1);
        }
    }
}

impl PendingUploads {
    pub(super) async fn track_upload(&self, disk_id: DiskId, upload: impl Future<Output = ()>) {
        self.0.lock().entry(disk_id).or_default().upload_count += 1;
        let _guard = UploadGuard(self, disk_id);
        upload.await;
        self.0.lock().entry(disk_id).or_default().succeeded_at = Some(Instant::now());
    }

    /// Returns whether `disk_id` has an upload that can be expected to succeed, however long it waits for the link.
    pub fn is_progressing(&self, disk_id: DiskId, health: &Health) -> bool {
        let Some(succeeded_at) = self.0.lock().get(&disk_id).map(|entry| entry.succeeded_at) else { return false };
        succeeded_at.is_some_and(|time| time.elapsed() < SUCCESS_RETENTION)
            || health.find_failure(|failure| failure.requester.owner == disk_id.into()).is_none()
    }
}
