//! Daemons with mock sockets, on in-memory stores and an in-memory network.

use std::collections::BTreeMap;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use parking_lot::Mutex;
use tokio::time::Instant;
use tower::ServiceExt;
use wakedisk_api::{Client, ClientOptions, Transport, TransportError};
use wakedisk_backup::BackupConfig;
use wakedisk_block::BlockDevice;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{AttachmentId, Disk, EngineConfig, KeyStoreAccess};
use wakedisk_format::{KEY_SIZE, SecretKey};
use wakedisk_host::{
    AcceptedTokens, Daemon, DaemonConfig, DaemonDependencies, DetachedSocket, ExportDescription, GuestSocket,
    SocketOptions, Sockets, TokenTable, build_router,
};
use wakedisk_journal::Storage;
use wakedisk_store::{Environment, Pool};
use wakedisk_test_support::{Connection, MemoryStore, Process, ZoneConnections, Zones};

const TOKEN_SCOPES: &[(&str, &str)] =
    &[("token", "host"), ("copier", "backup"), ("owner", "prefix=disk"), ("tenant", "prefix=other")];

#[derive(Default)]
pub struct MockSocket {
    /// A close waits while a test holds this.
    pub close_gate: tokio::sync::Mutex<()>,
    /// The encoded description of the disk that was suspended last.
    pub preserved_description: Mutex<String>,
    pub journals: Mutex<BTreeMap<AttachmentId, wakedisk_journal::MemoryStorage>>,
    /// While this is set, no journal can be opened.
    pub journal_error: Mutex<Option<&'static str>>,
    /// While this is set, no socket can be bound.
    pub bind_error: Mutex<Option<&'static str>>,
    pub size_announcement_count: Mutex<usize>,
}

#[async_trait]
impl GuestSocket for MockSocket {
    fn uri(&self) -> &str {
        "mock"
    }

    fn path(&self) -> &Path {
        Path::new("mock")
    }

    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn close(self: Arc<Self>) {
        drop(self.close_gate.lock().await);
    }

    async fn suspend(self: Arc<Self>) {}

    async fn detach(&self) -> DetachedSocket {
        DetachedSocket::Nbd(Default::default())
    }

    fn announce_size(&self) {
        *self.size_announcement_count.lock() += 1;
    }
}

/// Serves every disk with one socket.
struct MockSockets(Arc<MockSocket>);

#[async_trait]
impl Sockets for MockSockets {
    async fn check_usable(&self) -> anyhow::Result<()> {
        Ok(())
    }

    async fn bind_socket(
        &self,
        _: Arc<Disk>,
        _: Arc<dyn BlockDevice>,
        _: SocketOptions,
        _: Option<DetachedSocket>,
    ) -> anyhow::Result<Arc<dyn GuestSocket>> {
        self.0.bind_error.lock().map_or(Ok(()), |message| Err(anyhow::anyhow!(message)))?;
        Ok(self.0.clone())
    }

    async fn list_journals(&self) -> anyhow::Result<Vec<AttachmentId>> {
        Ok(self.0.journals.lock().keys().copied().collect())
    }

    async fn create_journal(&self, id: AttachmentId, _: usize) -> anyhow::Result<Box<dyn Storage>> {
        Ok(Box::new(self.0.journals.lock().entry(id).insert_entry(Default::default()).get().clone()))
    }

    async fn open_journal(&self, id: AttachmentId, _: usize) -> anyhow::Result<Option<Box<dyn Storage>>> {
        self.0.journal_error.lock().map_or(Ok(()), |message| Err(anyhow::anyhow!(message)))?;
        Ok(self.0.journals.lock().get(&id).map(|storage| Box::new(storage.clone()) as _))
    }

    async fn preserve_journal(&self, _: AttachmentId, description: ExportDescription, _: u64) -> anyhow::Result<()> {
        *self.0.preserved_description.lock() = String::from_utf8(description.encode())?;
        Ok(())
    }

    async fn remove_journal(&self, id: AttachmentId) -> anyhow::Result<()> {
        self.0.journals.lock().remove(&id);
        Ok(())
    }
}

