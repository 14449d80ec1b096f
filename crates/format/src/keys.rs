//! Object keys. Numbers have a fixed width, so that listings are in numeric order.

use crate::{DiskId, DiskKey, DiskName, LogId, PackId, PackPosition, PinId, SnapshotId};

pub const HEADS_PREFIX: &str = "heads/";
/// Holds one marker for each log that has not been recovered and cleaned up.
pub const LOG_MARKERS_PREFIX: &str = "hosts/";

pub fn format_incarnations_prefix(name: &DiskName) -> String {
    format!("{HEADS_PREFIX}{name}/")
}

pub fn format_head_key(key: &DiskKey) -> String {
    format!("{}{:08x}", format_incarnations_prefix(&key.name), key.incarnation)
}

pub fn parse_head_key(key: &str) -> Option<DiskKey> {
    let (name, incarnation) = key.strip_prefix(HEADS_PREFIX)?.split_once('/')?;
    Some(DiskKey { name: name.parse().ok()?, incarnation: u32::from_str_radix(incarnation, 16).ok()? })
}

pub fn format_packs_prefix(disk_id: DiskId) -> String {
    format!("packs/{disk_id}/")
}

pub fn format_pack_key(pack: PackId) -> String {
    format!("{}{:016x}-{:016x}", format_packs_prefix(pack.disk_id), pack.position.epoch, pack.position.sequence)
}

pub fn parse_pack_key(key: &str) -> Option<PackId> {
    let (disk_id, position) = key.strip_prefix("packs/")?.split_once('/')?;
    let (epoch, sequence) = position.split_once('-')?;
    let position =
        PackPosition { epoch: u64::from_str_radix(epoch, 16).ok()?, sequence: u64::from_str_radix(sequence, 16).ok()? };
    Some(PackId { disk_id: disk_id.parse().ok()?, position })
}

pub fn format_disk_pins_prefix(disk_id: DiskId) -> String {
    format!("pins/{disk_id}/")
}

pub fn format_snapshot_pins_prefix(disk_id: DiskId, snapshot_id: SnapshotId) -> String {
    format!("{}{snapshot_id}/", format_disk_pins_prefix(disk_id))
}

pub fn format_pin_key(pin: PinId) -> String {
    format!("{}{}", format_snapshot_pins_prefix(pin.disk_id, pin.snapshot_id), pin.owner_id)
}

pub fn parse_pin_key(key: &str) -> Option<PinId> {
    let (disk_id, rest) = key.strip_prefix("pins/")?.split_once('/')?;
    let (snapshot_id, owner_id) = rest.split_once('/')?;
    Some(PinId {
        disk_id: disk_id.parse().ok()?,
        snapshot_id: snapshot_id.parse().ok()?,
        owner_id: owner_id.parse().ok()?,
    })
}

pub fn format_log_marker_key(log_id: LogId) -> String {
    format!("{LOG_MARKERS_PREFIX}{log_id}")
}

pub fn parse_log_marker_key(key: &str) -> Option<LogId> {
    key.strip_prefix(LOG_MARKERS_PREFIX)?.parse().ok()
}

pub fn format_log_prefix(log_id: LogId) -> String {
    format!("logs/{log_id}/")
}

pub fn format_descriptor_key(log_id: LogId) -> String {
    format!("{}descriptor", format_log_prefix(log_id))
}

pub fn format_lane_prefix(log_id: LogId, lane: usize) -> String {
    format!("{}{lane:02x}/", format_log_prefix(log_id))
}

pub fn format_slot_key(log_id: LogId, lane: usize, slot: u64) -> String {
    format!("{}{slot:016x}", format_lane_prefix(log_id, lane))
}

/// Returns the slot number.
pub fn parse_slot_key(key: &str) -> Option<u64> {
    u64::from_str_radix(key.rsplit_once('/')?.1, 16).ok()
}
