//! Checkpoints: uploading the committed generations as packs, and publishing them in the head.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wakedisk_format::{BLOCK_SIZE, Head, ManifestRef, RecordId, RunRef};
use wakedisk_store::{Class, Requester};

use crate::bucket::{HeadWrite, StoredHead};
use crate::disk::checkpointer::Checkpointer;
use crate::disk::state::{CloseCause, State};
use crate::error::Result;
use crate::packs::index::{PackSink, RunReplacement, append_run};
use crate::packs::layer::Layer;
use crate::packs::writer::PackWriter;
use crate::protocol;

/// What a checkpoint writes besides the committed generations.
#[derive(Default)]
pub(super) struct CheckpointExtras {
    /// Blocks to move to a new pack. They must equal the current manifest's.
    pub rewritten_blocks: Layer,
    /// The result of a background merge.
    pub merged_runs: Option<RunReplacement>,
    /// A new access history page.
    pub history: Option<Vec<u8>>,
    /// Nothing but the generations needs publishing, and the log's checkpoint table may do that instead of the head.
    pub is_interim: bool,
    /// The guest is stalled, so a merge that is due, and may have to read pages, follows in the background.
    pub is_urgent: bool,
}

/// A checkpoint whose packs are stored, and whose layer is frozen.
pub(super) struct UploadedCheckpoint {
    pub generation: u64,
    manifest: ManifestRef,
    has_spill: bool,
}

/// Makes further changes in a checkpoint's swap, or refuses the checkpoint.
type Transition<'a> = &'a (dyn Fn(&mut Head) -> Result<()> + Sync);

impl Checkpointer {
    /// Publishes the committed generations.
    pub(super) async fn write_checkpoint(&mut self, class: Class, mut extras: CheckpointExtras) -> Result<()> {
        let requester = self.disk.get_requester(class);
        loop {
            let checkpoint = self.upload_checkpoint(requester, &mut extras).await;
            // Only a swap releases a spill. After an interim checkpoint, its runs would cover the newer ones.
            if std::mem::take(&mut extras.is_interim)
                && !checkpoint.has_spill
                && self.try_install_interim(checkpoint.generation, &checkpoint.manifest).await
            {
                return Ok(());
            }
            let Some(conflicting) = self.swap_checkpoint(requester, &checkpoint, None, &|_| Ok(())).await? else {
                return Ok(());
            };
            if self.reattach_with_checkpoint(&checkpoint, conflicting).await? {
                return Ok(());
            }
        }
    }

    /// Returns the current head if another host has changed it.
    pub(super) async fn attempt_checkpoint(
        &mut self,
        requester: Requester,
        extras: &mut CheckpointExtras,
        transition: Transition<'_>,
    ) -> Result<Option<StoredHead>> {
        let checkpoint = self.upload_checkpoint(requester, extras).await;
        let conflicting = self.swap_checkpoint(requester, &checkpoint, None, transition).await?;
        Ok(conflicting.inspect(|_| self.disk.state.lock().layers.restore_frozen()))
    }

    /// Freezes the committed generations, and stores them.
    pub(super) async fn upload_checkpoint(
        &mut self,
        requester: Requester,
        extras: &mut CheckpointExtras,
    ) -> UploadedCheckpoint {
        let (frozen, generation, spilled_runs) = {
            let mut state = self.disk.state.lock();
            self.assert_head_matches(&state);
            let frozen = state.layers.freeze_committed();
            state.uncheckpointed_since = None;
            state.log.begin_checkpoint(self.disk.id, state.epoch());
            (frozen, state.layers.committed_generation, state.layers.get_committed_spill().map(<[_]>::to_vec))
        };
        let manifest = self.upload_manifest(requester, spilled_runs.as_deref(), &frozen, extras).await;
        UploadedCheckpoint { generation, manifest, has_spill: spilled_runs.is_some() }
    }

    /// Publishes `checkpoint` over `released`, or else over `self.stored`. If another host has changed the head, returns
    /// that version and leaves the layer frozen.
    pub(super) async fn swap_checkpoint(
        &mut self,
        requester: Requester,
        checkpoint: &UploadedCheckpoint,
        released: Option<&StoredHead>,
        transition: Transition<'_>,
    ) -> Result<Option<StoredHead>> {
        let lowest_unpublished = {
            let state = self.disk.state.lock();
            state.layers.find_lowest_unpublished_pack().unwrap_or(state.next_pack)
        };
        let base = released.unwrap_or(&self.stored);
        let mut head = base.head.clone();
        protocol::head::publish_checkpoint(
            &mut head,
            checkpoint.generation,
            checkpoint.manifest.clone(),
            lowest_unpublished,
        );
        if let Err(error) = transition(&mut head) {
            self.disk.state.lock().layers.restore_frozen();
            self.disk.request_checkpoint();
            return Err(error);
        }
        let result = loop {
            match self.services.heads.swap_head(requester, base, head.clone()).await {
                Err(error) if error.is_temporary() => self.wait_before_retry(&error).await,
                result => break result,
            }
        };
        match result {
            Ok(HeadWrite::Written(written)) => self.stored = written,
            Ok(HeadWrite::Conflict(conflicting)) => return Ok(Some(conflicting)),
            Err(error) => return Err(self.close_disk(CloseCause::Damaged(error.to_string()))),
        }
        self.install_checkpoint(checkpoint.has_spill).await;
        Ok(None)
    }

