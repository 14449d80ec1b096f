//! A set of integers stored as disjoint ranges.

use std::ops::Range;

#[derive(Debug, Clone, Default)]
pub(crate) struct RangeSet(rangemap::RangeSet<u64>);

impl RangeSet {
    pub fn get_range_count(&self) -> usize {
        self.0.len()
    }

    /// Ignores an empty `range`, on which `rangemap` panics.
    pub fn insert(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// Iterates, in ascending order, over the parts of the set that lie within `range`.
    pub fn iter_intersection(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0.overlapping(range.clone()).map(move |own| own.start.max(range.start)..own.end.min(range.end))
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
        assert_eq!(set.iter_intersection(2..25).collect::<Vec<_>>(), [10..14, 20..25]);
    }
}
