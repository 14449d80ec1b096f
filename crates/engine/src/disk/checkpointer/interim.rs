//! Interim checkpoints, which the log's checkpoint table publishes instead of a swap of the head.
//!
//! The head keeps its manifest and watermark meanwhile, so to GC their packs are like those that records name.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use wakedisk_format::{InterimCheckpoint, ManifestRef};
use wakedisk_store::Class;

use super::Checkpointer;
use super::checkpoint::CheckpointExtras;
use crate::disk::layers::Interim;
use crate::error::Result;

/// GC frees nothing of a disk between two swaps of its head, so at most this many interim checkpoints, or checkpoint
/// intervals, lie between them.
const MAX_INTERIM_COUNT: u32 = 20;
/// A checkpoint waits this long for the records that it covers. After that it swaps the head, which acknowledges them.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

impl Checkpointer {
    /// Returns whether the next background checkpoint may be interim. Unflushed changes that are stored already need the
    /// head to be current, to spill or to be collected.
    pub(super) fn may_skip_head(&self) -> bool {
        if !self.services.budget.has_room_for_interim(&self.services.config, &self.services.counters.record_bytes) {
            return false;
        }
        let state = self.disk.state.lock();
        let layers = &state.layers;
        let is_head_due = layers
            .interim
            .as_ref()
            .is_some_and(|interim| interim.head_deadline.is_none() || interim.count >= MAX_INTERIM_COUNT);
        !is_head_due && !layers.has_staged_changes() && !state.is_spill_queued
    }

    /// Uploads the generations after the last checkpoint, unless that would need a swap of the head.
    pub(super) async fn write_urgent_interim(&mut self) -> Result<()> {
        let has_new_generations = {
            let state = self.disk.state.lock();
            state.layers.committed_generation > state.checkpoint_generation
        };
        if !has_new_generations || !self.may_skip_head() {
            return Ok(());
        }
        self.write_checkpoint(Class::Control, CheckpointExtras { is_interim: true, ..CheckpointExtras::default() })
            .await
    }

    /// Switches reads to `manifest`, which has the frozen layer, without a swap. Returns false if the head must
    /// publish it after all.
    pub(super) async fn try_install_interim(&mut self, generation: u64, manifest: &ManifestRef) -> bool {
        let (disk, head) = (&self.disk, &self.stored.head);
        let (log, has_new_records) = {
            let state = disk.state.lock();
            let is_logged = state.layers.unlogged_generation <= head.generation;
            (state.log.clone(), is_logged && generation > state.checkpoint_generation)
        };
        // Rule `CheckpointOnlyDurableGenerations`: a re-attachment continues from what a takeover has found.
        let is_durable = has_new_records
            && tokio::select! {
                biased;
                () = log.wait_until_sealed() => false,
                result = timeout(RECORD_TIMEOUT, disk.durability.wait_until_durable(generation)) => result.is_ok(),
            };
        if !is_durable {
            return false;
        }
        let (disk_key, manifest) = (disk.key.clone(), manifest.clone());
        let checkpoint = InterimCheckpoint { disk_key, disk_id: disk.id, epoch: head.epoch, generation, manifest };
        let max_age = self.services.config.checkpoint_interval.saturating_mul(MAX_INTERIM_COUNT);
        let head_deadline = Some(Instant::now() + self.services.environment.add_jitter(max_age));
        drop(self.install_manifest(&checkpoint.manifest, |state| {
            state.layers.interim.get_or_insert(Interim { count: 0, head_deadline }).count += 1;
            state.checkpoint_generation = generation;
            state.layers.release_frozen()
        }));
        log.add_interim_checkpoint(checkpoint);
        self.services.counters.checkpoint_count.fetch_add(1, Relaxed);
        self.services.counters.interim_checkpoint_count.fetch_add(1, Relaxed);
        self.start_due_merge().await;
        true
    }
}
