//! Snapshots: named manifests of a disk.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use wakedisk_format::{DiskName, DiskState, Head, Snapshot, SnapshotId, SnapshotName};
use wakedisk_store::Class;

use super::DiskManager;
use super::interruption::InterruptionPolicy;
use super::release::ReleaseOptions;
use crate::bucket::{ContentVersion, SnapshotQuery, StoredHead};
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::quota::Admission;
use crate::util::precondition::check_snapshot_version;
use crate::util::request_scope::{RequestScope, run_until_request_end};

/// These bound the memory of listing, GC and fsck, which read all snapshots of a disk. Neither refuses an export.
pub const MAX_NAMED_SNAPSHOT_COUNT: u64 = 10_000;
pub(super) const MAX_SNAPSHOT_COUNT: u64 = 2 * MAX_NAMED_SNAPSHOT_COUNT;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SnapshotInfo {
    pub name: SnapshotName,
    pub id: SnapshotId,
    pub size: u64,
    pub generation: u64,
    /// Unix seconds.
    pub created_at: u64,
    /// Unix seconds.
    pub expires_at: Option<u64>,
    /// `None` if a release before 0.3.0 created the snapshot.
    pub content_version: Option<ContentVersion>,
}

fn describe_snapshot(snapshot: &Snapshot) -> Option<SnapshotInfo> {
    let Snapshot { id, size, generation, created_at, expires_at, .. } = *snapshot;
    let content_version = snapshot.content_id.map(ContentVersion);
    Some(SnapshotInfo { name: snapshot.name.clone()?, id, size, generation, created_at, expires_at, content_version })
}

pub(super) fn refuse_missing_snapshot(disk_name: &DiskName, name: &SnapshotName) -> EngineError {
    EngineError::NotFound(format!("snapshot {disk_name}@{name} does not exist"))
}

pub(super) fn refuse_snapshot_over_limit(disk_name: &DiskName) -> EngineError {
    EngineError::Conflict(format!(
        "disk {disk_name} has reached the limit of {MAX_SNAPSHOT_COUNT} snapshots, \
         which includes deleted ones that forks still use"
    ))
}

pub(super) fn get_snapshot<'a>(disk_name: &DiskName, head: &'a Head, name: &SnapshotName) -> Result<&'a Snapshot> {
    let snapshot = head.snapshots.iter().find(|snapshot| snapshot.name.as_ref() == Some(name));
    snapshot.ok_or_else(|| refuse_missing_snapshot(disk_name, name))
}

/// Runs `edit` with `query`, and again without any page if one is damaged. The snapshot of `edit` must be in the head then.
async fn retry_without_pages<F: Future<Output = Result<StoredHead>>>(
    query: SnapshotQuery,
    edit: impl Fn(SnapshotQuery) -> F,
) -> Result<StoredHead> {
    match edit(query).await {
        Err(damage @ EngineError::Damaged(_)) => match edit(SnapshotQuery::NONE).await {
            Err(EngineError::NotFound(_)) => Err(damage),
            result => result,
        },
        result => result,
    }
}

impl DiskManager {
    /// Snapshots a disk that sleeps or is awake on this host, with every write that completed before the call.
    pub async fn create_snapshot(&self, disk_name: &DiskName, name: &SnapshotName) -> Result<SnapshotInfo> {
        self.create_expiring_snapshot(disk_name, name, None).await
    }

    /// Like [`Self::create_snapshot`], but GC deletes the snapshot once `lifetime` has passed.
    pub async fn create_expiring_snapshot(
        &self,
        disk_name: &DiskName,
        name: &SnapshotName,
        lifetime: Option<Duration>,
    ) -> Result<SnapshotInfo> {
        self.create_snapshot_with(disk_name, name, lifetime, false).await
    }

