//! A host process, which runs the production daemon.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::Router;
use az::StrictAs;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{Client, ClientOptions};
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{AttachmentId, Disk, DiskName, Engine, MetricKind};
use wakedisk_host::{AcceptedTokens, Daemon, DaemonDependencies, TokenTable};
use wakedisk_test_support::LogServerConnections;

use crate::api_observer::{DiskRequest, observe_disk_request};
use crate::faults::{Network, connect_log_servers, crash_at_random_step};
use crate::request_trace::RequestTrace;
use crate::scenario::{generate_cache_capacity, generate_daemon_config, generate_process_options};
use crate::sockets::MemorySockets;
use crate::transport::MemoryTransport;
use crate::world::{DiskRecord, World};
use crate::{Connection, FaultRates, Process, ZoneConnections};

const API_TOKEN: &str = "simulator";
/// Of a process that has journals to resume.
const RESUMPTION_CRASH_PROBABILITY: f64 = 0.3;

pub struct Host {
    world: Weak<World>,
    /// Also the authority of its API URL. A restarted process has the same name.
    pub name: String,
    pub process: Process,
    pub connection: Arc<Connection>,
    key_connection: Option<Arc<Connection>>,
    zone_connections: ZoneConnections,
    server_connections: Option<LogServerConnections>,
    pub network: Arc<Network>,
    /// Applies only to its requests to log stores.
    pub log_store_network: Arc<Network>,
    pub cache_storage: Arc<MemoryStorage>,
    pub sockets: Arc<MemorySockets>,
    /// An operator's client of the API.
    pub client: Client,
    /// Whether a drain or a shutdown has ever started.
    pub may_refuse_wakes: AtomicBool,
    pub has_drained: AtomicBool,
    /// The process has suspended all its disks, and ended.
    is_shut_down: AtomicBool,
    /// For each disk, the wakes without a definite result. Each may have changed the head without binding a socket.
    pub pending_wake_counts: Mutex<BTreeMap<DiskName, u64>>,
    /// The requests to undo a drain that have arrived, and those that have finished.
    pub started_undo_count: AtomicU64,
    pub finished_undo_count: AtomicU64,
    daemon: OnceLock<Arc<Daemon>>,
    router: OnceLock<Router>,
    pub is_stopping: AtomicBool,
    is_handing_over: AtomicBool,
    /// Whether its settings name the log servers, and enable GC.
    pub sweeps_streams: AtomicBool,
}

impl Host {
    /// Starts processes until one serves its API. The store probe can fail while there are faults.
    pub async fn start(world: &Arc<World>, name: &str) -> Arc<Self> {
        loop {
            let host = Self::start_daemon(world, name).await;
            if host.resume_attachments().await {
                host.start_listening();
                return host;
            }
        }
    }

