//! A host process: its engine, its exports, and the operations that its API would serve.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{
    AttachmentId, Dependencies, Disk, DiskName, Engine, EngineError, MetricKind, Peer, Peers, WakeMode,
};

use crate::faults::Network;
use crate::guest::Guest;
use crate::memory_store::MAX_DELAY_MILLISECONDS;
use crate::oracle::{AttemptIndex, Edit, Operation, Time};
use crate::scenario::{generate_cache_capacity, generate_engine_config, generate_process_options};
use crate::world::{DiskRecord, World};
use crate::{Connection, Process};

pub struct Host {
    world: Weak<World>,
    /// Also its API URL. A restarted process has the same name.
    pub name: String,
    pub process: Process,
    pub connection: Arc<Connection>,
    pub network: Arc<Network>,
    pub cache_storage: Arc<MemoryStorage>,
    engine: OnceLock<Arc<Engine>>,
    /// Each lock serializes the operations on one disk.
    exports: Mutex<BTreeMap<DiskName, Arc<AsyncMutex<Option<Export>>>>>,
    stopping: CancellationToken,
}

struct Export {
    guest: Guest,
    /// When the first sleep since the guest last ran was called.
    sleep_started_at: Option<Time>,
}

impl Host {
    /// Starts processes until one has a running engine. The store probe can fail while there are faults.
    pub async fn start(world: &Arc<World>, name: &str) -> Arc<Self> {
        loop {
            let random = &world.random;
            let span = tracing::info_span!(parent: None, "host", message = %name, process = world.hosts.lock().len());
            let process = span.in_scope(|| Process::with_options(random.draw_u64(), generate_process_options(random)));
            let connection = world.store.connect(random.draw_u64());
            connection.set_latency(world.scenario.latency_milliseconds.clone());
            if !world.faults_stopped.is_cancelled() {
                connection.set_fault_rates(world.scenario.fault_rates);
            }
            let host = Arc::new(Self {
                world: Arc::downgrade(world),
                name: name.to_owned(),
                network: Network::attach(&connection),
                process,
                connection,
                cache_storage: Arc::default(),
                engine: OnceLock::new(),
                exports: Mutex::default(),
                stopping: CancellationToken::new(),
            });
            world.hosts.lock().push(host.clone());
            let config = generate_engine_config(random, &world.scenario, name);
            tracing::debug!(?config, "host starts");
            let dependencies = Dependencies {
                backend: host.connection.clone(),
                cache: Arc::new(Cache::with_storage(host.cache_storage.clone(), generate_cache_capacity(random))),
                environment: Arc::new(host.process.clone()),
                peers: Arc::new(SimulatedPeers { world: host.world.clone(), network: host.network.clone() }),
            };
            if let Some(Ok(engine)) = host.process.run(Engine::start(config, dependencies)).await {
                host.engine.get_or_init(|| engine);
                return host;
            }
            host.process.crash();
            sleep(Duration::from_millis(100)).await;
        }
    }

    fn get_world(&self) -> Arc<World> {
        self.world.upgrade().expect("the world outlives its tasks")
    }

    pub fn get_engine(&self) -> &Arc<Engine> {
        self.engine.get().expect("only running hosts get operations")
    }

    pub fn is_running(&self) -> bool {
        self.engine.get().is_some() && !self.process.is_crashed() && !self.stopping.is_cancelled()
    }

    pub fn get_open_disk(&self, record: &DiskRecord) -> Option<Arc<Disk>> {
        self.get_engine().get_open_disk(&record.name)
    }

    fn get_export(&self, record: &DiskRecord) -> Arc<AsyncMutex<Option<Export>>> {
        self.exports.lock().entry(record.name.clone()).or_default().clone()
    }

    /// Ends `attempt`, whose result is unknown, once this process has crashed and its last requests have arrived.
    pub fn abandon_attempt(&self, record: &Arc<DiskRecord>, attempt: AttemptIndex) {
        let (process, record) = (self.process.clone(), record.clone());
        tokio::spawn(async move {
            process.wait_until_crashed().await;
            sleep(Duration::from_millis(MAX_DELAY_MILLISECONDS + 1000)).await;
            record.oracle.lock().end_attempt(attempt, false);
        });
    }

    /// Returns `None` if the operator stops waiting for `operation`.
    async fn run_cancellable<T>(&self, operation: impl Future<Output = T>) -> Option<T> {
        let world = self.get_world();
        if world.faults_stopped.is_cancelled() || !world.random.draw_bool(world.scenario.cancellation_probability) {
            return Some(operation.await);
        }
        let result = tokio::time::timeout(world.random.draw_duration(1..2000), operation).await;
        result.inspect_err(|_| world.recorder.record_event("operation.cancelled", ())).ok()
    }

