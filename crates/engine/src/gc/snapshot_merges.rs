//! Merges for snapshots that were created while one was due. Until then, overwritten data counts as live in them.

use std::collections::BTreeSet;
use std::sync::Arc;

use wakedisk_format::{Head, RunRef, Snapshot, SnapshotId};

use super::Collection;
use super::roots::{Roots, get_own_runs};
use crate::error::Result;
use crate::packs::index::{MergePolicy, PackSink, merge_runs};
use crate::protocol::head::Substitution;

/// Lists of runs with which manifests start.
pub(super) type Prefixes = BTreeSet<Vec<RunRef>>;

impl Collection<'_> {
    /// Returns the shortest prefix in which a merge is due, of each snapshot without a pin. Adds to `pinned_ids`.
    pub(super) async fn find_snapshot_merges(
        self,
        head: &Head,
        roots: &Roots,
        pinned_ids: &mut BTreeSet<SnapshotId>,
    ) -> Result<Prefixes> {
        let policy = MergePolicy::new(&self.collector.config.index);
        let is_due = |snapshot: &&Snapshot| {
            !snapshot.is_awaiting_release()
                && !pinned_ids.contains(&snapshot.id)
                && !get_own_runs(&roots.disk_ids, &snapshot.manifest).is_empty()
                && policy.is_merge_due(&snapshot.manifest.runs)
        };
        let mut snapshots: Vec<&Snapshot> = head.snapshots.iter().filter(is_due).collect();
        let ids = snapshots.iter().map(|snapshot| snapshot.id).collect();
        pinned_ids.extend(self.find_pinned_snapshots(head.id, &ids).await?);
        snapshots.retain(|snapshot| !pinned_ids.contains(&snapshot.id));
        let find_prefix = |snapshot: &Snapshot| {
            let mut prefixes = (1..=snapshot.manifest.runs.len()).map(|length| &snapshot.manifest.runs[..length]);
            prefixes.find(|prefix| policy.is_merge_due(prefix)).map(<[_]>::to_vec)
        };
        Ok(snapshots.into_iter().filter_map(find_prefix).collect())
    }

    pub(super) async fn merge_prefixes(
        self,
        mut sink: PackSink<'_>,
        prefixes: Prefixes,
        pinned_ids: BTreeSet<SnapshotId>,
    ) -> Result<Substitution> {
        let _permit = self.collector.state.relocations.acquire().await;
        let policy = MergePolicy::new(&self.collector.config.index);
        let mut substitution = Substitution { excluded_snapshots: pinned_ids, ..Substitution::default() };
        for prefix in prefixes {
            let first_index = policy.choose_first_index(&prefix, Default::default());
            let merged_runs = merge_runs(&mut sink, &prefix, first_index, Arc::default()).await?;
            substitution.prefixes.insert(prefix, merged_runs);
        }
        sink.finish().await;
        Ok(substitution)
    }
}
