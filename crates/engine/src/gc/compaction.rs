//! Compaction: copying the live frames of the packs that `victims` has chosen to new packs.

mod defragmentation;
mod victims;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use az::StrictAs;
use wakedisk_format::{AccessHistory, Fragment, Location, ManifestRef, PackId, RunRef};

pub(super) use self::victims::MAX_ANCESTOR_COUNT;
use super::GcContext;
use super::roots::Roots;
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};
use crate::packs::index::RunScan;
use crate::packs::inventory::Inventory;
use crate::packs::reader::decode_entry;
use crate::packs::rewrite::{FRAGMENT_OVERHEAD, Rewrite};
use crate::util::batches::split_batches;

/// The fragments of a plan take at most `memory_limit` divided by this.
const PLAN_SIZE_DIVISOR: u64 = 64;
const MOVED_BYTES_PER_OPERATION: u64 = 256 << 10;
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
    /// Its blocks are to be sorted with those of the other victims.
    pub is_scattered: bool,
    /// The whole frames that have live blocks, each with `FRAGMENT_OVERHEAD`. Unlike `live_bytes`, this bounds the
    /// memory of moving them however they compress.
    source_bytes: u64,
    /// The live fragments, each with its chunk index.
    pub fragments: Vec<(u32, Fragment)>,
}

impl Victim {
    pub fn new(pack: PackId, size: u64, live_bytes: u64) -> Self {
        Self {
            pack,
            size,
            live_bytes: live_bytes.min(size),
            is_scattered: false,
            source_bytes: 0,
            fragments: Vec::new(),
        }
    }

    fn push_fragment(&mut self, chunk: u32, fragment: Fragment) {
        self.source_bytes += u64::from(fragment.location.length) + FRAGMENT_OVERHEAD;
        self.fragments.push((chunk, fragment));
    }
}

/// Bounds the memory of one relocation.
pub(super) fn get_max_fragment_count(config: &EngineConfig) -> u64 {
    config.memory_limit / PLAN_SIZE_DIVISOR / size_of::<Fragment>() as u64
}

/// Returns the stored and the live bytes of the packs of `inventory` that `roots` reference.
pub(super) fn measure_usage(roots: &Roots, inventory: &Inventory) -> (u64, u64) {
    let usages = inventory.iter().filter_map(|(&pack, &size)| Some((size, roots.get_live_bytes(pack)?.min(size))));
    usages.fold((0, 0), |(stored_sum, live_sum), (size, live_bytes)| (stored_sum + size, live_sum + live_bytes))
}

/// Returns whether a snapshot references one of `victims`.
fn is_any_in_snapshot(victims: &[Victim], roots: &Roots) -> bool {
    victims.iter().any(|victim| roots.snapshots.max_usage.contains_key(&victim.pack))
}

/// Returns whether emptying `victims` takes a relocation, instead of steps that each empty some of them.
pub(super) fn is_relocation_needed(victims: &[Victim], roots: &Roots) -> bool {
    victims.iter().any(|victim| victim.is_scattered) || is_any_in_snapshot(victims, roots)
}

/// Divides `fragments` into steps of whole packs. The fragments of one pack must be consecutive.
pub(super) fn split_by_pack(fragments: &[(u32, Fragment)], byte_count: u64) -> Vec<Vec<Victim>> {
    let mut plan = CompactionPlan::from_fragments(fragments);
    std::iter::from_fn(|| plan.take_step(byte_count)).collect()
}

/// Divides `fragments` into steps of consecutive chunks, with the limits of [`CompactionPlan::take_step`] on their bytes.
pub(super) fn split_by_chunk(fragments: &mut [(u32, Fragment)], byte_count: u64) -> Vec<Vec<Victim>> {
    fragments.sort_by_key(|(chunk, _)| *chunk);
    let get_weight = |(_, fragment): &(u32, Fragment)| {
        (MAX_SOURCE_FACTOR * fragment.get_live_bytes()).max(u64::from(fragment.location.length) + FRAGMENT_OVERHEAD)
    };
    let group_by_pack = |step: &[(u32, Fragment)]| {
        let mut step = step.to_vec();
        step.sort_by_key(|(_, fragment)| fragment.location);
        CompactionPlan::from_fragments(&step).0.into()
    };
    split_batches(fragments, MAX_SOURCE_FACTOR * byte_count, get_weight).into_iter().map(group_by_pack).collect()
}

pub(super) fn sort_sparsest_first(victims: &mut [Victim]) {
    let get_utilization = |victim: &Victim| victim.live_bytes as f64 / victim.size as f64;
    victims.sort_by(|left, right| get_utilization(left).total_cmp(&get_utilization(right)));
}

/// The victims that remain to be emptied.
#[derive(Default)]
pub(super) struct CompactionPlan(VecDeque<Victim>);

impl CompactionPlan {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The fragments of one pack must be consecutive.
    fn from_fragments(fragments: &[(u32, Fragment)]) -> Self {
        let create_victim = |fragments: &[(u32, Fragment)]| {
            let mut victim = Victim::new(fragments[0].1.location.pack, 0, 0);
            for &(chunk, fragment) in fragments {
                victim.live_bytes += fragment.get_live_bytes();
                victim.push_fragment(chunk, fragment);
            }
            victim
        };
        let by_pack = fragments.chunk_by(|(_, left), (_, right)| left.location.pack == right.location.pack);
        Self(by_pack.map(create_victim).collect())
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

impl GcContext<'_> {
    /// Waits until the rate limit allows moving the live bytes of `victims`, and returns their number.
    pub(super) async fn charge_step(self, victims: &[Victim]) -> u64 {
        let live_bytes: u64 = victims.iter().map(|victim| victim.live_bytes).sum();
        self.charge_writes(victims.len() + (live_bytes / MOVED_BYTES_PER_OPERATION).strict_as::<usize>()).await;
        live_bytes
    }

    /// Returns the history page at `location`, or an empty one if it is damaged: a history affects only speed.
    pub(super) async fn read_payload(self, location: Location) -> Result<Vec<u8>> {
        let entry = self.collector.packs.reader.read_entries(self.get_requester(), &[location]).await;
        match entry.and_then(|entries| decode_entry(location, &entries[0])) {
            Err(error @ EngineError::Damaged(_)) => {
                tracing::warn!(%error, "compaction drops an unreadable access history");
                Ok(AccessHistory::default().encode())
            }
            result => result.map(Vec::from),
        }
    }

    /// Finds the live fragments of each victim in `runs` and `fragments`. This reads all of `runs`, once for many
    /// steps. The last victims are left to a later plan if their fragments take too much memory.
    pub(super) async fn plan_compaction(
        self,
        runs: &[RunRef],
        fragments: &[(u32, Fragment)],
        mut victims: Vec<Victim>,
    ) -> Result<CompactionPlan> {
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
        Ok(CompactionPlan(victims.into()))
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