    /// A checkpoint applies the layers of `state` to `state.manifest`, and publishes the result over `self.stored`.
    fn assert_head_matches(&self, state: &State) {
        let (head, name, committed_generation) =
            (&self.stored.head, self.disk.name(), state.layers.committed_generation);
        assert!(!state.phase.is_closed(), "disk {name} is closed, and its layers are discarded");
        assert_eq!(head.epoch, state.epoch(), "disk {name} is not in its head's epoch");
        assert_eq!(head.holder.as_ref().map(|holder| holder.log_id), Some(state.log.id), "disk {name} has another log");
        if state.layers.interim.is_none() {
            let runs = [&head.manifest.runs, state.layers.get_spilled_runs()].concat();
            assert_eq!(runs, state.manifest.reference.runs, "disk {name} does not read from its head's manifest");
        }
        assert!(
            head.generation.max(self.disk.durability.get_durable_generation()) <= committed_generation,
            "disk {name} has published a generation after committed_generation {committed_generation}"
        );
    }

    /// Uploads `changes`, and a manifest that has `extras`, `spilled_runs` and `changes` on top of the last
    /// checkpoint's.
    async fn upload_manifest(
        &mut self,
        requester: Requester,
        spilled_runs: Option<&[RunRef]>,
        changes: &Layer,
        extras: &mut CheckpointExtras,
    ) -> ManifestRef {
        let (disk, mut manifest) = (self.disk.clone(), self.disk.state.lock().get_checkpointed_manifest());
        if let Some(runs) = extras.merged_runs.take().and_then(|merged| merged.apply_to(&manifest.runs)) {
            manifest.runs = runs;
        }
        let writer = PackWriter { packs: &disk.services.packs, requester, is_cached: true };
        let allocate_pack = || disk.allocate_pack();
        let (changes, builder) = writer.store_layer(&disk.keys, changes, allocate_pack).await;
        let mut sink = PackSink::with_builder(writer, &allocate_pack, builder);
        let mut rewritten = std::mem::take(&mut extras.rewritten_blocks);
        if let Some(spilled_runs) = spilled_runs {
            if !rewritten.is_empty() {
                let rewritten = std::mem::take(&mut rewritten).to_change_set();
                manifest.runs = append_run(&mut sink, &manifest.runs, rewritten.into()).await;
                // `write_changes` may read this run, and the caches may have evicted its pages by then.
                sink.upload_entries().await;
            }
            manifest.runs.extend(spilled_runs);
        }
        // Trimming the whole disk discards its runs without reading them.
        let disk_blocks = 0..self.stored.head.size.div_ceil(BLOCK_SIZE as u64);
        if changes.zeroed().iter_intersection(disk_blocks.clone()).next() == Some(disk_blocks) {
            manifest.runs.clear();
        }
        let combine_changes = move || {
            rewritten.apply_layer(changes);
            Arc::new(rewritten.to_change_set())
        };
        let changes = self.services.environment.run_blocking(combine_changes).await;
        let excluded_run_count = if extras.is_urgent { manifest.runs.len() } else { 0 };
        manifest.runs = self.write_changes(&mut sink, &manifest.runs, excluded_run_count, changes).await;
        if let Some(history) = &extras.history {
            manifest.history = Some(sink.append_payload(history));
        }
        sink.finish().await;
        manifest
    }

    /// Switches reads to the manifest of `self.stored`.
    async fn install_checkpoint(&mut self, is_spill_published: bool) {
        let Head { id: disk_id, epoch, generation, size, .. } = self.stored.head;
        // A swap that changes the epoch must not complete the chain of a later record in the old log.
        let is_same_epoch = epoch == self.disk.state.lock().epoch();
        if is_same_epoch {
            self.disk.durability.record_checkpoint(generation);
        } else {
            self.disk.durability.begin_epoch(epoch, generation);
        }
        self.services.counters.checkpoint_count.fetch_add(1, Relaxed);
        let update_state = |state: &mut State| {
            (state.checkpoint_generation, state.layers.interim) = (generation, None);
            state.log.record_checkpoint(RecordId { disk_id, epoch, generation });
            if is_spill_published {
                state.layers.release_spill();
            }
            state.layers.release_frozen()
        };
        drop(self.install_manifest(&self.stored.head.manifest, update_state));
        self.disk.set_size(size);
        // The caller moves the state to a new epoch, which must follow `progress` without an await.
        if is_same_epoch {
            self.start_due_merge().await;
        }
    }

    /// Runs `update_state` and switches reads to `checkpointed` and the spilled runs, at a single point.
    pub(super) fn install_manifest<T>(
        &self,
        checkpointed: &ManifestRef,
        update_state: impl FnOnce(&mut State) -> T,
    ) -> T {
        let mut state = self.disk.state.lock();
        let result = update_state(&mut state);
        let (previous, current) = (state.replace_manifest(checkpointed), state.manifest.clone());
        drop(state);
        previous.evict_superseded_pages(&self.services.packs.pages, &current, self.disk.id);
        result
    }
}
