//! Loads tenants' keys on demand, and follows their records while they are in use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wakedisk_format::{BaseTenant, DiskId, DiskTenant, Head, KeyId, TenantName, TenantState};

use super::binding::BoundStores;
use super::disk_keys::{DiskKeys, ExportedKeys, TenantKeys};
use super::entry::Entry;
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
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(20);
const POLL_TICK: Duration = Duration::from_millis(250);
/// Polls that are due together begin within this fraction of the interval. So a host notices `disable` within 30 s.
const POLL_BURST_DIVISOR: u32 = 4;
const FIRST_RECONCILIATION_DELAY: Duration = Duration::from_secs(5);
const MAX_RECONCILIATION_DELAY: Duration = Duration::from_secs(3600);

/// Why the keys of a disk are loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Operation,
    /// Other disks wait for it. It also accepts keys that are only loaded because a disk is still open, so that a holder
    /// can always recover its own log: rule `RecoverWithHeldKeys`.
    Takeover,
}

/// A tenant that is enabled.
struct LoadedTenant {
    keys: Arc<TenantKeys>,
    is_shared: Option<bool>,
}

impl LoadedTenant {
    fn check_shared(&self) -> Result<bool> {
        let error = || EngineError::Store("the key store has not answered since the hand-over".to_owned());
        self.is_shared.ok_or_else(|| describe_load_failure(&self.keys.name, error()))
    }
}

pub struct KeyProvider {
    stores: Option<Arc<BoundStores>>,
    entries: Mutex<BTreeMap<TenantName, Arc<Entry>>>,
}

fn describe_load_failure(name: &TenantName, error: EngineError) -> EngineError {
    EngineError::KeyUnavailable(format!("cannot load the key of tenant {name}: {error}"))
}

impl KeyProvider {
    pub(crate) fn new(stores: Option<Arc<BoundStores>>) -> Arc<Self> {
        Arc::new(Self { stores, entries: Mutex::default() })
    }

    pub fn has_key_store(&self) -> bool {
        self.stores.is_some()
    }

    pub(super) fn get_stores(&self) -> Result<&BoundStores> {
        self.stores.as_deref().ok_or_else(|| EngineError::KeyUnavailable("this host has no --key-store".to_owned()))
    }

    /// Returns the stores, unless the cluster is bound to another key store.
    pub(super) async fn get_verified_stores(&self) -> Result<&BoundStores> {
        let stores = self.get_stores()?;
        stores.verify_binding(LONG_TIMEOUT).boxed().await.map(|()| stores)
    }

    fn get_entry(&self, name: &TenantName) -> Arc<Entry> {
        self.entries.lock().entry(name.clone()).or_insert_with(|| Arc::new(Entry::new(name.clone()))).clone()
    }

    async fn refresh_entry(&self, entry: &Entry, max_age: Duration, limit: Duration) -> Result<()> {
        entry.refresh_answer(self.get_stores()?, max_age, limit).await
    }

    /// Spares the next operation the long wait for the first answer. Fails only if there is none.
    pub async fn preload_keys(&self, name: &TenantName) -> Result<()> {
        let entry = self.get_entry(name);
        if entry.state.lock().keys.is_some() {
            return Ok(());
        }
        let read = self.refresh_entry(&entry, MAX_RECORD_AGE, LONG_TIMEOUT).await;
        read.map_err(|error| describe_load_failure(name, error))
    }

    /// Fails with [`EngineError::NotFound`] for a tenant that the key store lacks.
    async fn load_tenant(&self, name: &TenantName, known_id: Option<KeyId>, purpose: Purpose) -> Result<LoadedTenant> {
        let entry = self.get_entry(name);
        let is_short = {
            let mut state = entry.state.lock();
            state.drop_expired_keys();
            if known_id.is_some()
                && std::mem::replace(&mut state.known_id, known_id) != known_id
                && state.keys.is_none()
            {
                state.answer = None;
            }
            purpose == Purpose::Takeover || state.keys.is_some()
        };
        let read =
            self.refresh_entry(&entry, MAX_RECORD_AGE, if is_short { SHORT_TIMEOUT } else { LONG_TIMEOUT }).await;
        let mut state = entry.state.lock();
        state.drop_unusable_keys();
        let answer = state.answer.as_ref().map_or(Ok(()), |(_, answer)| answer.clone());
        let Some(keys) = state.keys.clone().filter(|_| answer.is_ok() || purpose == Purpose::Takeover) else {
            let error = read.map_err(|error| describe_load_failure(name, error)).and(answer).err();
            return Err(error.unwrap_or_else(|| describe_load_failure(name, EngineError::Expired)));
        };
        Ok(LoadedTenant { keys, is_shared: state.is_shared })
    }

