//! A source cluster and its backup target.

mod campaign;
mod clocks;
mod damage;
mod faults;
mod history;

mod restore_points;
mod retention;
mod source_identity;
mod stalls;
mod tenants;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::time::Instant;
use wakedisk_api::{
    ApiError, BackupAcceptRequest, BackupReport, BackupRestoreRequest, BackupVerifyReport, Client, RestorePoint,
    WakeRequest,
};
use wakedisk_backup::{BackupConfig, Retention, SourceConfig, SourceToken};
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{DiskName, EngineConfig, GcConfig, WakeMode};
use wakedisk_test_support::{Connection, MemoryStore, Method};

use crate::fixture::{Cluster, Host, START_TIME};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

fn parse_name(name: &str) -> DiskName {
    name.parse().unwrap()
}

/// Returns incompressible data, which differs for each `seed`.
fn generate_data(seed: u64, length: u64) -> Vec<u8> {
    let mut data = vec![0; length.strict_as::<usize>()];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data
}

/// Makes GC reclaim and compact at once.
fn configure_engine(config: &mut EngineConfig, _: &Connection) {
    (config.pack_size, config.tenant_destroy_delay) = (1 << 20, HOUR);
    config.gc = GcConfig { pass_interval: Duration::from_secs(30), min_compaction_bytes: 0, ..GcConfig::default() };
}

struct Options {
    /// Of each cluster.
    host_count: usize,
    interval: Duration,
    keep: &'static str,
    keep_deleted: Duration,
    /// Of the source and of the target.
    has_key_stores: [bool; 2],
    max_replica_snapshot_count: u64,
}

impl Default for Options {
    /// After the first one, only the test starts passes.
    fn default() -> Self {
        Self {
            host_count: 1,
            interval: 24 * HOUR,
            keep: "30d",
            keep_deleted: 24 * HOUR,
            has_key_stores: [false; 2],
            max_replica_snapshot_count: wakedisk_engine::MAX_NAMED_SNAPSHOT_COUNT,
        }
    }
}

struct Pair {
    source_cluster: Cluster,
    target_cluster: Cluster,
    sources: Vec<Host>,
    targets: Vec<Host>,
    next_seed: Mutex<u64>,
}

impl Pair {
    async fn start(options: Options) -> Self {
        let mut source_cluster = Cluster::default();
        source_cluster.clock_start = Some(Instant::now());
        let (mut target_cluster, mut sources, mut targets) =
            (source_cluster.create_neighbour(), Vec::new(), Vec::new());
        [source_cluster.key_store, target_cluster.key_store] =
            options.has_key_stores.map(|has_key_store| has_key_store.then(MemoryStore::new));
        for _ in 0..options.host_count {
            sources.push(source_cluster.start_host(configure_engine).await);
        }
        target_cluster.backup = Some(BackupConfig {
            source: SourceConfig {
                api_urls: sources.iter().map(|host| host.client.api_url().to_owned()).collect(),
                token: SourceToken::Fixed("copier".to_owned()),
                options: source_cluster.get_client_options(),
            },
            interval: options.interval,
            max_replica_snapshot_count: options.max_replica_snapshot_count,
            retention: Retention {
                rules: options.keep.split(',').map(|rule| rule.parse().unwrap()).collect(),
                keep_deleted: options.keep_deleted,
            },
        });
        for _ in 0..options.host_count {
            targets.push(target_cluster.start_host(configure_engine).await);
        }
        // The first pass ends, and each host's listing of its peers expires.
        tokio::time::sleep(Duration::from_secs(10)).await;
        Self { source_cluster, target_cluster, sources, targets, next_seed: Mutex::default() }
    }

    fn source(&self) -> &Host {
        self.sources.iter().find(|host| !host.process.is_crashed()).unwrap()
    }

    fn target(&self) -> &Host {
        self.targets.iter().find(|host| !host.process.is_crashed()).unwrap()
    }

    /// Creates a sleeping disk that is full of data.
    async fn create_disk(&self, name: &str, block_count: u64) -> Vec<u8> {
        self.source().client.create_disk(name, block_count * BLOCK_BYTES).await.unwrap();
        self.update_disk(name, 0..block_count).await
    }

    /// Overwrites `blocks` without a flush, and leaves the disk awake.
    async fn write_blocks(&self, name: &str, blocks: impl IntoIterator<Item = u64>) {
        self.source().client.wake_disk(name, &WakeRequest::default()).await.unwrap();
        let disk = self.source().daemon.engine.get_open_disk(&parse_name(name)).unwrap();
        for block in blocks {
            *self.next_seed.lock() += 1;
            let data = generate_data(*self.next_seed.lock(), BLOCK_BYTES.min(disk.size() - block * BLOCK_BYTES));
            disk.write(block * BLOCK_BYTES, data.into()).await.unwrap();
        }
    }

    /// Overwrites `blocks`, sleeps the disk and returns its content.
    async fn update_disk(&self, name: &str, blocks: impl IntoIterator<Item = u64>) -> Vec<u8> {
        self.write_blocks(name, blocks).await;
        let content = read_disk(self.source(), name).await;
        self.source().client.sleep_disk(name).await.unwrap();
        content
    }

    async fn trim_blocks(&self, name: &str, blocks: Range<u64>) {
        self.write_blocks(name, []).await;
        let disk = self.source().daemon.engine.get_open_disk(&parse_name(name)).unwrap();
        disk.write_zeroes(blocks.start * BLOCK_BYTES, (blocks.end - blocks.start) * BLOCK_BYTES).await.unwrap();
    }

