//! Checks a campaign's record against the promises.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use wakedisk_api::ClientOptions;
use wakedisk_workload::{Event, EventKind, History, Outcome, SessionHistory, check_history};

use super::record::{Call, CallOutcome, Content, DiskEntry, Entry, Request, read_batches};
use crate::report::Report;

const MAX_DESCRIBED_COUNT: usize = 40;
/// A position after every batch.
const NEVER: usize = usize::MAX;

/// Where an entry stands in the record. Entries at a lower `position` were acknowledged first.
#[derive(Debug, Clone, Copy)]
struct Source {
    position: usize,
    stream_id: u64,
}

/// The events of one stream that concern all its disks.
#[derive(Default)]
struct StreamRecord {
    /// The position of each batch, and the stream's time after the acknowledgement of that batch.
    acknowledgements: Vec<(usize, u64)>,
    last_position: Option<usize>,
    /// The times of each upgrade in place. One that the loss of the machine interrupted ends at `u64::MAX`.
    upgrades: Vec<Range<u64>>,
    /// A position after the exit of its last process of the previous release, if it had any.
    previous_release_end: Option<usize>,
}

impl StreamRecord {
    /// Returns the stream's first time that is known to follow the batch at `position`.
    fn find_time_after(&self, position: usize) -> Option<u64> {
        let index = self.acknowledgements.partition_point(|&(acknowledged, _)| acknowledged < position);
        self.acknowledgements.get(index).map(|&(_, time)| time)
    }
}

/// By stream id.
type StreamRecords = FxHashMap<u64, StreamRecord>;

#[derive(Default)]
struct Findings {
    counts: BTreeMap<String, u64>,
    problems: Vec<String>,
    longest_flush_nanoseconds: u64,
}

impl Findings {
    fn add_count(&mut self, name: &str, count: u64) {
        match self.counts.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.counts.insert(name.to_owned(), count)),
        }
    }
}

struct CallRecord<'a> {
    call: Call,
    epoch: u64,
    source: Source,
    id: u64,
    end_position: usize,
    outcome: Option<&'a CallOutcome>,
}

struct Session {
    history: SessionHistory,
    /// The position of the start of the first wake that returned this session.
    wake_position: usize,
    /// The time of the start of that wake.
    wake_time: u64,
    open_position: usize,
    /// The position of the start of the last successful flush, or 0.
    last_flush_position: usize,
}

/// The sessions and calls of one disk.
struct DiskRecord<'a> {
    streams: &'a StreamRecords,
    /// By epoch and stream id.
    sessions: BTreeMap<(u64, u64), Session>,
    /// By stream id and id.
    calls: BTreeMap<(u64, u64), CallRecord<'a>>,
}

fn build_event(kind: EventKind, outcome: Outcome, start_time: u64, end_time: u64) -> Event {
    Event { kind: kind.into(), outcome: outcome.into(), start_time, end_time, ..Event::default() }
}

