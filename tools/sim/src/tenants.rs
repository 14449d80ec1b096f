//! The tenants of a seed, and the faults of their key store. A missing key may only delay its own tenant's disks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngCore;
use tokio::time::{Instant, sleep};
use wakedisk_api::{ApiError, Client, ErrorKind};
use wakedisk_engine::{DiskName, Engine, EngineError, KeyStoreAccess, WakeMode};
use wakedisk_format::{
    Head, KEY_SIZE, KEY_STORE_BINDING_KEY, KeyStoreBinding, MASTER_KEY_RECORD_KEY, MasterKeyRecord, SecretKey,
    SectionCipher, StoreAddresses, TenantMarker, TenantName, TenantRecord, TenantState, decode_object, encode_object,
    format_tenant_key,
};

use crate::audit::LogConnections;
use crate::faults::{Network, disrupt_all_requests, draw_fault_duration};
use crate::lifecycle::collect_garbage;
use crate::world::{DiskRecord, World};
use crate::{Connection, MemoryStore, Random};

/// The only tenant whose record is ever lost or disabled.
pub const VOLATILE_TENANT: &str = "volatile";
const KEY_STORE_URL: &str = "s3://keys";
const SHARED_TENANT: &str = "shared";
const TENANTS: [&str; 3] = [VOLATILE_TENANT, "stable", SHARED_TENANT];
/// Exceeds the time in which an auditor takes over every log.
const TAKEOVER_DELAY: Duration = Duration::from_secs(30);
/// Exceeds the time for which a host uses an answer of the key store.
const RECORD_DELAY: Duration = Duration::from_secs(3);
/// How long before a request the key store may have given the answer that fails it.
const KEY_ERROR_LIFETIME: Duration = Duration::from_secs(5);

pub struct Tenants {
    pub key_store: MemoryStore,
    /// The faults of the key store, which affect all hosts.
    pub network: Arc<Network>,
    master_key: Arc<SecretKey>,
    /// The record of [`VOLATILE_TENANT`] before any rotation.
    first_record: Bytes,
    /// The record of [`VOLATILE_TENANT`] while the key store lacks it.
    lost_record: Mutex<Option<Bytes>>,
    has_been_disabled: Mutex<bool>,
    /// The end of the latest period without the key of [`VOLATILE_TENANT`], which may lie in the future.
    key_returned_at: Mutex<Option<Instant>>,
    /// Each name whose head has ever had a tenant, with that tenant.
    disk_tenants: Mutex<BTreeSet<(DiskName, TenantName)>>,
}

fn parse_tenant(name: &str) -> TenantName {
    name.parse().expect("the name is valid")
}

fn generate_key(random: &Random) -> Arc<SecretKey> {
    let mut bytes = [0; KEY_SIZE];
    random.draw_with(|generator| generator.fill_bytes(&mut bytes));
    SecretKey::new(&bytes)
}

/// Sets the state in `record`, a record of [`VOLATILE_TENANT`], and writes it to `key_store`.
fn write_volatile_record(key_store: &MemoryStore, record: &[u8], state: TenantState) {
    let key = format_tenant_key(&parse_tenant(VOLATILE_TENANT));
    let old: TenantRecord = decode_object(&key, record).expect("the record is intact");
    let disabled_at = (state == TenantState::Disabled).then_some(1);
    let new = TenantRecord { nonce: old.nonce.wrapping_add(1), state, disabled_at, ..old };
    key_store.set_object(&key, Some(encode_object(&key, &new)));
}

impl Tenants {
    /// Writes their markers and the key store's binding to `store`, the main bucket.
    pub fn generate(random: &Random, store: &MemoryStore) -> Self {
        let (key_store, master_key) = (MemoryStore::new(), generate_key(random));
        let master = MasterKeyRecord {
            nonce: 0,
            store_id: 1,
            key_id: master_key.id(),
            previous_key_ids: Vec::new(),
            rewrap_id: None,
        };
        key_store.set_object(MASTER_KEY_RECORD_KEY, Some(encode_object(MASTER_KEY_RECORD_KEY, &master)));
        let binding =
            KeyStoreBinding { store_id: master.store_id, url: KEY_STORE_URL.to_owned(), ..Default::default() };
        store.set_object(KEY_STORE_BINDING_KEY, Some(encode_object(KEY_STORE_BINDING_KEY, &binding)));
        for name in TENANTS.map(parse_tenant) {
            let (data_key, key) = (generate_key(random), format_tenant_key(&name));
            let mut record = TenantRecord {
                nonce: 0,
                id: data_key.id(),
                state: TenantState::Enabled,
                is_shared: name.as_str() == SHARED_TENANT,
                created_at: 0,
                disabled_at: None,
                source_id: None,
                active_key_index: 0,
                wrapped_keys: Vec::new(),
                revision: None,
                rewrap_id: None,
            };
            record.wrap_keys(&name, &[data_key], &SectionCipher::new(master_key.clone(), random.draw_u64().into()));
            key_store.set_object(&key, Some(encode_object(&key, &record)));
            let marker = TenantMarker { id: Some(record.id), key_id: Some(record.id), ..Default::default() };
            store.set_object(&key, Some(encode_object(&key, &marker)));
        }
        let (network, lost_record, has_been_disabled, key_returned_at, disk_tenants) = Default::default();
        let first_record = key_store.get_object(&format_tenant_key(&parse_tenant(VOLATILE_TENANT)));
        let first_record = first_record.expect("the record was written");
        Self {
            key_store,
            network,
            master_key,
            first_record,
            lost_record,
            has_been_disabled,
            key_returned_at,
            disk_tenants,
        }
    }

