//! Deciding which marked snapshots no pin claims.

use wakedisk_format::{DiskState, Head, Pin, PinId, SnapshotId, decode_object, keys};

use super::Collection;
use super::sleeping::PUT_COST;
use crate::bucket::HeadWrite;
use crate::error::{EngineError, Result};

/// The first pin is usually needed, and then the others are of no interest.
const PINS_PER_PAGE: usize = 16;

impl Collection<'_> {
    /// Returns the marked snapshots of `head` that have no pin. The mark was seen before the pins are listed, so
    /// a later pin fails its confirmation.
    pub(super) async fn find_released_snapshots(self, head: &Head) -> Result<Vec<SnapshotId>> {
        let mut released = Vec::new();
        for snapshot in &head.snapshots {
            if snapshot.name.is_none()
                && self.release_pins(&keys::format_snapshot_pins_prefix(head.id, snapshot.id)).await?
            {
                released.push(snapshot.id);
            }
        }
        Ok(released)
    }

    /// Deletes the pins under `prefix` up to the first that is needed. Returns whether none is.
    async fn release_pins(self, prefix: &str) -> Result<bool> {
        let mut after = None;
        loop {
            self.charge_operations(1).await;
            let page =
                self.collector.store.list_page(self.get_requester(), prefix, after.as_deref(), PINS_PER_PAGE).await;
            for object in page.objects {
                if let Some(pin) = keys::parse_pin_key(&object.key) {
                    if self.is_pin_needed(pin, &object.key).await? {
                        return Ok(false);
                    }
                    self.delete_objects(&[(object.key.clone(), object.size)]).await?;
                }
                after = Some(object.key);
            }
            if !page.is_truncated {
                return Ok(true);
            }
        }
    }

    async fn is_pin_needed(self, pin: PinId, key: &str) -> Result<bool> {
        let (collector, requester) = (self.collector, self.get_requester());
        self.charge_operations(2).await;
        let Some(body) = collector.store.get(requester, key, None).await else { return Ok(false) };
        let is_abandoned = || self.is_unchanged_for((key, &body.etag), self.collector.config.gc.grace_period);
        let fork_key = match decode_object(key, &body.bytes) {
            Ok(Pin::Fork(fork_key)) => fork_key,
            Ok(Pin::Export { .. }) => return Ok(!is_abandoned()),
            Err(error) => return Err(EngineError::from_format_error(key, error)),
        };
        let fork = match collector.heads.read_head(requester, &fork_key).await? {
            Some(stored) => stored.head,
            None if self.is_dry_run || !is_abandoned() => return Ok(true),
            None => {
                // The fork may only be slow. Occupying its key makes its create fail, and it then starts again.
                self.charge_operations(PUT_COST).await;
                let tombstone = Head::new_final_tombstone(collector.environment.generate_id());
                let (HeadWrite::Written(stored) | HeadWrite::Conflict(stored)) =
                    collector.heads.create_head(requester, fork_key, tombstone).await?;
                stored.head
            }
        };
        // A deleted fork's snapshots stay for as long as its own forks pin them, and they name this disk's packs.
        Ok(fork.id == pin.owner_id && (fork.state != DiskState::Deleted || !fork.snapshots.is_empty()))
    }
}
