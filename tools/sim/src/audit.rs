//! Checks what would survive if every host were destroyed now, by waking a disk in a copy of the bucket.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_block::{BlockDevice, BlockError};
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{Dependencies, Disk, Engine, EngineConfig, EngineError, GcConfig, Peers, WakeMode};
use wakedisk_test_support::{Fault, LogServerConnections, ZoneConnections};

use crate::faults::{CopyDamage, connect_damaged_copy, connect_server_copy};
use crate::guest::read_stamps;
use crate::layout::Image;
use crate::oracle::Time;
use crate::store_observer::KeyKind;
use crate::tenants::{Tenants, run_without_key};
use crate::world::{DiskRecord, World};
use crate::{MemoryStore, Process, Random};

pub const PROBABILITY_PER_FLUSH: f64 = 0.02;
/// Ends an audit whose log servers have more damage than a takeover survives.
const MAX_TAKEOVER_WAIT: Duration = Duration::from_secs(20);

/// Hosts that never answer.
pub struct UnreachablePeers;

impl Peers for UnreachablePeers {}

/// Runs `inspect` on a new, fault-free host of `store`, which is a copy of the bucket.
pub fn inspect_store<T, I, F>(
    world: &World,
    store: MemoryStore,
    server_damage: CopyDamage,
    inspect: I,
) -> impl Future<Output = T> + Send + use<T, I, F>
where
    T: Send + 'static,
    I: FnOnce(Arc<Engine>) -> F + Send + 'static,
    F: Future<Output = T> + Send,
{
    let key_store = world.tenants.as_ref().map(Tenants::copy_intact_store);
    inspect_stores(world, store, key_store, server_damage, |engine, _| inspect(engine))
}

/// The auditor's connections to its copies of the log stores and log servers.
pub struct LogConnections {
    zones: ZoneConnections,
    servers: Option<LogServerConnections>,
}

impl LogConnections {
    /// Makes all their data permanently unreachable.
    pub fn destroy_all(&self) {
        self.zones.0.iter().for_each(|zone| zone.set_interceptor(|_| Some(Fault::LoseRequest)));
        self.servers.iter().for_each(|servers| servers.set_partitioned(true));
    }
}

/// Like [`inspect_store`], with the caller's copy of the key store.
fn inspect_stores<T, I, F>(
    world: &World,
    store: MemoryStore,
    key_store: Option<MemoryStore>,
    server_damage: CopyDamage,
    inspect: I,
) -> impl Future<Output = T> + Send + use<T, I, F>
where
    T: Send + 'static,
    I: FnOnce(Arc<Engine>, LogConnections) -> F + Send + 'static,
    F: Future<Output = T> + Send,
{
    let process = tracing::info_span!(parent: None, "auditor").in_scope(|| Process::new(world.random.draw_u64()));
    let connection = store.connect(world.random.draw_u64());
    connection.set_latency(1..4);
    let zones = connect_damaged_copy(world, &store);
    let servers = connect_server_copy(world, &process, server_damage);
    let dependencies = Dependencies {
        key_store: world
            .tenants
            .as_ref()
            .zip(key_store)
            .map(|(tenants, store)| tenants.create_access(store.connect(0))),
        log_store_connector: Some(zones.create_connector()),
        log_server_connector: servers.as_ref().map(LogServerConnections::create_connector),
        backend: connection,
        cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
        environment: Arc::new(process.clone()),
        peers: Arc::new(UnreachablePeers),
    };
    let gc = GcConfig {
        is_enabled: false,
        rate: 1e6,
        grace_period: Duration::ZERO,
        reattach_timeout: Duration::ZERO,
        min_compaction_bytes: 0,
        ..GcConfig::default()
    };
    let config = EngineConfig { host_name: "auditor".to_owned(), gc, ..EngineConfig::default() };
    let result = process.run(async move {
        let engine = Engine::start(config, dependencies).await.expect("the auditor's store has no faults");
        inspect(engine, LogConnections { zones, servers }).await
    });
    async move {
        let result = result.await.expect("the auditor does not crash");
        process.crash();
        result
    }
}

pub async fn read_image(world: &World, disk: &Disk) -> anyhow::Result<Image> {
    let mut image = Vec::new();
    for cells in world.layout.list_regions(disk.size()) {
        image.extend(read_stamps(world, disk, cells).await?);
    }
    image.resize(world.layout.get_cell_count(), 0);
    Ok(image)
}

