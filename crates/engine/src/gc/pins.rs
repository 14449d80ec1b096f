//! Deciding which snapshots a pin claims, and releasing the pins that are not needed.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{OptionFuture, try_join_all};
use wakedisk_format::{DiskId, DiskState, Head, Pin, PinId, Snapshot, SnapshotId, Successor};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use super::references::collect_snapshot_ids;
use super::{GcContext, Scope};
use crate::bucket::{PinCursor, PinStore, Precondition, ResolvedDisk, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol::head::Release;

/// The first pins are usually needed, and then the others are of no interest.
const PINS_PER_PAGE: usize = 16;
/// The snapshots whose pins are checked at once. If all are needed, an entry's examination trusts the listing of the rest.
const MAX_CHECKED_SNAPSHOT_COUNT: usize = 16;

pub(super) struct NeededPin {
    /// The pin's owner, if it is a fork that has been committed. A pin of format 1 has none: it keeps its whole snapshot.
    pub successor: Option<Successor>,
}

enum PinState {
    Needed(NeededPin),
    /// It may be deleted for as long as these hold.
    Unneeded(Vec<Precondition>),
    Absent,
}

impl<'a> GcContext<'a> {
    pub(super) fn get_pin_store(self) -> PinStore<'a> {
        PinStore { store: &self.collector.store, requester: self.get_requester() }
    }

    /// Returns the snapshots of `head` that are marked or have a previous manifest, and have no pin. The head was read
    /// before the pins are listed, so the confirmation of a later pin sees the mark or the new manifest.
    pub(super) async fn find_released_snapshots(self, head: &Head) -> Result<BTreeMap<SnapshotId, Release>> {
        let mut releases = get_pending_releases(&head.snapshots);
        let pinned_ids = self.find_pinned_snapshots(head, Some(&releases.keys().copied().collect())).await?;
        releases.retain(|id, _| !pinned_ids.contains(id));
        Ok(releases)
    }

    /// Returns the snapshots that may have a needed pin, of `ids` or else of all.
    pub(super) async fn find_pinned_snapshots(
        self,
        head: &Head,
        ids: Option<&BTreeSet<SnapshotId>>,
    ) -> Result<BTreeSet<SnapshotId>> {
        if ids.is_some_and(BTreeSet::is_empty) {
            return Ok(BTreeSet::new());
        }
        let (disk_id, known_ids) = (head.id, collect_snapshot_ids(head));
        let mut pinned_ids = self.get_pin_store().list_pinned_snapshots(disk_id, &known_ids).await?;
        let page_count = 1 + pinned_ids.len() / MAX_KEYS_PER_REQUEST;
        self.charge_operations(5 * page_count + pinned_ids.difference(&known_ids).count()).await;
        pinned_ids.retain(|id| ids.is_none_or(|ids| ids.contains(id)));
        let check_snapshot = |id: SnapshotId| async move {
            let pins = self.find_needed_pins(PinCursor::from_snapshot(disk_id, id), 1).await?;
            Ok::<_, EngineError>(Vec::from_iter(pins.is_empty().then_some(id)))
        };
        for ids in Vec::from_iter(pinned_ids.clone()).chunks(MAX_CHECKED_SNAPSHOT_COUNT) {
            let released_ids = try_join_all(ids.iter().copied().map(check_snapshot)).await?.concat();
            // A purged fork usually deletes its pin itself. Snapshot ids are random, so these stand for the others.
            if released_ids.is_empty() && self.scope == Scope::Entry {
                break;
            }
            released_ids.iter().for_each(|id| _ = pinned_ids.remove(id));
        }
        Ok(pinned_ids)
    }

    /// Returns the first `max_count` needed pins after `cursor`, and deletes the other pins before them.
    pub(super) async fn find_needed_pins(self, cursor: PinCursor, max_count: usize) -> Result<Vec<NeededPin>> {
        let (mut needed_pins, mut next_cursor) = (Vec::new(), Some(cursor));
        while let Some(cursor) = next_cursor {
            let pins;
            (pins, next_cursor) = self.list_pins(cursor, PINS_PER_PAGE).await?;
            for pin in pins {
                match self.check_pin(pin).await? {
                    PinState::Needed(needed_pin) => needed_pins.push(needed_pin),
                    PinState::Unneeded(preconditions) => self.delete_pins(&[pin], &preconditions).await?,
                    PinState::Absent => {}
                }
                if needed_pins.len() == max_count {
                    return Ok(needed_pins);
                }
            }
        }
        Ok(needed_pins)
    }

    /// Deletes the pins of abandoned exports of the disks that satisfy `is_selected`. The creation of a pin changes no
    /// head, so a pass over the heads does not find them.
    pub(super) async fn sweep_export_pins(self, is_selected: impl Fn(DiskId) -> bool) {
        let mut after = None;
        loop {
            self.charge_operations(1).await;
            let pins;
            (pins, after) = self.get_pin_store().list_export_pins(after.as_deref()).await;
            for pin in pins.into_iter().filter(|pin| is_selected(pin.disk_id)) {
                self.collect_pin(pin).await;
            }
            if after.is_none() {
                return;
            }
        }
    }

    /// Deletes `pin` unless it is needed. Returns false if it is known to be gone.
    pub(super) async fn collect_pin(self, pin: PinId) -> bool {
        let error = match self.check_pin(pin).await {
            Ok(PinState::Needed(NeededPin { successor })) => {
                OptionFuture::from(successor.map(|_| self.repair_pin(pin))).await;
                return true;
            }
            Ok(PinState::Absent) => return false,
            Ok(PinState::Unneeded(preconditions)) => self.delete_pins(&[pin], &preconditions).await.err(),
            Err(error) => Some(error),
        };
        let Some(error) = error else { return false };
        self.update_follow_up(|follow_up| follow_up.has_failed = true);
        // After a conflict, the export has renewed its pin, or another host has deleted it.
        if !matches!(error, EngineError::Conflict(_)) {
            tracing::error!(%error, "GC skips a pin");
            self.update_reports(|report| report.add_error(error.to_string()));
        }
        true
    }

    /// Deletes the pin that the tombstone `stored` has on its parent, and all pins of its own snapshots.
    pub(super) async fn delete_tombstone_pins(self, stored: &StoredHead) -> Result<()> {
        let head = &stored.head;
        let (mut pins, mut next_cursor) =
            (Vec::new(), (!self.is_without_snapshots(head)).then(|| PinCursor::from_disk(head.id)));
        while let Some(cursor) = next_cursor {
            let page;
            (page, next_cursor) = self.list_pins(cursor, MAX_KEYS_PER_REQUEST).await?;
            pins.extend(page);
        }
        if !pins.is_empty() {
            self.check_final_tombstone(&stored.key, head).await?;
        }
        pins.extend(head.get_parent_pin());
        self.delete_pins(&pins, &[stored.to_precondition()]).await
    }

    async fn list_pins(self, cursor: PinCursor, limit: usize) -> Result<(Vec<PinId>, Option<PinCursor>)> {
        let (pins, next_cursor) = self.get_pin_store().list_page_with_copies(cursor, limit).await?;
        self.charge_operations(3 + pins.len().min(PINS_PER_PAGE)).await;
        Ok((pins, next_cursor))
    }

    async fn delete_pins(self, pins: &[PinId], preconditions: &[Precondition]) -> Result<()> {
        let object_keys = pins.iter().copied().flat_map(PinStore::list_object_keys);
        self.delete_objects(&Vec::from_iter(object_keys.map(|key| (key, 0))), preconditions).await
    }

    /// Copies the pin of a committed fork, in scans and requested passes. An earlier release or a crash has left it without one.
    pub(super) async fn ensure_pin_copy(self, pin: PinId) {
        if self.scope != Scope::Entry {
            self.repair_pin(pin).await;
        }
    }

    /// `pin` belongs to a committed fork. If it has no copy, a late PUT may have created it again on a final tombstone.
    async fn repair_pin(self, pin: PinId) {
        if self.is_dry_run {
            return;
        }
        self.charge_operations(1).await;
        if self.get_pin_store().has_pin_copy(pin).await {
            return;
        }
        let Ok(Some(fork)) = self.read_committed_fork(pin).await else { return };
        let Some(link) = fork.head.parent.filter(|link| link.disk_id == pin.disk_id) else { return };
        self.charge_operations(1).await;
        let parent = self.collector.heads.resolve_disk(self.get_requester(), &link.key, link.disk_id).await;
        match parent.ok().and_then(ResolvedDisk::into_head).filter(|parent| parent.head.is_final_tombstone()) {
            // The audit repeats a deletion that fails.
            Some(parent) => _ = self.delete_pins(&[pin], &[parent.to_precondition()]).await,
            None if self.scope != Scope::Entry => self.get_pin_store().ensure_pin_copy(pin).await,
            None => {}
        }
    }

    async fn check_pin(self, pin: PinId) -> Result<PinState> {
        let (collector, requester) = (self.collector, self.get_requester());
        self.charge_operations(2).await;
        let Some(((body, etag), is_copy)) = self.get_pin_store().read_pin_or_copy(pin).await? else {
            return Ok(PinState::Absent);
        };
        let needed = PinState::Needed(NeededPin { successor: None });
        let Some(key) = body.get_fork_key() else {
            if !self.is_abandoned(&PinStore::format_key(pin), &etag) {
                return Ok(needed);
            }
            return Ok(PinState::Unneeded(vec![Precondition::require_etag(PinStore::format_key(pin), etag)]));
        };
        let mut stored = collector.heads.read_head(requester, key).await?;
        // Rules `CancelAbandonedReservations` and `CancelBeforeRelease`.
        if let Some(stored) = stored.as_mut().filter(|stored| stored.head.id == pin.owner_id) {
            let was_reserved = stored.head.state == DiskState::Creating;
            self.end_abandoned_creation(stored).await?;
            if was_reserved && stored.head.state == DiskState::Deleted {
                collector.request_collection(&stored.key);
            }
        }
        // Rule `KeepPinOfLostHead`: a head precedes its pin, and is never deleted.
        let fork = match stored {
            Some(stored) if stored.head.id == pin.owner_id => {
                collector.heads.follow_destinations(requester, stored).await?
            }
            // `fsck --release-pin` of release 0.5.0 leaves the copy.
            Some(occupant) if is_copy => return Ok(PinState::Unneeded(vec![occupant.to_precondition()])),
            _ => return Ok(needed),
        };
        // A copy follows the commit, so such a head has been rolled back to its reservation.
        let is_rolled_back = fork.head.was_never_live && self.get_pin_store().has_pin_copy(pin).await;
        if !is_rolled_back && !self.needs_ancestors(&fork).await? {
            return Ok(PinState::Unneeded(vec![fork.to_precondition()]));
        }
        let is_successor_allowed = !fork.head.was_never_live && !matches!(body, Pin::Format1Fork(_));
        let successor = is_successor_allowed.then(|| Successor { key: key.clone(), disk_id: pin.owner_id });
        Ok(PinState::Needed(NeededPin { successor }))
    }
}

/// Returns what may be released of `snapshots` if they have no pins.
pub(super) fn get_pending_releases(snapshots: &[Snapshot]) -> BTreeMap<SnapshotId, Release> {
    let get_release = |snapshot: &Snapshot| match snapshot.name {
        None => Some((snapshot.id, Release::MarkedSnapshot)),
        Some(_) => Some((snapshot.id, Release::PreviousManifest(snapshot.previous_manifest.clone()?))),
    };
    snapshots.iter().filter_map(get_release).collect()
}
