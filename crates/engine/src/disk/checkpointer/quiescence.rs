//! Sets and clears the head's `is_quiesced`. Writes wait from before the first swap until after the second.

use wakedisk_format::Head;
use wakedisk_store::Class;

use super::Checkpointer;
use crate::bucket::SnapshotQuery;
use crate::disk::state::Phase;
use crate::error::Result;
use crate::protocol;

impl Checkpointer {
    /// Serves [`super::Request::Quiesce`].
    pub(super) async fn quiesce_disk(&mut self, generation: u64, client_change_count: u64) -> Result<()> {
        {
            let mut state = self.disk.state.lock();
            let is_idle = state.client_change_count == client_change_count
                && (state.layers.generation, state.layers.committed_generation) == (generation, generation)
                && !state.layers.has_unflushed_changes();
            if !is_idle || state.is_quiesced || state.phase != Phase::Open {
                return Ok(());
            }
            state.is_quiesced = true;
        }
        self.publish_quiescence(true).await
    }

    /// Serves [`super::Request::Unquiesce`].
    pub(super) async fn unquiesce_disk(&mut self) -> Result<()> {
        if self.disk.state.lock().is_quiesced {
            self.publish_quiescence(false).await?;
            self.disk.state.lock().is_quiesced = false;
        }
        Ok(())
    }

    async fn publish_quiescence(&mut self, is_quiesced: bool) -> Result<()> {
        let edit = move |head: &mut Head| {
            protocol::head::set_quiesced(head, is_quiesced);
            Ok(())
        };
        // A write may wait for either swap.
        self.edit_head(Class::Stream, &SnapshotQuery::NONE, &edit).await.map(drop)
    }
}
