//! Lists restore points, and forks them. Neither needs the source.

use futures::{StreamExt, TryStreamExt};
use wakedisk_api::{BackupNamePage, BackupRestoreRequest, DiskBackup, RestorePoint};
use wakedisk_engine::{Creation, DiskName, Engine, EngineError, ForkSpecification, InheritedSnapshot};
use wakedisk_format::BackupKey;

use crate::catalog::Catalog;
use crate::error::{BackupError, Result};
use crate::record::{BackupRecord, Point, UserSnapshot};
use crate::retention::Retention;

const RECORDS_PER_PAGE: usize = 490;

pub(crate) fn describe_missing_backup(name: &DiskName) -> BackupError {
    EngineError::NotFound(format!("disk {name} has no backup in this cluster")).into()
}

fn format_time(unix_seconds: u64) -> String {
    const LAST_SECOND_OF_9999: u64 = 253_402_300_799;
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(unix_seconds.min(LAST_SECOND_OF_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

fn build_fork(record: &BackupRecord, point: &Point, name: &DiskName) -> Result<ForkSpecification, EngineError> {
    let describe_loss =
        || EngineError::Damaged(format!("no replica has the restore point {}", format_time(point.time)));
    let replica = record.find_replica(point).ok_or_else(describe_loss)?;
    let inherit_snapshot = |snapshot: &UserSnapshot| InheritedSnapshot {
        name: snapshot.name.clone(),
        source_name: replica.contents[&snapshot.content_key].snapshot.clone(),
        created_at: snapshot.created_at,
        expires_at: snapshot.expires_at,
    };
    Ok(ForkSpecification {
        name: name.clone(),
        parent_name: replica.name.clone(),
        snapshot_name: Some(replica.contents[&point.content_key].snapshot.clone()),
        labels: point.labels.clone(),
        tenant: None,
        inherited_snapshots: record.iter_snapshots(point).map(inherit_snapshot).collect(),
    })
}

pub struct Restorer<'a> {
    pub catalog: Catalog,
    pub engine: &'a Engine,
    /// `None` on a host that backs nothing up, and so removes nothing.
    pub retention: Option<&'a Retention>,
}

impl Restorer<'_> {
    pub async fn list_names(&self, after: Option<&DiskName>) -> BackupNamePage {
        let records = self.catalog.stream_records(None, after).take(RECORDS_PER_PAGE);
        let mut names: Vec<_> = records.map(|(key, _)| key.name.to_string()).collect().await;
        let next_after = names.get(RECORDS_PER_PAGE - 1).cloned();
        names.dedup();
        BackupNamePage { names, next_after }
    }

    async fn read_records(&self, name: &DiskName) -> Result<Vec<(BackupKey, BackupRecord)>> {
        let read_record = |(key, _): (BackupKey, _)| async move {
            self.catalog.read_record(&key).await.map(|stored| (key, stored.value))
        };
        let records: Vec<_> =
            self.catalog.stream_records(Some(name), None).map(read_record).buffered(16).boxed().try_collect().await?;
        if records.is_empty() { Err(describe_missing_backup(name)) } else { Ok(records) }
    }

    fn describe_point(&self, record: &BackupRecord, point: &Point) -> RestorePoint {
        RestorePoint {
            time: point.time,
            size: point.size,
            labels: point.labels.clone(),
            snapshots: record.iter_snapshots(point).map(|snapshot| snapshot.name.to_string()).collect(),
            expires_at: self.retention.and_then(|retention| record.get_expiry(point, retention)),
            damaged: record.find_replica(point).is_none_or(|replica| replica.is_damaged),
        }
    }

    /// Returns the backups of the disks that have had `name`, oldest first.
    pub async fn describe_backups(&self, name: &DiskName) -> Result<Vec<DiskBackup>> {
        let mut records = self.read_records(name).await?;
        records.sort_by_key(|(_, record)| record.deleted_at.unwrap_or(u64::MAX));
        let describe_record = |(key, record): (BackupKey, BackupRecord)| DiskBackup {
            name: key.name.to_string(),
            id: key.id.to_string(),
            deleted_at: record.deleted_at,
            restore_points: record.points.iter().map(|point| self.describe_point(&record, point)).collect(),
        };
        Ok(records.into_iter().map(describe_record).collect())
    }

    /// Creates the disk `new_name` from a restore point of `name`, or returns it if it was created from that point.
    pub async fn restore_disk(
        &self,
        name: &DiskName,
        new_name: &DiskName,
        request: &BackupRestoreRequest,
    ) -> Result<(Creation, RestorePoint)> {
        let (records, time) = (self.read_records(name).await?, request.at.unwrap_or(u64::MAX));
        let is_deleted = |record: &BackupRecord| record.deleted_at.is_some_and(|deleted_at| deleted_at <= time);
        let candidates = records
            .iter()
            .filter(|(key, _)| request.id.as_ref().is_none_or(|id| *id == key.id.to_string()))
            .filter(|(_, record)| !(request.skip_deleted && is_deleted(record)))
            .filter_map(|(_, record)| Some((record, record.points.iter().rfind(|point| point.time <= time)?)));
        let newest =
            candidates.max_by_key(|(record, point)| (!is_deleted(record), point.time, record.deleted_at.is_none()));
        let (record, point) = newest.ok_or_else(|| {
            // `not_found` would let a restore of all disks skip this one.
            let is_unfinished =
                |(_, record): &(_, BackupRecord)| record.points.is_empty() && record.deleted_at.is_none();
            if request.at.is_none() && records.iter().any(is_unfinished) {
                return EngineError::Conflict(format!("the first backup of disk {name} has not finished"));
            }
            let limit = request.at.map(|at| format!(" up to {}", format_time(at))).unwrap_or_default();
            let id = request.id.as_ref().map(|id| format!(" with id {id:?}")).unwrap_or_default();
            EngineError::NotFound(format!(
                "disk {name}{id} has no restore point{limit}; `backup status {name}` lists them"
            ))
        })?;
        let mut fork = build_fork(record, point, new_name)?;
        // A fork does not inherit a shared tenant. It reports an unreadable replica itself.
        let replica = Box::pin(self.engine.get_disk_info(&fork.parent_name)).await;
        fork.tenant = replica.ok().and_then(|info| info.details.tenant);
        match Box::pin(self.engine.fork_disk(fork)).await {
            Err(EngineError::NotFound(cause)) => {
                let message = format!("the restore point {} of disk {name} is gone: {cause}", format_time(point.time));
                Err(EngineError::Damaged(message).into())
            }
            result => Ok((result?, self.describe_point(record, point))),
        }
    }
}