/// Checks the disk in a copy of the bucket that was taken at `time`.
pub async fn audit_disk(world: &World, engine: &Engine, record: &DiskRecord, time: Time) -> anyhow::Result<()> {
    let disk = match engine.wake_disk(&record.name, WakeMode::Force).await {
        Err(EngineError::NotFound(_)) if !record.oracle.lock().must_exist_since(time) => return Ok(()),
        result => result?,
    };
    let image = read_image(world, &disk).await?;
    record.oracle.lock().check_copy(disk.id(), &image, time..time + 1).map_err(anyhow::Error::msg)
}

/// Changes a byte of a pack or a slot, or truncates or deletes a pack. Returns whether there was such an object.
fn damage_object(random: &Random, store: &MemoryStore) -> bool {
    let kind = random.choose(&[KeyKind::Pack, KeyKind::Slot]);
    let mut keys = store.list_keys("");
    keys.retain(|key| KeyKind::from_key(key) == kind && store.get_object(key).is_some_and(|bytes| !bytes.is_empty()));
    if keys.is_empty() {
        return false;
    }
    let key = random.choose(&keys);
    let mut bytes = store.get_object(&key).expect("the key was listed").to_vec();
    let offset = random.draw(0..bytes.len());
    match random.draw(0..3) {
        0 if kind == KeyKind::Pack => bytes.clear(),
        1 if kind == KeyKind::Pack => bytes.truncate(offset),
        _ => bytes[offset] ^= 1 << random.draw(0..8),
    }
    store.set_object(&key, (!bytes.is_empty()).then(|| bytes.into()));
    true
}

/// Some audits damage an object first. They may then fail with an error, but must not read other data.
pub fn start_audit(world: &Arc<World>, record: &Arc<DiskRecord>) {
    let (now, store) = (record.oracle.lock().advance_time(), world.store.copy());
    let is_damaged = world.random.draw_bool(0.25) && damage_object(&world.random, &store);
    world.recorder.record_event("oracle.audit", (&record.name, now, is_damaged));
    let (task_world, record) = (world.clone(), record.clone());
    let may_wait = world.log_servers.is_some() && world.random.draw_bool(0.3);
    let server_damage = if may_wait { CopyDamage::Excessive } else { CopyDamage::Survivable };
    let key_store = world.tenants.as_ref().map(Tenants::copy_intact_store);
    // Such audits take so long that they would overlap forever, and the end of the faults waits for all of them.
    let may_lose_key = !is_damaged && !may_wait && !world.faults_stopped.is_cancelled();
    let faulty_key_store = key_store.clone().filter(|_| may_lose_key && world.random.draw_bool(0.5));
    world.tasks.spawn(inspect_stores(world, store, key_store, server_damage, async move |engine, connections| {
        if let Some(key_store) = faulty_key_store
            && let Err(error) = run_without_key(&task_world, &engine, &key_store, &connections, &record).await
        {
            return task_world.report_failure(&record, format!("audit of time {now} without the key: {error}"));
        }
        let error = tokio::select! {
            biased;
            result = audit_disk(&task_world, &engine, &record, now) => result.err(),
            () = async { tokio::time::sleep(MAX_TAKEOVER_WAIT).await }, if may_wait => {
                Some(EngineError::LogUnavailable("the takeover has not ended".into()).into())
            }
        };
        let Some(error) = error else { return };
        // A restarted server does not show that a batch whose only copy is corrupt was never acknowledged.
        let is_unproven = match error.downcast_ref() {
            Some(EngineError::LogUnavailable(_)) => true,
            Some(EngineError::Damaged(message)) => message.starts_with("flushed data of disk"),
            _ => false,
        };
        if may_wait && is_unproven {
            return task_world.recorder.record_event("oracle.takeover_waited", &record.name);
        }
        let is_damage_reported = matches!(error.downcast_ref(), Some(EngineError::Damaged(_)))
            || matches!(error.downcast_ref(), Some(BlockError::Io(_)));
        if is_damaged && is_damage_reported {
            task_world.recorder.record_event("oracle.damage_reported", &record.name);
        } else {
            task_world.report_failure(&record, format!("audit of time {now}: {error}"));
        }
    }));
}
