//! The last steps of a deleted disk: transferring its packs to its only fork, and becoming final.

use wakedisk_format::Head;

use super::pins::NeededPin;
use super::{Collection, Outcome, PUT_COST};
use crate::bucket::{PinCursor, StoredHead};
use crate::error::Result;
use crate::protocol;

impl Collection<'_> {
    /// Transfers the packs of the tombstone `stored` to the owner of its only pin. Returns whether it did.
    pub(super) async fn transfer_packs(self, stored: &mut StoredHead) -> Result<bool> {
        let pins = self.find_needed_pins(PinCursor::from_disk(stored.head.id), 2).await?;
        let [NeededPin { successor: Some(successor) }] = pins.as_slice() else { return Ok(false) };
        let mut head = stored.head.clone();
        protocol::head::transfer_packs(&mut head, successor.clone());
        self.swap_head(stored, head).await
    }

    /// Removes the successor of `stored` if it can name no pack of that disk or its ancestors. Returns whether it did.
    pub(super) async fn release_successor(self, stored: &mut StoredHead) -> Result<bool> {
        let mut head = stored.head.clone();
        let is_pinned = !self.find_needed_pins(PinCursor::from_disk(head.id), 1).await?.is_empty();
        if is_pinned && (self.has_ancestors(&head).await? || !self.list_packs(&[head.id].into()).await.is_empty()) {
            return Ok(false);
        }
        protocol::head::release_successor(&mut head);
        self.swap_head(stored, head).await
    }

    /// Returns whether `head` has a parent that is not a final tombstone.
    async fn has_ancestors(self, head: &Head) -> Result<bool> {
        let Some(parent) = &head.parent else { return Ok(false) };
        self.charge_operations(1).await;
        let stored = self.collector.heads.resolve_head(self.get_requester(), &parent.key).await?;
        Ok(!stored.head.is_final_tombstone())
    }

    /// Releases the pin of a tombstone that has no snapshot and no successor, and reduces it to its final form.
    pub(super) async fn finalize_tombstone(self, mut stored: StoredHead, outcome: &mut Outcome) -> Result<()> {
        let head = stored.head.clone();
        self.delete_tombstone_pins(&head).await?;
        if !head.is_final_tombstone() {
            self.swap_head(&mut stored, Head::new_final_tombstone(head.id)).await?;
        }
        if !self.is_dry_run {
            self.charge_operations(if head.is_final_tombstone() { 2 } else { 2 + PUT_COST }).await;
            self.collector.heads.mark_final_tombstone(self.get_requester(), &stored.key).await?;
        }
        outcome.affected_disks.extend(head.parent.map(|parent| parent.key));
        Ok(())
    }
}
