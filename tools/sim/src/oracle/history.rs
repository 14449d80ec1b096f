//! The history of one guest's use of one disk, from a wake onwards.
//!
//! Time is a counter of events. A request is live from its issue until just before its completion, and can take effect
//! at any time in between. Overlapping writes that are live at once can take effect in either order.

use std::ops::Range;

use crate::layout::{Image, Stamp, format_stamp};

pub type Time = u64;
/// The completion time of a request that is in flight or has failed.
pub const NEVER: Time = Time::MAX;

struct Version {
    stamp: Stamp,
    write: Range<Time>,
    /// The first completion of a write that was issued after this one had completed.
    overwritten_at: Time,
}

/// The times at which the holder may cut a generation: during a flush, a sleep or a change to the head.
#[derive(Default)]
pub struct CutWindows(Vec<Range<Time>>);

impl CutWindows {
    pub fn open_window(&mut self, now: Time) {
        self.0.push(now..NEVER);
    }

    /// Closes the window opened at `window.start`.
    pub fn close_window(&mut self, window: Range<Time>) {
        if let Some(open) = self.0.iter_mut().rfind(|open| open.start == window.start) {
            open.end = window.end;
        }
    }
}

pub struct History {
    /// For each cell, its content at the wake and then every write.
    cells: Vec<Vec<Version>>,
    /// When each successful flush was in flight.
    acknowledged: Vec<Range<Time>>,
}

impl History {
    pub fn new(base: &Image) -> Self {
        let cells = base.iter().map(|&stamp| vec![Version { stamp, write: 0..0, overwritten_at: NEVER }]).collect();
        Self { cells, acknowledged: Vec::new() }
    }

    pub fn get_base(&self) -> Image {
        self.cells.iter().map(|versions| versions[0].stamp).collect()
    }

    pub fn has_write_in_flight(&self, cells: Range<usize>) -> bool {
        self.cells[cells].iter().any(|versions| versions.iter().any(|version| version.write.end == NEVER))
    }

    pub fn begin_write(&mut self, cells: Range<usize>, get_stamp: impl Fn(usize) -> Stamp, now: Time) {
        for cell in cells {
            self.cells[cell].push(Version { stamp: get_stamp(cell), write: now..NEVER, overwritten_at: NEVER });
        }
    }

    /// Completes the write that was issued at `write.start`.
    pub fn complete_write(&mut self, cells: Range<usize>, write: Range<Time>) {
        for version in self.cells[cells].iter_mut().flatten() {
            if version.write.start == write.start {
                version.write.end = write.end;
            } else if version.write.end < write.start {
                version.overwritten_at = version.overwritten_at.min(write.end);
            }
        }
    }

    /// The writes of a process that has ended have taken effect by `now`, or never will.
    pub fn end_writes_in_flight(&mut self, now: Time) {
        for version in self.cells.iter_mut().flatten() {
            version.write.end = version.write.end.min(now);
        }
    }

    pub fn acknowledge_flush(&mut self, flush: Range<Time>) {
        self.acknowledged.push(flush);
    }

    /// Returns the issue time of the newest flush that had succeeded by `time`.
    pub fn get_durable_time(&self, time: Time) -> Time {
        self.acknowledged.iter().filter(|flush| flush.end <= time).map(|flush| flush.start).max().unwrap_or(0)
    }

    /// Returns each stamp that `cell` can have at some time in `window`, with those times.
    fn list_versions(&self, cell: usize, window: Range<Time>) -> impl Iterator<Item = (Stamp, Range<Time>)> {
        self.cells[cell].iter().filter_map(move |version| {
            Some((version.stamp, intersect(&(version.write.start..version.overwritten_at), &window)?))
        })
    }

    pub fn list_stamps(&self, cell: usize, window: Range<Time>) -> impl Iterator<Item = Stamp> {
        self.list_versions(cell, window).map(|(stamp, _)| stamp)
    }

