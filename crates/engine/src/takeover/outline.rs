//! Replaces the index of a disk that exceeds the memory by itself. Its records are then indexed a window at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use wakedisk_format::{DiskEpoch, RecordId};

use super::records::{DiskRecords, insert_copy};
use super::repack::{LoggedRecord, Repacker, split_into_sequences};
use crate::bucket::{RecordLocation, SlotId, SourceId, StoredRecord};
use crate::error::Result;

/// A window has one record for each of these bytes of the pool size.
const POOL_BYTES_PER_RECORD: u64 = 4 << 10;
const CONCURRENT_HEADER_READS: usize = 64;

/// The generations that one slot in one bucket has of one epoch lie in `generations`.
struct SlotSpan {
    /// Of any of those records.
    location: RecordLocation,
    generations: Range<u64>,
}

/// The slots that have records of one disk.
#[derive(Default)]
pub(super) struct DiskOutline {
    spans: BTreeMap<(DiskEpoch, SlotId, SourceId), SlotSpan>,
    max_dependency_count: u32,
    /// Their headers are read only for generations that no other bucket has.
    pub avoided_stores: BTreeSet<usize>,
}

impl DiskOutline {
    pub fn get_memory_size(&self) -> usize {
        self.spans.len() * size_of::<((DiskEpoch, SlotId, SourceId), SlotSpan)>()
    }

    pub fn iter_epochs(&self) -> impl Iterator<Item = DiskEpoch> {
        self.spans.keys().map(|(epoch, ..)| *epoch)
    }

    pub fn get_max_generation(&self) -> u64 {
        self.spans.values().map(|span| span.generations.end - 1).max().unwrap_or(0)
    }

    /// Returns the lowest id above `previous` that a slot may have.
    pub fn find_next_record(&self, previous: Option<RecordId>) -> Option<RecordId> {
        let find_in_span = |((epoch, ..), span): (&(DiskEpoch, SlotId, SourceId), &SlotSpan)| {
            let first = RecordId { disk_id: epoch.disk_id, epoch: epoch.epoch, generation: span.generations.start };
            let next = previous.map(|id| RecordId { generation: id.generation.saturating_add(1), ..id });
            Some(first).max(next).filter(|id| get_epoch(*id) == *epoch && span.generations.contains(&id.generation))
        };
        self.spans.iter().filter_map(find_in_span).min()
    }

    pub fn add_copy(&mut self, id: RecordId, dependency_count: u32, location: RecordLocation) {
        let (epoch, generations) = (get_epoch(id), id.generation..id.generation.saturating_add(1));
        self.add_span(epoch, SlotSpan { location, generations });
        self.max_dependency_count = self.max_dependency_count.max(dependency_count);
    }

    fn add_span(&mut self, epoch: DiskEpoch, span: SlotSpan) {
        let Range { start, end } = span.generations;
        let known =
            &mut self.spans.entry((epoch, span.location.slot, span.location.source)).or_insert(span).generations;
        *known = known.start.min(start)..known.end.max(end);
    }

    pub fn merge(&mut self, other: Self) {
        other.spans.into_iter().for_each(|((epoch, ..), span)| self.add_span(epoch, span));
        self.max_dependency_count = self.max_dependency_count.max(other.max_dependency_count);
    }

    /// Returns some whole sequences of the unbroken chain that starts at `first`. They are empty only if the log lacks it.
    pub async fn read_window(&self, repacker: Repacker<'_>, first: RecordId) -> Result<Vec<LoggedRecord>> {
        let margin = u64::from(self.max_dependency_count);
        let mut record_count = (repacker.recoverer.memory.get_pool_size() / POOL_BYTES_PER_RECORD).max(margin + 1);
        loop {
            let usable_end = first.generation.saturating_add(record_count);
            let end = usable_end.saturating_add(margin);
            let chain = self.read_chain(repacker, first, end).await?;
            if first.generation + (chain.len() as u64) < end {
                return Ok(chain);
            }
            // No record from `end` on depends on one before `usable_end`.
            let sequences = split_into_sequences(chain, |record| record.dependency_count).into_iter();
            let is_whole =
                |sequence: &Vec<LoggedRecord>| sequence.iter().all(|record| record.id.generation < usable_end);
            let window = Vec::from_iter(sequences.take_while(is_whole).flatten());
            if !window.is_empty() {
                return Ok(window);
            }
            record_count = record_count.saturating_mul(2);
        }
    }

    /// Returns the records from `first` up to generation `end` or the first that the log lacks. Fails if that one may be
    /// in a slot that has become unreadable.
    async fn read_chain(&self, repacker: Repacker<'_>, first: RecordId, end: u64) -> Result<Vec<LoggedRecord>> {
        let (epoch, mut records, mut failures) = (get_epoch(first), DiskRecords::new(), Vec::new());
        let is_avoided = |span: &&SlotSpan| {
            span.location.get_store_index().is_some_and(|index| self.avoided_stores.contains(&index))
        };
        let spans = self.spans.iter().filter(|((other, ..), _)| *other == epoch).map(|(_, span)| span);
        let (avoided, preferred): (Vec<_>, Vec<_>) = spans
            .filter(|span| span.generations.start < end && first.generation < span.generations.end)
            .partition(is_avoided);
        let mut next = first;
        // `preferred` is read even if it lacks `first`: a chain that ended early could divide a sequence.
        for (spans, is_fallback) in [(preferred, false), (avoided, true)] {
            let has_next =
                next.generation < end && spans.iter().any(|span| span.generations.contains(&next.generation));
            if is_fallback && !has_next {
                continue;
            }
            let reads = Vec::from_iter(spans.into_iter().map(|span| span.read_copies(repacker, first, end)));
            let mut results = stream::iter(reads).buffered(CONCURRENT_HEADER_READS);
            while let Some((generations, result)) = results.next().await {
                let copies = result.map_err(|error| failures.push((generations, error))).unwrap_or_default();
                for StoredRecord { entry, location } in copies {
                    insert_copy(&mut records, entry.id, entry.dependency_count, location, entry.is_copy);
                }
            }
            while records.contains_key(&next) {
                next.generation += 1;
            }
        }
        let is_needed = |generations: &Range<u64>| next.generation < end && generations.contains(&next.generation);
        if let Some((_, error)) = failures.into_iter().find(|(generations, _)| is_needed(generations)) {
            return Err(error);
        }
        Ok(records.into_values().take_while(|record| record.id < next).collect())
    }
}

impl SlotSpan {
    /// Returns `generations`, and the entries of the slot's header from `first` up to generation `end`.
    async fn read_copies(
        &self,
        repacker: Repacker<'_>,
        first: RecordId,
        end: u64,
    ) -> (Range<u64>, Result<Vec<StoredRecord>>) {
        let read = async {
            let mut copies = repacker.sources.get_source(self.location.source)?.list_copies(self.location.slot).await?;
            copies.retain(|copy| (first..RecordId { generation: end, ..first }).contains(&copy.entry.id));
            copies.shrink_to_fit();
            Ok(copies)
        };
        (self.generations.clone(), read.await)
    }
}

pub(super) fn get_epoch(RecordId { disk_id, epoch, .. }: RecordId) -> DiskEpoch {
    DiskEpoch { disk_id, epoch }
}