impl<'a> DiskRecord<'a> {
    fn build(
        disk: u32,
        entries: &'a [(Source, DiskEntry)],
        streams: &'a StreamRecords,
        findings: &mut Findings,
    ) -> Self {
        let mut record = Self { streams, sessions: BTreeMap::new(), calls: BTreeMap::new() };
        let mut requests = FxHashMap::default();
        for &(source, ref entry) in entries {
            let Source { position, stream_id } = source;
            match *entry {
                DiskEntry::CallStart { id, call, epoch } => {
                    let call = CallRecord { call, epoch, source, id, end_position: NEVER, outcome: None };
                    record.calls.insert((stream_id, id), call);
                }
                DiskEntry::CallEnd { id, ref outcome } => {
                    let call = record.calls.get_mut(&(stream_id, id)).expect("a call ends after its start");
                    (call.end_position, call.outcome) = (position, Some(outcome));
                }
                DiskEntry::Open { epoch, call_id, time } => {
                    let history = SessionHistory {
                        disk_id: disk.into(),
                        epoch,
                        clock_id: stream_id,
                        open_time: time,
                        events: vec![],
                    };
                    let wake_position = record.calls[&(stream_id, call_id)].source.position;
                    let session = Session {
                        history,
                        wake_position,
                        wake_time: call_id,
                        open_position: position,
                        last_flush_position: 0,
                    };
                    record.sessions.entry((epoch, stream_id)).or_insert(session);
                }
                DiskEntry::RequestStart { epoch, id, request } => {
                    let (kind, first_block, block_count) = match request {
                        Request::Write { first_block, block_count } => (EventKind::Write, first_block, block_count),
                        Request::WriteZeroes { first_block, block_count } => {
                            (EventKind::WriteZeroes, first_block, block_count)
                        }
                        Request::Flush | Request::EmptyFlush => (EventKind::Flush, 0, 0),
                    };
                    let events = record.get_events(epoch, stream_id);
                    requests.insert((stream_id, id), (epoch, events.len(), request, position));
                    events.push(Event { first_block, block_count, ..build_event(kind, Outcome::Pending, id, 0) });
                }
                DiskEntry::RequestEnd { id, start_time, end_time, is_success } => {
                    let (epoch, index, request, start_position) =
                        requests.remove(&(stream_id, id)).expect("a request ends once");
                    let event = &mut record.get_events(epoch, stream_id)[index];
                    event.end_time = end_time;
                    event.set_outcome(if is_success { Outcome::Succeeded } else { Outcome::Failed });
                    // A write keeps its earlier time, which is also its write number.
                    if event.kind() == EventKind::Flush {
                        event.start_time = start_time;
                        findings.longest_flush_nanoseconds =
                            findings.longest_flush_nanoseconds.max(end_time - start_time);
                        let name = if request == Request::Flush { "flush_after_write" } else { "empty_flush" };
                        findings.add_count(name, is_success.into());
                        if is_success && let Some(session) = record.sessions.get_mut(&(epoch, stream_id)) {
                            session.last_flush_position = session.last_flush_position.max(start_position);
                        }
                    }
                }
                DiskEntry::Read { epoch, start_time, end_time, mut first_block, ref runs } => {
                    for &(block_count, content) in runs {
                        let (kind, write_number) = match content {
                            Content::Zeroes => (EventKind::ReadZeroes, 0),
                            Content::Written(write_number) => (EventKind::ReadWritten, write_number),
                            Content::Invalid => (EventKind::ReadInvalid, 0),
                        };
                        let event = build_event(kind, Outcome::Succeeded, start_time, end_time);
                        record.get_events(epoch, stream_id).push(Event {
                            first_block,
                            block_count,
                            write_number,
                            ..event
                        });
                        first_block += block_count;
                    }
                }
                DiskEntry::Reconnect { epoch, start_time, end_time } => {
                    let possible_cut = build_event(EventKind::Flush, Outcome::Failed, start_time, end_time);
                    record.get_events(epoch, stream_id).push(possible_cut);
                }
                DiskEntry::Error { .. }
                | DiskEntry::EndedSuspension { .. }
                | DiskEntry::Kill { .. }
                | DiskEntry::SnapshotCreation { .. }
                | DiskEntry::SnapshotRead { .. } => {}
            }
        }
        record
    }

    fn get_events(&mut self, epoch: u64, stream_id: u64) -> &mut Vec<Event> {
        &mut self.sessions.get_mut(&(epoch, stream_id)).expect("a session is opened first").history.events
    }

    /// Returns whether `call` may have ended the session with `epoch` before `source`.
    fn may_affect_session(&self, call: &CallRecord, epoch: u64, source: Source) -> bool {
        let session = &self.sessions[&(epoch, source.stream_id)];
        let caller = &self.streams[&call.source.stream_id];
        let has_ended_earlier = match call.outcome {
            Some(CallOutcome::Refused) => true,
            Some(CallOutcome::Succeeded { .. }) => {
                call.end_position < session.wake_position.max(session.last_flush_position)
            }
            // A process of release 0.1.0 continues a request after its timeout.
            Some(CallOutcome::Failed { message, .. }) if message.starts_with("Timeout") => {
                call.end_position.max(caller.previous_release_end.unwrap_or(0)) < session.wake_position
            }
            // A failed call can still end the attachment that it found, but no later one.
            Some(CallOutcome::Failed { .. }) => call.end_position < session.wake_position,
            // The caller's machine was lost. A request that it had sent stays valid until its deadline.
            None => caller
                .last_position
                .and_then(|position| self.streams[&source.stream_id].find_time_after(position))
                .map(|time| Duration::from_nanos(session.wake_time.saturating_sub(time)))
                .is_some_and(|age| age > ClientOptions::default().timeout),
        };
        call.source.position < source.position && !has_ended_earlier
    }

