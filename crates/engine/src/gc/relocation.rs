//! Compaction of packs that snapshots reference, or whose blocks are to be sorted.
//!
//! Each live block is copied once. Every run that names it is written again and substituted in all manifests, so that
//! they keep sharing both data and runs. See `journal/space.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{BlockMask, Fragment, Head, ManifestRef, Masks, PackId, RunRef, SnapshotId};

use super::compaction::{Victim, get_max_fragment_count, split_by_chunk, split_by_pack};
use super::roots::{Roots, get_own_runs};
use super::{AWAKE_STEP_COUNT, GcContext};
use crate::error::Result;
use crate::pacing::gc_rate::GcPriority;
use crate::packs::index::{PackSink, RunScan, find_oldest_reference, rewrite_run};
use crate::packs::rewrite::{MovedFragment, move_fragments};
use crate::protocol::head::Substitution;
use crate::tenants::DiskKeys;
use crate::util::memory::Reservation;

/// The memory that tracks one fragment: its entry in a plan, and in `Relocation::moved`.
const RELOCATED_FRAGMENT_SIZE: u64 = size_of::<(u32, Fragment, MovedFragment)>() as u64;

/// The live blocks of one victim, while they are being found.
#[derive(Default)]
struct LiveBlocks {
    /// The blocks that have been found in the frame at each offset.
    masks: BTreeMap<u32, BlockMask>,
    /// Each with the index of the oldest manifest that has its blocks, and its chunk index.
    fragments: Vec<(usize, u32, Fragment)>,
}

/// Blocks that have been copied to new packs.
pub(super) struct Relocation {
    victims: BTreeSet<PackId>,
    /// Sorted by source. The fragments of one source have disjoint blocks.
    moved: Vec<MovedFragment>,
    /// These keep their manifests.
    pinned_snapshots: BTreeSet<SnapshotId>,
    reservation: Reservation,
}

impl Relocation {
    pub fn get_moved_bytes(&self) -> u64 {
        self.moved.iter().map(|moved| moved.fragment.get_live_bytes()).sum()
    }

    fn redirect_fragments(&self, fragments: &mut Vec<(u32, Fragment)>) {
        for (chunk, mut old) in std::mem::take(fragments) {
            let copies = &self.moved[self.moved.partition_point(|moved| moved.source < old.location)..];
            for MovedFragment { fragment, .. } in copies.iter().take_while(|moved| moved.source == old.location) {
                let masks = Masks { live: old.masks.live & fragment.masks.stored, ..fragment.masks };
                fragments.extend((masks.live != 0).then_some((chunk, Fragment { masks, ..*fragment })));
                old.masks.live &= !masks.live;
            }
            fragments.extend((old.masks.live != 0).then_some((chunk, old)));
        }
    }

    /// Returns the manifests of `head` that may be changed, oldest first.
    fn select_manifests<'a>(&self, head: &'a Head) -> Vec<&'a ManifestRef> {
        let snapshots = head.snapshots.iter().filter(|snapshot| !self.pinned_snapshots.contains(&snapshot.id));
        let snapshots = snapshots.filter(|snapshot| !snapshot.is_awaiting_release());
        snapshots.map(|snapshot| &snapshot.manifest).chain([&head.manifest]).collect()
    }
}

