//! Records the chunks that a guest reads after a wake, and merges them with the history of earlier wakes.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use wakedisk_format::{AccessHistory, HistoryEntry};

const NEWEST_HEAT: u8 = 1 << 7;
/// A chunk is forgotten once it was read after none of the last four recorded wakes.
const MIN_HEAT: u8 = NEWEST_HEAT >> 3;
/// A history is worth a checkpoint of its own once it has this fraction of its initial capacity in new chunks.
const UNSAVED_DIVISOR: usize = 256;

pub(crate) struct HistoryRecorder {
    pub capacity: usize,
    /// The new chunks that are worth a checkpoint of their own.
    min_unsaved_count: usize,
    /// The history that the wake found, or `None` while it is loading.
    previous: Option<Arc<AccessHistory>>,
    /// In the order of their first read.
    chunks: Vec<u32>,
    /// The chunks that are in neither `previous` nor the last page that was taken.
    unsaved_count: usize,
}

impl HistoryRecorder {
    pub fn new(capacity: usize) -> Self {
        let min_unsaved_count = (capacity / UNSAVED_DIVISOR).max(1);
        Self { capacity, min_unsaved_count, previous: None, chunks: Vec::new(), unsaved_count: 0 }
    }

    pub fn previous(&self) -> Option<&Arc<AccessHistory>> {
        self.previous.as_ref()
    }

    pub fn set_previous(&mut self, previous: Arc<AccessHistory>) {
        let predicted: FxHashSet<u32> = previous.entries.iter().map(|entry| entry.chunk).collect();
        self.unsaved_count = self.chunks.iter().filter(|chunk| !predicted.contains(chunk)).count();
        self.previous = Some(previous);
    }

    pub fn record_chunk(&mut self, chunk: u32, is_predicted: bool) {
        if self.chunks.len() < self.capacity {
            self.chunks.push(chunk);
            self.unsaved_count += usize::from(!is_predicted);
        }
    }

    /// Returns whether the history has changed enough for a checkpoint of its own.
    pub fn is_stale(&self) -> bool {
        self.previous.is_some() && self.unsaved_count >= self.min_unsaved_count
    }

    /// Returns whether the guest has read enough for this wake to count as one that ages the others.
    pub fn is_representative(&self) -> bool {
        self.previous.is_some() && self.chunks.len() >= self.min_unsaved_count
    }

    /// Returns the history to store. However often it is called, earlier wakes age by one.
    pub fn take_history(&mut self) -> AccessHistory {
        self.unsaved_count = 0;
        self.merge_histories()
    }

    pub fn merge_histories(&self) -> AccessHistory {
        let previous = self.previous.as_ref().map_or(&[][..], |history| &history.entries);
        let aged_heats: FxHashMap<u32, u8> = previous.iter().map(|entry| (entry.chunk, entry.heat >> 1)).collect();
        let newest = self
            .chunks
            .iter()
            .map(|chunk| HistoryEntry { chunk: *chunk, heat: NEWEST_HEAT | aged_heats.get(chunk).unwrap_or(&0) });
        let mut older: Vec<_> = previous.iter().map(|entry| HistoryEntry { heat: entry.heat >> 1, ..*entry }).collect();
        older.sort_by_key(|entry| Reverse(entry.heat));
        let mut listed = FxHashSet::default();
        let entries = newest.chain(older).filter(|entry| entry.heat >= MIN_HEAT && listed.insert(entry.chunk));
        AccessHistory { entries: entries.take(self.capacity).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_wakes(capacity: usize, wakes: &[&[u32]]) -> Vec<u32> {
        let history = wakes.iter().fold(AccessHistory::default(), |previous, chunks| {
            let mut recorder = HistoryRecorder::new(capacity);
            recorder.set_previous(Arc::new(previous));
            chunks.iter().for_each(|chunk| recorder.record_chunk(*chunk, false));
            assert_eq!(recorder.take_history(), recorder.take_history());
            recorder.take_history()
        });
        history.entries.iter().map(|entry| entry.chunk).collect()
    }

    #[test]
    fn lists_newest_wake_in_order_then_older_chunks_by_heat() {
        assert_eq!(record_wakes(8, &[&[1, 2, 3], &[4, 3], &[9, 2, 7]]), [9, 2, 7, 3, 4, 1]);
        assert_eq!(record_wakes(4, &[&[1, 2, 3], &[4, 3], &[9, 2, 7]]), [9, 2, 7, 3]);
    }

    #[test]
    fn forgets_chunks_after_four_wakes() {
        assert_eq!(record_wakes(8, &[&[1], &[2], &[3], &[4], &[5]]), [5, 4, 3, 2]);
    }
}