    /// Yields the calls of other machines that may have taken the disk from the session with `epoch` before `source`.
    fn find_possible_takeovers(&self, epoch: u64, source: Source) -> impl Iterator<Item = &CallRecord<'a>> {
        self.calls.values().filter(move |call| {
            call.source.stream_id != source.stream_id && self.may_affect_session(call, epoch, source)
        })
    }

    fn may_have_lost_disk(&self, epoch: u64, source: Source) -> bool {
        self.find_possible_takeovers(epoch, source).next().is_some()
    }

    /// Requires a cause for each error, and adds each sleep that must have made its session durable as a flush.
    fn check_errors_and_calls(&mut self, disk: u32, entries: &[(Source, DiskEntry)], findings: &mut Findings) {
        for (source, entry) in entries {
            if let DiskEntry::EndedSuspension { epoch } = entry {
                findings.add_count("ended_suspension", 1);
                if self.find_possible_takeovers(*epoch, *source).all(|call| call.call == Call::Wake) {
                    findings
                        .problems
                        .push(format!("disk {disk}, epoch {epoch}: no forced wake or sleep ended the suspension"));
                }
            }
            let DiskEntry::Error { epoch, message, has_host_stopped } = entry else { continue };
            if *has_host_stopped {
                findings.add_count("error_after_host_stop", 1);
            } else if self.may_have_lost_disk(*epoch, *source) {
                findings.add_count("error_after_takeover", 1);
                // A call that was still valid at the wake need not have had any effect, and so can hide a defect.
                let wake_position = self.sessions[&(*epoch, source.stream_id)].wake_position;
                let is_old = |call: &CallRecord| {
                    call.source.position < wake_position && !matches!(call.outcome, Some(CallOutcome::Succeeded { .. }))
                };
                let has_only_old_calls = self.find_possible_takeovers(*epoch, *source).all(is_old);
                findings.add_count("error_after_old_call", has_only_old_calls.into());
                if has_only_old_calls {
                    tracing::warn!(disk, epoch, error = message, "only a call from before the wake explains an error");
                }
            } else {
                findings.problems.push(format!("disk {disk}, epoch {epoch}: no stop or takeover explains: {message}"));
            }
        }
        let mut durable_sleeps = Vec::new();
        for call in self.calls.values() {
            match call.outcome {
                Some(CallOutcome::Succeeded { is_host_unchanged }) => {
                    let name = ["normal_wake", "forced_wake", "sleep"][call.call as usize];
                    findings.add_count(name, 1);
                    // A sleep also succeeds if the disk was lost.
                    let end = Source { position: call.end_position, ..call.source };
                    if call.call == Call::Sleep && *is_host_unchanged && !self.may_have_lost_disk(call.epoch, end) {
                        durable_sleeps.push((call.epoch, call.source.stream_id, call.id));
                    }
                }
                Some(CallOutcome::Failed { message, is_expected: false }) => {
                    findings.problems.push(format!("disk {disk}: {:?} failed: {message}", call.call));
                }
                Some(CallOutcome::Failed { message, .. }) => {
                    let kind = message.split(':').next().unwrap_or_default().to_lowercase();
                    findings.add_count(&format!("failed_call_{kind}"), 1);
                }
                Some(CallOutcome::Refused) | None => {}
            }
        }
        findings.add_count("checked_sleep", durable_sleeps.len() as u64);
        for (epoch, stream_id, time) in durable_sleeps {
            self.get_events(epoch, stream_id).push(build_event(EventKind::Flush, Outcome::Succeeded, time, time + 1));
        }
    }

    /// Allows a killed host that nobody asked to sleep the disk only the generations of flushes from before the kill.
    fn mark_killed_sessions(&mut self, entries: &[(Source, DiskEntry)], findings: &mut Findings) {
        for &(source, ref entry) in entries {
            let DiskEntry::Kill { epoch, time } = *entry else { continue };
            let is_own_sleep = |call: &CallRecord| {
                let may_be_late = !matches!(call.outcome, Some(CallOutcome::Succeeded { .. }))
                    && self.may_affect_session(call, epoch, source);
                call.call == Call::Sleep
                    && call.source.stream_id == source.stream_id
                    && (call.epoch == epoch || may_be_late)
            };
            if self.calls.values().any(is_own_sleep)
                || self.find_possible_takeovers(epoch, source).any(|call| call.call != Call::Wake)
            {
                continue;
            }
            findings.add_count("checked_kill", 1);
            let events = self.get_events(epoch, source.stream_id);
            events.retain(|event| {
                event.kind() != EventKind::Flush || event.outcome() != Outcome::Failed || event.start_time < time
            });
            events.push(build_event(EventKind::HostKilled, Outcome::Succeeded, time, time));
        }
    }

    /// Allows each session a generation during an upgrade of its host, whose hand-over is a sleep and a resume in one.
    fn mark_upgrades(&mut self) {
        for ((_, stream_id), Session { history, .. }) in &mut self.sessions {
            let last_time = history.events.iter().map(|event| event.start_time).max().unwrap_or(0);
            for &Range { start: start_time, end: end_time } in &self.streams[stream_id].upgrades {
                if start_time < last_time && end_time > history.open_time {
                    history.events.push(build_event(EventKind::Flush, Outcome::Failed, start_time, end_time));
                }
            }
        }
    }

    /// Marks in each session the first time that is known to follow the return of a later wake.
    fn mark_superseded_sessions(&mut self, disk: u32, findings: &mut Findings) {
        let mut later_open_position = NEVER;
        let mut later_epoch = None;
        for (&(epoch, stream_id), session) in self.sessions.iter_mut().rev() {
            if later_epoch.replace(epoch) == Some(epoch) {
                findings.problems.push(format!("disk {disk}: two machines opened epoch {epoch}"));
            }
            // The host returned an attachment that it had already lost. Any successful flush is then a violation.
            findings.add_count("stale_wake", (later_open_position < session.wake_position).into());
            let stream = &self.streams[&stream_id];
            if let Some(time) = stream.find_time_after(later_open_position) {
                let events = &mut session.history.events;
                let is_zombie_flush = |event: &&Event| event.kind() == EventKind::Flush && event.start_time > time;
                let is_in_flight = |event: &Event| {
                    event.kind() == EventKind::Flush && event.start_time < time && event.end_time > time
                };
                findings.add_count("zombie_flush", events.iter().filter(is_zombie_flush).count() as u64);
                findings.add_count("zombie_session", events.iter().any(is_in_flight).into());
                let is_zombie_read = |event: &Event| {
                    matches!(event.kind(), EventKind::ReadWritten | EventKind::ReadZeroes) && event.start_time > time
                };
                // The reads of the previous release need no lease.
                let needs_lease = stream.previous_release_end.is_none_or(|end| end < session.wake_position);
                if needs_lease && events.iter().any(is_zombie_read) {
                    findings
                        .problems
                        .push(format!("disk {disk}: ZombieRead: a read of epoch {epoch} followed a later wake"));
                }
                events.push(build_event(EventKind::Superseded, Outcome::Succeeded, time, time));
            }
            later_open_position = later_open_position.min(session.open_position);
        }
    }
}

