//! The check of one disk.

use std::ops::Range;

use az::StrictAs;
use rustc_hash::FxHashMap;

use super::write_index::{BlockWrite, WriteIndex, find_visible_periods, split_at_session};
use super::{CheckReport, NEVER, ViolationKind};
use crate::history::{Event, EventKind, Outcome, SessionHistory};
use crate::payload::BlockContent;
use crate::range_set::RangeSet;

/// The connections of one epoch.
struct MergedSession<'a> {
    first_connection: &'a SessionHistory,
    /// Sorted by start time.
    events: Vec<&'a Event>,
}

impl MergedSession<'_> {
    fn find_events(&self, kind: EventKind) -> impl Iterator<Item = &Event> {
        self.events.iter().copied().filter(move |event| event.kind() == kind)
    }

    /// Returns the start time of the last successful flush, or 0.
    fn find_durable_time(&self) -> u64 {
        let flushes = self.find_events(EventKind::Flush);
        flushes.filter(|flush| flush.outcome() == Outcome::Succeeded).last().map_or(0, |flush| flush.start_time)
    }

    /// Returns the times within `bounds` at which a generation may have been cut.
    fn find_cut_times(&self, bounds: Range<u64>) -> RangeSet {
        let flush_periods = self.find_events(EventKind::Flush).map(|flush| match flush.outcome() {
            Outcome::Pending => flush.start_time..NEVER,
            Outcome::Succeeded | Outcome::Failed => flush.start_time..flush.end_time,
        });
        let writes = self.find_events(EventKind::Write).chain(self.find_events(EventKind::WriteZeroes));
        let last_write_time = writes.filter(|write| write.outcome() == Outcome::Succeeded).map(|write| write.end_time);
        let may_have_slept = self.find_events(EventKind::HostKilled).next().is_none();
        let sleep_period = may_have_slept.then(|| last_write_time.max().unwrap_or(0)..NEVER);
        // Time 0 stands for the generation that the session opened.
        let periods = flush_periods.chain(sleep_period).chain(std::iter::once(0..1));
        RangeSet::from_iter(periods.filter(|period| period.end > bounds.start)).intersect(&[bounds])
    }
}

/// A read of blocks that its session had not overwritten, which therefore shows the generation that it opened.
struct InheritedRead<'a> {
    session_index: u32,
    blocks: Range<u64>,
    content: BlockContent,
    /// The writes of earlier sessions to `blocks`.
    writes: &'a [BlockWrite],
}

pub fn check_disk(disk_id: u64, connections: Vec<&SessionHistory>, report: &mut CheckReport) {
    let sessions = merge_connections(connections);
    let describe_session =
        |index: u32| format!("session {index} (epoch {})", sessions[index as usize].first_connection.epoch);

    let mut cut_times = Vec::new();
    let mut durable_periods = Vec::new();
    for (index, session) in sessions.iter().enumerate() {
        let later_opens = sessions[index + 1..]
            .iter()
            .filter(|later| later.first_connection.clock_id == session.first_connection.clock_id)
            .map(|later| later.first_connection.open_time);
        let superseded_marks = session.find_events(EventKind::Superseded).map(|event| event.start_time);
        let mut fence_time = later_opens.chain(superseded_marks).min().unwrap_or(NEVER);
        let durable_time = session.find_durable_time();
        if durable_time >= fence_time {
            report.add_violation(
                ViolationKind::ZombieFlush,
                disk_id,
                format_args!(
                    "a flush of {} issued at time {durable_time} succeeded after a later open at time {fence_time}",
                    describe_session(index.strict_as())
                ),
            );
            fence_time = NEVER;
        }
        cut_times.push(session.find_cut_times(durable_time..fence_time));
        durable_periods.push(RangeSet::from_range(durable_time..NEVER));
    }

    let write_index = WriteIndex::build(sessions.iter().map(|session| session.events.as_slice()));
    let mut report_read = |kind, read: &InheritedRead, reason| {
        let InheritedRead { blocks, content, session_index, .. } = read;
        let session = describe_session(*session_index);
        report.add_violation(kind, disk_id, format_args!("{session} read {content:?} in blocks {blocks:?}, {reason}"));
    };
    let mut inherited_reads = Vec::new();
    for (session_index, session) in (0..).zip(&sessions) {
        for event in &session.events {
            let content = match event.kind() {
                EventKind::ReadWritten => BlockContent::Written(event.write_number),
                EventKind::ReadZeroes => BlockContent::Zeroes,
                EventKind::ReadInvalid => BlockContent::Invalid,
                _ => continue,
            };
            for (blocks, writes) in write_index.find_writes(event.get_blocks()) {
                let (earlier_writes, own_writes) = split_at_session(writes, session_index);
                let find_own_periods = || find_visible_periods(own_writes, content, event.end_time);
                if find_own_periods().any(|period| period.end > event.start_time) {
                    continue;
                }
                let read = InheritedRead { session_index, blocks, content, writes: earlier_writes };
                let is_overwritten = own_writes.first().is_some_and(|write| write.earliest_end_time < event.start_time);
                if content != BlockContent::Zeroes && find_own_periods().next().is_none() && !was_written(&read) {
                    report_read(ViolationKind::UnwrittenData, &read, "which nobody had written there");
                } else if is_overwritten {
                    report_read(ViolationKind::StaleRead, &read, "which it had already overwritten");
                } else if !earlier_writes.is_empty() {
                    inherited_reads.push(read);
                }
            }
        }
    }

    let mut last_seen = FxHashMap::default();
    inherited_reads.retain(|read| {
        let is_durable = find_supporting_times(read, &durable_periods).is_some();
        if !is_durable {
            report_read(ViolationKind::LostFlush, read, "which a flushed write had replaced");
        } else if has_changed_without_write(read, &durable_periods, &mut last_seen) {
            report_read(ViolationKind::MixedGeneration, read, "which differs from an earlier read of that generation");
        }
        is_durable
    });

    // Narrowing one session's cut times can decide where a block of zeros came from, so repeat until nothing changes.
    let mut has_narrowed = true;
    while std::mem::take(&mut has_narrowed) {
        inherited_reads.retain(|read| {
            let Some(supporting_times) = find_supporting_times(read, &cut_times) else {
                report_read(ViolationKind::MixedGeneration, read, "which fits no flush that fits the other reads");
                return false;
            };
            for (session_index, times) in supporting_times {
                has_narrowed |= cut_times[session_index] != times;
                cut_times[session_index] = times;
            }
            true
        });
    }
}

