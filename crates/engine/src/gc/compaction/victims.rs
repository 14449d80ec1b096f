//! Chooses the packs that compaction empties.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{DiskId, Head, PackUsage, Snapshot, SnapshotId};

use super::defragmentation::choose_scattered_victims;
use super::{MAX_VICTIM_COUNT, Victim, is_any_in_snapshot, sort_sparsest_first};
use crate::error::Result;
use crate::gc::roots::{CombinedUsage, Roots};
use crate::gc::{Collector, GcContext};
use crate::packs::inventory::Inventory;

/// Compaction starts when stored bytes exceed this multiple of live bytes, and aims for `TARGET_RATIO`.
const TRIGGER_RATIO: f64 = 1.23;
const TARGET_RATIO: f64 = 1.19;
/// If more ancestors than this have packs, the smallest are emptied until half as many remain.
pub(in crate::gc) const MAX_ANCESTOR_COUNT: usize = 16;
/// Bounds the time for which the disk's other compaction waits.
const MAX_INHERITED_VICTIM_COUNT: usize = 256;

/// Returns the referenced packs, except `immovable` ones, which stay anyway.
fn list_candidates(roots: &Roots, inventory: &Inventory, immovable: &PackUsage) -> Vec<Victim> {
    let movable = inventory.iter().filter(|(pack, _)| !immovable.contains_key(pack));
    movable.filter_map(|(&pack, &size)| Some(Victim::new(pack, size, roots.get_live_bytes(pack)?))).collect()
}

/// Returns the `candidates` to empty for their space, best first. The disk's pages have `page_bytes`.
fn choose_sparse_victims(
    collector: &Collector,
    head: &Head,
    mut candidates: Vec<Victim>,
    page_bytes: u64,
) -> Vec<Victim> {
    // Inherited packs are the oldest.
    candidates.sort_by_key(|victim| victim.pack.disk_id == head.id);
    let live_bytes = candidates.iter().map(|victim| victim.live_bytes).sum::<u64>() as f64;
    let stored_bytes = candidates.iter().map(|victim| victim.size).sum::<u64>() as f64;
    // Compaction must free more than it leaves behind. It writes pages again, which can make all of them garbage. As
    // many bytes may only seem to be garbage, because a pack's live bytes count the pages of one manifest.
    let min_freed_bytes = collector.config.gc.min_compaction_bytes.max(2 * page_bytes) as f64;
    if stored_bytes <= live_bytes * TRIGGER_RATIO || stored_bytes - live_bytes <= min_freed_bytes {
        return Vec::new();
    }

    // A young pack is still losing hot blocks, so at equal utilization an old one is the better victim.
    let score_pack = |(age, victim): (usize, Victim)| {
        let gain = (victim.size - victim.live_bytes) as f64 / victim.live_bytes.max(1) as f64;
        (gain * (age + 1) as f64, victim)
    };
    let mut scored: Vec<(f64, Victim)> = candidates.into_iter().rev().enumerate().map(score_pack).collect();
    scored.sort_by(|left, right| right.0.total_cmp(&left.0));
    let mut remaining_bytes = (stored_bytes - live_bytes * TARGET_RATIO).max(min_freed_bytes);
    let is_needed = |victim: &Victim| {
        let is_needed = remaining_bytes > 0.0;
        remaining_bytes -= (victim.size - victim.live_bytes) as f64;
        is_needed
    };
    scored.into_iter().map(|(_, victim)| victim).take_while(is_needed).take(MAX_VICTIM_COUNT).collect()
}

/// Returns the inherited packs to empty, of the `candidates` of `head`: those that hold anything which it does not
/// use, since a purge must erase that, and those of surplus ancestors.
fn choose_inherited_victims(head: &Head, mut candidates: Vec<Victim>) -> Vec<Victim> {
    candidates.retain(|victim| victim.pack.disk_id != head.id);
    let mut live_bytes = BTreeMap::<DiskId, u64>::new();
    candidates.iter().for_each(|victim| *live_bytes.entry(victim.pack.disk_id).or_default() += victim.live_bytes);
    let mut ancestor_ids: Vec<DiskId> = live_bytes.keys().copied().collect();
    ancestor_ids.sort_by_key(|id| live_bytes[id]);
    let emptied_count =
        if ancestor_ids.len() > MAX_ANCESTOR_COUNT { ancestor_ids.len() - MAX_ANCESTOR_COUNT / 2 } else { 0 };
    let emptied_ids = BTreeSet::from_iter(&ancestor_ids[..emptied_count]);
    candidates.retain(|victim| victim.live_bytes < victim.size || emptied_ids.contains(&victim.pack.disk_id));
    sort_sparsest_first(&mut candidates);
    candidates.truncate(MAX_INHERITED_VICTIM_COUNT);
    candidates
}

