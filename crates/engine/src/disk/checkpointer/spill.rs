//! Spills: moving unflushed extents from memory to runs that no head names. See [`crate::disk::layers`].

use std::sync::Arc;

use wakedisk_store::Class;

use super::Checkpointer;
use crate::error::Result;
use crate::packs::index::PackSink;
use crate::packs::writer::PackWriter;

impl Checkpointer {
    pub(super) async fn spill_staged_extents(&mut self) -> Result<()> {
        let disk = self.disk.clone();
        if disk.state.lock().layers.has_committed_changes() {
            self.write_background_checkpoint(Vec::new()).await?;
        }
        let (staged, manifest) = {
            let mut state = disk.state.lock();
            state.is_spill_queued = false;
            let next_pack = state.next_pack;
            let Some(staged) = state.layers.freeze_staged(next_pack) else { return Ok(()) };
            (staged, state.manifest.clone())
        };
        let changes = self.services.environment.run_blocking(move || Arc::new(staged.to_change_set())).await;
        let (requester, allocate_pack) = (disk.get_requester(Class::Stream), || disk.allocate_pack());
        let mut sink =
            PackSink::new(PackWriter { packs: &disk.services.packs, requester, is_cached: true }, &allocate_pack);
        let published_count = self.stored.head.manifest.runs.len();
        let runs = self.write_changes(&mut sink, &manifest.reference.runs, published_count, changes).await;
        sink.finish().await;
        drop(self.install_manifest(&self.stored.head.manifest, |state| {
            state.layers.set_spilled_runs(&runs[published_count..]);
            state.layers.rewrite_staged_in_journal();
            state.layers.release_frozen()
        }));
        self.start_due_merge().await;
        Ok(())
    }
}
