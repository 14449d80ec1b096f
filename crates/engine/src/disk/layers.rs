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

use wakedisk_block::BlockError;
use wakedisk_format::PackPosition;

use crate::error::Result;
use crate::packs::layer::{ChunkView, Layer};
use crate::util::memory::{ExtentCharge, MemoryAccount};

/// Unflushed data is uploaded early, but its extents stay in memory until a flush. This allows 256 GiB of
/// sequential writes, or 16 GiB of scattered 4 KiB writes, between two flushes, and bounds the size of a record.
const MAX_UNFLUSHED_EXTENT_COUNT: usize = 4 << 20;
/// A disk may have this many unflushed extents however much memory those of other disks take.
const GUARANTEED_UNFLUSHED_EXTENT_COUNT: usize = 1 << 16;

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
    totals: ExtentTotals,
    /// `None` until the first write.
    charge: Option<ExtentCharge>,
}

/// The extents of every layer but `open`. Those before the last cut are flushed.
#[derive(Default)]
struct ExtentTotals {
    unflushed_count: usize,
    unflushed_bytes: u64,
    flushed_bytes: u64,
}

/// Returns the memory of the extents of a flushed `layer`, with the copy that its checkpoint makes.
fn get_flushed_extent_bytes(layer: &Layer) -> u64 {
    2 * layer.get_metadata_bytes()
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

    /// Applies `write` to the open layer and charges its extents to `account`, unless too many are unflushed.
    pub fn apply_write(
        &mut self,
        account: &Arc<MemoryAccount>,
        write: impl FnOnce(&mut Layer),
    ) -> Result<(), BlockError> {
        let charge = self.charge.get_or_insert_with(|| ExtentCharge::new(account.clone()));
        let extent_count = self.totals.unflushed_count + self.open.get_metadata_count();
        if extent_count >= MAX_UNFLUSHED_EXTENT_COUNT {
            let message = format!("more than {MAX_UNFLUSHED_EXTENT_COUNT} extents were written without a flush");
            return Err(BlockError::LimitExceeded(message));
        }
        if extent_count >= GUARANTEED_UNFLUSHED_EXTENT_COUNT && !charge.has_unflushed_capacity() {
            let message =
                format!("{extent_count} extents were written without a flush, and memory-limit allows no more");
            return Err(BlockError::LimitExceeded(message));
        }
        write(&mut self.open);
        self.update_charge();
        Ok(())
    }

    fn update_charge(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.resize(self.totals.flushed_bytes, self.totals.unflushed_bytes + self.open.get_metadata_bytes());
        }
    }

    fn assert_invariants(&self) {
        let cut_count = self.queue.iter().filter(|entry| matches!(entry, QueueEntry::Cut)).count() as u64;
        assert_eq!(self.generation, self.committed_generation + cut_count, "each uncommitted generation has one cut");
        let uploading_packs = self.queue.iter().filter_map(|entry| match entry {
            QueueEntry::Uploading(pack, _) => Some(pack),
            _ => None,
        });
        assert!(uploading_packs.is_sorted_by(|older, newer| older < newer), "queued packs are not in write order");
    }

    /// Must follow every change of a layer other than `open`.
    fn update_totals(&mut self) {
        self.assert_invariants();
        let last_cut = self.queue.iter().rev().position(|entry| matches!(entry, QueueEntry::Cut));
        // Without a queued cut, `staged` is unflushed too.
        let unflushed_layer_count = last_cut.unwrap_or(self.queue.len() + 1);
        let mut totals = ExtentTotals::default();
        for (index, layer) in self.iter().skip(1).enumerate() {
            if index < unflushed_layer_count {
                totals.unflushed_count += layer.get_metadata_count();
                totals.unflushed_bytes += layer.get_metadata_bytes();
            } else {
                totals.flushed_bytes += get_flushed_extent_bytes(layer);
            }
        }
        self.totals = totals;
        self.update_charge();
    }

    /// Returns whether the next checkpoint would include every completed write.
    pub fn is_fully_committed(&self) -> bool {
        self.open.is_empty() && self.queue.is_empty() && self.staged.is_empty()
    }

    pub fn has_committed_changes(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Returns the bytes in memory that the next checkpoint will release.
    pub fn get_committed_bytes(&self) -> u64 {
        self.committed.get_memory_bytes() + get_flushed_extent_bytes(&self.committed)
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
        self.update_totals();
        layer
    }

    pub fn finish_upload(&mut self, pack: PackPosition, stored: Layer) {
        let is_upload = |entry: &&mut QueueEntry| matches!(entry, QueueEntry::Uploading(other, _) if *other == pack);
        assert_eq!(stored.get_memory_bytes(), 0, "the layer of pack {pack:?} still has blocks in memory");
        *self.queue.iter_mut().find(is_upload).expect("begin_upload queued the pack") = QueueEntry::Ready(stored);
        self.update_totals();
    }

    /// Ends the current generation after the last completed write.
    pub fn cut_generation(&mut self) {
        self.queue.extend([QueueEntry::Ready(take(&mut self.open)), QueueEntry::Cut]);
        self.generation += 1;
        self.update_totals();
    }

    /// Commits every generation whose uploads have all finished, and passes each one's changes to `publish`.
    pub fn commit_ready_generations(&mut self, mut publish: impl FnMut(u64, &Layer)) {
        while let Some(entry) = self.queue.pop_front_if(|entry| !matches!(entry, QueueEntry::Uploading(..))) {
            if let QueueEntry::Ready(layer) = entry {
                self.staged.apply_layer(layer);
            } else {
                self.committed_generation += 1;
                // A checkpoint is skipped while `committed` is empty, so it would never publish an empty generation.
                assert!(!self.staged.is_empty(), "generation {} has no changes", self.committed_generation);
                publish(self.committed_generation, &self.staged);
                self.committed.apply_layer(take(&mut self.staged));
            }
        }
        self.update_totals();
    }

    /// Freezes the committed generations for a checkpoint. `rewritten` holds data that the manifest already has.
    pub fn freeze_committed(&mut self, mut rewritten: Layer) -> Arc<Layer> {
        assert!(self.frozen.is_none(), "a checkpoint is already running");
        rewritten.apply_layer(take(&mut self.committed));
        let frozen = self.frozen.insert(Arc::new(rewritten)).clone();
        self.update_totals();
        frozen
    }

    /// Ends a checkpoint whose manifest is now in use.
    pub fn release_frozen(&mut self) {
        self.frozen.take().expect("a checkpoint is running");
        self.update_totals();
    }

    /// Ends a checkpoint that failed.
    pub fn restore_frozen(&mut self) {
        let mut restored = Arc::unwrap_or_clone(self.frozen.take().expect("a checkpoint is running"));
        restored.apply_layer(take(&mut self.committed));
        self.committed = restored;
        self.update_totals();
    }
}