impl GcContext<'_> {
    /// Returns the packs to empty, best first. `pinned_ids` are the snapshots that had a pin when they were last
    /// checked. They are checked again if a snapshot would be compacted.
    pub(in crate::gc) async fn select_victims(
        self,
        head: &Head,
        roots: &mut Roots,
        inventory: &Inventory,
        pinned_ids: &mut BTreeSet<SnapshotId>,
    ) -> Result<Vec<Victim>> {
        let victims = self.select_estimated_victims(head, roots, inventory, pinned_ids).await?;
        if head.restore_nonce == 0 || !is_any_in_snapshot(&victims, roots) {
            return Ok(victims);
        }
        self.measure_branches(roots, head, inventory).await?;
        self.select_estimated_victims(head, roots, inventory, pinned_ids).await
    }

    async fn select_estimated_victims(
        self,
        head: &Head,
        roots: &Roots,
        inventory: &Inventory,
        pinned_ids: &mut BTreeSet<SnapshotId>,
    ) -> Result<Vec<Victim>> {
        let choose_for_space = |immovable: &PackUsage, page_bytes| {
            let victims =
                choose_sparse_victims(self.collector, head, list_candidates(roots, inventory, immovable), page_bytes);
            if victims.is_empty() {
                choose_inherited_victims(head, list_candidates(roots, inventory, immovable))
            } else {
                victims
            }
        };
        let choose_for_reads = |immovable: &PackUsage, page_bytes| {
            let candidates = list_candidates(roots, inventory, immovable);
            choose_scattered_victims(&self.collector.config, head, roots, candidates, page_bytes)
        };
        let victims = self.select_movable_victims(head, roots, pinned_ids, choose_for_space).await?;
        match victims.is_empty() {
            true => self.select_movable_victims(head, roots, pinned_ids, choose_for_reads).await,
            false => Ok(victims),
        }
    }

    /// `choose_victims` takes the packs that must stay, and the stored bytes of the disk's pages.
    async fn select_movable_victims(
        self,
        head: &Head,
        roots: &Roots,
        pinned_ids: &mut BTreeSet<SnapshotId>,
        choose_victims: impl Fn(&PackUsage, u64) -> Vec<Victim>,
    ) -> Result<Vec<Victim>> {
        let mut immovable = self.load_immovable_packs(head, roots, pinned_ids).await?;
        let victims = choose_victims(&immovable, roots.current.page_bytes + roots.snapshots.page_bytes);
        if victims.is_empty() {
            return Ok(victims);
        }
        // With an estimate that is too low, compaction would never end.
        let mut snapshot_page_bytes = roots.snapshots.page_bytes;
        if is_any_in_snapshot(&victims, roots) {
            *pinned_ids = self.find_pinned_snapshots(head, None).await?;
            immovable = self.load_immovable_packs(head, roots, pinned_ids).await?;
            snapshot_page_bytes = snapshot_page_bytes.max(self.measure_page_bytes(&roots.snapshots).await?);
        }
        let current_page_bytes = roots.current.page_bytes.max(self.measure_page_bytes(&roots.current).await?);
        Ok(choose_victims(&immovable, current_page_bytes + snapshot_page_bytes))
    }

    /// Returns the packs that the owner of a pin can name. A snapshot that has just been deleted is about to be released,
    /// and a disk with rolling snapshots may always have one.
    async fn load_immovable_packs(
        self,
        head: &Head,
        roots: &Roots,
        pinned_ids: &BTreeSet<SnapshotId>,
    ) -> Result<PackUsage> {
        let is_immovable =
            |snapshot: &&Snapshot| snapshot.previous_manifest.is_some() || pinned_ids.contains(&snapshot.id);
        let manifests = head.snapshots.iter().filter(is_immovable).flat_map(Snapshot::iter_manifests).collect();
        Ok(self.add_usage(CombinedUsage::default(), &roots.disk_ids, manifests).await?.max_usage)
    }
}
