//! Guest flushes.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;
use smallvec::SmallVec;
use tokio::time::Instant;
use wakedisk_format::{Record, RecordId};
use wakedisk_store::Pool;

use super::Disk;
use super::state::State;
use crate::error::Result;

/// Records with more blocks and extents than this are encoded on a blocking thread.
const MAX_INLINE_ENCODE_COUNT: usize = 64;
/// A larger flush goes into its record only while the log has bandwidth to spare: a checkpoint uploads it again.
const LARGE_FLUSH_SIZE: u64 = 4 << 20;

impl Disk {
    /// Returns whether the open layer's blocks go into the record. A pack of their own adds a round trip, except
    /// while other packs are uploading, which the record may have to wait for anyway.
    fn try_admit_inline(&self, state: &State) -> bool {
        let byte_count = state.layers.open.get_memory_bytes();
        byte_count <= self.services.config.inline_limit
            && (byte_count <= LARGE_FLUSH_SIZE
                || state.layers.get_uploading_bytes() == 0 && state.log.try_admit_large_record(byte_count))
    }

    /// Ends the current generation if it has any changes. Returns the newest generation.
    pub(super) fn cut_generation(&self, mut state: MutexGuard<'_, State>) -> u64 {
        if !state.layers.has_unflushed_changes() {
            return state.layers.generation;
        }
        if !self.try_admit_inline(&state) {
            self.start_upload(&mut state);
        }
        state.layers.cut_generation();
        let generation = state.layers.generation;
        self.publish_generations(state);
        generation
    }

    /// Appends to the log a record for every generation whose uploads have finished, or requests a checkpoint for one
    /// that has too many extents for a record.
    pub(super) fn publish_generations(&self, mut state: MutexGuard<'_, State>) {
        let (log, epoch) = (state.log.clone(), state.epoch());
        let mut records = SmallVec::<[_; 1]>::new();
        let (previous_generation, spill_extent_count) =
            (state.layers.committed_generation, self.services.config.index.spill_extent_count);
        state.layers.commit_ready_generations(spill_extent_count, |generation, layer| {
            let record = Record { changes: layer.to_change_set(), blocks: layer.iter_blocks().collect() };
            let is_small = record.blocks.len() + layer.get_metadata_count() <= MAX_INLINE_ENCODE_COUNT;
            records.push((RecordId { disk_id: self.id, epoch, generation }, record, is_small));
        });
        if state.layers.get_staged_extent_count() >= spill_extent_count {
            self.request_spill(&mut state);
        }
        if state.layers.committed_generation == previous_generation {
            return;
        }
        let is_checkpoint_needed = state.layers.unlogged_generation > previous_generation
            || state.layers.get_committed_extent_count() >= spill_extent_count;
        state.uncheckpointed_since.get_or_insert_with(Instant::now);
        drop(state);
        if is_checkpoint_needed {
            self.request_checkpoint();
        }
        self.generation_committed.notify_waiters();
        for (id, record, is_small) in records {
            let (log, memory, codec) = (log.clone(), self.memory.clone(), self.services.config.log_codec);
            let append_record = move || log.append_record(id, memory.charge_buffer(record.encode(id, codec)));
            if is_small {
                append_record()
            } else {
                self.services.environment.spawn_job(Pool::Compute, Box::new(append_record))
            }
        }
    }

    pub(super) async fn flush_writes(&self) -> Result<()> {
        let (is_empty, generation) = {
            let state = self.lock_open_state()?;
            (!state.layers.has_unflushed_changes(), self.cut_generation(state))
        };
        if is_empty {
            // This flush writes nothing, so no seal would stop it.
            self.services.counters.empty_flush_count.fetch_add(1, Relaxed);
            self.confirm_ownership().await?;
        }
        self.run_until_closed(self.progress.wait_until_durable(generation)).await
    }

    /// Succeeds only if no other host had opened the disk when this was called.
    pub(crate) async fn confirm_ownership(&self) -> Result<()> {
        loop {
            // Only the log that this disk's head names says anything about this disk.
            let (log, epoch) = self.lock_open_state().map(|state| (state.log.clone(), state.epoch()))?;
            if log.confirm_ownership().await {
                return Ok(());
            }
            self.run_until_closed(self.progress.wait_for_epoch_after(epoch)).await?;
        }
    }
}
