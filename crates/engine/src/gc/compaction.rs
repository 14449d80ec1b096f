//! Compaction: choosing sparse packs, and copying their live frames to new packs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use az::StrictAs;
use wakedisk_format::{Fragment, Head, Location, ManifestRef, PackId, PackUsage, RunRef, Snapshot, SnapshotId};

use super::inheritance::choose_inherited_victims;
use super::roots::{CombinedUsage, Roots};
use super::{Collection, Collector};
use crate::error::Result;
use crate::packs::index::RunScan;
use crate::packs::inventory::Inventory;
use crate::packs::reader::decode_entry;
use crate::packs::rewrite::{FRAGMENT_OVERHEAD, Rewrite};

/// Compaction starts when stored bytes exceed this multiple of live bytes, and aims for `TARGET_RATIO`.
const TRIGGER_RATIO: f64 = 1.23;
const TARGET_RATIO: f64 = 1.19;
/// Bounds the memory of a plan.
const MAX_VICTIM_COUNT: usize = 4096;
/// The fragments of a plan take at most `memory_limit` divided by this.
pub(super) const PLAN_SIZE_DIVISOR: u64 = 64;
const MOVED_BYTES_PER_OPERATION: u64 = 256 << 10;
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
    /// The live fragments, each with its chunk index.
    pub fragments: Vec<(u32, Fragment)>,
}

impl Victim {
    pub fn new(pack: PackId, size: u64, live_bytes: u64) -> Self {
        Self { pack, size, live_bytes: live_bytes.min(size), source_bytes: 0, fragments: Vec::new() }
    }

    fn push_fragment(&mut self, chunk: u32, fragment: Fragment) {
        self.source_bytes += u64::from(fragment.location.length) + FRAGMENT_OVERHEAD;
        self.fragments.push((chunk, fragment));
    }
}

/// Returns whether a snapshot references one of `victims`.
pub(super) fn is_any_in_snapshot(victims: &[Victim], roots: &Roots) -> bool {
    victims.iter().any(|victim| roots.snapshots.max_usage.contains_key(&victim.pack))
}

pub(super) fn sort_sparsest_first(victims: &mut [Victim]) {
    let get_utilization = |victim: &Victim| victim.live_bytes as f64 / victim.size as f64;
    victims.sort_by(|left, right| get_utilization(left).total_cmp(&get_utilization(right)));
}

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

/// The victims that remain to be emptied.
#[derive(Default)]
pub(super) struct Plan(VecDeque<Victim>);

impl Plan {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The fragments of one pack must be added consecutively.
    pub fn push_fragment(&mut self, chunk: u32, fragment: Fragment) {
        let pack = fragment.location.pack;
        let mut victim = self.0.pop_back_if(|victim| victim.pack == pack).unwrap_or(Victim::new(pack, 0, 0));
        victim.live_bytes += fragment.get_live_bytes();
        victim.push_fragment(chunk, fragment);
        self.0.push_back(victim);
    }

    /// Removes the victims that have become garbage, and may therefore be deleted at any time.
    pub fn retain_referenced(&mut self, roots: &Roots) {
        self.0.retain(|victim| roots.current.max_usage.contains_key(&victim.pack));
    }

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
    /// Returns the packs to empty, best first. `pinned_ids` are the snapshots that had a pin when they were last
    /// checked. They are checked again if a snapshot would be compacted.
    pub(super) async fn select_victims(
        self,
        head: &Head,
        roots: &Roots,
        inventory: &Inventory,
        pinned_ids: &mut BTreeSet<SnapshotId>,
    ) -> Result<Vec<Victim>> {
        let choose_victims = |immovable: &PackUsage, page_bytes| {
            let victims =
                choose_sparse_victims(self.collector, head, list_candidates(roots, inventory, immovable), page_bytes);
            if victims.is_empty() {
                choose_inherited_victims(head, list_candidates(roots, inventory, immovable))
            } else {
                victims
            }
        };
        let mut immovable = self.load_immovable_packs(head, roots, pinned_ids).await?;
        let victims = choose_victims(&immovable, roots.current.page_bytes + roots.snapshots.page_bytes);
        if victims.is_empty() {
            return Ok(victims);
        }
        // With an estimate that is too low, compaction would never end.
        let mut snapshot_page_bytes = roots.snapshots.page_bytes;
        if is_any_in_snapshot(&victims, roots) {
            *pinned_ids = self.find_pinned_snapshots(head.id, None).await?;
            immovable = self.load_immovable_packs(head, roots, pinned_ids).await?;
            snapshot_page_bytes = snapshot_page_bytes.max(self.measure_page_bytes(&roots.snapshots).await?);
        }
        let current_page_bytes = roots.current.page_bytes.max(self.measure_page_bytes(&roots.current).await?);
        Ok(choose_victims(&immovable, current_page_bytes + snapshot_page_bytes))
    }

