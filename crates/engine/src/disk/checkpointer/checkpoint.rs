//! Checkpoints: uploading the committed generations as packs, and publishing them in the head.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use wakedisk_format::{Head, ManifestRef, RecordId};
use wakedisk_store::{Class, Requester};

use crate::bucket::{HeadWrite, StoredHead};
use crate::disk::checkpointer::Checkpointer;
use crate::disk::state::{CloseCause, State};
use crate::error::Result;
use crate::packs::layer::Layer;
use crate::packs::manifest::Manifest;
use crate::packs::manifest_update::{ManifestUpdate, append_delta, fold_changes};
use crate::packs::writer::PackWriter;
use crate::protocol;

/// What a checkpoint writes besides the committed generations.
#[derive(Default)]
pub(super) struct CheckpointExtras {
    /// Blocks to move to a new pack. They must equal the current manifest's.
    pub rewritten_blocks: Layer,
    pub rewritten_leaves: BTreeSet<u32>,
    /// A new access history page.
    pub history: Option<Vec<u8>>,
}

/// Makes further changes in a checkpoint's swap, or refuses the checkpoint.
type Transition<'a> = &'a (dyn Fn(&mut Head) -> Result<()> + Sync);

impl Checkpointer {
    /// Publishes the committed generations. `transition` runs again after a re-attachment, possibly on a head that
    /// already has its changes.
    pub(super) async fn write_checkpoint(
        &mut self,
        class: Class,
        mut extras: CheckpointExtras,
        transition: Transition<'_>,
    ) -> Result<()> {
        let requester = self.disk.get_requester(class);
        while let Some(conflicting) = self.attempt_checkpoint(requester, &mut extras, transition).await? {
            self.reattach_disk(conflicting).await?;
        }
        Ok(())
    }

    /// Returns the current head if another host has changed it.
    pub(super) async fn attempt_checkpoint(
        &mut self,
        requester: Requester,
        extras: &mut CheckpointExtras,
        transition: Transition<'_>,
    ) -> Result<Option<StoredHead>> {
        let (frozen, generation, base) = {
            let mut state = self.disk.state.lock();
            self.assert_head_matches(&state);
            let frozen = state.layers.freeze_committed(std::mem::take(&mut extras.rewritten_blocks));
            state.uncheckpointed_since = None;
            (frozen, state.layers.committed_generation, state.manifest.clone())
        };
        let reference = self.upload_manifest(requester, &base, &frozen, extras).await;
        drop(frozen);

        let lowest_unpublished = {
            let state = self.disk.state.lock();
            state.layers.find_lowest_unpublished_pack().unwrap_or(state.next_pack)
        };
        let mut head = self.stored.head.clone();
        protocol::head::publish_checkpoint(&mut head, generation, reference, lowest_unpublished);
        if let Err(error) = transition(&mut head) {
            self.disk.state.lock().layers.restore_frozen();
            self.disk.request_checkpoint();
            return Err(error);
        }
        match self.services.heads.swap_head(requester, &self.stored, head).await {
            Ok(HeadWrite::Written(written)) => self.stored = written,
            Ok(HeadWrite::Conflict(conflicting)) => {
                self.disk.state.lock().layers.restore_frozen();
                return Ok(Some(conflicting));
            }
            Err(error) => return Err(self.close_disk(CloseCause::Damaged(error.to_string()))),
        }
        self.install_checkpoint(&base, requester).await;
        Ok(None)
    }

    /// A checkpoint applies the layers of `state` to `state.manifest`, and publishes the result over `self.stored`.
    fn assert_head_matches(&self, state: &State) {
        let (head, name, committed_generation) =
            (&self.stored.head, self.disk.name(), state.layers.committed_generation);
        assert!(!state.phase.is_closed(), "disk {name} is closed, and its layers are discarded");
        assert_eq!(head.epoch, state.epoch(), "disk {name} is not in its head's epoch");
        assert_eq!(head.holder.as_ref().map(|holder| holder.log_id), Some(state.log.id), "disk {name} has another log");
        assert_eq!(head.manifest, state.manifest.reference, "disk {name} does not read from its head's manifest");
        assert!(
            head.generation.max(self.disk.progress.get_durable_generation()) <= committed_generation,
            "disk {name} has published a generation after committed_generation {committed_generation}"
        );
    }

    /// Uploads `changes` and the manifest that has them on top of `base`.
    async fn upload_manifest(
        &self,
        requester: Requester,
        base: &Manifest,
        changes: &Layer,
        extras: &CheckpointExtras,
    ) -> ManifestRef {
        let (disk, disk_size) = (&self.disk, self.stored.head.size);
        let is_tree_changed = !changes.is_empty() || !extras.rewritten_leaves.is_empty();
        if !is_tree_changed && extras.history.is_none() {
            return base.reference.clone();
        }
        let writer = PackWriter { packs: &self.services.packs, requester, is_cached: true };
        let allocate_pack = || disk.get_pack_id(disk.state.lock().allocate_pack());
        let (changes, mut builder) = writer.store_layer(changes, allocate_pack).await;
        let mut reference = base.reference.clone();
        if is_tree_changed {
            let update =
                ManifestUpdate { base, changes: &changes, rewritten_leaves: &extras.rewritten_leaves, disk_size };
            let result;
            (result, builder) = fold_changes(writer, update, builder, allocate_pack).await;
            reference = result.unwrap_or_else(|error| {
                // New data must still leave memory and the log, even though old metadata is unreadable.
                tracing::warn!(disk = %disk.name(), %error, "cannot update the manifest; writing a delta");
                append_delta(&base.reference, &changes, &mut builder)
            });
        }
        if let Some(history) = &extras.history {
            reference.history = Some(builder.append_frame(history));
        }
        writer.upload_pack(builder).await;
        reference
    }

    /// Switches reads to the manifest of `self.stored`, which replaced `base`.
    async fn install_checkpoint(&self, base: &Manifest, requester: Requester) {
        let Self { disk, stored, .. } = self;
        let (pages, generation) = (&self.services.packs.pages, stored.head.generation);
        disk.progress.record_checkpoint(generation);
        self.services.counters.checkpoint_count.fetch_add(1, Relaxed);
        let manifest = Manifest::new(stored.head.manifest.clone());
        // A damaged page is reported by the reads that need it.
        let new_top = manifest.load_top(pages, requester).await.ok();
        {
            let mut state = disk.state.lock();
            state.manifest = manifest.clone();
            state.checkpoint_generation = generation;
            state.log.record_checkpoint(RecordId { disk_id: disk.id, epoch: stored.head.epoch, generation });
            state.layers.release_frozen();
        }
        disk.size.store(stored.head.size, Relaxed);

        // Pages of a fork's ancestors stay cached, because other forks share them.
        if let (Some(old_top), Some(new_top)) = (base.get_loaded_top(), new_top)
            && base.reference.root != manifest.reference.root
        {
            let replaced =
                old_top.root.iter().filter(|(index, location, ())| new_top.find_leaf(*index) != Some(*location));
            let superseded =
                replaced.map(|(_, location, ())| location).chain(base.reference.root).chain(base.reference.usage);
            superseded
                .filter(|location| location.pack.disk_id == disk.id)
                .for_each(|location| pages.remove_page(location));
        }
    }
}
