//! Selects the disk that had a name at a time, and only then its restore point.

use wakedisk_api::BackupRestoreRequest;
use wakedisk_engine::{DiskName, EngineError};
use wakedisk_format::BackupKey;

use super::format_time;
use crate::record::{BackupRecord, Point};

fn is_missing_at(record: &BackupRecord, time: u64) -> bool {
    record.missing_since.is_some_and(|missing_since| missing_since <= time)
}

/// Orders the disks that have had a name, so that the greatest is the one that had it at `at`, or had it last.
/// Returns `None` for a disk that no pass had seen by then.
fn rank_record(record: &BackupRecord, at: Option<u64>) -> Option<impl Ord + use<>> {
    let time = at.unwrap_or(u64::MAX);
    let first_seen_at = record.get_first_seen_time().filter(|first_seen_at| *first_seen_at <= time);
    let seen_at =
        record.find_point(at).map(|point| point.time).max(first_seen_at)?.max(record.find_return(time).unwrap_or(0));
    let deleted_at = record.find_deletion(time);
    Some((deleted_at.is_none(), deleted_at, !is_missing_at(record, time), seen_at, record.deleted_at.is_none()))
}

pub(super) fn select_point<'a>(
    name: &DiskName,
    records: &'a [(BackupKey, BackupRecord)],
    request: &BackupRestoreRequest,
) -> Result<(&'a BackupRecord, &'a Point), EngineError> {
    let time = request.at.unwrap_or(u64::MAX);
    let candidates = records
        .iter()
        .filter(|(key, _)| request.id.as_ref().is_none_or(|id| *id == key.id.to_string()))
        .filter(|(_, record)| !(request.skip_deleted && record.find_deletion(time).is_some()));
    let ranked = candidates.clone().filter_map(|(key, record)| Some((rank_record(record, request.at)?, key, record)));
    let selected = ranked.max_by(|first, second| first.0.cmp(&second.0)).map(|(_, key, record)| (key, record));
    if let Some((key, record)) = selected {
        let is_lost = |(other_key, other): &&(BackupKey, BackupRecord)| {
            other_key != key && other.lacks_tombstone && is_missing_at(other, time) && !other.points.is_empty()
        };
        if let Some((lost_key, _)) = candidates.clone().find(is_lost) {
            return Err(EngineError::Conflict(format!(
                "the source has lost disk {name} with id {}, and has used the name for id {}: select one with --id or --at",
                lost_key.id, key.id
            )));
        } else if let Some(point) = record.find_point(request.at) {
            return Ok((record, point));
        }
    }
    // `not_found` would let a restore of all disks skip this one.
    let is_unfinished = |(_, record): &(_, BackupRecord)| {
        record.points.is_empty() && record.deleted_at.or(record.missing_since).is_none()
    };
    let hint = if records.len() > 1 { "; --id selects another disk that has had the name" } else { "" };
    if request.at.is_none() && candidates.clone().any(is_unfinished) {
        return Err(EngineError::Conflict(format!("the first backup of disk {name} has not finished{hint}")));
    }
    let limit = request.at.map(|at| format!(" up to {}", format_time(at))).unwrap_or_default();
    let id = request.id.clone().or(selected.map(|(key, _)| key.id.to_string()));
    let id = id.map(|id| format!(" with id {id:?}")).unwrap_or_default();
    Err(EngineError::NotFound(format!(
        "disk {name}{id} has no restore point{limit}; `backup status {name}` lists them{hint}"
    )))
}
