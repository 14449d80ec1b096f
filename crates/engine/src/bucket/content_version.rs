//! Content versions, which let a wake require that a disk has not changed since a sleep.

use std::fmt;
use std::str::FromStr;

use wakedisk_format::{DiskId, DiskName, Head};

use crate::error::{EngineError, Result};

/// Identifies the bytes of a disk. A head's `generation` never decreases, and every published write and every restore
/// raises it, so two heads of one bucket with equal `disk_id`, `generation` and `size` have equal content.
/// `content_nonce` extends that to copies of the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ContentVersion {
    pub(crate) disk_id: DiskId,
    pub(crate) generation: u64,
    pub(crate) size: u64,
    pub(crate) content_nonce: u64,
}

impl From<&Head> for ContentVersion {
    fn from(head: &Head) -> Self {
        Self { disk_id: head.id, generation: head.generation, size: head.size, content_nonce: head.content_nonce }
    }
}

impl fmt::Display for ContentVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}-{:016x}", self.disk_id, self.generation, self.size, self.content_nonce)
    }
}

impl FromStr for ContentVersion {
    type Err = EngineError;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields = || {
            let (disk_id, rest) = text.trim().split_once('-')?;
            let (generation, rest) = rest.split_once('-')?;
            let (size, content_nonce) = rest.split_once('-')?;
            Some(Self {
                disk_id: disk_id.parse().ok()?,
                generation: generation.parse().ok()?,
                size: size.parse().ok()?,
                content_nonce: u64::from_str_radix(content_nonce, 16).ok()?,
            })
        };
        parse_fields().ok_or_else(|| {
            EngineError::InvalidArgument(format!(
                "invalid content version {text:?}: expected the `content_version` that a sleep returned"
            ))
        })
    }
}

/// Fails if `expected` is given and differs from `current`, which is `None` for a disk with unflushed writes.
pub(crate) fn check_content_version(
    name: &DiskName,
    expected: Option<ContentVersion>,
    current: Option<ContentVersion>,
) -> Result<()> {
    let Some(expected) = expected.filter(|expected| Some(*expected) != current) else { return Ok(()) };
    let cause = match current {
        Some(current) if current.disk_id != expected.disk_id => {
            "that version belongs to another disk, or a deleted one"
        }
        Some(current)
            if current.generation == expected.generation && current.content_nonce != expected.content_nonce =>
        {
            "that version belongs to another copy of the bucket"
        }
        Some(current) if current.generation == expected.generation => "it was resized since",
        _ => "it was written or restored since",
    };
    Err(EngineError::ContentChanged(format!("disk {name} does not have content version {expected}: {cause}")))
}