    async fn try_run_backup(&self) -> BackupReport {
        let report = get_streaming_client(self.target()).run_backup(drop).await.unwrap();
        // Restore points of different seconds can be selected by time.
        tokio::time::sleep(Duration::from_secs(2)).await;
        report
    }

    async fn expect_failed_pass(&self) -> ApiError {
        get_streaming_client(self.target()).run_backup(drop).await.unwrap_err()
    }

    async fn accept_changes(&self, request: BackupAcceptRequest) {
        self.target().client.accept_backup_changes(&request).await.unwrap();
    }

    /// Replaces the target's first host by one with the settings that `edit` has changed.
    async fn restart_target(&mut self, edit: impl FnOnce(&mut BackupConfig)) {
        edit(self.target_cluster.backup.as_mut().unwrap());
        self.targets[0].process.crash();
        self.targets[0] = self.target_cluster.start_host(configure_engine).await;
        tokio::time::sleep(Duration::from_secs(40)).await;
    }

    /// Makes the source's first URL lead to a new cluster with `store`.
    async fn replace_source(&mut self, store: MemoryStore, store_name: Option<&str>) {
        self.sources[0].process.crash();
        let mut cluster = self.source_cluster.create_neighbour();
        (cluster.store, cluster.store_name) = (store, store_name.map(str::to_owned));
        cluster.key_store = self.source_cluster.key_store.as_ref().map(|_| MemoryStore::new());
        self.sources[0] = cluster.start_host(configure_engine).await;
        cluster.pass_listener("host-0", &self.sources[0]);
        self.source_cluster = cluster;
    }

    fn get_unix_seconds(&self) -> u64 {
        (START_TIME + self.source_cluster.clock_start.unwrap().elapsed()).as_secs()
    }

    /// Returns the number of blocks that were copied.
    async fn run_backup(&self) -> u64 {
        let report = self.try_run_backup().await;
        assert_eq!((&report.behind, report.current_count), (&Vec::new(), report.disk_count));
        report.changed_bytes.div_ceil(BLOCK_BYTES)
    }

    async fn verify_backup(&self) -> BackupVerifyReport {
        get_streaming_client(self.target()).verify_backup(&Default::default(), drop).await.unwrap()
    }

    async fn list_points(&self, name: &str) -> Vec<RestorePoint> {
        let backups = self.target().client.get_disk_backups(name).await.unwrap().backups;
        backups.into_iter().flat_map(|backup| backup.restore_points).collect()
    }

    /// Restores `name` under another name, and returns the content.
    async fn read_restore_point(&self, name: &str, at: Option<u64>) -> Vec<u8> {
        let request = BackupRestoreRequest { at, new_name: Some("drill".to_owned()), ..Default::default() };
        self.target().client.restore_backup(name, &request).await.unwrap();
        let content = read_disk(self.target(), "drill").await;
        self.target().client.purge_disk("drill", None).await.unwrap();
        content
    }

    /// Checks that the restore points of `name` have the contents `expected`, oldest first.
    async fn assert_points(&self, name: &str, expected: &[&Vec<u8>]) {
        let points = self.list_points(name).await;
        assert_eq!(points.len(), expected.len(), "{points:?}");
        for (index, (point, expected)) in points.iter().zip(expected).enumerate() {
            assert!(
                self.read_restore_point(name, Some(point.time)).await == **expected,
                "point {index} of {name} differs"
            );
        }
    }

    async fn list_source_snapshots(&self, name: &str) -> Vec<String> {
        let snapshots = self.source().client.list_snapshots(name).await.unwrap().snapshots;
        snapshots.into_iter().map(|snapshot| snapshot.name).collect()
    }

    async fn list_replicas(&self) -> Vec<String> {
        let names = self.target().client.list_all_disks().await.unwrap().into_iter().map(|disk| disk.name);
        names.filter(|name| wakedisk_engine::is_replica_name(name)).collect()
    }
}

/// The fixture's network delivers a response only once it is complete.
pub fn get_streaming_client(host: &Host) -> Client {
    host.client.with_timeout(HOUR)
}

/// Leaves the disk awake if it is.
async fn read_disk(host: &Host, name: &str) -> Vec<u8> {
    let (engine, name) = (&host.daemon.engine, parse_name(name));
    let was_awake = engine.get_open_disk(&name).is_some();
    let (disk, mut content) = (engine.wake_disk(&name, WakeMode::Normal).await.unwrap(), Vec::new());
    while (content.len() as u64) < disk.size() {
        let length = (disk.size().strict_as::<usize>() - content.len()).min(1024 * BLOCK_SIZE);
        content.extend_from_slice(&disk.read(content.len() as u64, length).await.unwrap());
    }
    if !was_awake {
        engine.sleep_disk(&name).await.unwrap();
    }
    content
}

/// Returns the list to which the method and key of each later request of `host` are appended.
fn record_requests(host: &Host) -> Arc<Mutex<Vec<(Method, String)>>> {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let shared = requests.clone();
    host.connection.set_interceptor(move |request| {
        shared.lock().push((request.method, request.key.to_owned()));
        None
    });
    requests
}

fn copy_store(store: &MemoryStore) -> MemoryStore {
    let copy = MemoryStore::new();
    store.list_keys("").iter().for_each(|key| copy.set_object(key, store.get_object(key)));
    copy
}

async fn collect_garbage(host: &Host) {
    assert_eq!(get_streaming_client(host).collect_garbage(Default::default(), drop).await.unwrap().errors, [""; 0]);
}

fn get_pack_bytes(cluster: &Cluster) -> u64 {
    cluster.store.list_keys("packs/").iter().map(|key| cluster.store.get_object(key).unwrap().len() as u64).sum()
}
