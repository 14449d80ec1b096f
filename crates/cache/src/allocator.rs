//! Assigns segments to owners, and chooses the segment to evict.
//!
//! The victim belongs to the owner that holds the most segments, so a scan evicts its own data once it is the largest.
//! Among that owner's segments it is the oldest, with a second chance for those that had a hit.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};

use rustc_hash::FxHashMap;

use crate::atomic::{AtomicBool, AtomicU64, fence};
use crate::{FrameKey, Position};

/// What readers know of a segment without the allocator's lock.
#[derive(Default)]
pub(crate) struct SegmentState {
    /// Incremented when the segment is reused, before any writer gets space in it.
    generation: AtomicU64,
    /// Whether the segment had a hit since eviction last considered it.
    is_referenced: AtomicBool,
}

impl SegmentState {
    /// If this equals an entry's generation after a read of the storage, that read saw no later generation's data.
    pub fn get_generation(&self) -> u64 {
        fence(Acquire);
        self.generation.load(Relaxed)
    }

    fn increment_generation(&self) {
        self.generation.fetch_add(1, Relaxed);
        fence(SeqCst);
    }

    pub fn record_hit(&self) {
        // Testing first keeps the cache line shared between the readers of a hot segment.
        if !self.is_referenced.load(Relaxed) {
            self.is_referenced.store(true, Relaxed);
        }
    }
}

/// A position in one generation of its segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Allocation {
    pub position: Position,
    pub generation: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Owner {
    Active(u128),
    Released,
}

#[derive(Default)]
struct Segment {
    keys: Vec<FrameKey>,
    used_blocks: usize,
    /// A segment with a write in progress is not evicted.
    writer_count: u32,
}

#[derive(Default)]
struct Share {
    /// Segment indexes in eviction order.
    queue: VecDeque<u32>,
    append_segment: Option<u32>,
    /// Orders owners of equal size: the one that changed least recently loses a segment first.
    update_sequence: u64,
}

/// Space for the first `frame_count` frames of a request. The caller ends it with [`Allocator::finish_write`].
pub(crate) struct Reservation {
    pub allocation: Allocation,
    pub frame_count: usize,
    /// The frames that the segment held before.
    pub evicted_keys: Vec<FrameKey>,
}

pub(crate) struct Allocator {
    segment_limit: u32,
    segment_blocks: usize,
    segments: Vec<Segment>,
    shares: FxHashMap<Owner, Share>,
    /// Every owner in `shares`, by descending segment count and then by `update_sequence`.
    ranking: BTreeSet<(Reverse<usize>, u64, Owner)>,
    next_sequence: u64,
}

impl Allocator {
    pub fn new(segment_limit: u32, segment_blocks: usize) -> Self {
        Self {
            segment_limit,
            segment_blocks,
            segments: Vec::new(),
            shares: FxHashMap::default(),
            ranking: BTreeSet::new(),
            next_sequence: 0,
        }
    }

    /// Reserves contiguous space for a prefix of `frames`, each a key and a block count of at most one segment.
    /// Returns `None` if no segment can be evicted.
    pub fn reserve(
        &mut self,
        owner: u128,
        frames: impl Iterator<Item = (FrameKey, usize)>,
        states: &[SegmentState],
    ) -> Option<Reservation> {
        let owner = Owner::Active(owner);
        let mut frames = frames.peekable();
        let first_block_count = frames.peek()?.1;
        let append_segment = self.shares.get(&owner).and_then(|share| share.append_segment);
        let (segment_index, evicted_keys) = match append_segment {
            Some(index) if self.segments[index as usize].used_blocks + first_block_count <= self.segment_blocks => {
                (index, Vec::new())
            }
            _ => {
                let index = self.take_segment(states)?;
                states[index as usize].increment_generation();
                self.update_share(owner, |share| {
                    share.queue.push_back(index);
                    share.append_segment = Some(index);
                });
                (index, std::mem::take(&mut self.segments[index as usize]).keys)
            }
        };
        let segment = &mut self.segments[segment_index as usize];
        let position = Position { segment_index, offset: 0 }.add_blocks(segment.used_blocks);
        let mut frame_count = 0;
        while let Some((key, block_count)) =
            frames.next_if(|frame| segment.used_blocks + frame.1 <= self.segment_blocks)
        {
            segment.keys.push(key);
            segment.used_blocks += block_count;
            frame_count += 1;
        }
        segment.writer_count += 1;
        let allocation = Allocation { position, generation: states[segment_index as usize].get_generation() };
        Some(Reservation { allocation, frame_count, evicted_keys })
    }

    pub fn finish_write(&mut self, segment_index: u32) {
        self.segments[segment_index as usize].writer_count -= 1;
    }

    pub fn release_owner(&mut self, owner: u128) {
        let queue = self.update_share(Owner::Active(owner), |share| std::mem::take(&mut share.queue));
        self.update_share(Owner::Released, |share| share.queue.extend(queue));
    }

    /// Returns a segment that belongs to no owner.
    fn take_segment(&mut self, states: &[SegmentState]) -> Option<u32> {
        if self.segments.len() < self.segment_limit as usize {
            self.segments.push(Segment::default());
            return Some(self.segments.len() as u32 - 1);
        }
        let (owner, victim) = self.ranking.iter().find_map(|&(_, _, owner)| {
            let queue = &mut self.shares.get_mut(&owner)?.queue;
            // The second rotation ignores the flags, which concurrent readers can set again.
            for step in 0..2 * queue.len() {
                let index = queue[0] as usize;
                let has_second_chance = states[index].is_referenced.swap(false, Relaxed) && step < queue.len();
                if !has_second_chance && self.segments[index].writer_count == 0 {
                    return Some((owner, index as u32));
                }
                queue.rotate_left(1);
            }
            None
        })?;
        self.update_share(owner, |share| {
            share.queue.pop_front();
            share.append_segment.take_if(|index| *index == victim);
        });
        Some(victim)
    }

    /// Applies `update` and keeps `ranking` consistent. A share without segments is removed.
    fn update_share<T>(&mut self, owner: Owner, update: impl FnOnce(&mut Share) -> T) -> T {
        let mut share = self.shares.remove(&owner).unwrap_or_default();
        self.ranking.remove(&(Reverse(share.queue.len()), share.update_sequence, owner));
        let result = update(&mut share);
        if !share.queue.is_empty() {
            self.next_sequence += 1;
            share.update_sequence = self.next_sequence;
            self.ranking.insert((Reverse(share.queue.len()), share.update_sequence, owner));
            self.shares.insert(owner, share);
        }
        result
    }
}
