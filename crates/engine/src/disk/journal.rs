//! Keeps a disk's write journal in step with its layers. See `docs/internals/write-journal.md`.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_format::PackPosition;
use wakedisk_journal::{Budget, Change, Origin, Preallocation, Reservation, SEGMENT_SIZE, Storage, WriteJournal};
use wakedisk_store::Pool;

use super::Disk;
use super::layers::Layers;
use super::state::State;
use crate::error::Result;
use crate::packs::layer::Layer;

/// The journal's copy of the open layer is rewritten once overwritten blocks have made it this many times as large.
const MAX_GROWTH_FACTOR: u64 = 3;
/// That copy may also have `pack_size` divided by this.
const SLACK_DIVISOR: u64 = 16;
/// A request with this many changes copies them outside the disk's lock. It leaves up to one segment partly unused.
const MIN_RESERVED_CHANGE_COUNT: usize = 32;
/// A crash counts towards a crash loop if it follows the disk's resumption within this time.
pub(super) const CRASH_LOOP_INTERVAL: Duration = Duration::from_secs(10);

/// `open` has no fragments.
fn iter_open_changes(open: &Layer) -> impl Iterator<Item = Change<'_>> {
    let blocks = open.iter_block_data().map(|(block, data)| Change::Block(block, data));
    open.zeroed().iter().map(Change::Zeroes).chain(blocks)
}

/// Follows the start of uploads of the open layer, of which the last has taken the newest pack.
pub(super) fn record_uploads_in_journal(State { layers, next_pack, .. }: &mut State) {
    if let Some(journal) = &mut layers.journal {
        let last_pack = PackPosition { sequence: next_pack.sequence - 1, ..*next_pack };
        journal.begin_upload(last_pack, iter_open_changes(&layers.open));
    }
}

/// A request's changes in segments that the journal does not name yet. It must be dropped outside the disk's lock.
pub(super) struct JournalCopy<'a> {
    disk: &'a Disk,
    reservation: Option<Reservation>,
}

impl Drop for JournalCopy<'_> {
    fn drop(&mut self) {
        if let Some(reservation) = self.reservation.take()
            && let Some(journal) = &mut self.disk.state.lock().layers.journal
        {
            journal.cancel_reservation(reservation);
        }
    }
}

impl Disk {
    /// Keeps the disk's changes in `storage` from now on. It must precede the first write. The next process gets
    /// `metadata` back with the journal.
    pub fn start_journal(&self, storage: Box<dyn Storage>, budget: Arc<Budget>, metadata: Vec<u8>) {
        let Ok(mut state) = self.lock_open_state() else { return };
        assert!(!state.layers.has_unflushed_changes(), "disk {} has writes that its journal would lack", self.name());
        let (attachment_id, wake_nonce, generation) = (self.attachment_id, self.wake_nonce, state.layers.generation);
        let origin = Origin { attachment_id, wake_nonce, generation };
        state.layers.journal = Some(WriteJournal::create(storage, budget, origin, metadata));
    }

    /// Like [`Self::start_journal`], with the journal that has moved with this disk. Rule `LockJournalBeforeAdopting`.
    pub fn adopt_journal(&self, mut journal: WriteJournal) {
        let Ok(mut state) = self.lock_open_state() else { return };
        assert!(!state.layers.has_unflushed_changes(), "disk {} has writes that its journal would lack", self.name());
        if journal.generation() == state.layers.generation {
            journal.finish_handover(self.wake_nonce);
            state.layers.journal = Some(journal);
        } else {
            journal.abandon();
        }
    }

    /// Rule `RecordHandoverNonce`. Returns false if the disk has no journal.
    pub(crate) fn record_handover(&self, wake_nonce: u64) -> bool {
        self.state.lock().layers.journal.as_mut().map(|journal| journal.begin_handover(wake_nonce)).is_some()
    }

    pub fn has_journal(&self) -> bool {
        self.state.lock().layers.journal.is_some()
    }

    /// See [`WriteJournal::move_to_storage`]. Also returns false if the disk has no journal.
    pub fn move_journal(&self, storage: Box<dyn Storage>) -> bool {
        self.state.lock().layers.journal.as_mut().is_some_and(|journal| journal.move_to_storage(storage))
    }

    pub fn set_journal_metadata(&self, metadata: Vec<u8>) {
        if let Some(journal) = &mut self.state.lock().layers.journal {
            journal.set_metadata(metadata);
        }
    }

