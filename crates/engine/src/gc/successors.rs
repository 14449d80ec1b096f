//! Following a tombstone's successors to the disk that owns its packs.

use std::collections::BTreeSet;

use wakedisk_format::{DiskId, DiskKey, DiskState, PackId, Successor};

use super::GcContext;
use super::roots::Roots;
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};

impl GcContext<'_> {
    /// Returns the last of the chain of successors of `stored`, unless a head in that chain is lost.
    pub(super) async fn find_owner(self, stored: &StoredHead) -> Result<Option<StoredHead>> {
        let (collector, cache) = (self.collector, &self.collector.state.last_successors);
        let (mut owner, mut visited_ids, mut read_at) = (stored.clone(), Vec::new(), self.start_time);
        while let Some(successor) = owner.head.get_farthest_successor().cloned() {
            // Only a restore of the bucket shortens a chain. A shortcut moves along with it, unlike the cache.
            let cached = cache.lock().get(&owner.head.id).cloned().filter(|_| owner.head.shortcut_successor.is_none());
            let successor = match cached.filter(|(time, _)| collector.logs.is_continuous_since(*time)) {
                Some((time, successor)) => {
                    read_at = read_at.min(time);
                    successor
                }
                None => successor,
            };
            visited_ids.push(owner.head.id);
            self.charge_operations(1).await;
            let resolved = collector.heads.resolve_disk(self.get_requester(), &successor.key, successor.disk_id);
            let Some(next) = resolved.await?.into_head() else { return Ok(None) };
            owner = next;
        }
        let (successor, mut cache) = (Successor { key: owner.key.clone(), disk_id: owner.head.id }, cache.lock());
        visited_ids.into_iter().for_each(|disk_id| cache.insert(disk_id, (read_at, successor.clone())));
        Ok(Some(owner))
    }

    /// Returns a pack of `disk_id` that its descendant `owner` references.
    pub(super) async fn find_referenced_pack(self, owner: StoredHead, disk_id: DiskId) -> Result<Option<PackId>> {
        let owner = self.load_all_snapshots(owner).await?;
        let mut roots = Roots::from_disk_id(owner.head.id);
        roots.disk_ids.insert(disk_id);
        if let Err(error) = self.update_roots(&mut roots, &owner.head).await {
            // The pages of a version that has been replaced are garbage.
            let current = self.collector.heads.read_existing_head(self.get_requester(), &owner.key).await?;
            let conflict = EngineError::Conflict(format!("disk {} changed during its collection", owner.key.name));
            return Err(if current == owner { error } else { conflict });
        }
        let mut packs = roots.current.max_usage.keys().chain(roots.snapshots.max_usage.keys());
        Ok(packs.find(|pack| pack.disk_id == disk_id).copied())
    }

    /// Returns the key of the disk that owns the packs of the tombstone `stored`. If `may_have_late_packs`, also deletes those that
    /// this disk cannot find.
    pub(super) async fn follow_successors(
        self,
        stored: &StoredHead,
        may_have_late_packs: bool,
    ) -> Result<Option<DiskKey>> {
        let Some(owner) = self.find_owner(stored).await? else { return Ok(None) };
        if may_have_late_packs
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
        self.check_garbage(&mut BTreeSet::new(), &owner.key, &owner.head, &roots.ancestor_keys, &garbage).await?;
        let head_precondition = self.create_precondition(&owner.key, &owner.head);
        self.delete_objects(&garbage, &roots.list_preconditions(&owner.head, head_precondition, &garbage)).await
    }
}
