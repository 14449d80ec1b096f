//! Loads tenants' keys on demand, and follows their records while they are in use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::{
    BaseTenant, DiskId, DiskTenant, Head, KeyId, TenantName, TenantRecord, TenantState, format_tenant_key,
};
use wakedisk_store::{Class, Store};

use super::disk_keys::{DiskKeys, ExportedKeys, KeyStatus, TenantKeys};
use super::key_store::KeyStore;
use crate::error::{EngineError, Result};
use crate::metrics::Metric;

/// An operation uses a record only if its read was sent at most this long before, unless the key store does not answer.
pub(super) const MAX_RECORD_AGE: Duration = Duration::from_secs(2);
/// How long an operation waits for the key store if it can do without an answer.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
const LONG_TIMEOUT: Duration = Duration::from_secs(5);
/// The polls of the tenants in use are this far apart on average, within the two limits for each tenant.
const POLL_SPACING: Duration = Duration::from_millis(100);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// Keys that nothing has used for this long are erased.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// Why the keys of a disk are loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Operation,
    /// Other disks wait for it. It also accepts keys that are only loaded because a disk is still open, so that a holder
    /// can always recover its own log: rule `RecoverWithHeldKeys`.
    Takeover,
}

struct EntryState {
    /// When the last answered read was sent, and whether it allows new operations.
    answer: Option<(Instant, Result<()>)>,
    /// After an answer that allows no operation, it stays only while something else holds it.
    keys: Option<Arc<TenantKeys>>,
    is_shared: bool,
    used_at: Instant,
}

impl EntryState {
    fn is_in_use(&self) -> bool {
        self.keys.as_ref().is_some_and(|keys| Arc::strong_count(keys) > 1)
    }

    fn drop_unusable_keys(&mut self) {
        if !self.is_in_use() && matches!(self.answer, Some((_, Err(_)))) {
            self.keys = None;
        }
    }
}

struct Entry {
    state: Mutex<EntryState>,
    /// Lets concurrent operations share one read, and orders the answers.
    read_lock: tokio::sync::Mutex<()>,
}

/// A tenant that is enabled.
struct LoadedTenant {
    keys: Arc<TenantKeys>,
    is_shared: bool,
}

pub struct KeyProvider {
    store: Option<Arc<KeyStore>>,
    /// Has the tenants' markers.
    main_store: Arc<Store>,
    entries: Mutex<BTreeMap<TenantName, Arc<Entry>>>,
}

pub(super) fn describe_absent_tenant(name: &TenantName) -> String {
    format!("tenant {name} does not exist in the key store")
}

fn describe_load_failure(name: &TenantName, error: EngineError) -> EngineError {
    EngineError::KeyUnavailable(format!("cannot load the key of tenant {name}: {error}"))
}

pub(super) fn describe_lost_record(name: &TenantName) -> EngineError {
    let key = format_tenant_key(name);
    EngineError::KeyUnavailable(format!(
        "tenant {name} was created in this cluster, but the key store lacks it: restore its object {key}. If that is lost \
         for good, delete {key} in the main bucket"
    ))
}

pub(super) fn describe_unusable_tenant(name: &TenantName, state: TenantState) -> String {
    match state {
        TenantState::Destroyed => format!("tenant {name} is destroyed, so its disks can only be purged"),
        _ => format!("tenant {name} is disabled: `wakedisk tenant enable {name}` makes its disks usable again"),
    }
}

impl KeyProvider {
    pub(crate) fn new(store: Option<Arc<KeyStore>>, main_store: Arc<Store>) -> Arc<Self> {
        Arc::new(Self { store, main_store, entries: Mutex::default() })
    }

    pub fn has_key_store(&self) -> bool {
        self.store.is_some()
    }

    pub(super) fn get_store(&self) -> Result<&KeyStore> {
        self.store.as_deref().ok_or_else(|| EngineError::KeyUnavailable("this host has no --key-store".to_owned()))
    }

    /// Returns the key store, unless the cluster is bound to another one.
    pub(super) async fn get_verified_store(&self) -> Result<&KeyStore> {
        let store = self.get_store()?;
        store.verify_binding(LONG_TIMEOUT).await.map(|()| store)
    }

    fn get_entry(&self, name: &TenantName) -> Arc<Entry> {
        let create_entry = || {
            let state = EntryState { answer: None, keys: None, is_shared: false, used_at: Instant::now() }.into();
            Arc::new(Entry { state, read_lock: Default::default() })
        };
        self.entries.lock().entry(name.clone()).or_insert_with(create_entry).clone()
    }

