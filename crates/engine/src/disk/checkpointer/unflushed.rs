//! Lets GC free what a guest has overwritten without a flush in between. No record or head has ever named that data.

use wakedisk_store::Class;

use super::Checkpointer;
use crate::disk::compaction::PendingRewrite;
use crate::error::Result;
use crate::packs::layer::ChunkView;
use crate::packs::rewrite::{MovedFragment, UnflushedExtents, select_unchanged};

impl Checkpointer {
    /// Serves [`super::Request::GetUnflushedExtents`]. No checkpoint or spill is running, so none adds a reference.
    pub(super) fn get_unflushed_extents(&self) -> Option<UnflushedExtents> {
        let mut state = self.disk.state.lock();
        let limit = state.get_unflushed_limit()?;
        state.layers.rewrite_staged_in_journal();
        // A read that finds a pack missing is repeated only if the manifest was replaced since it began.
        state.replace_manifest(&self.stored.head.manifest);
        Some(UnflushedExtents {
            stored: self.stored.clone(),
            limit,
            spilled_runs: state.layers.get_spilled_runs().to_vec(),
            fragments: state.layers.get_staged().iter_fragments(0..u32::MAX).collect(),
        })
    }

    /// Serves [`super::Request::MoveUnflushedExtents`].
    pub(super) async fn move_unflushed_extents(&mut self, generation: u64, rewrite: PendingRewrite) -> Result<()> {
        let (manifest, requester) = (self.disk.lock_open_state()?.manifest.clone(), self.disk.get_requester(Class::Gc));
        let spilled = select_unchanged(&self.services.packs.pages, requester, &manifest, rewrite.moved.clone()).await?;
        {
            let layers = &mut self.disk.lock_open_state()?.layers;
            if layers.committed_generation != generation {
                return Ok(());
            }
            let select_unchanged_blocks = |&MovedFragment { chunk, source, mut fragment }: &MovedFragment| {
                let mut view = ChunkView::new(chunk, fragment.masks.live);
                layers.get_staged().resolve_view(&mut view);
                spilled.resolve_view(&mut view);
                let current =
                    view.fragments.iter().filter(|other| [source, fragment.location].contains(&other.location));
                fragment.masks.live = current.fold(0, |blocks, other| blocks | other.masks.live);
                (fragment.masks.live != 0).then_some((chunk, fragment))
            };
            let fragments = rewrite.moved.iter().filter_map(select_unchanged_blocks).collect();
            layers.stage_fragments(fragments);
            if layers.get_spilled_runs().is_empty() {
                return Ok(());
            }
        }
        self.merge.evacuated_packs.extend(rewrite.evacuated_packs);
        self.spill_staged_extents().await?;
        self.start_due_merge().await;
        Ok(())
    }
}