    /// Returns the packs that the owner of a pin can name.
    async fn load_immovable_packs(
        self,
        head: &Head,
        roots: &Roots,
        pinned_ids: &BTreeSet<SnapshotId>,
    ) -> Result<PackUsage> {
        let is_immovable = |snapshot: &&Snapshot| snapshot.is_awaiting_release() || pinned_ids.contains(&snapshot.id);
        let manifests = head.snapshots.iter().filter(is_immovable).flat_map(Snapshot::iter_manifests).collect();
        Ok(self.add_usage(CombinedUsage::default(), &roots.disk_ids, manifests).await?.max_usage)
    }

    /// Waits until the rate limit allows moving the live bytes of `victims`, and returns their number.
    pub(super) async fn charge_step(self, victims: &[Victim]) -> u64 {
        let live_bytes: u64 = victims.iter().map(|victim| victim.live_bytes).sum();
        self.charge_operations(victims.len() + (live_bytes / MOVED_BYTES_PER_OPERATION).strict_as::<usize>()).await;
        live_bytes
    }

    pub(super) async fn read_payload(self, location: Location) -> Result<Vec<u8>> {
        let entry = self.collector.packs.reader.read_entries(self.get_requester(), &[location]).await?.remove(0);
        Ok(decode_entry(location, &entry)?.into())
    }

    /// Finds the live fragments of each victim in `runs` and `fragments`. This reads all of `runs`, once for many
    /// steps. The last victims are left to a later plan if their fragments take too much memory.
    pub(super) async fn plan_compaction(
        self,
        runs: &[RunRef],
        fragments: &[(u32, Fragment)],
        mut victims: Vec<Victim>,
    ) -> Result<Plan> {
        let indices: BTreeMap<PackId, usize> = victims.iter().map(|victim| victim.pack).zip(0..).collect();
        let max_size = (self.collector.config.memory_limit / PLAN_SIZE_DIVISOR).strict_as::<usize>();
        let mut add_fragments = |fragments: &[(u32, Fragment)]| {
            for &(chunk, fragment) in fragments {
                if let Some(victim) = indices.get(&fragment.location.pack).and_then(|index| victims.get_mut(*index)) {
                    victim.push_fragment(chunk, fragment);
                }
            }
            let mut size = 0;
            victims.retain(|victim| {
                let is_within_limit = size <= max_size;
                size += size_of_val(victim.fragments.as_slice());
                is_within_limit
            });
        };
        add_fragments(fragments);
        let mut scan = RunScan::open(&self.collector.packs, self.get_requester(), runs, 0..u32::MAX).await?;
        while let Some(batch) = scan.read_batch().await? {
            add_fragments(&batch.fragments);
        }
        Ok(Plan(victims.into()))
    }

    /// Returns the frames and the history page that `manifest` has in `victims`.
    pub(super) async fn prepare_rewrite(self, manifest: &ManifestRef, victims: &[Victim]) -> Result<Rewrite> {
        let packs: BTreeSet<PackId> = victims.iter().map(|victim| victim.pack).collect();
        let fragments = victims.iter().flat_map(|victim| &victim.fragments).copied().collect();
        let mut rewrite = Rewrite { fragments, evacuated_packs: packs.clone(), history: None };
        rewrite.fragments.sort_by_key(|(chunk, _)| *chunk);
        if let Some(location) = manifest.history.filter(|location| packs.contains(&location.pack)) {
            rewrite.history = Some((location, self.read_payload(location).await?));
        }
        Ok(rewrite)
    }
}
