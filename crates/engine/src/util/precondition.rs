//! Compares a disk or snapshot with the version that the current request names. See `journal/preconditions.md`.

use wakedisk_format::{DiskKey, DiskName, Head, SnapshotId, SnapshotName};

use super::request_scope::RequestScope;
pub use super::version::{DiskVersion, Precondition};
use crate::error::{EngineError, Result};

pub(crate) fn get_expected_version() -> Option<DiskVersion> {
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
