//! Copies one snapshot of the source into a snapshot of a replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{OptionFuture, join_all};
use wakedisk_api::{ErrorKind, ExportRequest, ImageExport, Snapshot};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{
    ContentVersion, Disk, DiskInfo, DiskName, DiskSpecification, EngineError, ForkSpecification, SnapshotName, WakeMode,
};
use wakedisk_format::BackupKey;

use super::{Job, SourceState, describe_change};
use crate::copy::Copier;
use crate::error::{BackupError, Result, allow_absent, allow_not_found};
use crate::record::{Base, Location, PartialContent, Replica, get_content_key};
use crate::replicas::build_replica_labels;
use crate::tenants::ensure_tenant;

/// The state of a replica from which a transfer starts.
struct Start {
    replica: DiskName,
    /// The content version that the replica must have, unless `base` is unknown and `offset` is 0.
    version: Option<ContentVersion>,
    /// A snapshot of the replica with `version`.
    snapshot: Option<SnapshotName>,
    base: Base,
    offset: u64,
}

impl Start {
    fn from_location(location: &Location, base: Base, offset: u64) -> Result<Self> {
        let (replica, snapshot) = (location.replica.clone(), Some(location.snapshot.clone()));
        Ok(Self { replica, version: Some(location.version.parse()?), snapshot, base, offset })
    }
}