    /// Returns whether the guest could continue after a crash at this moment.
    pub fn has_complete_journal(&self) -> bool {
        let durable_generation = self.durability.get_durable_generation();
        self.state.lock().layers.journal.as_ref().is_some_and(|journal| journal.base_generation() <= durable_generation)
    }

    /// Makes every later process refuse the guest.
    pub(crate) fn abandon_journal(&self) {
        self.state.lock().layers.journal.take().into_iter().for_each(WriteJournal::abandon);
    }

    fn get_writable_journal<'a>(&self, layers: &'a mut Layers) -> Option<&'a mut WriteJournal> {
        let journal = layers.journal.as_mut()?;
        // A guest that waits for each flush thus reuses the same few pages.
        if layers.unflushed_since.is_none() {
            journal.truncate(self.durability.get_durable_generation());
        }
        Some(journal)
    }

    /// Does the slow part of [`Self::append_to_journal`] for a large request. The caller does not hold the disk's lock.
    pub(super) fn copy_to_journal<'a>(&self, changes: impl ExactSizeIterator<Item = Change<'a>>) -> JournalCopy<'_> {
        let reserve = || self.get_writable_journal(&mut self.state.lock().layers)?.reserve_changes(changes.len());
        let mut reservation = (changes.len() >= MIN_RESERVED_CHANGE_COUNT).then(reserve).flatten();
        if let Some(reservation) = &mut reservation {
            reservation.write_changes(changes);
        }
        JournalCopy { disk: self, reservation }
    }

    /// `copy` is that of `changes`. Rule `JournalBeforeCompleting`.
    pub(super) fn append_to_journal<'a>(
        &self,
        layers: &mut Layers,
        changes: impl Iterator<Item = Change<'a>>,
        copy: &mut JournalCopy,
    ) {
        if let Some(journal) = self.get_writable_journal(layers)
            && !copy.reservation.take().is_some_and(|reservation| journal.append_reservation(reservation))
        {
            journal.append_changes(changes);
            journal.begin_preallocation().into_iter().for_each(|preallocation| self.spawn_preallocation(preallocation));
        }
    }

    /// Allocating a page costs a small write more than copying its block does.
    fn spawn_preallocation(&self, mut preallocation: Preallocation) {
        let disk = self.to_arc();
        let allocate_pages = move || {
            preallocation.allocate_pages();
            if let Some(journal) = &mut disk.state.lock().layers.journal {
                journal.finish_preallocation(preallocation);
            }
        };
        self.services.environment.spawn_job(Pool::Compute, Box::new(allocate_pages));
    }

    /// Bounds the journal's copy of the open layer: by a rewrite, or by an upload if there is no space for that.
    pub(super) fn compact_journal(&self, state: &mut State) {
        let is_uploading = state.layers.has_running_uploads();
        let Layers { journal: Some(journal), open, .. } = &mut state.layers else { return };
        let slack = self.services.config.pack_size / SLACK_DIVISOR + SEGMENT_SIZE as u64;
        let max_bytes = MAX_GROWTH_FACTOR * (open.get_memory_bytes() + open.get_metadata_bytes()) + slack;
        if journal.is_near_limit() && journal.has_large_open_changes() {
            if !is_uploading {
                self.start_upload(state);
            }
        } else if journal.get_open_bytes() > max_bytes {
            journal.replace_open_changes(iter_open_changes(open));
        }
    }

    /// Waits until the journal may grow. Returns false if it could at once.
    pub(super) async fn wait_for_journal_space(&self) -> Result<bool> {
        let mut has_waited = false;
        loop {
            let progress = self.journal_progress.notified();
            if self.state.lock().layers.has_journal_space() {
                return Ok(has_waited);
            }
            has_waited = true;
            self.run_until_closed(progress).await?;
        }
    }

    /// Frees the space that the journal no longer needs.
    pub(super) fn trim_journal(&self) {
        let state = &mut *self.state.lock();
        if let Some(journal) = &mut state.layers.journal {
            journal.truncate(self.durability.get_durable_generation());
            journal.trim();
            if journal.crash_count() > 0 && self.opened_at.elapsed() >= CRASH_LOOP_INTERVAL {
                journal.set_crash_count(0);
            }
            // An idle disk's changes must not keep the others waiting.
            self.compact_journal(state);
            self.journal_progress.notify_waiters();
        }
    }
}
