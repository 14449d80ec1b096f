//! Derives a manifest's next list of runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use wakedisk_format::{ChangeSet, Fragment, ManifestRef, PackId, RunRef};
use wakedisk_store::Requester;

use super::policy::MergePolicy;
use super::run::load_run_usage;
use super::scan::RunScan;
use super::writer::{PackSink, write_run};
use crate::error::Result;
use crate::packs::layer::Layer;
use crate::packs::page_cache::PageCache;
use crate::packs::writer::PackWriter;

/// Two lists of a manifest's oldest runs that have the same content.
pub(crate) struct RunReplacement {
    pub old_runs: Vec<RunRef>,
    pub new_runs: Vec<RunRef>,
}

impl RunReplacement {
    /// Returns `None` unless `runs` start with `old_runs`. The packs that those name may have been deleted otherwise.
    pub fn apply_to(&self, runs: &[RunRef]) -> Option<Vec<RunRef>> {
        Some([&self.new_runs, runs.strip_prefix(self.old_runs.as_slice())?].concat())
    }
}

/// Returns `runs` with those from `first_index` replaced by at most one, which also has `changes` on top.
pub(crate) async fn merge_runs(
    sink: &mut PackSink<'_>,
    runs: &[RunRef],
    first_index: usize,
    changes: Arc<ChangeSet>,
) -> Result<Vec<RunRef>> {
    let (kept_runs, merged_runs) = runs.split_at(first_index);
    if merged_runs.is_empty() && changes.zeroed.is_empty() && changes.fragments.is_empty() {
        return Ok(runs.to_vec());
    }
    let mut scan = RunScan::open(sink.writer.packs, sink.writer.requester, merged_runs, 0..u32::MAX).await?;
    scan.add_changes(changes);
    let run = write_run(sink, scan, |extents| {
        // A block that no run has reads as zeros.
        if kept_runs.is_empty() {
            extents.zeroed.clear();
        }
    });
    Ok([kept_runs, run.await?.as_slice()].concat())
}

/// Returns `runs` with `changes` on top. This reads nothing, so it works even if `runs` are damaged.
pub(crate) async fn append_run(sink: &mut PackSink<'_>, runs: &[RunRef], changes: Arc<ChangeSet>) -> Vec<RunRef> {
    merge_runs(sink, runs, runs.len(), changes).await.expect("a merge of no runs reads no page")
}

/// Writes all pages of `run` again, each batch after `edit_fragments`. Returns `None` if no extent remains.
pub(crate) async fn rewrite_run(
    sink: &mut PackSink<'_>,
    run: RunRef,
    edit_fragments: impl Fn(&mut Vec<(u32, Fragment)>),
) -> Result<Option<RunRef>> {
    let scan = RunScan::open(sink.writer.packs, sink.writer.requester, &[run], 0..u32::MAX).await?;
    write_run(sink, scan, |extents| edit_fragments(&mut extents.fragments)).await
}

/// Returns the index of the oldest of `runs` that has a page or a frame in `packs`.
pub(crate) async fn find_oldest_reference(
    pages: &PageCache,
    requester: Requester,
    runs: &[RunRef],
    packs: &BTreeSet<PackId>,
) -> Result<Option<usize>> {
    if packs.is_empty() {
        return Ok(None);
    }
    let usages = try_join_all(runs.iter().map(|run| load_run_usage(pages, requester, run))).await?;
    Ok(usages.iter().position(|usage| packs.iter().any(|pack| usage.live_bytes.contains_key(pack))))
}

/// Returns `base` with `changes`, which has no blocks in memory, after every merge that is due, however large. Its runs
/// reference none of `evacuated_packs` whose blocks have all been moved or overwritten.
pub(crate) async fn update_manifest(
    sink: &mut PackSink<'_>,
    base: &ManifestRef,
    changes: &Layer,
    evacuated_packs: &BTreeSet<PackId>,
) -> Result<ManifestRef> {
    let PackWriter { packs, requester, .. } = sink.writer;
    let required_index = find_oldest_reference(&packs.pages, requester, &base.runs, evacuated_packs).await?;
    let changes = changes.to_change_set();
    let policy = MergePolicy { required_index, ..MergePolicy::new(&packs.config.index) };
    let first_index = policy.choose_first_index(&base.runs, (&changes).into());
    Ok(ManifestRef { runs: merge_runs(sink, &base.runs, first_index, changes.into()).await?, history: base.history })
}
