//! Deciding heads in state `Creating`, which any request for their name and any collector may do.

use wakedisk_format::{DiskState, Head};
use wakedisk_store::Requester;

use super::{HeadStore, HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::protocol::soft_deletion::{self, LinkState};

impl HeadStore {
    /// Returns the source of `stored` and what it shows, if `stored` is the reservation of an undelete.
    /// Rule `KeepReservationOfLostSource`: fails if that head is lost, since it may have been linked.
    pub async fn read_link(
        &self,
        requester: Requester,
        stored: &StoredHead,
    ) -> Result<Option<(StoredHead, LinkState)>> {
        let Some(source_key) = stored.head.get_undelete_source() else { return Ok(None) };
        match self.read_head(requester, source_key).await {
            Ok(Some(source)) if source.head.id == stored.head.id => {
                let state = soft_deletion::get_link_state(&stored.key, &stored.head, &source.head);
                Ok(Some((source, state)))
            }
            Ok(_) | Err(EngineError::Damaged(_)) => Err(EngineError::Damaged(format!(
                "an undelete as {name} was interrupted, and its source {} is damaged or lost; restore that object, or \
                 free the name with `wakedisk delete {name} --purge --damaged`",
                Self::format_key(source_key),
                name = stored.key.name
            ))),
            Err(error) => Err(error),
        }
    }

    /// Commits `stored` if it is a reservation that is linked, and therefore already the disk's only head. Returns its
    /// newest known version.
    pub async fn commit_if_linked(&self, requester: Requester, stored: StoredHead) -> Result<StoredHead> {
        match self.read_link(requester, &stored).await? {
            Some((_, LinkState::Linked)) => Box::pin(self.commit_undelete(requester, &stored)).await,
            _ => Ok(stored),
        }
    }

    /// Links `source`, the version that `reservation` has copied, and commits `reservation`. Returns the next version of
    /// `reservation`, which is a tombstone if another swap of `source` came first.
    pub async fn complete_undelete(
        &self,
        requester: Requester,
        source: &StoredHead,
        reservation: &StoredHead,
    ) -> Result<StoredHead> {
        // Rule `IndexBeforeCommit`: the link makes the reservation the disk's head.
        self.index_writer.ensure_live_entries(requester, reservation).await;
        let mut redirect = soft_deletion::create_redirect(source.head.id, reservation.key.clone());
        // GC then finds its entry in the tenant's index.
        protocol::head::set_tenant(&mut redirect, source.head.tenant.clone());
        let link = self.swap_head(requester, source, redirect);
        match futures::join!(link, self.write_incarnation_markers(requester, reservation)).0? {
            HeadWrite::Written(_) => self.commit_undelete(requester, reservation).await,
            HeadWrite::Conflict(_) => self.end_creation(requester, reservation).await,
        }
    }

    async fn commit_undelete(&self, requester: Requester, reservation: &StoredHead) -> Result<StoredHead> {
        let mut head = reservation.head.clone();
        soft_deletion::commit_undelete(&mut head);
        Ok(self.swap_head(requester, reservation, head).await?.into_current())
    }

    /// Cancels the version `stored` of a head that is `Creating`, unless it is a linked reservation. Returns the next
    /// version of that head.
    pub async fn end_creation(&self, requester: Requester, stored: &StoredHead) -> Result<StoredHead> {
        assert_eq!(stored.head.state, DiskState::Creating, "the creation of disk {} has ended", stored.head.id);
        let mut head = stored.head.clone();
        loop {
            match self.read_link(requester, stored).await? {
                None => protocol::head::delete_disk(&mut head),
                // Rule `CommitLinkedReservation`.
                Some((_, LinkState::Linked)) => soft_deletion::commit_undelete(&mut head),
                // Rule `CancelWithNewId`: GC would delete the packs of the disk whose id the tombstone has.
                Some((_, LinkState::Unlinkable)) => head = Head::new_final_tombstone(self.environment.generate_id()),
                // Rule `FenceSourceBeforeCancel`.
                Some((source, LinkState::Open)) => {
                    self.swap_head(requester, &source, source.head.clone()).await?;
                    continue;
                }
            }
            return Ok(self.swap_head(requester, stored, head).await?.into_current());
        }
    }
}