    /// Reads the record of `name`, unless a read that was sent at most `max_age` ago is answered first.
    async fn refresh_entry(&self, name: &TenantName, entry: &Entry, max_age: Duration, limit: Duration) -> Result<()> {
        let (store, start) = (self.get_store()?, Instant::now());
        let is_fresh = || entry.state.lock().answer.as_ref().is_some_and(|(read_at, _)| *read_at + max_age >= start);
        if is_fresh() {
            return Ok(());
        }
        let describe_timeout = |_| EngineError::Store(format!("the key store has not answered within {limit:?}"));
        let _guard = timeout(limit, entry.read_lock.lock()).await.map_err(describe_timeout)?;
        if !is_fresh() {
            let read_at = Instant::now();
            match store.read_tenant(name, limit.saturating_sub(start.elapsed())).await {
                Err(error @ EngineError::Store(_)) => return Err(error),
                record => apply_record(store, name, &mut entry.state.lock(), read_at, record),
            }
        }
        Ok(())
    }

    /// Spares the next operation the long wait for the first answer. Fails only if there is none.
    pub async fn preload_keys(&self, name: &TenantName) -> Result<()> {
        let entry = self.get_entry(name);
        if entry.state.lock().keys.is_some() {
            return Ok(());
        }
        let read = self.refresh_entry(name, &entry, MAX_RECORD_AGE, LONG_TIMEOUT).await;
        read.map_err(|error| describe_load_failure(name, error))
    }

    /// Fails with [`EngineError::NotFound`] for a tenant that the key store lacks.
    async fn load_tenant(&self, name: &TenantName, purpose: Purpose) -> Result<LoadedTenant> {
        let entry = self.get_entry(name);
        let is_short = purpose == Purpose::Takeover || entry.state.lock().keys.is_some();
        let read =
            self.refresh_entry(name, &entry, MAX_RECORD_AGE, if is_short { SHORT_TIMEOUT } else { LONG_TIMEOUT }).await;
        let mut state = entry.state.lock();
        state.drop_unusable_keys();
        let answer = state.answer.as_ref().map_or(Ok(()), |(_, answer)| answer.clone());
        let Some(keys) = state.keys.clone().filter(|_| answer.is_ok() || purpose == Purpose::Takeover) else {
            let describe = |error| describe_load_failure(name, error);
            return Err(read.map_err(describe).and(answer).expect_err("an answer without an error has keys"));
        };
        state.used_at = Instant::now();
        Ok(LoadedTenant { keys, is_shared: state.is_shared })
    }

    /// Like [`Self::load_tenant`], for a tenant that a head names.
    async fn load_known_tenant(&self, name: &TenantName, id: KeyId, purpose: Purpose) -> Result<LoadedTenant> {
        match self.load_tenant(name, purpose).await {
            Ok(tenant) if tenant.keys.id != id => Err(EngineError::KeyUnavailable(format!(
                "the disk belongs to the tenant {name} with id {id}, but the one in this key store has the id {}",
                tenant.keys.id
            ))),
            result => result.map_err(|error| EngineError::KeyUnavailable(error.to_string())),
        }
    }

    async fn load_keys(&self, disk_id: DiskId, tenant: Option<&DiskTenant>, purpose: Purpose) -> Result<DiskKeys> {
        let Some(tenant) = tenant else { return Ok(DiskKeys::PLAINTEXT) };
        // Records are under the disk's own keys.
        let bases = tenant.bases.iter().filter(|_| purpose == Purpose::Operation).map(|base| (&base.name, base.id));
        let tenants = [(&tenant.name, tenant.id)].into_iter().chain(bases);
        let loaded =
            Box::pin(try_join_all(tenants.map(|(name, id)| self.load_known_tenant(name, id, purpose)))).await?;
        Ok(DiskKeys::new(disk_id, tenant, loaded.into_iter().map(|tenant| tenant.keys).collect()))
    }

    /// Returns the keys for all data that was written before this call. Every error is [`EngineError::KeyUnavailable`].
    pub(crate) async fn load_disk_keys(&self, head: &Head) -> Result<DiskKeys> {
        self.load_tenant_keys(head.id, head.tenant.as_ref()).await
    }

    /// Like [`Self::load_disk_keys`], without a head.
    pub(crate) async fn load_tenant_keys(&self, disk_id: DiskId, tenant: Option<&DiskTenant>) -> Result<DiskKeys> {
        self.load_keys(disk_id, tenant, Purpose::Operation).await
    }

    /// Like [`Self::load_tenant_keys`], for the replay of the disk's records.
    pub(crate) async fn load_record_keys(&self, disk_id: DiskId, tenant: Option<&DiskTenant>) -> Result<DiskKeys> {
        self.load_keys(disk_id, tenant, Purpose::Takeover).await
    }

