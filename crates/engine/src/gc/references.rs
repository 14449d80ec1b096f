//! Checking that a head knows everything that needs its disk's objects, before any of them is deleted.
//!
//! That fails only if a head has been restored to an earlier version, or the bucket has been restored over later objects.

use std::collections::BTreeSet;

use wakedisk_format::{DiskId, DiskKey, DiskState, Head, PackId, PinId, SnapshotId, Successor, keys};

use super::GcContext;
use crate::bucket::{HeadStore, StoredHead, check_later_packs};
use crate::error::{EngineError, Result};

pub(super) fn collect_snapshot_ids(head: &Head) -> BTreeSet<SnapshotId> {
    head.snapshots.iter().map(|snapshot| snapshot.id).collect()
}

impl GcContext<'_> {
    /// Fails if `garbage`, which the version `head` at `key` shows, may be needed nevertheless. Omits the disks in
    /// `checked_ids`, and adds those that it has checked.
    pub(super) async fn check_garbage(
        self,
        checked_ids: &mut BTreeSet<DiskId>,
        key: &DiskKey,
        head: &Head,
        ancestor_keys: &[(DiskId, DiskKey)],
        garbage: &[(String, u64)],
    ) -> Result<()> {
        let packs: Vec<PackId> = garbage.iter().filter_map(|(key, _)| keys::parse_pack_key(key)).collect();
        check_later_packs(key, head, packs.iter().copied())?;
        if garbage.is_empty() {
            return Ok(());
        }
        self.wait_for_id_scan().await?;
        self.check_final_tombstone(key, head).await?;
        // An inherited pack is also needed by another head with the id of any ancestor between its disk and `head`.
        let mut disk_ids = BTreeSet::from_iter(packs.iter().map(|pack| pack.disk_id).chain([head.id]));
        let nearer_count = ancestor_keys.iter().rposition(|(id, _)| disk_ids.contains(id)).unwrap_or(0);
        disk_ids.extend(ancestor_keys[..nearer_count].iter().map(|(id, _)| *id));
        for disk_id in &disk_ids - checked_ids {
            if disk_id != head.id {
                self.charge_operations(1).await;
                let references =
                    self.collector.heads.list_references(self.get_requester(), disk_id, &BTreeSet::new()).await;
                // Rule `CheckOtherHeads`: the ancestor may have been released since it was read.
                let owner = self.find_only_owner(disk_id, references.head_keys).await?;
                if let Some(owner) = owner.filter(|owner| !ancestor_keys.contains(&(disk_id, owner.clone()))) {
                    let (name, owner) = (&key.name, HeadStore::format_key(&owner));
                    return Err(EngineError::Conflict(format!(
                        "the packs that disk {name} has inherited belong to {owner}"
                    )));
                }
            } else {
                self.require_ownership(key, head).await?;
            }
            checked_ids.insert(disk_id);
        }
        Ok(())
    }

    /// Like [`Self::check_references`], but fails instead of returning false.
    pub(super) async fn require_ownership(self, key: &DiskKey, head: &Head) -> Result<()> {
        match self.check_references(key, head).await? {
            true => Ok(()),
            false => Err(EngineError::Conflict(format!("the objects of disk {} belong to another head", key.name))),
        }
    }

    /// Fails if another head or an unknown fork may need objects of the disk `head`. Returns false if `head` needs none
    /// itself, and another head owns them.
    pub(super) async fn check_references(self, key: &DiskKey, head: &Head) -> Result<bool> {
        self.wait_for_id_scan().await?;
        self.charge_operations(1).await;
        let snapshot_ids = collect_snapshot_ids(head);
        let mut references = self.collector.heads.list_references(self.get_requester(), head.id, &snapshot_ids).await;
        // Rule `KeepPacksOfLaterVersion`.
        if references.is_imported && head.was_never_live {
            return Err(EngineError::Damaged(format!(
                "{} is older than the end of its import: put the newest head back, or delete {} to give up that disk",
                HeadStore::format_key(key),
                keys::format_import_marker_key(head.id)
            )));
        }
        if !references.head_keys.is_empty() {
            references.head_keys.insert(key.clone());
            if self.find_only_owner(head.id, references.head_keys).await?.is_some() && !head.is_pin_needed() {
                return Ok(false);
            }
        }
        self.check_forks(key, head, references.pins).await.map(|()| true)
    }

    /// Like [`Head::is_pin_needed`], but also true for the tombstone of a head that was rolled back.
    pub(super) async fn needs_ancestors(self, StoredHead { key, head, .. }: &StoredHead) -> Result<bool> {
        // A fork uploads nothing before its commit.
        if head.is_pin_needed() || head.was_never_live && !self.list_packs(&[head.id].into()).await.is_empty() {
            return Ok(true);
        }
        match Box::pin(self.check_references(key, head)).await {
            // The examination of that disk reports it.
            Err(EngineError::Damaged(_)) => Ok(true),
            result => result.map(|is_owner| !is_owner),
        }
    }

    /// Rule `FinalizeAfterLastSuccessor`: returns whether no disk needs the tombstones whose last successor is `owner`.
    pub(super) async fn is_chain_finished(self, owner: &StoredHead) -> Result<bool> {
        // A successor has been live, whatever a restored version says.
        Ok(!owner.head.was_never_live && !self.needs_ancestors(owner).await?)
    }

    async fn find_only_owner(self, disk_id: DiskId, head_keys: BTreeSet<DiskKey>) -> Result<Option<DiskKey>> {
        self.charge_operations(2 * head_keys.len()).await;
        self.collector.heads.find_owning_head(self.get_requester(), disk_id, head_keys).await
    }

    /// Rule `CheckForksOfHead`: fails if the current version of `head` lacks the snapshot of a fork with one of `pins`.
    async fn check_forks(self, key: &DiskKey, head: &Head, pins: Vec<PinId>) -> Result<()> {
        let (mut snapshot_ids, mut successor) = (BTreeSet::new(), head.successor.clone());
        for pin in pins {
            let is_known = |snapshot_ids: &BTreeSet<_>, successor: &Option<Successor>| {
                snapshot_ids.contains(&pin.snapshot_id)
                    || successor.as_ref().is_some_and(|next| next.disk_id == pin.owner_id)
            };
            if is_known(&snapshot_ids, &successor) || self.read_committed_fork(pin).await?.is_none() {
                continue;
            }
            // The head is read between two reads of the fork, which therefore needed its snapshot in that version.
            self.charge_operations(1).await;
            let resolved = self.collector.heads.resolve_disk(self.get_requester(), key, head.id).await?;
            let current =
                resolved.into_head().ok_or_else(|| EngineError::from_missing_object(&HeadStore::format_key(key)))?;
            let current = self.load_all_snapshots(current).await?.head;
            (snapshot_ids, successor) = (collect_snapshot_ids(&current), current.successor.clone());
            if !is_known(&snapshot_ids, &successor)
                && let Some(fork) = self.read_committed_fork(pin).await?
                && !self.has_released_fork(&current, &fork).await?
            {
                return Err(EngineError::Damaged(format!(
                    "{} lacks the snapshot of its fork {}, so it is an earlier version, or that fork is left over from \
                     before a restore of the bucket; put the newest head back, or export and purge the fork",
                    HeadStore::format_key(key),
                    fork.key.name
                )));
            }
        }
        Ok(())
    }

    /// Returns whether `head` is a tombstone of which `fork` needs nothing.
    async fn has_released_fork(self, head: &Head, fork: &StoredHead) -> Result<bool> {
        if head.state != DiskState::Deleted || head.was_never_live {
            return Ok(false);
        }
        let Some(owner) = self.find_owner(fork).await? else { return Ok(false) };
        if self.is_chain_finished(&owner).await? {
            return Ok(true);
        } else if self.has_ancestors(head).await? {
            return Ok(false);
        }
        Ok(self.find_referenced_pack(owner, head.id).await?.is_none())
    }

    /// Returns the owner of `pin` if it has been committed, and still needs its ancestors.
    pub(super) async fn read_committed_fork(self, pin: PinId) -> Result<Option<StoredHead>> {
        self.charge_operations(2).await;
        let Some(((body, _), _)) = self.get_pin_store().read_pin_or_copy(pin).await? else { return Ok(None) };
        let Some(key) = body.get_fork_key() else { return Ok(None) };
        let fork = self.collector.heads.resolve_disk(self.get_requester(), key, pin.owner_id).await?.into_head();
        Ok(fork.filter(|fork| fork.head.parent.is_some() && fork.head.is_pin_needed()))
    }
}
