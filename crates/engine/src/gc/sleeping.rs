//! Collecting one disk from its head in the store.

use std::collections::BTreeSet;
use std::time::Duration;

use wakedisk_format::{DiskKey, DiskState, Head, LogState, PackId, Snapshot, SnapshotId};
use wakedisk_store::Class;

use super::compaction::{Victim, is_relocation_needed};
use super::gaps::MAX_GAP_COUNT;
use super::inheritance::{find_erasure_pack, find_unmerged_pack, has_packs};
use super::roots::{Roots, get_own_runs};
use super::snapshot_merges::{MergeCriterion, Prefixes};
use super::{DiskOutcome, GcContext, PUT_COST};
use crate::bucket::{HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::index::{PackSink, update_manifest};
use crate::packs::inventory::Inventory;
use crate::packs::manifest::Manifest;
use crate::packs::rewrite::{Rewrite, move_fragments, select_unchanged};
use crate::packs::writer::PackWriter;
use crate::protocol;
use crate::protocol::head::Substitution;

/// Leaves a wake enough time to read and swap the head between two steps.
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// What remains after this many rounds of maintenance is left to the next pass.
const MAX_ROUND_COUNT: usize = 8;
/// A disk whose head changes during so many collections in a row is left to the next pass.
const MAX_CONFLICT_COUNT: usize = 4;

/// Returns whether the watermark must rise before `victims` are copied, so that failed attempts do not accumulate. Fewer
/// orphans may be the copies of a running collector, which that swap would preempt.
fn has_abandoned_copies(inventory: &Inventory, roots: &Roots, victims: &[Victim]) -> bool {
    let orphan_bytes: u64 = inventory.iter().filter(|(pack, _)| !roots.contains(**pack)).map(|(_, size)| size).sum();
    orphan_bytes > 2 * victims.iter().map(|victim| victim.live_bytes).sum::<u64>()
}

impl<'a> GcContext<'a> {
    /// Collects the disk at `key`. A disk that is awake is left to its holder, unless `is_awake_swept`.
    pub(super) async fn collect_disk(self, key: &DiskKey, is_awake_swept: bool) -> DiskOutcome {
        let mut outcome = DiskOutcome::default();
        let (mut conflict_count, mut gap_count) = (0, 0);
        let result = loop {
            let attempt = self.restart();
            let result = attempt.read_and_collect_head(key, is_awake_swept, &mut outcome).await;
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
        if let Err(error) = result {
            // The pages of a head version that has been replaced are garbage, so their absence is no damage.
            let current = self.collector.heads.read_existing_head(self.get_requester(), key).await;
            let is_current = current.ok().is_none_or(|current| Some(current.etag) == outcome.version);
            if is_current || matches!(error, EngineError::Store(_)) {
                self.report_error(key, &error);
            }
        }
        outcome
    }

    async fn read_and_collect_head(self, key: &DiskKey, is_awake_swept: bool, outcome: &mut DiskOutcome) -> Result<()> {
        self.charge_operations(1).await;
        let mut stored = self.collector.heads.read_existing_head(self.get_requester(), key).await?;
        let result = self.collect_head(&mut stored, is_awake_swept, outcome).await;
        outcome.version = Some(stored.etag.clone());
        // The disk is retained, or its forks keep it.
        if result.is_ok()
            && stored.head.is_pin_needed()
            && matches!(stored.head.state, DiskState::SoftDeleted | DiskState::Deleted)
        {
            return self.remove_index_entries(&stored, false).await;
        }
        result
    }

    /// Keeps `stored` at the newest version that it works from.
    async fn collect_head(
        self,
        stored: &mut StoredHead,
        is_awake_swept: bool,
        outcome: &mut DiskOutcome,
    ) -> Result<()> {
        let config = &self.collector.config.gc;
        self.end_abandoned_creation(stored).await?;
        if stored.head.state == DiskState::Creating {
            return Ok(());
        }
        if matches!(stored.head.state, DiskState::SoftDeleted | DiskState::Moved)
            && !self.expire_disk(stored, outcome).await?
        {
            return Ok(());
        }
        if self.is_held(stored).await? {
            if is_awake_swept {
                self.delete_garbage(&self.load_all_snapshots(stored.clone()).await?, outcome).await?;
            }
            return Ok(());
        }
        let is_tombstone = stored.head.state == DiskState::Deleted;
        // Rule `SkipTransferredTombstone`.
        if let Some(successor) = stored.head.successor.clone() {
            if !self.release_successor(stored).await? {
                outcome.successor = Some(successor.key);
                return self.delete_garbage_pages(stored).await;
            }
            outcome.affected_disks.push(successor.key);
        } else if is_tombstone && stored.head.is_pin_needed() {
            if !self.release_tombstone_snapshots(stored).await? {
                return Ok(());
            } else if let Some(successor) = &stored.head.successor {
                outcome.affected_disks.extend([successor.key.clone(), stored.key.clone()]);
                return Ok(());
            }
        }
        *stored = self.load_all_snapshots(stored.clone()).await?;
        if let Some(now) = self.find_due_expiry(&stored.head) {
            let mut head = stored.head.clone();
            protocol::head::mark_expired_snapshots(&mut head, now);
            if !self.swap_head(stored, head).await? {
                return Ok(());
            }
        }

        for _ in 0..MAX_ROUND_COUNT {
            let releases =
                if is_tombstone { Default::default() } else { self.find_released_snapshots(&stored.head).await? };
            if !releases.is_empty() {
                let mut head = stored.head.clone();
                protocol::head::release_snapshots(&mut head, &releases);
                if !self.swap_head(stored, head).await? {
                    break;
                }
            }
            let head = &stored.head;
            let (mut roots, inventory) = self.delete_garbage(stored, outcome).await?;
            if !head.is_pin_needed() {
                return self.finalize_tombstone(stored.clone(), outcome).await;
            } else if is_tombstone {
                break;
            }

            // Until a merge that is due, much of what counts as live may have been overwritten.
            let unmerged_pack = find_unmerged_pack(head, &roots)
                .or_else(|| find_erasure_pack(head, &roots))
                .or_else(|| roots.find_outweighed_pack(&self.collector.config, &head.manifest));
            let is_merge_due =
                unmerged_pack.is_some() || roots.find_due_run(&self.collector.config.index, &head.manifest).is_some();
            // After a crash, the watermark is behind.
            let has_orphans = inventory.keys().any(|pack| !roots.contains(*pack));
            let mut pinned_ids = BTreeSet::new();
            let prefixes = match unmerged_pack {
                Some(_) => Prefixes::new(),
                None => self.find_snapshot_merges(head, &roots, MergeCriterion::BlocksOrBytes, &mut pinned_ids).await?,
            };
            let is_merge_due = is_merge_due || !prefixes.is_empty();
            let mut victims = match is_merge_due {
                true => Vec::new(),
                false => self.select_victims(head, &mut roots, &inventory, &mut pinned_ids).await?,
            };
            if victims.is_empty() && !is_merge_due && !has_orphans {
                // A later pass has to measure the retention of a soft-deleted disk.
                outcome.is_settled =
                    head.state == DiskState::Live && !head.snapshots.iter().any(Snapshot::is_awaiting_release);
                outcome.next_expiry = protocol::head::find_next_expiry(head);
                break;
            }
            if self.is_dry_run {
                self.estimate_compaction(&victims);
                break;
            }
            // A holder that did not sleep the disk may be alive, and maintenance would stop it from re-attaching.
            let is_released = !protocol::head::may_be_reattached(head);
            if !is_released && self.observe_version(&stored.key, &stored.etag) < config.reattach_timeout {
                break;
            } else if self.is_maintenance_deferred {
                self.collector.request_maintenance(&stored.key);
                break;
            }
            if has_abandoned_copies(&inventory, &roots, &victims) {
                victims.clear();
            }
            // Erasing inherited packs may copy the whole disk, which one swap per second would draw out.
            let is_relocated =
                is_relocation_needed(&victims, &roots) || victims.iter().all(|victim| victim.pack.disk_id != head.id);
            let is_done = match is_relocated {
                _ if !prefixes.is_empty() => self.merge_snapshots(stored, prefixes, pinned_ids).await?,
                _ if victims.is_empty() => {
                    let _permit = self.collector.state.sleeping_steps.acquire().await;
                    let rewrite =
                        Rewrite { evacuated_packs: unmerged_pack.into_iter().collect(), ..Rewrite::default() };
                    self.publish_rewrite(stored, rewrite).await?
                }
                true => self.relocate_victims(stored, &roots, victims, pinned_ids).await?,
                false => self.maintain_disk(stored, &roots, victims).await?,
            };
            if !is_done {
                break;
            }
        }
        Ok(())
    }

    /// Deletes the objects that `stored` owns and shows to be garbage. Returns its roots, and the packs that remain.
    async fn delete_garbage(self, stored: &StoredHead, outcome: &mut DiskOutcome) -> Result<(Roots, Inventory)> {
        self.delete_garbage_pages(stored).await?;
        let head = &stored.head;
        // A damaged ancestor does not keep the disk's own garbage stored.
        let inherited = self.find_inherited_disks(head).await;
        let mut roots = Roots::new(head, inherited.as_deref().unwrap_or_default());
        roots.ancestor_preconditions = self.create_preconditions(inherited.as_deref().unwrap_or_default());
        let disk_ids = roots.disk_ids.clone();
        let (result, mut inventory) = futures::join!(self.update_roots(&mut roots, head), self.list_packs(&disk_ids));
        result?;
        let (listed, garbage) = (inventory.clone(), roots.extract_garbage(head, &mut inventory));
        self.delete_objects(
            &garbage,
            &roots.list_preconditions(head, self.create_precondition(&stored.key, head), &garbage),
        )
        .await?;
        let mut inherited = inherited?;
        let is_emptied =
            |ancestor: &&StoredHead| has_packs(&listed, ancestor.head.id) && !has_packs(&inventory, ancestor.head.id);
        outcome.affected_disks.extend(inherited.iter().filter(is_emptied).map(|ancestor| ancestor.key.clone()));
        self.write_shortcuts(&mut inherited, &inventory).await?;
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
        self.charge_writes(PUT_COST).await;
        // A restored bucket can have this version of the head, with other pins and without the uploaded packs.
        let swap = self.collector.heads.swap_head(self.get_requester(), stored, head);
        let Some(write) = self.collector.logs.run_while_continuous(self.start_time, swap).await? else {
            return Ok(None);
        };
        let HeadWrite::Written(written) = write? else { return Ok(Some(false)) };
        *stored = written;
        // A page of a tombstone may be damaged, and need never be read.
        if stored.head.state != DiskState::Deleted {
            *stored = self.load_all_snapshots(stored.clone()).await?;
        }
        Ok(Some(true))
    }

    /// Empties `victims`, which snapshots may reference, with one swap. Returns false if it was preempted.
    async fn relocate_victims(
        self,
        stored: &mut StoredHead,
        roots: &Roots,
        victims: Vec<Victim>,
        pinned_ids: BTreeSet<SnapshotId>,
    ) -> Result<bool> {
        let _permit = self.collector.state.relocations.acquire().await;
        let allocate_pack = || self.allocate_maintenance_pack(&stored.head);
        let mut sink = PackSink::new(self.get_maintenance_writer(), &allocate_pack);
        let relocation = self.relocate_blocks(&sink, &stored.head, roots, victims, pinned_ids).await?;
        let substitution = self.prepare_substitution(&mut sink, &stored.head, roots, &relocation).await?;
        sink.finish().await;
        let is_published = self.publish_substitution(stored, &substitution).await?;
        self.update_reports(|report| report.moved_bytes += if is_published { relocation.get_moved_bytes() } else { 0 });
        Ok(is_published)
    }

    async fn merge_snapshots(
        self,
        stored: &mut StoredHead,
        prefixes: Prefixes,
        pinned_ids: BTreeSet<SnapshotId>,
    ) -> Result<bool> {
        let _permit = self.collector.state.relocations.acquire().await;
        let allocate_pack = || self.allocate_maintenance_pack(&stored.head);
        let sink = PackSink::new(self.get_maintenance_writer(), &allocate_pack);
        let substitution = self.merge_prefixes(sink, prefixes, pinned_ids).await?;
        self.publish_substitution(stored, &substitution).await
    }

    async fn publish_substitution(self, stored: &mut StoredHead, substitution: &Substitution) -> Result<bool> {
        self.charge_writes(2 * PUT_COST).await;
        let (mut head, wake_nonce) = (stored.head.clone(), self.collector.environment.generate_random());
        protocol::head::publish_maintenance(&mut head, stored.head.manifest.clone(), wake_nonce);
        protocol::head::substitute_runs(&mut head, substitution);
        Box::pin(self.swap_rewritten_head(stored, head)).await
    }

    fn get_maintenance_writer(self) -> PackWriter<'a> {
        PackWriter { packs: &self.collector.packs, requester: self.get_requester(), is_cached: false }
    }

    fn allocate_maintenance_pack(self, head: &Head) -> PackId {
        let position = protocol::head::get_maintenance_position(head, self.collector.environment.generate_random());
        PackId { disk_id: head.id, position }
    }

    fn estimate_compaction(self, victims: &[Victim]) {
        self.update_reports(|report| {
            report.deleted_object_count += victims.len() as u64;
            report.deleted_bytes += victims.iter().map(|victim| victim.size).sum::<u64>();
            report.moved_bytes += victims.iter().map(|victim| victim.live_bytes).sum::<u64>();
        });
    }

    /// Empties `victims`, which only the current content references. Returns false if it was preempted.
    async fn maintain_disk(mut self, stored: &mut StoredHead, roots: &Roots, victims: Vec<Victim>) -> Result<bool> {
        let _permit = self.collector.state.sleeping_steps.acquire().await;
        let mut plan = self.plan_compaction(get_own_runs(&roots.disk_ids, &stored.head.manifest), &[], victims).await?;
        let (mut delay, mut evacuated_packs) = (Duration::ZERO, BTreeSet::new());
        while let Some(victims) = plan.take_step(self.collector.config.pack_size) {
            tokio::time::sleep(std::mem::replace(&mut delay, STEP_INTERVAL)).await;
            let live_bytes = self.charge_step(&victims).await;
            let mut rewrite = self.prepare_rewrite(&stored.head.manifest, &victims).await?;
            // Releasing packs may take a merge of the whole manifest, so only the last step does it.
            evacuated_packs.append(&mut rewrite.evacuated_packs);
            if plan.is_empty() {
                rewrite.evacuated_packs.append(&mut evacuated_packs);
            }
            if !self.publish_rewrite(stored, rewrite).await? {
                return Ok(false);
            }
            self.update_reports(|report| report.moved_bytes += live_bytes);
            // The next step relies only on its own packs, and on a version of the head that has no holder.
            self = self.restart();
        }
        Ok(true)
    }

    /// A wake, a checkpoint and a sleep in one swap, so that the disk is never held and any other swap preempts it.
    /// It merges the runs that are due, and raises the watermark.
    async fn publish_rewrite(self, stored: &mut StoredHead, rewrite: Rewrite) -> Result<bool> {
        let (collector, requester, mut head) = (self.collector, self.get_requester(), stored.head.clone());
        let allocate_pack = || self.allocate_maintenance_pack(&stored.head);
        let writer = self.get_maintenance_writer();
        let moved = move_fragments(writer, allocate_pack(), rewrite.fragments).await?;
        let base = Manifest::new(head.manifest.clone());
        let changes = select_unchanged(&collector.packs.pages, requester, &base, moved).await?;
        let mut sink = PackSink::new(writer, &allocate_pack);
        let mut manifest = update_manifest(&mut sink, &base.reference, &changes, &rewrite.evacuated_packs).await?;
        if let Some((_, history)) = &rewrite.history {
            manifest.history = Some(sink.append_payload(history));
        }
        if manifest != base.reference {
            self.charge_writes(2 * PUT_COST).await;
        }
        sink.finish().await;
        protocol::head::publish_maintenance(&mut head, manifest, collector.environment.generate_random());
        Box::pin(self.swap_rewritten_head(stored, head)).await
    }
}
