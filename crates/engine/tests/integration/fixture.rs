//! Engines on a shared in-memory store, whose requests a test can hold, fail or record.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio_util::sync::CancellationToken;
pub use wakedisk_block::BLOCK_BYTES;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{
    AttachmentId, ContentVersion, Dependencies, Disk, DiskName, Engine, EngineConfig, EngineError, FsckOptions,
    FsckReport, GcConfig, GcOptions, GcReport, KEY_SIZE, KeyStoreAccess, Peer, Peers, SecretKey, SleepOutcome,
    WakeMode,
};
use wakedisk_journal::{Budget, WriteJournal};
use wakedisk_store::{Backend, StoreError};
use wakedisk_test_support::{
    Connection, Fault, LogServerConnections, LogServers, MemoryStore, Method, Process, ProcessOptions, ZoneConnections,
    Zones,
};

pub const DISK_SIZE: u64 = 1 << 30;

static NEXT_WRITE_NUMBER: AtomicU64 = AtomicU64::new(1);

pub fn parse_name(name: &str) -> DiskName {
    name.parse().unwrap()
}

pub fn create_master_keys(bytes: &[u8]) -> Vec<Arc<SecretKey>> {
    bytes.iter().map(|byte| SecretKey::new(&[*byte; KEY_SIZE])).collect()
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// The hosts by API URL. None of them releases a disk on request, and only a probe's binding is verified.
#[derive(Default)]
pub struct HostRegistry {
    hosts: Mutex<BTreeMap<String, (Weak<Engine>, Process)>>,
    /// How long a sleep request takes to fail.
    pub sleep_request_latency: Mutex<Duration>,
}

#[async_trait]
impl Peers for HostRegistry {
    async fn request_release(
        &self,
        _: &Peer,
        _: &DiskName,
        _: AttachmentId,
        _: Option<ContentVersion>,
    ) -> Result<SleepOutcome, EngineError> {
        let latency = *self.sleep_request_latency.lock();
        tokio::time::sleep(latency).await;
        Ok(SleepOutcome::Failed)
    }

    async fn probe_host(&self, peer: &Peer) -> bool {
        let Some((engine, process)) = self.hosts.lock().get(&peer.api_url).cloned() else { return false };
        let (Some(engine), binding) = (engine.upgrade(), peer.binding) else { return false };
        let result = process.run(async move { engine.verify_binding(binding).await });
        tokio::time::timeout(Duration::from_secs(1), result).await == Ok(Some(Ok(())))
    }

    async fn request_repack(&self, peer: &Peer, request: Bytes) -> Option<Bytes> {
        let (engine, process) = self.hosts.lock().get(&peer.api_url)?.clone();
        let engine = engine.upgrade()?;
        process.run(async move { engine.repack_share(&request).await }).await?.ok()
    }

    async fn request_disk_updates(&self, peer: &Peer, request: Bytes) -> Option<Bytes> {
        let (engine, process) = self.hosts.lock().get(&peer.api_url)?.clone();
        let engine = engine.upgrade()?;
        process.run(async move { engine.get_disk_updates(&request).await }).await?.ok()
    }
}

#[derive(Default)]
pub struct Cluster {
    pub store: MemoryStore,
    pub zones: Zones,
    /// Every host reaches them, and uses them if its `log_servers` says so.
    pub log_servers: Option<LogServers>,
    /// The hosts have it if they have `master_keys`, each of which is a repetition of one byte.
    pub key_store: MemoryStore,
    pub key_store_prefix: &'static str,
    pub key_store_endpoint: &'static str,
    /// The prefix and the endpoint under which the key store knows `store`.
    pub store_address: (&'static str, &'static str),
    pub master_keys: Vec<u8>,
    /// Zero by default. Without a cache, every read shows whether its pack exists.
    pub cache_capacity: u64,
    /// For hosts that run one after another on the same cache. By default, each host has a new one.
    pub cache_storage: Option<Arc<MemoryStorage>>,
    /// Also the random seed of the next host.
    pub host_count: AtomicU64,
    pub registry: Arc<HostRegistry>,
    pub process_options: ProcessOptions,
}

impl Cluster {
    pub fn with_cache(cache_capacity: u64) -> Self {
        Self { cache_capacity, ..Self::default() }
    }

    /// Starts a host that collects only on request, with no grace period.
    pub async fn start_host(&self) -> Host {
        self.start_configured_host(|config| config.gc.is_enabled = false).await
    }

    /// Starts a host that collects by itself, with no grace period.
    pub async fn start_collecting_host(&self) -> Host {
        self.start_configured_host(|_| {}).await
    }

    pub async fn start_configured_host(&self, configure: impl FnOnce(&mut EngineConfig)) -> Host {
        self.start_host_with_backend(|connection| connection, configure).await
    }

    pub async fn start_host_with_backend(
        &self,
        wrap_connection: impl FnOnce(Arc<Connection>) -> Arc<dyn Backend>,
        configure: impl FnOnce(&mut EngineConfig),
    ) -> Host {
        self.try_start_host(wrap_connection, configure).await.unwrap()
    }

    pub async fn try_start_host(
        &self,
        wrap_connection: impl FnOnce(Arc<Connection>) -> Arc<dyn Backend>,
        configure: impl FnOnce(&mut EngineConfig),
    ) -> Result<Host, EngineError> {
        let index = self.host_count.fetch_add(1, Relaxed);
        let (connection, process) = (self.store.connect(index), Process::with_options(index, self.process_options));
        let gc = GcConfig {
            pass_interval: Duration::from_secs(30),
            grace_period: Duration::ZERO,
            reattach_timeout: Duration::ZERO,
            log_retention: Duration::ZERO,
            min_compaction_bytes: 0,
            ..GcConfig::default()
        };
        let host_name = format!("host-{index}");
        // Tests count and intercept requests, so each one is sent once.
        let mut config = EngineConfig {
            api_url: host_name.clone(),
            host_name: host_name.clone(),
            pack_size: 1 << 20,
            read_hedge_count: 1,
            write_hedge_count: 1,
            gc,
            ..EngineConfig::default()
        };
        configure(&mut config);
        let key_connection = self.key_store.connect(index);
        let zone_connections = self.zones.connect(index);
        let server_connections =
            self.log_servers.as_ref().map_or(LogServerConnections(Vec::new()), |servers| servers.connect(&process));
        let dependencies = Dependencies {
            key_store: (!self.master_keys.is_empty()).then(|| KeyStoreAccess {
                backend: key_connection.clone(),
                addresses: wakedisk_engine::StoreAddresses {
                    store_url: format!("s3://main/{}", self.store_address.0),
                    store_endpoint: self.store_address.1.to_owned(),
                    key_store_url: format!("s3://keys/{}", self.key_store_prefix),
                    key_store_endpoint: self.key_store_endpoint.to_owned(),
                },
                master_keys: create_master_keys(&self.master_keys),
            }),
            log_store_connector: Some(zone_connections.create_connector()),
            log_server_connector: Some(server_connections.create_connector()),
            backend: wrap_connection(connection.clone()),
            cache: Arc::new(Cache::with_storage(self.cache_storage.clone().unwrap_or_default(), self.cache_capacity)),
            environment: Arc::new(process.clone()),
            peers: self.registry.clone(),
        };
        let engine = Engine::start(config, dependencies).await?;
        self.registry.hosts.lock().insert(host_name, (Arc::downgrade(&engine), process.clone()));
        Ok(Host { engine, connection, key_connection, zone_connections, server_connections, process })
    }

    /// Gives the released head of `name` the form in which a recoverer of 0.2.0 leaves it. Any host can then snapshot it
    /// without ending its attachment, as one of 0.3.0 always can.
    pub fn forget_last_holder(&self, name: &str) {
        let key = format!("heads/{name}/00000000");
        let mut head = wakedisk_format::Head::decode(&key, &self.store.get_object(&key).unwrap()).unwrap();
        (head.holder, head.last_holder) = (None, None);
        self.store.set_object(&key, Some(head.encode(&key)));
    }

    /// Lets a new disk take the key of a lost head, as release 0.5.0 did in spite of these entries.
    pub fn remove_index_entries(&self, name: &str) {
        let keys = ["live", "deleted"].into_iter().flat_map(|index| self.store.list_keys(&format!("{index}/{name}/")));
        keys.chain([format!("used/{name}")]).for_each(|key| self.store.set_object(&key, None));
    }

    pub fn count_objects(&self, prefix: &str) -> usize {
        self.store.list_keys(prefix).len()
    }

    pub fn get_pack_bytes(&self) -> u64 {
        self.store.list_keys("packs/").iter().map(|key| self.store.get_object(key).unwrap().len() as u64).sum()
    }

    pub fn assert_no_data(&self) {
        assert_eq!([self.store.list_keys("packs/"), self.store.list_keys("pins/")].concat(), [""; 0]);
        let is_pin_copy = |key: &String| wakedisk_format::keys::parse_pin_copy_key(key).is_some();
        assert_eq!(self.store.list_keys("references/").into_iter().find(is_pin_copy), None);
    }

    /// Asserts that a new host reads `expected` from the disk, and that fsck finds nothing.
    pub async fn assert_content(&self, name: &str, expected: &Image) {
        let (host, name) = (self.start_host().await, parse_name(name));
        let wake = tokio::time::timeout(Duration::from_secs(600), host.engine.wake_disk(&name, WakeMode::Force));
        expected.assert_equal(&wake.await.expect("the wake stalled").unwrap()).await;
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        host.engine.shut_down().await.unwrap();
    }
}

pub struct Host {
    pub engine: Arc<Engine>,
    pub connection: Arc<Connection>,
    pub key_connection: Arc<Connection>,
    pub zone_connections: ZoneConnections,
    pub server_connections: LogServerConnections,
    pub process: Process,
}

impl Host {
    pub fn get_metric(&self, name: &str) -> f64 {
        self.engine.get_metrics().iter().find(|metric| metric.name == name).unwrap().value
    }

    pub fn cut_off_store(&self) {
        self.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("outage".to_owned()))));
    }

    /// Pauses the host for long enough that a peer takes it over. It keeps the faults of its store.
    pub async fn pause_for_takeover(&self) {
        self.process.pause();
        sleep_seconds(30).await;
        self.process.resume();
    }

    pub async fn wake_disk(&self, name: &str) -> Arc<Disk> {
        self.engine.wake_disk(&parse_name(name), WakeMode::Normal).await.unwrap()
    }

    pub async fn sleep_disk(&self, name: &str) {
        self.engine.sleep_disk(&parse_name(name)).await.unwrap();
    }

    pub async fn delete_disk(&self, name: &str) {
        self.engine.delete_disk(&parse_name(name)).await.unwrap();
    }

    /// Discards the flushes of a disk whose log is lost, which abandons that log.
    pub async fn discard_flushes(&self, name: &str) {
        self.engine.accept_checkpoint(&parse_name(name), true).await.unwrap().1.expect("the log was recovered");
    }

    pub async fn create_awake_disk(&self, name: &str) -> Arc<Disk> {
        self.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
        self.wake_disk(name).await
    }

    /// Creates a sleeping disk whose first `block_count` blocks have data.
    pub async fn create_filled_disk(&self, name: &str, block_count: u64) -> Image {
        self.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
        self.update_disk(name, &Image::default(), 0..block_count).await
    }

    /// Wakes a disk that has the content `base`, overwrites `blocks` and sleeps it.
    pub async fn update_disk(&self, name: &str, base: &Image, blocks: impl IntoIterator<Item = u64>) -> Image {
        let mut image = base.clone();
        image.write_blocks(&*self.wake_disk(name).await, blocks).await;
        self.sleep_disk(name).await;
        image
    }

    pub async fn create_snapshot(&self, disk_name: &str, name: &str) {
        self.engine.create_snapshot(&parse_name(disk_name), &parse_name(name)).await.unwrap();
    }

    pub async fn delete_snapshot(&self, disk_name: &str, name: &str) {
        self.engine.delete_snapshot(&parse_name(disk_name), &parse_name(name)).await.unwrap();
    }

    pub async fn create_fork(&self, name: &str, parent: &str, snapshot: &str) {
        self.engine.create_fork(&parse_name(name), &parse_name(parent), &parse_name(snapshot)).await.unwrap();
    }

    pub fn run_collection(&self, options: GcOptions) -> impl Future<Output = GcReport> + use<> {
        let engine = self.engine.clone();
        let report = self.process.run(async move {
            let report = Mutex::default();
            engine.collect_garbage(options, &report).await;
            report.into_inner()
        });
        async { report.await.unwrap() }
    }

    pub async fn collect_garbage(&self) -> GcReport {
        let report = self.run_collection(GcOptions::default()).await;
        assert_eq!(report.errors, [""; 0]);
        report
    }

    pub async fn check_disks(&self) -> FsckReport {
        let report = Mutex::default();
        self.engine
            .check_disks(
                &FsckOptions { is_data_verified: true, are_all_names_listed: true, ..FsckOptions::default() },
                &report,
            )
            .await
            .unwrap();
        report.into_inner()
    }

    /// Applies `fault` to the next request with `method` and `prefix`, after skipping `skip_count` of them. The
    /// returned token is cancelled when that request is sent.
    pub fn inject_fault(
        &self,
        method: Method,
        prefix: &'static str,
        mut skip_count: i64,
        fault: Fault,
    ) -> CancellationToken {
        let sent = CancellationToken::new();
        let signal = sent.clone();
        self.connection.set_interceptor(move |request| {
            if request.method != method || !request.key.starts_with(prefix) {
                return None;
            }
            skip_count -= 1;
            (skip_count == -1).then(|| {
                signal.cancel();
                fault.clone()
            })
        });
        sent
    }

    /// Holds every request with `method` and `prefix`, and also their retries, until the gate opens.
    pub fn hold_requests(&self, method: Method, prefix: impl Into<String>) -> Gate {
        let (gate, prefix) = (Gate::default(), prefix.into());
        let shared = gate.clone();
        self.connection.set_interceptor(move |request| {
            (request.method == method && request.key.starts_with(&prefix)).then(|| shared.hold_request())
        });
        gate
    }

    /// Returns the list to which the method and key of each later request are appended.
    pub fn record_requests(&self) -> Arc<Mutex<Vec<(Method, String)>>> {
        let requests = Arc::new(Mutex::new(Vec::new()));
        let shared = requests.clone();
        self.connection.set_interceptor(move |request| {
            shared.lock().push((request.method, request.key.to_owned()));
            None
        });
        requests
    }
}

