//! Finds replicas without their records, and rebuilds a lost record from them.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use wakedisk_engine::{DiskFilter, DiskInfo, DiskName, Engine, EngineError, Labels};
use wakedisk_format::{BackupKey, REPLICA_PREFIX, is_replica_name};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use crate::catalog::{Catalog, Stored};
use crate::error::{BackupError, Result, allow_absent};
use crate::record::{BackupRecord, Location, Point, Replica};

const NAME_LABEL: &str = "backup/name";
/// Release 0.5.0 does not set it.
const ID_LABEL: &str = "backup/id";

pub(crate) fn build_replica_labels(key: &BackupKey) -> Labels {
    Labels::from([(NAME_LABEL.to_owned(), key.name.to_string()), (ID_LABEL.to_owned(), key.id.to_string())])
}

/// Returns the name that the disk of `replica` has at the source.
pub(crate) fn get_source_name(replica: &DiskInfo) -> Option<DiskName> {
    replica.details.labels.get(NAME_LABEL)?.parse().ok()
}

/// Returns the key of the record of `replica`, and whether its id is that of the disk. Otherwise it is the replica's own.
pub(crate) fn get_record_key(replica: &DiskInfo) -> Option<(BackupKey, bool)> {
    let disk_id = replica.details.labels.get(ID_LABEL);
    let id = disk_id.unwrap_or(&replica.id).parse().ok()?;
    Some((BackupKey { name: get_source_name(replica)?, id }, disk_id.is_some()))
}

/// Lists the replicas of `name` or of all names, except those with a damaged head.
pub(crate) fn stream_replicas<'a>(
    engine: &'a Engine,
    name: Option<&'a DiskName>,
) -> impl Stream<Item = Result<DiskInfo>> + Send + Unpin + 'a {
    let pages = stream::try_unfold(Some(None), move |cursor: Option<Option<DiskName>>| async move {
        let Some(after) = cursor else { return Result::<_>::Ok(None) };
        let labels = Vec::from_iter(name.map(|name| (NAME_LABEL.to_owned(), name.to_string())));
        let has_name = |info: &DiskInfo| get_source_name(info).as_ref() == name;
        let predicate = name.is_some().then_some(&has_name as _);
        let filter = DiskFilter { name_prefix: REPLICA_PREFIX, labels: &labels, predicate, ..DiskFilter::default() };
        let page = Box::pin(engine.catalog.find_disks(filter, after.as_ref(), MAX_KEYS_PER_REQUEST)).await?;
        let replicas = page.disks.into_iter().filter(|info| is_replica_name(info.name.as_str()));
        Ok(Some((stream::iter(replicas.map(Ok)), page.next_after.map(Some))))
    });
    pages.try_flatten().boxed()
}

impl Catalog {
    /// Returns the `snapshots_version` of each replica. Creates the marker of each record that is lost with its marker, so
    /// that it is listed and rebuilt.
    pub(crate) async fn survey_replicas(&self, engine: &Engine) -> Result<BTreeMap<DiskName, u64>> {
        let keys: BTreeSet<_> = self.stream_records(None, None).map(|(key, _)| key).collect().await;
        let (mut versions, mut replicas) = (BTreeMap::new(), stream_replicas(engine, None));
        while let Some(info) = replicas.try_next().await? {
            let is_lost = |(key, has_disk_id): &(BackupKey, bool)| {
                let build_key = |id: u128| BackupKey { name: key.name.clone(), id: id.into() };
                if *has_disk_id {
                    !keys.contains(key)
                } else {
                    keys.range(build_key(0)..=build_key(u128::MAX)).next().is_none()
                }
            };
            if let Some((key, _)) = get_record_key(&info).filter(is_lost)
                && !self.list_recorded_replicas(&key.name).await?.contains(&info.name)
            {
                self.create_marker(&key).await;
            }
            versions.insert(info.name, info.details.snapshots_version);
        }
        Ok(versions)
    }

    /// Returns the replicas that the intact records of `name` have.
    pub(crate) async fn list_recorded_replicas(&self, name: &DiskName) -> Result<BTreeSet<DiskName>> {
        let (mut names, mut keys) = (BTreeSet::new(), self.stream_records(Some(name), None).boxed());
        while let Some((key, _)) = keys.next().await {
            match self.read_record(&key).await {
                Err(BackupError::Target(EngineError::Damaged(_))) => {}
                result => names.extend(result?.value.replicas.into_iter().map(|replica| replica.name)),
            }
        }
        Ok(names)
    }

    /// Returns the name of the disk whose record has the replica `name`.
    pub async fn find_replica_owner(&self, engine: &Engine, name: &DiskName) -> Result<Option<DiskName>> {
        let info = match engine.get_disk_info(name).await {
            Err(EngineError::NotFound(_) | EngineError::Damaged(_)) => return Ok(None),
            result => result?,
        };
        let Some(owner) = get_source_name(&info) else { return Ok(None) };
        Ok(self.list_recorded_replicas(&owner).await?.contains(name).then_some(owner))
    }

    /// Like [`Self::read_record`], but rebuilds a record that is damaged or lost. Also returns whether it did.
    pub(crate) async fn load_record(&self, engine: &Engine, key: &BackupKey) -> Result<(Stored<BackupRecord>, bool)> {
        let etag = match self.read_object_or_damage(&key.format_record_key()).await? {
            Ok(stored) if stored.etag.is_some() || !self.has_object(&key.format_marker_key()).await => {
                return Ok((stored, false));
            }
            Ok(_) => None,
            Err(damage) => Some(damage.etag),
        };
        let value = Box::pin(self.rebuild_record(engine, key)).await?;
        let is_rebuilt = etag.is_some() || !value.replicas.is_empty();
        Ok((Stored { value, etag }, is_rebuilt))
    }

    /// Each complete snapshot of a replica is a state that the disk had, at the time that starts its name. The labels and
    /// the names of the disk's own snapshots are lost, so the replicas count as damaged.
    pub(crate) async fn rebuild_record(&self, engine: &Engine, key: &BackupKey) -> Result<BackupRecord> {
        // A record has a replica before its creation and until its purge, so the records are read after the listing.
        let replicas: Vec<_> = stream_replicas(engine, Some(&key.name)).try_collect().await?;
        let (recorded_names, mut record) = (self.list_recorded_replicas(&key.name).await?, BackupRecord::default());
        for DiskInfo { name, details, .. } in replicas {
            if recorded_names.contains(&name)
                || details.labels.get(ID_LABEL).is_some_and(|id| *id != key.id.to_string())
            {
                continue;
            }
            let mut contents = BTreeMap::new();
            for info in allow_absent(engine.list_snapshots(&name).await)?.unwrap_or_default() {
                let time = info.name.as_str().split_once('-').and_then(|(time, _)| time.parse().ok());
                let (Some(time), Some(version)) = (time, info.content_version) else { continue };
                let content_key = format!("rebuilt-{}", info.name);
                record.points.push(Point {
                    time,
                    size: info.size,
                    content_key: content_key.clone(),
                    ..Point::default()
                });
                let location = Location { replica: name.clone(), snapshot: info.name, version: version.to_string() };
                contents.insert(content_key, location);
            }
            record.replicas.push(Replica { name, is_damaged: true, is_damage_recoverable: false, contents });
        }
        record.points.sort_by_key(|point| point.time);
        let mut next_time = None;
        for (sequence, point) in record.points.iter_mut().enumerate().rev() {
            (point.sequence, point.superseded_at) = (sequence as u64, next_time.replace(point.time));
        }
        Ok(record)
    }
}
