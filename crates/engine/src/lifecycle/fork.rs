//! Forks: disks that start from another disk's snapshot and share its packs.
//!
//! A fork takes four round trips. It reserves its key while it reads the parent, creates its pin,
//! confirms that the snapshot is not marked, and commits its head. GC sees the mark and then lists the pins, so one of the two sees the
//! other. The head precedes the pin, so GC never has to conclude anything from an absent head.

mod inherited_snapshots;

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use wakedisk_block::{BlockDevice, SECTOR_SIZE};
use wakedisk_format::{
    DiskKey, DiskName, DiskState, DiskTenant, Head, Labels, ManifestRef, Parent, Pin, PinId, QuotaAmount, Snapshot,
    SnapshotName, TenantName,
};
use wakedisk_store::Class;

pub use self::inherited_snapshots::InheritedSnapshot;
use self::inherited_snapshots::{CONCURRENT_PIN_COUNT, pin_inherited_snapshots};
use super::create::{Creation, NameClaim, Reservation, restore_first_version};
use super::interruption::InterruptionPolicy::RequireWrites;
use super::snapshots::{MAX_SNAPSHOT_COUNT, get_snapshot, refuse_missing_snapshot, refuse_snapshot_over_limit};
use super::wake::Opening;
use super::{DiskManager, check_labels};
use crate::bucket::{PinStore, StoredHead};
use crate::disk::Disk;
use crate::error::{EngineError, Result};
use crate::prefetch::{WakePrefetch, preload_index};
use crate::protocol;
use crate::quota::Admission;
use crate::tenants::DiskKeys;
use crate::util::request_scope::{check_request_scope, run_until_request_end};

#[derive(Debug, Clone)]
pub struct ForkSpecification {
    pub name: DiskName,
    pub parent_name: DiskName,
    /// `None` forks every completed write of a parent that sleeps or is awake on this host.
    pub snapshot_name: Option<SnapshotName>,
    /// An existing disk keeps its labels.
    pub labels: Labels,
    /// `None` selects the parent's, unless that is shared. Another requires a parent without a tenant, or with a shared one.
    pub tenant: Option<TenantName>,
    /// Oldest first. An existing disk keeps its own.
    pub inherited_snapshots: Vec<InheritedSnapshot>,
}

impl ForkSpecification {
    /// Specifies a fork without labels or snapshots.
    pub fn new(name: &DiskName, parent_name: &DiskName, snapshot_name: Option<&SnapshotName>) -> Self {
        let (name, parent_name, snapshot_name) = (name.clone(), parent_name.clone(), snapshot_name.cloned());
        Self { name, parent_name, snapshot_name, labels: Labels::new(), tenant: None, inherited_snapshots: Vec::new() }
    }
}

/// A fork of format 1 or 2 has no `parent_snapshot_name` either, but only a restore gives it `inherited_content`.
fn is_fork_of_current_content(head: &Head) -> bool {
    head.parent_snapshot_name.is_none() && head.inherited_content.is_some_and(|content| content.generation == 0)
}

impl DiskManager {
    /// Creates the disk `name` from a snapshot, or returns it if it is already a fork of that snapshot.
    pub async fn create_fork(
        &self,
        name: &DiskName,
        parent_name: &DiskName,
        snapshot_name: &SnapshotName,
    ) -> Result<Creation> {
        self.fork_disk(ForkSpecification::new(name, parent_name, Some(snapshot_name))).await
    }

    /// Creates a fork, or returns the disk unchanged if the same request has created it.
    pub async fn fork_disk(&self, specification: ForkSpecification) -> Result<Creation> {
        Ok(ForkCreation::new(self.to_arc(), specification, false).run().await?.0)
    }

    /// Like [`Self::fork_disk`], but the swap that commits a new fork also opens it on this host. Returns no open disk if
    /// the fork existed, or if another request has changed it before the store's response.
    pub async fn fork_and_wake_disk(&self, specification: ForkSpecification) -> Result<(Creation, Option<Arc<Disk>>)> {
        ForkCreation::new(self.to_arc(), specification, true).run().await
    }

