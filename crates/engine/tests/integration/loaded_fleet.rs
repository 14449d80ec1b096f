//! Hosts under an open-loop flush load, on a store with one write limit and requests that hang.
//!
//! Each host runs a fiftieth of the bytes of the benchmark's 5,000 flushes/s of 16 KiB. All sizes and the
//! transfer rate shrink by the same factor, so request rates and latencies equal those of the full load.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use az::SaturatingAs;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig};
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, SaturatingDuration, StoreError};
use wakedisk_test_support::{Connection, Network, NetworkProfile, Random};

use crate::fixture::{BLOCK_BYTES, Cluster, Host, generate_block, sleep_seconds};

const DISKS_PER_HOST: usize = 100;
const FLUSHES_PER_SECOND: f64 = 400.0;
const SIZE_DIVISOR: u64 = 50;
const BLOCKS_PER_DISK: u64 = 256;
const SHARD_COUNT: u64 = 30;
const MAX_HOST_COUNT: u64 = 100;

/// Selects the load and the store's latencies.
fn get_seed() -> u64 {
    std::env::var("WAKEDISK_LOAD_SEED").map_or(0, |text| text.parse().expect("WAKEDISK_LOAD_SEED is a number"))
}

/// The behaviour of the store, which a test may change at any time.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// Applies to the sizes of the full load. Downloads take no transfer time.
    pub profile: NetworkProfile,
    /// Writes per second for all hosts, as in `dev-store`: each deleted key counts, and the burst is one second.
    pub write_rate: Option<f64>,
    /// GETs and LISTs per second for all hosts.
    pub read_rate: Option<f64>,
    /// The fraction of requests that get 503 regardless of `write_rate`.
    pub throttled_fraction: f64,
    /// The fraction of requests that have no effect and no response.
    pub hanging_fraction: f64,
    pub are_deletes_throttled: bool,
    pub added_latency: Duration,
    /// The further latency of every PUT for one key in `SHARD_COUNT`.
    pub slow_shard_latency: Duration,
}

struct RateLimit {
    balance: f64,
    refilled_at: Instant,
}

impl RateLimit {
    fn admit_request(&mut self, rate: Option<f64>, cost: usize) -> bool {
        let Some(rate) = rate else { return true };
        self.balance = rate.min(self.balance + self.refilled_at.elapsed().as_secs_f64() * rate);
        self.refilled_at = Instant::now();
        let is_admitted = self.balance >= 1.0;
        self.balance -= if is_admitted { cost as f64 } else { 0.0 };
        is_admitted
    }
}

struct StoreLimits {
    conditions: Conditions,
    writes: RateLimit,
    reads: RateLimit,
}

impl StoreLimits {
    fn admit_request(&mut self, written_key_count: usize) -> bool {
        match written_key_count {
            0 => self.reads.admit_request(self.conditions.read_rate, 1),
            _ => self.writes.admit_request(self.conditions.write_rate, written_key_count),
        }
    }
}

/// One host's activity during a measurement.
#[derive(Default)]
pub struct Activity {
    pub flush_latencies: Vec<Duration>,
    /// Includes the requests that were throttled.
    pub put_count: usize,
    /// Those that the store has not refused.
    pub accepted_put_count: usize,
    /// PUTs of a commit object that had been sent before.
    pub duplicate_count: usize,
    pub commit_bytes: usize,
    pub throttled_count: usize,
    pub deleted_key_count: usize,
}

impl Activity {
    pub fn get_latency_milliseconds(&self, quantile: f64) -> u128 {
        let mut latencies = self.flush_latencies.clone();
        let index = (quantile * (latencies.len() - 1) as f64).saturating_as::<usize>();
        latencies.select_nth_unstable(index).1.as_millis()
    }
}

struct LimitedBackend {
    connection: Arc<Connection>,
    network: Network,
    random: Random,
    sent_slot_keys: Mutex<BTreeSet<String>>,
    limit: Arc<Mutex<StoreLimits>>,
    activity: Arc<Mutex<Activity>>,
}

impl LimitedBackend {
    async fn send_request<T>(
        &self,
        written_key_count: usize,
        byte_count: usize,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let conditions = self.limit.lock().conditions;
        if self.random.draw_bool(conditions.hanging_fraction) {
            return std::future::pending().await;
        }
        let full_size = byte_count * usize::try_from(SIZE_DIVISOR).unwrap();
        let latency =
            self.network.send_body(conditions.profile, full_size, &self.random).await + conditions.added_latency;
        let request_delay = latency.saturating_mul_f64(self.random.draw(0.0..1.0));
        let response = sleep(latency);
        sleep(request_delay).await;
        let is_admitted =
            !self.random.draw_bool(conditions.throttled_fraction) && self.limit.lock().admit_request(written_key_count);
        self.activity.lock().throttled_count += usize::from(!is_admitted);
        let result = if is_admitted { request.await } else { Err(StoreError::Throttled) };
        response.await;
        result
    }
}

