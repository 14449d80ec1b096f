//! Edits of a disk's head, whether the disk is asleep or awake on this host.

use std::sync::{Arc, OnceLock};

use wakedisk_format::{AttachmentId, DiskName, DiskState, Head};
use wakedisk_store::Class;

use super::DiskManager;
use super::create::check_disk_size;
use super::interruption::InterruptionPolicy::{self, DiscardWrites, RequireWrites};
use super::release::ReleaseOptions;
use super::suspension::check_not_suspended;
use crate::bucket::{ContentVersion, HeadWrite, SnapshotLoad, SnapshotQuery, StoredHead};
use crate::disk::{DiskInfo, HeadEdit};
use crate::error::{EngineError, HolderInfo, Result};
use crate::protocol;
use crate::protocol::soft_deletion::is_replacement_tombstone;
use crate::quota::{Admission, Release};
use crate::takeover::DamagePolicy;
use crate::util::precondition::check_disk_version;

fn is_end_of_attachment(old: &Head, new: &Head) -> bool {
    let mut ended = old.clone();
    protocol::head::end_attachment(&mut ended);
    protocol::head::clear_recovered_holder(&mut ended);
    ended == *new
}

/// Returns whether the end of the attachment of the released `old` may have allowed the changes that led to `current`,
/// such that a repetition would end a later attachment or return the version of its writes.
fn may_follow_end_of_guest(old: &Head, current: &Head) -> bool {
    let has_guest = old.suspended_by.is_some() || protocol::head::find_interrupted_attachment(old).is_some();
    let is_only_ended = current.attachment_id == 0.into() && ContentVersion::from(current) == ContentVersion::from(old);
    has_guest && current.state == DiskState::Live && current.attachment_id != old.attachment_id && !is_only_ended
}

impl DiskManager {
    /// Grows a disk that sleeps or is awake on this host.
    pub async fn resize_disk(&self, name: &DiskName, size: u64) -> Result<DiskInfo> {
        check_disk_size(size)?;
        let (disk_name, replacement) = (name.clone(), self.generate_attachment());
        let admission = Admission::new(&self.quotas, name);
        let checked_admission = admission.clone();
        let resize = move |head: &mut Head, is_awake: bool| {
            if size < head.size {
                let message = format!("cannot shrink disk {disk_name} from {} to {size} bytes", head.size);
                return Err(EngineError::InvalidArgument(message));
            }
            if size > head.size {
                check_not_suspended(&disk_name, head, "resize")?;
                checked_admission.check_growth(head, size)?;
            }
            match is_awake {
                true => protocol::head::grow_disk(head, size),
                false => protocol::head::grow_sleeping_disk(head, size, replacement),
            }
            Ok(())
        };
        let stored = admission.run_edit(|| {
            let resize = resize.clone();
            self.try_run_exclusively(name, async move |manager, name| match manager.get_unpurged_disk(&name).await {
                Some(disk) => disk.edit_head(SnapshotQuery::NONE, move |head| resize(head, true)).await,
                None => {
                    let options = ReleaseOptions { is_repetition_unsafe: true, ..RequireWrites.into() };
                    manager
                        .edit_released_head(&name, options, &SnapshotQuery::NONE, move |head| resize(head, false))
                        .await
                }
            })
        });
        Ok(DiskInfo::from(&stored.await?))
    }

    /// Keeps a released disk asleep until the next wake. Otherwise a holder that was taken over could re-attach it, and
    /// one that is restarting could resume it. With `attachment_id`, has no effect on any other attachment, and
    /// returns a content version only if the disk has exactly the writes that this attachment completed.
    ///
    /// Fails if the attachment's holder was taken over, unless `may_discard_unflushed`.
    pub async fn end_attachment(
        &self,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        may_discard_unflushed: bool,
    ) -> Result<DiskInfo> {
        let policy = if may_discard_unflushed { DiscardWrites } else { RequireWrites };
        let options = ReleaseOptions { attachment_id, ..policy.into() };
        let slept_version = Arc::new(OnceLock::new());
        let observed_version = slept_version.clone();
        let end = move |head: &mut Head| {
            let has_every_write = head.is_resumable && protocol::head::find_interrupted_attachment(head).is_none();
            if attachment_id == Some(head.attachment_id) && has_every_write {
                observed_version.get_or_init(|| ContentVersion::from(&*head));
            }
            if attachment_id.is_none_or(|id| id == head.attachment_id) {
                protocol::head::end_attachment(head);
            }
            Ok(())
        };
        let stored = self.try_run_exclusively(name, async move |manager, name| {
            manager.edit_released_head(&name, options, &SnapshotQuery::NONE, end).await
        });
        let mut info = self.catalog.describe_disk(&stored.await?).await?;
        info.content_version.take_if(|version| attachment_id.is_some() && slept_version.get() != Some(version));
        Ok(info)
    }