    /// Rule `ConfirmAfterPin`: returns the snapshot of `pin` if the disk at `key` still has it. The pin does not protect a
    /// manifest that was read before it was created: rule `ForkConfirmedManifest`.
    pub(super) async fn confirm_snapshot(&self, key: &DiskKey, name: &SnapshotName, pin: PinId) -> Result<Snapshot> {
        // No other request overlaps this one, and six more GETs save as much time as two more PUTs.
        let current = match self.heads.read_hedged_head(Class::Control.into(), key, usize::MAX).await? {
            Some(current) => current,
            None => self.heads.read_existing_head(Class::Control.into(), key).await?,
        };
        let current = self.heads.load_snapshot_by_id(Class::Control.into(), current, pin.snapshot_id).await?;
        // Rule `ConfirmOnlyLiveHead`: a soft-deleted head keeps snapshots that the undeleted disk may have dropped.
        let is_usable = |snapshot: &&Snapshot| snapshot.name.is_some() && current.head.state == DiskState::Live;
        let snapshot = current.head.find_snapshot(pin.snapshot_id).filter(is_usable);
        snapshot.cloned().ok_or_else(|| refuse_missing_snapshot(&key.name, name))
    }

    pub(super) fn get_pin_store(&self) -> PinStore<'_> {
        PinStore { store: &self.store, requester: Class::Control.into() }
    }
}

/// One request for a fork.
struct ForkCreation {
    manager: Arc<DiskManager>,
    specification: ForkSpecification,
    is_woken: bool,
    admission: Arc<Admission>,
}

struct Source {
    parent: Parent,
    /// That of the fork.
    tenant: Option<DiskTenant>,
    /// Of a named snapshot. It is not confirmed, so it is only prefetched.
    manifest: Option<ManifestRef>,
}

struct Fork {
    /// Only describes the disk.
    stored: StoredHead,
    already_existed: bool,
    disk: Option<Arc<Disk>>,
}

impl ForkCreation {
    fn new(manager: Arc<DiskManager>, specification: ForkSpecification, is_woken: bool) -> Self {
        Self { admission: Admission::new(&manager.quotas, &specification.name), manager, specification, is_woken }
    }

    async fn run(self) -> Result<(Creation, Option<Arc<Disk>>)> {
        check_labels(&self.specification.labels)?;
        self.manager.heads.hedges.add_start_credit();
        let manager = self.manager.clone();
        let lock = manager.creator.reservation_locks.lock_name(&self.specification.name);
        let guard = run_until_request_end(lock).await?;
        let create = async move {
            // Most forks are woken at once, on the host that has created them.
            let _entry = self.manager.prepare_wake(Class::Control, &self.specification.name, false);
            let result = self.manager.creator.repeat_attempt(|| self.try_create_fork().boxed()).await;
            self.admission.finish(result.as_ref().map(|fork| !fork.already_existed));
            match result {
                Err(error) => self.find_earlier_fork(error).await,
                result => result,
            }
        };
        let Fork { stored, already_existed, disk } = manager.run_with_lock(guard, create.boxed()).await?;
        let info = match &disk {
            Some(disk) => disk.get_info(),
            None => manager.catalog.describe_disk(&stored).await?,
        };
        Ok((Creation { disk: info, already_existed }, disk))
    }

    /// Returns `None` if another request has cancelled the reservation, or has replaced the parent.
    async fn try_create_fork(&self) -> Result<Option<Fork>> {
        let (creator, name) = (&self.manager.creator, &self.specification.name);
        let (source, first) = self.read_source_and_reserve_name().boxed().await?;
        let Reservation { mut stored, is_newest } =
            match creator.finish_reservation(name, first, self.build_reservation()).await? {
                NameClaim::Reserved(reservation) => reservation,
                NameClaim::Taken(stored) => return self.accept_existing_disk(stored, &source.parent).map(Some),
            };
        if stored.head.state != DiskState::Creating {
            return Ok(None);
        }
        self.manager.heads.index_writer.prepare_labels(Class::Control.into(), &mut stored, &self.specification.labels);
        let Source { parent, tenant, manifest } = source;
        let tenant_name = tenant.as_ref().map(|tenant| &tenant.name);
        self.manager.heads.index_writer.start_tenant_entry(Class::Control.into(), &mut stored, tenant_name);
        let keys = match self.manager.packs.keys.load_tenant_keys(stored.head.id, tenant.as_ref()).await {
            Ok(keys) => keys,
            Err(error) => return creator.abandon_reservation(stored).await.and(Err(error)),
        };
        let prefetch = manifest
            .filter(|_| self.is_woken)
            .map(|manifest| Opening::start_prefetch(&self.manager, stored.head.id, &keys, &manifest));
        let pin = PinId { disk_id: parent.disk_id, snapshot_id: parent.snapshot_id, owner_id: stored.head.id };
        let write_markers = self.manager.heads.write_incarnation_markers(Class::Control.into(), &stored);
        let prepare_commit = async {
            let (head, is_newest, ()) =
                futures::join!(self.pin_snapshot(&stored, parent.clone(), pin), is_newest, write_markers);
            let head = head?.filter(|_| is_newest);
            if let Some((head, _)) = &head {
                // The parent may have grown since it was read.
                self.admission.reserve_amount(tenant_name, QuotaAmount::from_disk(head.size)).await?;
            }
            check_request_scope(&*self.manager.environment).map(|()| head)
        };
        match run_until_request_end(prepare_commit.boxed()).await.flatten() {
            Ok(Some((mut head, pins))) => {
                protocol::head::set_tenant(&mut head, tenant);
                let fork = self.commit_fork(&stored, head, pin, keys, prefetch).boxed().await?;
                Ok(fork.inspect(|_| self.start_pin_copies(pins, Pin::Fork(stored.key))))
            }
            result => {
                let (cancellation, ()) =
                    futures::join!(creator.abandon_reservation(stored), self.delete_pin(&parent, pin));
                cancellation.and(result).map(|_| None)
            }
        }
    }