impl GcContext<'_> {
    /// Returns the distinct runs of `head` that name a victim, each with the index of its oldest manifest.
    async fn find_affected_runs(
        self,
        head: &Head,
        roots: &Roots,
        relocation: &Relocation,
    ) -> Result<Vec<(usize, RunRef)>> {
        let (pages, mut visited, mut affected) = (&self.collector.packs.pages, BTreeSet::new(), Vec::new());
        for (index, manifest) in relocation.select_manifests(head).into_iter().enumerate() {
            for run in get_own_runs(&roots.disk_ids, manifest) {
                if visited.insert(*run)
                    && find_oldest_reference(pages, self.get_requester(), &[*run], &relocation.victims).await?.is_some()
                {
                    affected.push((index, *run));
                }
            }
        }
        Ok(affected)
    }

    /// Copies the live blocks of `victims` to packs of `sink`. The last victims are left out if their fragments take
    /// too much memory.
    pub(super) async fn relocate_blocks(
        self,
        sink: &PackSink<'_>,
        keys: &DiskKeys,
        head: &Head,
        roots: &Roots,
        mut victims: Vec<Victim>,
        pinned_snapshots: BTreeSet<SnapshotId>,
    ) -> Result<Relocation> {
        let (collector, packs) = (self.collector, victims.iter().map(|victim| victim.pack).collect());
        let reservation = collector.packs.memory.charge(0);
        let mut relocation = Relocation { victims: packs, moved: Vec::new(), pinned_snapshots, reservation };
        let is_sorted = victims.iter().any(|victim| victim.is_scattered);
        let (mut live_blocks, mut fragment_count) = (BTreeMap::<PackId, LiveBlocks>::new(), 0);
        for (manifest_index, run) in self.find_affected_runs(head, roots, &relocation).await? {
            let mut scan = RunScan::open(&collector.packs, self.get_requester(), &[run], 0..u32::MAX).await?;
            while let Some(batch) = scan.read_batch().await? {
                for (chunk, mut fragment) in batch.fragments {
                    if relocation.victims.contains(&fragment.location.pack) {
                        let blocks = live_blocks.entry(fragment.location.pack).or_default();
                        let found_mask = blocks.masks.entry(fragment.location.offset).or_default();
                        fragment.masks.live &= !*found_mask;
                        *found_mask |= fragment.masks.live;
                        if fragment.masks.live != 0 {
                            blocks.fragments.push((manifest_index, chunk, fragment));
                            fragment_count += 1;
                        }
                    }
                }
                relocation.reservation.resize(fragment_count * RELOCATED_FRAGMENT_SIZE);
                while fragment_count > get_max_fragment_count(&collector.config)
                    && victims.len() > 1
                    && let Some(victim) = victims.pop()
                {
                    relocation.victims.remove(&victim.pack);
                    fragment_count -=
                        live_blocks.remove(&victim.pack).map_or(0, |blocks| blocks.fragments.len() as u64);
                }
            }
        }

        // All blocks of a new pack belong to one manifest, so that `Roots::get_live_bytes` is exact for it.
        let mut groups = BTreeMap::<usize, Vec<(u32, Fragment)>>::new();
        for (manifest_index, chunk, fragment) in live_blocks.into_values().flat_map(|blocks| blocks.fragments) {
            groups.entry(manifest_index).or_default().push((chunk, fragment));
        }
        let pack_size = collector.config.pack_size;
        let split_group = move |mut fragments: Vec<_>| match is_sorted {
            true => split_by_chunk(&mut fragments, pack_size),
            false => split_by_pack(&fragments, pack_size),
        };
        let split_groups = move || groups.into_values().flat_map(split_group).collect();
        let steps: Vec<Vec<Victim>> = collector.environment.run_blocking(split_groups).await;
        let steps: Vec<_> = steps.into_iter().map(|victims| self.move_step(sink, keys, victims)).collect();
        relocation.moved = stream::iter(steps).buffered(AWAKE_STEP_COUNT).try_concat().await?;
        relocation.moved.sort_by_key(|moved| moved.source);
        Ok(relocation)
    }

    async fn move_step(self, sink: &PackSink<'_>, keys: &DiskKeys, victims: Vec<Victim>) -> Result<Vec<MovedFragment>> {
        let (state, is_sleeping) = (&self.collector.state, self.priority == GcPriority::Sleeping);
        let pack = (sink.allocate_pack)();
        if is_sleeping || victims.iter().any(|victim| victim.pack.disk_id != pack.disk_id) {
            self.charge_step(&victims).await;
        }
        let _permit = if is_sleeping { &state.sleeping_steps } else { &state.awake_steps }.acquire().await;
        let mut fragments: Vec<_> = victims.into_iter().flat_map(|victim| victim.fragments).collect();
        fragments.sort_by_key(|(chunk, _)| *chunk);
        move_fragments(sink.writer, keys, pack, fragments).await
    }

    /// Writes every run and history page of `head` that references a victim again.
    pub(super) async fn prepare_substitution(
        self,
        sink: &mut PackSink<'_>,
        head: &Head,
        roots: &Roots,
        relocation: &Relocation,
    ) -> Result<Substitution> {
        let mut substitution =
            Substitution { excluded_snapshots: relocation.pinned_snapshots.clone(), ..Substitution::default() };
        let is_cached = sink.writer.is_cached;
        for (_, run) in self.find_affected_runs(head, roots, relocation).await? {
            sink.writer.is_cached = is_cached && head.manifest.runs.contains(&run);
            let new_run = rewrite_run(sink, run, |fragments| relocation.redirect_fragments(fragments)).await?;
            substitution.runs.extend(new_run.map(|new_run| (run, new_run)));
        }
        sink.writer.is_cached = is_cached;
        for manifest in relocation.select_manifests(head) {
            if let Some(location) = manifest.history.filter(|location| relocation.victims.contains(&location.pack))
                && !substitution.histories.contains_key(&location)
            {
                substitution.histories.insert(location, sink.append_payload(&self.read_payload(location).await?));
            }
        }
        Ok(substitution)
    }
}