    pub fn create_access(&self, connection: Arc<Connection>) -> KeyStoreAccess {
        KeyStoreAccess {
            backend: connection,
            addresses: StoreAddresses { key_store_url: KEY_STORE_URL.to_owned(), ..Default::default() },
            master_keys: vec![self.master_key.clone()],
        }
    }

    fn get_volatile_record(&self) -> Bytes {
        let stored = || self.key_store.get_object(&format_tenant_key(&parse_tenant(VOLATILE_TENANT)));
        self.lost_record.lock().clone().or_else(stored).expect("the record is stored unless it is lost")
    }

    /// Returns a copy of the key store in which every tenant is usable.
    pub fn copy_intact_store(&self) -> MemoryStore {
        let copy = self.key_store.copy();
        write_volatile_record(&copy, &self.get_volatile_record(), TenantState::Enabled);
        copy
    }

    pub fn record_head(&self, name: &DiskName, head: &Head) {
        self.disk_tenants.lock().extend(head.tenant.iter().map(|tenant| (name.clone(), tenant.name.clone())));
    }
}

/// Returns the tenant of a new disk. It draws no number in a seed without tenants.
pub fn choose_tenant(world: &World) -> Option<String> {
    let [volatile, stable, shared] = TENANTS.map(Some);
    world.tenants.as_ref()?;
    world.random.choose_weighted(&[(volatile, 4), (stable, 2), (shared, 1), (None, 1)]).map(str::to_owned)
}

/// Returns whether a fault of the key of the disk `record` explains `error`, the result of a request from `start_time`.
pub fn is_key_error_expected(world: &World, record: &DiskRecord, error: &ApiError, start_time: Instant) -> bool {
    let Some(tenants) = &world.tenants else { return false };
    let disk_tenants = tenants.disk_tenants.lock();
    let mut own_tenants = disk_tenants.iter().filter(|(name, _)| *name == record.name).map(|(_, tenant)| tenant);
    let since = start_time - KEY_ERROR_LIFETIME;
    match error.kind {
        ErrorKind::KeyUnavailable if error.message.contains("cannot load the key of tenant") => {
            own_tenants.next().is_some() && world.hosts.lock().iter().any(|host| host.has_key_store_fault_since(since))
        }
        ErrorKind::KeyUnavailable => {
            own_tenants.any(|tenant| tenant.as_str() == VOLATILE_TENANT)
                && tenants.key_returned_at.lock().is_some_and(|returned_at| returned_at >= since)
        }
        _ => false,
    }
}

/// Returns whether the holder of `record` may have put it to sleep by itself, which it does for a disabled tenant.
pub fn has_tenant_been_disabled(world: &World, record: &DiskRecord) -> bool {
    let Some(tenants) = world.tenants.as_ref().filter(|tenants| *tenants.has_been_disabled.lock()) else {
        return false;
    };
    tenants.disk_tenants.lock().iter().any(|(name, tenant)| *name == record.name && tenant.as_str() == VOLATILE_TENANT)
}

/// A disk that is only waiting for its key must not lose a flush, even with the operator's consent.
async fn check_discard(engine: &Engine, name: &DiskName) -> anyhow::Result<bool> {
    match engine.accept_checkpoint(name, true).await {
        Ok((_, Some(loss))) => bail!("accept-checkpoint has discarded flushes of {name}: {loss:?}"),
        result => Ok(matches!(result, Err(EngineError::KeyUnavailable(_)))),
    }
}

/// Tries to discard the log of a random disk on a random host.
async fn attempt_discard(world: &World) {
    // With faults of log stores or log servers, a log can be unreadable, which does justify a discard.
    let has_only_main_bucket = world.scenario.erasable_zone.is_none() && world.log_servers.is_none();
    let Some(host) = world.choose_host().filter(|_| has_only_main_bucket) else { return };
    let (engine, record) = (host.get_engine().clone(), world.random.choose(&world.get_disks()));
    let name = record.name.clone();
    match host.process.run(async move { check_discard(&engine, &name).await }).await {
        Some(Ok(true)) => world.recorder.record_event("tenant.discard_refused", &record.name),
        Some(Err(error)) => world.report_failure(&record, error),
        _ => {}
    }
}

