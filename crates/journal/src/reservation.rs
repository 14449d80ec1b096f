//! Segments that a thread works on without access to their journal, so that copies and page faults run in parallel.

use crate::allocator::{Allocator, ChargedSegment, get_segment_range};
use crate::entry::EncodedEntry;
use crate::segments::{Kind, Segment};
use crate::{Change, Storage};

/// A segment has room for this many changes of blocks and zeros.
const CHANGES_PER_SEGMENT: usize = 16;

/// No list names its segments, so a crash ignores them. It must be returned to its journal, unless that has ended.
pub struct Reservation {
    storage: Box<dyn Storage>,
    pub(crate) generation: u64,
    unused: Vec<ChargedSegment>,
    filled: Vec<Segment>,
    pub(crate) is_complete: bool,
}

impl Reservation {
    /// Reserves as many of the segments for `change_count` changes of `generation` as `allocator` has.
    pub(crate) fn new(allocator: &mut Allocator, storage: &dyn Storage, generation: u64, change_count: usize) -> Self {
        let segments = std::iter::from_fn(|| allocator.charge_segment(storage.get_capacity()));
        let mut unused = Vec::from_iter(segments.take(change_count.div_ceil(CHANGES_PER_SEGMENT)));
        unused.reverse();
        Self {
            storage: storage.share(),
            generation,
            filled: Vec::with_capacity(unused.len()),
            unused,
            is_complete: false,
        }
    }

    /// Call it once, with the changes of one request.
    pub fn write_changes<'a>(&mut self, changes: impl IntoIterator<Item = Change<'a>>) {
        self.is_complete = changes.into_iter().try_for_each(|change| self.write_change(change)).is_some();
    }

    fn write_change(&mut self, change: Change<'_>) -> Option<()> {
        let entry = EncodedEntry::new(self.generation, change);
        if !self.filled.last().is_some_and(|segment| segment.has_room(&entry)) {
            let has_pages =
                |next: &mut ChargedSegment| next.has_pages || self.storage.allocate(get_segment_range(next.index));
            self.filled.push(Segment::new(self.unused.pop_if(has_pages)?.index, Kind::Written, self.generation));
        }
        let segment = self.filled.last_mut().filter(|segment| segment.has_room(&entry))?;
        segment.append_bytes(&mut *self.storage, self.generation, &entry.get_parts());
        Some(())
    }

    /// Returns the filled segments, and the others to `allocator`.
    pub(crate) fn into_segments(mut self, allocator: &mut Allocator) -> Vec<Segment> {
        self.unused.into_iter().for_each(|segment| allocator.return_segment(&mut *self.storage, segment));
        self.filled
    }
}

/// New segments that become spare once they have pages. It must be returned to its journal, unless that has ended.
pub struct Preallocation {
    pub(crate) storage: Box<dyn Storage>,
    pub(crate) segments: Vec<ChargedSegment>,
}

impl Preallocation {
    pub fn allocate_pages(&mut self) {
        for segment in &mut self.segments {
            segment.has_pages = self.storage.allocate(get_segment_range(segment.index));
        }
    }
}
