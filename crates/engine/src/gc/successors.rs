//! Following a tombstone's successors to the disk that owns its packs.

use wakedisk_format::{DiskKey, DiskState};

use super::GcContext;
use super::roots::Roots;
use crate::bucket::StoredHead;
use crate::error::Result;

impl GcContext<'_> {
    /// Returns the last of the chain of successors of `stored`, unless a head in that chain is lost.
    async fn find_owner(self, stored: &StoredHead) -> Result<Option<StoredHead>> {
        let mut owner = stored.clone();
        while let Some(successor) = owner.head.successor {
            self.charge_operations(1).await;
            let resolved = self.collector.heads.resolve_disk(self.get_requester(), &successor.key, successor.disk_id);
            let Some(next) = resolved.await?.into_head() else { return Ok(None) };
            owner = next;
        }
        Ok(Some(owner))
    }

    /// Returns the key of the disk that owns the packs of the tombstone `stored`. If `has_packs`, also deletes those that
    /// this disk cannot find.
    pub(super) async fn follow_successors(self, stored: &StoredHead, has_packs: bool) -> Result<Option<DiskKey>> {
        let Some(owner) = self.find_owner(stored).await? else { return Ok(None) };
        if has_packs
            && owner.head.is_pin_needed()
            && !matches!(owner.head.state, DiskState::Moved | DiskState::Creating)
        {
            self.delete_skipped_packs(stored, owner.clone()).await?;
        }
        Ok(Some(owner.key))
    }

    /// A host that was paused can upload a pack to `ancestor` after a shortcut has skipped it. Rule
    /// `RetainEveryRunOfSuccessor` decides, as in the collection of `owner`.
    async fn delete_skipped_packs(self, ancestor: &StoredHead, owner: StoredHead) -> Result<()> {
        let mut inherited = self.find_inherited_disks(&owner.head).await?;
        if inherited.iter().any(|stored| stored.head.id == ancestor.head.id) {
            return Ok(());
        }
        inherited.push(ancestor.clone());
        let owner = self.load_all_snapshots(owner).await?;
        let mut roots = Roots::new(&owner.head, &inherited);
        roots.ancestor_preconditions = self.create_preconditions(&inherited);
        self.update_roots(&mut roots, &owner.head).await?;
        let garbage = roots.extract_garbage(&owner.head, &mut self.list_packs(&[ancestor.head.id].into()).await);
        let head_precondition = self.create_precondition(&owner.key, &owner.head);
        self.delete_objects(&garbage, &roots.list_preconditions(&owner.head, head_precondition, &garbage)).await
    }
}
