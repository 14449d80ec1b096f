//! Unfinished undeletes whose outcome is unknown, because the head at the destination is damaged or has been replaced.
//!
//! That head was either the undeleted disk or an unrelated one. The source is given up only with proof of the former.
//! Otherwise it stays retained, but is never made live: GC may have deleted its packs for the lost head, and a collector
//! or holder that has read that head may still delete any pack with its disk id.

use wakedisk_format::{Head, PackPosition};
use wakedisk_store::Class;

use super::DiskManager;
use crate::bucket::{StoredHead, find_confirmed_pack};
use crate::error::{EngineError, Result};

impl DiskManager {
    /// Ends the undelete of `source`, whose destination has a replacement tombstone, if it has taken effect. Otherwise
    /// fails, and leaves `source` unchanged.
    pub(super) async fn end_unknown_undelete(&self, source: &StoredHead) -> Result<()> {
        if !self.confirm_move(&source.head).await? {
            return Err(EngineError::Conflict(format!(
                "cannot undelete disk {}: an interrupted undelete may have moved it to a head that was damaged and \
                 purged, so its data may have been deleted",
                source.key.name
            )));
        }
        self.heads.reduce_to_redirect(Class::Control.into(), source).await.map(drop)
    }

    /// Returns true only if the undelete of `source` has taken effect. Reads every head in the bucket.
    ///
    /// A head without a destination is the disk's last, and only a later head begins an epoch after `source.epoch`.
    pub(super) async fn confirm_move(&self, source: &Head) -> Result<bool> {
        let heads = self.heads.search_heads(Class::Control.into(), source.id, None).await?;
        let find_pack_after = |epoch| {
            let after = PackPosition { epoch, sequence: u64::MAX };
            find_confirmed_pack(&self.store, Class::Control.into(), source.id, Some(after))
        };
        // A preempted maintenance of `source` leaves packs in the next epoch, from `FIRST_RECOVERY_SEQUENCE` on.
        let maintenance_start =
            PackPosition { epoch: source.epoch + 1, sequence: PackPosition::FIRST_RECOVERY_SEQUENCE };
        Ok(heads.values().any(|head| head.destination.is_none())
            || find_pack_after(source.epoch).await?.is_some_and(|position| position < maintenance_start)
            || find_pack_after(source.epoch + 1).await?.is_some())
    }
}
