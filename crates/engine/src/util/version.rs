//! Versions of disks and snapshots, with which a request names the one that it may affect.

use std::fmt;
use std::str::FromStr;

use wakedisk_format::{DiskId, DiskKey, Head, SnapshotId};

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