/// Orders a disk's connections, and merges those that share an epoch.
fn merge_connections(mut connections: Vec<&SessionHistory>) -> Vec<MergedSession<'_>> {
    let has_epochs = connections.iter().all(|connection| connection.epoch != 0);
    connections.sort_by_key(|connection| (if has_epochs { connection.epoch } else { 0 }, connection.open_time));
    connections
        .chunk_by(|left, right| left.epoch != 0 && (left.epoch, left.clock_id) == (right.epoch, right.clock_id))
        .map(|group| {
            let mut events: Vec<_> = group.iter().flat_map(|connection| &connection.events).collect();
            events.sort_by_key(|event| event.start_time);
            MergedSession { first_connection: group[0], events }
        })
        .collect()
}

/// Yields the writes of each session, newest session first.
fn split_by_session(mut writes: &[BlockWrite]) -> impl Iterator<Item = (usize, &[BlockWrite])> {
    std::iter::from_fn(move || {
        let session_index = writes.last()?.session_index;
        let (earlier_writes, own_writes) = split_at_session(writes, session_index);
        writes = earlier_writes;
        Some((session_index as usize, own_writes))
    })
}

fn was_written(read: &InheritedRead) -> bool {
    split_by_session(read.writes).any(|(_, writes)| find_visible_periods(writes, read.content, NEVER).next().is_some())
}

/// Returns the subsets of `cut_times` that can explain `read`, by session index, or `None` if none can.
fn find_supporting_times(read: &InheritedRead, cut_times: &[RangeSet]) -> Option<Vec<(usize, RangeSet)>> {
    // Walk back through the sessions for as long as each could have left the block unchanged.
    let mut steps = Vec::new();
    let mut is_explained = read.content == BlockContent::Zeroes;
    for (session_index, writes) in split_by_session(read.writes) {
        let times = &cut_times[session_index];
        let visible_periods: Vec<_> = find_visible_periods(writes, read.content, times.get_span().end)
            .filter(|period| times.overlaps(period))
            .collect();
        let unchanged_period = 0..writes[0].earliest_end_time;
        let may_be_unchanged = times.overlaps(&unchanged_period);
        let may_be_source = !visible_periods.is_empty();
        steps.push((session_index, visible_periods, unchanged_period, may_be_source));
        if !may_be_unchanged {
            is_explained = false;
            break;
        }
    }
    // Sessions older than the newest possible source are not constrained.
    let newest_source = steps.iter().position(|&(.., may_be_source)| may_be_source).unwrap_or(steps.len());
    let mut supporting_times = Vec::new();
    for (step_index, (session_index, mut periods, unchanged_period, may_be_source)) in
        steps.into_iter().enumerate().rev()
    {
        if step_index <= newest_source {
            periods.extend(is_explained.then_some(unchanged_period));
            supporting_times.push((session_index, cut_times[session_index].intersect(&periods)));
        }
        is_explained |= may_be_source;
    }
    is_explained.then_some(supporting_times)
}

/// Detects a block that shows two contents with no write in between. A write that raced the cut may be published or
/// not, so each content alone is valid. Only such blocks are tracked in `last_seen`.
fn has_changed_without_write(
    read: &InheritedRead,
    durable_periods: &[RangeSet],
    last_seen: &mut FxHashMap<u64, (u32, BlockContent)>,
) -> bool {
    let Some(last_write) = read.writes.last() else { return false };
    let durable_time = durable_periods[last_write.session_index as usize].get_span().start;
    if last_write.earliest_end_time < durable_time {
        return false;
    }

    read.blocks.clone().fold(false, |has_changed, block| {
        let previous = last_seen.insert(block, (read.session_index, read.content));
        has_changed
            | previous.is_some_and(|(session_index, content)| {
                let (earlier_writes, _) = split_at_session(read.writes, session_index);
                let later_writes = &read.writes[earlier_writes.len()..];
                content != read.content && !was_written(&InheritedRead { writes: later_writes, blocks: 0..0, ..*read })
            })
    })
}
