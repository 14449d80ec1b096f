//! One host's engine: the construction of its components, their supervision, and its shutdown.

mod admission;
mod host_name;
mod log_servers;
mod log_stores;
mod metrics;
mod saved_cache;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use wakedisk_cache::Cache;
use wakedisk_format::{DiskName, LogId};
use wakedisk_journal::WriteJournal;
use wakedisk_log_protocol::LogServerConnector;
use wakedisk_store::{Backend, Capabilities, Class, ETag, Environment, Method, Store};

use crate::bucket::{
    DeleteError, Deleter, DescriptorStore, FormatGate, GcQueue, HeadIndex, HeadStore, IndexWriter, KeyGroup,
    LogServers, LogStore, LogStoreConnector, LogStores, Precondition, SlotStore,
};
use crate::config::{EngineConfig, StartKind};
use crate::disk::{CheckpointerServices, Disk, DiskServices, OpenDisks, WritebackServices, run_writeback};
use crate::error::Result;
use crate::fsck::{Fsck, FsckOptions, FsckReport};
use crate::gc::{Collector, GcOptions, GcReport, GcState, run_cache_erasure, start_collector};
use crate::lifecycle::{Catalog, DiskManager, FinalizeReport, Finalizer, HeadCreator, HolderSweep, resume_disk};
use crate::log::{LogCleaner, LogWriter, OwnLogs, ServerPool, run_logs};
use crate::metrics::Counters;
use crate::pacing::backlog::Backlog;
use crate::pacing::checkpoints::CheckpointBudget;
use crate::pacing::gc_rate::GcPriority;
use crate::pacing::hedging::HedgeBudget;
use crate::pacing::window::PrefetchWindow;
use crate::packs::PackStore;
use crate::packs::cache_erasure::CacheEraser;
use crate::packs::fetcher::Fetcher;
use crate::packs::reader::PackReader;
use crate::prefetch::Prefetcher;
use crate::quota::{QuotaServices, Quotas};
use crate::takeover::{
    BindingError, Goal, Peer, PeerBinding, Peers, Recoverer, Recoveries, TakeoverRequest, run_watcher,
};
use crate::tenants::{BoundStores, KeyProvider, KeyStoreAccess, TenantAdmin};
use crate::util::memory::MemoryBudget;
use crate::util::request_scope::{check_request_scope, get_remaining_request_time};
use crate::util::supervisor::Supervisor;

const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Dependencies {
    pub backend: Arc<dyn Backend>,
    /// Without it, the host can neither use log stores nor recover a log that has records in them.
    pub log_store_connector: Option<LogStoreConnector>,
    /// Without it, the host can neither use log servers nor recover a log that has records on them.
    pub log_server_connector: Option<LogServerConnector>,
    /// Without it, every operation that needs a tenant's key fails with [`EngineError::KeyUnavailable`].
    pub key_store: Option<KeyStoreAccess>,
    pub cache: Arc<Cache>,
    pub environment: Arc<dyn Environment>,
    pub peers: Arc<dyn Peers>,
}

/// Dereferences to its [`DiskManager`]. Every operation is cancel-safe, and retries store failures without end.
pub struct Engine {
    environment: Arc<dyn Environment>,
    supervisor: Arc<Supervisor>,
    counters: Arc<Counters>,
    memory: Arc<MemoryBudget>,
    store: Arc<Store>,
    own_log_stores: Vec<Arc<LogStore>>,
    server_pool: Arc<ServerPool>,
    window: Arc<PrefetchWindow>,
    fetcher: Arc<Fetcher>,
    logs: Arc<OwnLogs>,
    recoverer: Arc<Recoverer>,
    collector: Arc<Collector>,
    manager: Arc<DiskManager>,
    fsck: Fsck,
    pub tenants: TenantAdmin,
}

impl Deref for Engine {
    type Target = DiskManager;

    fn deref(&self) -> &DiskManager {
        &self.manager
    }
}

impl Engine {
    /// Checks that the store honours conditional writes, and registers this host in it.
    pub async fn start(config: EngineConfig, dependencies: Dependencies) -> Result<Arc<Self>> {
        let engine = Self::begin_start(config, dependencies).await?;
        engine.finish_start().await.map(|()| engine)
    }

    /// The first half of [`Self::start`]. Until [`Self::finish_start`] returns, the result may only read the store.
    pub async fn begin_start(mut config: EngineConfig, dependencies: Dependencies) -> Result<Arc<Self>> {
        let capabilities = admission::check_store(config.start_kind, &dependencies).await?;
        config.adapt_to_store(capabilities);
        config.adapt_to_log_servers();
        Self::start_components(Arc::new(config), dependencies, capabilities).await.map(Arc::new)
    }