#[async_trait]
impl Backend for LimitedBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.send_request(0, 0, self.connection.get(key, range)).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.activity.lock().put_count += 1;
        if condition == PutCondition::Absent && !self.sent_slot_keys.lock().insert(key.to_owned()) {
            self.activity.lock().duplicate_count += 1;
        }
        let byte_count = body.iter().map(Bytes::len).sum();
        self.activity.lock().commit_bytes += if condition == PutCondition::Absent { byte_count } else { 0 };
        let shard_latency = self.limit.lock().conditions.slow_shard_latency;
        let shard = BuildHasherDefault::<DefaultHasher>::new().hash_one(key) % SHARD_COUNT;
        if shard == 0 && !shard_latency.is_zero() {
            sleep(shard_latency).await;
        }
        let put = async {
            self.activity.lock().accepted_put_count += 1;
            self.connection.put(key, body, condition).await
        };
        self.send_request(1, byte_count, put).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.send_request(0, 0, self.connection.list(prefix, start_after, limit)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        if self.limit.lock().conditions.are_deletes_throttled {
            return Err(StoreError::Throttled);
        }
        self.send_request(keys.len(), 0, self.connection.delete(keys)).await?;
        self.activity.lock().deleted_key_count += keys.len();
        Ok(())
    }
}

fn scale_config(config: &mut EngineConfig) {
    let default = EngineConfig::default();
    config.commit_size_target = default.commit_size_target / SIZE_DIVISOR;
    config.log_size_target = default.log_size_target / SIZE_DIVISOR;
    config.pack_size = default.pack_size / SIZE_DIVISOR;
    config.gc = default.gc;
    config.gc.min_compaction_bytes /= SIZE_DIVISOR;
}

async fn generate_flushes(disks: Vec<Arc<Disk>>, random: Random, activity: Arc<Mutex<Activity>>) {
    let mut scheduled_at = Instant::now();
    loop {
        scheduled_at += Duration::saturating_from_secs_f64(-random.draw(f64::EPSILON..1.0).ln() / FLUSHES_PER_SECOND);
        tokio::time::sleep_until(scheduled_at).await;
        let (disk, activity) = (random.choose(&disks), activity.clone());
        let (offset, data) = (random.draw(0..BLOCKS_PER_DISK) * BLOCK_BYTES, generate_block(random.draw(1..u64::MAX)));
        tokio::spawn(async move {
            disk.write(offset, data).await.unwrap();
            disk.flush().await.unwrap();
            activity.lock().flush_latencies.push(scheduled_at.elapsed());
        });
    }
}

pub struct LoadedFleet {
    pub seed: u64,
    pub cluster: Cluster,
    pub hosts: Vec<Host>,
    limit: Arc<Mutex<StoreLimits>>,
    activities: Vec<Arc<Mutex<Activity>>>,
    loads: Vec<JoinHandle<()>>,
}

impl LoadedFleet {
    pub fn new() -> Self {
        let [writes, reads] = [(); 2].map(|()| RateLimit { balance: 0.0, refilled_at: Instant::now() });
        let limit = Arc::new(Mutex::new(StoreLimits { conditions: Conditions::default(), writes, reads }));
        Self {
            seed: get_seed(),
            cluster: Cluster::default(),
            hosts: Vec::new(),
            limit,
            activities: Vec::new(),
            loads: Vec::new(),
        }
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.limit.lock().conditions = conditions;
    }

    /// Charges the write limit for another client's bulk delete of `key_count` keys.
    pub fn consume_writes(&self, key_count: usize) {
        self.limit.lock().writes.balance -= key_count as f64;
    }

    /// Starts a host without a load. `index` selects its latencies.
    pub async fn start_host(
        &self,
        index: u64,
        configure: impl FnOnce(&mut EngineConfig),
    ) -> (Host, Arc<Mutex<Activity>>) {
        let activity = Arc::<Mutex<Activity>>::default();
        let wrap_connection = |connection: Arc<Connection>| -> Arc<dyn Backend> {
            connection.set_latency(0..1);
            let (random, limit) = (Random::new(2 * index), self.limit.clone());
            Arc::new(LimitedBackend {
                connection,
                network: Network::new(index),
                random,
                sent_slot_keys: Mutex::default(),
                limit,
                activity: activity.clone(),
            })
        };
        (self.cluster.start_host_with_backend(wrap_connection, configure).await, activity)
    }

    pub async fn add_loaded_host(&mut self) {
        let index = self.seed * MAX_HOST_COUNT + self.hosts.len() as u64;
        let (host, activity) = self.start_host(index, scale_config).await;
        let create_disk = async |number| host.create_awake_disk(&format!("disk-{index}-{number}")).await;
        let disks = join_all((0..DISKS_PER_HOST).map(create_disk)).await;
        self.loads.push(tokio::spawn(generate_flushes(disks, Random::new(2 * index + 1), activity.clone())));
        self.hosts.push(host);
        self.activities.push(activity);
    }

    /// Stops the load of the newest host, waits for its last flushes, and excludes the host from measurements.
    pub async fn remove_last_load(&mut self) -> Host {
        self.loads.pop().unwrap().abort();
        sleep_seconds(1).await;
        self.activities.pop();
        self.hosts.pop().unwrap()
    }

    /// Returns each host's activity in the next `seconds`. Asserts that each host carried its load and kept its log.
    pub async fn measure_activity(&self, seconds: u64) -> Vec<Activity> {
        let take_activities = || self.activities.iter().map(|activity| std::mem::take(&mut *activity.lock())).collect();
        let _: Vec<_> = take_activities();
        sleep_seconds(seconds).await;
        let activities: Vec<Activity> = take_activities();
        for (host, activity) in self.hosts.iter().zip(&activities) {
            let flush_rate = activity.flush_latencies.len() as f64 / seconds as f64;
            assert!(flush_rate > 0.9 * FLUSHES_PER_SECOND, "flush_rate={flush_rate}");
            assert_eq!(host.get_metric("sealed_logs"), 0.0);
        }
        activities
    }
}
