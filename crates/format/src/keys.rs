//! Object keys. Numbers have a fixed width, so that listings are in numeric order.
//!
//! A listing can contain foreign keys, such as those of a cluster whose prefix is nested in ours. Each parser therefore
//! accepts only the exact output of its formatter.

mod index;
mod references;

pub use self::index::{
    HOLDER_BATCHES_PREFIX, HOLDER_ENTRIES_PREFIX, HolderBatchKey, HolderEntry, IndexKind, LABEL_ENTRIES_PREFIX,
    LabelEntry, TENANT_ENTRIES_PREFIX, TenantIndex,
};
pub use self::references::*;
use crate::{DiskId, DiskKey, DiskName, LogId, PackId, PackPosition, PinId, SnapshotId, SnapshotObjectId};

pub const BUCKET_FORMAT_KEY: &str = "cluster/format";
pub const CLUSTER_ID_KEY: &str = "cluster/id";
pub const HEADS_PREFIX: &str = "heads/";
pub const LOGS_PREFIX: &str = "logs/";
/// Holds one marker for each log that has not been recovered and cleaned up.
pub const LOG_MARKERS_PREFIX: &str = "hosts/";
/// Holds one marker for each log that another host has sealed, in the order of time.
pub const TAKEOVER_MARKERS_PREFIX: &str = "takeovers/";
/// Holds markers of the recovered logs whose records are still in the log stores.
pub const RETENTION_MARKERS_PREFIX: &str = "cluster/retained-logs/";
/// Follows the name in the result of [`format_final_marker_key`].
pub const FINAL_MARKER_INFIX: &str = "/-final-";
const INCARNATION_MARKER_INFIX: &str = "/-exists-";

pub fn format_incarnations_prefix(name: &DiskName) -> String {
    format!("{HEADS_PREFIX}{name}/")
}

pub fn format_head_key(key: &DiskKey) -> String {
    format!("{}{:08x}", format_incarnations_prefix(&key.name), key.incarnation)
}

pub fn parse_head_key(key: &str) -> Option<DiskKey> {
    let (name, incarnation) = key.strip_prefix(HEADS_PREFIX)?.split_once('/')?;
    let disk_key = DiskKey { name: name.parse().ok()?, incarnation: u32::from_str_radix(incarnation, 16).ok()? };
    (format_head_key(&disk_key) == key).then_some(disk_key)
}

/// A marker of formats 2 to 4, which says that the head at `key` with `etag` is a final tombstone. It sorts before all
/// heads of its name.
pub fn format_final_marker_key(key: &DiskKey, etag: &str) -> String {
    let etag_hash = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, etag.trim_matches('"').as_bytes());
    format!("{HEADS_PREFIX}{}{FINAL_MARKER_INFIX}{:08x}-{etag_hash:016x}", key.name, key.incarnation)
}

/// The marker says that a head has been created at `key`. Unlike the head, it is never overwritten, so no listing omits
/// it. It sorts before all heads of its name.
pub fn format_incarnation_marker_key(key: &DiskKey) -> String {
    format!("{HEADS_PREFIX}{}{INCARNATION_MARKER_INFIX}{:08x}", key.name, key.incarnation)
}

/// The marker says that `key` has had a head, and outlasts the head's index entries. That of a first incarnation is
/// outside [`HEADS_PREFIX`], whose listings it would double.
pub fn format_used_marker_key(key: &DiskKey) -> String {
    if key.incarnation == 0 { format!("used/{}", key.name) } else { format_incarnation_marker_key(key) }
}

pub fn parse_incarnation_marker_key(key: &str) -> Option<DiskKey> {
    let (directory, incarnation) = key.split_once(INCARNATION_MARKER_INFIX)?;
    parse_head_key(&format!("{directory}/{incarnation}"))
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
    let pack = PackId { disk_id: disk_id.parse().ok()?, position };
    (format_pack_key(pack) == key).then_some(pack)
}

pub fn format_snapshot_objects_prefix(disk_id: DiskId) -> String {
    format!("snapshots/{disk_id}/")
}

pub fn format_snapshot_object_key(disk_id: DiskId, id: SnapshotObjectId) -> String {
    format!("{}{:016x}-{:016x}", format_snapshot_objects_prefix(disk_id), id.swap_count, id.nonce)
}

pub fn parse_snapshot_object_key(key: &str) -> Option<SnapshotObjectId> {
    let (disk_id, rest) = key.strip_prefix("snapshots/")?.split_once('/')?;
    let (swap_count, nonce) = rest.split_once('-')?;
    let (swap_count, nonce) = (u64::from_str_radix(swap_count, 16).ok()?, u64::from_str_radix(nonce, 16).ok()?);
    let id = SnapshotObjectId { swap_count, nonce };
    (format_snapshot_object_key(disk_id.parse().ok()?, id) == key).then_some(id)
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
    let pin = PinId {
        disk_id: disk_id.parse().ok()?,
        snapshot_id: snapshot_id.parse().ok()?,
        owner_id: owner_id.parse().ok()?,
    };
    (format_pin_key(pin) == key).then_some(pin)
}

pub fn format_log_marker_key(log_id: LogId) -> String {
    format!("{LOG_MARKERS_PREFIX}{log_id}")
}

