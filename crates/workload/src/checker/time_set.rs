//! Sets of points in time.

use std::ops::Range;

/// Later than every event.
pub const NEVER: u64 = u64::MAX;

/// Sorted, disjoint, non-empty ranges.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TimeSet(Vec<Range<u64>>);

impl TimeSet {
    pub fn from_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent {
                previous.end = previous.end.max(next.end);
            }
            is_adjacent
        });
        Self(ranges)
    }

    pub fn from_range(range: Range<u64>) -> Self {
        Self::from_ranges([range])
    }

    pub fn intersect(&self, ranges: &[Range<u64>]) -> Self {
        Self::from_ranges(
            self.0.iter().flat_map(|own| ranges.iter().map(|other| own.start.max(other.start)..own.end.min(other.end))),
        )
    }

    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.0.iter().any(|own| own.start.max(range.start) < own.end.min(range.end))
    }

    pub fn get_span(&self) -> Range<u64> {
        self.0.first().map_or(0, |range| range.start)..self.0.last().map_or(0, |range| range.end)
    }
}
