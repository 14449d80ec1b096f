//! Soft deletion, and undeleting and purging the disks that it retains.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, Head};
use wakedisk_store::Class;

use super::DiskManager;
use super::create::Creation;
use super::interruption::InterruptionPolicy;
use crate::bucket::{ClaimOutcome, SnapshotQuery, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::protocol::soft_deletion::{self, LinkState};
use crate::quota::Admission;
use crate::util::precondition::{check_disk_version, get_expected_version};
use crate::util::request_scope::{check_request_scope, run_until_request_end};
use crate::util::tenant_scope::check_head_tenant;

/// The incarnations of a name that are read at once, newest first.
const INCARNATIONS_PER_BATCH: usize = 16;
/// The same for a request with an id, whose disk can be any incarnation.
const INCARNATIONS_PER_SEARCH_BATCH: usize = 256;

/// Returns the message of the error for a deleted disk that is not retained. It names no other disk.
pub fn describe_missing_deleted_disk(name: &DiskName, id: Option<DiskId>) -> String {
    let cause = "it may have been purged or undeleted";
    match id {
        Some(id) => format!("no deleted disk {name} with the id {id} is retained; {cause}"),
        None => format!(
            "no deleted disk {name} is retained as the last one of that name; {cause}. An older one needs the id from \
             `wakedisk list-deleted`"
        ),
    }
}

fn refuse_missing_deleted_disk(name: &DiskName, id: Option<DiskId>) -> EngineError {
    EngineError::NotFound(describe_missing_deleted_disk(name, id))
}

impl DiskManager {
    /// [`Self::soft_delete_disk_with`] for a disk without a guest.
    pub async fn soft_delete_disk(&self, name: &DiskName) -> Result<()> {
        self.soft_delete_disk_with(name, true).await
    }

    /// Frees the name of a sleeping disk, and retains the disk for `delete_retention`. Cancels an import. Refuses an
    /// interrupted attachment unless `may_discard_unflushed`.
    pub async fn soft_delete_disk_with(&self, name: &DiskName, may_discard_unflushed: bool) -> Result<()> {
        let (deleted_at, retention) = (self.environment.get_unix_time().as_secs(), self.config.gc.delete_retention);
        if retention == Duration::ZERO {
            return self.delete_disk_with(name, may_discard_unflushed).await;
        }
        let delete = move |head: &mut Head| {
            if head.state == DiskState::Live {
                soft_deletion::soft_delete_disk(head, deleted_at, retention);
            }
            Ok(())
        };
        let options = InterruptionPolicy::for_replacement(may_discard_unflushed).into();
        // The disk's records are needed: an undelete must not return it without an acknowledged flush.
        match self.edit_sleeping_disk(name, "delete", options, SnapshotQuery::NONE, delete).await {
            Err(EngineError::NotFound(_)) => self.delete_import(name).await,
            Err(EngineError::Damaged(cause)) => {
                Err(EngineError::Damaged(format!("cannot retain disk {name}, so it can only be purged: {cause}")))
            }
            result => result.map(drop),
        }
    }

    /// [`Self::purge_disk_with`] for a disk without a guest.
    pub async fn purge_disk(&self, name: &DiskName, id: Option<DiskId>) -> Result<()> {
        self.purge_disk_with(name, id, true).await
    }

    /// Irreversibly deletes the soft-deleted disk with `name` and `id`. Without `id`, deletes only the last disk or
    /// import to have had `name`, whether it is live or soft-deleted. A repetition therefore never reaches an older disk. Refuses an
    /// interrupted attachment unless `may_discard_unflushed`.
    pub async fn purge_disk_with(
        &self,
        name: &DiskName,
        id: Option<DiskId>,
        may_discard_unflushed: bool,
    ) -> Result<()> {
        if id.is_some() {
            return self.purge_head(self.find_deleted_disk(name, id, None).await?).await;
        }
        match self.delete_disk_with(name, may_discard_unflushed).await {
            Err(EngineError::NotFound(_)) => {}
            result => return result,
        }
        let result = match self.find_last_disk(name).await? {
            Some(stored) if stored.head.state == DiskState::SoftDeleted => self.purge_head(stored).await,
            Some(stored) if stored.head.was_never_live && stored.key.incarnation > 0 => {
                Err(refuse_missing_deleted_disk(name, None))
            }
            _ => Err(EngineError::from_missing_disk(name)),
        };
        // An undelete or a create may have moved the name's last disk between the reads above.
        let has_disk = |StoredHead { head, .. }: StoredHead| match head.state {
            DiskState::Moved => head.destination.is_some_and(|destination| destination.name == *name),
            state => !matches!(state, DiskState::Deleted | DiskState::Creating),
        };
        if matches!(result, Err(EngineError::NotFound(_))) && self.find_last_disk(name).await?.is_some_and(has_disk) {
            return Err(EngineError::Conflict(format!(
                "another request undeleted or created disk {name} during the purge; repeat it to purge that disk"
            )));
        }
        result
    }

    /// Returns the newest incarnation of `name`, apart from the reservations of undeletes. A failed import or fork counts,
    /// since the caller may mean that, unless the request has a version, which identifies the disk.
    async fn find_last_disk(&self, name: &DiskName) -> Result<Option<StoredHead>> {
        let requester = Class::Control.into();
        for key in self.heads.list_incarnations(requester, name).await?.iter().rev() {
            let stored = self.heads.read_existing_head(requester, key).await?;
            check_request_scope(&*self.environment)?;
            let is_skipped = get_expected_version().is_some() || stored.head.get_undelete_source().is_some();
            if !(stored.head.was_never_live && is_skipped) {
                return Ok(Some(stored));
            }
        }
        Ok(None)
    }

    async fn purge_head(&self, mut stored: StoredHead) -> Result<()> {
        check_head_tenant(&stored.key, &stored.head)?;
        let (requester, disk_id) = (Class::Control.into(), stored.head.id);
        // Another disk may have taken the key of a lost head.
        while stored.head.state == DiskState::SoftDeleted && stored.head.id == disk_id {
            check_request_scope(&*self.environment)?;
            check_disk_version(&stored.key, &stored.head)?;
            // Rules `PurgeOnlyWithoutDestination` and `FenceAbsentDestination`.
            if stored.head.destination.is_some() {
                let tombstone = Head::new_final_tombstone(self.environment.generate_id());
                if let ClaimOutcome::Unknown = self.heads.decide_claim(requester, &stored, tombstone).await?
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
        let (manager, admission) = (self.to_arc(), Admission::new(&self.quotas, new_name));
        let undelete = Undelete { manager, name: name.clone(), id, new_name: new_name.clone(), admission };
        let guard = run_until_request_end(self.creator.reservation_locks.lock_name(new_name)).await?;
        let run = async move {
            let result = undelete.manager.creator.repeat_attempt(|| undelete.try_undelete_disk().boxed()).await;
            undelete.admission.finish(result.as_ref().map(|(_, already_existed)| !already_existed));
            result
        };
        let (stored, already_existed) = self.run_with_lock(guard, run).await?;
        Ok(Creation { disk: self.catalog.describe_disk(&stored).await?, already_existed })
    }

    /// Returns the newest incarnation of `name` that matches `id` and is soft-deleted, or its live head if it has been
    /// undeleted as `new_name`. Without `id`, only the name's last deleted disk matches.
    async fn find_deleted_disk(
        &self,
        name: &DiskName,
        id: Option<DiskId>,
        new_name: Option<&DiskName>,
    ) -> Result<StoredHead> {
        let (requester, mut damage) = (Class::Control.into(), None);
        let batch_size = if id.is_some() { INCARNATIONS_PER_SEARCH_BATCH } else { INCARNATIONS_PER_BATCH };
        for keys in self.heads.list_incarnations(requester, name).await?.rchunks(batch_size) {
            let resolve_head = |key| async move {
                self.heads.commit_if_linked(requester, self.heads.resolve_head(requester, key).await?).await
            };
            let heads = join_all(keys.iter().map(resolve_head)).await;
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
                let was_deleted =
                    stored.key != *key || stored.head.state != DiskState::Live && !stored.head.was_never_live;
                if id.is_none() && was_deleted {
                    return Err(refuse_missing_deleted_disk(name, None));
                }
            }
        }
        Err(damage.unwrap_or_else(|| refuse_missing_deleted_disk(name, id)))
    }
}

/// One request for an undelete.
struct Undelete {
    manager: Arc<DiskManager>,
    name: DiskName,
    id: Option<DiskId>,
    new_name: DiskName,
    admission: Arc<Admission>,
}

/// What an attempt to move one version of a soft-deleted head has shown.
enum Move {
    /// A version of the disk's head at another key.
    Finished(Box<StoredHead>),
    /// The source may have changed.
    Preempted,
    /// Another request competes for the new name, or the search for the source is outdated.
    Outdated,
}

/// Returns whether a name whose newest head was `previous`, and is now `newest`, has had no disk in between.
fn has_stayed_free(previous: Option<&StoredHead>, newest: Option<&StoredHead>) -> bool {
    let summarize = |stored: &StoredHead| (stored.key.incarnation, stored.head.was_never_live);
    previous.is_none_or(|stored| stored.head.state != DiskState::Live)
        && previous.map(summarize) == newest.map(summarize)
}

impl Undelete {
    /// Returns the disk's head under `new_name` and whether it already existed, or `None` if the attempt must be repeated.
    /// The head only describes the disk: it may differ from the stored version, and must not be swapped.
    async fn try_undelete_disk(&self) -> Result<Option<(StoredHead, bool)>> {
        let (manager, requester) = (&self.manager, Class::Control.into());
        let previous = manager.heads.list_newest_head(requester, &self.new_name).await?;
        let is_source = |StoredHead { key, head, .. }: &StoredHead| {
            key.name == self.name
                && head.state == DiskState::SoftDeleted
                && head.destination.is_none()
                && self.id.is_none_or(|id| id == head.id)
        };
        let found = match previous.clone().filter(is_source) {
            Some(found) => found,
            None => manager.find_deleted_disk(&self.name, self.id, Some(&self.new_name)).await?,
        };
        check_head_tenant(&found.key, &found.head)?;
        if found.head.state == DiskState::SoftDeleted {
            self.admission.reserve_disk(found.head.get_tenant_name(), found.head.size).await?;
        }
        let (mut current, mut is_outdated) = (found.clone(), false);
        // Another disk may have taken the key of a lost head.
        while current.head.state == DiskState::SoftDeleted && current.head.id == found.head.id {
            if is_outdated {
                return Ok(None);
            }
            let outcome = match current.head.destination {
                Some(_) => self.decide_claim(&current).await?,
                None => self.move_head(&current, previous.as_ref()).await?,
            };
            if let Move::Finished(moved) = outcome {
                current = *moved;
                break;
            }
            is_outdated = matches!(outcome, Move::Outdated);
            current = manager.heads.read_existing_head(requester, &found.key).await?;
        }
        Ok(Some((self.find_result(&found, current).await?, found.head.state == DiskState::Live)))
    }

    /// Moves `source` to the next incarnation of `new_name`, whose newest head was `previous` before the search for `source`.
    async fn move_head(&self, source: &StoredHead, previous: Option<&StoredHead>) -> Result<Move> {
        let (manager, heads, requester) = (&self.manager, &self.manager.heads, Class::Control.into());
        let is_finalized = manager.gate.confirm_format_5().await?;
        // Rule `ReadSourceBeforeDestination`: a reservation is created only if its key is absent, but a claim must read it.
        let newest = match is_finalized && previous.is_none_or(|stored| stored.head.state.is_name_free()) {
            true => previous.cloned(),
            false => heads.list_newest_head(requester, &self.new_name).await?,
        };
        let newest = match newest {
            Some(newest) if !is_reservation_of(&newest, source) => Some(manager.creator.cancel_creation(newest).await?),
            newest => newest,
        };
        let incarnation = match &newest {
            Some(live) if live.head.state == DiskState::Live => return self.accept_existing_disk(live, source),
            _ if !has_stayed_free(previous, newest.as_ref()) => return Ok(Move::Outdated),
            Some(reservation) if is_reservation_of(reservation, source) => return self.link(source, reservation).await,
            newest => newest.as_ref().map_or(0, |stored| stored.key.incarnation + 1),
        };
        let (destination, mut head) = (DiskKey { name: self.new_name.clone(), incarnation }, source.head.clone());
        check_request_scope(&*manager.environment)?;
        if !is_finalized {
            soft_deletion::claim_destination(&mut head, destination);
            return heads.swap_head(requester, source, head).await.map(|_| Move::Preempted);
        }
        let reservation = soft_deletion::reserve_undelete(source.key.clone(), head);
        match heads.create_head(requester, destination, reservation).await?.into_current() {
            occupant if is_reservation_of(&occupant, source) => self.link(source, &occupant).await,
            _ => Ok(Move::Outdated),
        }
    }

    fn accept_existing_disk(&self, live: &StoredHead, source: &StoredHead) -> Result<Move> {
        match live.head.id == source.head.id {
            true => Ok(Move::Finished(live.clone().into())),
            false => Err(EngineError::AlreadyExists(format!(
                "disk {} already exists; undelete {} under another name",
                self.new_name, self.name
            ))),
        }
    }

    async fn link(&self, source: &StoredHead, reservation: &StoredHead) -> Result<Move> {
        let current = self.manager.heads.complete_undelete(Class::Control.into(), source, reservation).await?;
        Ok(if current.head.id == source.head.id { Move::Finished(current.into()) } else { Move::Outdated })
    }

    /// The claim of `source` may be that of another request, whose host has crashed.
    async fn decide_claim(&self, source: &StoredHead) -> Result<Move> {
        let proposed = soft_deletion::create_undeleted_head(source.head.clone());
        match self.manager.heads.decide_claim(Class::Control.into(), source, proposed).await? {
            ClaimOutcome::Moved(undeleted) => Ok(Move::Finished(undeleted)),
            ClaimOutcome::Cancelled => Ok(Move::Preempted),
            ClaimOutcome::Unknown => Err(EngineError::Conflict(format!(
                "cannot undelete disk {}: an interrupted undelete may have moved it to a head that was damaged and \
                 purged, so its data may have been deleted",
                self.name
            ))),
        }
    }

    /// Follows the moves of the disk `found` from its later version `current` to its first head under `new_name`.
    async fn find_result(&self, found: &StoredHead, mut current: StoredHead) -> Result<StoredHead> {
        let (heads, requester) = (&self.manager.heads, Class::Control.into());
        if current.head.id != found.head.id {
            return Err(refuse_missing_deleted_disk(&self.name, Some(found.head.id)));
        }
        loop {
            // Each head after `found` has been live during this request, which therefore succeeds whatever followed.
            if current.key != found.key && current.key.name == self.new_name {
                if !matches!(current.head.state, DiskState::Live | DiskState::SoftDeleted) {
                    current.head = soft_deletion::create_undeleted_head(found.head.clone());
                }
                return Ok(current);
            }
            let Some(destination) = &current.head.destination else { break };
            let occupant = heads.read_head(requester, destination).await?;
            let Some(next) = occupant.filter(|next| soft_deletion::has_moved_to(&current.head, &next.head)) else {
                break;
            };
            current = heads.commit_if_linked(requester, next).await?;
        }
        match current.head.state {
            DiskState::Live if current.key.name == self.new_name => Ok(current),
            DiskState::Live | DiskState::SoftDeleted => Err(EngineError::NotFound(format!(
                "another request has undeleted disk {} as {}",
                self.name, current.key.name
            ))),
            _ => Err(refuse_missing_deleted_disk(&self.name, Some(current.head.id))),
        }
    }
}

/// Returns whether `stored` is a reservation that has copied the version `source`.
fn is_reservation_of(stored: &StoredHead, source: &StoredHead) -> bool {
    stored.head.get_undelete_source() == Some(&source.key)
        && stored.head.id == source.head.id
        && soft_deletion::get_link_state(&stored.key, &stored.head, &source.head) == LinkState::Open
}