impl Job<'_> {
    /// Copies the snapshot at `index`. Returns false if the record has only a part of it now.
    pub(super) async fn transfer_snapshot(&mut self, state: &SourceState, index: usize) -> Result<bool> {
        let snapshot = &state.snapshots[index];
        let mut start = Box::pin(self.choose_start(state, index)).await?;
        let base = match &start.base {
            Base::Snapshot { disk, name, id } => Some(self.begin_export(disk, name, id)),
            Base::Zeros | Base::Unknown => None,
        };
        let (export, base) = futures::join!(
            self.begin_export(&snapshot.disk, &snapshot.name, &snapshot.version),
            OptionFuture::from(base)
        );
        if matches!(base, Some(Ok(None))) {
            start.base = Base::Unknown;
        }
        let exports = [export, base.unwrap_or(Ok(None))];
        let result = match &exports {
            [Ok(Some(export)), Ok(base)] => Box::pin(self.write_replica(snapshot, &start, export, base.as_ref())).await,
            [Err(error), _] | [_, Err(error)] => Err(error.clone()),
            [Ok(None), _] => Err(describe_change(&format!("snapshot {}", snapshot.name))),
        };
        // The source's GC ends an export that stays.
        join_all(exports.iter().flatten().flatten().map(|export| self.source.end_export(&export.id))).await;
        if let Err(BackupError::Target(EngineError::Damaged(_))) = result {
            self.record.value.mark_unreadable(&start.replica);
        }
        result
    }

    /// Returns `None` if the snapshot `id` has been deleted.
    pub(super) async fn begin_export(&self, disk: &str, name: &str, id: &str) -> Result<Option<ImageExport>> {
        let request = ExportRequest { name: disk.to_owned(), snapshot: Some(name.to_owned()) };
        match allow_not_found(self.source.begin_export(&request).await)? {
            Some(export) if export.snapshot_id != id => Ok(self.source.end_export(&export.id).await.map(|()| None)?),
            export => Ok(export),
        }
    }

    /// Returns whether the current replica has no room for a snapshot, although a new one would have it.
    fn is_replica_full(&self, state: &SourceState) -> bool {
        self.record.value.get_current_replica().is_some_and(|Replica { name, contents, .. }| {
            let snapshot_count = self.replica_snapshots.iter().filter(|(replica, _)| replica == name).count();
            snapshot_count as u64 >= self.worker.max_replica_snapshot_count && {
                let needed_keys: BTreeSet<_> = state.snapshots.iter().map(get_content_key).collect();
                contents.keys().any(|key| !needed_keys.contains(key))
            }
        })
    }

    async fn choose_start(&mut self, state: &SourceState, index: usize) -> Result<Start> {
        let snapshot = &state.snapshots[index];
        if self.is_replica_full(state) {
            self.record.value.partial = None;
            self.add_replica().await?;
        }
        if let Some(PartialContent { content_key, base, offset, location }) = &self.record.value.partial
            && content_key == get_content_key(snapshot)
            && self.is_usable(location)
        {
            return Start::from_location(location, base.clone(), *offset);
        }
        // A replica cannot shrink.
        let candidates = state.snapshots[..index].iter().rev().chain(&state.snapshots[index + 1..]);
        for base in candidates.filter(|base| base.size <= snapshot.size) {
            if let Some(location) = self.find_content(get_content_key(base)) {
                return Start::from_location(location, base.into(), 0);
            }
        }
        let parent = self.find_parent_base(state, snapshot.size).await?;
        let info = self.ensure_replica(state, snapshot.size, parent.as_ref().map(|(_, location)| location)).await?;
        let version = info.content_version.map(|version| version.to_string());
        let base = match parent.filter(|(_, location)| version.as_ref() == Some(&location.version)) {
            Some((base, _)) => base,
            None if version.is_some() && info.generation == 0 && info.details.parent.is_none() => Base::Zeros,
            None => Base::Unknown,
        };
        Ok(Start { replica: info.name, version: info.content_version, snapshot: None, base, offset: 0 })
    }

    /// For the first transfer of a fork, returns the closest snapshot of its parent that both sides have.
    async fn find_parent_base(&self, state: &SourceState, max_size: u64) -> Result<Option<(Base, Location)>> {
        let record = &self.record.value;
        let is_first = record.replicas.iter().all(|replica| replica.contents.is_empty() && !replica.is_damaged);
        let Some(parent) = state.disk.parent.as_ref().filter(|_| is_first) else { return Ok(None) };
        let (Ok(name), Ok(id)) = (parent.disk.parse(), parent.id.parse()) else { return Ok(None) };
        let Ok(parent_record) = self.worker.catalog.read_record(&BackupKey { name, id }).await else { return Ok(None) };
        let snapshots = match self.source.list_snapshots(&parent.disk).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Forbidden | ErrorKind::Damaged) => {
                return Ok(None);
            }
            result => result?.snapshots,
        };
        let candidates = snapshots.iter().rev().filter(|snapshot| snapshot.size <= max_size).filter_map(|snapshot| {
            Some((snapshot, parent_record.value.get_current_replica()?.contents.get(get_content_key(snapshot))?))
        });
        let closest = candidates.min_by_key(|(snapshot, _)| {
            (Some(&snapshot.name) != parent.snapshot.as_ref(), snapshot.created_at.abs_diff(state.disk.created_at))
        });
        Ok(closest.map(|(snapshot, location)| (snapshot.into(), location.clone())))
    }

    /// Returns a replica of at most `size` bytes. A new one is a fork of `parent` if that is given and intact.
    async fn ensure_replica(&mut self, state: &SourceState, size: u64, parent: Option<&Location>) -> Result<DiskInfo> {
        let (engine, record) = (&self.worker.engine, &self.record.value);
        let mut name = None;
        if let Some(current) = record.get_current_replica() {
            match allow_absent(engine.get_disk_info(&current.name).await)? {
                Some(info) if info.size <= size => return Ok(info),
                None if current.contents.is_empty() => name = Some(current.name.clone()),
                _ => {}
            }
        }
        let tenant =
            state.disk.tenant.as_deref().map(|name| Box::pin(ensure_tenant(&engine.tenants, &self.source, name)));
        let tenant = OptionFuture::from(tenant).await.transpose()?;
        let name = match name {
            Some(name) => name,
            None => self.add_replica().await?,
        };
        let labels = build_replica_labels(self.key);
        if let Some(Location { replica, snapshot, .. }) = parent {
            match Box::pin(engine.fork_disk(ForkSpecification {
                labels: labels.clone(),
                tenant: tenant.clone(),
                ..ForkSpecification::new(&name, replica, Some(snapshot))
            }))
            .await
            {
                Err(EngineError::NotFound(_) | EngineError::Damaged(_)) => {}
                // The parent's tenant was created on the target by hand, and is not shared.
                Err(EngineError::Conflict(_)) if tenant.is_some() => {}
                result => return Ok(result?.disk),
            }
        }
        Ok(engine.create_disk_with(&name, DiskSpecification { size, labels, tenant }).await?.disk)
    }

    async fn add_replica(&mut self) -> Result<DiskName> {
        let name = DiskName::from_replica_id(self.worker.environment.generate_id());
        let replica =
            Replica { name: name.clone(), is_damaged: false, is_damage_recoverable: false, contents: BTreeMap::new() };
        self.record.value.replicas.push(replica);
        self.save_record().await.map(|()| name)
    }

    /// Wakes the replica with the content of `start`, which also excludes other hosts' jobs from it.
    async fn wake_replica(&self, start: &Start) -> Result<Arc<Disk>> {
        let engine = &self.worker.engine;
        match (engine.wake_disk_if(&start.replica, WakeMode::Normal, start.version).await, &start.snapshot) {
            (Err(EngineError::ContentChanged(_)), Some(snapshot)) => {
                engine.restore_snapshot(&start.replica, snapshot).await?;
                Ok(engine.wake_disk_if(&start.replica, WakeMode::Normal, start.version).await?)
            }
            (result, _) => Ok(result?),
        }
    }

    async fn write_replica(
        &mut self,
        snapshot: &Snapshot,
        start: &Start,
        export: &ImageExport,
        base: Option<&ImageExport>,
    ) -> Result<bool> {
        let (engine, disk) = (&self.worker.engine, Box::pin(self.wake_replica(start)).await?);
        let (worker, source, counts, mut offset) = (self.worker, &self.source, self.counts, start.offset);
        let write = async {
            if disk.size() != snapshot.size {
                engine.resize_disk(disk.name(), snapshot.size).await?;
            }
            let is_content_unknown = start.base == Base::Unknown;
            let copier = Copier { worker, source, export, base, is_content_unknown, replica: &*disk, counts };
            match copier.copy_changes(&mut offset, self.deadline).await {
                // The progress is kept, and the next job meets the error again if it persists.
                Err(error @ BackupError::Source(_)) if offset > start.offset => {
                    tracing::warn!(disk = %self.key.name, %error, offset, "a backup transfer was interrupted");
                }
                result => result?,
            }
            let prefix = if offset < snapshot.size { "partial".to_owned() } else { snapshot.created_at.to_string() };
            self.create_replica_snapshot(&disk, &prefix).await
        };
        let result = Box::pin(write).await;
        let sleep_result = engine.sleep_disk(disk.name()).await;
        let (location, content_key) = (result?, get_content_key(snapshot).clone());
        sleep_result?;
        self.replica_snapshots.insert((location.replica.clone(), location.snapshot.clone()));
        if offset < snapshot.size {
            self.record.value.partial =
                Some(PartialContent { content_key, base: start.base.clone(), offset, location });
        } else {
            self.record.value.partial = None;
            self.record.value.replicas.last_mut().expect("`start` names it").contents.insert(content_key, location);
        }
        Ok(offset == snapshot.size)
    }

    /// Fails unless the snapshot has exactly the writes of `disk`, which another host may have taken meanwhile.
    async fn create_replica_snapshot(&self, disk: &Disk, prefix: &str) -> Result<Location> {
        let name = format!("{prefix}-{:016x}", self.worker.environment.generate_random());
        let name: SnapshotName = name.parse().expect("letters, digits and '-' are a valid name");
        let info = self.worker.engine.create_snapshot(disk.name(), &name).await?;
        match info.content_version.filter(|version| disk.get_content_version() == Some(*version)) {
            Some(version) => {
                Ok(Location { replica: disk.name().clone(), snapshot: name, version: version.to_string() })
            }
            None => Err(EngineError::Fenced(format!("another host has changed replica {}", disk.name())).into()),
        }
    }
}
