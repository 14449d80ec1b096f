//! Finds the writes that touched a block, and when each could have been its newest.

use std::ops::Range;

use super::NEVER;
use crate::history::{Event, EventKind, Outcome};
use crate::payload::BlockContent;

/// One write, as seen from one block.
#[derive(Clone, Copy, Default)]
pub struct BlockWrite {
    pub session_index: u32,
    is_zeroes: bool,
    start_time: u64,
    /// `NEVER` unless the write succeeded, since a failed write can take effect late or not at all.
    end_time: u64,
    /// The earliest `end_time` among this write and those that its session started after it.
    pub earliest_end_time: u64,
}

/// Splits the disk into segments whose blocks were all touched by the same writes.
pub struct WriteIndex {
    /// Segment `i` is `boundaries[i]..boundaries[i + 1]`, and its writes are `writes[offsets[i]..offsets[i + 1]]`.
    boundaries: Vec<u64>,
    offsets: Vec<usize>,
    /// Within a segment, sorted by session and start time.
    writes: Vec<BlockWrite>,
}

impl WriteIndex {
    /// `sessions` yields each session's events, sorted by start time.
    pub fn build<'a>(sessions: impl Iterator<Item = &'a [&'a Event]>) -> Self {
        let events: Vec<(u32, &Event)> = (0..)
            .zip(sessions)
            .flat_map(|(session_index, events)| events.iter().map(move |&event| (session_index, event)))
            .filter(|(_, event)| matches!(event.kind(), EventKind::Write | EventKind::WriteZeroes))
            .collect();
        let mut boundaries = vec![0, u64::MAX];
        boundaries.extend(events.iter().flat_map(|(_, event)| [event.first_block, event.get_blocks().end]));
        boundaries.sort_unstable();
        boundaries.dedup();
        let find_boundary = |block| boundaries.partition_point(|&boundary| boundary < block);
        let segment_ranges: Vec<_> = events
            .iter()
            .map(|(_, event)| find_boundary(event.first_block)..find_boundary(event.get_blocks().end))
            .collect();

        let mut offsets = vec![0; boundaries.len()];
        for segment in segment_ranges.iter().cloned().flatten() {
            offsets[segment + 1] += 1;
        }
        for segment in 1..offsets.len() {
            offsets[segment] += offsets[segment - 1];
        }
        let mut writes = vec![BlockWrite::default(); offsets[offsets.len() - 1]];
        // Filling backwards makes `earliest_end_time` a running minimum.
        let mut cursors = offsets[1..].to_vec();
        for (&(session_index, event), segments) in events.iter().zip(segment_ranges).rev() {
            let end_time = if event.outcome() == Outcome::Succeeded { event.end_time } else { NEVER };
            for segment in segments {
                let next_write = writes[cursors[segment]..offsets[segment + 1]].first();
                let later_end_time = next_write
                    .filter(|write| write.session_index == session_index)
                    .map_or(NEVER, |write| write.earliest_end_time);
                cursors[segment] -= 1;
                writes[cursors[segment]] = BlockWrite {
                    session_index,
                    is_zeroes: event.kind() == EventKind::WriteZeroes,
                    start_time: event.start_time,
                    end_time,
                    earliest_end_time: end_time.min(later_end_time),
                };
            }
        }
        Self { boundaries, offsets, writes }
    }

    /// Splits `blocks` at segment boundaries, and yields each part with its writes.
    pub fn find_writes(&self, blocks: Range<u64>) -> impl Iterator<Item = (Range<u64>, &[BlockWrite])> {
        let first_segment = self.boundaries.partition_point(|&boundary| boundary <= blocks.start) - 1;
        (first_segment..).take_while(move |&segment| self.boundaries[segment] < blocks.end).map(move |segment| {
            let part = self.boundaries[segment].max(blocks.start)..self.boundaries[segment + 1].min(blocks.end);
            (part, &self.writes[self.offsets[segment]..self.offsets[segment + 1]])
        })
    }
}

/// Splits `writes` into those of earlier sessions and those of `session_index`.
pub fn split_at_session(writes: &[BlockWrite], session_index: u32) -> (&[BlockWrite], &[BlockWrite]) {
    let start = writes.partition_point(|write| write.session_index < session_index);
    let end = writes.partition_point(|write| write.session_index <= session_index);
    (&writes[..start], &writes[start..end])
}

/// Yields, newest first, the periods in which one session's `writes` could have left `content` in the block.
/// Writes that started at or after `time_limit` are skipped.
pub fn find_visible_periods(
    writes: &[BlockWrite],
    content: BlockContent,
    time_limit: u64,
) -> impl Iterator<Item = Range<u64>> {
    let count_started_before = |time| writes.partition_point(|write| write.start_time < time);
    let candidates = match content {
        BlockContent::Written(write_number) => {
            &writes[count_started_before(write_number)..count_started_before(write_number.saturating_add(1))]
        }
        BlockContent::Zeroes => &writes[..count_started_before(time_limit)],
        BlockContent::Invalid => &[],
    };
    candidates
        .iter()
        .rev()
        .filter(move |write| write.start_time < time_limit && write.is_zeroes == (content == BlockContent::Zeroes))
        .map(move |write| {
            let successor = writes.get(count_started_before(write.end_time));
            write.start_time..successor.map_or(NEVER, |successor| successor.earliest_end_time)
        })
}
