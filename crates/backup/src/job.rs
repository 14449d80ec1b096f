//! One job: brings the backup of one disk up to date, or continues to.

mod absence;
mod compare;
mod prune;
mod transfer;

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use wakedisk_api::{ApiError, Client, Disk, ErrorKind, Snapshot, SnapshotRequest, is_backup_snapshot};
use wakedisk_engine::{DiskName, EngineError, SnapshotName};
use wakedisk_format::BackupKey;

use self::absence::Presence;
use crate::catalog::Stored;
use crate::clock::RunningClock;
use crate::error::{BackupError, Result, allow_not_found};
use crate::record::{
    BackupRecord, Capture, Location, compute_fingerprint, get_content_key, get_settled_version, is_user_snapshot,
};
use crate::settings::StoredSettings;
use crate::worker::{ByteCounts, Worker};

/// A client whose connection is lost during a change of a snapshot waits this long, until the request has expired.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum BackupResult {
    /// The backup has every write that completed before the pass began, or the disk is deleted.
    Complete,
    Incomplete,
    /// A host of release 0.5.0 does not have the disk.
    DeletionUnconfirmed,
}

pub(crate) struct Job<'a> {
    worker: &'a Worker,
    key: &'a BackupKey,
    source: Client,
    counts: &'a ByteCounts,
    /// Its retention includes this host's.
    settings: StoredSettings,
    clock: RunningClock,
    deadline: Instant,
    record: Stored<BackupRecord>,
    /// The value that `record.etag` names.
    saved_record: BackupRecord,
    /// The stored record is damaged or lost.
    is_rebuilt: bool,
    /// The snapshots that the replicas had before this job's first swap of the record, and those that it has created.
    replica_snapshots: BTreeSet<(DiskName, SnapshotName)>,
}

/// A disk of the source, and its snapshots at the same time or later, oldest first.
struct SourceState {
    disk: Disk,
    snapshots: Vec<Snapshot>,
}

fn select_user_snapshots(snapshots: &[Snapshot]) -> Vec<&Snapshot> {
    snapshots.iter().filter(|snapshot| is_user_snapshot(snapshot)).collect()
}

fn has_prefix(snapshot: &Snapshot, prefix: &str) -> bool {
    snapshot.name.starts_with(prefix) && is_backup_snapshot(&snapshot.name)
}

fn describe_change(subject: &str) -> BackupError {
    ApiError::new(ErrorKind::Conflict, format!("{subject} was deleted during its backup")).into()
}

