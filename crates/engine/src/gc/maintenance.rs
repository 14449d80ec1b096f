//! The merges and compactions of a disk that nobody holds.

use std::collections::BTreeSet;
use std::time::Duration;

use wakedisk_format::{Head, PackId, SnapshotId};

use super::compaction::{Victim, is_relocation_needed};
use super::inheritance::{find_erasure_pack, find_unmerged_pack};
use super::roots::{Roots, get_own_runs};
use super::snapshot_merges::{MergeCriterion, Prefixes};
use super::{GcContext, PUT_COST};
use crate::bucket::StoredHead;
use crate::error::Result;
use crate::packs::index::{PackSink, update_manifest};
use crate::packs::inventory::Inventory;
use crate::packs::manifest::Manifest;
use crate::packs::rewrite::{Rewrite, move_fragments, select_unchanged};
use crate::packs::writer::PackWriter;
use crate::protocol;
use crate::protocol::head::Substitution;
use crate::tenants::DiskKeys;

/// Leaves a wake enough time to read and swap the head between two steps.
const STEP_INTERVAL: Duration = Duration::from_secs(1);

/// One round of maintenance. Without `prefixes` or `victims`, it merges the runs that are due and raises the watermark.
pub(super) struct MaintenancePlan {
    unmerged_pack: Option<PackId>,
    prefixes: Prefixes,
    pub victims: Vec<Victim>,
    pinned_ids: BTreeSet<SnapshotId>,
}

/// Returns whether the watermark must rise before `victims` are copied, so that failed attempts do not accumulate. Fewer
/// orphans may be the copies of a running collector, which that swap would preempt.
fn has_abandoned_copies(inventory: &Inventory, roots: &Roots, victims: &[Victim]) -> bool {
    let orphan_bytes: u64 = inventory.iter().filter(|(pack, _)| !roots.contains(**pack)).map(|(_, size)| size).sum();
    orphan_bytes > 2 * victims.iter().map(|victim| victim.live_bytes).sum::<u64>()
}

impl<'a> GcContext<'a> {
    /// Returns `None` if no maintenance is due. `inventory` has no garbage below the watermark.
    pub(super) async fn plan_maintenance(
        self,
        head: &Head,
        roots: &mut Roots,
        inventory: &Inventory,
    ) -> Result<Option<MaintenancePlan>> {
        // Until a merge that is due, much of what counts as live may have been overwritten.
        let unmerged_pack = find_unmerged_pack(head, roots)
            .or_else(|| find_erasure_pack(head, roots))
            .or_else(|| roots.find_outweighed_pack(&self.collector.config, &head.manifest));
        let is_merge_due =
            unmerged_pack.is_some() || roots.find_due_run(&self.collector.config.index, &head.manifest).is_some();
        // After a crash, the watermark is behind.
        let has_orphans = inventory.keys().any(|pack| !roots.contains(*pack));
        // The others have just been released.
        let pinned_snapshots = head.snapshots.iter().filter(|snapshot| snapshot.is_awaiting_release());
        let mut pinned_ids = BTreeSet::from_iter(pinned_snapshots.map(|snapshot| snapshot.id));
        let prefixes = match unmerged_pack {
            Some(_) => Prefixes::new(),
            None => self.find_snapshot_merges(head, roots, MergeCriterion::BlocksOrBytes, &mut pinned_ids).await?,
        };
        let is_merge_due = is_merge_due || !prefixes.is_empty();
        let victims = match is_merge_due {
            true => Vec::new(),
            false => self.select_victims(head, roots, inventory, &mut pinned_ids).await?,
        };
        let is_due = !victims.is_empty() || is_merge_due || has_orphans;
        Ok(is_due.then_some(MaintenancePlan { unmerged_pack, prefixes, victims, pinned_ids }))
    }

    /// Returns false if another swap preempted it.
    pub(super) async fn run_maintenance(
        self,
        stored: &mut StoredHead,
        roots: &Roots,
        inventory: &Inventory,
        MaintenancePlan { unmerged_pack, prefixes, mut victims, pinned_ids }: MaintenancePlan,
    ) -> Result<bool> {
        if has_abandoned_copies(inventory, roots, &victims) {
            victims.clear();
        }
        // Only compaction needs keys. Without them, the watermark still rises, so that orphans are deleted.
        if !victims.is_empty()
            && let Err(error) = self.load_keys(&stored.head).await
        {
            if inventory.keys().all(|pack| roots.contains(*pack)) {
                return Err(error);
            }
            victims.clear();
        }
        // Erasing inherited packs may copy the whole disk, which one swap per second would draw out.
        let is_relocated =
            is_relocation_needed(&victims, roots) || victims.iter().all(|victim| victim.pack.disk_id != stored.head.id);
        match is_relocated {
            _ if !prefixes.is_empty() => self.merge_snapshots(stored, prefixes, pinned_ids).await,
            _ if victims.is_empty() => {
                let _permit = self.collector.state.sleeping_steps.acquire().await;
                let rewrite = Rewrite { evacuated_packs: unmerged_pack.into_iter().collect(), ..Rewrite::default() };
                self.publish_rewrite(stored, rewrite).await
            }
            true => self.relocate_victims(stored, roots, victims, pinned_ids).await,
            false => self.maintain_disk(stored, roots, victims).await,
        }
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
        let relocation = self
            .relocate_blocks(&sink, &self.load_keys(&stored.head).await?, &stored.head, roots, victims, pinned_ids)
            .await?;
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

    async fn load_keys(self, head: &Head) -> Result<DiskKeys> {
        self.collector.packs.keys.load_disk_keys(head).await
    }

    fn get_maintenance_writer(self) -> PackWriter<'a> {
        PackWriter { packs: &self.collector.packs, requester: self.get_requester(), is_cached: false }
    }

    fn allocate_maintenance_pack(self, head: &Head) -> PackId {
        let position = protocol::head::get_maintenance_position(head, self.collector.environment.generate_random());
        PackId { disk_id: head.id, position }
    }

    pub(super) fn estimate_compaction(self, victims: &[Victim]) {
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
        let pack = allocate_pack();
        let moved = match rewrite.fragments.is_empty() {
            true => Vec::new(),
            false => move_fragments(writer, &self.load_keys(&head).await?, pack, rewrite.fragments).await?,
        };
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
