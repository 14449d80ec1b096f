//! Versions of disks and snapshots, and the precondition with which a request names the one that it may affect.
//! See `journal/preconditions.md`.

use std::fmt;
use std::str::FromStr;

use wakedisk_format::{DiskId, DiskKey, DiskName, Head, SnapshotId, SnapshotName};

use super::request_scope::RequestScope;
use crate::error::{EngineError, Result};

/// Never recurs once the disk has been woken, written, restored or undeleted, or its name has been reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskVersion {
    pub(crate) id: DiskId,
    /// Tells an undeleted disk from the retained one, whose other fields it has.
    pub(crate) incarnation: u32,
    pub(crate) wake_nonce: u64,
    pub(crate) generation: u64,
}

impl DiskVersion {
    pub(crate) fn new(key: &DiskKey, head: &Head) -> Self {
        Self { id: head.id, incarnation: key.incarnation, wake_nonce: head.wake_nonce, generation: head.generation }
    }
}

impl fmt::Display for DiskVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, incarnation, wake_nonce, generation } = self;
        write!(formatter, "{id}.{incarnation}.{wake_nonce:016x}.{generation}")
    }
}

impl FromStr for DiskVersion {
    type Err = EngineError;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields = || {
            let [id, incarnation, wake_nonce, generation] = Vec::from_iter(text.split('.')).try_into().ok()?;
            Some(Self {
                id: id.parse().ok()?,
                incarnation: incarnation.parse().ok()?,
                wake_nonce: u64::from_str_radix(wake_nonce, 16).ok()?,
                generation: generation.parse().ok()?,
            })
        };
        parse_fields().ok_or_else(|| {
            EngineError::InvalidArgument(format!("invalid version {text:?}: expected the `version` of a disk"))
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Precondition {
    Disk(DiskVersion),
    Snapshot(SnapshotId),
}

impl Precondition {
    pub fn parse_disk_version(text: &str) -> Result<Self> {
        text.parse().map(Self::Disk)
    }

    pub fn parse_snapshot_version(text: &str) -> Result<Self> {
        text.parse().map(Self::Snapshot).map_err(|_| {
            EngineError::InvalidArgument(format!("invalid version {text:?}: expected the `version` of a snapshot"))
        })
    }
}

fn get_expected_version() -> Option<DiskVersion> {
    match RequestScope::get_current().precondition? {
        Precondition::Disk(version) => Some(version),
        Precondition::Snapshot(_) => None,
    }
}

fn refuse_version(name: &DiskName, current: DiskVersion, expected: DiskVersion) -> EngineError {
    EngineError::PreconditionFailed(format!(
        "disk {name} has version {current}, not {expected}: it has changed, or is another disk"
    ))
}

/// Precedes the swap that discards the content of `head`. Fails if the current request names another version.
pub(crate) fn check_disk_version(key: &DiskKey, head: &Head) -> Result<()> {
    let current = DiskVersion::new(key, head);
    let expected = get_expected_version().filter(|expected| *expected != current);
    expected.map_or(Ok(()), |expected| Err(refuse_version(&key.name, current, expected)))
}

/// Precedes every step that disturbs a holder. Like [`check_disk_version`], but ignores the generation, which the holder
/// and a takeover keep raising.
pub(crate) fn check_attachment_version(name: &DiskName, current: DiskVersion) -> Result<()> {
    let expected = get_expected_version()
        .filter(|expected| DiskVersion { generation: current.generation, ..*expected } != current);
    expected.map_or(Ok(()), |expected| Err(refuse_version(name, current, expected)))
}

pub(crate) fn check_snapshot_version(
    scope: &RequestScope,
    disk: &DiskName,
    name: &SnapshotName,
    id: SnapshotId,
) -> Result<()> {
    match scope.precondition {
        Some(Precondition::Snapshot(expected)) if expected != id => Err(EngineError::PreconditionFailed(format!(
            "snapshot {disk}@{name} has version {id}, not {expected}: it is another snapshot"
        ))),
        _ => Ok(()),
    }
}
