//! The id of an export, which consists of the keys of a head and a pin.

use std::fmt;
use std::str::FromStr;

use wakedisk_format::{DiskKey, DiskName, PinId, SnapshotId, keys};

use crate::error::{EngineError, Result};

/// Identifies an export. Its text form is safe in a URL.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExportId {
    pub(crate) key: DiskKey,
    pub(crate) pin: PinId,
}

impl ExportId {
    /// Returns the name that the disk had when the export began.
    pub fn get_disk_name(&self) -> &DiskName {
        &self.key.name
    }

    pub fn get_snapshot_id(&self) -> SnapshotId {
        self.pin.snapshot_id
    }
}

impl fmt::Display for ExportId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = format!("{}~~{}", keys::format_head_key(&self.key), keys::format_pin_key(self.pin));
        formatter.write_str(&text.replace('/', "~"))
    }
}

impl FromStr for ExportId {
    type Err = EngineError;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(head_key, pin_key)| {
            Some(Self { key: keys::parse_head_key(head_key)?, pin: keys::parse_pin_key(pin_key)? })
        };
        let object_keys = text.replace('~', "/");
        let id = object_keys.split_once("//").and_then(parse);
        id.ok_or_else(|| EngineError::InvalidArgument(format!("invalid export id {text:?}")))
    }
}