    /// Rule `CopyEachPin`. The copies follow the commit, and so also show it. The audit adds those that a crash prevents.
    fn start_pin_copies(&self, pins: Vec<PinId>, body: Pin) {
        let manager = self.manager.clone();
        self.manager.environment.spawn(async move {
            let create_copy = |pin| manager.get_pin_store().create_pin_copy(pin, &body);
            stream::iter(pins).for_each_concurrent(CONCURRENT_PIN_COUNT, create_copy).await;
        });
    }

    /// Rule `KeepPinWhileUndecided`: the owner of `pin` is known never to be committed.
    async fn delete_pin(&self, parent: &Parent, pin: PinId) {
        // GC releases the pin too, so a request that has ended need not wait.
        drop(run_until_request_end(self.manager.get_pin_store().delete_pin(pin)).await);
        self.manager.collector.request_collection(&parent.key);
    }

    fn build_reservation(&self) -> Head {
        protocol::head::reserve_fork(self.manager.creator.build_empty_head(SECTOR_SIZE))
    }

    /// Returns the snapshot to pin, and the reservation if the name has never been used.
    async fn read_source_and_reserve_name(&self) -> Result<(Source, Option<Reservation<'_>>)> {
        let ForkSpecification { name, parent_name, snapshot_name, .. } = &self.specification;
        check_request_scope(&*self.manager.environment)?;
        let reserve_name = self.manager.creator.reserve_unused_name(name, self.build_reservation());
        let Some(snapshot_name) = snapshot_name else {
            // A request that must be forwarded to the parent's holder leaves the name unused.
            return Ok((self.resolve_current_source().await?, reserve_name.await?));
        };
        let read_parent = async {
            let StoredHead { key, head, .. } =
                self.manager.read_snapshot_source(parent_name, Some(snapshot_name)).await?;
            let Snapshot { id: snapshot_id, manifest, size, .. } =
                get_snapshot(parent_name, &head, snapshot_name)?.clone();
            preload_index(&self.manager.prefetcher, &manifest);
            let tenant = self.admit_fork(head.tenant.as_ref(), size).await?;
            Ok(Source { parent: Parent { key, disk_id: head.id, snapshot_id }, tenant, manifest: Some(manifest) })
        };
        // A request that a quota refuses leaves no tombstone.
        if self.manager.quotas.has_limit(name, self.specification.tenant.as_ref()) {
            return Ok((read_parent.await?, reserve_name.await?));
        }
        match futures::join!(read_parent, reserve_name) {
            (Err(error), Ok(Some(reservation))) => {
                self.manager.creator.abandon_reservation(reservation.stored).await.and(Err(error))
            }
            (parent, reservation) => Ok((parent?, reservation?)),
        }
    }

    /// Reserves the quota for a fork of `size` bytes whose parent has the tenant `parent`, and returns the fork's tenant.
    async fn admit_fork(&self, parent: Option<&DiskTenant>, size: u64) -> Result<Option<DiskTenant>> {
        let tenant = self.manager.creator.resolve_tenant(self.specification.tenant.as_ref(), Some(parent));
        let tenant = run_until_request_end(tenant).await??;
        let reserve = self.admission.reserve_disk(tenant.as_ref().map(|tenant| &tenant.name), size);
        reserve.boxed().await.map(|()| tenant)
    }

