//! Assigns segments to owners, and chooses the segment to evict. `journal/cache.md` compares the policy with others.
//!
//! 1. If an owner has more than a quarter of the cache on probation, the victim is its oldest such segment. Data is on
//!    probation until it is reread, or inserted again soon after its eviction. A scan therefore evicts its own data.
//! 2. Otherwise the victim is the least recently used of a sample of all segments. Pages age more slowly than data.
//! 3. If even that segment is in use, rule 1 applies instead to an owner that has more than a 16th of the cache. It
//!    spares prefetched data that has not been read, so that a wake keeps its working set.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use rustc_hash::FxHashMap;

use crate::index::Index;
use crate::layout::{Layout, scale_hash};
use crate::probation::{Owner, ProbationQueues};
use crate::segment_state::SegmentState;

/// One owner's probation is limited to the capacity divided by this, once the cache is full.
pub(crate) const PROBATION_DIVISOR: u32 = 4;
/// The same while all other data is in use.
const CONTENDED_PROBATION_DIVISOR: u32 = 16;
/// A segment is in use unless the number of segments divided by this were allocated since it was last used.
const IDLE_AGE_DIVISOR: u64 = 2;
/// Bounds the time for which rule 1 holds the lock, to about a millisecond.
const MAX_PROMOTION_COUNT: usize = 4096;
/// How many segments rule 2 compares.
const SAMPLE_COUNT: usize = 64;
/// A page is evicted when it has been unused for this many times as long as data.
const PAGE_AGE_DIVISOR: u64 = 4;
/// 2^64 divided by the golden ratio, whose multiples are evenly distributed.
const SAMPLE_STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum EntryKind {
    #[default]
    Data,
    Page,
}

/// What the allocator shares with readers.
pub(crate) struct Tables {
    pub layout: Layout,
    pub index: Index,
    states: Box<[SegmentState]>,
    /// Counts allocations of segments, except those under rule 1, so that a scan does not age other data.
    clock: AtomicU64,
    /// By how many segments rule 3 has recently reduced the limit of rule 1.
    pub probation_deficit: AtomicU32,
}

impl Tables {
    pub fn new(layout: Layout) -> Self {
        Self {
            layout,
            index: Index::new(layout.segment_count * layout.segment_blocks),
            states: (0..layout.segment_count).map(|_| SegmentState::default()).collect(),
            clock: AtomicU64::new(0),
            probation_deficit: AtomicU32::new(0),
        }
    }

    pub fn get_state(&self, address: u32) -> &SegmentState {
        &self.states[self.layout.get_segment_index(address) as usize]
    }

    pub fn get_time(&self) -> u64 {
        self.clock.load(Relaxed)
    }
}

#[derive(Clone, Default)]
struct Segment {
    /// Who allocated the segment, and may still append to it.
    writer_id: u128,
    /// Whose probation queue holds the segment, under `sequence`.
    probation_owner: Option<Owner>,
    sequence: u64,
    kind: EntryKind,
    is_prefetched: bool,
    used_blocks: u8,
    /// A segment that is being written, or is waiting to be restored, is not evicted.
    pin_count: u32,
}

/// Space for the first `entry_count` entries of a request. The caller ends it with [`Allocator::unpin_segment`].
pub(crate) struct Reservation {
    pub address: u32,
    pub entry_count: usize,
}

pub(crate) struct Allocator {
    /// The first `used_count` segments. The others have never been written.
    segments: Vec<Segment>,
    used_count: u32,
    /// Saved segments of which nothing was restored.
    free_segments: Vec<u32>,
    append_segments: FxHashMap<(u128, EntryKind), u32>,
    probation: ProbationQueues,
    /// A direct-mapped table with the first fingerprint of each recently evicted segment.
    ghost_entries: Box<[u64]>,
    next_sequence: u64,
    sample_hash: u64,
}

impl Allocator {
    pub fn new(layout: Layout) -> Self {
        Self {
            segments: Vec::with_capacity(layout.segment_count as usize),
            used_count: 0,
            free_segments: Vec::new(),
            append_segments: FxHashMap::default(),
            probation: ProbationQueues::default(),
            ghost_entries: vec![0; layout.segment_count as usize].into(),
            next_sequence: 0,
            sample_hash: 0,
        }
    }

