//! The changes of an open disk that are newer than its manifest.
//!
//! Changes move through the stages in write order:
//!
//! ```text
//! open -> queue -> staged -> committed -> frozen -> spill -> manifest
//! ```
//!
//! A read looks through them from left to right. A checkpoint takes only `committed`, so it always publishes a
//! state that a flush asked for.
//!
//! A large `staged` moves through `frozen` into unpublished runs, the *spill*. That happens only while nothing is
//! committed, so the stages stay in write order. The generation that has the spill gets no log record: the checkpoint
//! that appends its runs to the manifest publishes it.
//!
//! The write journal follows the layers up to `staged`, so that the next process can restore them.

use std::collections::{BTreeSet, VecDeque};
use std::mem::{replace, take};
use std::sync::Arc;

use tokio::time::Instant;
use wakedisk_format::{CompressedPayload, Fragment, PackPosition, RecordWindow, RunRef};
use wakedisk_journal::WriteJournal;

use crate::packs::layer::{ChunkView, Layer};
use crate::packs::memory_blocks::MemoryBlocks;
use crate::util::memory::{ExtentCharge, MemoryAccount};

/// The oldest changes of one generation, as runs that the head does not name.
struct Spill {
    runs: Vec<RunRef>,
    /// No page or frame of `runs` is in a lower pack.
    lowest_pack: PackPosition,
    is_committed: bool,
}

/// The interim checkpoints since the head's own. Their generations are in the manifest, and not in the head.
pub(super) struct Interim {
    pub count: u32,
    /// When the head is due, or `None` once it is.
    pub head_deadline: Option<Instant>,
}

enum QueueEntry {
    /// Changes whose blocks are on their way to the pack.
    Uploading(PackPosition, Arc<Layer>),
    /// Changes whose blocks have arrived in the pack.
    Uploaded(PackPosition, Layer),
    Ready(Layer),
    /// The end of a generation.
    Cut,
}

#[derive(Default)]
pub(super) struct Layers {
    /// Takes new writes.
    pub open: Layer,
    /// When `open` came to fill a pack, if its upload waits for a flush that could make it needless.
    pub upload_deferred_since: Option<Instant>,
    /// Changes and cuts that wait for an earlier upload, oldest first.
    queue: VecDeque<QueueEntry>,
    /// The uploaded part of the next generation.
    staged: Layer,
    /// Whole generations, up to `committed_generation`.
    committed: Layer,
    /// The newest records of `committed`. A takeover reads no record that a checkpoint covers, so none may depend on one.
    pub record_window: RecordWindow,
    /// The host's `record_block_bytes` when `record_window` was last empty.
    pub record_window_start: u64,
    /// The bytes of the blocks in the records for which no checkpoint has been requested.
    pub logged_bytes: u64,
    /// What the running checkpoint or spill is writing.
    frozen: Option<Arc<Layer>>,
    /// When the last checkpoint or spill began.
    pub frozen_at: Option<Instant>,
    spill: Option<Spill>,
    /// Never set together with `spill`.
    pub interim: Option<Interim>,
    /// The newest generation that has been cut.
    pub generation: u64,
    pub committed_generation: u64,
    /// The newest committed generation that has no log record.
    pub unlogged_generation: u64,
    /// Packs of moved data that a later checkpoint will publish.
    pub reserved_packs: BTreeSet<PackPosition>,
    /// The memory of the extents of every layer but `open`.
    closed_extent_bytes: u64,
    /// When the first write after the newest cut completed.
    pub unflushed_since: Option<Instant>,
    /// `None` until the first write.
    charge: Option<ExtentCharge>,
    pub journal: Option<WriteJournal>,
}

/// Returns the memory of the extents of `layer`, with the copy that writing them to a run makes.
fn get_extent_bytes(layer: &Layer) -> u64 {
    2 * layer.get_metadata_bytes()
}

/// Returns the memory that storing `layer` frees.
fn get_layer_bytes(layer: &Layer) -> u64 {
    layer.get_memory_bytes() + layer.get_compressed_bytes() + get_extent_bytes(layer)
}

