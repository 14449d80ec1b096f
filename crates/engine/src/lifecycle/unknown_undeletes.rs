//! Unfinished undeletes whose outcome is unknown, because the head at the destination is damaged or has been replaced.
//!
//! That head was either the undeleted disk or an unrelated one. The source is given up only with proof of the former.
//! Otherwise it stays retained, but owns no pack for GC until an undelete has found no other possible owner.

use wakedisk_format::{Head, PackPosition};
use wakedisk_store::Class;

use super::DiskManager;
use crate::bucket::{HeadSearch, StoredHead, find_confirmed_pack};
use crate::error::{EngineError, Result};
use crate::protocol::soft_deletion;
use crate::util::request_scope::check_request_scope;

impl DiskManager {
    /// Returns true only if the undelete of `source` has taken effect. Reads every head in the bucket.
    pub(super) async fn confirm_move(&self, source: &Head) -> Result<bool> {
        self.has_proof_of_move(source, &self.heads.search_heads(Class::Control.into(), source.id).await?).await
    }

    /// Ends the undelete of `source`, whose destination has a replacement tombstone. Reads every head in the bucket.
    pub(super) async fn end_unknown_undelete(&self, source: &StoredHead) -> Result<()> {
        let requester = Class::Control.into();
        let search = self.heads.search_heads(requester, source.head.id).await?;
        if self.has_proof_of_move(&source.head, &search).await? {
            return self.heads.reduce_to_redirect(requester, source).await.map(drop);
        }
        let other_key = search.heads.keys().find(|key| **key != source.key);
        let other_cause = other_key.map(|key| format!("the deleted disk {} has its id; purge one of them", key.name));
        let damage_cause = search.damage.map(|cause| format!("{cause}; restore or purge that head first"));
        if let Some(cause) = other_cause.or(damage_cause) {
            return Err(EngineError::Conflict(format!(
                "an earlier undelete of disk {} may have moved it to another head: {cause}",
                source.key.name
            )));
        }
        check_request_scope(&*self.environment)?;
        let mut head = source.head.clone();
        soft_deletion::cancel_undelete(&mut head);
        self.heads.swap_head(requester, source, head).await.map(drop)
    }

    /// A head without a destination is the disk's last, and only a later head begins an epoch after `source.epoch`.
    async fn has_proof_of_move(&self, source: &Head, search: &HeadSearch) -> Result<bool> {
        let find_pack_after = |epoch| {
            let after = PackPosition { epoch, sequence: u64::MAX };
            find_confirmed_pack(&self.store, Class::Control.into(), source.id, Some(after))
        };
        // A preempted maintenance of `source` leaves packs in the next epoch, from `FIRST_RECOVERY_SEQUENCE` on.
        let maintenance_start =
            PackPosition { epoch: source.epoch + 1, sequence: PackPosition::FIRST_RECOVERY_SEQUENCE };
        Ok(search.heads.values().any(|head| head.destination.is_none())
            || find_pack_after(source.epoch).await?.is_some_and(|position| position < maintenance_start)
            || find_pack_after(source.epoch + 1).await?.is_some())
    }
}
