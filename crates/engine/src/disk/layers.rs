//! The changes of an open disk that are newer than its manifest.
//!
//! Changes move through the stages in write order:
//!
//! ```text
//! open -> queue -> staged -> committed -> frozen -> manifest
//! ```
//!
//! A read looks through them from left to right. A checkpoint takes only `committed`, so it always publishes a
//! state that a flush asked for.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;

use wakedisk_format::PackPosition;

use crate::layer::{ChunkView, Layer};

enum QueueEntry {
    /// Changes whose blocks are on their way to the pack.
    Uploading(PackPosition, Arc<Layer>),
    Ready(Layer),
    /// The end of a generation.
    Cut,
}

#[derive(Default)]
pub(super) struct Layers {
    /// Takes new writes.
    pub open: Layer,
    /// Changes and cuts that wait for an earlier upload, oldest first.
    queue: VecDeque<QueueEntry>,
    /// The uploaded part of the next generation.
    staged: Layer,
    /// Whole generations, up to `committed_generation`.
    committed: Layer,
    /// What the running checkpoint is publishing.
    frozen: Option<Arc<Layer>>,
    /// The newest generation that has been cut.
    pub generation: u64,
    pub committed_generation: u64,
    /// Packs of moved data that a later checkpoint will publish.
    pub reserved_packs: BTreeSet<PackPosition>,
}

impl Layers {
    pub fn new(generation: u64) -> Self {
        Self { generation, committed_generation: generation, ..Self::default() }
    }

    /// Iterates from the newest layer to the oldest.
    fn iter(&self) -> impl Iterator<Item = &Layer> {
        let queued = self.queue.iter().rev().filter_map(|entry| match entry {
            QueueEntry::Uploading(_, layer) => Some(&**layer),
            QueueEntry::Ready(layer) => Some(layer),
            QueueEntry::Cut => None,
        });
        [&self.open].into_iter().chain(queued).chain([&self.staged, &self.committed]).chain(self.frozen.as_deref())
    }

    pub fn resolve_view(&self, view: &mut ChunkView) {
        self.iter().for_each(|layer| layer.resolve_view(view));
    }

    pub fn has_unflushed_changes(&self) -> bool {
        !self.open.is_empty()
            || match self.queue.back() {
                Some(entry) => !matches!(entry, QueueEntry::Cut),
                None => !self.staged.is_empty(),
            }
    }

    pub fn get_unflushed_metadata_count(&self) -> usize {
        self.open.get_metadata_count() + self.staged.get_metadata_count()
    }

    pub fn has_committed_changes(&self) -> bool {
        !self.committed.is_empty()
    }

    pub fn get_committed_bytes(&self) -> u64 {
        self.committed.get_memory_bytes()
    }

    /// Returns the bytes in memory that running uploads will release.
    pub fn get_uploading_bytes(&self) -> u64 {
        let queued = self.queue.iter().map(|entry| match entry {
            QueueEntry::Uploading(_, layer) => layer.get_memory_bytes(),
            _ => 0,
        });
        queued.chain(self.frozen.as_ref().map(|layer| layer.get_memory_bytes())).sum()
    }

    /// Returns the lowest pack that a later checkpoint or a log record newer than `frozen` may name.
    pub fn find_lowest_unpublished_pack(&self) -> Option<PackPosition> {
        let queued = self.queue.iter().filter_map(|entry| match entry {
            QueueEntry::Uploading(pack, _) => Some(*pack),
            QueueEntry::Ready(layer) => layer.lowest_pack(),
            QueueEntry::Cut => None,
        });
        let queued = queued.chain(self.reserved_packs.first().copied());
        queued.chain(self.staged.lowest_pack()).chain(self.committed.lowest_pack()).min()
    }

    /// Queues the open layer for upload to `pack`, and returns it.
    pub fn begin_upload(&mut self, pack: PackPosition) -> Arc<Layer> {
        let layer = Arc::new(take(&mut self.open));
        self.queue.push_back(QueueEntry::Uploading(pack, layer.clone()));
        layer
    }

    pub fn finish_upload(&mut self, pack: PackPosition, stored: Layer) {
        let is_upload = |entry: &&mut QueueEntry| matches!(entry, QueueEntry::Uploading(other, _) if *other == pack);
        if let Some(entry) = self.queue.iter_mut().find(is_upload) {
            *entry = QueueEntry::Ready(stored);
        }
    }

    /// Ends the current generation after the last completed write.
    pub fn cut_generation(&mut self) {
        self.queue.extend([QueueEntry::Ready(take(&mut self.open)), QueueEntry::Cut]);
        self.generation += 1;
    }

    /// Commits every generation whose uploads have all finished, and passes each one's changes to `publish`.
    pub fn commit_ready_generations(&mut self, mut publish: impl FnMut(u64, &Layer)) {
        while let Some(entry) = self.queue.pop_front_if(|entry| !matches!(entry, QueueEntry::Uploading(..))) {
            if let QueueEntry::Ready(layer) = entry {
                self.staged.apply_layer(layer);
            } else {
                self.committed_generation += 1;
                publish(self.committed_generation, &self.staged);
                self.committed.apply_layer(take(&mut self.staged));
            }
        }
    }

    /// Freezes the committed generations for a checkpoint. `rewritten` holds data that the manifest already has.
    pub fn freeze_committed(&mut self, mut rewritten: Layer) -> Arc<Layer> {
        assert!(self.frozen.is_none(), "a checkpoint is already running");
        rewritten.apply_layer(take(&mut self.committed));
        self.frozen.insert(Arc::new(rewritten)).clone()
    }

    /// Ends a checkpoint whose manifest is now in use.
    pub fn release_frozen(&mut self) {
        self.frozen = None;
    }

    /// Ends a checkpoint that failed.
    pub fn restore_frozen(&mut self) {
        let mut restored = self.frozen.take().map(Arc::unwrap_or_clone).unwrap_or_default();
        restored.apply_layer(take(&mut self.committed));
        self.committed = restored;
    }
}
