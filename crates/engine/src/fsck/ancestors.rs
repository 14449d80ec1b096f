//! What a fork has from its ancestors.

use std::collections::BTreeSet;

use wakedisk_format::{DiskId, DiskKey, DiskState, Head, Pin, PinId};

use super::{Checker, REQUESTER};
use crate::bucket::{HeadStore, PinStore};
use crate::error::{EngineError, Result};
use crate::packs::inventory::Inventory;
use crate::protocol::soft_deletion::is_replacement_tombstone;

impl Checker<'_> {
    /// Lists the packs that count for `head`. Those of a tombstone that has a successor count for the successor.
    pub(super) async fn list_owned_packs(&self, head: &Head) -> Result<Inventory> {
        if head.successor.is_some() {
            return Ok(Inventory::new());
        }
        let inherited = match self.has_intact_parent(head) {
            true => Vec::new(),
            false => self.fsck.heads.find_inherited_disks(REQUESTER, head, None, usize::MAX).await?,
        };
        let listings = inherited.iter().map(|ancestor| ancestor.head.id).chain([head.id]).map(|id| self.list_packs(id));
        Ok(futures::future::join_all(listings).await.into_iter().flatten().collect())
    }

    /// Checks that GC will keep the packs that `head` has from its ancestors. `disk_ids` are the disks of all its packs.
    pub(super) async fn check_ancestors(
        &self,
        key: &DiskKey,
        head: &Head,
        mut disk_ids: BTreeSet<DiskId>,
    ) -> Result<()> {
        if let Some(pin) = head.get_parent_pin().filter(|_| self.has_intact_parent(head))
            && let Some((body, _)) = (PinStore { store: &self.fsck.store, requester: REQUESTER }).read_pin(pin).await?
            && body.get_fork_key() == Some(key)
        {
            return Ok(());
        }
        let (parent, mut head, mut checked_ids, mut is_parent_live) =
            (head.parent.clone(), head.clone(), Vec::new(), None);
        while self.intact_chains.lock().get(&head.id).is_none() {
            disk_ids.remove(&head.id);
            let Some(parent_head) = self.check_parent(&head, !disk_ids.is_empty()).await? else { break };
            is_parent_live.get_or_insert(parent_head.state == DiskState::Live);
            checked_ids.push(parent_head.id);
            head = parent_head;
        }
        checked_ids.into_iter().for_each(|id| self.intact_chains.lock().insert(id, ()));
        if let Some(parent) = parent.filter(|_| is_parent_live == Some(true)) {
            self.intact_parents.lock().insert((parent.disk_id, parent.snapshot_id), ());
        }
        Ok(())
    }

    fn has_intact_parent(&self, head: &Head) -> bool {
        head.parent
            .as_ref()
            .is_some_and(|parent| self.intact_parents.lock().get(&(parent.disk_id, parent.snapshot_id)).is_some())
    }

    /// Checks that the head which `body` names makes GC keep `pin`. After an undelete, that head is a redirect.
    async fn check_pin_owner(&self, pin: PinId, body: &Pin) -> Result<()> {
        let Some(key) = body.get_fork_key() else { return Ok(()) };
        let state = match self.heads.read_head(REQUESTER, key).await {
            Ok(None) => "is missing",
            Ok(Some(stored)) if stored.head.id != pin.owner_id && !is_replacement_tombstone(&stored.head) => {
                "belongs to another disk"
            }
            // An unreadable head is reported by its own check.
            _ => return Ok(()),
        };
        let (pin_key, head_key) = (PinStore::format_key(pin), HeadStore::format_key(key));
        Err(EngineError::Damaged(format!("the pin {pin_key} names {head_key}, which {state}")))
    }

    /// Checks the pin of `head`. Returns the head of the parent, unless `head` does not need it.
    async fn check_parent(&self, head: &Head, has_ancestor_packs: bool) -> Result<Option<Head>> {
        let (Some(parent), Some(pin), true) = (&head.parent, head.get_parent_pin(), head.is_pin_needed()) else {
            return Ok(None);
        };
        // GC removes a successor before it deletes that successor's pin, so the reads are in the opposite order.
        let body = PinStore { store: &self.fsck.store, requester: REQUESTER }.read_pin(pin).await?;
        let Some(stored) = self.heads.resolve_ancestor(REQUESTER, parent, None).await? else {
            let message = format!("its ancestor {} has no intact head, but it needs packs", parent.key.name);
            return if has_ancestor_packs { Err(EngineError::Damaged(message)) } else { Ok(None) };
        };
        let parent_head = self.heads.load_snapshot_by_id(REQUESTER, stored, parent.snapshot_id).await?.head;
        if !parent_head.is_pin_needed() && !has_ancestor_packs {
            return Ok(None);
        }
        let (body, _) = body.ok_or_else(|| EngineError::from_missing_object(&PinStore::format_key(pin)))?;
        self.check_pin_owner(pin, &body).await?;
        let is_successor = parent_head.successor.as_ref().is_some_and(|successor| successor.disk_id == head.id);
        if is_successor || parent_head.find_snapshot(parent.snapshot_id).is_some() {
            return Ok(Some(parent_head));
        }
        Err(EngineError::Damaged(format!("its ancestor {} has dropped the pinned snapshot", parent.key.name)))
    }
}