    /// Returns whether the key store shows that the keys of `head` can never return.
    pub(crate) async fn is_tenant_destroyed(&self, head: &Head) -> bool {
        let (Some(store), Some(tenant)) = (&self.store, &head.tenant) else { return false };
        let record = store.read_tenant(&tenant.name, SHORT_TIMEOUT).await.ok().flatten();
        record.is_some_and(|record| (record.id, record.state) == (tenant.id, TenantState::Destroyed))
    }

    /// Returns the tenant of a fork for which none was requested. Any tenant could fork the disk of a shared one, and its data
    /// could never be destroyed, so that takes a request.
    pub(crate) async fn inherit_tenant(&self, parent: &DiskTenant) -> Result<DiskTenant> {
        let name = &parent.name;
        if self.load_known_tenant(name, parent.id, Purpose::Operation).await?.is_shared {
            return Err(EngineError::InvalidArgument(format!(
                "the parent's tenant {name} is shared, so the fork needs --tenant: its owner's, or {name} for a disk that every \
                 tenant may fork"
            )));
        }
        Ok(parent.clone())
    }

    /// Returns the tenant `name` for a new disk. `parent` is `Some` for a fork, and has the tenant of its parent.
    pub(crate) async fn resolve_tenant(
        &self,
        name: &TenantName,
        parent: Option<Option<&DiskTenant>>,
    ) -> Result<DiskTenant> {
        let has_marker =
            async || self.main_store.get(Class::Control.into(), &format_tenant_key(name), None).await.is_some();
        let load_own = async || match self.load_tenant(name, Purpose::Operation).await {
            Err(EngineError::NotFound(_)) if has_marker().await => Err(describe_lost_record(name)),
            Err(error) => Err(error),
            Ok(tenant) => match self.get_verified_store().await {
                Ok(_) => Ok(tenant.keys.id),
                Err(error) => Err(describe_load_failure(name, error)),
            },
        };
        let Some(Some(parent)) = parent else {
            let (name, has_plaintext_base) = (name.clone(), parent.is_some());
            return Ok(DiskTenant { name, id: load_own().await?, bases: Vec::new(), has_plaintext_base });
        };
        let load_parent = self.load_known_tenant(&parent.name, parent.id, Purpose::Operation);
        if parent.name == *name {
            return load_parent.await.map(|_| parent.clone());
        }
        let (id, parent_tenant) = futures::try_join!(load_own(), load_parent)?;
        if !parent_tenant.is_shared {
            let message =
                format!("a disk of tenant {name} cannot be a fork of one whose tenant is another, and not shared");
            return Err(EngineError::Conflict(message));
        }
        let own_base = BaseTenant { name: parent.name.clone(), id: parent.id };
        let bases = parent.bases.iter().filter(|base| base.name != *name).cloned().chain([own_base]).collect();
        Ok(DiskTenant { name: name.clone(), id, bases, has_plaintext_base: parent.has_plaintext_base })
    }

    /// Returns the keys of `head` from those that its previous process has exported, without a request.
    pub(crate) fn import_disk_keys(&self, head: &Head, exported: Vec<ExportedKeys>) -> Result<DiskKeys> {
        let Some(tenant) = &head.tenant else { return Ok(DiskKeys::PLAINTEXT) };
        let register_keys = |keys: Arc<TenantKeys>| {
            let entry = self.get_entry(&keys.name);
            let mut state = entry.state.lock();
            let known = state.keys.get_or_insert_with(|| keys.clone());
            if known.id == keys.id { known.merge_keys(&keys) } else { keys }
        };
        let tenants =
            Vec::from_iter(exported.into_iter().filter_map(ExportedKeys::into_tenant_keys).map(register_keys));
        let expected_ids = [tenant.id].into_iter().chain(tenant.bases.iter().map(|base| base.id));
        match tenants.iter().map(|keys| keys.id).eq(expected_ids) {
            true => Ok(DiskKeys::new(head.id, tenant, tenants)),
            false => {
                Err(EngineError::KeyUnavailable(format!("the hand-over lacks the keys of tenant {}", tenant.name)))
            }
        }
    }

    /// Makes the next operation on this host see a change of the tenant `name`, and sleeps its disks if it is disabled.
    pub(super) async fn refresh_tenant(&self, name: &TenantName) {
        let entry = self.entries.lock().get(name).cloned();
        if let Some(entry) = entry {
            drop(self.refresh_entry(name, &entry, Duration::ZERO, LONG_TIMEOUT).await);
        }
    }

