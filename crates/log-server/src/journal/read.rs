//! Reads ranges of batches, with one I/O for entries that are close to each other.

use std::collections::BTreeSet;
use std::ops::Range;

use az::StrictAs;
use wakedisk_log_protocol::{BatchRange, Payload, Response};

use super::entry::{BatchHeader, FRAGMENT_SIZE, decode_entry};
use super::stream::{EntryLocation, Stream};
use crate::storage::AlignedBuffer;
use crate::{BLOCK_SIZE, Storage};

/// Bounds the time for which one I/O occupies the device.
const MAX_IO_SIZE: usize = 512 << 10;
/// Reading over a gap of this size costs a busy drive about as much as a further I/O.
const MAX_GAP_SIZE: u64 = 16 << 10;

/// The part of a requested range that is in one fragment.
struct Piece {
    /// The position of the entry in the storage.
    entry_range: Range<u64>,
    batch: BatchHeader,
    fragment_index: usize,
    range_in_fragment: Range<usize>,
    range_index: u32,
    output_offset: usize,
}

/// Is built under the journal's lock, and runs without it. A segment that is reused meanwhile fails verification.
#[derive(Default)]
pub struct ReadPlan {
    pieces: Vec<Piece>,
    /// The position of each requested range in the output.
    output_ranges: Vec<Range<usize>>,
    missing_indexes: BTreeSet<u32>,
}

impl ReadPlan {
    pub fn new(stream: &Stream, ranges: &[BatchRange], segment_size: usize) -> Self {
        let (mut plan, mut output_offset) = (Self::default(), 0);
        for (range_index, range) in (0..).zip(ranges) {
            let output_start = output_offset;
            let located = stream.batches.get(&range.batch_number).and_then(|batch| {
                let start = batch.header.index_size as usize + range.offset as usize;
                let end = start + range.length as usize;
                (end <= batch.header.size as usize).then_some((batch, start, end))
            });
            if let Some((batch, start, end)) = located {
                let fragment_indexes = match range.length {
                    0 => 0..batch.locations.len(),
                    _ => start / FRAGMENT_SIZE..end.div_ceil(FRAGMENT_SIZE),
                };
                for fragment_index in fragment_indexes {
                    let EntryLocation { segment_index, offset } = batch.locations[fragment_index];
                    let entry_start = u64::from(segment_index) * segment_size as u64 + u64::from(offset);
                    let fragment = batch.header.get_fragment_range(fragment_index);
                    let get_offset = |offset: usize| offset.clamp(fragment.start, fragment.end) - fragment.start;
                    let piece = Piece {
                        entry_range: entry_start..entry_start + batch.header.get_entry_size(fragment_index) as u64,
                        batch: batch.header,
                        fragment_index,
                        range_in_fragment: get_offset(start)..get_offset(end),
                        range_index,
                        output_offset,
                    };
                    output_offset += piece.range_in_fragment.len();
                    plan.pieces.push(piece);
                }
            } else {
                plan.missing_indexes.insert(range_index);
            }
            plan.output_ranges.push(output_start..output_offset);
        }
        plan
    }

    /// Also returns the number of pieces that were unreadable.
    pub fn read_pieces(mut self, storage: &dyn Storage) -> (Response, usize) {
        self.pieces.sort_unstable_by_key(|piece| piece.entry_range.start);
        let mut output = vec![0; self.output_ranges.last().map_or(0, |range| range.end)];
        let (mut buffer, mut remaining, mut failure_count) = (AlignedBuffer::new(MAX_IO_SIZE), &self.pieces[..], 0);
        while let Some(first) = remaining.first() {
            let start = first.entry_range.start - first.entry_range.start % BLOCK_SIZE as u64;
            let is_adjacent = |[previous, next]: &[Piece; 2]| {
                next.entry_range.start <= previous.entry_range.end + MAX_GAP_SIZE
                    && next.entry_range.end <= start + MAX_IO_SIZE as u64
            };
            let pieces;
            (pieces, remaining) =
                remaining.split_at(1 + remaining.array_windows().take_while(|pair| is_adjacent(pair)).count());
            let size = (pieces[pieces.len() - 1].entry_range.end - start).strict_as::<usize>();
            let blocks = &mut buffer[..size.next_multiple_of(BLOCK_SIZE)];
            let is_read = storage.read_at(start, blocks).is_ok();
            for pieces in pieces.chunk_by(|left, right| left.entry_range == right.entry_range) {
                let input = &blocks[(pieces[0].entry_range.start - start).strict_as::<usize>()..];
                let expected = (pieces[0].batch, pieces[0].fragment_index);
                match decode_entry(input) {
                    Some((entry, fragment)) if is_read && (entry.batch, entry.fragment_index as usize) == expected => {
                        for piece in pieces {
                            let bytes = &fragment[piece.range_in_fragment.clone()];
                            output[piece.output_offset..][..bytes.len()].copy_from_slice(bytes);
                        }
                    }
                    _ => {
                        failure_count += 1;
                        self.missing_indexes.extend(pieces.iter().map(|piece| piece.range_index));
                    }
                }
            }
        }
        if failure_count > 0 {
            let present = (0..).zip(self.output_ranges).filter(|(index, _)| !self.missing_indexes.contains(index));
            output = Vec::from_iter(present.map(|(_, range)| &output[range])).concat();
        }
        let missing_indexes = self.missing_indexes.into_iter().collect();
        (Response::Data { missing_indexes, content: Payload::new([output.into()]) }, failure_count)
    }
}
