//! Forks: disks that start from another disk's snapshot and share its packs.
//!
//! A fork creates its pin and then confirms that the snapshot is not marked. GC sees the mark and then lists the
//! pins. One of the two therefore sees the other, and a fork never writes its parent's head.
//!
//! The pin is pending until the fork's head exists, and is completed before its creation or any use is acknowledged.
//! GC can therefore distinguish an interrupted creation from a fork whose head is lost.

use std::time::Duration;

use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, Head, Labels, Parent, Pin, PinId, Snapshot, SnapshotName};
use wakedisk_store::{Class, ETag};

use super::create::{Creation, NameState, restore_first_version};
use super::snapshots::{get_snapshot, refuse_missing_snapshot};
use super::{DiskManager, check_labels};
use crate::bucket::{HeadStore, PinStore, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::util::request_scope::{check_request_scope, run_until_request_end};

/// GC deletes the snapshot of an interrupted [`DiskManager::fork_current_content`] after this long. It exceeds the
/// difference between clocks that the store accepts.
const TEMPORARY_SNAPSHOT_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Clone)]
struct ForkSpecification {
    parent_name: DiskName,
    snapshot_name: SnapshotName,
    is_snapshot_temporary: bool,
    labels: Labels,
}

/// A fork of a release before 0.3.0 has no `parent_snapshot_name` either, but only a restore gives it `inherited_content`.
fn is_fork_of_current_content(head: &Head) -> bool {
    head.parent_snapshot_name.is_none() && head.inherited_content.is_some_and(|content| content.generation == 0)
}

/// `epoch` is no evidence: GC's maintenance and the wakes of releases before 0.4.0 raise it, and complete no pin.
pub(super) fn may_have_pending_pin(head: &Head) -> bool {
    head.parent.is_some() && !head.is_pin_completed
}

impl DiskManager {
    /// Creates the disk `name` from a snapshot, or returns it if it is already a fork of that snapshot.
    pub async fn create_fork(
        &self,
        name: &DiskName,
        parent_name: &DiskName,
        snapshot_name: &SnapshotName,
    ) -> Result<Creation> {
        self.create_labelled_fork(name, parent_name, snapshot_name, Labels::new()).await
    }

    /// Like [`Self::create_fork`]. An existing disk keeps its labels.
    pub async fn create_labelled_fork(
        &self,
        name: &DiskName,
        parent_name: &DiskName,
        snapshot_name: &SnapshotName,
        labels: Labels,
    ) -> Result<Creation> {
        check_labels(&labels)?;
        let fork = ForkSpecification {
            parent_name: parent_name.clone(),
            snapshot_name: snapshot_name.clone(),
            is_snapshot_temporary: false,
            labels,
        };
        match self.run_fork(name, fork).await {
            Err(error) => self.find_earlier_fork(name, parent_name, Some(snapshot_name), error).await,
            result => result,
        }
    }

    /// Creates the disk `name` with every completed write of a disk that sleeps or is awake on this host. Returns `name`
    /// unchanged if it already is such a fork of that disk.
    pub async fn fork_current_content(
        &self,
        name: &DiskName,
        parent_name: &DiskName,
        labels: Labels,
    ) -> Result<Creation> {
        self.fork_and_report_snapshot(name, parent_name, labels, &mut None).await
    }

    /// Like [`Self::fork_current_content`]. Sets `remaining_snapshot` to the temporary snapshot if another host has
    /// woken the parent meanwhile, so that only that host can delete it.
    pub async fn fork_and_report_snapshot(
        &self,
        name: &DiskName,
        parent_name: &DiskName,
        labels: Labels,
        remaining_snapshot: &mut Option<SnapshotName>,
    ) -> Result<Creation> {
        check_labels(&labels)?;
        let snapshot_name = loop {
            let snapshot_name = format!("fork-{:016x}", self.environment.generate_random());
            let snapshot_name: SnapshotName = snapshot_name.parse().expect("letters, digits and '-' are a valid name");
            match self.create_expiring_snapshot(parent_name, &snapshot_name, Some(TEMPORARY_SNAPSHOT_LIFETIME)).await {
                Ok(_) => break snapshot_name,
                // That snapshot is absent, and another one repeats nothing.
                Err(error) if error == EngineError::from_unknown_outcome(parent_name) => {}
                Err(error) => return self.find_earlier_fork(name, parent_name, None, error).await,
            }
        };
        let fork =
            ForkSpecification { parent_name: parent_name.clone(), snapshot_name, is_snapshot_temporary: true, labels };
        let result = self.run_fork(name, fork.clone()).await;
        match self.delete_snapshot(parent_name, &fork.snapshot_name).await {
            Ok(()) => {}
            Err(EngineError::HeldElsewhere { .. }) => *remaining_snapshot = Some(fork.snapshot_name),
            Err(error) => {
                tracing::warn!(disk = %parent_name, snapshot = %fork.snapshot_name, %error, "the snapshot is left to expire");
            }
        }
        result
    }

