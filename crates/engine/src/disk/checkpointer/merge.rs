//! Merges of an awake disk's runs. A small one is part of a checkpoint or a spill. A large one runs beside them, so
//! that no sleep or flush waits for it. None combines published and unflushed runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use wakedisk_format::{ChangeSet, PackId, RunRef};
use wakedisk_store::Class;

use super::checkpoint::CheckpointExtras;
use super::{Checkpointer, Request};
use crate::disk::Disk;
use crate::disk::compaction::PackReservation;
use crate::error::{EngineError, Result};
use crate::packs::index::{MergePolicy, PackSink, RunReplacement, RunSize, find_oldest_reference, merge_runs};
use crate::packs::writer::PackWriter;

#[derive(Default)]
pub(super) struct MergeState {
    /// The newest input of the background merge.
    merging_run: Option<RunRef>,
    /// The oldest input of the last merge that failed, with the error. It is not merged until GC has seen that.
    failure: Option<(RunRef, EngineError)>,
    /// Packs that compaction has emptied. They stay referenced until the runs that name them are merged.
    pub evacuated_packs: BTreeSet<PackId>,
}

pub(in crate::disk) struct CompletedMerge {
    old_runs: Vec<RunRef>,
    first_index: usize,
    result: Result<Vec<RunRef>>,
    reservation: PackReservation,
}

impl Checkpointer {
    /// Returns the policy for `runs`, of which the first `excluded_run_count` are not merged.
    async fn load_merge_policy(&self, runs: &[RunRef], excluded_run_count: usize) -> MergePolicy {
        let MergeState { merging_run, failure, evacuated_packs } = &self.merge;
        let unavailable_runs = [*merging_run, failure.as_ref().map(|(run, _)| *run)];
        let unavailable_index = runs.iter().rposition(|run| unavailable_runs.contains(&Some(*run)));
        let (pages, requester) = (&self.services.packs.pages, self.disk.get_requester(Class::Checkpoint));
        MergePolicy {
            excluded_run_count: excluded_run_count.max(unavailable_index.map_or(0, |index| index + 1)),
            // GC reports a damaged usage page.
            required_index: find_oldest_reference(pages, requester, runs, evacuated_packs).await.unwrap_or_default(),
            ..MergePolicy::new(&self.services.config.index)
        }
    }

    fn record_failed_merge(&mut self, oldest_input: RunRef, error: EngineError) {
        tracing::warn!(disk = %self.disk.name(), %error, "cannot merge the runs of the manifest");
        self.merge.failure = Some((oldest_input, error));
    }

    /// Returns `runs` with `changes` on top, after a small merge that is due. The first `excluded_run_count` stay. New
    /// data must leave memory and the log even if old runs are damaged, so a failed merge is repeated with fewer runs.
    pub(super) async fn write_changes(
        &mut self,
        sink: &mut PackSink<'_>,
        runs: &[RunRef],
        excluded_run_count: usize,
        changes: Arc<ChangeSet>,
    ) -> Vec<RunRef> {
        let max_extent_count = self.services.config.index.inline_merge_extent_count;
        loop {
            let policy = MergePolicy { max_extent_count, ..self.load_merge_policy(runs, excluded_run_count).await };
            let first_index = policy.choose_first_index(runs, RunSize::from(&*changes));
            match merge_runs(sink, runs, first_index, changes.clone()).await {
                Ok(runs) => return runs,
                Err(error) => self.record_failed_merge(runs[first_index], error),
            }
        }
    }

    /// Starts a background merge of spilled runs, or else of published runs, if one is due and none is running.
    pub(super) async fn start_due_merge(&mut self) {
        let Ok(manifest) = self.disk.lock_open_state().map(|state| state.manifest.clone()) else { return };
        if self.merge.merging_run.is_some() {
            return;
        }
        let published_count = self.disk.state.lock().get_checkpointed_manifest().runs.len();
        let mut runs = manifest.reference.runs.clone();
        let mut policy = self.load_merge_policy(&runs, published_count).await;
        if !policy.is_merge_due(&runs) {
            runs.truncate(published_count);
            policy = self.load_merge_policy(&runs, 0).await;
            self.merge.evacuated_packs.clear();
        }
        let first_index = policy.choose_first_index(&runs, RunSize::default());
        if first_index < runs.len() {
            self.merge.merging_run = runs.last().copied();
            let disk = self.disk.clone();
            let merge =
                async move { drop(disk.run_until_closed(run_background_merge(&disk, runs, first_index)).await) };
            self.services.supervisor.spawn_task("merge", merge);
        }
    }

    /// Serves [`Request::MergeRuns`]. A merge that failed is attempted again, since its cause may have passed.
    pub(super) async fn restart_merges(&mut self, evacuated_packs: BTreeSet<PackId>) -> Result<()> {
        let published = self.disk.lock_open_state()?.get_checkpointed_manifest();
        let failure = self.merge.failure.take().filter(|(run, _)| published.runs.contains(run));
        self.merge.evacuated_packs.extend(evacuated_packs);
        self.start_due_merge().await;
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    pub(super) async fn install_merge(&mut self, merge: CompletedMerge) -> Result<()> {
        self.merge.merging_run = None;
        // The next swap publishes the packs or leaves them as garbage, unless a spill keeps the watermark below them.
        drop(merge.reservation);
        let (published, manifest) =
            self.disk.lock_open_state().map(|state| (state.get_checkpointed_manifest(), state.manifest.clone()))?;
        let published_runs = &published.runs;
        let CompletedMerge { old_runs, first_index, result, .. } = merge;
        match result.map(|new_runs| RunReplacement { old_runs: old_runs.clone(), new_runs }) {
            Ok(replacement) if published_runs.starts_with(&replacement.old_runs) => {
                let extras = CheckpointExtras { merged_runs: Some(replacement), ..CheckpointExtras::default() };
                return self.write_checkpoint(Class::Checkpoint, extras).await;
            }
            Ok(replacement) => {
                if let Some(runs) = replacement.apply_to(&manifest.reference.runs)
                    && let Some(spilled_runs) = runs.strip_prefix(published_runs.as_slice())
                {
                    self.install_manifest(&published, |state| state.layers.set_spilled_runs(spilled_runs));
                }
            }
            // GC deletes the pages of inputs that have been replaced, so their absence is no damage.
            Err(_) if !manifest.reference.runs.starts_with(&old_runs) => {}
            Err(error) => self.record_failed_merge(old_runs[first_index], error),
        }
        self.start_due_merge().await;
        Ok(())
    }
}

/// Merges `old_runs` from `first_index`, and sends the result to the checkpointer.
async fn run_background_merge(disk: &Disk, old_runs: Vec<RunRef>, first_index: usize) -> Result<()> {
    let packs = &disk.services.packs;
    let _permit = packs.background_merges.acquire().await;
    let reservation = disk.reserve_pack()?;
    let (requester, allocate_pack) = (disk.get_requester(Class::Checkpoint), || disk.allocate_pack());
    let mut sink = PackSink::new(PackWriter { packs, requester, is_cached: true }, &allocate_pack);
    let result = merge_runs(&mut sink, &old_runs, first_index, Arc::default()).await;
    if result.is_ok() {
        sink.finish().await;
    }
    drop(disk.requests.send(Request::InstallMerge(CompletedMerge { old_runs, first_index, result, reservation })));
    Ok(())
}
