//! Chooses the runs to merge. See `journal/index.md` for the alternatives.

use wakedisk_format::{ChangeSet, RunRef};

use crate::config::IndexConfig;

/// A run is merged with all newer ones once it is at most this many times their size. A higher ratio gives fewer runs
/// and finds overwritten data sooner, and writes each extent more often.
pub(crate) const SIZE_RATIO: u64 = 8;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RunSize {
    pub extent_count: u64,
    pub block_count: u64,
}

impl std::ops::AddAssign for RunSize {
    fn add_assign(&mut self, other: Self) {
        self.extent_count = self.extent_count.saturating_add(other.extent_count);
        self.block_count = self.block_count.saturating_add(other.block_count);
    }
}

impl From<&RunRef> for RunSize {
    fn from(run: &RunRef) -> Self {
        Self { extent_count: run.extent_count, block_count: run.block_count }
    }
}

impl From<&ChangeSet> for RunSize {
    fn from(ChangeSet { zeroed, fragments }: &ChangeSet) -> Self {
        let live_counts = fragments.iter().map(|(_, _, masks)| u64::from(masks.live.count_ones()));
        Self {
            extent_count: (zeroed.len() + fragments.len()) as u64,
            block_count: zeroed.iter().map(|blocks| blocks.end - blocks.start).chain(live_counts).sum(),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct MergePolicy {
    /// A run with at most this many extents costs less to write again than to look up.
    pub small_extent_count: u64,
    /// The most extents that the merge may read.
    pub max_extent_count: u64,
    /// A run that is due whatever its size.
    pub required_index: Option<usize>,
    /// This many of the oldest runs are not merged.
    pub excluded_run_count: usize,
}

impl MergePolicy {
    pub fn new(config: &IndexConfig) -> Self {
        let small_extent_count = config.page_extent_count as u64 / 4;
        Self { small_extent_count, max_extent_count: u64::MAX, required_index: None, excluded_run_count: 0 }
    }

    /// Returns the index from which to merge `runs` with newer changes of `newer_size`, or `runs.len()` for no merge.
    ///
    /// Comparing extents bounds the number of runs. Comparing blocks bounds the overwritten data that counts as live.
    pub fn choose_first_index(self, runs: &[RunRef], mut newer_size: RunSize) -> usize {
        let (mut first_index, mut read_size) = (runs.len(), RunSize::default());
        for (index, run) in runs.iter().enumerate().skip(self.excluded_run_count).rev() {
            read_size += run.into();
            if read_size.extent_count > self.max_extent_count {
                break;
            }
            let is_due = run.extent_count
                <= newer_size.extent_count.saturating_mul(SIZE_RATIO).max(self.small_extent_count)
                || run.block_count <= newer_size.block_count.saturating_mul(SIZE_RATIO);
            if is_due && newer_size.extent_count > 0 || self.required_index == Some(index) {
                first_index = index;
            }
            newer_size += run.into();
        }
        first_index
    }

    pub fn is_merge_due(self, runs: &[RunRef]) -> bool {
        self.choose_first_index(runs, RunSize::default()) < runs.len()
    }
}

#[cfg(test)]
mod tests {
    use wakedisk_format::{Location, PackId, PackPosition, RunLayout};

    use super::*;

    fn create_run(extent_count: u64, block_count: u64) -> RunRef {
        let pack = PackId { disk_id: 1.into(), position: PackPosition::default() };
        let location = Location { pack, offset: 0, length: 1 };
        RunRef { layout: RunLayout::Paged, directory: location, usage: location, extent_count, block_count }
    }

    #[test]
    fn bounds_runs_and_write_amplification_on_an_aged_disk() {
        let (base, policy) = (create_run(5_600_000, 26_214_400), MergePolicy::new(&IndexConfig::default()));
        for extent_count in [30, 600, 20_000] {
            let (mut runs, mut written_count, write_count) = (vec![base], 0, 3_000_000);
            for _ in 0..write_count / extent_count {
                let mut size = RunSize { extent_count, block_count: extent_count };
                runs.drain(policy.choose_first_index(&runs, size)..).for_each(|run| size += (&run).into());
                runs.push(if runs.is_empty() { base } else { create_run(size.extent_count, size.block_count) });
                written_count += runs[runs.len() - 1].extent_count;
                assert!(runs.len() <= 6, "extent_count={extent_count}: {} runs", runs.len());
            }
            assert!(written_count <= 35 * write_count, "extent_count={extent_count}: {written_count} extents");
        }
    }

    #[test]
    fn one_large_trim_makes_the_oldest_run_due_within_the_limits() {
        let runs = [create_run(100_000, 1_600_000), create_run(5000, 5000)];
        let (policy, trim) =
            (MergePolicy::new(&IndexConfig::default()), RunSize { extent_count: 1, block_count: 200_000 });
        assert!(!policy.is_merge_due(&runs));
        assert!(MergePolicy { required_index: Some(1), ..policy }.is_merge_due(&runs));
        assert_eq!(policy.choose_first_index(&runs, trim), 0);
        assert_eq!(MergePolicy { max_extent_count: 100_000, ..policy }.choose_first_index(&runs, trim), 1);
        assert_eq!(MergePolicy { excluded_run_count: 2, ..policy }.choose_first_index(&runs, trim), 2);
    }
}