    /// Returns `name` if the same request has created it, and `error` says that its source cannot be forked any more.
    /// Otherwise fails with `error`.
    async fn find_earlier_fork(
        &self,
        name: &DiskName,
        parent_name: &DiskName,
        snapshot_name: Option<&SnapshotName>,
        error: EngineError,
    ) -> Result<Creation> {
        let requester = Class::Control.into();
        let parent_id = match error {
            EngineError::NotFound(_) => None,
            EngineError::UnflushedWrites { .. } => {
                Some(self.heads.read_live_head(requester, parent_name).await?.head.id)
            }
            _ => return Err(error),
        };
        let is_same_fork = |StoredHead { head, .. }: &StoredHead| {
            let is_same_parent =
                |parent: &Parent| parent.key.name == *parent_name && parent_id.is_none_or(|id| id == parent.disk_id);
            head.state == DiskState::Live
                && head.parent.as_ref().is_some_and(is_same_parent)
                && match snapshot_name {
                    Some(_) => head.parent_snapshot_name.as_ref() == snapshot_name,
                    None => is_fork_of_current_content(head),
                }
        };
        let existing = self.heads.read_newest_head(requester, name).await?.filter(is_same_fork).ok_or(error)?;
        self.complete_fork(&existing).await?;
        Ok(Creation { disk: self.describe_disk(&existing).await?, already_existed: true })
    }

    async fn run_fork(&self, name: &DiskName, fork: ForkSpecification) -> Result<Creation> {
        let result = self.run_exclusively(name, async move |manager, name| {
            loop {
                if let Some(result) = manager.try_create_fork(&name, &fork).await? {
                    return Ok::<_, EngineError>(result);
                }
            }
        });
        let (stored, already_existed) = result.await?;
        Ok(Creation { disk: self.describe_disk(&stored).await?, already_existed })
    }

    /// Returns the fork's head and whether it already existed, or `None` if another head took the chosen incarnation
    /// of `name` first.
    async fn try_create_fork(&self, name: &DiskName, fork: &ForkSpecification) -> Result<Option<(StoredHead, bool)>> {
        let ForkSpecification { parent_name, snapshot_name, is_snapshot_temporary, labels } = fork;
        let requester = Class::Control.into();
        let (first_key, mut disk_id) = (DiskKey { name: name.clone(), incarnation: 0 }, self.environment.generate_id());
        // Only a listing shows that `name` is unused, but it is slow. A name that seems unused is pinned meanwhile.
        let pin_early = async {
            let (source, first_head) = futures::join!(
                self.read_snapshot_source(parent_name, Some(snapshot_name)),
                self.heads.read_head(requester, &first_key)
            );
            let (source, body) = (source?, Pin::PendingFork(first_key.clone()));
            let pinned = match first_head {
                Ok(None) => Some(self.pin_snapshot(&source, snapshot_name, disk_id, &body).await?),
                _ => None,
            };
            Ok::<_, EngineError>((source, pinned))
        };
        let (result, existing) = futures::join!(pin_early, self.heads.list_newest_head(requester, name));
        let (source, mut pinned) = result?;
        // Rule `PinEachAttempt`.
        if let Some((pin, ..)) = pinned.take_if(|_| !matches!(existing, Ok(None))) {
            self.get_pin_store().delete_pin(pin).await;
            disk_id = self.environment.generate_id();
        }
        let snapshot = get_snapshot(parent_name, &source.head, snapshot_name)?;
        let parent = Parent { key: source.key.clone(), disk_id: source.head.id, snapshot_id: snapshot.id };
        let parent_snapshot_name = (!is_snapshot_temporary).then(|| snapshot_name.clone());
        let is_same_fork = |head: &Head| match &head.parent {
            // Each attempt has its own temporary snapshot.
            Some(other) if *is_snapshot_temporary => {
                other.disk_id == parent.disk_id && is_fork_of_current_content(head)
            }
            Some(other) => other.snapshot_id == parent.snapshot_id,
            None => false,
        };
        let existing = existing?;
        let incarnation = match self.free_name(existing.clone()).await? {
            NameState::Free { incarnation } => incarnation,
            NameState::Taken(existing) if is_same_fork(&existing.head) => {
                self.complete_fork(&existing).await?;
                return Ok(Some((*existing, true)));
            }
            NameState::Taken(_) => return Err(EngineError::AlreadyExists(format!("disk {name} already exists"))),
        };

        let key = DiskKey { name: name.clone(), incarnation };
        let empty = self.build_empty_head(snapshot.size);
        let empty = protocol::head::describe_fork(empty, disk_id, labels.clone(), parent_snapshot_name);
        let (pin, pin_etag, confirmed) = match pinned {
            Some(pinned) => pinned,
            None => self.pin_snapshot(&source, snapshot_name, disk_id, &Pin::PendingFork(key.clone())).await?,
        };
        let head = protocol::head::create_fork(empty, parent, &confirmed);
        let stored = self.create_next_head(existing, key, head.clone()).await?;
        if stored.head.id == pin.owner_id {
            // Rule `CompletePinBeforeAcknowledgement`.
            self.get_pin_store().complete_pin(pin, &pin_etag, &stored.key).await;
            self.confirm_fork_head(&stored).await?;
            return Ok(Some((restore_first_version(stored, head), false)));
        }
        // A replacement tombstone may have replaced the head that an earlier PUT of this attempt created.
        if !protocol::soft_deletion::is_replacement_tombstone(&stored.head) {
            self.get_pin_store().delete_pin(pin).await;
        }
        Ok(None)
    }

