//! The envelope and the keys of a backup target's catalog. The `backup` crate defines the JSON inside.

use bytes::Bytes;

use crate::section::{append_section, decode_section};
use crate::{Codec, DiskId, DiskName, FINALIZED_VERSION, FormatError};

pub const BACKUP_SCHEDULE_KEY: &str = "backups/schedule";
pub const BACKUP_SETTINGS_KEY: &str = "backups/settings";
pub const BACKUP_CLOCK_KEY: &str = "backups/clock";
const RECORDS_PREFIX: &str = "backups/disks/";
const MARKER_SUFFIX: &str = ".exists";

/// Identifies the backup of one disk of the source.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupKey {
    pub name: DiskName,
    pub id: DiskId,
}

impl BackupKey {
    /// Returns the prefix of the records of `name`, or of all records.
    pub fn format_prefix(name: Option<&DiskName>) -> String {
        name.map_or(RECORDS_PREFIX.to_owned(), |name| format!("{RECORDS_PREFIX}{name}/"))
    }

    pub fn format_record_key(&self) -> String {
        format!("{RECORDS_PREFIX}{}/{}", self.name, self.id)
    }

    /// The marker is never overwritten, so no listing omits it. It sorts directly after the record.
    pub fn format_marker_key(&self) -> String {
        self.format_record_key() + MARKER_SUFFIX
    }

    /// Parses the key of a record or of its marker.
    pub fn parse(key: &str) -> Option<Self> {
        let record_key = key.strip_suffix(MARKER_SUFFIX).unwrap_or(key);
        let (name, id) = record_key.strip_prefix(RECORDS_PREFIX)?.split_once('/')?;
        Some(Self { name: name.parse().ok()?, id: id.parse().ok()? })
            .filter(|parsed| parsed.format_record_key() == record_key)
    }
}

pub fn encode_backup_object(key: &str, json: &[u8]) -> Bytes {
    let mut output = Vec::new();
    append_section(&mut output, key.as_bytes(), FINALIZED_VERSION, Codec::Zstd, json);
    output.into()
}

pub fn decode_backup_object(key: &str, bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    Ok(decode_section(key.as_bytes(), FINALIZED_VERSION, bytes)?.payload)
}
