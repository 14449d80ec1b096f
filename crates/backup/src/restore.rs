//! Lists restore points, and forks them. Neither needs the source.

mod selection;

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use wakedisk_api::{BackupNamePage, BackupRestoreRequest, DiskBackup, RestorePoint};
use wakedisk_engine::{Creation, DiskName, Engine, EngineError, ForkSpecification, InheritedSnapshot, SnapshotName};
use wakedisk_format::BackupKey;

use self::selection::select_point;
use crate::catalog::Catalog;
use crate::error::{BackupError, Result};
use crate::record::{BackupRecord, Point, Replica, UserSnapshot};
use crate::replicas::{get_record_key, stream_replicas};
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

fn describe_point(record: &BackupRecord, point: &Point, retention: Option<&Retention>) -> RestorePoint {
    RestorePoint {
        time: point.time,
        started_at: point.get_start_time(),
        size: point.size,
        labels: point.labels.clone(),
        snapshots: record.iter_snapshots(point).map(|snapshot| snapshot.name.to_string()).collect(),
        expires_at: retention.and_then(|retention| record.get_expiry_time(point, retention)),
        damaged: record.find_replica(point).is_none_or(|replica| replica.is_damaged),
        may_lack_writes: point.may_lack_writes,
    }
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
            self.catalog.load_record(self.engine, &key).await.map(|(stored, _)| (key, stored.value))
        };
        let records: Vec<_> =
            self.catalog.stream_records(Some(name), None).map(read_record).buffered(16).boxed().try_collect().await?;
        if !records.is_empty() {
            return Ok(records);
        }
        // The records may be lost with their markers.
        let replicas: Vec<_> = stream_replicas(self.engine, Some(name)).try_collect().await?;
        let mut records = Vec::new();
        for key in BTreeSet::from_iter(replicas.iter().filter_map(get_record_key).map(|(key, _)| key)) {
            let record = Box::pin(self.catalog.rebuild_record(self.engine, &key)).await?;
            records.push((key, record));
        }
        if records.is_empty() { Err(describe_missing_backup(name)) } else { Ok(records) }
    }

    /// Returns the retention that applies on this host.
    async fn read_retention(&self) -> Option<Retention> {
        let own = self.retention?;
        Some(self.catalog.read_settings().await.ok()?.get_effective_retention(own))
    }

    /// Marks each replica of `record` as damaged that lacks one of its snapshots, without writing the record.
    async fn mark_incomplete_replicas(&self, key: &BackupKey, record: &mut BackupRecord) -> Result<()> {
        for Replica { name, is_damaged, contents, .. } in
            record.replicas.iter_mut().filter(|replica| !replica.is_damaged)
        {
            let snapshots = match self.engine.list_snapshots(name).await {
                Err(EngineError::NotFound(_) | EngineError::Damaged(_)) => Vec::new(),
                result => result?,
            };
            let mut missing_names: BTreeSet<_> = contents.values().map(|location| &location.snapshot).collect();
            snapshots.iter().for_each(|info| _ = missing_names.remove(&info.name));
            // A job deletes a snapshot only after it has removed it from the record.
            if !missing_names.is_empty() {
                let current = self.catalog.read_record(key).await?.value;
                *is_damaged = current.iter_locations().any(|location| missing_names.contains(&location.snapshot));
            }
        }
        Ok(())
    }

    /// Returns the backups of the disks that have had `name`, oldest first.
    pub async fn describe_backups(&self, name: &DiskName) -> Result<Vec<DiskBackup>> {
        let (records, retention) = futures::join!(self.read_records(name), self.read_retention());
        let (mut records, retention) = (records?, retention.as_ref());
        records.sort_by_key(|(_, record)| record.deleted_at.or(record.missing_since).unwrap_or(u64::MAX));
        let describe_record = |(key, mut record): (BackupKey, BackupRecord)| async move {
            self.mark_incomplete_replicas(&key, &mut record).await?;
            Ok(DiskBackup {
                name: key.name.to_string(),
                id: key.id.to_string(),
                deleted_at: record.deleted_at,
                missing_since: record.missing_since,
                restore_points: record.points.iter().map(|point| describe_point(&record, point, retention)).collect(),
            })
        };
        futures::stream::iter(records).map(describe_record).buffered(16).boxed().try_collect().await
    }

    /// Fails unless the existing fork `creation` has the labels and snapshots of `point`, if that shares its content with
    /// another point. Nothing else tells from which of them it was created.
    async fn check_origin(&self, creation: &Creation, record: &BackupRecord, point: &Point) -> Result<()> {
        let is_twin = |other: &Point| other.sequence != point.sequence && other.content_key == point.content_key;
        if !creation.already_existed || !(point.has_shared_content || record.points.iter().any(is_twin)) {
            return Ok(());
        }
        let (name, now) = (&creation.disk.name, self.catalog.get_unix_seconds());
        let is_retained = |expires_at: Option<u64>| expires_at.is_none_or(|time| now < time);
        let snapshots = self.engine.list_snapshots(name).await?.into_iter().filter(|info| is_retained(info.expires_at));
        let actual: BTreeSet<(SnapshotName, u64)> = snapshots.map(|info| (info.name, info.created_at)).collect();
        let expected = record.iter_snapshots(point).filter(|snapshot| is_retained(snapshot.expires_at));
        if creation.disk.details.labels == point.labels
            && actual == expected.map(|snapshot| (snapshot.name.clone(), snapshot.created_at)).collect()
        {
            return Ok(());
        }
        let time = format_time(point.time);
        let message =
            format!("disk {name} already exists, with other labels or snapshots than the restore point {time}");
        Err(EngineError::AlreadyExists(message).into())
    }

    /// Creates the disk `new_name` from a restore point of `name`, or returns it if it was created from that point.
    pub async fn restore_disk(
        &self,
        name: &DiskName,
        new_name: &DiskName,
        request: &BackupRestoreRequest,
    ) -> Result<(Creation, RestorePoint)> {
        let (records, retention) = futures::join!(self.read_records(name), self.read_retention());
        let records = records?;
        let (record, point) = select_point(name, &records, request)?;
        let mut fork = build_fork(record, point, new_name)?;
        // A fork does not inherit a shared tenant. It reports an unreadable replica itself.
        let replica = Box::pin(self.engine.get_disk_info(&fork.parent_name)).await;
        fork.tenant = replica.ok().and_then(|info| info.details.tenant);
        match Box::pin(self.engine.fork_disk(fork)).await {
            Err(EngineError::NotFound(cause)) => {
                let message = format!("the restore point {} of disk {name} is gone: {cause}", format_time(point.time));
                Err(EngineError::Damaged(message).into())
            }
            result => {
                let creation = result?;
                self.check_origin(&creation, record, point).await?;
                Ok((creation, describe_point(record, point, retention.as_ref())))
            }
        }
    }
}