fn check_snapshots(disk: u32, entries: &[(Source, DiskEntry)], findings: &mut Findings) {
    let mut expected_digests = BTreeMap::new();
    for (_, entry) in entries {
        match entry {
            DiskEntry::SnapshotCreation { name, digest } => drop(expected_digests.insert(name, digest)),
            DiskEntry::SnapshotRead { name, digest } if expected_digests.get(name) == Some(&digest) => {
                expected_digests.remove(name);
                findings.add_count("verified_snapshot", 1);
            }
            _ => {}
        }
    }
    let describe = |name| format!("disk {disk}: snapshot {name} is missing or has another content");
    findings.problems.extend(expected_digests.keys().map(describe));
}

fn check_disk(disk: u32, entries: &[(Source, DiskEntry)], streams: &StreamRecords, findings: &mut Findings) {
    let mut record = DiskRecord::build(disk, entries, streams, findings);
    record.check_errors_and_calls(disk, entries, findings);
    check_snapshots(disk, entries, findings);
    record.mark_superseded_sessions(disk, findings);
    record.mark_upgrades();
    record.mark_killed_sessions(entries, findings);
    let sessions = record.sessions.into_values().map(|session| session.history).collect();
    let report = check_history(&History { sessions });
    findings.add_count("session", report.session_count);
    findings.add_count("write", report.write_count);
    findings.add_count("verified_block", report.read_block_count);
    findings.add_count("violation", report.violation_count);
    let violations = report.violations.iter().take(2);
    findings
        .problems
        .extend(violations.map(|violation| format!("disk {disk}: {:?}: {}", violation.kind, violation.description)));
}

