//! Creating, waking, listing, deleting, snapshots, forks, import and export. `docs/lifecycle.md` describes them.

mod catalog;
mod create;
mod damaged_heads;
mod delete;
mod edit;
mod export;
mod finalize;
mod fork;
mod handover;
mod holder_sweep;
mod hosts;
mod import;
mod interruption;
mod labels;
mod location;
mod lost_log;
mod release;
mod resumption;
mod snapshots;
mod suspension;
mod tombstone_lookup;
mod undelete;
mod usage;
mod wake;

use std::sync::{Arc, Weak};

use tokio::sync::OwnedMutexGuard;
use wakedisk_format::DiskName;
use wakedisk_store::{Class, Environment, Store};

pub use self::catalog::{Catalog, DeletedDiskInfo, DeletedDiskPage, DiskFilter, DiskPage};
pub(crate) use self::create::HeadCreator;
pub use self::create::{Creation, DiskSpecification};
pub use self::export::ImageExport;
pub use self::finalize::FinalizeReport;
pub(crate) use self::finalize::Finalizer;
pub use self::fork::{ForkSpecification, InheritedSnapshot};
pub use self::handover::{HandoverTarget, MovedHead, ReceivingLog};
pub(crate) use self::holder_sweep::HolderSweep;
pub use self::hosts::{HostInfo, TakeoverInfo};
pub use self::import::Import;
pub use self::labels::check_labels;
pub use self::lost_log::{FlushLoss, TakeoverState};
pub(crate) use self::resumption::resume_disk;
pub use self::snapshots::{MAX_NAMED_SNAPSHOT_COUNT, SnapshotInfo};
pub use self::undelete::describe_missing_deleted_disk;
pub use self::usage::{ContentUsage, DiskUsage, UsageCursor, UsagePage, UsageScan};
pub use self::wake::WakeMode;
use crate::bucket::{DescriptorStore, FormatGate, HeadIndex, HeadStore, HolderEntryGuard};
use crate::config::EngineConfig;
use crate::disk::{CheckpointerServices, Disk, DiskInfo, DiskServices, OpenDisks};
use crate::error::Result;
use crate::gc::Collector;
use crate::log::OwnLogs;
use crate::packs::PackStore;
use crate::prefetch::Prefetcher;
use crate::quota::Quotas;
use crate::takeover::Recoverer;
use crate::util::name_locks::NameLocks;
use crate::util::request_scope::{RequestScope, run_until_request_end};
use crate::util::reread::read_until_confirmed;
use crate::util::supervisor::Supervisor;
use crate::util::tenant_scope::check_tenant;

/// The most bytes in one import write or export read.
pub const MAX_TRANSFER_SIZE: u64 = 32 << 20;

/// The operations on disks by name. Each is cancel-safe, and retries store failures without end.
pub struct DiskManager {
    pub(crate) config: Arc<EngineConfig>,
    pub(crate) environment: Arc<dyn Environment>,
    pub(crate) supervisor: Arc<Supervisor>,
    pub(crate) store: Arc<Store>,
    pub(crate) gate: Arc<FormatGate>,
    pub(crate) heads: Arc<HeadStore>,
    pub(crate) index: Arc<HeadIndex>,
    pub(crate) descriptors: Arc<DescriptorStore>,
    pub(crate) packs: Arc<PackStore>,
    pub(crate) logs: Arc<OwnLogs>,
    pub(crate) prefetcher: Arc<Prefetcher>,
    pub(crate) recoverer: Arc<Recoverer>,
    pub(crate) disks: Arc<OpenDisks>,
    pub(crate) disk_services: Arc<DiskServices>,
    pub(crate) checkpointer_services: Arc<CheckpointerServices>,
    pub(crate) collector: Arc<Collector>,
    pub(crate) creator: HeadCreator,
    pub(crate) this: Weak<Self>,
    pub catalog: Catalog,
    pub quotas: Arc<Quotas>,
    pub(crate) name_locks: NameLocks,
}

