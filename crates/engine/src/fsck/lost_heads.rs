//! Finds disks that have no head. A head is created before its disk has a pack, a pin or a redirect, and is never
//! deleted.

use std::collections::BTreeSet;
use std::future::ready;

use futures::{StreamExt, stream};
use wakedisk_format::{DiskId, DiskState, PackId, PackPosition, Pin, PinId, Successor, keys};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use super::{CONCURRENT_DISK_COUNT, Fsck, REQUESTER};
use crate::bucket::{HeadStore, ListedHead, PinStore, StoredHead, has_confirmed_packs};
use crate::error::{EngineError, Result};
use crate::protocol::soft_deletion::is_replacement_tombstone;

impl Fsck {
    /// Returns the disk id and a problem for each missing head in the chains that start at `successors`. `checked_ids` are known to have
    /// a head. A chain can pass through tombstones without packs, which listings skip.
    pub(super) async fn find_lost_successors(
        &self,
        successors: Vec<Successor>,
        checked_ids: &BTreeSet<DiskId>,
    ) -> Vec<(DiskId, String)> {
        let check_chain = |mut successor: Successor| async move {
            while !checked_ids.contains(&successor.disk_id) {
                // An unreadable head is reported by its own check.
                let mut stored = self.heads.read_head(REQUESTER, &successor.key).await.ok()?;
                let is_lost = |stored: &mut StoredHead| {
                    stored.head.id != successor.disk_id && !is_replacement_tombstone(&stored.head)
                };
                let state = if stored.take_if(is_lost).is_some() { "has been replaced" } else { "is missing" };
                let Some(stored) = stored else {
                    let (name, key) = (&successor.key.name, HeadStore::format_key(&successor.key));
                    return Some((
                        successor.disk_id,
                        format!(
                            "disk {name}: {key} {state}, but has inherited the packs of a purged disk, which \
                         pins/*/*/{} keeps",
                            successor.disk_id
                        ),
                    ));
                };
                let head = self.heads.follow_destinations(REQUESTER, stored).await.ok()?.head;
                successor = head.successor.filter(|_| head.id == successor.disk_id)?;
            }
            None
        };
        stream::iter(successors).map(check_chain).buffered(CONCURRENT_DISK_COUNT).filter_map(ready).collect().await
    }

    /// Returns the pins that GC keeps although they lead to no head of their owner, each with its body.
    /// Skips the owners in `checked_ids`.
    async fn list_dangling_pins(&self, checked_ids: &BTreeSet<DiskId>) -> Vec<(PinId, Pin)> {
        let objects = self.store.list_all(REQUESTER, "pins/", None).await;
        let mut pins = Vec::from_iter(objects.iter().filter_map(|object| keys::parse_pin_key(&object.key)));
        pins.retain(|pin| !checked_ids.contains(&pin.owner_id));
        // A host of release 0.4.0 may be about to create the head of a pending pin.
        let are_pending_pins_reported = self.gate.is_finalized().await.unwrap_or(true);
        let select_pin = |pin: PinId| async move {
            let (body, _) = PinStore { store: &self.store, requester: REQUESTER }.read_pin(pin).await.ok()??;
            let key = body.get_fork_key()?;
            let is_dangling = match self.heads.read_head(REQUESTER, key).await.ok()? {
                Some(stored) if stored.head.id == pin.owner_id => {
                    self.heads.follow_destinations(REQUESTER, stored).await.ok()?.head.state == DiskState::Moved
                }
                Some(stored) if is_replacement_tombstone(&stored.head) => true,
                _ => are_pending_pins_reported || !body.is_pending(),
            };
            is_dangling.then_some((pin, body))
        };
        stream::iter(pins).map(select_pin).buffered(CONCURRENT_DISK_COUNT).filter_map(ready).collect().await
    }

