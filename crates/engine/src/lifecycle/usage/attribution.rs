//! Attributes the packs of a purged disk that several forks use to exactly one of its descendants.
//!
//! Each purged disk counts for the first of its forks, in the order of their pins, that is live or retained or has such
//! a descendant. A fork has one more pin for each snapshot that it has inherited. A purged disk gets no new pin, so the
//! result changes only when it loses one.

use wakedisk_format::{DiskId, DiskState, Head, PinId, Successor};
use wakedisk_store::Requester;

use crate::bucket::{HeadStore, PinCursor, PinStore};
use crate::error::{EngineError, Result};

/// The first pin usually decides.
const PINS_PER_PAGE: usize = 4;

pub(super) struct Attribution<'a> {
    pub heads: &'a HeadStore,
    pub pins: PinStore<'a>,
    pub requester: Requester,
}

impl Attribution<'_> {
    /// Returns the disks whose packs `head` owns, which are itself and the ancestors that have transferred theirs, and
    /// the further purged ancestors that count for it.
    pub async fn list_attributed_disks(&self, head: &Head) -> Result<(Vec<DiskId>, Vec<DiskId>)> {
        let (owned_ids, mut oldest) = self.list_owned_disks(head.clone()).await?;
        let mut shared_ids = Vec::new();
        while let Some(link) = &oldest.parent
            && let Some(parent) = self.heads.resolve_ancestor(self.requester, link, None).await?
            && parent.head.state == DiskState::Deleted
            && !self.has_descendant_before(parent.head.id, oldest.id).await?
        {
            let disk_ids;
            (disk_ids, oldest) = self.list_owned_disks(parent.head).await?;
            shared_ids.extend(disk_ids);
        }
        Ok((owned_ids, shared_ids))
    }

    /// Also returns the head of the oldest of them.
    async fn list_owned_disks(&self, head: Head) -> Result<(Vec<DiskId>, Head)> {
        let mut inherited = self.heads.find_inherited_disks(self.requester, &head, None, usize::MAX).await?;
        let disk_ids = inherited.iter().map(|ancestor| ancestor.head.id).chain([head.id]).collect();
        Ok((disk_ids, inherited.pop().map_or(head, |ancestor| ancestor.head)))
    }

    /// Returns whether a pin of the purged disk `disk_id` that sorts before all those of `fork_id` leads to a live or
    /// retained disk.
    async fn has_descendant_before(&self, disk_id: DiskId, fork_id: DiskId) -> Result<bool> {
        let mut cursors = vec![PinCursor::from_disk(disk_id)];
        while let Some(cursor) = cursors.pop() {
            let (pins, next_cursor) = self.pins.list_page(cursor, PINS_PER_PAGE).await?;
            let end_index = pins.iter().position(|pin| pin.owner_id == fork_id);
            cursors.extend(next_cursor.filter(|_| end_index.is_none()));
            for pin in &pins[..end_index.unwrap_or(pins.len())] {
                match self.read_last_successor(*pin).await {
                    Ok(Some((_, DiskState::Live | DiskState::SoftDeleted))) => return Ok(true),
                    Ok(Some((disk_id, DiskState::Deleted))) => cursors.push(PinCursor::from_disk(disk_id)),
                    // A damaged disk has no usage.
                    Ok(_) | Err(EngineError::Damaged(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(false)
    }

    /// Returns the id and the state of the fork that owns `pin`, or of its last successor, unless that has no head.
    async fn read_last_successor(&self, pin: PinId) -> Result<Option<(DiskId, DiskState)>> {
        let Some((body, _)) = self.pins.read_pin(pin).await? else { return Ok(None) };
        let mut next = body.get_fork_key().map(|key| Successor { key: key.clone(), disk_id: pin.owner_id });
        while let Some(Successor { key, disk_id }) = next {
            let Some(stored) = self.heads.resolve_disk(self.requester, &key, disk_id).await?.into_head() else { break };
            next = stored.head.get_farthest_successor().cloned();
            if next.is_none() {
                return Ok(Some((disk_id, stored.head.state)));
            }
        }
        Ok(None)
    }
}