impl Layers {
    pub fn new(generation: u64) -> Self {
        Self { generation, committed_generation: generation, ..Self::default() }
    }

    /// Iterates from the newest layer to the oldest.
    fn iter(&self) -> impl Iterator<Item = &Layer> {
        let queued = self.queue.iter().rev().filter_map(|entry| match entry {
            QueueEntry::Uploading(_, layer) => Some(&**layer),
            QueueEntry::Uploaded(_, layer) | QueueEntry::Ready(layer) => Some(layer),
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
                None => self.has_staged_changes(),
            }
    }

    pub fn has_staged_changes(&self) -> bool {
        !self.staged.is_empty() || self.spill.as_ref().is_some_and(|spill| !spill.is_committed)
    }

    /// Applies `write` to the open layer, and charges its extents to `account`.
    pub fn apply_write(&mut self, account: &Arc<MemoryAccount>, write: impl FnOnce(&mut Layer)) {
        self.charge.get_or_insert_with(|| ExtentCharge::new(account.clone()));
        write(&mut self.open);
        self.unflushed_since.get_or_insert_with(Instant::now);
        self.update_charge();
    }

    fn update_charge(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.resize(self.closed_extent_bytes + get_extent_bytes(&self.open));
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
        self.closed_extent_bytes = self.iter().skip(1).map(get_extent_bytes).sum();
        self.update_charge();
    }

    /// Returns whether the next checkpoint would include every completed write.
    pub fn is_fully_committed(&self) -> bool {
        self.open.is_empty() && self.queue.is_empty() && !self.has_staged_changes()
    }

    /// Returns whether the head lacks a committed generation. Rule `ProtectInterimPacks`.
    pub fn has_committed_changes(&self) -> bool {
        !self.committed.is_empty() || self.interim.is_some() || self.get_committed_spill().is_some()
    }

    pub fn get_spilled_runs(&self) -> &[RunRef] {
        self.spill.as_ref().map_or(&[], |spill| &spill.runs)
    }

    /// Returns the spilled runs if their generation is committed.
    pub fn get_committed_spill(&self) -> Option<&[RunRef]> {
        self.spill.as_ref().filter(|spill| spill.is_committed).map(|spill| &*spill.runs)
    }

    pub fn get_staged(&self) -> &Layer {
        &self.staged
    }

    pub fn get_committed(&self) -> &Layer {
        &self.committed
    }

    /// Replaces the blocks of each chunk with their payload, unless they have been overwritten or frozen.
    pub fn replace_committed_blocks<'a>(
        &mut self,
        chunks: impl Iterator<Item = (&'a (u32, MemoryBlocks), CompressedPayload)>,
    ) {
        chunks.for_each(|((chunk, source), payload)| self.committed.replace_blocks(*chunk, source, payload));
        self.update_totals();
    }

    /// Redirects blocks of the next generation to copies with the same content.
    pub fn stage_fragments(&mut self, fragments: Vec<(u32, Fragment)>) {
        fragments.into_iter().for_each(|(chunk, fragment)| self.staged.write_fragment(chunk, fragment));
        self.update_totals();
    }

    /// Makes the journal name only the packs and runs that the next generation still needs, unless the head lacks an
    /// earlier one. No checkpoint or spill is running. Rule `RewriteJournalBeforeCollecting`.
    pub fn rewrite_staged_in_journal(&mut self) {
        let is_applicable = self.has_staged_changes() && !self.has_committed_changes();
        if let Some(journal) = self.journal.as_mut().filter(|_| is_applicable) {
            let spill = self.spill.as_ref();
            let spill =
                spill.map(|spill| wakedisk_journal::Spill { runs: spill.runs.clone(), lowest_pack: spill.lowest_pack });
            journal.replace_stored_changes(self.committed_generation + 1, spill, &self.staged.to_change_set());
        }
    }

    /// Begins the next generation with changes that an earlier process has stored. Only the first can have a `spill`.
    pub fn restore_stored_changes(&mut self, spill: Option<wakedisk_journal::Spill>, stored: Layer) {
        if let Some(wakedisk_journal::Spill { runs, lowest_pack }) = spill {
            assert!(self.is_fully_committed() && !self.has_committed_changes(), "a spill follows other changes");
            self.spill = Some(Spill { runs, lowest_pack, is_committed: false });
        }
        self.queue.extend((!stored.is_empty()).then_some(QueueEntry::Ready(stored)));
        self.update_totals();
    }

    pub fn get_staged_extent_count(&self) -> usize {
        self.staged.get_metadata_count()
    }

    pub fn get_committed_extent_count(&self) -> usize {
        self.committed.get_metadata_count()
    }

    /// Returns the bytes in memory of `open`, `staged` and `committed`.
    pub fn get_releasable_bytes(&self) -> [u64; 3] {
        [&self.open, &self.staged, &self.committed].map(get_layer_bytes)
    }

    /// Returns the bytes in memory that running uploads will release.
    pub fn get_uploading_bytes(&self) -> u64 {
        let queued = self.queue.iter().map(|entry| match entry {
            QueueEntry::Uploading(_, layer) => layer.get_memory_bytes(),
            _ => 0,
        });
        queued.chain(self.get_frozen_bytes()).sum()
    }

    /// Returns the bytes in memory that the running checkpoint or spill will release.
    pub fn get_frozen_bytes(&self) -> Option<u64> {
        self.frozen.as_deref().map(get_layer_bytes)
    }

    pub fn has_running_uploads(&self) -> bool {
        self.queue.iter().any(|entry| matches!(entry, QueueEntry::Uploading(..)))
    }

    /// Returns false while writes should wait for the running uploads, whose data keeps the journal near its limit. That
    /// can be far more than they hold in memory: overwritten blocks, and packs that have overtaken an earlier one.
    pub fn has_journal_space(&self) -> bool {
        !(self.journal.as_ref().is_some_and(WriteJournal::is_near_limit) && self.has_running_uploads())
    }

    /// Returns the lowest pack that is reserved, or whose changes have not reached `staged`.
    pub fn find_lowest_pending_pack(&self) -> Option<PackPosition> {
        let queued = self.queue.iter().filter_map(|entry| match entry {
            QueueEntry::Uploading(pack, _) => Some(*pack),
            QueueEntry::Uploaded(_, layer) | QueueEntry::Ready(layer) => layer.lowest_pack(),
            QueueEntry::Cut => None,
        });
        queued.chain(self.reserved_packs.first().copied()).min()
    }

    /// Returns the lowest pack that a later checkpoint or a log record newer than `frozen` may name. A spill counts
    /// even while it is being published: a swap can land and report a conflict, and its runs are then appended again.
    pub fn find_lowest_unpublished_pack(&self) -> Option<PackPosition> {
        let (pending, spilled) = (self.find_lowest_pending_pack(), self.spill.as_ref().map(|spill| spill.lowest_pack));
        [pending, spilled, self.staged.lowest_pack(), self.committed.lowest_pack()].into_iter().flatten().min()
    }

    /// Queues the open layer for upload to `pack`, and returns it. `next_open` replaces it.
    pub fn begin_upload(&mut self, pack: PackPosition, next_open: Layer) -> Arc<Layer> {
        let layer = Arc::new(replace(&mut self.open, next_open));
        self.upload_deferred_since = None;
        self.queue.push_back(QueueEntry::Uploading(pack, layer.clone()));
        self.update_totals();
        layer
    }

    pub fn finish_upload(&mut self, pack: PackPosition, stored: Layer) {
        let is_upload = |entry: &&mut QueueEntry| matches!(entry, QueueEntry::Uploading(other, _) if *other == pack);
        assert_eq!(stored.get_memory_bytes(), 0, "the layer of pack {pack:?} still has blocks in memory");
        *self.queue.iter_mut().find(is_upload).expect("begin_upload queued the pack") =
            QueueEntry::Uploaded(pack, stored);
        self.update_totals();
    }

    /// Ends the current generation after the last completed write.
    pub fn cut_generation(&mut self) {
        self.queue.extend([QueueEntry::Ready(take(&mut self.open)), QueueEntry::Cut]);
        (self.upload_deferred_since, self.unflushed_since) = (None, None);
        self.generation += 1;
        self.journal.iter_mut().for_each(WriteJournal::record_cut);
        self.update_totals();
    }

    /// Commits every generation whose uploads have all finished, and passes each one's changes to `publish`, unless
    /// some are spilled or they have more than `max_extent_count` extents.
    pub fn commit_ready_generations(&mut self, max_extent_count: usize, mut publish: impl FnMut(u64, &Layer)) {
        while let Some(entry) = self.queue.pop_front_if(|entry| !matches!(entry, QueueEntry::Uploading(..))) {
            if let (QueueEntry::Uploaded(pack, layer), Some(journal)) = (&entry, &mut self.journal) {
                journal.finish_upload(self.committed_generation + 1, *pack, &layer.to_change_set());
            }
            if let QueueEntry::Uploaded(_, layer) | QueueEntry::Ready(layer) = entry {
                self.staged.apply_layer(layer);
            } else {
                self.committed_generation += 1;
                // A checkpoint is skipped while `committed` is empty, so it would never publish an empty generation.
                assert!(self.has_staged_changes(), "generation {} has no changes", self.committed_generation);
                let has_spill = self.spill.as_mut().is_some_and(|spill| !replace(&mut spill.is_committed, true));
                if has_spill || self.staged.get_metadata_count() > max_extent_count {
                    self.unlogged_generation = self.committed_generation;
                } else {
                    self.logged_bytes += self.staged.get_memory_bytes();
                    publish(self.committed_generation, &self.staged);
                }
                self.committed.apply_layer(take(&mut self.staged));
            }
        }
        self.update_totals();
    }

    fn freeze_layer(&mut self, layer: Layer) -> Arc<Layer> {
        assert!(self.frozen.is_none(), "a checkpoint or a spill is already running");
        self.frozen_at = Some(Instant::now());
        self.frozen.insert(Arc::new(layer)).clone()
    }

    /// Freezes the committed generations for a checkpoint.
    pub fn freeze_committed(&mut self) -> Arc<Layer> {
        self.record_window.clear();
        self.logged_bytes = 0;
        let committed = take(&mut self.committed);
        self.freeze_layer(committed)
    }

    /// Freezes `staged` for a spill to `next_pack` and later packs, unless it is empty or older changes are committed.
    pub fn freeze_staged(&mut self, next_pack: PackPosition) -> Option<Arc<Layer>> {
        if self.staged.is_empty() || self.has_committed_changes() {
            return None;
        }
        let staged = take(&mut self.staged);
        assert_eq!(staged.get_memory_bytes(), 0, "a layer with blocks in memory is staged only with its cut");
        let spill = self.spill.get_or_insert(Spill { runs: Vec::new(), lowest_pack: next_pack, is_committed: false });
        spill.lowest_pack = spill.lowest_pack.min(staged.lowest_pack().unwrap_or(next_pack));
        Some(self.freeze_layer(staged))
    }

    pub fn set_spilled_runs(&mut self, runs: &[RunRef]) {
        self.spill.as_mut().expect("freeze_staged has begun a spill").runs = runs.to_vec();
    }

    /// Ends a spill whose runs the head now has.
    pub fn release_spill(&mut self) {
        assert!(self.spill.take().is_some_and(|spill| spill.is_committed), "an unflushed spill was published");
    }

    /// Ends a checkpoint or a spill whose runs are now in use. The caller drops the result outside the disk's lock.
    pub fn release_frozen(&mut self) -> Arc<Layer> {
        let frozen = self.frozen.take().expect("a checkpoint or a spill is running");
        self.update_totals();
        frozen
    }

    /// Ends a checkpoint that failed.
    pub fn restore_frozen(&mut self) {
        let mut restored = Arc::unwrap_or_clone(self.frozen.take().expect("a checkpoint is running"));
        restored.apply_layer(take(&mut self.committed));
        self.committed = restored;
        self.update_totals();
    }
}