    /// With `accepts_last_flush`, does not fail if a takeover has lost the disk's unflushed writes.
    pub async fn create_snapshot_with(
        &self,
        disk_name: &DiskName,
        name: &SnapshotName,
        lifetime: Option<Duration>,
        accepts_last_flush: bool,
    ) -> Result<SnapshotInfo> {
        let id = self.environment.generate_id();
        let policy =
            if accepts_last_flush { InterruptionPolicy::DiscardWrites } else { InterruptionPolicy::RequireWrites };
        let stored = self.add_snapshot(disk_name, id, Some(name.clone()), lifetime, policy).await?;
        let stored = self.heads.load_snapshot_by_id(Class::Control.into(), stored, id).await?;
        let info = stored.head.find_snapshot(id).and_then(describe_snapshot);
        info.ok_or_else(|| EngineError::Conflict(format!("snapshot {disk_name}@{name} was deleted as it was created")))
    }

    pub(super) async fn add_snapshot(
        &self,
        disk_name: &DiskName,
        id: SnapshotId,
        name: Option<SnapshotName>,
        lifetime: Option<Duration>,
        policy: InterruptionPolicy,
    ) -> Result<StoredHead> {
        if let Some(disk) = self.get_open_disk(disk_name) {
            disk.wait_for_chain_compaction().await;
        }
        let (disk, created_at) = (disk_name.clone(), self.environment.get_unix_time().as_secs());
        let expiry = match lifetime {
            Some(lifetime) => {
                let reading = run_until_request_end(self.heads.gc_queue.clock.get_reading()).await?;
                Some((lifetime, reading.get_current_clock()))
            }
            None => None,
        };
        let (query, has_name) = (SnapshotQuery::new(&[id], name.as_ref()), name.is_some());
        let add = move |head: &mut Head| {
            if head.find_snapshot(id).is_some() {
                return Ok(());
            }
            if let Some(name) = name.as_ref().filter(|name| get_snapshot(&disk, head, name).is_ok()) {
                return Err(EngineError::AlreadyExists(format!("snapshot {disk}@{name} already exists")));
            }
            if name.is_some() && head.count_named_snapshots() >= MAX_NAMED_SNAPSHOT_COUNT {
                return Err(EngineError::Conflict(format!(
                    "disk {disk} has reached the limit of {MAX_NAMED_SNAPSHOT_COUNT} snapshots; delete one first"
                )));
            }
            if name.is_some() && head.count_snapshots() >= MAX_SNAPSHOT_COUNT {
                return Err(refuse_snapshot_over_limit(&disk));
            }
            protocol::head::add_snapshot(head, id, name.clone(), created_at);
            if let Some((lifetime, clock)) = &expiry {
                protocol::expiry::set_snapshot_expiry(head, id, *lifetime, clock);
            }
            Ok(())
        };
        let options = ReleaseOptions { is_repetition_unsafe: true, ..policy.into() };
        let edit = |query: SnapshotQuery| {
            let add = add.clone();
            self.run_exclusively(disk_name, async move |manager, name| {
                // Unlike `edit_disk`, this reads the head only after a failure: a swap shows that no purge has replaced it.
                if let Some(disk) = manager.get_owned_disk(&name).await {
                    let result = disk.edit_head(query.clone(), add.clone()).await;
                    if result.is_ok() || manager.close_if_purged(&disk).await != Ok(true) {
                        return result;
                    }
                }
                manager.edit_released_head(&name, options, &query, add).await
            })
        };
        // Only the pages show that a name is unused.
        if has_name { edit(query).await } else { retry_without_pages(query, edit).await }
    }

    /// Reads the head of the live disk `disk_name`, with the snapshot `name` loaded if it exists.
    pub(super) async fn read_snapshot_source(
        &self,
        disk_name: &DiskName,
        name: Option<&SnapshotName>,
    ) -> Result<StoredHead> {
        let stored = self.heads.read_live_head(Class::Control.into(), disk_name).await?;
        match name {
            Some(name) => self.heads.load_snapshot_by_name(Class::Control.into(), stored, name).await,
            None => Ok(stored),
        }
    }