    /// Starts processes until one has a daemon.
    pub async fn start_daemon(world: &Arc<World>, name: &str) -> Arc<Self> {
        loop {
            let (host, random) = (Self::create_process(world, name), &world.random);
            let mut config = generate_daemon_config(random, &world.scenario, name);
            if let Some(fleet) = world.log_servers.as_ref().filter(|_| random.draw_bool(0.9)) {
                config.engine.log_servers = fleet.servers.list_urls();
                host.sweeps_streams.store(config.engine.gc.is_enabled, Relaxed);
            }
            tracing::debug!(config = ?config.engine, "host starts");
            let dependencies = DaemonDependencies {
                key_store: world
                    .tenants
                    .as_ref()
                    .zip(host.key_connection.clone())
                    .map(|(tenants, connection)| tenants.create_access(connection)),
                log_store_connector: Some(host.zone_connections.create_connector()),
                log_server_connector: host.server_connections.as_ref().map(LogServerConnections::create_connector),
                backend: host.connection.clone(),
                cache: Arc::new(Cache::with_storage(host.cache_storage.clone(), generate_cache_capacity(random))),
                environment: Arc::new(host.process.clone()),
                sockets: host.sockets.clone(),
                transport: Some(Arc::new(MemoryTransport {
                    world: host.world.clone(),
                    sender: Some(host.network.clone()),
                })),
            };
            if let Some(Ok(daemon)) = host.process.run(Daemon::start(config, API_TOKEN, dependencies)).await {
                host.daemon.get_or_init(|| daemon);
                return host;
            }
            host.process.crash();
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn start_listening(&self) {
        let tokens =
            AcceptedTokens::new(TokenTable::from_host_token(API_TOKEN.to_owned()).expect("the token is valid"));
        self.router.get_or_init(|| wakedisk_host::build_router(self.get_daemon().clone(), tokens));
        self.get_world().quota.iter().for_each(|quota| self.get_daemon().set_quotas(quota.get_limits()));
        self.is_handing_over.store(false, Relaxed);
        self.is_stopping.store(false, Relaxed);
    }

    /// Exempts the process from new operations and faults. Returns false if it is not running.
    pub fn begin_upgrade(&self) -> bool {
        self.is_running() && !self.is_stopping.swap(true, Relaxed)
    }

    /// Requests that have arrived continue.
    pub fn stop_listening(&self) {
        self.may_refuse_wakes.store(true, Relaxed);
        self.is_handing_over.store(true, Relaxed);
    }

    fn create_process(world: &Arc<World>, name: &str) -> Arc<Self> {
        let random = &world.random;
        let span = tracing::info_span!(parent: None, "host", message = %name, process = world.hosts.lock().len());
        let process = span.in_scope(|| Process::with_options(random.draw_u64(), generate_process_options(random)));
        let connection = world.store.connect(random.draw_u64());
        connection.set_latency(world.scenario.latency_milliseconds.clone());
        let (network, log_store_network) = <(Arc<Network>, Arc<Network>)>::default();
        Network::attach_all(vec![network.clone()], &connection);
        let zone_connections = world.zones.connect(world.hosts.lock().len() as u64);
        for (connection, zone_network) in zone_connections.0.iter().zip(&world.zone_networks) {
            // A host that is cut off from the main bucket may still reach some zones.
            let is_shared = world.scenario.erasable_zone.is_some() && random.draw_bool(0.4);
            Network::attach_all(
                [&log_store_network, zone_network].into_iter().chain(is_shared.then_some(&network)).cloned().collect(),
                connection,
            );
        }
        let key_connection = world.tenants.as_ref().map(|tenants| {
            let connection = tenants.key_store.connect(random.draw_u64());
            connection.set_latency(world.scenario.latency_milliseconds.clone());
            Network::attach_all(vec![tenants.network.clone(), network.clone()], &connection);
            connection
        });
        let predecessor = world.hosts.lock().iter().find(|host| host.name == name).cloned();
        let journals = predecessor.map(|host| host.sockets.journals.clone()).unwrap_or_default();
        let transport = Arc::new(MemoryTransport { world: Arc::downgrade(world), sender: None });
        let options = ClientOptions { transport: Some(transport), ..ClientOptions::default() };
        let host = Arc::new(Self {
            world: Arc::downgrade(world),
            name: name.to_owned(),
            server_connections: connect_log_servers(world, &process, &network),
            sweeps_streams: false.into(),
            network,
            log_store_network,
            key_connection,
            zone_connections,
            sockets: Arc::new(MemorySockets::new(Arc::downgrade(world), process.clone(), journals)),
            process,
            connection,
            cache_storage: Arc::default(),
            client: Client::with_options(name, API_TOKEN, &options).expect("the name and the token are valid"),
            may_refuse_wakes: false.into(),
            has_drained: false.into(),
            is_shut_down: AtomicBool::new(false),
            pending_wake_counts: Mutex::default(),
            started_undo_count: 0.into(),
            finished_undo_count: 0.into(),
            daemon: OnceLock::new(),
            router: OnceLock::new(),
            is_stopping: false.into(),
            is_handing_over: false.into(),
        });
        if !world.faults_stopped.is_cancelled() {
            host.set_fault_rates(world.scenario.fault_rates);
        }
        world.hosts.lock().push(host.clone());
        host
    }

    pub fn set_fault_rates(&self, rates: FaultRates) {
        self.zone_connections
            .0
            .iter()
            .chain([&self.connection])
            .chain(&self.key_connection)
            .for_each(|connection| connection.set_fault_rates(rates));
    }

    /// Returns whether a fault has affected the process or one of its store requests at `start_time` or later.
    pub fn has_fault_since(&self, start_time: tokio::time::Instant) -> bool {
        let mut connections = self.zone_connections.0.iter().chain([&self.connection]);
        self.process.has_pause_since(start_time) || connections.any(|connection| connection.has_fault_since(start_time))
    }

    /// Like [`Self::has_fault_since`], for its requests to the key store.
    pub fn has_key_store_fault_since(&self, start_time: tokio::time::Instant) -> bool {
        self.process.has_pause_since(start_time)
            || self.key_connection.as_ref().is_some_and(|connection| connection.has_fault_since(start_time))
    }

    fn get_world(&self) -> Arc<World> {
        self.world.upgrade().expect("the world outlives its tasks")
    }

    pub fn get_daemon(&self) -> &Arc<Daemon> {
        self.daemon.get().expect("only running hosts get operations")
    }

    pub fn get_engine(&self) -> &Arc<Engine> {
        &self.get_daemon().engine
    }

    pub fn get_router(&self) -> Router {
        self.router.get().expect("only listening hosts get requests").clone()
    }

    pub fn is_listening(&self) -> bool {
        self.router.get().is_some() && !self.process.is_crashed() && !self.is_handing_over.load(Relaxed)
    }

    pub fn is_running(&self) -> bool {
        self.is_listening() && !self.is_stopping.load(Relaxed)
    }

    /// Returns whether the process has crashed while it held or woke the disk `record`, or could no longer re-attach it.
    /// The first `ended_count` attachments of the disk do not count.
    pub fn may_have_lost_writes(&self, record: &DiskRecord, ended_count: usize) -> bool {
        let is_current = |id| record.attachment_ids.lock()[ended_count..].contains(&id);
        let socket = self.sockets.get_socket(record).filter(|socket| is_current(socket.get_attachment_id()));
        let has_pending_wake = self.pending_wake_counts.lock().get(&record.name).is_some_and(|count| *count > 0);
        let may_hold_disk = has_pending_wake || socket.as_ref().is_some_and(|socket| !socket.is_disk_closed());
        let has_crashed = self.process.is_crashed() && !self.is_shut_down.load(Relaxed);
        has_crashed && may_hold_disk || socket.is_some_and(|socket| socket.is_disk_fenced() || socket.is_detached())
    }

    pub fn get_open_disk(&self, record: &DiskRecord) -> Option<Arc<Disk>> {
        self.get_engine().get_open_disk(&record.name)
    }

    /// Runs `call` in this process. Returns `None` if the process crashes, or if `closed` completes, which drops `call`.
    pub async fn run_request<T: Send + 'static>(
        &self,
        trace: Arc<RequestTrace>,
        call: impl Future<Output = T> + Send + 'static,
        closed: impl Future<Output = ()>,
    ) -> Option<T> {
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let call = cancellation.run_until_cancelled_owned(RequestTrace::attach_to(trace, call));
        tokio::select! {
            biased;
            result = self.process.run(call) => result.flatten(),
            () = closed => None,
        }
    }

    /// Resumes the disks that this process does not serve. Returns false if it has crashed meanwhile.
    pub async fn resume_attachments(self: &Arc<Self>) -> bool {
        let (world, mut ids) = (self.get_world(), self.sockets.journals.list_attachments());
        let served_ids = self.get_daemon().exports.list_attachments();
        ids.retain(|id| !served_ids.contains(id) && !self.get_daemon().exports.pending_resumptions.lock().contains(id));
        self.get_daemon().exports.pending_resumptions.lock().extend(&ids);
        let resume = |id: &AttachmentId| world.tasks.spawn(self.clone().resume_attachment(*id));
        // The API also starts if resuming takes long.
        let resumptions = timeout(world.random.draw_duration(1..10_000), join_all(ids.iter().map(resume)));
        if ids.is_empty()
            || world.faults_stopped.is_cancelled()
            || !world.random.draw_bool(RESUMPTION_CRASH_PROBABILITY)
        {
            _ = resumptions.await;
        } else {
            crash_at_random_step(&world, self, resumptions).await;
        }
        !self.process.is_crashed()
    }

    /// Resumes `attachment_id` from its journal on this machine.
    pub async fn resume_attachment(self: Arc<Self>, attachment_id: AttachmentId) {
        let Some(record) = self.sockets.journals.find_disk(attachment_id) else { return };
        let daemon = self.get_daemon().clone();
        let resume = async move {
            let result = wakedisk_host::resume_export(&daemon.exports, attachment_id).await;
            daemon.exports.pending_resumptions.lock().remove(&attachment_id);
            ((), result.err().map(|error| error.into_api_error()))
        };
        let kind = DiskRequest::Resume(attachment_id);
        observe_disk_request(&self.get_world(), &self, &record, kind, resume, std::future::pending()).await;
    }

    pub fn get_journal_overflow_count(&self) -> u64 {
        self.daemon.get().map_or(0, |daemon| daemon.exports.journal_budget.get_overflow_count())
    }

    /// Suspends every disk and ends the process.
    pub async fn shut_down(&self) {
        self.is_stopping.store(true, Relaxed);
        self.may_refuse_wakes.store(true, Relaxed);
        let (daemon, trace) = (self.get_daemon().clone(), Arc::<RequestTrace>::default());
        let shut_down = async move { wakedisk_host::shut_down(&daemon.exports).await };
        if let Some(result) = self.run_request(trace.clone(), shut_down, std::future::pending()).await {
            self.is_shut_down.store(result.is_ok(), Relaxed);
            // `preserve_journal` has checked the sleep of each other socket.
            trace.closed_sockets.lock().iter().for_each(|socket| socket.check_sleep(Err("it was not suspended")));
        }
        self.get_world()
            .recorder
            .add_count("restart.journal_kept", self.sockets.journals.list_attachments().len() as u64);
        self.process.crash();
    }

    /// Stops the guest of `record` once it has made a write durable or has lost its disk.
    pub async fn finish_guest(&self, record: &DiskRecord) {
        if let Some(socket) = self.sockets.get_socket(record) {
            self.process.run(async move { socket.finish_guest().await }).await;
        }
    }

    pub fn record_metrics(&self) {
        self.get_world().recorder.add_count("journal.overflow", self.get_journal_overflow_count());
        let metrics = self.daemon.get().into_iter().flat_map(|daemon| daemon.engine.get_metrics());
        for metric in metrics.filter(|metric| matches!(metric.kind, MetricKind::Counter)) {
            let recorder = &self.get_world().recorder;
            recorder.add_count(metric.name, metric.value.strict_as());
            if metric.name == "gc_errors" && metric.value > f64::from(self.network.count_failed_deletions()) {
                recorder.record_failure(format!("GC on {} reported damage", self.name));
            }
        }
    }
}