/// Makes the key of [`VOLATILE_TENANT`] unavailable for a while.
async fn withhold_key(world: &World, tenants: &Tenants) {
    let (random, key) = (&world.random, format_tenant_key(&parse_tenant(VOLATILE_TENANT)));
    let (record, duration) = (tenants.get_volatile_record(), draw_fault_duration(random));
    *tenants.key_returned_at.lock() = Some(Instant::now() + duration);
    match random.choose(&[None, Some(None), Some(Some(record.slice(..record.len() - 1)))]) {
        None => {
            world.recorder.record_event("fault.tenant_disabled", duration);
            *tenants.has_been_disabled.lock() = true;
            write_volatile_record(&tenants.key_store, &record, TenantState::Disabled);
        }
        Some(mut replacement) => {
            let marker =
                world.store.get_object(&key).and_then(|bytes| decode_object::<TenantMarker>(&key, &bytes).ok());
            // Before a rotation, the first record is not outdated.
            if marker.is_some_and(|marker| marker.key_index > 0) && random.draw_bool(0.5) {
                world.recorder.record_event("fault.record_rolled_back", duration);
                replacement = Some(tenants.first_record.clone());
            } else {
                world.recorder.record_event("fault.key_lost", (replacement.is_some(), duration));
            }
            *tenants.lost_record.lock() = Some(record);
            tenants.key_store.set_object(&key, replacement);
        }
    }
    let discard = async {
        loop {
            sleep(random.draw_duration(0..4000)).await;
            attempt_discard(world).await;
        }
    };
    tokio::select! {
        biased;
        () = world.wait_during_faults(duration) => {}
        () = discard => {}
    }
    write_volatile_record(&tenants.key_store, &tenants.get_volatile_record(), TenantState::Enabled);
    *tenants.lost_record.lock() = None;
    *tenants.key_returned_at.lock() = Some(Instant::now());
}

/// Injects faults of the key store, and rotates keys, until faults stop.
pub async fn inject_key_faults(world: Arc<World>) {
    let (Some(tenants), random) = (&world.tenants, &world.random) else { return };
    let duration_milliseconds = world.scenario.duration.as_secs() * 1000;
    let wait_for_next_fault = async |mean_count: u64| {
        world.wait_during_faults(random.draw_duration(0..2 * duration_milliseconds / mean_count)).await;
        !world.faults_stopped.is_cancelled()
    };
    let withhold_keys = async {
        while wait_for_next_fault(5).await {
            withhold_key(&world, tenants).await;
        }
    };
    let interrupt_store = async {
        while wait_for_next_fault(1).await {
            let duration = draw_fault_duration(random);
            world.recorder.record_event("fault.key_store_outage", duration);
            disrupt_all_requests(&world, &tenants.network, "key store", duration).await;
        }
    };
    let rotate_keys = async {
        while wait_for_next_fault(3).await {
            let (Some(host), name) = (world.choose_host(), random.choose(&TENANTS)) else { continue };
            if world.call_api(&host, async |client: Client| client.rotate_tenant_key(name).await).await.is_ok() {
                world.recorder.record_event("tenant.key_rotated", name);
            }
        }
    };
    tokio::join!(biased; withhold_keys, interrupt_store, rotate_keys);
}

/// Removes the key of the disk `record` from an auditor's `key_store`, runs everything that could mistake that for
/// damage, destroys the log servers and log stores, and returns the key. The audit that follows must find every flush.
pub async fn run_without_key(
    world: &World,
    engine: &Engine,
    key_store: &MemoryStore,
    connections: &LogConnections,
    record: &DiskRecord,
) -> anyhow::Result<()> {
    let Some(tenant) = engine.get_disk_info(&record.name).await.ok().and_then(|info| info.details.tenant) else {
        return Ok(());
    };
    let key = format_tenant_key(&tenant);
    let bytes = key_store.get_object(&key);
    key_store.set_object(&key, None);
    sleep(TAKEOVER_DELAY).await;
    let result = engine.wake_disk(&record.name, WakeMode::Force).await.map(drop);
    ensure!(matches!(result, Err(EngineError::KeyUnavailable(_))), "a wake without the key returned {result:?}");
    if check_discard(engine, &record.name).await? {
        world.recorder.record_event("oracle.disk_waited_for_key", &record.name);
    }
    let result = engine.abandon_logs(&format!("host-{}", world.random.draw(0..world.scenario.host_count))).await;
    ensure!(result.iter().all(Vec::is_empty), "a log was abandoned: {result:?}");
    collect_garbage(engine).await?;
    connections.destroy_all();
    key_store.set_object(&key, bytes);
    sleep(RECORD_DELAY).await;
    Ok(())
}