    /// Lists a disk's snapshots, oldest first.
    pub async fn list_snapshots(&self, disk_name: &DiskName) -> Result<Vec<SnapshotInfo>> {
        let stored = self.heads.read_live_head(Class::Control.into(), disk_name).await?;
        let stored = self.heads.load_live_snapshots(Class::Control.into(), stored).await?;
        Ok(stored.head.get_all_snapshots().iter().filter_map(describe_snapshot).collect())
    }

    /// Deletes a snapshot of a disk that sleeps or is awake on this host. Its forks are not affected.
    pub async fn delete_snapshot(&self, disk_name: &DiskName, name: &SnapshotName) -> Result<()> {
        let query = SnapshotQuery::from_name(name);
        let (disk, name, resolved_id) = (disk_name.clone(), name.clone(), Arc::new(OnceLock::new()));
        // The edit of an awake disk runs in its checkpointer's task.
        let scope = RequestScope::get_current();
        let mark = move |head: &mut Head, are_pages_loaded: bool| {
            // A `Moved` head lacks the snapshot even if the undeleted disk still has it.
            if head.state == DiskState::Moved {
                return Err(EngineError::from_missing_disk(&disk));
            }
            // The name is resolved once, because a retry could find it on a newer snapshot.
            let id = match resolved_id.get() {
                Some(id) => *id,
                None => get_snapshot(&disk, head, &name).map(|snapshot| *resolved_id.get_or_init(|| snapshot.id))?,
            };
            check_snapshot_version(&scope, &disk, &name, id)?;
            // Without the pages, the absence of `id` does not show that the snapshot has been deleted.
            if !are_pages_loaded && head.find_snapshot(id).is_none() {
                return Err(refuse_missing_snapshot(&disk, &name));
            }
            protocol::head::mark_snapshot(head, id);
            Ok(())
        };
        let edit = |query: SnapshotQuery| {
            let (mark, are_pages_loaded) = (mark.clone(), query != SnapshotQuery::NONE);
            self.edit_disk(disk_name, ReleaseOptions::default(), query, move |head: &mut Head| {
                mark(head, are_pages_loaded)
            })
        };
        retry_without_pages(query, edit).await.map(drop)
    }

    /// [`Self::restore_snapshot_with`] for a disk without a guest.
    pub async fn restore_snapshot(&self, disk_name: &DiskName, name: &SnapshotName) -> Result<DiskInfo> {
        self.restore_snapshot_with(disk_name, name, true).await
    }

    /// Gives a sleeping disk the content and size of one of its snapshots. All snapshots are kept. Refuses an interrupted
    /// attachment unless `may_discard_unflushed`.
    pub async fn restore_snapshot_with(
        &self,
        disk_name: &DiskName,
        name: &SnapshotName,
        may_discard_unflushed: bool,
    ) -> Result<DiskInfo> {
        let (query, replacement) = (SnapshotQuery::from_name(name), self.generate_attachment());
        let (disk, name, previous_nonce) = (disk_name.clone(), name.clone(), Arc::new(OnceLock::new()));
        let admission = Admission::new(&self.quotas, disk_name);
        let checked_admission = admission.clone();
        let restore = move |head: &mut Head| {
            if head.restore_nonce == replacement.wake_nonce {
                return Ok(());
            }
            if *previous_nonce.get_or_init(|| head.restore_nonce) != head.restore_nonce {
                return Err(EngineError::Conflict(format!("disk {disk} was restored by another request meanwhile")));
            }
            let Snapshot { id, size, .. } = *get_snapshot(&disk, head, &name)?;
            checked_admission.check_growth(head, size)?;
            protocol::head::restore_snapshot(head, id, replacement);
            Ok(())
        };
        let edit = |query| self.replace_content(disk_name, false, may_discard_unflushed, query, restore.clone());
        let stored = admission.run_edit(|| retry_without_pages(query.clone(), edit)).await?;
        Ok(DiskInfo::from(&stored))
    }
}