/// The write journal of one attachment, which outlives its host.
#[derive(Clone)]
pub struct Journal {
    pub storage: wakedisk_journal::MemoryStorage,
    pub budget: Arc<Budget>,
    name: DiskName,
    attachment_id: AttachmentId,
}

impl Journal {
    pub fn start(disk: &Disk) -> Self {
        Self::start_with_budget(disk, Budget::new(1 << 30))
    }

    pub fn start_with_budget(disk: &Disk, budget: Arc<Budget>) -> Self {
        let storage = wakedisk_journal::MemoryStorage::default();
        disk.start_journal(Box::new(storage.clone()), budget.clone(), Vec::new());
        Self { storage, budget, name: disk.name().clone(), attachment_id: disk.attachment_id() }
    }

    pub fn open(&self) -> Result<WriteJournal, wakedisk_journal::JournalError> {
        WriteJournal::open(Box::new(self.storage.clone()), self.budget.clone(), self.attachment_id)
    }

    /// The resumption runs in the process of `host`, and starts now. It returns `None` if that crashes.
    pub fn start_resumption(
        &self,
        host: &Host,
    ) -> impl Future<Output = Option<Result<Arc<Disk>, EngineError>>> + use<> {
        let journal = self.open();
        let (engine, name) = (host.engine.clone(), self.name.clone());
        host.process.run(async move {
            engine.resume_disk(&name, journal.map_err(|error| EngineError::Conflict(error.to_string()))?).await
        })
    }