    /// Rule `CompletePinBeforeUse`: completes the pin of `head` if that is a fork whose creation may not have been
    /// acknowledged. The caller's swap of `head` then confirms that it is not lost.
    pub(super) async fn complete_pin_before_swap(&self, head: &Head) -> Result<()> {
        if !may_have_pending_pin(head) {
            return Ok(());
        }
        run_until_request_end(self.get_pin_store().complete_parent_pin(head)).await?;
        check_request_scope(&*self.environment)
    }

    /// Completes the pin of `head`, which a release before 0.4.0 may have woken, without delaying its guest.
    pub(super) fn start_pin_completion(&self, head: &Head) {
        if may_have_pending_pin(head) {
            let (store, head) = (self.store.clone(), head.clone());
            self.supervisor.spawn_task("pin completion", async move {
                PinStore { store: &store, requester: Class::Gc.into() }.complete_parent_pin(&head).await;
            });
        }
    }

    /// Completes the pin of `stored`, if that is a fork, for a request that succeeds without a swap of that head.
    pub(super) async fn complete_fork(&self, stored: &StoredHead) -> Result<()> {
        if stored.head.parent.is_none() {
            return Ok(());
        }
        if may_have_pending_pin(&stored.head) {
            run_until_request_end(self.get_pin_store().complete_parent_pin(&stored.head)).await?;
        }
        run_until_request_end(self.confirm_fork_head(stored)).await?
    }

    /// Rule `ConfirmHeadAfterCompletion`: fails if the head `fork` has been lost, since GC may then have released its
    /// pin while that was pending.
    async fn confirm_fork_head(&self, fork: &StoredHead) -> Result<()> {
        let is_fork = |head: &Head| head.id == fork.head.id || protocol::soft_deletion::is_replacement_tombstone(head);
        match self.heads.read_head(Class::Control.into(), &fork.key).await {
            Ok(stored) if stored.as_ref().is_none_or(|stored| !is_fork(&stored.head)) => {
                Err(EngineError::from_missing_object(&HeadStore::format_key(&fork.key)))
            }
            // GC releases no pin that names an unreadable head.
            _ => Ok(()),
        }
    }

    /// Pins a snapshot of `source`, and confirms that it still exists. Returns the pin, its ETag, and the snapshot as it
    /// was then: the pin does not protect a manifest that was read before it was created. Rule `ForkConfirmedManifest`.
    pub(super) async fn pin_snapshot(
        &self,
        source: &StoredHead,
        name: &SnapshotName,
        owner_id: DiskId,
        body: &Pin,
    ) -> Result<(PinId, ETag, Snapshot)> {
        let Snapshot { id: snapshot_id, size, generation, .. } = *get_snapshot(&source.key.name, &source.head, name)?;
        let pin = PinId { disk_id: source.head.id, snapshot_id, owner_id };
        let etag = self.get_pin_store().create_pin(pin, body).await?;
        let current = self.heads.read_existing_head(Class::Control.into(), &source.key).await?;
        let current = self.heads.load_snapshot_by_id(Class::Control.into(), current, snapshot_id).await?;
        // Rule `ConfirmOnlyLiveHead`: a soft-deleted head keeps snapshots that the undeleted disk may have dropped.
        if current.head.state == DiskState::Live
            && let Some(snapshot) = current.head.find_snapshot(snapshot_id).filter(|snapshot| snapshot.name.is_some())
            // A host of release 0.3.0 can create a deleted snapshot again, with its id and the disk's later content.
            && (snapshot.size, snapshot.generation) == (size, generation)
        {
            return Ok((pin, etag, snapshot.clone()));
        }
        self.get_pin_store().delete_pin(pin).await;
        Err(refuse_missing_snapshot(&source.key.name, name))
    }

    pub(super) fn get_pin_store(&self) -> PinStore<'_> {
        PinStore { store: &self.store, requester: Class::Control.into() }
    }
}
