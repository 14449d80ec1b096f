//! Taking a name for a new head: an empty disk, an import, or the reservation of a fork or an undelete.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use wakedisk_block::SECTOR_SIZE;
use wakedisk_format::{DiskKey, DiskName, DiskState, DiskTenant, Head, Labels, MAX_DISK_SIZE, TenantName};
use wakedisk_store::{Class, Environment};

use super::{DiskManager, check_labels};
use crate::bucket::{FormatGate, HeadStore, StoredHead, describe_lost_head};
use crate::config::EngineConfig;
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::gc::Collector;
use crate::protocol;
use crate::protocol::head::Attachment;
use crate::quota::Admission;
use crate::tenants::KeyProvider;
use crate::util::name_locks::NameLocks;
use crate::util::request_scope::{check_request_scope, run_until_request_end};

/// About the time that the request which has cancelled a reservation needs to commit its own.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

pub(super) fn check_disk_size(size: u64) -> Result<()> {
    let problem = match size {
        0 => "must be positive".to_owned(),
        _ if size > MAX_DISK_SIZE => format!("exceeds the limit of {} TiB", MAX_DISK_SIZE >> 40),
        _ if !size.is_multiple_of(SECTOR_SIZE) => format!("is not a multiple of {SECTOR_SIZE}"),
        _ => return Ok(()),
    };
    Err(EngineError::InvalidArgument(format!("size of {size} bytes {problem}")))
}

/// Returns `stored` as its creator wrote it, since other requests may have changed or deleted the disk before the store's
/// response arrived. The result only describes the disk, and must not be swapped.
pub(super) fn restore_first_version(mut stored: StoredHead, first_version: Head) -> StoredHead {
    stored.head = first_version;
    stored
}

/// An empty disk to create.
#[derive(Debug, Clone)]
pub struct DiskSpecification {
    pub size: u64,
    /// An existing disk keeps its labels.
    pub labels: Labels,
    pub tenant: Option<TenantName>,
}

/// The result of a request that creates a disk unless it exists.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Creation {
    pub disk: DiskInfo,
    pub already_existed: bool,
}

/// A head that holds its key for a request, unless another request has cancelled it.
pub(super) struct Reservation<'a> {
    pub stored: StoredHead,
    /// Must yield true before the commit, because the head may have taken the key of a lost one.
    pub is_newest: BoxFuture<'a, bool>,
}

pub(super) enum NameClaim<'a> {
    Reserved(Reservation<'a>),
    /// The live head of the name.
    Taken(StoredHead),
}

/// Creates the first version of heads. An unfinished creation does not keep its name, so that an interrupted one can be
/// repeated.
pub(crate) struct HeadCreator {
    config: Arc<EngineConfig>,
    environment: Arc<dyn Environment>,
    gate: Arc<FormatGate>,
    keys: Arc<KeyProvider>,
    heads: Arc<HeadStore>,
    collector: Arc<Collector>,
    /// Keeps this host's creations, forks and undeletes of one name from cancelling one another. Taken before a disk's name lock.
    pub(super) reservation_locks: NameLocks,
}

impl HeadCreator {
    pub fn new(
        config: Arc<EngineConfig>,
        environment: Arc<dyn Environment>,
        gate: Arc<FormatGate>,
        keys: Arc<KeyProvider>,
        heads: Arc<HeadStore>,
        collector: Arc<Collector>,
    ) -> Self {
        Self { config, environment, gate, keys, heads, collector, reservation_locks: NameLocks::default() }
    }

    /// Returns the tenant of a new disk for which `name` was requested. `parent` is `Some` for a fork, and has the tenant
    /// of its parent.
    pub(super) async fn resolve_tenant(
        &self,
        name: Option<&TenantName>,
        parent: Option<Option<&DiskTenant>>,
    ) -> Result<Option<DiskTenant>> {
        match (name, parent.flatten()) {
            (Some(name), _) => {
                self.gate.require_format_5("a disk with a tenant").await?;
                Box::pin(self.keys.resolve_tenant(name, parent)).await.map(Some)
            }
            (None, Some(parent)) => Box::pin(self.keys.inherit_tenant(parent)).await.map(Some),
            (None, None) if self.config.is_encryption_required => Err(EngineError::InvalidArgument(
                "this host has --require-encryption, so a new disk needs a tenant".to_owned(),
            )),
            (None, None) => Ok(None),
        }
    }