impl<'a> Job<'a> {
    pub async fn open(
        worker: &'a Worker,
        key: &'a BackupKey,
        counts: &'a ByteCounts,
        clock: RunningClock,
        duration: Duration,
    ) -> Result<Self> {
        let select_source = async {
            let settings = worker.catalog.read_settings().await?;
            Ok((worker.source.select_host(settings.source.as_ref()).await?, settings))
        };
        let ((source, mut settings), (record, is_rebuilt)) =
            futures::try_join!(select_source, worker.catalog.load_record(&worker.engine, key))?;
        settings.retention = settings.get_effective_retention(&worker.retention);
        let (saved_record, replica_snapshots) = (record.value.clone(), BTreeSet::new());
        let deadline = Instant::now() + duration;
        let mut job = Self {
            worker,
            key,
            source,
            counts,
            settings,
            clock,
            deadline,
            record,
            saved_record,
            is_rebuilt,
            replica_snapshots,
        };
        for replica in job.saved_record.replicas.iter().map(|replica| &replica.name) {
            match worker.engine.list_snapshots(replica).await {
                Ok(snapshots) => {
                    job.replica_snapshots.extend(snapshots.into_iter().map(|info| (replica.clone(), info.name)))
                }
                Err(EngineError::NotFound(_)) => {}
                Err(EngineError::Damaged(_)) => _ = job.record.value.mark_unreadable(replica),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(job)
    }

    pub async fn back_up(&mut self, target_id: u32, pass_id: u64) -> Result<BackupResult> {
        if self.is_rebuilt {
            tracing::error!(disk = %self.key.name, "a damaged or lost backup record is rebuilt from its replicas");
            self.save_record().await?;
        }
        let mut state = match Box::pin(self.locate_disk()).await? {
            Presence::Present(state) => *state,
            Presence::Deleted => return self.expire_deleted_disk().await.map(|()| BackupResult::Complete),
            Presence::Missing => return self.keep_missing_disk(true).await,
            Presence::Unconfirmed => return self.keep_missing_disk(false).await,
        };
        self.record.value.mark_present(self.clock.get_time().get_unix_seconds_ceiling());
        let prefix = self.select_snapshot_prefix(target_id, &state).await?;
        let mut result = Ok(true);
        if self.is_current(&state) {
            self.record.value.cancel_transfer();
            self.record.value.set_may_lack_writes(false);
        } else {
            self.record.value.fingerprint = None;
            self.delete_source_snapshots(&prefix, &mut state).await?;
            result = self.add_points(&format!("{prefix}{:08x}", pass_id >> 32), &mut state).await;
        }
        // Another snapshot may lack the damage, but a pending one would be tried for ever.
        if matches!(&result, Err(BackupError::Source(error)) if error.kind == ErrorKind::Damaged) {
            self.record.value.cancel_transfer();
        }
        // Points also expire during a transfer, which may never end, or may need their space.
        let is_complete = matches!(result, Ok(true));
        let pending_keys = state.snapshots.iter().filter(|_| !is_complete).map(get_content_key).cloned().collect();
        self.record.value.remove_expired(&self.settings.retention, &self.clock.get_time(), pending_keys);
        self.record.value.fingerprint =
            compute_fingerprint(&state.disk).filter(|_| is_complete && self.is_current(&state));
        if let Some(replica) =
            self.record.value.get_current_replica().filter(|_| self.record.value.fingerprint.is_some())
        {
            let info = Box::pin(self.worker.engine.get_disk_info(&replica.name)).await;
            self.record.value.replica_version = info.ok().map(|info| info.details.snapshots_version);
        }
        let saved = Box::pin(self.save_and_prune()).await;
        if !result.and_then(|is_complete| saved.map(|()| is_complete))? {
            return Ok(BackupResult::Incomplete);
        }
        self.delete_source_snapshots(&prefix, &mut state).await.map(|()| BackupResult::Complete)
    }

    /// Returns how the names of this target's snapshots of the disk begin. A copy of the target's bucket has the same
    /// `target_id`, so the one that finds its base replaced by an unknown snapshot leaves that name to the other.
    async fn select_snapshot_prefix(&mut self, target_id: u32, state: &SourceState) -> Result<String> {
        let format_prefix = |record: &BackupRecord| format!("backup-{:08x}-", target_id ^ record.target_id_mask);
        let (record, prefix) = (&self.record.value, format_prefix(&self.record.value));
        let is_known = |snapshot: &Snapshot| {
            Some(&snapshot.version) == record.pending_snapshot_id.as_ref()
                || record.replicas.iter().any(|replica| replica.contents.contains_key(get_content_key(snapshot)))
        };
        let snapshots = Vec::from_iter(state.snapshots.iter().filter(|snapshot| has_prefix(snapshot, &prefix)));
        if self.is_rebuilt || record.points.is_empty() || snapshots.is_empty() || snapshots.into_iter().any(is_known) {
            return Ok(prefix);
        }
        tracing::warn!(disk = %self.key.name, prefix, "another target names its snapshots like this one");
        self.record.value.target_id_mask = az::wrapping_cast(self.worker.environment.generate_random());
        // This fails if another job of this target has replaced the base since the record was read.
        self.save_record().await.map(|()| format_prefix(&self.record.value))
    }

    /// Returns `None` if the source answers that the disk does not exist, or that its name belongs to another one.
    async fn read_source(&self) -> Result<Option<SourceState>> {
        let name = self.key.name.as_str();
        let disk = allow_not_found(self.source.get_disk_status(name).await)?.map(|status| status.disk);
        let Some(disk) = disk.filter(|disk| disk.id == self.key.id.to_string()) else { return Ok(None) };
        let snapshots = self.source.list_snapshots(name).await?.snapshots;
        if snapshots.iter().any(|snapshot| snapshot.version.is_empty()) {
            let message = format!("the host at {} runs a release that cannot be backed up", self.source.api_url());
            return Err(ApiError::new(ErrorKind::UnknownRoute, message).into());
        }
        Ok(Some(SourceState { disk, snapshots }))
    }

    fn is_usable(&self, location: &Location) -> bool {
        self.record.value.get_current_replica().is_some_and(|replica| replica.name == location.replica)
            && self.replica_snapshots.contains(&(location.replica.clone(), location.snapshot.clone()))
    }

    /// Returns where the current replica has the content `key`.
    fn find_content(&self, key: &str) -> Option<&Location> {
        self.record.value.get_current_replica()?.contents.get(key).filter(|location| self.is_usable(location))
    }

    /// Returns whether the disk sleeps, and equals the newest point.
    fn is_current(&self, SourceState { disk, snapshots }: &SourceState) -> bool {
        let snapshots = select_user_snapshots(snapshots);
        get_settled_version(disk).is_some_and(|version| {
            let mut keys = snapshots.iter().map(|snapshot| get_content_key(snapshot)).chain([version]);
            self.record.value.has_state(version, &disk.labels, &snapshots)
                && keys.all(|key| self.find_content(key).is_some())
        })
    }

    /// Finishes the pending point, and then adds one for a new snapshot, unless the pending one belongs to the pass with
    /// `pass_prefix`. Returns false at the deadline.
    async fn add_points(&mut self, pass_prefix: &str, state: &mut SourceState) -> Result<bool> {
        let pending_id = self.record.value.pending_snapshot_id.as_ref();
        if let Some(index) = state.snapshots.iter().position(|snapshot| Some(&snapshot.version) == pending_id) {
            let capture = self.record.value.pending_capture.clone();
            let capture = capture.filter(|capture| Some(&capture.snapshot_id) == pending_id);
            let capture = capture.unwrap_or_else(|| self.capture_state(state, index));
            let is_complete = self.add_point(state, index, capture).await?;
            if !is_complete || state.snapshots[index].name.starts_with(pass_prefix) {
                return Ok(is_complete);
            }
        }
        self.record.value.partial = None;
        // The snapshot of an earlier attempt may be older than a point that another pass has added since.
        let name = &*format!("{pass_prefix}{:08x}", self.worker.environment.generate_random() >> 32);
        let request = SnapshotRequest { name: name.to_owned(), expires_in_seconds: None, accept_last_flush: true };
        match self
            .source
            .with_timeout(SNAPSHOT_TIMEOUT)
            .create_expiring_snapshot(self.key.name.as_str(), &request)
            .await
        {
            Err(error) if error.kind != ErrorKind::AlreadyExists => return Err(error.into()),
            _ => {}
        }
        // The id shows that the name did not belong to another disk when the snapshot was created.
        let was_interrupted = state.disk.may_lack_writes;
        *state = self.read_source().await?.ok_or_else(|| describe_change("the disk"))?;
        let index = state.snapshots.iter().position(|snapshot| snapshot.name == name);
        let index = index.ok_or_else(|| describe_change(name))?;
        let mut capture = self.capture_state(state, index);
        capture.may_lack_writes |= was_interrupted;
        self.add_point(state, index, capture).await
    }

    /// The snapshot's own `created_at` is that of its request, which may have waited while the guest wrote.
    fn capture_state(&self, SourceState { disk, snapshots }: &SourceState, index: usize) -> Capture {
        Capture {
            snapshot_id: snapshots[index].version.clone(),
            time: self.clock.get_time().get_unix_seconds_ceiling(),
            labels: disk.labels.clone(),
            may_lack_writes: disk.may_lack_writes,
        }
    }

    /// Copies the snapshot at `index` and the user snapshots before it. Returns false at the deadline.
    async fn add_point(&mut self, state: &SourceState, index: usize, capture: Capture) -> Result<bool> {
        let (snapshots, mut has_progressed) = (&state.snapshots[..=index], false);
        // A replica cannot shrink. If a transfer therefore begins a new one, the smallest snapshot is its first.
        let mut indices: Vec<_> =
            (0..index).filter(|other| is_user_snapshot(&snapshots[*other])).chain([index]).collect();
        indices.sort_by_key(|other| snapshots[*other].size);
        while let Some(other) =
            indices.iter().find(|other| self.find_content(get_content_key(&snapshots[**other])).is_none())
        {
            let is_due = has_progressed && Instant::now() >= self.deadline;
            if is_due || !Box::pin(self.transfer_snapshot(state, *other)).await? {
                self.record.value.pending_snapshot_id = Some(snapshots[index].version.clone());
                self.record.value.pending_capture = Some(capture);
                return Ok(false);
            }
            has_progressed = true;
        }
        self.record.value.add_point(
            &snapshots[index],
            capture,
            &select_user_snapshots(snapshots),
            &self.clock.get_time(),
        );
        Ok(true)
    }

    /// Deletes this target's snapshots at the source, except the pending one and the newest one that a replica has.
    async fn delete_source_snapshots(&self, prefix: &str, state: &mut SourceState) -> Result<()> {
        let is_own = |snapshot: &Snapshot| has_prefix(snapshot, prefix);
        let is_base = |snapshot: &&Snapshot| is_own(snapshot) && self.find_content(get_content_key(snapshot)).is_some();
        let base_id = state.snapshots.iter().rfind(is_base).map(|snapshot| snapshot.version.clone());
        let kept_ids = [base_id.as_ref(), self.record.value.pending_snapshot_id.as_ref()];
        let is_obsolete = |snapshot: &mut Snapshot| is_own(snapshot) && !kept_ids.contains(&Some(&snapshot.version));
        let obsolete: Vec<_> = state.snapshots.extract_if(.., is_obsolete).collect();
        for snapshot in obsolete {
            let source = self.source.with_timeout(SNAPSHOT_TIMEOUT);
            allow_not_found(source.delete_snapshot(self.key.name.as_str(), &snapshot.name).await)?;
        }
        Ok(())
    }

    async fn save_record(&mut self) -> Result<()> {
        self.worker.catalog.write_record(self.key, &mut self.record).await?;
        self.saved_record = self.record.value.clone();
        Ok(())
    }
}