    /// Wakes the disk and starts a guest on it. Returns `None` if the result is unknown.
    pub async fn wake_disk(
        self: &Arc<Self>,
        record: &Arc<DiskRecord>,
        mode: WakeMode,
    ) -> Option<Result<(), EngineError>> {
        let (attempt, started_at) = {
            let mut oracle = record.oracle.lock();
            (oracle.begin_attempt(Operation::Seize), oracle.advance_time())
        };
        let result = self.process.run(self.clone().serve_wake(record.clone(), mode, attempt)).await.flatten();
        let world = self.get_world();
        match (&result, mode) {
            (None, _) => self.abandon_attempt(record, attempt),
            (Some(Ok(())), _) => {}
            (Some(Err(error)), _) => {
                world.recorder.record_event("wake.refused", (&record.name, error.to_string()));
                let mut oracle = record.oracle.lock();
                let is_expected = match error {
                    EngineError::HeldElsewhere { .. } | EngineError::Fenced(_) => mode != WakeMode::Force,
                    EngineError::Conflict(_) => {
                        matches!(mode, WakeMode::Resume(_)) || !oracle.must_exist_since(started_at)
                    }
                    EngineError::NotFound(_) => !oracle.must_exist_since(started_at),
                    _ => false,
                };
                if !is_expected {
                    world.report_failure(record, format!("{mode:?} wake failed: {error:?}"));
                }
                match (mode, error) {
                    (WakeMode::Force, _) | (_, EngineError::Fenced(_)) => oracle.end_attempt(attempt, false),
                    _ => oracle.discard_attempt(attempt),
                }
            }
        }
        result
    }

    async fn serve_wake(
        self: Arc<Self>,
        record: Arc<DiskRecord>,
        mode: WakeMode,
        attempt: AttemptIndex,
    ) -> Option<Result<(), EngineError>> {
        let (world, export) = (self.get_world(), self.get_export(&record));
        let mut export = export.lock().await;
        if self.stopping.is_cancelled() {
            return None;
        }
        tracing::debug!(disk = %record.name, ?mode, "wake starts");
        let disk = match self.run_cancellable(self.get_engine().wake_disk(&record.name, mode)).await? {
            Ok(disk) => disk,
            Err(error) => return Some(Err(error)),
        };
        if let Some(export) = export.as_mut().filter(|export| Arc::ptr_eq(export.guest.get_disk(), &disk)) {
            record.oracle.lock().discard_attempt(attempt);
            if export.sleep_started_at.take().is_some() {
                export.guest.start(&self.process);
            }
            return Some(Ok(()));
        }
        let epoch = disk.get_status().epoch;
        let name = match mode {
            WakeMode::Normal => "wake.normal",
            WakeMode::Force => "wake.forced",
            WakeMode::Resume(_) => "wake.resumed",
        };
        world.recorder.record_event(name, (&record.name, "epoch", epoch));
        record.attachment_ids.lock().push(disk.attachment_id());
        let mut oracle = record.oracle.lock();
        oracle.end_attempt(attempt, true);
        let session =
            world.check_result(&record, oracle.open_session(attempt, disk.id(), epoch, disk.attachment_id()))?;
        if mode == WakeMode::Resume(disk.attachment_id()) {
            world.check_result(&record, oracle.record_resumption(session))?;
        }
        drop(oracle);
        record.opened.notify_waiters();
        let mut guest = Guest::new(world, record, disk, session);
        guest.start(&self.process);
        // A replaced guest is a zombie, which runs until its requests fail.
        *export = Some(Export { guest, sleep_started_at: None });
        Some(Ok(()))
    }

    /// Drains the disk's guest and puts the disk to sleep. Returns `None` if the result is unknown.
    pub async fn sleep_disk(self: &Arc<Self>, record: &Arc<DiskRecord>) -> Option<Result<(), EngineError>> {
        self.process.run(self.clone().serve_sleep(record.clone())).await.flatten()
    }

    async fn serve_sleep(self: Arc<Self>, record: Arc<DiskRecord>) -> Option<Result<(), EngineError>> {
        let (world, export) = (self.get_world(), self.get_export(&record));
        let mut export = export.lock().await;
        if let Some(export) = export.as_mut() {
            export.guest.stop().await;
            export
                .sleep_started_at
                .get_or_insert_with(|| record.oracle.lock().open_cut_window(export.guest.get_session_index()));
        }
        tracing::debug!(disk = %record.name, "sleep starts");
        let result = self.run_cancellable(self.get_engine().sleep_disk(&record.name)).await?.map(drop);
        world.recorder.record_event(if result.is_ok() { "sleep.succeeded" } else { "sleep.failed" }, &record.name);
        if let Some(Export { guest, sleep_started_at: Some(started_at) }) = export.take() {
            guest.check_sleep(started_at, &result);
        }
        Some(result)
    }

