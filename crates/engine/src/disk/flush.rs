//! Guest flushes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;
use smallvec::SmallVec;
use tokio::time::Instant;
use wakedisk_format::{BLOCK_SIZE, Codec, Dictionary, Record, RecordId};
use wakedisk_store::Pool;

use super::Disk;
use super::layers::Layers;
use super::state::{Access, State};
use crate::error::Result;
use crate::log::Log;

/// Records with more blocks and extents than this are encoded on a blocking thread.
const MAX_INLINE_ENCODE_COUNT: usize = 64;
/// A larger flush goes into its record only while the log has bandwidth to spare: a checkpoint uploads it again.
const LARGE_FLUSH_SIZE: u64 = 4 << 20;
/// On a full link, a larger flush saves more by crossing it once, in a pack, than the pack's round trip costs.
const MEDIUM_FLUSH_SIZE: u64 = 2 << 20;
/// The weight of a flush in `mean_flush_bytes` is one in this many.
const MEAN_FLUSH_COUNT: u64 = 8;

impl Disk {
    /// Makes every later flush put its blocks in a pack. That takes one more round trip, and uploads them only once.
    pub fn keep_blocks_out_of_log(&self) {
        self.state.lock().are_blocks_logged = false;
    }

    /// Returns whether the open layer's blocks go into the record. A pack of their own adds a round trip, except
    /// while other packs are uploading, which the record may have to wait for anyway.
    fn try_admit_inline(&self, state: &State) -> bool {
        let byte_count = state.layers.open.get_memory_bytes();
        // After a stall, many small flushes arrive as one. A further round trip would only make the next group as large.
        let is_medium = byte_count.min(state.mean_flush_bytes * MEAN_FLUSH_COUNT) > MEDIUM_FLUSH_SIZE;
        byte_count <= if state.are_blocks_logged { self.services.config.inline_limit } else { 0 }
            && (!is_medium || !self.services.store.uploads().is_link_full())
            && (byte_count <= LARGE_FLUSH_SIZE
                || state.layers.get_uploading_bytes() == 0 && state.log.try_admit_large_record(byte_count))
    }

    /// Ends the current generation if it has any changes. Returns the newest generation.
    pub(super) fn cut_generation(&self, mut state: MutexGuard<'_, State>) -> u64 {
        let has_changes = state.layers.has_unflushed_changes();
        let needs_pack = has_changes && !self.try_admit_inline(&state);
        state.mean_flush_bytes =
            (state.mean_flush_bytes * (MEAN_FLUSH_COUNT - 1) + state.layers.open.get_memory_bytes()) / MEAN_FLUSH_COUNT;
        if !has_changes {
            return state.layers.generation;
        }
        if needs_pack {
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
            records.push((RecordId { disk_id: self.id, epoch, generation }, record, Dictionary::default()));
        });
        for (id, record, dictionary) in &mut records {
            *dictionary = self.select_dictionary(&mut state.layers, *id, record);
        }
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
        for (id, record, dictionary) in records {
            self.append_record(log.clone(), id, record, dictionary);
        }
    }

    /// Encodes a small record on this thread, and a large one on as many threads as it has parts.
    fn append_record(&self, log: Arc<Log>, id: RecordId, record: Record, dictionary: Dictionary) {
        let (memory, codec, environment) =
            (self.memory.clone(), self.services.config.log_codec, &self.services.environment);
        let cipher = self.keys.create_cipher(&**environment);
        let append_encoded = move |encoded| log.append_record(id, memory.charge_buffer(encoded));
        if record.get_entry_count() <= MAX_INLINE_ENCODE_COUNT {
            append_encoded(record.encode_with_dictionary(id, codec, &dictionary, cipher.as_ref()));
        } else if codec != Codec::Zstd || !dictionary.is_empty() {
            let job = move || append_encoded(record.encode_with_dictionary(id, codec, &dictionary, cipher.as_ref()));
            environment.spawn_job(Pool::Compute, Box::new(job));
        } else {
            let environment = environment.clone();
            self.services.supervisor.spawn_task("record encoding", async move {
                let jobs =
                    record.into_parts().into_iter().map(|part| environment.run_job(Pool::Compute, || part.compress()));
                let parts = futures::future::join_all(jobs).await;
                environment.run_blocking(move || append_encoded(Record::join_parts(id, &parts, cipher.as_ref()))).await;
            });
        }
    }

    /// Must be called for each record in order, under the lock that committed its generation.
    fn select_dictionary(&self, layers: &mut Layers, id: RecordId, record: &Record) -> Dictionary {
        let (counters, block_bytes) = (&self.services.counters, (record.blocks.len() * BLOCK_SIZE) as u64);
        let position = counters.record_block_bytes.fetch_add(block_bytes, Relaxed);
        if self.services.config.log_codec != Codec::Zstd {
            return Dictionary::default();
        }
        let dictionary = layers.record_window.add_record(id, record);
        if layers.record_window.get_block_bytes() <= block_bytes {
            layers.record_window_start = position;
        }
        counters.dependent_record_count.fetch_add((!dictionary.is_empty()).into(), Relaxed);
        dictionary
    }

    /// Clears the record window if it began before the host's `record_block_bytes` reached `min_start`.
    pub(super) fn expire_record_window(&self, min_start: u64) {
        let layers = &mut self.state.lock().layers;
        if layers.record_window_start < min_start {
            layers.record_window.clear();
        }
    }

    pub(super) async fn flush_writes(&self) -> Result<()> {
        let (is_empty, generation) = {
            let state = self.lock_open_state()?;
            (!state.layers.has_unflushed_changes(), self.cut_generation(state))
        };
        if is_empty {
            // This flush writes nothing, so no seal would stop it. A lease does not end while the host's clock is stopped.
            self.services.counters.empty_flush_count.fetch_add(1, Relaxed);
            self.confirm_with_log(|log| async move { log.confirm_ownership_by_request().await }).await?;
        }
        self.run_until_closed(self.durability.wait_until_durable(generation)).await
    }

    /// Succeeds only if no other host had opened the disk when this was called.
    pub(crate) async fn confirm_ownership(&self) -> Result<()> {
        self.confirm_with_log(|log| async move { log.confirm_ownership().await }).await
    }

    /// Repeats `confirm`, which returns false if its log is sealed, after each re-attachment.
    async fn confirm_with_log<F: Future<Output = bool>>(&self, confirm: impl Fn(Arc<Log>) -> F) -> Result<()> {
        loop {
            // Only the log that this disk's head names says anything about this disk.
            let (log, epoch, access) =
                self.lock_open_state().map(|state| (state.log.clone(), state.epoch(), state.access))?;
            if access != Access::Paused && confirm(log).await {
                return Ok(());
            }
            self.run_until_closed(self.durability.wait_for_epoch_after(epoch)).await?;
        }
    }
}