    /// Reserves contiguous space for a prefix of `entries`, each a fingerprint and a block count of at most one
    /// segment. Returns `None` if no segment can be evicted.
    pub fn reserve_blocks(
        &mut self,
        tables: &Tables,
        owner: u128,
        kind: EntryKind,
        is_prefetched: bool,
        entries: impl Iterator<Item = (u64, u8)>,
    ) -> Option<Reservation> {
        let layout = tables.layout;
        let has_space = |segment: &Segment, count: u8| u32::from(segment.used_blocks + count) <= layout.segment_blocks;
        let mut entries = entries.peekable();
        let first_block_count = entries.peek().filter(|_| layout.segment_count > 0)?.1;
        let segment_index = match self.append_segments.get(&(owner, kind)) {
            Some(&index) if has_space(&self.segments[index as usize], first_block_count) => index,
            _ => self.allocate_segment(tables, owner, kind)?,
        };
        let (segment, state) = (&mut self.segments[segment_index as usize], &tables.states[segment_index as usize]);
        let address = layout.get_addresses(segment_index).start + u32::from(segment.used_blocks);
        let mut entry_count = 0;
        while let Some((fingerprint, block_count)) = entries.next_if(|entry| has_space(segment, entry.1)) {
            let ghost_entry = &mut self.ghost_entries[scale_hash(fingerprint, layout.segment_count) as usize];
            if *ghost_entry == fingerprint {
                *ghost_entry = 0;
                state.mark_reread();
            }
            segment.used_blocks += block_count;
            entry_count += 1;
        }
        segment.pin_count += 1;
        segment.is_prefetched |= is_prefetched;
        state.record_use(tables.get_time());
        Some(Reservation { address, entry_count })
    }

    pub fn unpin_segment(&mut self, segment_index: u32) {
        self.segments[segment_index as usize].pin_count -= 1;
    }

    pub fn release_owner(&mut self, owner: u128) {
        let queue = self.probation.update_queue(Owner::Active(owner), std::mem::take);
        queue.values().for_each(|index| self.segments[*index as usize].probation_owner = Some(Owner::Released));
        self.probation.update_queue(Owner::Released, |released| released.extend(queue));
    }

    pub fn get_used_count(&self) -> u32 {
        self.used_count
    }

    /// Pins and returns those of the first `saved_count` segments that have not been written.
    pub fn pin_saved_segments(&mut self, saved_count: u32) -> Range<u32> {
        let indexes = self.used_count..self.used_count.max(saved_count);
        self.used_count = indexes.end;
        self.segments.resize(indexes.end as usize, Segment { pin_count: 1, ..Segment::default() });
        indexes
    }

    /// Takes back a saved segment, in which entries of `kind`, or none, were linked.
    pub fn adopt_segment(&mut self, tables: &Tables, segment_index: u32, kind: Option<EntryKind>) {
        let Some(kind) = kind else { return self.free_segments.push(segment_index) };
        self.segments[segment_index as usize] = Segment { kind, ..Segment::default() };
        tables.states[segment_index as usize].record_use(tables.clock.fetch_add(1, Relaxed));
    }

    fn allocate_segment(&mut self, tables: &Tables, owner: u128, kind: EntryKind) -> Option<u32> {
        let index = self.take_segment(tables)?;
        self.next_sequence += 1;
        let (sequence, probation_owner) =
            (self.next_sequence, (kind == EntryKind::Data).then_some(Owner::Active(owner)));
        if let Some(owner) = probation_owner {
            self.probation.update_queue(owner, |queue| queue.insert(sequence, index));
        }
        self.segments[index as usize] =
            Segment { writer_id: owner, probation_owner, sequence, kind, ..Segment::default() };
        self.append_segments.insert((owner, kind), index);
        Some(index)
    }

