//! What a journal keeps of a disk's changes, and when it replaces or drops them.

use std::ops::Range;
use std::sync::Arc;

use wakedisk_format::{AttachmentId, ChangeSet, PackPosition};

use crate::allocator::{SMALL_SEGMENT_COUNT, get_segment_range};
use crate::header::{State, create_header, load_header, store_metadata};
use crate::segments::{Kind, NoSpace, SegmentList};
use crate::{Budget, Change, JournalError, Preallocation, Reservation, SEGMENT_SIZE, Spill, Storage};

/// The version of a head from which a journal starts.
#[derive(Debug, Clone, Copy)]
pub struct Origin {
    pub attachment_id: AttachmentId,
    pub wake_nonce: u64,
    pub generation: u64,
}

/// Has every change after its *base generation*, in order, whenever the process ends. Without space, it raises that
/// generation instead of failing or waiting, so it is of use again once the guest's next flush is durable.
///
/// Dropping it leaves the storage as a crash would.
pub struct WriteJournal {
    attachment_id: AttachmentId,
    metadata: Vec<u8>,
    list: SegmentList,
    is_preallocating: bool,
}

impl WriteJournal {
    /// `storage` is all zeros. `metadata` has at most [`crate::MAX_METADATA_SIZE`] bytes.
    pub fn create(mut storage: Box<dyn Storage>, budget: Arc<Budget>, origin: Origin, metadata: Vec<u8>) -> Self {
        let Origin { attachment_id, wake_nonce, generation } = origin;
        let state = State { wake_nonce, base_generation: generation, generation, ..State::default() };
        create_header(&mut *storage, attachment_id, &state, &metadata);
        let list = SegmentList::load(storage, budget, state).expect("an empty list has no segment to verify");
        Self { attachment_id, metadata, list, is_preallocating: false }
    }

    /// Verifies all that an earlier process has left in `storage`.
    pub fn open(
        storage: Box<dyn Storage>,
        budget: Arc<Budget>,
        attachment_id: AttachmentId,
    ) -> Result<Self, JournalError> {
        let (state, metadata) = load_header(&*storage, attachment_id)?;
        Ok(Self { attachment_id, metadata, list: SegmentList::load(storage, budget, state)?, is_preallocating: false })
    }

    pub fn attachment_id(&self) -> AttachmentId {
        self.attachment_id
    }

    pub fn metadata(&self) -> &[u8] {
        &self.metadata
    }

    /// `metadata` has at most [`crate::MAX_METADATA_SIZE`] bytes.
    pub fn set_metadata(&mut self, metadata: Vec<u8>) {
        store_metadata(&mut *self.list.storage, self.attachment_id, &metadata);
        self.metadata = metadata;
    }

    pub fn base_generation(&self) -> u64 {
        self.list.state.base_generation
    }

    /// The newest generation that has been cut. Later changes belong to the next one, the *open generation*.
    pub fn generation(&self) -> u64 {
        self.list.state.generation
    }

    /// Passes the changes after the base generation to `visit`, each with its generation. A generation's changes are in
    /// order, and those that are stored come first.
    pub fn visit_changes(&self, mut visit: impl FnMut(u64, Change<'_>)) -> Result<(), JournalError> {
        self.list.visit_entries(|generation, change| {
            if generation > self.base_generation() {
                visit(generation, change);
            }
        })
    }

    /// Adds the changes of one request, of which a crash keeps all or none.
    pub fn append_changes<'a>(&mut self, changes: impl IntoIterator<Item = Change<'a>>) {
        let (end, generation) = (self.list.segments.len(), self.generation() + 1);
        self.change_list(generation, |list| list.splice(end..end, Kind::Written, generation, changes));
    }

    /// Reserves the space for `change_count` changes of blocks and zeros, unless the journal does not cover them.
    pub fn reserve_changes(&mut self, change_count: usize) -> Option<Reservation> {
        let (generation, list) = (self.generation() + 1, &mut self.list);
        (generation > list.state.base_generation)
            .then(|| Reservation::new(&mut list.allocator, &*list.storage, generation, change_count))
    }

    /// Like [`Self::append_changes`], without a copy. Returns false, and adds nothing, if `reservation` has lacked space or
    /// its generation has ended.
    pub fn append_reservation(&mut self, reservation: Reservation) -> bool {
        let is_covered = reservation.generation > self.generation().max(self.base_generation());
        if !(is_covered && reservation.is_complete) {
            self.cancel_reservation(reservation);
            return false;
        }
        let (end, segments) = (self.list.segments.len(), reservation.into_segments(&mut self.list.allocator));
        self.list.link_segments(end..end, segments);
        true
    }

    pub fn cancel_reservation(&mut self, reservation: Reservation) {
        let allocator = &mut self.list.allocator;
        reservation.into_segments(allocator).into_iter().for_each(|segment| allocator.free(segment.index));
    }

