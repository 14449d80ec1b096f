//! Detects sequential readers, and decides how far to read ahead of them.

use std::ops::Range;

use az::StrictAs;
use wakedisk_format::BLOCKS_PER_CHUNK;

use super::REGION_CHUNKS;
use crate::packs::layer::get_chunk_index;

const STREAM_COUNT: usize = 4;
/// Read-around covers streams that are shorter than this, which is 8 MiB.
const MIN_STREAM_BLOCKS: u64 = 2048;
/// Concurrent requests arrive out of order, so a stream continues this far from its end, plus some requests.
const BASE_TOLERANCE_BLOCKS: u64 = 1024;
const TOLERANCE_REQUEST_COUNT: u64 = 16;
/// Readahead is this many times as deep as the stream is long.
const DEPTH_FACTOR: u64 = 4;

#[derive(Clone, Default)]
struct Stream {
    blocks: Range<u64>,
    read_block_count: u64,
    /// The first chunk that has not been read ahead.
    next_chunk: u32,
    /// The stream with the lowest value is replaced first: its last request number, plus a bonus for its length.
    retention: u64,
}

#[derive(Default)]
pub(super) struct Streams {
    streams: [Stream; STREAM_COUNT],
    request_count: u64,
}

fn compute_retention(request_number: u64, read_block_count: u64) -> u64 {
    request_number + read_block_count.min(MIN_STREAM_BLOCKS) / BLOCKS_PER_CHUNK
}

impl Streams {
    /// Returns the length in blocks of the sequential stream that `blocks` continue, or zero, and the chunks to
    /// prefetch now. Readahead stays within `max_depth` chunks of the stream's end.
    pub fn record_read(&mut self, blocks: &Range<u64>, max_depth: u32) -> (u64, Range<u32>) {
        self.request_count += 1;
        let block_count = blocks.end - blocks.start;
        let tolerance = BASE_TOLERANCE_BLOCKS + TOLERANCE_REQUEST_COUNT * block_count;
        let is_continued = |stream: &&mut Stream| stream.blocks.end.abs_diff(blocks.start) <= tolerance;
        let Some(stream) = self.streams.iter_mut().find(is_continued) else {
            let replaced = self.streams.iter_mut().min_by_key(|stream| stream.retention).expect("STREAM_COUNT > 0");
            let retention = compute_retention(self.request_count, block_count);
            *replaced = Stream { blocks: blocks.clone(), read_block_count: block_count, next_chunk: 0, retention };
            return (0, 0..0);
        };
        stream.blocks.end = stream.blocks.end.max(blocks.end);
        stream.read_block_count += block_count;
        stream.retention = compute_retention(self.request_count, stream.read_block_count);
        let length = stream.blocks.end - stream.blocks.start;
        if length < MIN_STREAM_BLOCKS || stream.read_block_count < length / 4 * 3 {
            return (0, 0..0);
        }
        let position = get_chunk_index(stream.blocks.end);
        let depth = (length * DEPTH_FACTOR / BLOCKS_PER_CHUNK).min(u64::from(max_depth)).strict_as::<u32>();
        let chunks = stream.next_chunk.max(position)..(position + depth) / REGION_CHUNKS * REGION_CHUNKS;
        stream.next_chunk = stream.next_chunk.max(chunks.end);
        (length, chunks)
    }

    /// Returns whether `chunk` is in a stream, before the end of its readahead.
    pub fn is_read_ahead(&self, chunk: u32) -> bool {
        self.streams.iter().any(|stream| (get_chunk_index(stream.blocks.start)..stream.next_chunk).contains(&chunk))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_ahead_of_a_reordered_stream_among_random_reads() {
        let (mut streams, mut prefetched) = (Streams::default(), Vec::new());
        for index in 0..1024_u64 {
            let first_block = (1 << 20) + (index ^ 3) * 256;
            prefetched.extend(streams.record_read(&(first_block..first_block + 256), 1024).1);
            for random_block in (1..8).map(|step| (index * 8 + step) << 22) {
                assert_eq!(streams.record_read(&(random_block..random_block + 1), 1024), (0, 0..0));
            }
        }
        assert!(prefetched.windows(2).all(|pair| pair[0] + 1 == pair[1]));
        assert!(prefetched[0] < (1 << 16) + 256);
        assert_eq!(prefetched.last(), Some(&((1 << 16) + 1024 * 16 + 1023)));
    }

    #[test]
    fn ignores_strided_reads() {
        let mut streams = Streams::default();
        assert!((0..10_000).all(|index| streams.record_read(&(index * 64..index * 64 + 1), 1024).1.is_empty()));
    }
}