pub fn parse_log_marker_key(key: &str) -> Option<LogId> {
    key.strip_prefix(LOG_MARKERS_PREFIX)?.parse().ok().filter(|log_id| format_log_marker_key(*log_id) == key)
}

/// The marker shows that the log's records have been retained for `elapsed_seconds`.
pub fn format_retention_marker_key(log_id: LogId, elapsed_seconds: u64) -> String {
    format!("{RETENTION_MARKERS_PREFIX}{log_id}-{elapsed_seconds:016x}")
}

pub fn parse_retention_marker_key(key: &str) -> Option<(LogId, u64)> {
    let (log_id, elapsed_seconds) = key.strip_prefix(RETENTION_MARKERS_PREFIX)?.rsplit_once('-')?;
    let (log_id, elapsed_seconds) = (log_id.parse().ok()?, u64::from_str_radix(elapsed_seconds, 16).ok()?);
    (format_retention_marker_key(log_id, elapsed_seconds) == key).then_some((log_id, elapsed_seconds))
}

pub fn format_takeover_marker_key(unix_seconds: u64, log_id: LogId) -> String {
    format!("{TAKEOVER_MARKERS_PREFIX}{unix_seconds:016x}-{log_id}")
}

pub fn parse_takeover_marker_key(key: &str) -> Option<(u64, LogId)> {
    let (unix_seconds, log_id) = key.strip_prefix(TAKEOVER_MARKERS_PREFIX)?.split_once('-')?;
    let (unix_seconds, log_id) = (u64::from_str_radix(unix_seconds, 16).ok()?, log_id.parse().ok()?);
    (format_takeover_marker_key(unix_seconds, log_id) == key).then_some((unix_seconds, log_id))
}

/// The fixed start of the last segment keeps a `host_name` such as `..` from being read as a path.
pub fn format_cordon_marker_key(host_name: &str) -> String {
    format!("cordons/host-{host_name}")
}

pub fn format_cordon_key(host_name: &str) -> String {
    format!("cordons/state-{host_name}")
}

pub fn format_log_prefix(log_id: LogId) -> String {
    format!("logs/{log_id}/")
}

pub fn format_descriptor_key(log_id: LogId) -> String {
    format!("{}descriptor", format_log_prefix(log_id))
}

/// In a log store. The marker shows that the bucket has not been emptied since the lane group was opened.
pub fn format_group_marker_key(log_id: LogId, group_number: u32) -> String {
    format!("{}group-{group_number:08x}", format_log_prefix(log_id))
}

pub fn format_checkpoint_tables_prefix(log_id: LogId) -> String {
    format!("{}checkpoints/", format_log_prefix(log_id))
}

pub fn format_checkpoint_table_key(log_id: LogId, number: u64) -> String {
    format!("{}{number:016x}", format_checkpoint_tables_prefix(log_id))
}

pub fn format_lane_prefix(log_id: LogId, lane: usize) -> String {
    format!("{}{lane:02x}/", format_log_prefix(log_id))
}

pub fn format_slot_key(log_id: LogId, lane: usize, slot: u64) -> String {
    format!("{}{slot:016x}", format_lane_prefix(log_id, lane))
}

/// Returns the slot number.
pub fn parse_slot_key(key: &str) -> Option<u64> {
    Some(parse_lane_and_slot(key)?.1)
}

pub fn parse_lane_and_slot(key: &str) -> Option<(usize, u64)> {
    let (log_id, rest) = key.strip_prefix("logs/")?.split_once('/')?;
    let (lane, slot) = rest.split_once('/')?;
    let (lane, slot) = (usize::from_str_radix(lane, 16).ok()?, u64::from_str_radix(slot, 16).ok()?);
    (format_slot_key(log_id.parse().ok()?, lane, slot) == key).then_some((lane, slot))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_exact_parser<T>(key: &str, parse_key: fn(&str) -> Option<T>) {
        assert!(parse_key(key).is_some(), "key={key}");
        let (prefix, last) = key.rsplit_once('/').unwrap();
        let shortened = &last[1..];
        let suffixes = [&format!("0{last}"), &format!("+{shortened}"), shortened, &last.to_uppercase(), key, ""];
        for suffix in suffixes {
            assert!(parse_key(&format!("{prefix}/{suffix}")).is_none(), "key={prefix}/{suffix}");
        }
    }

    #[test]
    fn parses_only_exact_keys() {
        let id = DiskId::from(0xa);
        assert_exact_parser("heads/disk/0000000a", parse_head_key);
        assert_exact_parser("heads/disk/-exists-0000000a", parse_incarnation_marker_key);
        assert_exact_parser(&format!("hosts/{id}"), parse_log_marker_key);
        assert_exact_parser(&format!("packs/{id}/000000000000000a-000000000000000a"), parse_pack_key);
        assert_exact_parser(&format!("pins/{id}/{id}/{id}"), parse_pin_key);
        assert_exact_parser(&format!("references/{id}/{id}/{id}"), parse_pin_copy_key);
        assert_exact_parser(&format!("references/{id}/from-0000000a-a"), parse_head_reference_key);
        assert_exact_parser(&format!("logs/{id}/0a/000000000000000a"), parse_slot_key);
    }
}