    /// Returns the segments that this journal will need soon, if it is growing. Only one result exists at a time.
    pub fn begin_preallocation(&mut self) -> Option<Preallocation> {
        let SegmentList { allocator, storage, .. } = &mut self.list;
        let count = allocator.get_preallocation_count().filter(|_| !self.is_preallocating)?;
        let segments = Vec::from_iter((0..count).map_while(|_| allocator.charge_new_segment(storage.get_capacity())));
        self.is_preallocating = !segments.is_empty();
        self.is_preallocating.then(|| Preallocation { storage: storage.share(), segments })
    }

    pub fn finish_preallocation(&mut self, Preallocation { mut storage, segments }: Preallocation) {
        segments.into_iter().rev().for_each(|segment| self.list.allocator.return_segment(&mut *storage, segment));
        self.is_preallocating = false;
    }

    /// Ends the open generation.
    pub fn record_cut(&mut self) {
        self.list.state.generation += 1;
        self.list.store_state();
    }

    /// Frees the segments that have only durable changes.
    pub fn truncate(&mut self, durable_generation: u64) {
        let count = self.list.segments.iter().take_while(|segment| segment.generation <= durable_generation).count();
        if count > 0 {
            self.list.state.base_generation = self.base_generation().max(durable_generation);
            self.list.remove_first_segments(count);
        }
    }

    /// Returns the space of the *open changes*: those of the open generation since its last [`Self::begin_upload`].
    pub fn get_open_bytes(&self) -> u64 {
        (self.find_open_segments().len() * SEGMENT_SIZE) as u64
    }

    /// Returns whether this journal is large, and should not grow because the host's journals are nearly full.
    pub fn is_near_limit(&self) -> bool {
        self.list.allocator.is_near_limit()
    }

    /// Returns whether the open changes alone make this journal large.
    pub fn has_large_open_changes(&self) -> bool {
        self.find_open_segments().len() >= SMALL_SEGMENT_COUNT
    }

