//! A set of integers stored as disjoint ranges.

use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Debug, Clone, Default)]
pub(crate) struct RangeSet {
    /// No two ranges overlap or touch.
    end_by_start: BTreeMap<u64, u64>,
}

impl RangeSet {
    pub fn get_range_count(&self) -> usize {
        self.end_by_start.len()
    }

    pub fn insert(&mut self, Range { mut start, mut end }: Range<u64>) {
        if start >= end {
            return;
        }
        while let Some((&other_start, &other_end)) = self.end_by_start.range(..=end).next_back()
            && other_end >= start
        {
            self.end_by_start.remove(&other_start);
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        self.end_by_start.insert(start, end);
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.end_by_start.iter().map(|(start, end)| *start..*end)
    }

    /// Iterates, in descending order, over the parts of the set that lie within `range`.
    pub fn iter_intersection(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let candidates = self.end_by_start.range(..range.end).rev();
        candidates
            .take_while(move |(_, end)| **end > range.start)
            .map(move |(start, end)| *start.max(&range.start)..*end.min(&range.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_overlapping_and_adjacent_ranges() {
        let mut set = RangeSet::default();
        for range in [10..12, 0..2, 20..22, 12..14, 5..5, 30..40, 21..31] {
            set.insert(range);
        }
        assert_eq!(set.iter().collect::<Vec<_>>(), [0..2, 10..14, 20..40]);
        assert_eq!(set.iter_intersection(2..25).collect::<Vec<_>>(), [20..25, 10..14]);
    }
}
