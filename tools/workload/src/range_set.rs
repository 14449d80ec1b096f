//! Sets of block indexes or points in time.

use std::ops::Range;

use az::SaturatingAs;

/// Sorted, disjoint, non-empty ranges. Collecting ranges into a set takes their union.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RangeSet(rangemap::RangeSet<u64>);

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Self(ranges.into_iter().filter(|range| !range.is_empty()).collect())
    }
}

impl RangeSet {
    pub fn from_range(range: Range<u64>) -> Self {
        std::iter::once(range).collect()
    }

    pub fn ranges(&self) -> &rangemap::RangeSet<u64> {
        &self.0
    }

    pub fn count_elements(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the elements that are also in any of `ranges`.
    pub fn intersect(&self, ranges: &[Range<u64>]) -> Self {
        ranges.iter().flat_map(|range| self.clip_to_range(range)).collect()
    }

    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.clip_to_range(range).any(|part| !part.is_empty())
    }

    /// Returns the smallest range that holds every element.
    pub fn get_span(&self) -> Range<u64> {
        self.0.first().map_or(0, |range| range.start)..self.0.last().map_or(0, |range| range.end)
    }

    /// Yields the elements in ranges of at most `max_length`.
    pub fn split_ranges(&self, max_length: u64) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().flat_map(move |range| {
            range.clone().step_by(max_length.saturating_as()).map(move |start| start..range.end.min(start + max_length))
        })
    }

    fn clip_to_range(&self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0.overlapping(range).map(|own| own.start.max(range.start)..own.end.min(range.end))
    }
}
