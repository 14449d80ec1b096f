//! The last steps of a deleted disk: transferring its packs to its only fork, and becoming final.

use std::collections::BTreeSet;

use wakedisk_format::{DiskState, Head, Parent, Snapshot, Successor, TenantName, keys};

use super::pins::NeededPin;
use super::{DiskOutcome, GcContext};
use crate::bucket::{DeleteError, PinCursor, PinStore, ResolvedDisk, SnapshotQuery, StoredHead, has_confirmed_packs};
use crate::error::{EngineError, Result};
use crate::protocol;

/// What a tombstone still needs its successor for.
#[derive(PartialEq, Eq)]
pub(super) enum SuccessorRole {
    /// The tombstone no longer has one, and that successor may need no pin either.
    Released,
    /// The tombstone no longer has one, because no descendant needs anything.
    Finished,
    OwnsPacks,
    /// The tombstone has no packs, but its ancestors may.
    OwnsAncestors,
}

impl GcContext<'_> {
    /// Transfers the packs of the tombstone `stored` to the owner of its only pin, or else drops its snapshots that have
    /// no pin. Only the pages that remain needed must be intact. Returns false if another swap preempted it.
    pub(super) async fn release_tombstone_snapshots(self, stored: &mut StoredHead) -> Result<bool> {
        let (disk_id, mut head) = (stored.head.id, stored.head.clone());
        match self.find_needed_pins(PinCursor::from_disk(disk_id), 2).await?.as_slice() {
            [] => protocol::head::retain_pinned_snapshots(&mut head, &BTreeSet::new()),
            [NeededPin { successor: Some(successor) }] => protocol::head::transfer_packs(&mut head, successor.clone()),
            _ => {
                if let Ok(loaded) = self.load_all_snapshots(stored.clone()).await {
                    *stored = loaded;
                }
                let pinned_ids = self.find_pinned_snapshots(&stored.head, None).await?;
                *stored = self
                    .load_snapshots(stored.clone(), &SnapshotQuery::new(&Vec::from_iter(pinned_ids.clone()), None))
                    .await?;
                head = stored.head.clone();
                protocol::head::retain_pinned_snapshots(&mut head, &pinned_ids);
                if head.count_snapshots() == stored.head.count_snapshots() {
                    return Ok(true);
                }
            }
        }
        self.swap_head(stored, head).await
    }

    /// Removes the successor of `stored` if it can name no pack of that disk or its ancestors.
    pub(super) async fn release_successor(
        self,
        stored: &mut StoredHead,
        successor: &Successor,
    ) -> Result<SuccessorRole> {
        let mut head = stored.head.clone();
        let is_other_fork =
            |pin: &NeededPin| pin.successor.as_ref().is_none_or(|fork| fork.disk_id != successor.disk_id);
        let is_finished = !self.may_need_pin(stored, successor).await?
            && !self.find_needed_pins(PinCursor::from_disk(head.id), 2).await?.iter().any(is_other_fork);
        if !is_finished {
            self.charge_operations(3).await;
            if has_confirmed_packs(&self.collector.store, self.get_requester(), head.id).await? {
                return Ok(SuccessorRole::OwnsPacks);
            } else if self.has_ancestors(&head).await? {
                // Only its pin is still needed. Whoever finalizes its parent or its successor collects it again.
                return self.remove_index_entries(stored, true).await.map(|()| SuccessorRole::OwnsAncestors);
            }
            // Rule `ReleaseOnlyUnreferenced`: a lost pack may be restored.
            let Some(owner) = self.find_owner(stored).await? else { return Ok(SuccessorRole::OwnsAncestors) };
            if let Some(pack) = self.find_referenced_pack(owner, head.id).await? {
                return Err(EngineError::from_missing_object(&keys::format_pack_key(pack)));
            }
        }
        protocol::head::release_successor(&mut head);
        Ok(match self.swap_head(stored, head).await? {
            true if is_finished => SuccessorRole::Finished,
            true => SuccessorRole::Released,
            false => SuccessorRole::OwnsAncestors,
        })
    }

    /// Returns false only if the last successor of `stored` shows that it needs no pin, and no head that leads there is lost.
    async fn may_need_pin(self, stored: &StoredHead, successor: &Successor) -> Result<bool> {
        self.charge_operations(1).await;
        Ok(match self.collector.heads.resolve_disk(self.get_requester(), &successor.key, successor.disk_id).await? {
            ResolvedDisk::Found(next) if next.head.successor.is_none() => !self.is_chain_finished(&next).await?,
            ResolvedDisk::Found(_) => match self.find_owner(stored).await? {
                Some(owner) => !self.is_chain_finished(&owner).await?,
                None => true,
            },
            ResolvedDisk::Lost(_) => true,
            // `fsck --release-pin` has given it up.
            ResolvedDisk::Replaced => false,
        })
    }

    /// See [`crate::bucket::HeadIndex::remove_entries`].
    pub(super) async fn remove_index_entries(self, stored: &StoredHead, is_retired: bool) -> Result<()> {
        self.remove_entries(stored, stored.head.get_tenant_name(), is_retired).await
    }

    async fn remove_entries(self, stored: &StoredHead, tenant: Option<&TenantName>, is_retired: bool) -> Result<()> {
        if self.is_dry_run {
            return Ok(());
        }
        self.charge_deletions(2).await;
        let result = self.collector.index.remove_entries(self.get_requester(), stored, tenant, is_retired).await;
        result.map_err(DeleteError::into_engine_error)
    }

    /// Returns whether `head` has a parent that is not known to be a final tombstone.
    pub(super) async fn has_ancestors(self, head: &Head) -> Result<bool> {
        let Some(parent) = &head.parent else { return Ok(false) };
        self.charge_operations(1).await;
        let resolved = self.collector.heads.resolve_disk(self.get_requester(), &parent.key, parent.disk_id).await?;
        Ok(resolved.into_head().is_none_or(|stored| !stored.head.is_final_tombstone()))
    }

    /// Releases the pin of a tombstone that has no snapshot and no successor, and reduces it to its final form.
    pub(super) async fn finalize_tombstone(self, mut stored: StoredHead, outcome: &mut DiskOutcome) -> Result<()> {
        let head = stored.head.clone();
        self.delete_tombstone_pins(&stored).await?;
        if let Some(parent) = &head.parent
            && self.is_parent_affected(&head, parent).await
        {
            // The final tombstone does not name its parent.
            self.store_intent(&parent.key).await;
            outcome.affected_disks.push(parent.key.clone());
            outcome.is_follow_up_credited = !outcome.has_released_successor;
        }
        if !head.is_final_tombstone() {
            self.swap_head(&mut stored, Head::new_final_tombstone(head.id)).await?;
        }
        self.remove_entries(&stored, head.get_tenant_name(), false).await
    }

    /// Returns whether the deletion of the pins of `head` may have left work on `parent`. That precedes this read,
    /// so whoever marks the snapshot later finds no pin.
    async fn is_parent_affected(self, head: &Head, parent: &Parent) -> bool {
        self.charge_operations(1).await;
        let (heads, requester) = (&self.collector.heads, self.get_requester());
        let is_without_snapshots = self.is_without_snapshots(head);
        let read_parent = async {
            let stored = heads.resolve_disk(requester, &parent.key, parent.disk_id).await.ok()?.into_head()?;
            heads.load_snapshot_by_id(requester, stored, parent.snapshot_id).await.ok()
        };
        let Some(StoredHead { head, .. }) = read_parent.await else { return true };
        if head.is_final_tombstone() {
            return false;
        } else if !is_without_snapshots
            || head.state != DiskState::Live
            || head.find_snapshot(parent.snapshot_id).is_none_or(Snapshot::is_awaiting_release)
        {
            return true;
        } else if head.parent.is_none() {
            return false;
        }
        // The last pin of a named snapshot has postponed the erasure of the packs that the parent may have inherited.
        self.charge_operations(1).await;
        !PinStore { store: &self.collector.store, requester }.has_listed_pin(parent.disk_id, parent.snapshot_id).await
    }
}