/// Prints the entries of `disk` and of `operator`, each with its position and stream.
pub fn print_entries(path: &Path, disk: Option<u32>, operator: Option<u32>) -> Result<()> {
    let is_selected = |entry: &&Entry| match entry {
        Entry::Disk(number, _) => Some(*number) == disk,
        Entry::Operator(number, _) => Some(*number) == operator,
        Entry::Count(_)
        | Entry::Sum(..)
        | Entry::Problem(_)
        | Entry::UpgradeStart { .. }
        | Entry::UpgradeEnd { .. } => false,
    };
    let (mut position, mut result) = (0, Ok(()));
    read_batches(path, |batch| {
        for entry in batch.entries.iter().filter(is_selected) {
            if result.is_ok() {
                result = writeln!(std::io::stdout(), "{position} {:016x} {entry:?}", batch.stream_id);
            }
        }
        position += 1;
    })?;
    Ok(result?)
}

/// Fails with the report and the first problems if the record at `path` breaks a promise.
pub fn check_record(path: &Path) -> Result<Report> {
    let mut findings = Findings::default();
    let mut disks: BTreeMap<u32, Vec<(Source, DiskEntry)>> = BTreeMap::new();
    let mut streams = StreamRecords::default();
    let mut position = 0;
    read_batches(path, |batch| {
        let source = Source { position, stream_id: batch.stream_id };
        let stream = streams.entry(batch.stream_id).or_default();
        let last_position = stream.last_position.replace(position);
        stream.acknowledgements.extend(last_position.map(|last| (last, batch.acknowledgement_time)));
        for entry in batch.entries {
            match entry {
                Entry::Disk(disk, entry) => disks.entry(disk).or_default().push((source, entry)),
                Entry::Count(name) => {
                    findings.add_count(&name, 1);
                    match name.as_str() {
                        "previous_release_wake" => _ = stream.previous_release_end.get_or_insert(NEVER),
                        "finished_rollout" => {
                            stream.previous_release_end = stream.previous_release_end.and(Some(position))
                        }
                        _ => {}
                    }
                }
                Entry::UpgradeStart { time } => stream.upgrades.push(time..u64::MAX),
                Entry::UpgradeEnd { time } => {
                    stream.upgrades.last_mut().expect("an upgrade ends after its start").end = time
                }
                Entry::Sum(name, count) => findings.add_count(&name, count),
                Entry::Problem(description) => findings.problems.push(description),
                Entry::Operator(..) => {}
            }
        }
        position += 1;
    })?;
    findings.add_count("stream", streams.len() as u64);
    findings.add_count("disk", disks.len() as u64);
    for (disk, entries) in disks {
        check_disk(disk, &entries, &streams, &mut findings);
    }

    let Findings { counts, mut problems, longest_flush_nanoseconds, .. } = findings;
    let sum_counts = |is_included: fn(&str) -> bool| {
        counts.iter().filter(|(name, _)| is_included(name)).map(|(_, count)| count).sum::<u64>()
    };
    let flush_count = sum_counts(|name| matches!(name, "flush_after_write" | "empty_flush"));
    if flush_count == 0 || counts.get("read_back_disk") < counts.get("disk") {
        problems.push("the record has no acknowledged flush, or lacks the final read of a disk".to_owned());
    }
    let mut report = Report::new("faults");
    report.add_value("acknowledged_flush_count", flush_count as f64);
    report.add_value("fault_count", sum_counts(|name| name.starts_with("fault_")) as f64);
    for (name, &count) in &counts {
        report.add_value(&format!("{name}_count"), count as f64);
    }
    report.add_maximum("longest_flush_s", longest_flush_nanoseconds as f64 / 1e9);
    let problem_count = problems.len();
    problems.truncate(MAX_DESCRIBED_COUNT);
    ensure!(problem_count == 0, "{problem_count} problems:\n{}\n\n{report}", problems.join("\n"));
    Ok(report)
}