    /// Runs an operation that cuts a generation if the disk is awake on this host.
    pub async fn run_edit<T>(&self, record: &DiskRecord, operation: impl Future<Output = T>) -> (T, Edit) {
        let export = self.get_export(record);
        let export = export.lock().await;
        let guest = export.as_ref().map(|export| &export.guest);
        let start = match guest {
            Some(guest) => record.oracle.lock().open_cut_window(guest.get_session_index()),
            None => record.oracle.lock().advance_time(),
        };
        let result = operation.await;
        let mut oracle = record.oracle.lock();
        guest.inspect(|guest| oracle.close_cut_window(guest.get_session_index(), start));
        let open_guest = guest.filter(|guest| guest.get_disk().get_status().failure.is_none());
        (result, Edit { window: start..oracle.advance_time(), session: open_guest.map(Guest::get_session_index) })
    }

    /// Puts every disk to sleep and ends the process. Returns the attachments that were open.
    pub async fn shut_down(self: &Arc<Self>) -> Vec<(Arc<DiskRecord>, AttachmentId)> {
        self.stopping.cancel();
        let records = self.get_world().get_disks();
        let get_attachment =
            |record: &Arc<DiskRecord>| Some((record.clone(), self.get_open_disk(record)?.attachment_id()));
        let attachments = records.iter().filter_map(get_attachment).collect();
        let exported = records.iter().filter(|record| self.exports.lock().contains_key(&record.name));
        join_all(exported.map(|record| self.sleep_disk(record))).await;
        let engine = self.get_engine().clone();
        self.process.run(async move { engine.shut_down().await }).await;
        self.process.crash();
        attachments
    }

    /// Stops the guest of `record` once it has made a write durable or has lost its disk.
    pub async fn finish_guest(self: &Arc<Self>, record: &DiskRecord) {
        let export = self.get_export(record);
        let finish = async move {
            if let Some(export) = export.lock().await.as_mut().filter(|export| export.sleep_started_at.is_none()) {
                export.guest.finish().await;
            }
        };
        self.process.run(finish).await;
    }

    pub fn record_metrics(&self) {
        let metrics = self.engine.get().into_iter().flat_map(|engine| engine.get_metrics());
        for metric in metrics.filter(|metric| matches!(metric.kind, MetricKind::Counter)) {
            let recorder = &self.get_world().recorder;
            recorder.add_count(metric.name, metric.value as u64);
            if metric.name == "gc_errors" && metric.value > 0.0 {
                recorder.record_failure(format!("GC on {} reported damage", self.name));
            }
        }
    }
}

struct SimulatedPeers {
    world: Weak<World>,
    network: Arc<Network>,
}

#[async_trait]
impl Peers for SimulatedPeers {
    async fn request_sleep(&self, peer: &Peer, name: &DiskName, attachment_id: AttachmentId) -> bool {
        let world = self.world.upgrade().expect("the world outlives its tasks");
        sleep(world.random.draw_duration(1..20)).await;
        let (Some(host), Some(record)) = (world.find_host(&peer.api_url), world.find_disk(name)) else { return false };
        // Unreachable holders are common, because only then does a forced wake have to fence a live host.
        if self.network.is_partitioned() || host.network.is_partitioned() || world.random.draw_bool(0.4) {
            return world.random.draw_bool(0.5) && std::future::pending().await;
        }
        host.get_open_disk(&record).is_some_and(|disk| disk.attachment_id() != attachment_id)
            || matches!(host.sleep_disk(&record).await, Some(Ok(())))
    }

    /// The peer continues when the recoverer stops waiting or crashes.
    async fn request_repack(&self, peer: &Peer, request: Bytes) -> Option<Bytes> {
        let world = self.world.upgrade().expect("the world outlives its tasks");
        sleep(world.random.draw_duration(1..world.random.choose(&[20, 20, 3000]))).await;
        let host = world.find_host(&peer.api_url).filter(|host| !host.network.is_partitioned())?;
        let (engine, binding) = (host.get_engine().clone(), peer.binding);
        let repack = async move {
            engine.verify_binding(binding).await.ok()?;
            engine.repack_share(&request).await.ok()
        };
        let response = host.process.run(repack).await??;
        (!self.network.is_partitioned()).then_some(response)
    }
}