    pub(super) fn build_empty_head(&self, size: u64) -> Head {
        let environment = &self.environment;
        let (nonce, created_at) = (environment.generate_random(), environment.get_unix_time().as_secs());
        protocol::head::create_disk(nonce, environment.generate_id(), environment.generate_id(), size, created_at)
    }

    /// Creates `head` as the next incarnation of `name` if the name is free. Returns a version of `head`, or else the
    /// live head that has the name.
    pub(super) async fn claim_name(&self, name: &DiskName, head: Head) -> Result<StoredHead> {
        let requester = Class::Control.into();
        loop {
            let incarnation = match self.heads.list_newest_head(requester, name).await? {
                None => 0,
                Some(newest) => match self.cancel_creation(newest).await? {
                    newest if newest.head.state.is_name_free() => newest.key.incarnation + 1,
                    newest => return Ok(newest),
                },
            };
            let key = DiskKey { name: name.clone(), incarnation };
            let stored = self.heads.create_head(requester, key, head.clone()).await?.into_current();
            if (stored.head.id, stored.head.state) == (head.id, DiskState::Deleted) {
                self.collector.request_collection(&stored.key);
            }
            if stored.head.state == DiskState::Live || stored.head.id == head.id {
                return Ok(stored);
            }
        }
    }

    /// Reserves `name`, and commits an empty disk once the index has it. Returns its first live version, which
    /// only describes the disk, or else the live head that has the name; and whether the disk is new.
    async fn create_live_head(&self, name: &DiskName, specification: &DiskSpecification) -> Result<(StoredHead, bool)> {
        let DiskSpecification { size, labels, tenant } = specification;
        let tenant = run_until_request_end(self.resolve_tenant(tenant.as_ref(), None)).await??;
        let _guard = run_until_request_end(self.reservation_locks.lock_name(name)).await?;
        let build_reservation = || protocol::head::reserve_fork(self.build_empty_head(*size));
        let attempt = || async {
            check_request_scope(&*self.environment)?;
            let first = self.reserve_unused_name(name, build_reservation()).await?;
            let Reservation { stored, is_newest } =
                match self.finish_reservation(name, first, build_reservation()).await? {
                    NameClaim::Reserved(reservation) => reservation,
                    NameClaim::Taken(stored) => return Ok(Some((stored, false))),
                };
            if stored.head.state != DiskState::Creating || !run_until_request_end(is_newest).await? {
                return self.abandon_reservation(stored).await.map(|()| None);
            }
            let mut head = stored.head.clone();
            protocol::head::commit_empty_disk(&mut head);
            protocol::head::set_labels(&mut head, labels.clone());
            protocol::head::set_tenant(&mut head, tenant.clone());
            let current = self.heads.swap_head(Class::Control.into(), &stored, head.clone()).await?.into_current();
            let is_committed = current.head.id == head.id && !current.head.was_never_live;
            Ok(is_committed.then(|| (restore_first_version(current, head), true)))
        };
        self.repeat_attempt(|| attempt().boxed()).await
    }