    pub async fn finish_start(&self) -> Result<()> {
        self.wait_for_log().await;
        // A finalization that began before this host's log was listed does not wait for it, also that of a later release.
        // It does wait for the guests of a restart, and the predecessor checks the stage in a hand-over.
        if !self.gate.has_format_6() || self.config.start_kind == StartKind::WithoutGuests {
            self.gate.read_stage().await?;
        }
        let (descriptors, locations) = (self.descriptors.clone(), self.config.get_log_locations());
        if !locations.log_servers.is_empty() || !locations.log_stores.is_empty() {
            self.supervisor
                .spawn_task("log locations", async move { descriptors.write_log_locations(&locations).await });
        }
        if !self.gate.has_format_6() {
            self.supervisor.spawn_task("format poll", self.gate.clone().poll_until_finalized());
        }
        Ok(())
    }

    /// Constructs the components, from the lowest layer up, and spawns their services.
    async fn start_components(
        config: Arc<EngineConfig>,
        dependencies: Dependencies,
        capabilities: Capabilities,
    ) -> Result<Self> {
        let Dependencies { backend, log_store_connector, log_server_connector, key_store, cache, environment, peers } =
            dependencies;
        let supervisor = Supervisor::new(environment.clone());
        let counters = Arc::new(Counters::default());
        let memory = Arc::new(MemoryBudget::new(config.memory_limit));
        let store = Arc::new(Store::new(backend, environment.clone()).with_capabilities(capabilities));
        let (window, backlog) = (PrefetchWindow::new(), Backlog::new());
        let hedges = HedgeBudget::new(&config, store.clone(), window.clone(), backlog.clone());

        let deleter = Deleter::new(store.clone(), environment.clone());
        let gate = FormatGate::new(store.clone());
        let descriptors = DescriptorStore::new(store.clone(), hedges.clone(), environment.clone());
        let index_writer = IndexWriter::new(
            store.clone(),
            gate.clone(),
            hedges.clone(),
            environment.clone(),
            config.max_unbatched_entry_count,
        );
        let heads = HeadStore::new(
            store.clone(),
            gate.clone(),
            index_writer,
            GcQueue::new(&config.gc, store.clone(), hedges.clone(), environment.clone()),
            hedges.clone(),
            environment.clone(),
            config.index.page_snapshot_count,
        );
        let index = HeadIndex::new(store.clone(), gate.clone(), heads.clone(), deleter.clone());
        let slots = SlotStore::new(store.clone(), deleter.clone(), memory.clone());
        let log_stores = Arc::new(LogStores {
            connector: log_store_connector,
            environment: environment.clone(),
            memory: memory.clone(),
            main_slots: slots.clone(),
            connected: Mutex::default(),
        });
        let log_servers = LogServers::new(log_server_connector, config.log_servers.clone());
        let own_log_stores = log_stores.connect_all(&config.log_stores)?;
        let key_store = OptionFuture::from(
            key_store.map(|access| Box::pin(BoundStores::open(access, store.clone(), environment.clone(), &config))),
        );
        let (key_store, has_server_marker, ..) = futures::try_join!(
            async { key_store.await.transpose() },
            async { Ok(!config.log_servers.is_empty() && descriptors.has_log_server_marker().await) },
            log_stores::probe_log_stores(&own_log_stores),
            Box::pin(host_name::check_host_name(&config, &descriptors)),
            admission::check_bucket(&config, &gate, &descriptors)
        )?;
        let server_pool =
            log_servers::start_server_pool(&config, &log_servers, &gate, &descriptors, has_server_marker, &supervisor)
                .await?;

        let reader =
            PackReader { store: store.clone(), hedges, memory: memory.clone(), environment: environment.clone() };
        let keys = KeyProvider::new(key_store);
        let tenants = TenantAdmin {
            config: config.clone(),
            environment: environment.clone(),
            gate: gate.clone(),
            descriptors: descriptors.clone(),
            keys: keys.clone(),
            listed_tenants: Mutex::default(),
        };
        let packs = PackStore::new(config.clone(), reader, cache, keys.clone());
        let fetcher = packs.fetcher.clone();

        let (logs, disks) = (Arc::new(OwnLogs::default()), Arc::new(OpenDisks::default()));
        let cleaner =
            Arc::new(LogCleaner { config: config.clone(), environment: environment.clone(), slots: slots.clone() });
        let counted_disks = disks.clone();
        let log_writer = Arc::new(LogWriter {
            config: config.clone(),
            environment: environment.clone(),
            supervisor: supervisor.clone(),
            counters: counters.clone(),
            store: store.clone(),
            window: window.clone(),
            descriptors: descriptors.clone(),
            gate: gate.clone(),
            slots: slots.clone(),
            log_stores: own_log_stores.clone(),
            server_pool: server_pool.clone(),
            cleaner: cleaner.clone(),
            logs: logs.clone(),
            count_awake_disks: Box::new(move || counted_disks.get_all().len() as u64),
        });

        let prefetcher = Arc::new(Prefetcher::new(
            &config,
            environment.clone(),
            supervisor.clone(),
            store.clone(),
            window.clone(),
            backlog,
            packs.clone(),
        ));
        let recoverer = Arc::new(Recoverer {
            config: config.clone(),
            environment: environment.clone(),
            counters: counters.clone(),
            memory: memory.clone(),
            heads: heads.clone(),
            index: index.clone(),
            descriptors: descriptors.clone(),
            slots: slots.clone(),
            packs: packs.clone(),
            logs: logs.clone(),
            cleaner,
            gate: gate.clone(),
            supervisor: supervisor.clone(),
            peers,
            log_stores: log_stores.clone(),
            log_servers: log_servers.clone(),
            recoveries: Recoveries::default(),
        });
        let disk_services = Arc::new(DiskServices {
            config: config.clone(),
            environment: environment.clone(),
            supervisor: supervisor.clone(),
            counters: counters.clone(),
            memory: memory.clone(),
            store: store.clone(),
            heads: heads.clone(),
            packs: packs.clone(),
            prefetcher: prefetcher.clone(),
        });
        let checkpoint_budget = Arc::new(CheckpointBudget::new(&config));
        let checkpointer_services = Arc::new(CheckpointerServices {
            budget: checkpoint_budget.clone(),
            config: config.clone(),
            environment: environment.clone(),
            supervisor: supervisor.clone(),
            counters: counters.clone(),
            heads: heads.clone(),
            packs: packs.clone(),
            logs: logs.clone(),
            recoverer: recoverer.clone(),
        });
        let writeback_services = Arc::new(WritebackServices {
            budget: checkpoint_budget,
            store: store.clone(),
            config: config.clone(),
            counters: counters.clone(),
            memory: memory.clone(),
            logs: logs.clone(),
            server_pool: server_pool.clone(),
        });

        let collector = Arc::new(Collector {
            config: config.clone(),
            environment: environment.clone(),
            store: store.clone(),
            deleter,
            index: index.clone(),
            gate: gate.clone(),
            heads: heads.clone(),
            descriptors: descriptors.clone(),
            packs: packs.clone(),
            logs: logs.clone(),
            queue: heads.gc_queue.clone(),
            supervisor: supervisor.clone(),
            state: GcState::new(&config.gc),
        });
        let fsck = Fsck {
            permits: Default::default(),
            deleter: collector.deleter.clone(),
            index: index.clone(),
            gate: gate.clone(),
            environment: environment.clone(),
            memory: memory.clone(),
            store: store.clone(),
            heads: heads.clone(),
            descriptors: descriptors.clone(),
            log_stores,
            log_servers,
            packs: packs.clone(),
        };

        let persist_cache =
            saved_cache::persist_cache(fetcher.clone(), descriptors.clone(), gate.clone(), logs.clone());
        supervisor.spawn_service("cache persistence", persist_cache);
        supervisor.spawn_service("log writer", run_logs(log_writer));
        supervisor.spawn_service("log watcher", run_watcher(recoverer.clone()));
        supervisor.spawn_service("writeback", run_writeback(writeback_services, disks.clone()));
        let holder_sweep = HolderSweep {
            host_name: config.host_name.clone(),
            put_budget: config.put_budget,
            environment: environment.clone(),
            heads: heads.clone(),
            index: index.clone(),
            descriptors: descriptors.clone(),
            logs: logs.clone(),
            disks: disks.clone(),
        };
        supervisor.spawn_service("holder sweep", holder_sweep.run());
        if keys.has_key_store() {
            supervisor.spawn_service("tenant poll", keys.clone().poll_tenants());
        }
        start_collector(&collector);
        let open_disks = disks.clone();
        let list_open_ids = Box::new(move || open_disks.get_all().iter().map(|disk| disk.id()).collect());
        let eraser = CacheEraser { packs: packs.clone(), counters: counters.clone(), list_open_ids };
        supervisor.spawn_service("cache erasure", run_cache_erasure(collector.clone(), eraser));
        for store in own_log_stores.iter().map(|log_store| log_store.store.clone()).chain([store.clone()]) {
            supervisor.spawn_service("probe sweep", async move { store.sweep_probe_keys().await });
        }

        let quotas = Quotas::new(QuotaServices {
            environment: environment.clone(),
            supervisor: supervisor.clone(),
            store: store.clone(),
            gate: gate.clone(),
            heads: heads.clone(),
            index: index.clone(),
        });
        let manager = Arc::new_cyclic(|this| DiskManager {
            quotas,
            catalog: Catalog::new(heads.clone(), descriptors.clone(), index.clone(), supervisor.clone()),
            creator: HeadCreator::new(
                config.clone(),
                environment.clone(),
                gate.clone(),
                keys,
                heads.clone(),
                collector.clone(),
            ),
            config,
            environment: environment.clone(),
            supervisor: supervisor.clone(),
            store: store.clone(),
            gate,
            heads,
            index,
            descriptors: descriptors.clone(),
            packs,
            logs: logs.clone(),
            prefetcher,
            recoverer: recoverer.clone(),
            disks,
            disk_services,
            checkpointer_services,
            collector: collector.clone(),
            this: this.clone(),
            name_locks: Default::default(),
        });
        Ok(Self {
            own_log_stores,
            server_pool,
            environment,
            supervisor,
            counters,
            memory,
            store,
            window,
            fetcher,
            logs,
            recoverer,
            collector,
            manager,
            fsck,
            tenants,
        })
    }

