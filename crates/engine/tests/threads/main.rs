//! The engine on real threads and the real clock.

mod hung_cache;
mod stress;

use std::sync::Arc;
use std::time::Duration;

use wakedisk_cache::{Cache, CacheStorage};
use wakedisk_engine::{Dependencies, Disk, Engine, EngineConfig, GcConfig, WakeMode};
use wakedisk_store::SystemEnvironment;

#[expect(dead_code, reason = "these tests use only a part of the fixture")]
#[path = "../integration/fixture.rs"]
mod fixture;
use fixture::{Cluster, DISK_SIZE, parse_name};

const MEMORY_LIMIT: u64 = 8 << 20;

/// Starts an engine whose small limits keep uploads, checkpoints and compaction running.
async fn start_engine(cluster: &Cluster, seed: u64, storage: Arc<dyn CacheStorage>, capacity: u64) -> Arc<Engine> {
    let awake_interval = Duration::from_millis(50);
    let config = EngineConfig {
        api_url: format!("host-{seed}"),
        memory_limit: MEMORY_LIMIT,
        pack_size: 512 << 10,
        inline_limit: 128 << 10,
        put_budget: 2000,
        checkpoint_interval: Duration::from_millis(200),
        lease_duration: Duration::ZERO,
        failure_timeout: Duration::from_secs(600),
        gc: GcConfig { rate: 1e5, awake_interval, min_compaction_bytes: 0, ..GcConfig::default() },
        ..EngineConfig::default()
    };
    let backend = cluster.store.connect(seed);
    backend.set_latency(0..3);
    let dependencies = Dependencies {
        key_store: None,
        log_store_connector: None,
        log_server_connector: None,
        backend,
        cache: Arc::new(Cache::with_storage(storage, capacity)),
        environment: Arc::new(SystemEnvironment::new()),
        peers: cluster.registry.clone(),
    };
    Engine::start(config, dependencies).await.unwrap()
}

async fn create_awake_disk(engine: &Engine, name: &str) -> Arc<Disk> {
    engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
    engine.wake_disk(&parse_name(name), WakeMode::Normal).await.unwrap()
}

async fn expect_completion<T>(description: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(100), future).await.unwrap_or_else(|_| panic!("{description} hangs"))
}