/// The process and the router of each host, by its name, and the number of requests for `/v1/host`.
#[derive(Default)]
struct Network(Mutex<BTreeMap<String, (Process, Router)>>, AtomicUsize);

impl std::fmt::Debug for Network {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Network").finish_non_exhaustive()
    }
}

#[async_trait]
impl Transport for Network {
    async fn send_request(&self, request: reqwest::Request) -> Result<reqwest::Response, TransportError> {
        self.1.fetch_add(usize::from(request.url().path() == "/v1/host"), Relaxed);
        let create_refusal = || TransportError::NotSent("connection refused".to_owned());
        let create_reset = || TransportError::Connection("connection reset".to_owned());
        let (process, router) =
            self.0.lock().get(request.url().host_str().unwrap()).cloned().ok_or_else(create_refusal)?;
        let body = Bytes::copy_from_slice(request.body().and_then(reqwest::Body::as_bytes).unwrap_or_default());
        let builder = axum::http::Request::builder().method(request.method()).uri(request.url().as_str());
        let mut http_request = builder.body(Body::from(body)).unwrap();
        *http_request.headers_mut() = request.headers().clone();
        let response = process.run(async move {
            let (parts, body) = router.oneshot(http_request).await.unwrap().into_parts();
            axum::http::Response::from_parts(parts, to_bytes(body, usize::MAX).await.unwrap())
        });
        let response = tokio::time::timeout(request.timeout().copied().unwrap_or(Duration::MAX), response).await;
        response.map_err(|_| TransportError::Timeout)?.map(Into::into).ok_or_else(create_reset)
    }
}

pub const START_TIME: Duration = Duration::from_secs(1_800_000_000);

struct SynchronizedProcess(Process, Instant, Arc<AtomicI64>);

impl Environment for SynchronizedProcess {
    fn get_boot_time(&self) -> Duration {
        self.0.get_boot_time()
    }

    fn get_unix_time(&self) -> Duration {
        Duration::from_secs(START_TIME.as_secs().saturating_add_signed(self.2.load(Relaxed))) + self.1.elapsed()
    }

    fn generate_random(&self) -> u64 {
        self.0.generate_random()
    }

    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        self.0.spawn_task(task);
    }

    fn spawn_job(&self, pool: Pool, job: Box<dyn FnOnce() + Send>) {
        self.0.spawn_job(pool, job);
    }
}

#[derive(Default)]
pub struct Cluster {
    pub store: MemoryStore,
    /// Each applies to the hosts that are started later.
    pub key_store: Option<MemoryStore>,
    pub backup: Option<BackupConfig>,
    /// If set, all hosts have the same wall clock, which shows `START_TIME` at this instant.
    pub clock_start: Option<Instant>,
    /// The seconds by which that clock is wrong.
    pub clock_offset: Arc<AtomicI64>,
    pub store_name: Option<String>,
    /// The text of the token file, in place of [`TOKEN_SCOPES`].
    pub token_file: Option<String>,
    zones: Zones,
    network: Arc<Network>,
}

pub struct Host {
    pub daemon: Arc<Daemon>,
    pub client: Client,
    pub process: Process,
    pub socket: Arc<MockSocket>,
    pub connection: Arc<Connection>,
    pub zone_connections: ZoneConnections,
}

impl Host {
    /// Leaves the new disk `name` and its journal as the graceful stop of an earlier process would.
    pub async fn create_suspended_disk(&self, name: &str, size: u64) -> AttachmentId {
        self.client.create_disk(name, size).await.unwrap();
        self.client.wake_disk(name, &Default::default()).await.unwrap();
        let export = self.daemon.exports.get_export(&name.parse().unwrap()).unwrap();
        export.suspend().await;
        self.daemon.engine.suspend_disk(export.disk().name()).await.unwrap();
        self.daemon.exports.remove_export(&export);
        export.disk().attachment_id()
    }
}

impl Cluster {
    /// Returns a cluster with another store on the same network.
    pub fn create_neighbour(&self) -> Self {
        Self { network: self.network.clone(), clock_start: self.clock_start, ..Self::default() }
    }