impl DiskManager {
    pub fn get_open_disks(&self) -> Vec<Arc<Disk>> {
        self.disks.get_all()
    }

    /// Omits a disk of another tenant than that of the request. A read of its head then refuses the request.
    pub fn get_open_disk(&self, name: &DiskName) -> Option<Arc<Disk>> {
        self.disks.get(name).filter(|disk| check_tenant(name, disk.tenant().map(|tenant| &tenant.name)).is_ok())
    }

    /// Needs no store request for a disk that is awake here.
    pub async fn get_disk_info(&self, name: &DiskName) -> Result<DiskInfo> {
        if let Some(disk) = self.get_open_disk(name) {
            return Ok(disk.get_info());
        }
        self.catalog.describe_disk(&self.heads.read_live_head(Class::Control.into(), name).await?).await
    }

    /// Like [`Self::get_open_disk`], but `None` too if the disk was taken over without this host having noticed. Until
    /// that is ruled out, other hosts may have changed the head that the disk has in memory.
    pub async fn get_owned_disk(&self, name: &DiskName) -> Option<Arc<Disk>> {
        let disk = self.get_open_disk(name)?;
        disk.confirm_ownership().await.is_ok().then_some(disk)
    }

    /// Like [`Self::get_owned_disk`], but reads the head, and is `None` too if a purge has replaced it.
    pub async fn get_unpurged_disk(&self, name: &DiskName) -> Option<Arc<Disk>> {
        // An unreadable head is no evidence of a purge.
        drop(self.close_if_purged(&*self.get_open_disk(name)?).await);
        self.get_owned_disk(name).await
    }

    /// Closes `disk` if its head has another disk id, and returns whether it has. The purge of a damaged head frees the name without
    /// sealing the holder's log, so the lease does not show it.
    async fn close_if_purged(&self, disk: &Disk) -> Result<bool> {
        let read_disk_id = || async {
            self.heads.read_existing_head(Class::Control.into(), disk.key()).await.map(|stored| stored.head.id)
        };
        let is_purged = read_until_confirmed(read_disk_id, Result::is_ok).await? != disk.id();
        if is_purged {
            disk.close_after_purge().await;
        }
        Ok(is_purged)
    }

    /// Starts the write that a wake of `name` must await before its swap.
    fn prepare_wake(&self, class: Class, name: &DiskName, is_hedged: bool) -> Option<HolderEntryGuard> {
        Some(self.heads.index_writer.prepare_holder_entry(
            class,
            &self.logs.get_newest()?.get_holder(),
            name,
            is_hedged,
        ))
    }

    fn to_arc(&self) -> Arc<Self> {
        self.this.upgrade().expect("a DiskManager is only ever inside its Arc")
    }

    /// Runs `operation` after this host's earlier operations on `name`. Once it has started, it runs to completion
    /// even if the caller stops waiting, but in the caller's [`RequestScope`].
    async fn run_exclusively<T, F>(&self, name: &DiskName, operation: impl FnOnce(Arc<Self>, DiskName) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let guard = self.name_locks.lock_name(name).await;
        self.run_with_lock(guard, operation(self.to_arc(), name.clone())).await
    }

    /// Like [`Self::run_exclusively`], but does not start `operation` if the request ends while it waits for the lock.
    /// The caller may hold a lock that a stop needs, and the earlier operation may wait for the store without end.
    async fn try_run_exclusively<T, F>(
        &self,
        name: &DiskName,
        operation: impl FnOnce(Arc<Self>, DiskName) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let guard = run_until_request_end(self.name_locks.lock_name(name)).await?;
        self.run_with_lock(guard, operation(self.to_arc(), name.clone())).await
    }

    async fn run_with_lock<T: Send + 'static>(
        &self,
        guard: OwnedMutexGuard<()>,
        operation: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.environment.run_detached(RequestScope::propagate_to(async move { (operation.await, guard).0 })).await
    }
}
