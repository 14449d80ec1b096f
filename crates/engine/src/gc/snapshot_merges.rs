//! Merges for snapshots that were created while one was due. Until then, overwritten data counts as live in them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wakedisk_format::{Head, RunRef, Snapshot, SnapshotId};

use super::GcContext;
use super::inheritance::{find_erasure_merges, get_inherited_runs};
use super::roots::{Roots, get_own_runs};
use crate::error::Result;
use crate::packs::index::{MergePolicy, PackSink, merge_runs};
use crate::protocol::head::Substitution;

/// Lists of runs with which manifests start, each with the index from which it is to be merged.
pub(super) type Prefixes = BTreeMap<Vec<RunRef>, usize>;

/// What the newer runs must have an eighth of, besides extents, for a merge to be due.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MergeCriterion {
    Blocks,
    BlocksOrBytes,
}

impl GcContext<'_> {
    /// Returns the shortest prefix in which a merge is due, of each snapshot without a pin. The runs of purged
    /// ancestors are always due, because they may hide data from one another. Adds to `pinned_ids`.
    pub(super) async fn find_snapshot_merges(
        self,
        head: &Head,
        roots: &Roots,
        criterion: MergeCriterion,
        pinned_ids: &mut BTreeSet<SnapshotId>,
    ) -> Result<Prefixes> {
        let policy = MergePolicy::new(&self.collector.config.index);
        let erasure_merges = find_erasure_merges(head, roots);
        let find_prefix = |Snapshot { manifest, .. }: &Snapshot| {
            let own_start = manifest.runs.len() - get_own_runs(&roots.disk_ids, manifest).len();
            let inherited_count = get_inherited_runs(head, roots, manifest).len();
            if inherited_count > 1 {
                return Some((manifest.runs[..own_start + inherited_count].to_vec(), own_start));
            } else if erasure_merges.contains(&manifest.runs[..]) {
                return Some((manifest.runs.clone(), own_start));
            } else if own_start == manifest.runs.len() {
                return None;
            }
            let mut prefixes = (1..=manifest.runs.len()).map(|length| &manifest.runs[..length]);
            prefixes.find_map(|prefix| {
                let required_index = roots
                    .snapshots
                    .find_outweighed_run(&self.collector.config, prefix)
                    .filter(|_| criterion == MergeCriterion::BlocksOrBytes);
                let index = MergePolicy { required_index, ..policy }.choose_first_index(prefix, Default::default());
                (index < prefix.len()).then(|| (prefix.to_vec(), index))
            })
        };
        let snapshots = head
            .snapshots
            .iter()
            .filter(|snapshot| !snapshot.is_awaiting_release() && !pinned_ids.contains(&snapshot.id));
        let prefixes: BTreeMap<_, _> =
            snapshots.filter_map(|snapshot| Some((snapshot.id, find_prefix(snapshot)?))).collect();
        pinned_ids.extend(self.find_pinned_snapshots(head, Some(&prefixes.keys().copied().collect())).await?);
        Ok(prefixes.into_iter().filter(|(id, _)| !pinned_ids.contains(id)).map(|(_, prefix)| prefix).collect())
    }

    pub(super) async fn merge_prefixes(
        self,
        mut sink: PackSink<'_>,
        prefixes: Prefixes,
        pinned_ids: BTreeSet<SnapshotId>,
    ) -> Result<Substitution> {
        let mut substitution = Substitution { excluded_snapshots: pinned_ids, ..Substitution::default() };
        for (prefix, first_index) in prefixes {
            let merged_runs = merge_runs(&mut sink, &prefix, first_index, Arc::default()).await?;
            substitution.prefixes.insert(prefix, merged_runs);
        }
        sink.finish().await;
        Ok(substitution)
    }
}
