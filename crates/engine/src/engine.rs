//! One host's engine: its start, its open disks and its shutdown.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_format::DiskName;
use wakedisk_store::{Class, Method, probe_store};

use crate::config::{Dependencies, EngineConfig};
use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::name_locks::NameLocks;
use crate::{Disk, RequestScope, catalog, gc, log, takeover, writeback};

const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// Every operation is cancel-safe, and retries store failures without end.
pub struct Engine {
    this: Weak<Engine>,
    pub(crate) context: Arc<Context>,
    pub(crate) head_cache: catalog::HeadCache,
    disks: Mutex<BTreeMap<DiskName, Arc<Disk>>>,
    name_locks: NameLocks,
    is_draining: AtomicBool,
    is_retiring: AtomicBool,
}

impl Engine {
    /// Checks that the store honours conditional writes, and registers this host in it.
    pub async fn start(config: EngineConfig, dependencies: Dependencies) -> Result<Arc<Self>> {
        probe_store(&*dependencies.backend, &*dependencies.environment)
            .await
            .map_err(|error| EngineError::Store(error.to_string()))?;
        let context = Context::new(config, dependencies);
        let engine = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            context,
            head_cache: catalog::HeadCache::default(),
            disks: Mutex::default(),
            name_locks: NameLocks::default(),
            is_draining: AtomicBool::new(false),
            is_retiring: AtomicBool::new(false),
        });
        engine.context.spawn_background(log::run_logs(engine.clone()));
        engine.context.spawn_background(takeover::run_watcher(engine.context.clone()));
        engine.context.spawn_background(writeback::run_writeback(engine.clone()));
        gc::start_collector(&engine.context);
        engine.context.logs.wait_for_active().await;
        Ok(engine)
    }

    /// Puts the remaining disks to sleep and retires this host's log.
    pub async fn shut_down(&self) -> Result<()> {
        let disks = self.get_open_disks();
        let results = futures::future::join_all(disks.iter().map(|disk| self.sleep_disk(disk.name()))).await;
        let log_id = self.context.logs.wait_for_active().await.id;
        self.is_retiring.store(true, Relaxed);
        let descriptor = self.context.start_recovery(log_id, None, None).await?;
        // Deleting is slow after throttling, and guests wait for a restart. The log's watchers finish what is left.
        let clean_up = self.context.clean_up_log(Class::Control, log_id, &descriptor);
        _ = tokio::time::timeout(CLEAN_UP_TIMEOUT, clean_up).await;
        self.context.shutdown.cancel();
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    pub(crate) fn is_retiring(&self) -> bool {
        self.is_retiring.load(Relaxed)
    }

    /// The next heartbeat records `is_draining` in the log's descriptor.
    pub fn set_draining(&self, is_draining: bool) {
        self.is_draining.store(is_draining, Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    /// Returns why requests wait for the store, if they do.
    pub fn get_store_error(&self) -> Option<String> {
        self.context.store.health().get_stall_cause()
    }

    /// Returns why the store does not delete garbage. That stalls no guest.
    pub fn get_deletion_error(&self) -> Option<String> {
        let failure = self.context.store.health().find_failure(|failure| failure.method == Method::Delete);
        failure.map(|failure| failure.to_string())
    }

    pub fn get_open_disks(&self) -> Vec<Arc<Disk>> {
        let mut disks = self.disks.lock();
        disks.retain(|_, disk| !disk.is_closed());
        disks.values().cloned().collect()
    }

    pub fn get_open_disk(&self, name: &DiskName) -> Option<Arc<Disk>> {
        self.disks.lock().get(name).filter(|disk| !disk.is_closed()).cloned()
    }

    /// Like [`Self::get_open_disk`], but `None` too if the disk was taken over without this host having noticed. Until
    /// that is ruled out, other hosts may have changed the head that the disk has in memory.
    pub async fn get_owned_disk(&self, name: &DiskName) -> Option<Arc<Disk>> {
        let disk = self.get_open_disk(name)?;
        disk.confirm_ownership().await.is_ok().then_some(disk)
    }

    pub(crate) fn register_disk(&self, disk: Arc<Disk>) {
        self.disks.lock().insert(disk.name().clone(), disk);
    }

    /// Runs `operation` after this host's earlier operations on `name`. Once it has started, it runs to completion
    /// even if the caller stops waiting, but in the caller's [`RequestScope`].
    pub(crate) async fn run_exclusively<T, F>(
        &self,
        name: &DiskName,
        operation: impl FnOnce(Arc<Self>, DiskName) -> F,
    ) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let guard = self.name_locks.lock_name(name).await;
        let operation = operation(self.this.upgrade().expect("an Engine is only ever inside its Arc"), name.clone());
        self.context
            .environment
            .run_detached(RequestScope::propagate_to(async move { (operation.await, guard).0 }))
            .await
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.context.logs.clear();
    }
}
