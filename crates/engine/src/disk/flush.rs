//! Guest flushes.

use parking_lot::MutexGuard;
use wakedisk_store::Class;

use super::{Disk, State};
use crate::error::Result;

impl Disk {
    /// Ends the current generation if it has any changes. Returns the newest generation.
    pub(super) fn cut_generation(&self, mut state: MutexGuard<'_, State>) -> u64 {
        if !state.layers.has_unflushed_changes() {
            return state.layers.generation;
        }
        if state.layers.open.get_memory_bytes() > self.context.config.inline_limit {
            self.start_upload(&mut state);
        }
        state.layers.cut_generation();
        let generation = state.layers.generation;
        self.publish_generations(state);
        generation
    }

    /// Starts making durable every generation whose uploads have finished.
    pub(super) fn publish_generations(&self, mut state: MutexGuard<'_, State>) {
        state.layers.commit_ready_generations(|_, _| self.request_checkpoint());
        self.generation_committed.notify_waiters();
    }

    pub(super) async fn flush_writes(&self) -> Result<()> {
        let (is_empty, generation) = {
            let state = self.lock_open_state()?;
            (!state.layers.has_unflushed_changes(), self.cut_generation(state))
        };
        self.progress.wait_until_durable(generation).await?;
        if is_empty {
            // Nothing was published for this flush, so only the head shows whether this host still holds the disk.
            let stored = self.context.read_existing_head(self.get_requester(Class::Commit), &self.key).await?;
            if stored.head.epoch != self.state.lock().next_pack.epoch {
                return Err(self.close_as_fenced());
            }
        }
        Ok(())
    }
}