    pub fn check_cell(&self, cell: usize, stamp: Stamp, window: Range<Time>) -> Result<(), String> {
        if self.list_stamps(cell, window.clone()).any(|allowed| allowed == stamp) {
            return Ok(());
        }
        let expected: Vec<String> = self.list_stamps(cell, window).map(format_stamp).collect();
        Err(format!("cell {cell} holds {}, expected {}", format_stamp(stamp), expected.join(" or ")))
    }

    /// Returns the latest time in `window` at which a generation equal to `image` can have been cut.
    /// Time zero is the generation that the wake opened.
    pub fn find_latest_cut(&self, image: &Image, window: Range<Time>, cuts: &CutWindows) -> Result<Time, String> {
        let mut times = Vec::from([window.clone()]);
        for (cell, &stamp) in image.iter().enumerate() {
            self.check_cell(cell, stamp, window.clone())?;
            if self.cells[cell].len() > 1 {
                let matching = self.list_versions(cell, window.clone()).filter(|version| version.0 == stamp);
                times = intersect_sets(&times, matching.map(|version| version.1));
            }
            if times.is_empty() {
                return Err(format!("cell {cell} ({}) never coexisted with the cells before it", format_stamp(stamp)));
            }
        }
        let cuts = intersect_sets(&times, cuts.0.iter().cloned().chain(std::iter::once(0..1)));
        cuts.last().map(|cut| cut.end - 1).ok_or_else(|| format!("the disk is as it was at {times:?}, between flushes"))
    }
}

fn intersect(left: &Range<Time>, right: &Range<Time>) -> Option<Range<Time>> {
    Some(left.start.max(right.start)..left.end.min(right.end)).filter(|range| !range.is_empty())
}

/// Returns sorted, disjoint ranges.
fn intersect_sets(left: &[Range<Time>], right: impl Iterator<Item = Range<Time>>) -> Vec<Range<Time>> {
    let mut ranges: Vec<_> =
        right.flat_map(|right| left.iter().filter_map(move |left| intersect(left, &right))).collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let overlaps = next.start <= previous.end;
        if overlaps {
            previous.end = previous.end.max(next.end);
        }
        overlaps
    });
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes cell 0, then cell 1, flushes during 10..12, and writes cell 0 again.
    fn create_history() -> History {
        let mut history = History::new(&vec![0, 0]);
        for (cell, stamp, time) in [(0, 1, 2), (1, 2, 5), (0, 3, 20)] {
            history.begin_write(cell..cell + 1, |_| stamp, time);
            history.complete_write(cell..cell + 1, time..time + 1);
        }
        history
    }

    fn create_cuts() -> CutWindows {
        let mut cuts = CutWindows::default();
        cuts.open_window(10);
        cuts.close_window(10..12);
        cuts
    }

    #[test]
    fn accepts_only_states_at_a_flush() {
        let find_cut = |image: [Stamp; 2]| create_history().find_latest_cut(&image.to_vec(), 0..30, &create_cuts());
        assert_eq!((find_cut([0, 0]), find_cut([1, 2])), (Ok(0), Ok(11)));
        assert!(find_cut([1, 0]).unwrap_err().contains("between flushes"));
        assert!(find_cut([3, 2]).unwrap_err().contains("between flushes"));
        assert!(find_cut([0, 2]).unwrap_err().contains("never coexisted"));
        assert!(find_cut([1, 9]).unwrap_err().contains("expected"));
    }

    #[test]
    fn accepts_concurrent_writes_in_either_order() {
        let mut history = History::new(&vec![0]);
        history.begin_write(0..1, |_| 1, 1);
        history.begin_write(0..1, |_| 2, 2);
        history.complete_write(0..1, 1..3);
        history.complete_write(0..1, 2..4);
        assert_eq!(Vec::from_iter(history.list_stamps(0, 5..6)), [1, 2]);
    }

    #[test]
    fn rejects_a_state_older_than_an_acknowledged_flush() {
        let mut history = create_history();
        history.acknowledge_flush(10..12);
        assert!(history.find_latest_cut(&vec![0, 0], history.get_durable_time(11)..30, &create_cuts()).is_ok());
        assert!(history.find_latest_cut(&vec![0, 0], history.get_durable_time(12)..30, &create_cuts()).is_err());
    }
}