    /// Opens the disk `name` for the guest of an earlier process, with every write that this guest saw complete. After
    /// an error for which [`EngineError::is_final_refusal`] is false, the journal can be opened for another attempt.
    pub async fn resume_disk(&self, name: &DiskName, journal: WriteJournal) -> Result<Arc<Disk>> {
        resume_disk(&self.manager, name, journal).await
    }

    /// Puts the remaining disks to sleep and retires this host's log.
    pub async fn shut_down(&self) -> Result<()> {
        let disks = self.get_open_disks();
        let results = futures::future::join_all(disks.iter().map(|disk| self.sleep_disk(disk.name()))).await;
        self.close_fast_tier().await;
        let log_id = self.logs.wait_for_active().await.id;
        self.logs.begin_retirement();
        let descriptor =
            self.recoverer.start_takeover(TakeoverRequest::new(log_id, Goal::Recover)).wait_for_result().await?;
        // Deleting is slow after throttling, and guests wait for a restart. The log's watchers finish what is left.
        let clean_up = self.recoverer.clean_up_own_log(log_id, &descriptor);
        let save_cache = saved_cache::save_cache(&self.fetcher, log_id, &descriptor);
        let return_grants = tokio::time::timeout(CLEAN_UP_TIMEOUT, self.quotas.shut_down());
        _ = tokio::join!(save_cache, return_grants, tokio::time::timeout(CLEAN_UP_TIMEOUT, clean_up));
        _ = tokio::time::timeout(CLEAN_UP_TIMEOUT, self.collector.store_pending_work()).await;
        self.supervisor.stop_tasks();
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Waits until a background task panics or exits unexpectedly, and returns a description. The engine has then
    /// stopped as in a crash: flushes stall, and another host takes the disks over. The caller should exit.
    pub async fn wait_for_failure(&self) -> String {
        self.supervisor.wait_for_failure().await
    }

    /// The next heartbeat records `is_draining` in the log's descriptor.
    pub fn set_draining(&self, is_draining: bool) {
        self.logs.set_draining(is_draining);
    }

    pub fn is_draining(&self) -> bool {
        self.logs.is_draining()
    }

    /// For objects that the engine does not know, so that their requests share its limits and its health.
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Deletes such objects at `keys`, for as long as the one at `required_key` has the version `etag`. Fails with
    /// [`EngineError::Conflict`] once it has not.
    pub async fn delete_objects_if(&self, keys: &[String], required_key: String, etag: ETag) -> Result<()> {
        let group = KeyGroup { keys, preconditions: &[Precondition::require_etag(required_key, etag)] };
        let result = self.collector.deleter.try_delete_keys(Class::Gc.into(), GcPriority::Sleeping, group).await;
        result.map_err(DeleteError::into_engine_error)
    }

    /// Describes the store requests of users' operations.
    pub fn get_operation_backlog(&self) -> wakedisk_store::Backlog {
        self.store.get_backlog(wakedisk_store::Class::Control)
    }

    /// Returns why requests wait for the store, if they do.
    pub fn get_store_error(&self) -> Option<String> {
        self.store.health().get_stall_cause()
    }

    /// Returns why a takeover on this host waits, and with it the operations on that log's disks.
    pub fn get_takeover_stall(&self) -> Option<String> {
        self.recoverer.get_stall_cause()
    }

    /// Returns why the cache is bypassed. That slows reads, but stalls no guest.
    pub fn get_cache_error(&self) -> Option<String> {
        let seconds = self.fetcher.detect_cache_stall()?.as_secs();
        Some(format!("the cache device has not responded for {seconds} s, and is bypassed"))
    }

    /// Returns why the store does not delete garbage. That stalls no guest.
    pub fn get_deletion_error(&self) -> Option<String> {
        let failure = self.store.health().find_failure(|failure| failure.method == Method::Delete);
        let get_validation_error = || self.collector.deleter.get_validation_error().map(|error| error.to_string());
        failure.map(|failure| failure.to_string()).or_else(get_validation_error)
    }

    /// Examines every disk now, within the rate limit, and keeps `report` up to date. Disks that are awake lose their
    /// unreferenced packs; the rest of their collection is their holder's.
    pub async fn collect_garbage(&self, options: GcOptions, report: &Mutex<GcReport>) {
        self.collector
            .collect_garbage(options, self.disks.get_all(), Box::pin(self.fsck.find_leftovers()), report)
            .await;
    }

    /// Checks the disks and their holders' logs, and keeps `report` up to date. Damage is reported there.
    pub async fn check_disks(&self, options: &FsckOptions, report: &Mutex<FsckReport>) -> Result<()> {
        self.fsck.check_disks(options, report).await
    }

    /// Has the steps of [`Self::check_disks`], which hosts can share.
    pub fn fsck(&self) -> &Fsck {
        &self.fsck
    }

    /// Moves the bucket to format 6, and keeps `report` up to date. Fails while a host of an earlier release runs.
    pub async fn finalize_bucket(&self, report: &Mutex<FinalizeReport>) -> Result<()> {
        Finalizer { manager: &self.manager, tenants: &self.tenants, report }.finalize_bucket().await
    }

    /// Deletes the pins at `pin_keys`, which [`Self::check_disks`] has reported as belonging to no head. Reads every head,
    /// and refuses them all if one may be needed.
    pub async fn release_pins(&self, pin_keys: &[String]) -> Result<()> {
        self.fsck.release_pins(pin_keys).await
    }

    /// Like [`TenantAdmin::adopt_key_store`], but first compares a key store of release 0.5.0 with the disks' data.
    pub async fn adopt_key_store(&self, previous_store_url: Option<&str>) -> Result<crate::tenants::AdoptionReport> {
        if self.tenants.has_unrecorded_keys().await? {
            Box::pin(self.fsck.check_used_keys(&self.tenants)).await?;
        }
        self.tenants.adopt_key_store(previous_store_url).await
    }

    /// Addresses the host that registered `log_id` at `api_url`.
    pub fn bind_peer(&self, api_url: &str, log_id: LogId) -> Option<Peer> {
        Peer::bind(&self.logs, api_url, log_id)
    }

    /// Checks that a request is for this process, and comes from a host of its store. Sealed logs count, because a
    /// host outlives them, so a success stays valid for the life of the process.
    pub async fn verify_binding(&self, binding: PeerBinding) -> Result<(), BindingError> {
        self.recoverer.verify_binding(binding).await
    }

    /// Keeps this process from taking over its predecessor, whose log is `log_id`, until the result is dropped.
    pub fn register_predecessor(&self, log_id: LogId) -> impl Send + use<> {
        self.recoverer.register_predecessor(log_id)
    }

    pub fn has_live_predecessor(&self) -> bool {
        self.recoverer.get_live_predecessor().is_some()
    }

    /// Answers the `request` of [`Peers::request_repack`].
    pub async fn repack_share(&self, request: &[u8]) -> Result<Bytes> {
        self.recoverer.repack_share(request).await
    }

    /// Answers the `request` of [`Peers::request_disk_updates`].
    pub async fn get_disk_updates(&self, request: &[u8]) -> Result<Bytes> {
        self.recoverer.get_disk_updates(request).await
    }

    /// Fails if the current [`crate::RequestScope`] has ended.
    pub fn check_request_scope(&self) -> Result<()> {
        check_request_scope(&*self.environment)
    }

    /// Returns the time left until the current scope's deadline.
    pub fn get_remaining_request_time(&self) -> Option<Duration> {
        get_remaining_request_time(&*self.environment)
    }

    pub fn get_boot_time(&self) -> Duration {
        self.environment.get_boot_time()
    }
}
