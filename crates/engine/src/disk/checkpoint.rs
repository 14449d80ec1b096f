//! Checkpoints: uploading the committed generations as packs, and publishing them in the head.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::Instant;
use wakedisk_format::{Head, ManifestRef, PackPosition, RecordId};
use wakedisk_store::{Class, Requester};

use super::Disk;
use crate::bucket::{HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::layer::Layer;
use crate::packs::manifest::Manifest;
use crate::packs::manifest_update::{ManifestUpdate, append_delta, fold_changes};
use crate::packs::writer::PackWriter;

/// What a checkpoint writes besides the committed generations.
#[derive(Default)]
pub(crate) struct CheckpointExtras {
    /// Blocks to move to a new pack. They must equal the current manifest's.
    pub rewritten_blocks: Layer,
    pub rewritten_leaves: BTreeSet<u32>,
    /// A new access history page.
    pub history: Option<Vec<u8>>,
}

impl Disk {
    pub(crate) fn get_uncheckpointed_since(&self) -> Option<Instant> {
        self.state.lock().uncheckpointed_since
    }

    pub(crate) fn request_checkpoint(&self) {
        self.state.lock().uncheckpointed_since = None;
        self.checkpoint_requested.notify_one();
    }

    pub(super) async fn run_requested_checkpoint(&self) {
        let mut stored = self.head.lock().await;
        let extras = self.take_rewrites().await;
        if extras.is_some() || self.state.lock().layers.has_committed_changes() {
            // Every error closes the disk, which reports it.
            drop(self.write_checkpoint(&mut stored, Class::Checkpoint, extras.unwrap_or_default(), |_| Ok(())).await);
        }
    }

    /// Makes every completed write durable and releases the disk. Must not be cancelled.
    pub(crate) async fn sleep(&self) -> Result<StoredHead> {
        let reason = format!("disk {} was put to sleep", self.name());
        self.lock_open_state()?.close_reason = Some(reason.clone());
        let generation = self.commit_completed_writes().await?;
        let mut stored = self.head.lock().await;
        let release = |head: &mut Head| {
            head.holder = None;
            head.is_resumable = true;
            head.watermark = PackPosition { epoch: head.epoch + 1, sequence: 0 };
            Ok(())
        };
        let extras = CheckpointExtras { history: self.take_final_history(), ..CheckpointExtras::default() };
        match self.write_checkpoint(&mut stored, Class::Control, extras, release).await {
            Ok(()) => drop(self.close(reason)),
            // Another host has the disk already, with every write in it.
            Err(_) if self.progress.get_durable_generation() >= generation => {
                return self.services.heads.read_existing_head(self.get_requester(Class::Control), &self.key).await;
            }
            Err(error) => return Err(error),
        }
        Ok(stored.clone())
    }

    /// Cuts a generation, and waits until the next checkpoint would include it. Returns its number.
    pub(super) async fn commit_completed_writes(&self) -> Result<u64> {
        let generation = self.cut_generation(self.state.lock());
        loop {
            let committed = self.generation_committed.notified();
            if self.state.lock().layers.committed_generation >= generation {
                return Ok(generation);
            }
            tokio::select! {
                biased;
                reason = self.wait_until_closed() => return Err(EngineError::Fenced(reason)),
                () = committed => {}
            }
        }
    }

    /// Publishes the committed generations. `edit_head` makes further changes in the same swap, and may refuse.
    /// It runs again after a re-attachment, possibly on a head that already has its changes. `stored` is the locked
    /// [`Disk::head`]. Must not be cancelled.
    pub(super) async fn write_checkpoint(
        &self,
        stored: &mut StoredHead,
        class: Class,
        mut extras: CheckpointExtras,
        edit_head: impl Fn(&mut Head) -> Result<()>,
    ) -> Result<()> {
        let requester = self.get_requester(class);
        while let Some(conflicting) = self.attempt_checkpoint(stored, requester, &mut extras, &edit_head).await? {
            self.reattach(stored, conflicting).await?;
        }
        Ok(())
    }

    /// Returns the current head if another host has changed it.
    pub(super) async fn attempt_checkpoint(
        &self,
        stored: &mut StoredHead,
        requester: Requester,
        extras: &mut CheckpointExtras,
        edit_head: &impl Fn(&mut Head) -> Result<()>,
    ) -> Result<Option<StoredHead>> {
        let (frozen, generation, base) = {
            let mut state = self.state.lock();
            if let Some(reason) = self.progress.get_close_reason() {
                return Err(EngineError::Fenced(reason));
            }
            let frozen = state.layers.freeze_committed(std::mem::take(&mut extras.rewritten_blocks));
            state.uncheckpointed_since = None;
            (frozen, state.layers.committed_generation, state.manifest.clone())
        };
        let reference = self.upload_manifest(requester, &base, &frozen, extras, stored.head.size).await;
        drop(frozen);

        let mut head = Head { generation, manifest: reference, ..stored.head.clone() };
        head.watermark = {
            let state = self.state.lock();
            head.watermark.max(state.layers.find_lowest_unpublished_pack().unwrap_or(state.next_pack))
        };
        if let Err(error) = edit_head(&mut head) {
            self.state.lock().layers.restore_frozen();
            self.request_checkpoint();
            return Err(error);
        }
        match self.services.heads.swap_head(requester, stored, head).await {
            Ok(HeadWrite::Written(written)) => *stored = written,
            Ok(HeadWrite::Conflict(conflicting)) => {
                self.state.lock().layers.restore_frozen();
                return Ok(Some(conflicting));
            }
            Err(error) => return Err(self.close_as_damaged(&error)),
        }
        self.install_checkpoint(stored, &base, requester).await;
        Ok(None)
    }

    /// Uploads `changes` and the manifest that has them on top of `base`.
    async fn upload_manifest(
        &self,
        requester: Requester,
        base: &Manifest,
        changes: &Layer,
        extras: &CheckpointExtras,
        disk_size: u64,
    ) -> ManifestRef {
        let is_tree_changed = !changes.is_empty() || !extras.rewritten_leaves.is_empty();
        if !is_tree_changed && extras.history.is_none() {
            return base.reference.clone();
        }
        let writer = PackWriter { packs: &self.services.packs, requester, is_cached: true };
        let allocate_pack = || self.get_pack_id(self.state.lock().allocate_pack());
        let (changes, mut builder) = writer.store_layer(changes, allocate_pack).await;
        let mut reference = base.reference.clone();
        if is_tree_changed {
            let update =
                ManifestUpdate { base, changes: &changes, rewritten_leaves: &extras.rewritten_leaves, disk_size };
            let result;
            (result, builder) = fold_changes(writer, update, builder, allocate_pack).await;
            reference = result.unwrap_or_else(|error| {
                // New data must still leave memory and the log, even though old metadata is unreadable.
                tracing::warn!(disk = %self.name(), %error, "cannot update the manifest; writing a delta");
                append_delta(&base.reference, &changes, &mut builder)
            });
        }
        if let Some(history) = &extras.history {
            reference.history = Some(builder.append_frame(history));
        }
        writer.upload_pack(builder).await;
        reference
    }

    /// Switches reads to the manifest of `stored`, which replaced `base`.
    async fn install_checkpoint(&self, stored: &StoredHead, base: &Manifest, requester: Requester) {
        let (pages, generation) = (&self.services.packs.pages, stored.head.generation);
        self.progress.record_checkpoint(generation);
        self.services.counters.checkpoint_count.fetch_add(1, Relaxed);
        let manifest = Manifest::new(stored.head.manifest.clone());
        // A damaged page is reported by the reads that need it.
        let new_top = manifest.load_top(pages, requester).await.ok();
        {
            let mut state = self.state.lock();
            state.manifest = manifest.clone();
            state.checkpoint_generation = generation;
            state.log.record_checkpoint(RecordId { disk_id: self.id, epoch: stored.head.epoch, generation });
            state.layers.release_frozen();
        }
        self.size.store(stored.head.size, Relaxed);

        // Pages of a fork's ancestors stay cached, because other forks share them.
        if let (Some(old_top), Some(new_top)) = (base.get_loaded_top(), new_top)
            && base.reference.root != manifest.reference.root
        {
            let replaced =
                old_top.root.iter().filter(|(index, location, ())| new_top.find_leaf(*index) != Some(*location));
            let superseded =
                replaced.map(|(_, location, ())| location).chain(base.reference.root).chain(base.reference.usage);
            superseded
                .filter(|location| location.pack.disk_id == self.id)
                .for_each(|location| pages.remove_page(location));
        }
    }
}