    /// Like [`Self::load_tenant`], for a tenant that a head names.
    async fn load_known_tenant(&self, name: &TenantName, id: KeyId, purpose: Purpose) -> Result<LoadedTenant> {
        match self.load_tenant(name, Some(id), purpose).await {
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
        let (Some(stores), Some(tenant)) = (&self.stores, &head.tenant) else { return false };
        let record = stores.key_store.read_tenant(&tenant.name, SHORT_TIMEOUT).await.ok().flatten();
        record.is_some_and(|record| (record.id, record.state) == (tenant.id, TenantState::Destroyed))
    }

    /// Returns the tenant of a fork for which none was requested. Any tenant could fork the disk of a shared one, and its data
    /// could never be destroyed, so that takes a request.
    pub(crate) async fn inherit_tenant(&self, parent: &DiskTenant) -> Result<DiskTenant> {
        let name = &parent.name;
        if self.load_known_tenant(name, parent.id, Purpose::Operation).await?.check_shared()? {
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
        let load_own = async || {
            let (tenant, stores) =
                futures::join!(self.load_tenant(name, None, Purpose::Operation), self.get_verified_stores());
            stores.map_err(|error| describe_load_failure(name, error))?;
            tenant.map(|tenant| tenant.keys.id)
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
        if !parent_tenant.check_shared()? {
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
            drop(self.refresh_entry(&entry, Duration::ZERO, LONG_TIMEOUT).await);
        }
    }

    /// Erases the keys that are no longer needed. Returns the tenants whose polls begin in this tick.
    fn select_due_entries(&self, polled_names: &BTreeSet<TenantName>) -> Vec<Arc<Entry>> {
        let mut entries = Vec::new();
        self.entries.lock().retain(|_, entry| {
            let mut state = entry.state.lock();
            if state.is_in_use() {
                // Keys from a hand-over have no answer.
                entries.push((state.attempted_at, state.answer.is_some(), entry.clone()));
            }
            state.drop_unusable_keys();
            state.drop_expired_keys();
            Arc::strong_count(entry) > 1 || state.keys.is_some()
        });
        let count = entries.len().saturating_as::<u32>();
        let interval = (POLL_SPACING * count).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        entries.retain(|(attempted_at, has_answer, entry)| {
            let delay = if *has_answer { interval } else { MIN_POLL_INTERVAL };
            attempted_at.elapsed() + POLL_TICK > delay && !polled_names.contains(&entry.name)
        });
        entries.sort_by_key(|(attempted_at, ..)| *attempted_at);
        let max_count = (POLL_TICK * POLL_BURST_DIVISOR * count).as_millis().div_ceil(interval.as_millis());
        entries.into_iter().take(max_count.saturating_as()).map(|(.., entry)| entry).collect()
    }

    async fn poll_entry(&self, entry: Arc<Entry>) -> (TenantName, Result<()>) {
        let refresh = self.refresh_entry(&entry, Duration::ZERO, LONG_TIMEOUT);
        let result = timeout(LONG_TIMEOUT + POLL_TICK, refresh).await.unwrap_or_else(|_| {
            entry.state.lock().apply_revocation(&entry.name);
            Err(EngineError::Store(format!("the main bucket has not answered within {LONG_TIMEOUT:?}")))
        });
        (entry.name.clone(), result)
    }

    /// Polls each tenant that is in use, by the time of its own last read. Never returns.
    async fn poll_entries(&self) {
        let (mut polls, mut polled_names) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut tick_at, mut failed_at) = (Instant::now(), None::<Instant>);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(tick_at) => {
                    tick_at = Instant::now() + POLL_TICK;
                    for entry in self.select_due_entries(&polled_names) {
                        polled_names.insert(entry.name.clone());
                        polls.push(self.poll_entry(entry));
                    }
                }
                Some((name, result)) = polls.next() => {
                    polled_names.remove(&name);
                    if let Err(error) = result
                        && failed_at.replace(Instant::now()).is_none_or(|time| time.elapsed() > 2 * MAX_POLL_INTERVAL)
                    {
                        tracing::warn!(%error, "keeping the loaded keys of tenants");
                    }
                }
            }
        }
    }

    /// Repeats [`BoundStores::reconcile_stores`] until it succeeds.
    async fn reconcile_stores(&self) {
        let (Some(stores), mut delay) = (&self.stores, FIRST_RECONCILIATION_DELAY) else { return };
        while let Err(error) = stores.reconcile_stores().await {
            tracing::warn!(%error, ?delay, "cannot compare the key store with the main bucket");
            sleep(delay).await;
            delay = MAX_RECONCILIATION_DELAY.min(2 * delay);
        }
    }

    /// Polls the tenants that are in use, and erases the keys of the others. Never returns.
    pub(crate) async fn poll_tenants(self: Arc<Self>) {
        futures::join!(self.poll_entries(), self.reconcile_stores());
    }

    /// Returns why an awake disk could not be woken again, if its tenant's record is missing, outdated or unreadable.
    pub fn get_key_error(&self) -> Option<String> {
        self.entries.lock().values().find_map(|entry| {
            let state = entry.state.lock();
            let is_serving = state.is_in_use() && state.keys.as_ref()?.status.borrow().revocation.is_none();
            let is_missing = is_serving && matches!(state.answer, Some((_, Err(_))));
            // Tenants' tokens can read this, so it names none.
            is_missing.then(|| {
                "the key of a tenant with awake disks is missing, outdated or unreadable; see the host's log".to_owned()
            })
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