    /// Returns the parent with the id of a snapshot that it does not have yet.
    async fn resolve_current_source(&self) -> Result<Source> {
        let (manager, parent_name) = (&self.manager, &self.specification.parent_name);
        let identify_disk = |disk: Arc<Disk>| (disk.key().clone(), disk.id(), disk.tenant().cloned(), disk.size());
        let read_parent = async move |manager: Arc<DiskManager>, name| match manager.get_open_disk(&name) {
            Some(disk) => Ok(identify_disk(disk)),
            None => {
                let StoredHead { key, head, .. } = manager.ensure_released(&name, RequireWrites.into()).await?;
                Ok((key, head.id, head.tenant, head.size))
            }
        };
        let (key, disk_id, parent_tenant, size) = match manager.get_open_disk(parent_name) {
            Some(disk) => identify_disk(disk),
            None => manager.try_run_exclusively(parent_name, read_parent).await?,
        };
        let parent = Parent { key, disk_id, snapshot_id: manager.environment.generate_id() };
        Ok(Source { parent, tenant: self.admit_fork(parent_tenant.as_ref(), size).await?, manifest: None })
    }

    /// Creates `pin`, and returns the live version of `reservation` with all its pins, or `None` if the attempt must be repeated.
    async fn pin_snapshot(
        &self,
        reservation: &StoredHead,
        mut parent: Parent,
        pin: PinId,
    ) -> Result<Option<(Head, Vec<PinId>)>> {
        let (manager, body) = (&self.manager, Pin::Fork(reservation.key.clone()));
        check_request_scope(&*manager.environment)?;
        if self.specification.snapshot_name.is_none() {
            self.start_parent_upload();
        }
        manager.get_pin_store().create_pin(pin, &body, Some(&manager.heads.hedges)).await;
        let snapshot = match &self.specification.snapshot_name {
            Some(snapshot_name) => Some(manager.confirm_snapshot(&parent.key, snapshot_name, pin).await?),
            None => self.add_marked_snapshot(&mut parent).await?,
        };
        let inherited = &self.specification.inherited_snapshots;
        let (snapshots, other_pins) =
            Box::pin(pin_inherited_snapshots(manager, reservation, &parent, inherited)).await?;
        Ok(snapshot.map(|snapshot| {
            let mut head = reservation.head.clone();
            protocol::head::commit_fork(&mut head, parent, &snapshot);
            protocol::head::inherit_snapshots(&mut head, snapshots);
            protocol::head::set_labels(&mut head, self.specification.labels.clone());
            (head, [vec![pin], other_pins].concat())
        }))
    }

    /// Uploads the writes of a parent that is awake here, so that [`Self::add_marked_snapshot`] only has to swap its head.
    fn start_parent_upload(&self) {
        let (manager, name) = (&self.manager, &self.specification.parent_name);
        // A parent that other requests wait for is not given further work.
        if let Some(guard) = manager.name_locks.lock_name(name).now_or_never()
            && let Some(disk) = manager.get_open_disk(name)
        {
            manager.environment.spawn(async move { drop((disk.upload_completed_writes().await, guard)) });
        }
    }

    /// Rule `PinBeforeMarkedSnapshot`: gives `parent` the pinned snapshot. It is marked from the start, so it ends with its
    /// pin, however the request ends. Returns `None` if the name belongs to another disk, or the outcome is unknown.
    async fn add_marked_snapshot(&self, parent: &mut Parent) -> Result<Option<Snapshot>> {
        let (manager, name) = (&self.manager, &self.specification.parent_name);
        let stored = match manager.add_snapshot(name, parent.snapshot_id, None, None, RequireWrites).await {
            // A snapshot with another id repeats nothing.
            Err(error) if error == EngineError::from_unknown_outcome(name) => return Ok(None),
            result => manager.heads.load_snapshot_by_id(Class::Control.into(), result?, parent.snapshot_id).await?,
        };
        if stored.head.count_snapshots() > MAX_SNAPSHOT_COUNT {
            manager.collector.request_collection(&stored.key);
            return Err(refuse_snapshot_over_limit(name));
        }
        parent.key = stored.key;
        Ok(stored.head.find_snapshot(parent.snapshot_id).filter(|_| stored.head.id == parent.disk_id).cloned())
    }

    /// Swaps `reservation` to `head`. Returns `None` if the reservation has been cancelled or replaced.
    async fn commit_fork(
        &self,
        reservation: &StoredHead,
        head: Head,
        pin: PinId,
        keys: DiskKeys,
        prefetch: Option<WakePrefetch>,
    ) -> Result<Option<Fork>> {
        let manager = &self.manager;
        let (stored, disk) = match self.is_woken {
            true => self.commit_and_open_disk(reservation.clone(), head.clone(), keys, prefetch).await?,
            false => {
                (manager.heads.swap_head(Class::Control.into(), reservation, head.clone()).await?.into_current(), None)
            }
        };
        // Another id has replaced a lost or damaged head, which may have been the committed one. The pin then stays.
        if stored.head.id != head.id {
            return Ok(None);
        } else if stored.head.was_never_live {
            self.delete_pin(head.parent.as_ref().expect("a fork has a parent"), pin).await;
            return Ok(None);
        }
        Ok(Some(Fork { stored: restore_first_version(stored, head), already_existed: false, disk }))
    }

