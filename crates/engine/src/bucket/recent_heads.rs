//! The live heads that this host has last written for a request. They only save reads: a swap or a read confirms each.

use std::time::Duration;

use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState};
use wakedisk_store::Class;

use super::{HeadStore, HeadWrite, StoredHead};
use crate::protocol::head::find_interrupted_attachment;

/// An older version has often been replaced, and a swap that conflicts takes longer than the read that it was to save.
/// Unlike that read, a swap that the store does not answer also delays a stop.
const MAX_VERSION_AGE: Duration = Duration::from_secs(3);

impl HeadStore {
    pub(super) fn record_recent_head(&self, class: Class, write: &HeadWrite) {
        let (HeadWrite::Written(stored) | HeadWrite::Conflict(stored)) = write;
        let (StoredHead { key, head, .. }, mut heads) = (stored, self.recent_heads.lock());
        if class.is_operation() {
            self.swapped_keys.lock().insert(head.id, key.clone());
        }
        let was_known = heads.remove(&key.name).is_some();
        if head.state == DiskState::Live && (was_known || class.is_operation()) {
            let has_guest =
                head.holder.is_some() || head.suspended_by.is_some() || find_interrupted_attachment(head).is_some();
            let is_released = !has_guest && matches!(write, HeadWrite::Written(_));
            heads.insert(key.name.clone(), (stored.clone(), is_released.then(Instant::now)));
        }
    }

    /// Returns a key at which a request has recently swapped the head of `disk_id`.
    pub fn find_swapped_key(&self, disk_id: DiskId) -> Option<DiskKey> {
        self.swapped_keys.lock().get(&disk_id).cloned()
    }

    /// Returns the key at which `name` was last live.
    pub(super) fn get_recent_key(&self, name: &DiskName) -> Option<DiskKey> {
        self.recent_heads.lock().get(name).map(|(stored, _)| stored.key.clone())
    }

    /// Returns a version of the head of `name` that has no guest, and is probably the current one.
    pub fn take_released_head(&self, name: &DiskName) -> Option<StoredHead> {
        let mut heads = self.recent_heads.lock();
        let (stored, written_at) = &mut *heads.get_mut(name)?;
        (written_at.take()?.elapsed() < MAX_VERSION_AGE).then(|| stored.clone())
    }
}
