//! Compaction: choosing sparse packs, and copying their live frames to new packs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use az::StrictAs;
use wakedisk_format::{Fragment, Head, ManifestRef, PackId, RunRef};

use super::roots::{Roots, get_own_runs};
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
const PLAN_SIZE_DIVISOR: u64 = 64;
/// About the stored bytes of one extent of a run.
const STORED_EXTENT_SIZE: u64 = 8;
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
    fragments: Vec<(u32, Fragment)>,
}

/// Returns the packs to empty, best first. Packs that a snapshot references are left out, since they stay anyway.
pub(super) fn choose_victims(collector: &Collector, head: &Head, roots: &Roots, inventory: &Inventory) -> Vec<Victim> {
    let candidates = roots.current.iter().filter(|(position, _)| !roots.snapshots.contains(position));
    let describe_pack = |(position, live_bytes): (&_, &u64)| {
        let (pack, size) = (PackId { disk_id: head.id, position: *position }, *inventory.get(position)?);
        Some(Victim { pack, size, live_bytes: size.min(*live_bytes), source_bytes: 0, fragments: Vec::new() })
    };
    let candidates: Vec<Victim> = candidates.filter_map(describe_pack).collect();
    let live_bytes = candidates.iter().map(|victim| victim.live_bytes).sum::<u64>() as f64;
    let stored_bytes = candidates.iter().map(|victim| victim.size).sum::<u64>() as f64;
    // Compaction writes the runs that name its victims again, and must free more than that leaves behind as garbage.
    let get_run_bytes = |run: &RunRef| {
        run.extent_count * STORED_EXTENT_SIZE + u64::from(run.directory.length) + u64::from(run.usage.length)
    };
    let run_bytes: u64 = get_own_runs(head.id, &head.manifest).iter().map(get_run_bytes).sum();
    let min_freed_bytes = collector.config.gc.min_compaction_bytes.max(2 * run_bytes) as f64;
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
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the victims that have become garbage, and may therefore be deleted at any time.
    pub fn retain_referenced(&mut self, roots: &Roots) {
        self.0.retain(|victim| roots.current.contains_key(&victim.pack.position));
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
    /// Finds the live fragments of each victim. This reads all of the disk's own runs, once for many steps. The last
    /// victims are left to a later plan if their fragments take too much memory.
    pub(super) async fn plan_compaction(self, head: &Head, mut victims: Vec<Victim>) -> Result<Plan> {
        let indices: BTreeMap<PackId, usize> = victims.iter().map(|victim| victim.pack).zip(0..).collect();
        let max_size = (self.collector.config.memory_limit / PLAN_SIZE_DIVISOR).strict_as::<usize>();
        let runs = get_own_runs(head.id, &head.manifest);
        let mut scan = RunScan::open(&self.collector.packs, self.get_requester(), runs, 0..u32::MAX).await?;
        while let Some(batch) = scan.read_batch().await? {
            for (chunk, fragment) in batch.fragments {
                if let Some(victim) = indices.get(&fragment.location.pack).and_then(|index| victims.get_mut(*index)) {
                    victim.source_bytes += u64::from(fragment.location.length) + FRAGMENT_OVERHEAD;
                    victim.fragments.push((chunk, fragment));
                }
            }
            let mut size = 0;
            victims.retain(|victim| {
                let is_within_limit = size <= max_size;
                size += size_of_val(victim.fragments.as_slice());
                is_within_limit
            });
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
            let entry = self.collector.packs.reader.read_entries(self.get_requester(), &[location]).await?.remove(0);
            rewrite.history = Some((location, decode_entry(location, &entry)?.into()));
        }
        Ok(rewrite)
    }
}
