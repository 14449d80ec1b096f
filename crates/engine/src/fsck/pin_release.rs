//! Gives up the forks whose heads are lost, so that GC can delete the data that their pins keep.

use futures::future::try_join_all;
use wakedisk_format::{DiskKey, Head, PinId, keys};

use super::{Fsck, REQUESTER};
use crate::bucket::{DeleteError, KeyGroup, PinCursor, PinStore, ResolvedDisk};
use crate::error::{EngineError, Result};
use crate::pacing::gc_rate::GcPriority;

fn refuse_release(pin: PinId, cause: &str) -> EngineError {
    EngineError::Conflict(format!("cannot release the pin {}: {cause}", PinStore::format_key(pin)))
}

impl Fsck {
    /// See [`crate::Engine::release_pins`].
    pub async fn release_pins(&self, pin_keys: &[String]) -> Result<()> {
        let pins = try_join_all(pin_keys.iter().map(|pin_key| self.read_releasable_pin(pin_key))).await?;
        // After an undelete, the head of a pin's owner can be at any key.
        let lost_ids = self.retain_ids_without_head(pins.iter().map(|(pin, _)| pin.owner_id).collect()).await?;
        if let Some((pin, _)) = pins.iter().find(|(pin, _)| !lost_ids.contains(&pin.owner_id)) {
            return Err(refuse_release(*pin, "its fork has a head"));
        }
        for (pin, fork_key) in pins {
            // A fork of release 0.4.0 may only be slow. The tombstone makes the PUT of its head fail. It also shows GC that
            // the fork is given up, which a lost head does not.
            let fork_key = match self.heads.resolve_disk(REQUESTER, &fork_key, pin.owner_id).await? {
                ResolvedDisk::Lost(lost_key) => lost_key,
                ResolvedDisk::Found(_) | ResolvedDisk::Replaced => fork_key,
            };
            let tombstone = Head::new_final_tombstone(self.environment.generate_id());
            let occupant = self.heads.create_head(REQUESTER, fork_key, tombstone).await?.into_current();
            if occupant.head.id == pin.owner_id && self.retain_ids_without_head([pin.owner_id].into()).await?.is_empty()
            {
                return Err(refuse_release(pin, "its fork has a head"));
            }
            let group =
                KeyGroup { keys: &PinStore::list_object_keys(pin), preconditions: &[occupant.to_precondition()] };
            self.deleter
                .try_delete_keys(REQUESTER, GcPriority::Awake, group)
                .await
                .map_err(DeleteError::into_engine_error)?;
            self.index
                .remove_entries(REQUESTER, &occupant, None, false)
                .await
                .map_err(DeleteError::into_engine_error)?;
        }
        Ok(())
    }

    /// Returns the pin at `pin_key` and the key that it names, if it is that of a fork without forks of its own.
    async fn read_releasable_pin(&self, pin_key: &str) -> Result<(PinId, DiskKey)> {
        let pin = keys::parse_pin_key(pin_key).ok_or_else(|| {
            EngineError::InvalidArgument(format!("{pin_key:?} is not of the form pins/DISK-ID/SNAPSHOT-ID/OWNER-ID"))
        })?;
        let pins = PinStore { store: &self.store, requester: REQUESTER };
        let ((body, _), _) = pins
            .read_pin_or_copy(pin)
            .await?
            .ok_or_else(|| EngineError::NotFound(format!("{pin_key} does not exist")))?;
        let fork_key =
            body.get_fork_key().ok_or_else(|| refuse_release(pin, "it is that of an export, and expires"))?;
        match pins.list_page_with_copies(PinCursor::from_disk(pin.owner_id), 1).await?.0.first() {
            Some(other) => Err(refuse_release(pin, &format!("{} needs its data too", PinStore::format_key(*other)))),
            None => Ok((pin, fork_key.clone())),
        }
    }
}
