//! Collecting one disk from its head in the store.

use std::collections::BTreeSet;

use wakedisk_format::{DiskId, DiskKey, DiskState, GcEntry, Head, LogState, Snapshot};
use wakedisk_store::Class;

use super::gaps::MAX_GAP_COUNT;
use super::inheritance::has_packs;
use super::roots::Roots;
use super::tombstones::SuccessorRole;
use super::{DiskOutcome, GcContext, PUT_COST, Scope};
use crate::bucket::{HeadWrite, StoredHead, check_later_packs};
use crate::error::{EngineError, Result};
use crate::packs::inventory::Inventory;
use crate::protocol;

/// What remains after this many rounds of maintenance is left to a later entry.
const MAX_ROUND_COUNT: usize = 8;
/// A disk whose head changes during so many collections in a row is left to a later entry.
const MAX_CONFLICT_COUNT: usize = 4;
const MAX_RELEASE_ATTEMPT_COUNT: usize = 8;
/// The ancestors that a tombstone reads after the release of its successor, which has usually emptied them all.
const MAX_RELEASED_ANCESTOR_COUNT: usize = 24;

impl GcContext<'_> {
    /// Collects the disk at `key`, unless `entry` no longer applies to it.
    pub(super) async fn collect_disk(self, key: &DiskKey, entry: &GcEntry, is_successor_followed: bool) -> DiskOutcome {
        let mut outcome = DiskOutcome::default();
        let (mut conflict_count, mut gap_count) = (0, 0);
        let result = loop {
            let attempt = self.restart();
            let result = attempt.read_and_collect_head(key, entry, is_successor_followed, &mut outcome).await;
            match self.collector.logs.is_continuous_since(attempt.start_time) {
                true => conflict_count += 1,
                false => gap_count += 1,
            }
            let is_last_attempt = conflict_count == MAX_CONFLICT_COUNT || gap_count == MAX_GAP_COUNT;
            if !matches!(result, Err(EngineError::Conflict(_))) || is_last_attempt {
                break result;
            }
        };
        self.update_reports(|report| report.disk_count += 1);
        // The collection of a disk that was purged meanwhile may have preceded the uploads.
        if outcome.has_unpublished_uploads
            && let Ok(current) = self.collector.heads.resolve_head(self.get_requester(), key).await
            && current.head.state == DiskState::Deleted
        {
            self.collector.request_collection(&current.key);
            outcome.affected_disks.push(current.key);
        }
        if let Err(error) = result {
            // An index has led a pass to a lost head, which `fsck` reports.
            if self.scope == Scope::Request
                && outcome.version.is_none()
                && self.collector.heads.read_head(self.get_requester(), key).await == Ok(None)
            {
                return outcome;
            }
            self.update_follow_up(|follow_up| follow_up.has_failed = true);
            // The pages of a head version that has been replaced are garbage, so their absence is no damage.
            let current = self.collector.heads.read_existing_head(self.get_requester(), key).await;
            let is_current = current.ok().is_none_or(|current| Some(current.etag) == outcome.version);
            if is_current || matches!(error, EngineError::Store(_)) {
                self.report_error(key, &error);
            }
        }
        outcome
    }

    async fn read_and_collect_head(
        self,
        key: &DiskKey,
        entry: &GcEntry,
        is_successor_followed: bool,
        outcome: &mut DiskOutcome,
    ) -> Result<()> {
        self.charge_operations(1).await;
        let mut stored = self.collector.heads.read_existing_head(self.get_requester(), key).await?;
        let inventory = self.collector.state.awake_disks.take_slept_inventory(key, &stored.head);
        // After a conflict, the version that `entry` applied to may be gone.
        if outcome.version.is_none() && !self.is_applicable(entry, &stored).await? {
            return Ok(());
        }
        let initial_etag = stored.etag.clone();
        let result = async {
            match self.advance_state(&mut stored, is_successor_followed, outcome).await? {
                true if stored.etag == initial_etag && self.is_left_cold(&stored.head).await? => Ok(()),
                true => self.collect_packs(&mut stored, inventory.filter(|_| entry.epoch.is_some()), outcome).await,
                false => Ok(()),
            }
        };
        let result = result.await;
        outcome.version = Some(stored.etag.clone());
        if let Some(pin) = stored.head.get_parent_pin().filter(|_| stored.head.is_pin_needed()) {
            self.ensure_pin_copy(pin).await;
        }
        // A scan that changes nothing has found a purge that was announced long ago.
        let is_new = self.scope == Scope::Entry || stored.etag != initial_etag;
        if stored.head.state == DiskState::Deleted && !stored.head.was_never_live && is_new && !self.is_dry_run {
            self.collector.state.pending_notice.add_disk(stored.head.id, !stored.head.is_pin_needed());
        }
        // The disk is retained, or its forks keep it.
        if result.is_ok()
            && stored.head.is_pin_needed()
            && matches!(stored.head.state, DiskState::SoftDeleted | DiskState::Deleted)
        {
            return self.remove_index_entries(&stored, false).await;
        }
        result
    }

    /// The entry of a sleep also applies to later epochs, because a short wake collects nothing.
    async fn is_applicable(self, entry: &GcEntry, stored: &StoredHead) -> Result<bool> {
        if stored.head.state != DiskState::Live {
            return Ok(entry.epoch.is_none() && entry.expires_at.is_none());
        }
        let Some(expires_at) = entry.expires_at else { return Ok(true) };
        Ok(protocol::head::find_next_expiry(&self.load_all_snapshots(stored.clone()).await?.head) == Some(expires_at))
    }

    /// Makes the transitions that are due for `stored`, and keeps it at the newest version. Returns whether its packs are
    /// to be collected.
    async fn advance_state(
        self,
        stored: &mut StoredHead,
        is_successor_followed: bool,
        outcome: &mut DiskOutcome,
    ) -> Result<bool> {
        self.end_abandoned_creation(stored).await?;
        if stored.head.state == DiskState::Creating
            || matches!(stored.head.state, DiskState::SoftDeleted | DiskState::Moved)
                && !self.expire_disk(stored, outcome).await?
        {
            // The destination of an undelete takes over all work, not only that of an owner.
            outcome.affected_disks.extend(outcome.owner.take().filter(|_| is_successor_followed));
            return Ok(false);
        }
        if self.is_held(stored).await? {
            if self.scope != Scope::Scan {
                self.notify_holder(stored);
                let stored = self.load_all_snapshots(stored.clone()).await?;
                self.delete_garbage(&stored, None, &mut BTreeSet::new(), outcome).await?;
            }
            return Ok(false);
        }
        let had_successor = stored.head.successor.is_some();
        if !had_successor
            && !self.is_followed_owner
            && stored.head.state == DiskState::Deleted
            && stored.head.is_pin_needed()
            && !self.release_tombstone_snapshots(stored).await?
        {
            return Ok(false);
        }
        // Rule `SkipTransferredTombstone`.
        if let Some(successor) = stored.head.successor.clone() {
            outcome.has_transferred |= !had_successor;
            outcome.is_follow_up_credited |= !had_successor;
            if self.is_dry_run && !had_successor {
                return Ok(false);
            }
            match self.release_successor(stored, &successor).await? {
                SuccessorRole::Finished => {}
                SuccessorRole::Released => outcome.affected_disks.push(successor.key),
                role => {
                    // A transfer does not change the successor's head, and the host that made it may have stopped since.
                    let may_have_late_packs =
                        role == SuccessorRole::OwnsPacks && had_successor && !self.is_affected_disk;
                    // A job that did so for each affected disk would never end. It enqueues one that has late uploads.
                    let is_followed =
                        !had_successor || is_successor_followed && (!self.is_affected_disk || self.job.is_none());
                    if is_followed || may_have_late_packs {
                        let owner = self.follow_successors(stored, may_have_late_packs).await?;
                        outcome.owner = owner.filter(|_| is_followed || self.scope == Scope::Scan);
                    }
                    outcome.is_settled = true;
                    return self.delete_garbage_pages(stored, &mut BTreeSet::new()).await.map(|()| false);
                }
            }
            outcome.has_released_successor = true;
        }
        *stored = self.load_all_snapshots(stored.clone()).await?;
        let Some(expiry) = self.find_due_expiry(&stored.head).await else { return Ok(true) };
        let mut head = stored.head.clone();
        expiry.apply_to(&mut head);
        self.swap_head(stored, head).await
    }

    /// Only the holder releases the snapshots of an awake disk, and merges the runs that it has inherited.
    fn notify_holder(self, StoredHead { key, head, .. }: &StoredHead) {
        let collector = self.collector;
        if head.holder.as_ref().is_some_and(|holder| collector.logs.contains(holder.log_id)) {
            collector.state.awake_disks.deliver_notice(key);
        } else if !self.is_dry_run {
            collector.queue.notify_holder(key, head);
        }
    }

    /// Keeps `stored` at the newest version that it works from. `slept_inventory` has the packs of a disk that this host has
    /// just put to sleep.
    async fn collect_packs(
        self,
        stored: &mut StoredHead,
        mut slept_inventory: Option<Inventory>,
        outcome: &mut DiskOutcome,
    ) -> Result<()> {
        let (is_tombstone, has_just_slept) = (stored.head.state == DiskState::Deleted, slept_inventory.is_some());
        let mut checked_ids = BTreeSet::new();
        // Its pins are deleted too, even if it has no garbage.
        if !stored.head.is_pin_needed() {
            if !self.check_references(&stored.key, &stored.head).await? {
                return self.remove_index_entries(stored, false).await;
            }
            checked_ids.insert(stored.head.id);
        }
        for round in 0..=MAX_ROUND_COUNT {
            let is_current = is_tombstone || self.release_snapshots(stored).await?;
            let (mut roots, inventory) =
                self.delete_garbage(stored, slept_inventory.take(), &mut checked_ids, outcome).await?;
            let head = &stored.head;
            if !head.is_pin_needed() {
                return self.finalize_tombstone(stored.clone(), outcome).await;
            } else if is_tombstone || !is_current {
                break;
            }
            let next_expiry = protocol::head::find_next_expiry(head).filter(|_| head.state == DiskState::Live);
            self.update_follow_up(|follow_up| follow_up.next_expiry = next_expiry);
            let Some(plan) = self.plan_maintenance(head, &mut roots, &inventory).await? else {
                outcome.is_settled = !head.snapshots.iter().any(Snapshot::is_awaiting_release);
                break;
            };
            // Maintenance would raise the watermark above such a pack.
            check_later_packs(&stored.key, head, inventory.keys().copied())?;
            // A pack of the next maintenance is an orphan, unless that was published, and has replaced a pack of `head`.
            if inventory.keys().any(|pack| pack.disk_id == head.id && pack.position.epoch > head.epoch) {
                self.check_referenced_packs(head).await?;
            }
            let config = &self.collector.config.gc;
            if self.is_dry_run {
                self.estimate_compaction(&plan.victims);
            // A holder that did not sleep the disk may be alive, and maintenance would stop it from re-attaching.
            } else if protocol::head::may_be_reattached(head) && !self.has_reattach_timeout_passed(stored).await {
            } else if has_just_slept || round == MAX_ROUND_COUNT {
                // A wake or a purge often follows a sleep, and would discard the work.
                let epoch = Some(head.epoch).filter(|_| head.state == DiskState::Live);
                self.collector
                    .queue
                    .defer_entry(GcEntry { epoch, ..GcEntry::from_key(&stored.key) }, config.pass_interval);
            } else if self.is_maintenance_deferred {
                outcome.is_maintenance_due = true;
            } else {
                self.charge_operations(1).await;
                self.collector.heads.check_not_hidden(self.get_requester(), stored).await?;
                outcome.has_unpublished_uploads = true;
                if self.run_maintenance(stored, &roots, &inventory, plan).await? {
                    outcome.has_unpublished_uploads = false;
                    continue;
                }
            }
            break;
        }
        Ok(())
    }

    /// Drops what no pin needs of the snapshots of `stored`. Forks of the current content can swap the head faster than the
    /// pins are checked, so a conflict applies the result to the newer version. Returns false if that is not possible.
    async fn release_snapshots(self, stored: &mut StoredHead) -> Result<bool> {
        let releases = self.find_released_snapshots(&stored.head).await?;
        for _ in 0..MAX_RELEASE_ATTEMPT_COUNT {
            let mut head = stored.head.clone();
            protocol::head::release_snapshots(&mut head, &releases);
            if head == stored.head || self.swap_head(stored, head).await? {
                return Ok(true);
            }
            self.charge_operations(1).await;
            let current = self.collector.heads.read_existing_head(self.get_requester(), &stored.key).await?;
            let get_identity = |head: &Head| (head.id, head.state, head.epoch, head.holder.clone());
            if get_identity(&current.head) != get_identity(&stored.head) || current.head.destination.is_some() {
                break;
            }
            *stored = self.load_all_snapshots(current).await?;
        }
        Ok(false)
    }

    /// Deletes the objects that `stored` owns and shows to be garbage. Returns its roots, and the packs that remain.
    /// `own_packs` replaces the listing of a disk that has inherited none.
    async fn delete_garbage(
        self,
        stored: &StoredHead,
        own_packs: Option<Inventory>,
        checked_ids: &mut BTreeSet<DiskId>,
        outcome: &mut DiskOutcome,
    ) -> Result<(Roots, Inventory)> {
        self.delete_garbage_pages(stored, checked_ids).await?;
        let head = &stored.head;
        // A damaged ancestor does not keep the disk's own garbage stored.
        let max_count = if outcome.has_released_successor { MAX_RELEASED_ANCESTOR_COUNT } else { usize::MAX };
        let inherited = self.find_nearest_inherited_disks(head, max_count).await;
        let mut roots = Roots::new(head, inherited.as_deref().unwrap_or_default());
        roots.ancestor_preconditions = self.create_preconditions(inherited.as_deref().unwrap_or_default());
        let disk_ids = roots.disk_ids.clone();
        let list_packs = async {
            match own_packs.filter(|_| disk_ids.len() == 1) {
                Some(inventory) => inventory,
                None => self.list_packs(&disk_ids).await,
            }
        };
        let (result, mut inventory) = futures::join!(self.update_roots(&mut roots, head), list_packs);
        result?;
        let (listed, garbage) = (inventory.clone(), roots.extract_garbage(head, &mut inventory));
        self.check_garbage(checked_ids, &stored.key, head, &roots.ancestor_keys, &garbage).await?;
        self.delete_objects(
            &garbage,
            &roots.list_preconditions(head, self.create_precondition(&stored.key, head), &garbage),
        )
        .await?;
        if !self.is_dry_run {
            self.collector.state.pending_notice.add_ancestors(head, &garbage);
        }
        let mut inherited = inherited?;
        if head.is_pin_needed() {
            self.write_shortcuts(&mut inherited, &inventory).await?;
            let is_emptied = |ancestor: &&StoredHead| {
                has_packs(&listed, ancestor.head.id) && !has_packs(&inventory, ancestor.head.id)
            };
            let unskipped = inherited.first().into_iter().chain(inherited.last());
            outcome.affected_disks.extend(unskipped.filter(is_emptied).map(|ancestor| ancestor.key.clone()));
            outcome.affected_disks.extend(self.find_releasable_ancestor(&inherited, &inventory).await?);
        } else {
            // Its pin may keep the data of another disk, which must not wait for the release of each tombstone in between.
            let oldest = inherited.last().filter(|_| !outcome.has_released_successor || listed.len() > inventory.len());
            outcome.affected_disks.extend(oldest.map(|oldest| oldest.key.clone()));
        }
        Ok((roots, inventory))
    }

    pub(super) async fn is_held(self, stored: &StoredHead) -> Result<bool> {
        let Some(holder) = &stored.head.holder else { return Ok(false) };
        self.charge_operations(1).await;
        let descriptor = self.collector.descriptors.read_descriptor(Class::Gc, holder.log_id).await?.descriptor;
        match descriptor.state {
            LogState::Recovered(_) => {
                Ok(descriptor.is_damaged(&stored.key) || descriptor.is_head_outdated(&stored.head))
            }
            LogState::Active | LogState::Sealing => Ok(true),
        }
    }

    /// Replaces the head of a disk that nobody holds. Returns false if another swap preempted this one.
    pub(super) async fn swap_head(self, stored: &mut StoredHead, head: Head) -> Result<bool> {
        let describe_gap = || EngineError::Conflict("the host's heartbeats failed during the collection".to_owned());
        self.try_swap_head(stored, head).await?.ok_or_else(describe_gap)
    }

    /// Like [`Self::swap_head`]. Returns `None` after a gap in the heartbeats, and the swap may then have taken effect.
    pub(super) async fn try_swap_head(self, stored: &mut StoredHead, mut head: Head) -> Result<Option<bool>> {
        protocol::head::clear_recovered_holder(&mut head);
        if self.is_dry_run {
            stored.head = head;
            return Ok(Some(true));
        }
        // The steps of a purge are as frequent as the requests of users, and each costs the store what a DELETE does.
        self.charge_writes(if head.state == DiskState::Deleted { 1 } else { PUT_COST }).await;
        // A restored bucket can have this version of the head, with other pins and without the uploaded packs.
        let swap = self.collector.heads.swap_head(self.get_requester(), stored, head);
        let Some(write) = self.collector.logs.run_while_continuous(self.start_time, swap).await? else {
            return Ok(None);
        };
        let HeadWrite::Written(written) = write? else {
            self.update_follow_up(|follow_up| follow_up.has_failed = true);
            return Ok(Some(false));
        };
        *stored = written;
        // A page of a tombstone may be damaged, and need never be read.
        if stored.head.state != DiskState::Deleted {
            *stored = self.load_all_snapshots(stored.clone()).await?;
        }
        Ok(Some(true))
    }
}
