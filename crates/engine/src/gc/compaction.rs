//! Compaction: choosing sparse packs, and copying their live frames to new packs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wakedisk_format::{Fragment, Head, Leaf, Location, ManifestRef, PackId, Root};

use super::roots::Roots;
use super::{Collection, Collector};
use crate::error::Result;
use crate::packs::inventory::Inventory;
use crate::packs::manifest::{LEAF_BATCH_SIZE, estimate_leaf_memory};
use crate::packs::reader::decode_entry;
use crate::packs::rewrite::{FRAGMENT_OVERHEAD, Rewrite};
use crate::util::batches::split_batches;

/// Compaction starts when stored bytes exceed this multiple of live bytes, and aims for `TARGET_RATIO`.
const TRIGGER_RATIO: f64 = 1.23;
const TARGET_RATIO: f64 = 1.19;
/// Bounds the memory of a plan.
const MAX_VICTIM_COUNT: usize = 4096;
/// Bounds the GETs of a step.
const MAX_VICTIMS_PER_STEP: usize = 64;
/// Bounds the `source_bytes` of a step, as a multiple of its live bytes.
const MAX_SOURCE_FACTOR: u64 = 4;

/// A pack to empty.
pub(super) struct Victim {
    pub pack: PackId,
    pub size: u64,
    pub live_bytes: u64,
    /// The whole frames that have live blocks, each with `FRAGMENT_OVERHEAD`. Unlike `live_bytes`, this bounds the
    /// memory of moving them however they compress.
    source_bytes: u64,
    /// The leaves that are in the pack or name it. No other leaf ever will.
    leaves: Vec<u32>,
}

/// Returns the packs to empty, best first. Packs that a snapshot references are left out, since they stay anyway.
pub(super) fn choose_victims(collector: &Collector, head: &Head, roots: &Roots, inventory: &Inventory) -> Vec<Victim> {
    let candidates = roots.current.iter().filter(|(position, _)| !roots.snapshots.contains(position));
    let describe_pack = |(position, live_bytes): (&_, &u64)| {
        let (pack, size) = (PackId { disk_id: head.id, position: *position }, *inventory.get(position)?);
        Some(Victim { pack, size, live_bytes: size.min(*live_bytes), source_bytes: 0, leaves: Vec::new() })
    };
    let candidates: Vec<Victim> = candidates.filter_map(describe_pack).collect();
    let live_bytes = candidates.iter().map(|victim| victim.live_bytes).sum::<u64>() as f64;
    let stored_bytes = candidates.iter().map(|victim| victim.size).sum::<u64>() as f64;
    // Every step leaves a root page and a usage page behind as garbage, and must free more than that.
    let page_bytes: u32 = head.manifest.root.into_iter().chain(head.manifest.usage).map(|page| page.length).sum();
    let min_freed_bytes = collector.config.gc.min_compaction_bytes.max(2 * u64::from(page_bytes)) as f64;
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

/// The victims that remain to be emptied.
pub(super) struct Plan(VecDeque<Victim>);

impl Plan {
    /// Removes the victims of the next step, which has about `byte_count` live bytes at most.
    pub fn take_step(&mut self, byte_count: u64) -> Option<Vec<Victim>> {
        let mut victims = vec![self.0.pop_front()?];
        let (mut live_bytes, mut source_bytes) = (victims[0].live_bytes, victims[0].source_bytes);
        while victims.len() < MAX_VICTIMS_PER_STEP
            && let Some(victim) = self.0.pop_front_if(|victim| {
                live_bytes + victim.live_bytes <= byte_count
                    && source_bytes + victim.source_bytes <= MAX_SOURCE_FACTOR * byte_count
            })
        {
            live_bytes += victim.live_bytes;
            source_bytes += victim.source_bytes;
            victims.push(victim);
        }
        Some(victims)
    }
}

impl Collection<'_> {
    /// Passes those leaves of `manifest` that `is_selected` accepts to `visit`, in ascending order.
    async fn visit_leaves(
        self,
        manifest: &ManifestRef,
        is_selected: impl Fn(u32, Location) -> bool,
        mut visit: impl FnMut(u32, Location, &Leaf),
    ) -> Result<()> {
        let (collector, requester) = (self.collector, self.get_requester());
        let root = collector
            .packs
            .pages
            .peek_pages::<Root>(requester, manifest.root.as_slice())
            .await?
            .pop()
            .unwrap_or_default();
        let entries = root.iter().map(|(index, location, ())| (index, location));
        let entries: Vec<(u32, Location)> =
            entries.filter(|(index, location)| is_selected(*index, *location)).collect();
        for batch in split_batches(&entries, LEAF_BATCH_SIZE, |(_, location)| estimate_leaf_memory(*location)) {
            let locations: Vec<Location> = batch.iter().map(|(_, location)| *location).collect();
            for ((index, location), leaf) in
                batch.iter().zip(collector.packs.pages.peek_pages::<Leaf>(requester, &locations).await?)
            {
                visit(*index, *location, &leaf);
            }
        }
        Ok(())
    }

    /// Finds the leaves of each victim. This reads all of the disk's own leaves, once for many steps.
    pub(super) async fn plan_compaction(self, head: &Head, mut victims: Vec<Victim>) -> Result<Plan> {
        let indices: BTreeMap<PackId, usize> = victims.iter().map(|victim| victim.pack).zip(0..).collect();
        let add_leaf = |leaf_index, location: Location, leaf: &Leaf| {
            let mut has_victim = false;
            for index in leaf.packs().iter().chain([&location.pack]).filter_map(|pack| indices.get(pack)) {
                victims[*index].leaves.push(leaf_index);
                has_victim = true;
            }
            if !has_victim {
                return;
            }
            for (_, Fragment { location, .. }) in leaf.iter_fragments(0..u32::MAX) {
                if let Some(index) = indices.get(&location.pack) {
                    victims[*index].source_bytes += u64::from(location.length) + FRAGMENT_OVERHEAD;
                }
            }
        };
        self.visit_leaves(&head.manifest, |_, location| location.pack.disk_id == head.id, add_leaf).await?;
        Ok(Plan(victims.into()))
    }

    /// Returns everything that `manifest`'s tree and history page still have in `victims`.
    pub(super) async fn prepare_rewrite(self, manifest: &ManifestRef, victims: &[Victim]) -> Result<Rewrite> {
        let packs: BTreeSet<PackId> = victims.iter().map(|victim| victim.pack).collect();
        let leaves: BTreeSet<u32> = victims.iter().flat_map(|victim| &victim.leaves).copied().collect();
        let mut rewrite = Rewrite::default();
        let add_leaf = |leaf_index, location: Location, leaf: &Leaf| {
            let fragments = leaf.iter_fragments(0..u32::MAX);
            rewrite.fragments.extend(fragments.filter(|(_, fragment)| packs.contains(&fragment.location.pack)));
            if packs.contains(&location.pack) {
                rewrite.leaves.insert(leaf_index);
            }
        };
        self.visit_leaves(manifest, |index, _| leaves.contains(&index), add_leaf).await?;
        if manifest.root.is_some_and(|location| packs.contains(&location.pack)) {
            // Rewriting any leaf also writes a new root page and usage page.
            rewrite.leaves.insert(0);
        }
        if let Some(location) = manifest.history.filter(|location| packs.contains(&location.pack)) {
            let entry = self.collector.packs.reader.read_entries(self.get_requester(), &[location]).await?.remove(0);
            rewrite.history = Some((location, decode_entry(location, &entry)?.into()));
        }
        Ok(rewrite)
    }
}