    /// Returns an empty segment.
    fn take_segment(&mut self, tables: &Tables) -> Option<u32> {
        let index = if let Some(index) = self.free_segments.pop() {
            index
        } else if self.used_count < tables.layout.segment_count {
            self.segments.push(Segment::default());
            self.used_count += 1;
            self.used_count - 1
        } else if let Some(index) = self.find_probation_victim(tables, false) {
            self.evict_segment(tables, index);
            return Some(index);
        } else {
            let ((age, index), segment_count) = (self.find_least_recently_used(tables)?, tables.layout.segment_count);
            let is_idle = age >= u64::from(segment_count) / IDLE_AGE_DIVISOR;
            if !is_idle && let Some(index) = self.find_probation_victim(tables, true) {
                let deficit = segment_count / PROBATION_DIVISOR - segment_count / CONTENDED_PROBATION_DIVISOR;
                tables.probation_deficit.store(deficit, Relaxed);
                self.evict_segment(tables, index);
                return Some(index);
            }
            tables
                .probation_deficit
                .store(tables.probation_deficit.load(Relaxed).saturating_sub(is_idle.into()), Relaxed);
            self.evict_segment(tables, index);
            index
        };
        tables.clock.fetch_add(1, Relaxed);
        Some(index)
    }

    /// Applies rule 1, or rule 3 if `is_contended`, and ends the probation of the reread segments that it passes.
    fn find_probation_victim(&mut self, tables: &Tables, is_contended: bool) -> Option<u32> {
        let divisor = if is_contended { CONTENDED_PROBATION_DIVISOR } else { PROBATION_DIVISOR };
        let max_length = (tables.layout.segment_count / divisor) as usize;
        let mut remaining_count = MAX_PROMOTION_COUNT;
        while remaining_count > 0 {
            let is_eligible = |index: &u32| {
                let (segment, state) = (&self.segments[*index as usize], &tables.states[*index as usize]);
                let is_unread = !state.is_reread() && state.count_read_blocks() < segment.used_blocks.into();
                segment.pin_count == 0 && !(is_contended && segment.is_prefetched && is_unread)
            };
            let queue = self.probation.iter_excess_queue(max_length)?.take(remaining_count);
            let index = queue.inspect(|_| remaining_count -= 1).find(is_eligible)?;
            if !tables.states[index as usize].is_reread() {
                return Some(index);
            }
            self.end_probation(index);
        }
        None
    }

    /// Applies rule 2. Returns the victim's age and index.
    fn find_least_recently_used(&mut self, tables: &Tables) -> Option<(u64, u32)> {
        let segment_count = tables.layout.segment_count;
        let samples = std::iter::repeat_with(|| {
            self.sample_hash = self.sample_hash.wrapping_add(SAMPLE_STRIDE);
            scale_hash(self.sample_hash, segment_count)
        });
        let get_age = |index: u32| {
            let age = tables.get_time().saturating_sub(tables.states[index as usize].get_last_use_time());
            match self.segments[index as usize].kind {
                EntryKind::Data => age,
                EntryKind::Page => age / PAGE_AGE_DIVISOR,
            }
        };
        let unpinned = samples.take(SAMPLE_COUNT).filter(|index| self.segments[*index as usize].pin_count == 0);
        unpinned.map(|index| (get_age(index), index)).max_by_key(|(age, _)| *age)
    }

    fn end_probation(&mut self, segment_index: u32) {
        let segment = &mut self.segments[segment_index as usize];
        if let Some(owner) = segment.probation_owner.take() {
            self.probation.update_queue(owner, |queue| queue.remove(&segment.sequence));
        }
    }

    fn evict_segment(&mut self, tables: &Tables, segment_index: u32) {
        self.end_probation(segment_index);
        let Segment { writer_id, kind, .. } = self.segments[segment_index as usize];
        if self.append_segments.get(&(writer_id, kind)) == Some(&segment_index) {
            self.append_segments.remove(&(writer_id, kind));
        }
        let addresses = tables.layout.get_addresses(segment_index);
        let fingerprint = tables.index.get_fingerprint(addresses.start);
        self.ghost_entries[scale_hash(fingerprint, tables.layout.segment_count) as usize] = fingerprint;
        for address in addresses {
            tables.index.remove_entry_if(address, || true);
        }
        tables.states[segment_index as usize].start_generation();
    }
}
