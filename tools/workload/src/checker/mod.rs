//! Holds a history against the promises.
//!
//! A session leaves one generation behind: its writes up to a single *cut time*. That time lies within a flush, no
//! earlier than the start of the last acknowledged one, or after the last write if the disk was put to sleep. Each
//! block that a later session reads narrows the set of possible cut times; a violation is a read that empties it.

mod disk;
mod write_index;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{EventKind, History, Outcome, SessionHistory};

/// Later than every event.
const NEVER: u64 = u64::MAX;

/// The most violations that a report describes.
const MAX_DESCRIBED_COUNT: usize = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// Promises 1 and 5: a reopened disk lacks a write that a successful flush covered.
    LostFlush,
    /// Promise 2: a reopened disk shows a state that no single flush or sleep published.
    MixedGeneration,
    /// Promises 2 and 4: a read returned bytes that nobody had written to that block.
    UnwrittenData,
    /// Promise 3: a flush issued after a later open returned succeeded.
    ZombieFlush,
    /// Promise 4: a read returned a block that its own session had already overwritten.
    StaleRead,
}

#[derive(Debug, Clone, serde::Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub disk_id: u64,
    pub description: String,
}

#[derive(Debug, Clone, Default, serde::Serialize)]
pub struct CheckReport {
    pub disk_count: u64,
    pub session_count: u64,
    pub write_count: u64,
    pub acknowledged_flush_count: u64,
    pub read_block_count: u64,
    pub violation_count: u64,
    /// The first violations found.
    pub violations: Vec<Violation>,
}

impl CheckReport {
    /// Converts a report with violations into an error that lists them.
    pub fn into_result(self) -> anyhow::Result<Self> {
        anyhow::ensure!(self.violation_count == 0, "{self}");
        Ok(self)
    }

    fn add_violation(&mut self, kind: ViolationKind, disk_id: u64, description: fmt::Arguments) {
        self.violation_count += 1;
        if self.violations.len() < MAX_DESCRIBED_COUNT {
            self.violations.push(Violation { kind, disk_id, description: description.to_string() });
        }
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{} violations in {} disks, {} sessions, {} writes, {} acknowledged flushes and {} blocks read",
            self.violation_count,
            self.disk_count,
            self.session_count,
            self.write_count,
            self.acknowledged_flush_count,
            self.read_block_count
        )?;
        for Violation { kind, disk_id, description } in &self.violations {
            write!(formatter, "\n  {kind:?} on disk {disk_id}: {description}")?;
        }
        Ok(())
    }
}

/// Checks every read and flush in `history`, which must hold every write ever sent to its disks.
pub fn check_history(history: &History) -> CheckReport {
    let mut report = CheckReport::default();
    let mut disks: BTreeMap<u64, Vec<&SessionHistory>> = BTreeMap::new();
    for session in &history.sessions {
        disks.entry(session.disk_id).or_default().push(session);
        report.session_count += 1;
        for event in &session.events {
            match event.kind() {
                EventKind::Write | EventKind::WriteZeroes => report.write_count += 1,
                EventKind::Flush => report.acknowledged_flush_count += u64::from(event.outcome() == Outcome::Succeeded),
                EventKind::ReadWritten | EventKind::ReadZeroes | EventKind::ReadInvalid => {
                    report.read_block_count += event.block_count;
                }
                EventKind::Superseded | EventKind::HostKilled => {}
            }
        }
    }
    for (disk_id, sessions) in disks {
        report.disk_count += 1;
        disk::check_disk(disk_id, sessions, &mut report);
    }
    report
}
