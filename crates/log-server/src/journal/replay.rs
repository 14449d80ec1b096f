//! Rebuilds a stream from its segments, and tells damage from a torn write.
//!
//! An entry is known to have been synced if the catalog, or a later entry of its segment, counts it. If such an entry
//! is missing, the stream is damaged. Only the last write to a segment before a crash is counted by neither, and its
//! absence is taken for a torn write that was never acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use az::StrictAs;

use super::catalog::{CatalogSegment, CatalogStream};
use super::entry::{BatchHeader, scan_entries};
use super::stream::{Allocation, EntryLocation, FreeSegments, Segment, StoredBatch, Stream};
use crate::Storage;
use crate::storage::AlignedBuffer;

/// The location of each fragment that was found, with its part of the batch's index.
type Fragments = BTreeMap<u32, (EntryLocation, Vec<u8>)>;

pub struct Replayer<'a> {
    storage: &'a dyn Storage,
    free_segments: &'a FreeSegments,
    buffer: AlignedBuffer,
    incomplete_batches: BTreeMap<BatchHeader, Fragments>,
}

impl<'a> Replayer<'a> {
    pub fn new(storage: &'a dyn Storage, free_segments: &'a FreeSegments, segment_size: usize) -> Self {
        Self { storage, free_segments, buffer: AlignedBuffer::new(segment_size), incomplete_batches: BTreeMap::new() }
    }

    pub fn replay_stream(&mut self, listed: &CatalogStream) -> Stream {
        let CatalogStream { incarnation, floor, is_damaged, .. } = *listed;
        let mut stream = Stream { incarnation, floor, is_damaged, ..Stream::default() };
        listed.segments.iter().for_each(|segment| self.replay_segment(segment, &mut stream));
        self.incomplete_batches.clear();
        if stream.is_damaged {
            tracing::error!(stream = %listed.id, "a synced batch is unreadable, so takeovers do not count this stream");
        }
        stream
    }

    fn replay_segment(&mut self, listed: &CatalogSegment, stream: &mut Stream) {
        let CatalogSegment { index: segment_index, nonce, mut synced_entry_count } = *listed;
        if let Err(error) = self.storage.read_at(u64::from(segment_index) * self.buffer.len() as u64, &mut self.buffer)
        {
            tracing::error!(segment_index, %error, "cannot read a segment");
            self.buffer.fill(0);
            stream.is_damaged = true;
        }
        let mut entry_indexes = BTreeSet::new();
        for (offset, entry, fragment) in scan_entries(&self.buffer, nonce) {
            entry_indexes.insert(entry.entry_index);
            synced_entry_count = synced_entry_count.max(entry.synced_entry_count);
            let fragment_start = entry.batch.get_fragment_range(entry.fragment_index as usize).start;
            let index_part_size = (entry.batch.index_size as usize).saturating_sub(fragment_start).min(fragment.len());
            let location = EntryLocation { segment_index, offset: offset.strict_as() };
            let fragments = self.incomplete_batches.entry(entry.batch).or_default();
            fragments.insert(entry.fragment_index, (location, fragment[..index_part_size].to_vec()));
            if fragments.len() == entry.batch.get_fragment_count() {
                let (locations, index_parts): (Vec<_>, Vec<_>) = std::mem::take(fragments).into_values().unzip();
                self.incomplete_batches.remove(&entry.batch);
                let (index, locations) = (index_parts.concat().into(), locations.into());
                stream.insert_batch(StoredBatch { header: entry.batch, index, locations });
            }
        }
        let entry_count: u32 = (0..).zip(entry_indexes).take_while(|(a, b)| a == b).count().strict_as();
        stream.is_damaged |= entry_count < synced_entry_count;
        let allocation = Allocation { index: segment_index, nonce, free_segments: self.free_segments.clone() };
        stream.segments.insert(segment_index, Segment { entry_count, is_closed: true, ..Segment::new(allocation) });
    }
}