    /// Edits a disk that sleeps or is awake on this host. The edit sees the snapshots of `query`, and with
    /// [`RequireWrites`] every write that completed before the call.
    pub(super) async fn edit_disk(
        &self,
        name: &DiskName,
        options: ReleaseOptions,
        query: SnapshotQuery,
        edit: impl HeadEdit,
    ) -> Result<StoredHead> {
        let stored =
            self.run_exclusively(name, async move |manager, name| match manager.get_unpurged_disk(&name).await {
                Some(disk) => disk.edit_head(query, edit).await,
                None => manager.edit_released_head(&name, options, &query, edit).await,
            });
        stored.await
    }

    /// Applies a purge or a restore, which discards the disk's content, and so needs none of its records, which may be damaged.
    pub(super) async fn replace_content(
        &self,
        name: &DiskName,
        is_purge: bool,
        may_discard_unflushed: bool,
        query: SnapshotQuery,
        edit: impl HeadEdit,
    ) -> Result<StoredHead> {
        let verb = if is_purge { "delete" } else { "restore" };
        let policy = InterruptionPolicy::for_replacement(may_discard_unflushed);
        let options = ReleaseOptions { damage_policy: DamagePolicy::Ignore, is_purge, ..policy.into() };
        self.edit_sleeping_disk(name, verb, options, query, edit).await
    }

    /// Refuses a disk that is suspended, or awake on any host. `verb` names the operation in that error.
    pub(super) async fn edit_sleeping_disk(
        &self,
        name: &DiskName,
        verb: &'static str,
        options: ReleaseOptions,
        query: SnapshotQuery,
        edit: impl HeadEdit,
    ) -> Result<StoredHead> {
        let disk_name = name.clone();
        let edit = move |head: &mut Head| check_not_suspended(&disk_name, head, verb).and_then(|()| edit(head));
        let refuse = |host_name: &str| {
            EngineError::Conflict(format!("cannot {verb} disk {name}: it is awake on host {host_name}; sleep it first"))
        };
        let result =
            self.run_exclusively(name, async move |manager, name| match manager.get_unpurged_disk(&name).await {
                Some(_) => None,
                None => Some(manager.edit_released_head(&name, options, &query, edit).await),
            });
        match result.await {
            None => Err(refuse(&self.config.host_name)),
            Some(Err(EngineError::HeldElsewhere { holder: HolderInfo { host_name, .. }, .. })) => {
                Err(refuse(&host_name))
            }
            Some(result) => result,
        }
    }

    /// Like [`Self::ensure_released`]. An edit that needs no record still leaves it to the operator to abandon their log.
    async fn release_for_edit(&self, name: &DiskName, options: ReleaseOptions) -> Result<StoredHead> {
        let is_discard = options.damage_policy == DamagePolicy::Ignore;
        let result = match self.ensure_released(name, options).await {
            Ok(stored) if is_discard && !options.is_purge => {
                self.recoverer.check_record_keys(&stored).await.map(|()| stored)
            }
            result => result,
        };
        let error = match result {
            Err(error) if is_discard && error.is_log_unreadable() => error,
            result => return result,
        };
        // The head itself may be what is damaged, and healing an inconsistent store loses nothing.
        if error.is_store_inconsistent()
            || self.heads.read_live_head(Class::Control.into(), name).await?.head.holder.is_none()
        {
            return Err(error);
        }
        let message =
            format!("{error}; if the log is lost, first run `wakedisk accept-checkpoint {name} --discard-flushes`");
        Err(match error {
            EngineError::Damaged(_) => EngineError::Damaged(message),
            _ => EngineError::LogUnavailable(message),
        })
    }