    pub fn get_client_options(&self) -> ClientOptions {
        ClientOptions { transport: Some(self.network.clone()), ..ClientOptions::default() }
    }

    pub async fn start_hosts<const N: usize>(&self) -> [Host; N] {
        let mut hosts = Vec::new();
        for _ in 0..N {
            hosts.push(self.start_host(|_, _| {}).await);
        }
        hosts.try_into().ok().unwrap()
    }

    /// Starts `host-N`. `configure` also gets its connection to the store.
    pub async fn start_host(&self, configure: impl FnOnce(&mut EngineConfig, &Connection)) -> Host {
        let index = self.network.0.lock().len() as u64;
        let (name, process, socket) = (format!("host-{index}"), Process::new(index), Arc::<MockSocket>::default());
        let (connection, zone_connections) = (self.store.connect(index), self.zones.connect(index));
        // Tests count and intercept PUTs, so each one is sent once.
        let mut engine = EngineConfig {
            api_url: format!("http://{name}"),
            host_name: name.clone(),
            write_hedge_count: 1,
            ..EngineConfig::default()
        };
        configure(&mut engine, &connection);
        let config = DaemonConfig {
            engine,
            store_name: self.store_name.clone().unwrap_or("memory".to_owned()),
            api_timeout: Duration::from_secs(60),
            tls_ca: None,
            is_cleartext_allowed: true,
            max_awake_disks: 100,
            journal_size: 1 << 30,
            default_limits: Default::default(),
            backup: self.backup.clone(),
        };
        let dependencies = DaemonDependencies {
            key_store: self.key_store.as_ref().map(|store| KeyStoreAccess {
                addresses: Default::default(),
                backend: store.connect(index),
                master_keys: vec![SecretKey::new(&[1; KEY_SIZE])],
            }),
            backend: connection.clone(),
            cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
            environment: match self.clock_start {
                Some(start) => Arc::new(SynchronizedProcess(process.clone(), start, self.clock_offset.clone())),
                None => Arc::new(process.clone()),
            },
            sockets: Arc::new(MockSockets(socket.clone())),
            transport: Some(self.network.clone()),
            log_store_connector: Some(zone_connections.create_connector()),
            log_server_connector: None,
        };
        let daemon = Daemon::start(config, "token", dependencies).await.unwrap();
        let tokens =
            self.token_file.as_deref().map_or_else(|| TokenTable::from_scopes(TOKEN_SCOPES), TokenTable::parse);
        let router = build_router(daemon.clone(), AcceptedTokens::new(tokens.unwrap()));
        self.network.0.lock().insert(name.clone(), (process.clone(), router));
        Host { daemon, client: self.create_client(&name, "token"), process, socket, connection, zone_connections }
    }

    /// Passes the requests for `host_name` to `successor`, as a hand-over does with the listener.
    pub fn pass_listener(&self, host_name: &str, successor: &Host) {
        let mut hosts = self.network.0.lock();
        let target = hosts[successor.client.api_url().trim_start_matches("http://")].clone();
        hosts.insert(host_name.to_owned(), target);
    }

    /// Makes `host_name` answer like a release that has no route whose path contains one of `fragments`.
    pub fn hide_routes(&self, host_name: &str, fragments: &'static [&'static str]) {
        let mut hosts = self.network.0.lock();
        let router = &mut hosts.get_mut(host_name).unwrap().1;
        let hide_route = move |mut request: axum::extract::Request| {
            if fragments.iter().any(|fragment| request.uri().path().contains(fragment)) {
                *request.uri_mut() = axum::http::Uri::from_static("/v1/unknown");
            }
            request
        };
        *router = Router::new().fallback_service(router.clone().map_request(hide_route));
    }

    pub fn get_probe_count(&self) -> usize {
        self.network.1.load(Relaxed)
    }

    pub fn create_client(&self, host_name: &str, token: &str) -> Client {
        Client::with_options(&format!("http://{host_name}"), token, &self.get_client_options()).unwrap()
    }
}