    pub async fn resume_disk(&self, host: &Host) -> Result<Arc<Disk>, EngineError> {
        self.start_resumption(host).await.unwrap()
    }
}

#[derive(Clone, Default)]
pub struct Gate {
    reached: CancellationToken,
    opened: CancellationToken,
}

impl Gate {
    pub fn mark_reached(&self) {
        self.reached.cancel();
    }

    /// Returns the fault that holds a request until the gate opens.
    pub fn hold_request(&self) -> Fault {
        self.mark_reached();
        Fault::Hold(self.opened.clone())
    }

    pub async fn wait_until_reached(&self) {
        tokio::time::timeout(Duration::from_secs(600), self.reached.cancelled()).await.expect("no request was held");
    }

    pub fn open(&self) {
        self.opened.cancel();
    }
}

/// The expected content of a disk: the write number of each block that was ever changed, or zero after a trim.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<u64, u64>);

/// Returns a block that compresses to about half of its size.
pub fn generate_block(write_number: u64) -> Bytes {
    let mut data = vec![0; BLOCK_SIZE];
    if write_number != 0 {
        SmallRng::seed_from_u64(write_number).fill_bytes(&mut data[..BLOCK_SIZE / 2]);
    }
    data.into()
}

impl Image {
    /// Writes new data without flushing.
    pub async fn write_blocks(&mut self, disk: &Disk, blocks: impl IntoIterator<Item = u64>) {
        for block in blocks {
            let write_number = NEXT_WRITE_NUMBER.fetch_add(1, Relaxed);
            disk.write(block * BLOCK_BYTES, generate_block(write_number)).await.unwrap();
            self.0.insert(block, write_number);
        }
    }

    pub async fn trim_blocks(&mut self, disk: &Disk, blocks: std::ops::Range<u64>) {
        disk.write_zeroes(blocks.start * BLOCK_BYTES, (blocks.end - blocks.start) * BLOCK_BYTES).await.unwrap();
        self.0.range_mut(blocks).for_each(|(_, write_number)| *write_number = 0);
    }

    pub fn get_block(&self, block: u64) -> Bytes {
        generate_block(self.0.get(&block).copied().unwrap_or(0))
    }

    /// Compares every MiB of the disk in which this image has a block.
    pub async fn assert_equal(&self, disk: &Disk) {
        let mut first_blocks: Vec<u64> = self.0.keys().map(|block| block / 256 * 256).collect();
        first_blocks.dedup();
        for first_block in first_blocks {
            let data = disk.read(first_block * BLOCK_BYTES, 256 * BLOCK_SIZE).await.unwrap();
            for (block, data) in (first_block..).zip(data.chunks(BLOCK_SIZE)) {
                assert!(self.get_block(block) == data, "block {block} of {} differs", disk.name());
            }
        }
    }
}