    pub(super) async fn edit_released_head(
        &self,
        name: &DiskName,
        options: ReleaseOptions,
        query: &SnapshotQuery,
        edit: impl HeadEdit,
    ) -> Result<StoredHead> {
        let apply_edit = |stored: &StoredHead| {
            let mut head = stored.head.clone();
            edit(&mut head).map(|()| Some(head).filter(|head| *head != stored.head))
        };
        let mut stored = self.release_for_edit(name, options).await?;
        let requester = Class::Control.into();
        loop {
            let current = match self.heads.try_load_snapshots(requester, stored.clone(), query).await? {
                SnapshotLoad::Superseded(current) => current,
                // A repeated request reports the swap of the first, which a crash of the store may have left partial.
                SnapshotLoad::Loaded(loaded)
                    if matches!(apply_edit(&loaded), Err(EngineError::AlreadyExists(_) | EngineError::NotFound(_)))
                        && !Box::pin(self.heads.complete_head(requester, &stored)).await =>
                {
                    loaded
                }
                SnapshotLoad::Loaded(loaded) => {
                    let keep_head = || options.is_swap_required.then(|| loaded.head.clone());
                    let Some(mut head) = apply_edit(&loaded)?.or_else(keep_head) else { return Ok(loaded) };
                    check_disk_version(&loaded.key, &loaded.head)?;
                    protocol::head::clear_recovered_holder(&mut head);
                    let is_deletion = head.state != DiskState::Live;
                    let is_sleep = is_end_of_attachment(&loaded.head, &head);
                    let release = Release::prepare(&self.quotas, &loaded, &head);
                    let write = self.heads.swap_head(requester, &loaded, head).await?;
                    if let Some(holder) =
                        loaded.head.holder.as_ref().filter(|_| options.damage_policy == DamagePolicy::Ignore)
                    {
                        self.recoverer.start_clean_up(holder.log_id);
                    }
                    let current = match write {
                        HeadWrite::Written(written) => {
                            release.apply();
                            return Ok(written);
                        }
                        HeadWrite::Conflict(current) => current,
                    };
                    let may_have_landed = current.may_follow_own_swap;
                    if may_have_landed
                        && is_sleep
                        && options.attachment_id.is_none()
                        && may_follow_end_of_guest(&loaded.head, &current.head)
                    {
                        return Err(EngineError::from_unknown_outcome(name));
                    }
                    let current = self.heads.load_snapshots(requester, current, query).await?;
                    // A tombstone or a redirect has lost the fields that describe the disk.
                    let is_complete = matches!(current.head.state, DiskState::Live | DiskState::SoftDeleted);
                    // The head of another disk, or a tombstone of GC, may have taken the key of a lost head.
                    let is_same_disk = current.head.id == loaded.head.id || is_replacement_tombstone(&current.head);
                    if is_same_disk && (is_complete || is_deletion) && apply_edit(&current) == Ok(None) {
                        return Ok(current);
                    }
                    let is_outcome_unknown = may_have_landed
                        && match current.head.state {
                            _ if options.is_repetition_unsafe => true,
                            DiskState::Live => false,
                            _ if is_deletion => false,
                            // Nobody can observe the sleep of a disk that had slept with every write.
                            _ if is_sleep => !loaded.head.is_resumable || loaded.head.suspended_by.is_some(),
                            _ => {
                                let last = self.read_retained_head(current.clone(), query).await;
                                !last.is_some_and(|last| matches!(apply_edit(&last), Ok(Some(_))))
                            }
                        };
                    if is_outcome_unknown {
                        return Err(EngineError::from_unknown_outcome(name));
                    } else if !is_complete && may_have_landed {
                        // After `HeldElsewhere`, the caller would repeat the edit on a later incarnation of the name.
                        return Err(match self.heads.read_live_head(requester, name).await?.head.holder {
                            Some(_) => EngineError::from_unknown_outcome(name),
                            None => EngineError::from_missing_disk(name),
                        });
                    }
                    current
                }
            };
            stored = self.release_for_edit(name, options).await?;
            if stored.key != current.key {
                return Err(EngineError::from_missing_disk(name));
            }
        }
    }

    /// Returns the head that describes the deleted disk `stored`, if that is retained or undeleted, and readable.
    async fn read_retained_head(&self, stored: StoredHead, query: &SnapshotQuery) -> Option<StoredHead> {
        let stored = self.heads.follow_destinations(Class::Control.into(), stored).await.ok()?;
        let stored = self.heads.load_snapshots(Class::Control.into(), stored, query).await.ok()?;
        matches!(stored.head.state, DiskState::Live | DiskState::SoftDeleted).then_some(stored)
    }
}