    /// Polls the tenants that are in use, and erases the keys of the others. Never returns.
    pub(crate) async fn poll_tenants(self: Arc<Self>) {
        let mut was_failing = false;
        loop {
            let mut entries = Vec::new();
            self.entries.lock().retain(|name, entry| {
                let mut state = entry.state.lock();
                if state.is_in_use() {
                    state.used_at = Instant::now();
                    entries.push((name.clone(), entry.clone()));
                }
                state.drop_unusable_keys();
                Arc::strong_count(entry) > 1 || state.keys.is_some() && state.used_at.elapsed() < IDLE_TIMEOUT
            });
            let count = entries.len().saturating_as::<u32>();
            let (interval, provider) = ((POLL_SPACING * count).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL), &self);
            let polls = entries.iter().zip(0..).map(|((name, entry), index)| async move {
                sleep(interval * index / count).await;
                provider.refresh_entry(name, entry, Duration::ZERO, LONG_TIMEOUT).await
            });
            let error = futures::join!(join_all(polls), sleep(interval)).0.into_iter().find_map(Result::err);
            if let Some(error) = error.as_ref().filter(|_| !was_failing) {
                tracing::warn!(%error, "keeping the loaded keys of tenants");
            }
            was_failing = error.is_some();
        }
    }

    /// Returns why an awake disk could not be woken again, if its tenant's record is missing or unreadable.
    pub fn get_key_error(&self) -> Option<String> {
        self.entries.lock().values().find_map(|entry| {
            let state = entry.state.lock();
            let is_serving = state.is_in_use() && state.keys.as_ref()?.status.borrow().revocation.is_none();
            let is_missing = is_serving && matches!(state.answer, Some((_, Err(_))));
            // Tenants' tokens can read this, so it names none.
            is_missing
                .then(|| "the key of a tenant with awake disks is missing or unreadable; see the host's log".to_owned())
        })
    }

    pub(crate) fn get_metrics(&self) -> Vec<Metric> {
        let (mut loaded_count, mut missing_count, mut max_age) = (0.0, 0.0, Duration::ZERO);
        for entry in self.entries.lock().values() {
            let state = entry.state.lock();
            loaded_count += f64::from(state.keys.is_some());
            if let Some((read_at, answer)) = state.answer.as_ref().filter(|_| state.is_in_use()) {
                missing_count += f64::from(answer.is_err());
                max_age = max_age.max(read_at.elapsed());
            }
        }
        vec![
            Metric::from_gauge("tenant_keys_loaded", "Tenants whose keys are in memory", loaded_count),
            Metric::from_gauge(
                "tenant_keys_unavailable",
                "Tenants in use whose keys the key store no longer supplies",
                missing_count,
            ),
            Metric::from_gauge(
                "tenant_record_age_seconds",
                "The longest time since the key store answered for a tenant in use",
                max_age.as_secs_f64(),
            ),
        ]
    }
}

/// Records the answer to a read that was sent at `read_at`. A missing or unreadable record stops no awake disk.
fn apply_record(
    store: &KeyStore,
    name: &TenantName,
    state: &mut EntryState,
    read_at: Instant,
    record: Result<Option<TenantRecord>>,
) {
    let record = record.and_then(|record| record.ok_or_else(|| EngineError::NotFound(describe_absent_tenant(name))));
    let mut revocation = None;
    let answer = record.and_then(|record| {
        if record.state != TenantState::Enabled {
            let cause = revocation.insert(describe_unusable_tenant(name, record.state));
            return Err(EngineError::KeyUnavailable(cause.clone()));
        }
        let (keys, active_index) = (store.unwrap_keys(name, &record)?, record.active_key_index as usize);
        match &state.keys {
            Some(known) if known.id == record.id => known.add_keys(keys, active_index),
            Some(known) if state.is_in_use() => {
                let message = format!("tenant {name} has the id {} in the key store, expected {}", record.id, known.id);
                return Err(EngineError::KeyUnavailable(message));
            }
            _ => state.keys = Some(TenantKeys::new(name.clone(), keys, active_index)),
        }
        state.is_shared = record.is_shared;
        Ok(())
    });
    if let Err(error) = &answer
        && state.is_in_use()
        && state.answer.as_ref().is_none_or(|(_, previous)| *previous != answer)
    {
        tracing::warn!(tenant = %name, %error, "the key of a tenant in use is unavailable");
    }
    if let Some(keys) = &state.keys {
        keys.status.send_replace(KeyStatus { read_at: Some(read_at), revocation });
    }
    state.answer = Some((read_at, answer));
    state.drop_unusable_keys();
}