    /// Replaces the open changes by `changes`, which have the same effect.
    pub fn replace_open_changes<'a>(&mut self, changes: impl IntoIterator<Item = Change<'a>>) {
        let (positions, generation) = (self.find_open_segments(), self.generation() + 1);
        self.change_list(generation, |list| {
            let start = list.split_off_generation(positions.start)?;
            list.splice(start..list.segments.len(), Kind::Written, generation, changes)
        });
    }

    /// Records that the open changes are on their way to packs up to `last_pack`, except for `remaining_changes`.
    pub fn begin_upload<'a>(
        &mut self,
        last_pack: PackPosition,
        remaining_changes: impl IntoIterator<Item = Change<'a>>,
    ) {
        let (positions, generation) = (self.find_open_segments(), self.generation() + 1);
        self.change_list(generation, |list| {
            let (start, end) = (list.split_off_generation(positions.start)?, list.segments.len());
            list.segments.range_mut(start..).for_each(|segment| segment.kind = Kind::Uploading(last_pack));
            list.splice(end..end, Kind::Written, generation, remaining_changes)
        });
    }

    /// Replaces the data of `generation` that is now in `pack` by `extents`. The calls have the order of the packs. It
    /// ignores an upload that began without [`Self::begin_upload`], whose data stays until it is durable.
    pub fn finish_upload(&mut self, generation: u64, pack: PackPosition, extents: &ChangeSet) {
        let segments = &self.list.segments;
        let Some(start) = segments
            .iter()
            .position(|segment| segment.generation == generation && matches!(segment.kind, Kind::Uploading(_)))
        else {
            return;
        };
        let end = start + segments.range(start..).take_while(|segment| segment.kind == Kind::Uploading(pack)).count();
        self.change_list(generation, |list| {
            list.splice(start..end, Kind::Stored, generation, Change::split_extents(extents))
        });
    }

    /// Replaces all stored changes of `generation` by `spill` and `extents`. The head has every earlier generation.
    pub fn replace_stored_changes(&mut self, generation: u64, spill: Option<Spill>, extents: &ChangeSet) {
        let replaced = self.list.segments.iter().take_while(|segment| {
            segment.generation < generation || segment.generation == generation && segment.kind == Kind::Stored
        });
        let count = replaced.count();
        self.change_list(generation, |list| {
            list.state.base_generation = generation - 1;
            let changes = spill.map(Change::Spill).into_iter().chain(Change::split_extents(extents));
            list.splice(0..count, Kind::Stored, generation, changes)
        });
    }

    /// Continues in `storage`, which is all zeros, and makes the former storage unusable. Returns false, and keeps the
    /// former one, if `storage` has no space or segments are reserved.
    pub fn move_to_storage(&mut self, mut storage: Box<dyn Storage>) -> bool {
        let list = &mut self.list;
        let copy_segment = |range: Range<usize>| {
            let has_space = storage.allocate(range.clone());
            has_space.then(|| storage.write(range.start, &list.storage.read_bytes(range.start, range.len()))).is_some()
        };
        let mut ranges = list.segments.iter().map(|segment| get_segment_range(segment.index));
        if list.allocator.get_used_count() != list.segments.len() || !ranges.all(copy_segment) {
            return false;
        }
        list.allocator.release_spare_segments(&mut *list.storage, usize::MAX);
        // The former file may only have been renamed, and will lack later changes.
        State { is_abandoned: true, ..list.state }.store(&mut *list.storage);
        create_header(&mut *storage, self.attachment_id, &list.state, &self.metadata);
        list.storage = storage;
        true
    }

    /// Releases spare segments. It expects ten calls a second.
    pub fn trim(&mut self) {
        self.list.allocator.trim(&mut *self.list.storage);
    }

    /// While `is_resumable` is false, [`Self::open`] fails after a crash.
    pub fn set_resumable(&mut self, is_resumable: bool) {
        self.list.state.is_abandoned = !is_resumable;
        self.list.store_state();
    }

    /// Ends the use of the journal by a process whose head has every change. The next process can resume from it.
    pub fn close(mut self) {
        self.list.state.crash_count = 0;
        self.discard_changes(self.generation());
        self.list.allocator.release_spare_segments(&mut *self.list.storage, usize::MAX);
    }

    /// Makes every later [`Self::open`] fail.
    pub fn abandon(mut self) {
        self.set_resumable(false);
        self.close();
    }

    /// Returns the wake nonce of the attachment, given that its head has `head_nonce`. That replaces the journal's nonce
    /// if it is that of [`Self::prepare_wake_nonce`] or [`Self::begin_handover`].
    pub fn resolve_wake_nonce(&mut self, head_nonce: u64) -> u64 {
        let state = &mut self.list.state;
        if state.next_wake_nonce.take_if(|nonce| *nonce == head_nonce).is_some() {
            state.handover_nonce = None;
        } else if state.handover_nonce != Some(head_nonce) {
            return state.wake_nonce;
        }
        state.wake_nonce = head_nonce;
        self.list.store_state();
        head_nonce
    }

    /// Records the `wake_nonce` of a swap that makes another process the holder.
    pub fn begin_handover(&mut self, wake_nonce: u64) {
        self.list.state.handover_nonce = Some(wake_nonce);
        self.list.store_state();
    }

    /// Returns whether a head with `wake_nonce` names a successor that has not had this journal, and may be alive.
    pub fn is_in_transit(&self, wake_nonce: u64) -> bool {
        self.list.state.handover_nonce == Some(wake_nonce)
    }

    /// Returns whether the hand-over with `wake_nonce` is the last swap that any owner of this journal has sent.
    pub fn is_adoptable(&self, wake_nonce: u64) -> bool {
        self.is_in_transit(wake_nonce) && self.list.state.next_wake_nonce.is_none()
    }

    /// Makes the successor of the hand-over with `wake_nonce` the owner.
    pub fn finish_handover(&mut self, wake_nonce: u64) {
        assert!(self.is_adoptable(wake_nonce), "the journal has no hand-over with wake_nonce {wake_nonce}");
        (self.list.state.wake_nonce, self.list.state.handover_nonce) = (wake_nonce, None);
        self.list.store_state();
    }

    /// Returns the nonce for the swap of a resumption: `random`, unless a swap with another one may still take effect.
    pub fn prepare_wake_nonce(&mut self, random: u64) -> u64 {
        let nonce = *self.list.state.next_wake_nonce.get_or_insert(random);
        self.list.store_state();
        nonce
    }

    /// How many processes in a row have ended soon after they had resumed the disk.
    pub fn crash_count(&self) -> u32 {
        self.list.state.crash_count
    }

    pub fn set_crash_count(&mut self, crash_count: u32) {
        self.list.state.crash_count = crash_count;
        self.list.store_state();
    }

    fn find_open_segments(&self) -> Range<usize> {
        let (segments, generation) = (&self.list.segments, self.generation() + 1);
        segments.partition_point(|segment| (segment.kind, segment.generation) != (Kind::Written, generation))
            ..segments.len()
    }

    /// Applies `change`, which concerns `generation`, unless the journal does not cover that.
    fn change_list(&mut self, generation: u64, change: impl FnOnce(&mut SegmentList) -> Result<(), NoSpace>) {
        if generation > self.base_generation() && change(&mut self.list).is_err() {
            self.list.allocator.budget.record_overflow();
            let newest_generation = self.list.segments.back().map_or(0, |segment| segment.generation);
            self.discard_changes(generation.max(newest_generation));
        }
    }

    /// `newest_generation` is that of the newest change.
    fn discard_changes(&mut self, newest_generation: u64) {
        self.list.state.base_generation = self.base_generation().max(newest_generation);
        self.list.remove_first_segments(self.list.segments.len());
    }
}
