//! Soft deletion, and listing, undeleting and purging the disks that it retains.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, Head};
use wakedisk_store::Class;

use super::DiskManager;
use super::catalog::skip_damaged;
use super::create::{Creation, NameState};
use super::fork::may_have_pending_pin;
use super::interruption::InterruptionPolicy::DiscardWrites;
use crate::bucket::{HeadCursor, SnapshotQuery, StoredHead, UndeleteOutcome};
use crate::error::{EngineError, Result};
use crate::protocol::{self, soft_deletion};
use crate::util::precondition::{DiskVersion, check_disk_version};
use crate::util::request_scope::{check_request_scope, run_until_request_end};

/// The incarnations of a name that are read at once, newest first.
const INCARNATIONS_PER_BATCH: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeletedDiskInfo {
    pub name: DiskName,
    pub id: DiskId,
    pub version: DiskVersion,
    pub size: u64,
    pub snapshot_count: u64,
    /// Unix seconds.
    pub deleted_at: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeletedDiskPage {
    pub disks: Vec<DeletedDiskInfo>,
    /// The names with a head that cannot be read.
    pub damaged_names: BTreeSet<DiskName>,
    /// Pass it as `after` for the next page; `None` on the last page.
    pub next_after: Option<DiskKey>,
}

fn refuse_missing_deleted_disk(name: &DiskName, id: Option<DiskId>) -> EngineError {
    let qualifier = id.map(|id| format!(" with the id {id}")).unwrap_or_default();
    EngineError::NotFound(format!(
        "no deleted disk {name}{qualifier} is retained; it may have been purged or undeleted"
    ))
}

/// Returns the incarnation that follows `newest`, the newest head of a name, unless that is live.
fn get_next_incarnation(newest: Option<&StoredHead>) -> Option<u32> {
    newest.map_or(Some(0), |stored| (stored.head.state != DiskState::Live).then_some(stored.key.incarnation + 1))
}

impl DiskManager {
    /// Frees the name of a sleeping disk, and retains the disk for `delete_retention`. Cancels an import.
    pub async fn soft_delete_disk(&self, name: &DiskName) -> Result<()> {
        let (deleted_at, retention) = (self.environment.get_unix_time().as_secs(), self.config.gc.delete_retention);
        if retention == Duration::ZERO {
            return self.delete_disk(name).await;
        }
        let delete = move |head: &mut Head| {
            if head.state == DiskState::Live {
                soft_deletion::soft_delete_disk(head, deleted_at, retention);
            }
            Ok(())
        };
        // The disk's records are needed: an undelete must not return it without an acknowledged flush.
        match self.edit_sleeping_disk(name, "delete", DiscardWrites.into(), SnapshotQuery::NONE, delete).await {
            Err(EngineError::NotFound(_)) => self.delete_import(name).await,
            Err(EngineError::Damaged(cause)) => {
                Err(EngineError::Damaged(format!("cannot retain disk {name}, so it can only be purged: {cause}")))
            }
            result => result.map(drop),
        }
    }

    /// Irreversibly deletes the soft-deleted disk with `name` and `id`. Without `id`, deletes the last disk to have had
    /// `name`, whether it is live or soft-deleted. A repetition therefore never reaches an older disk.
    pub async fn purge_disk(&self, name: &DiskName, id: Option<DiskId>) -> Result<()> {
        if id.is_some() {
            return self.purge_head(self.find_deleted_disk(name, id, None).await?).await;
        }
        let import_result = match self.delete_live_disk(name).await {
            Err(EngineError::NotFound(_)) => self.delete_import(name).await,
            result => return result,
        };
        let result = match self.find_last_disk(name).await? {
            Some(stored) if stored.head.state == DiskState::SoftDeleted => self.purge_head(stored).await,
            _ => import_result,
        };
        // An undelete or a create may have moved the name's last disk between the reads above.
        let has_disk = |StoredHead { head, .. }: StoredHead| match head.state {
            DiskState::Moved => head.destination.is_some_and(|destination| destination.name == *name),
            state => state != DiskState::Deleted,
        };
        if matches!(result, Err(EngineError::NotFound(_))) && self.find_last_disk(name).await?.is_some_and(has_disk) {
            return Err(EngineError::Conflict(format!(
                "another request undeleted or created disk {name} during the purge; repeat it to purge that disk"
            )));
        }
        result
    }

    /// Returns the newest incarnation of `name` that is or was a disk.
    async fn find_last_disk(&self, name: &DiskName) -> Result<Option<StoredHead>> {
        let requester = Class::Control.into();
        for key in self.heads.list_incarnations(requester, name).await?.iter().rev() {
            let stored = self.heads.read_existing_head(requester, key).await?;
            check_request_scope(&*self.environment)?;
            if !stored.head.was_never_live {
                return Ok(Some(stored));
            }
        }
        Ok(None)
    }

    async fn purge_head(&self, mut stored: StoredHead) -> Result<()> {
        let (requester, disk_id) = (Class::Control.into(), stored.head.id);
        // Another disk may have taken the key of a lost head.
        while stored.head.state == DiskState::SoftDeleted && stored.head.id == disk_id {
            check_request_scope(&*self.environment)?;
            check_disk_version(&stored.key, &stored.head)?;
            // Rules `PurgeOnlyWithoutDestination` and `FenceAbsentDestination`.
            if stored.head.destination.is_some() {
                let tombstone = Head::new_final_tombstone(self.environment.generate_id());
                if let UndeleteOutcome::Unknown = self.heads.decide_undelete(requester, &stored, tombstone).await?
                    && self.heads.reduce_to_redirect(requester, &stored).await?.head.destination
                        == stored.head.destination
                {
                    return Ok(());
                }
                stored = self.heads.read_existing_head(requester, &stored.key).await?;
                continue;
            }
            let mut head = stored.head.clone();
            protocol::head::delete_disk(&mut head);
            stored = self.heads.swap_head(requester, &stored, head).await?.into_current();
        }
        self.collector.request_collection(&stored.key);
        match stored.head.state {
            DiskState::Deleted
                if stored.head.id == disk_id || soft_deletion::is_replacement_tombstone(&stored.head) =>
            {
                Ok(())
            }
            _ => Err(refuse_missing_deleted_disk(&stored.key.name, Some(disk_id))),
        }
    }

    /// Makes the soft-deleted disk `name` live as `new_name`: the one with `id`, or else the last one. Returns the
    /// disk `new_name` if it is the result of the same request.
    pub async fn undelete_disk(&self, name: &DiskName, id: Option<DiskId>, new_name: &DiskName) -> Result<Creation> {
        let name = name.clone();
        let result = self.run_exclusively(new_name, async move |manager, new_name| {
            loop {
                let newest = manager.heads.list_newest_head(Class::Control.into(), &new_name).await?;
                let found = manager.find_deleted_disk(&name, id, Some(&new_name)).await?;
                let already_existed = found.head.state == DiskState::Live;
                if let Some(moved) = manager.move_head(found, &new_name, newest).await? {
                    return Ok::<_, EngineError>((moved, already_existed));
                }
            }
        });
        let (stored, already_existed) = result.await?;
        Ok(Creation { disk: self.describe_disk(&stored).await?, already_existed })
    }

    /// Returns the live head of the disk `source` under `new_name`, or `None` if the search for `source` is outdated.
    /// `previous` is the newest head of `new_name` before that search. The result only describes the disk: it may differ
    /// from the stored version, and must not be swapped.
    async fn move_head(
        &self,
        mut source: StoredHead,
        new_name: &DiskName,
        previous: Option<StoredHead>,
    ) -> Result<Option<StoredHead>> {
        let (requester, key) = (Class::Control.into(), source.key.clone());
        let retained = source.head.clone();
        // Rule `CompletePinBeforeUse`. The pin names the fork's first key, so a move reads it even if the fork has been awake.
        if retained.state != DiskState::Live || may_have_pending_pin(&retained) {
            run_until_request_end(self.get_pin_store().complete_parent_pin(&retained)).await?;
        }
        check_request_scope(&*self.environment)?;
        while source.head.state == DiskState::SoftDeleted && source.head.id == retained.id {
            if source.head.destination.is_some() {
                // The destination may be that of another request, whose host has crashed.
                let proposed = soft_deletion::create_undeleted_head(&source.head);
                match self.heads.decide_undelete(requester, &source, proposed).await? {
                    UndeleteOutcome::Moved(undeleted) => {
                        source = *undeleted;
                        break;
                    }
                    UndeleteOutcome::Cancelled => {}
                    UndeleteOutcome::Unknown => self.end_unknown_undelete(&source).await?,
                }
                source = self.heads.read_existing_head(requester, &key).await?;
                continue;
            }
            // Rule `ReadSourceBeforeDestination` forbids taking the incarnation from `previous`.
            match self.free_name(self.heads.list_newest_head(requester, new_name).await?).await? {
                // A disk may have had the name, and have been deleted, during the search.
                NameState::Free { incarnation } if Some(incarnation) != get_next_incarnation(previous.as_ref()) => {
                    return Ok(None);
                }
                NameState::Free { incarnation } => {
                    let (mut head, destination) =
                        (source.head.clone(), DiskKey { name: new_name.clone(), incarnation });
                    self.heads.write_undelete_marker(requester, &destination, &key).await;
                    check_request_scope(&*self.environment)?;
                    soft_deletion::begin_undelete(&mut head, destination);
                    source = self.heads.swap_head(requester, &source, head).await?.into_current();
                }
                NameState::Taken(existing) if existing.head.id == source.head.id => return Ok(Some(*existing)),
                NameState::Taken(_) => {
                    return Err(EngineError::AlreadyExists(format!(
                        "disk {new_name} already exists; undelete {} under another name",
                        key.name
                    )));
                }
            }
        }
        // Another disk may have taken the key of a lost head.
        if source.head.id != retained.id {
            return Err(refuse_missing_deleted_disk(&key.name, Some(retained.id)));
        }
        let mut current = source;
        loop {
            // Each head after `key` has been live during this request, which therefore succeeds whatever followed.
            if current.key != key && current.key.name == *new_name {
                if !matches!(current.head.state, DiskState::Live | DiskState::SoftDeleted) {
                    current.head = soft_deletion::describe_undeleted_head(retained);
                }
                return Ok(Some(current));
            }
            let Some(destination) = &current.head.destination else { break };
            let occupant = self.heads.read_head(requester, destination).await?;
            let Some(next) = occupant.filter(|occupant| occupant.head.id == current.head.id) else { break };
            current = next;
        }
        match current.head.state {
            DiskState::Live if current.key.name == *new_name => Ok(Some(current)),
            DiskState::Live | DiskState::SoftDeleted => Err(EngineError::NotFound(format!(
                "another request has undeleted disk {} as {}",
                key.name, current.key.name
            ))),
            _ => Err(refuse_missing_deleted_disk(&key.name, Some(current.head.id))),
        }
    }

    /// Returns the newest incarnation of `name` that matches `id` and is soft-deleted, or its live head if it has been
    /// undeleted as `new_name`.
    async fn find_deleted_disk(
        &self,
        name: &DiskName,
        id: Option<DiskId>,
        new_name: Option<&DiskName>,
    ) -> Result<StoredHead> {
        let (requester, mut damage) = (Class::Control.into(), None);
        for keys in self.heads.list_incarnations(requester, name).await?.rchunks(INCARNATIONS_PER_BATCH) {
            let heads = join_all(keys.iter().map(|key| self.heads.resolve_head(requester, key))).await;
            check_request_scope(&*self.environment)?;
            for (key, result) in keys.iter().zip(heads).rev() {
                let stored = match result {
                    // Without `id`, the damaged head may be that of the last disk.
                    Err(error @ EngineError::Damaged(_)) if id.is_some() => {
                        damage = Some(error);
                        continue;
                    }
                    result => result?,
                };
                let is_candidate = match stored.head.state {
                    // It may have been undeleted and deleted again since the listing.
                    DiskState::SoftDeleted => stored.key.name == *name,
                    DiskState::Live => stored.key != *key && Some(&stored.key.name) == new_name,
                    _ => false,
                };
                if is_candidate && id.is_none_or(|id| id == stored.head.id) {
                    return Ok(stored);
                }
            }
        }
        Err(damage.unwrap_or_else(|| refuse_missing_deleted_disk(name, id)))
    }

    /// Lists the soft-deleted disks among the heads of one LIST. A page can be empty without being the last.
    pub async fn list_deleted_disks(&self, after: Option<&DiskKey>) -> Result<DeletedDiskPage> {
        self.find_deleted_disks("", after).await
    }

    /// Like [`Self::list_deleted_disks`] for the names that start with `name_prefix`.
    pub async fn find_deleted_disks(&self, name_prefix: &str, after: Option<&DiskKey>) -> Result<DeletedDiskPage> {
        let requester = Class::Control.into();
        let cursor = after.map(HeadCursor::from_last_key).unwrap_or_default().with_name_prefix(name_prefix);
        let (mut page, mut next_cursor) = (Vec::new(), Some(cursor));
        while let Some(cursor) = next_cursor.take_if(|_| page.is_empty()) {
            (page, next_cursor) = self.heads.list_page(requester, cursor).await;
        }
        let candidates: Vec<_> = page.iter().filter(|listed| !listed.is_final_tombstone).collect();
        let (mut disks, mut damaged_names) = (Vec::new(), BTreeSet::new());
        let results = join_all(candidates.iter().map(|listed| self.read_listed_head(requester, listed))).await;
        for (listed, result) in candidates.iter().zip(results) {
            let Some(stored) = skip_damaged(result, &listed.key.name, &mut damaged_names)? else { continue };
            let (key, Head { id, size, deleted_at, state, .. }) = (stored.key.clone(), &stored.head);
            let snapshot_count = stored.head.count_named_snapshots();
            let info = DeletedDiskInfo {
                name: key.name.clone(),
                id: *id,
                version: DiskVersion::new(&key, &stored.head),
                size: *size,
                snapshot_count,
                deleted_at: *deleted_at,
            };
            if *state == DiskState::SoftDeleted {
                let result = self.heads.follow_destinations(requester, stored).await;
                let current = skip_damaged(result, &key.name, &mut damaged_names)?;
                disks.extend(current.filter(|current| current.key == key).map(|_| info));
            }
        }
        Ok(DeletedDiskPage { disks, damaged_names, next_after: next_cursor.and(page.pop()).map(|listed| listed.key) })
    }
}
