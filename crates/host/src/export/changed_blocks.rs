//! Omits the unchanged pages of a memory snapshot, so that they are not uploaded again and stay shared with forks.

use std::ops::Range;

use bytes::Bytes;
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_engine::Disk;

/// One cache miss counts this many bytes as changed.
const COMPARISON_SIZE: usize = 64 << 10;

/// Writes the blocks of `data` that differ from the disk's, or whose comparison would have to wait.
pub async fn write_changed_blocks(disk: &Disk, offset: u64, data: Bytes) -> Result<(), BlockError> {
    for range in find_changed_ranges(&data, |start, buffer| disk.try_peek(offset + start as u64, buffer)) {
        disk.write(offset + range.start as u64, data.slice(range)).await?;
    }
    Ok(())
}

/// `try_read` fills its buffer with the current content at a position of `data`, or returns false.
fn find_changed_ranges(data: &[u8], try_read: impl Fn(usize, &mut [u8]) -> bool) -> Vec<Range<usize>> {
    let (mut ranges, mut buffer) = (Vec::<Range<usize>>::new(), vec![0; data.len().min(COMPARISON_SIZE)]);
    for (part, part_start) in data.chunks(COMPARISON_SIZE).zip((0..).step_by(COMPARISON_SIZE)) {
        let is_known = try_read(part_start, &mut buffer[..part.len()]);
        let blocks = part.chunks(BLOCK_SIZE).zip(buffer.chunks(BLOCK_SIZE)).zip((part_start..).step_by(BLOCK_SIZE));
        for ((block, _), start) in blocks.filter(|((block, current), _)| !is_known || block != current) {
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end += block.len(),
                _ => ranges.push(start..start + block.len()),
            }
        }
    }
    ranges
}

#[test]
fn lists_the_blocks_that_differ_or_cannot_be_read() {
    let mut data = vec![1; 3 * COMPARISON_SIZE + 100];
    [BLOCK_SIZE + 7, COMPARISON_SIZE - 1].into_iter().for_each(|position| data[position] = 2);
    let try_read = |start, buffer: &mut [u8]| {
        buffer.fill(1);
        start != COMPARISON_SIZE && buffer.len().is_multiple_of(BLOCK_SIZE)
    };
    let expected = [
        BLOCK_SIZE..2 * BLOCK_SIZE,
        COMPARISON_SIZE - BLOCK_SIZE..2 * COMPARISON_SIZE,
        3 * COMPARISON_SIZE..data.len(),
    ];
    assert_eq!(find_changed_ranges(&data, try_read), expected);
}
