//! The keys under `references/`, which name whatever else may need the objects of a disk.

use super::{format_pin_key, parse_pin_key};
use crate::{DiskId, DiskKey, PinId};

pub const REFERENCES_PREFIX: &str = "references/";
pub const PINS_PREFIX: &str = "pins/";
pub const IMPORT_MARKER_NAME: &str = "imported";

pub fn format_references_prefix(disk_id: DiskId) -> String {
    format!("{REFERENCES_PREFIX}{disk_id}/")
}

/// `pin_key` may also be a prefix of the keys of pins.
pub fn convert_to_pin_copy_key(pin_key: &str) -> String {
    pin_key.replacen(PINS_PREFIX, REFERENCES_PREFIX, 1)
}

pub fn format_pin_copy_key(pin: PinId) -> String {
    convert_to_pin_copy_key(&format_pin_key(pin))
}

pub fn parse_pin_copy_key(key: &str) -> Option<PinId> {
    parse_pin_key(&format!("{PINS_PREFIX}{}", key.strip_prefix(REFERENCES_PREFIX)?))
}

/// The objects show that an undelete has moved, or tried to move, the head of `disk_id` from `source` to `destination`.
pub fn format_head_reference_keys(disk_id: DiskId, source: &DiskKey, destination: &DiskKey) -> [String; 2] {
    let prefix = format_references_prefix(disk_id);
    [("from", source), ("to", destination)]
        .map(|(role, key)| format!("{prefix}{role}-{:08x}-{}", key.incarnation, key.name))
}

/// The marker shows that the import of `disk_id` has been committed.
pub fn format_import_marker_key(disk_id: DiskId) -> String {
    format_references_prefix(disk_id) + IMPORT_MARKER_NAME
}

pub fn parse_head_reference_key(key: &str) -> Option<DiskKey> {
    let (disk_id, rest) = key.strip_prefix(REFERENCES_PREFIX)?.split_once('/')?;
    let (incarnation, name) = rest.split_once('-')?.1.split_once('-')?;
    let disk_key = DiskKey { name: name.parse().ok()?, incarnation: u32::from_str_radix(incarnation, 16).ok()? };
    let exact_keys = format_head_reference_keys(disk_id.parse().ok()?, &disk_key, &disk_key);
    exact_keys.iter().any(|exact_key| exact_key == key).then_some(disk_key)
}