    /// Creates `head` as the first incarnation of `name`. Returns `None` if the name has been used or must be checked
    /// first, and the disk id of `head` must then not be used again.
    pub(super) async fn reserve_unused_name<'a>(
        &'a self,
        name: &'a DiskName,
        head: Head,
    ) -> Result<Option<Reservation<'a>>> {
        // Release 0.5.0 takes a reservation at the key of a lost head for that head, and frees the lost disk's records.
        if !self.gate.has_format_6() {
            return Ok(None);
        }
        let (requester, disk_id) = (Class::Control.into(), head.id);
        let key = DiskKey { name: name.clone(), incarnation: 0 };
        let write = pin!(self.heads.reserve_unchecked_key(requester, key, head));
        let (write, is_newest) =
            match select(write, self.heads.is_first_incarnation_newest(requester, name).boxed()).await {
                Either::Left(outputs) => outputs,
                Either::Right((true, write)) => (write.await, ready(true).boxed()),
                // The PUT fails, or leaves what a crash would. A later incarnation does not wait for the first.
                Either::Right((false, _)) => return Ok(None),
            };
        let (stored, is_unused) = match write {
            // A later incarnation does not depend on the first.
            Err(EngineError::Damaged(_)) => return Ok(None),
            result => result?,
        };
        let is_newest = async { is_newest.await && is_unused.await }.boxed();
        Ok((stored.head.id == disk_id).then_some(Reservation { stored, is_newest }))
    }

    /// Continues with `first`, the result of [`Self::reserve_unused_name`], or else reserves a later incarnation for `head`.
    pub(super) async fn finish_reservation<'a>(
        &self,
        name: &DiskName,
        first: Option<Reservation<'a>>,
        head: Head,
    ) -> Result<NameClaim<'a>> {
        if let Some(reservation) = first {
            return Ok(NameClaim::Reserved(reservation));
        }
        let (disk_id, stored) = (head.id, self.claim_name(name, head).await?);
        Ok(match stored.head.id == disk_id {
            true => NameClaim::Reserved(Reservation { stored, is_newest: ready(true).boxed() }),
            false => NameClaim::Taken(stored),
        })
    }

    /// Makes a tombstone of `stored` if it is `Creating`, unless its commit comes first. Returns the head's newest known
    /// version.
    pub(super) async fn cancel_creation(&self, mut stored: StoredHead) -> Result<StoredHead> {
        while stored.head.state == DiskState::Creating {
            stored = self.heads.end_creation(Class::Control.into(), &stored).await?;
            self.collector.request_collection(&stored.key);
        }
        Ok(stored)
    }

    /// Cancels this request's own reservation. One at the key of a lost head stays, and the next attempt reports that loss
    /// unless the name has a later incarnation.
    pub(super) async fn abandon_reservation(&self, stored: StoredHead) -> Result<()> {
        let loss = describe_lost_head(&stored.key);
        self.cancel_creation(stored).await.map(drop).or_else(|error| if error == loss { Ok(()) } else { Err(error) })
    }

    /// Repeats `attempt` until it has a result. The growing delays let one of several requests for a name commit before
    /// another cancels its reservation.
    pub(super) async fn repeat_attempt<'a, T>(
        &self,
        attempt: impl Fn() -> BoxFuture<'a, Result<Option<T>>>,
    ) -> Result<T> {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            if let Some(output) = attempt().await? {
                return Ok(output);
            }
            run_until_request_end(tokio::time::sleep(self.environment.add_jitter(delay))).await?;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}

impl DiskManager {
    /// Creates an empty disk, or returns the existing one if it has the same size.
    pub async fn create_disk(&self, name: &DiskName, size: u64) -> Result<Creation> {
        self.create_disk_with(name, DiskSpecification { size, labels: Labels::new(), tenant: None }).await
    }

    /// Like [`Self::create_disk`]. An existing disk must also have the same tenant.
    pub async fn create_disk_with(&self, name: &DiskName, specification: DiskSpecification) -> Result<Creation> {
        check_disk_size(specification.size)?;
        check_labels(&specification.labels)?;
        let admission = Admission::new(&self.quotas, name);
        let result = match admission.reserve_disk(specification.tenant.as_ref(), specification.size).await {
            Ok(()) => self.creator.create_live_head(name, &specification).await,
            // A repeated request needs no quota.
            Err(error @ EngineError::QuotaExceeded(_)) => {
                let stored = self.heads.read_newest_head(Class::Control.into(), name).await?;
                stored.filter(|stored| stored.head.state == DiskState::Live).map(|stored| (stored, false)).ok_or(error)
            }
            Err(error) => Err(error),
        };
        admission.finish(result.as_ref().map(|(_, is_new)| *is_new));
        let (stored, is_new) = result?;
        if is_new {
            return Ok(Creation { disk: DiskInfo::from(&stored), already_existed: false });
        } else if stored.head.get_tenant_name() != specification.tenant.as_ref() {
            return Err(EngineError::AlreadyExists(format!("disk {name} already exists with another tenant")));
        } else if stored.head.size != specification.size {
            let message = format!("disk {name} already exists with a size of {} bytes", stored.head.size);
            return Err(EngineError::AlreadyExists(message));
        }
        Ok(Creation { disk: self.catalog.describe_disk(&stored).await?, already_existed: true })
    }

    pub(super) fn generate_attachment(&self) -> Attachment {
        Attachment { id: self.environment.generate_id(), wake_nonce: self.environment.generate_random() }
    }
}
