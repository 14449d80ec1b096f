//! Content versions, which let a wake require that a disk has not changed since a sleep.

use std::fmt;
use std::str::FromStr;

use wakedisk_format::{ContentId, DiskName, Head};

use crate::error::{EngineError, Result};

/// Identifies the bytes of a disk. An unwritten fork or restore has the version of its snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ContentVersion(pub(crate) ContentId);

impl From<&Head> for ContentVersion {
    fn from(head: &Head) -> Self {
        Self(head.get_content_id())
    }
}

impl fmt::Display for ContentVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ContentId { disk_id, generation, size, content_nonce } = self.0;
        write!(formatter, "{disk_id}-{generation}-{size}-{content_nonce:016x}")
    }
}

impl FromStr for ContentVersion {
    type Err = EngineError;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields = || {
            let (disk_id, rest) = text.trim().split_once('-')?;
            let (generation, rest) = rest.split_once('-')?;
            let (size, content_nonce) = rest.split_once('-')?;
            Some(ContentId {
                disk_id: disk_id.parse().ok()?,
                generation: generation.parse().ok()?,
                size: size.parse().ok()?,
                content_nonce: u64::from_str_radix(content_nonce, 16).ok()?,
            })
        };
        parse_fields().map(Self).ok_or_else(|| {
            EngineError::InvalidArgument(format!(
                "invalid content version {text:?}: expected the `content_version` of a sleep or a snapshot"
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
    let ContentId { disk_id, generation, content_nonce, .. } = expected.0;
    let cause = match current.map(|current| current.0) {
        Some(current) if current.disk_id != disk_id => {
            "that version belongs to another disk or a deleted one, or this fork of it was changed since"
        }
        Some(current) if current.generation == generation && current.content_nonce != content_nonce => {
            "that version belongs to another copy of the bucket"
        }
        Some(current) if current.generation == generation => "it was resized since",
        _ => "it was written or restored since",
    };
    Err(EngineError::ContentChanged(format!("disk {name} does not have content version {expected}: {cause}")))
}