    /// Returns a problem for the packs and the pin of each disk that has no head. `checked_ids` are known to have one.
    /// The pins of `lost_successor_ids` have been reported.
    pub(super) async fn find_lost_heads(
        &self,
        checked_ids: BTreeSet<DiskId>,
        lost_successor_ids: BTreeSet<DiskId>,
    ) -> Vec<String> {
        let pins = self.list_dangling_pins(&(&checked_ids | &lost_successor_ids)).await;
        let bounds = Vec::from_iter([None].into_iter().chain(checked_ids.into_iter().map(Some)).chain([None]));
        let listings = stream::iter(1..bounds.len()).map(|index| self.list_disk_ids(bounds[index - 1], bounds[index]));
        let mut unknown_ids: BTreeSet<DiskId> = listings.buffer_unordered(CONCURRENT_DISK_COUNT).concat().await;
        unknown_ids.extend(pins.iter().map(|(pin, _)| pin.owner_id));
        // An unreadable head may own the packs, and is a problem itself.
        let Ok(unknown_ids) = self.retain_ids_without_head(unknown_ids).await else { return Vec::new() };
        let lost_pins = pins.into_iter().filter(|(pin, _)| unknown_ids.contains(&pin.owner_id));
        let describe_pin = |(pin, body): (PinId, Pin)| {
            let (pin_key, head_key) = (PinStore::format_key(pin), HeadStore::format_key(body.get_fork_key()?));
            let cause = match body {
                Pin::Fork(_) => "is lost",
                _ => "is lost, or was never created because a release before 0.5.0 did not finish that fork",
            };
            Some(format!(
                "the pin {pin_key} belongs to no head; it names {head_key}, which {cause}. Restore that head, or give \
                 it up with `wakedisk fsck --release-pin {pin_key}`"
            ))
        };
        let mut problems = Vec::from_iter(lost_pins.filter_map(describe_pin));
        for disk_id in unknown_ids {
            if has_confirmed_packs(&self.store, REQUESTER, disk_id).await.unwrap_or(true) {
                problems.push(format!("the packs in {} belong to no head", keys::format_packs_prefix(disk_id)));
            }
        }
        problems
    }

    /// Returns those of `disk_ids` that no head has, except redirects. Fails if a head is unreadable.
    pub(super) async fn retain_ids_without_head(&self, mut disk_ids: BTreeSet<DiskId>) -> Result<BTreeSet<DiskId>> {
        // Such a disk is usually newer than the check. It can also be a final tombstone with a late upload.
        for are_tombstones_read in [false, true] {
            if disk_ids.is_empty() {
                break;
            }
            let heads = self.heads.stream_heads(REQUESTER.class, || ready(()));
            let heads = heads.filter(|listed| ready(are_tombstones_read || !listed.is_final_tombstone));
            let read_head = |ListedHead { key, .. }| async move {
                match self.heads.read_head(REQUESTER, &key).await? {
                    // The packs belong to the head at its destination, which can be newer than the listing.
                    Some(stored) if stored.head.state == DiskState::Moved => {
                        let stored = self.heads.follow_destinations(REQUESTER, stored).await?;
                        Ok::<_, EngineError>((stored.head.state != DiskState::Moved).then_some(stored))
                    }
                    stored => Ok(stored),
                }
            };
            let mut results = heads.map(read_head).buffer_unordered(CONCURRENT_DISK_COUNT).boxed();
            while let Some(result) = results.next().await {
                result?.map(|stored| disk_ids.remove(&stored.head.id));
            }
        }
        Ok(disk_ids)
    }

    /// Returns the disks that have packs, between the exclusive bounds `start` and `end`.
    async fn list_disk_ids(&self, start: Option<DiskId>, end: Option<DiskId>) -> BTreeSet<DiskId> {
        let format_last_key = |disk_id| keys::format_pack_key(PackId { disk_id, position: PackPosition::MAX });
        let (mut disk_ids, mut after, end_key) =
            (BTreeSet::new(), start.map(format_last_key), end.map(keys::format_packs_prefix));
        let mut limit = 1;
        loop {
            let page = self.store.list_page(REQUESTER, "packs/", after.as_deref(), limit).await;
            for object in page.objects {
                if end_key.as_ref().is_some_and(|end_key| object.key >= *end_key) {
                    return disk_ids;
                }
                let disk_id = keys::parse_pack_key(&object.key).map(|pack| pack.disk_id);
                disk_ids.extend(disk_id);
                after = disk_id.map(format_last_key).max(Some(object.key)).max(after);
            }
            if !page.is_truncated {
                return disk_ids;
            }
            limit = MAX_KEYS_PER_REQUEST.min(2 * limit);
        }
    }
}
