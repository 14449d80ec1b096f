//! Loading all snapshots of a head, and finding the pages of snapshots that are garbage.

use std::collections::BTreeSet;

use wakedisk_format::{DiskId, DiskState, keys};
use wakedisk_store::ListedObject;

use super::GcContext;
use crate::bucket::{SnapshotLoad, SnapshotQuery, StoredHead};
use crate::error::{EngineError, Result};

impl GcContext<'_> {
    pub(super) async fn load_all_snapshots(self, stored: StoredHead) -> Result<StoredHead> {
        self.load_snapshots(stored, &SnapshotQuery::All).await
    }

    /// Inlines the pages that match `query`. Fails with [`EngineError::Conflict`] if a newer version has replaced them.
    pub(super) async fn load_snapshots(self, stored: StoredHead, query: &SnapshotQuery) -> Result<StoredHead> {
        match self.collector.heads.try_load_snapshots(self.get_requester(), stored, query).await? {
            SnapshotLoad::Loaded(loaded) => Ok(loaded),
            SnapshotLoad::Superseded(current) => {
                Err(EngineError::Conflict(format!("disk {} changed during its collection", current.key.name)))
            }
        }
    }

    /// `checked_ids` is passed to [`Self::check_garbage`].
    pub(super) async fn delete_garbage_pages(
        self,
        stored: &StoredHead,
        checked_ids: &mut BTreeSet<DiskId>,
    ) -> Result<()> {
        let garbage = self.list_garbage_pages(stored).await?;
        self.check_garbage(checked_ids, &stored.key, &stored.head, &[], &garbage).await?;
        self.delete_objects(&garbage, &[self.create_precondition(&stored.key, &stored.head)]).await
    }

    /// Returns the keys and sizes of the pages and directories that neither `stored` nor a later version references.
    pub(super) async fn list_garbage_pages(self, stored: &StoredHead) -> Result<Vec<(String, u64)>> {
        let (head, mut garbage) = (&stored.head, Vec::new());
        // If the swap that was to publish a disk's first page fails, that page stays until the next one, or the delete.
        if head.paged_snapshots.is_none() && head.state != DiskState::Deleted || self.is_without_snapshots(head) {
            return Ok(garbage);
        }
        let referenced = self.collector.heads.list_snapshot_objects(self.get_requester(), stored).await?;
        let is_garbage = |object: &&ListedObject| {
            keys::parse_snapshot_object_key(&object.key).is_some_and(|id| {
                (id.swap_count <= head.swap_count || !head.is_pin_needed()) && !referenced.contains(&id)
            })
        };
        let add_garbage = |objects: &[ListedObject]| {
            garbage.extend(objects.iter().filter(is_garbage).map(|object| (object.key.clone(), object.size)));
        };
        self.list_objects(&keys::format_snapshot_objects_prefix(head.id), add_garbage).await;
        Ok(garbage)
    }
}