    /// Swaps `reservation` to the live `head`, with this host as its holder. Returns the head's next version, and the open
    /// disk unless another swap has preceded or followed that one.
    async fn commit_and_open_disk(
        &self,
        reservation: StoredHead,
        head: Head,
        keys: DiskKeys,
        prefetch: Option<WakePrefetch>,
    ) -> Result<(StoredHead, Option<Arc<Disk>>)> {
        let commit = async move |manager: Arc<DiskManager>, name| {
            // This host may not have noticed that it lost the previous disk of that name.
            if manager.confirm_open_disk(&name, None).await?.is_some() {
                let write = manager.heads.swap_head(Class::Control.into(), &reservation, head).await?;
                return Ok((write.into_current(), None));
            }
            let opening = Opening {
                manager: &manager,
                class: Class::Control,
                attachment: manager.generate_attachment(),
                keys,
                prefetch,
            };
            let (write, disk) = opening.swap_head(&reservation, head).await?;
            Ok((write.into_current(), disk))
        };
        self.manager.try_run_exclusively(&self.specification.name, commit).await
    }

    fn has_requested_tenant(&self, head: &Head) -> bool {
        self.specification.tenant.as_ref().is_none_or(|name| head.get_tenant_name() == Some(name))
    }

    /// Fails unless the live head `stored` is a fork of `parent` that the same request has created.
    fn accept_existing_disk(&self, stored: StoredHead, parent: &Parent) -> Result<Fork> {
        let is_same_fork = stored.head.parent.as_ref().is_some_and(|other| match self.specification.snapshot_name {
            Some(_) => other.snapshot_id == parent.snapshot_id,
            None => other.disk_id == parent.disk_id && is_fork_of_current_content(&stored.head),
        });
        match is_same_fork && self.has_requested_tenant(&stored.head) {
            true => Ok(Fork { stored, already_existed: true, disk: None }),
            false => Err(EngineError::AlreadyExists(format!("disk {} already exists", stored.key.name))),
        }
    }

    /// Returns the source as it is now. The current content has the `snapshot_id` 0.
    async fn read_parent_link(&self) -> Result<Parent> {
        let ForkSpecification { parent_name, snapshot_name, .. } = &self.specification;
        let StoredHead { key, head, .. } =
            self.manager.read_snapshot_source(parent_name, snapshot_name.as_ref()).await?;
        let snapshot = snapshot_name.as_ref().map(|name| get_snapshot(parent_name, &head, name)).transpose()?;
        Ok(Parent { key, disk_id: head.id, snapshot_id: snapshot.map_or(0.into(), |snapshot| snapshot.id) })
    }

    /// Returns the fork if the same request has created it, and `error` says that its source cannot be forked any more.
    /// Otherwise fails with `error`.
    async fn find_earlier_fork(&self, error: EngineError) -> Result<Fork> {
        let ForkSpecification { name, parent_name, snapshot_name, .. } = &self.specification;
        let (heads, requester) = (&self.manager.heads, Class::Control.into());
        let parent_id = match error {
            EngineError::NotFound(_) => None,
            EngineError::QuotaExceeded(_) => match self.read_parent_link().await {
                Ok(parent) => {
                    let stored = heads.read_newest_head(requester, name).await?;
                    let stored = stored.filter(|stored| stored.head.state == DiskState::Live).ok_or(error)?;
                    return self.accept_existing_disk(stored, &parent);
                }
                Err(EngineError::NotFound(_)) => None,
                Err(error) => return Err(error),
            },
            EngineError::UnflushedWrites { .. } => Some(self.read_parent_link().await?.disk_id),
            _ => return Err(error),
        };
        let is_same_fork = |StoredHead { head, .. }: &StoredHead| {
            let is_same_parent =
                |parent: &Parent| parent.key.name == *parent_name && parent_id.is_none_or(|id| id == parent.disk_id);
            head.state == DiskState::Live
                && self.has_requested_tenant(head)
                && head.parent.as_ref().is_some_and(is_same_parent)
                && match snapshot_name {
                    Some(_) => head.parent_snapshot_name == *snapshot_name,
                    None => is_fork_of_current_content(head),
                }
        };
        let stored = heads.read_newest_head(requester, name).await?.filter(is_same_fork).ok_or(error)?;
        Ok(Fork { stored, already_existed: true, disk: None })
    }
}
