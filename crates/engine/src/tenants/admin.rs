//! The commands that change tenants. Each can be repeated after any failure.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{
    KEY_SIZE, KeyBytes, KeyId, MASTER_KEY_RECORD_KEY, Marker, MasterKeyRecord, SecretKey, TENANTS_PREFIX, TenantName,
    TenantRecord, TenantState, encode_object, format_tenant_key, parse_tenant_key,
};
use wakedisk_store::{Class, ETag, Environment, MAX_KEYS_PER_REQUEST, Store};

use super::key_store::{COMMAND_TIMEOUT, KeyStore};
use super::provider::{KeyProvider, MAX_RECORD_AGE, describe_absent_tenant, describe_lost_record};
use crate::bucket::FormatGate;
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};

/// After this long, every host that reaches the key store sees a change before its next operation.
const PROPAGATION_DELAY: Duration = MAX_RECORD_AGE.saturating_add(Duration::from_millis(500));
const CONCURRENT_RECORD_COUNT: usize = 64;
/// Bounds the record, which hosts poll, at 128 KiB.
const MAX_KEY_COUNT: usize = 4096;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TenantInfo {
    pub name: TenantName,
    pub id: KeyId,
    pub state: TenantState,
    pub is_shared: bool,
    /// Unix seconds.
    pub created_at: u64,
    pub disabled_at: Option<u64>,
    /// The Unix second from which a disabled tenant can be destroyed.
    pub destroyable_at: Option<u64>,
    /// Counts from 1, and rises with each rotation. It is 0 for a destroyed tenant.
    pub key_version: u32,
    pub master_key_id: Option<KeyId>,
    /// The tenant of a backup's source whose state this one follows.
    pub source_id: Option<KeyId>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TenantPage {
    pub tenants: Vec<TenantInfo>,
    /// The tenants whose records fail verification.
    pub unreadable_names: Vec<TenantName>,
    pub next_after: Option<TenantName>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RewrapReport {
    pub master_key_id: KeyId,
    /// The tenants that had another master key.
    pub rewrapped_count: u64,
}

pub struct TenantAdmin {
    pub(crate) config: Arc<EngineConfig>,
    pub(crate) environment: Arc<dyn Environment>,
    /// The main bucket.
    pub(crate) store: Arc<Store>,
    pub(crate) gate: Arc<FormatGate>,
    pub keys: Arc<KeyProvider>,
    /// Saves a listing the read of each record whose ETag is unchanged.
    pub(crate) listed_tenants: Mutex<BTreeMap<TenantName, (ETag, TenantInfo)>>,
}

fn refuse_destroyed_tenant(name: &TenantName, record: &TenantRecord) -> Result<()> {
    match record.state {
        TenantState::Destroyed => {
            Err(EngineError::Conflict(format!("tenant {name} is destroyed, and its name cannot be used again")))
        }
        _ => Ok(()),
    }
}

impl TenantAdmin {
    fn generate_key(&self) -> Arc<SecretKey> {
        let mut bytes = KeyBytes::new([0; KEY_SIZE]);
        bytes.as_chunks_mut().0.fill_with(|| self.environment.generate_random().to_le_bytes());
        SecretKey::new(&bytes)
    }

    fn get_unix_seconds(&self) -> u64 {
        self.environment.get_unix_time().as_secs()
    }

    fn get_destroyable_time(&self, record: &TenantRecord) -> Option<u64> {
        let disabled_at = record.disabled_at.filter(|_| record.state == TenantState::Disabled)?;
        Some(disabled_at.saturating_add(self.config.tenant_destroy_delay.as_secs()))
    }

    fn describe_tenant(&self, name: &TenantName, record: &TenantRecord) -> TenantInfo {
        let &TenantRecord { id, state, is_shared, created_at, disabled_at, source_id, active_key_index, .. } = record;
        let (name, master_key_id) = (name.clone(), record.get_master_key_id());
        let key_version = if state == TenantState::Destroyed { 0 } else { active_key_index.saturating_add(1) };
        let destroyable_at = self.get_destroyable_time(record);
        TenantInfo {
            name,
            id,
            state,
            is_shared,
            created_at,
            disabled_at,
            destroyable_at,
            key_version,
            master_key_id,
            source_id,
        }
    }

    /// Applies the idempotent `edit` to the record of `name`.
    async fn edit_tenant(
        &self,
        name: &TenantName,
        edit: impl Fn(&mut TenantRecord) -> Result<()>,
    ) -> Result<TenantInfo> {
        let edit_record = |old: Option<TenantRecord>| {
            let old = old.ok_or_else(|| EngineError::NotFound(describe_absent_tenant(name)))?;
            let mut new = old.clone();
            edit(&mut new)?;
            Ok(if new == old { old } else { TenantRecord { nonce: self.environment.generate_random(), ..new } })
        };
        let record = self.keys.get_verified_store().await?.update_object(&format_tenant_key(name), edit_record).await?;
        self.keys.refresh_tenant(name).await;
        Ok(self.describe_tenant(name, &record))
    }

    pub fn list_master_key_ids(&self) -> Vec<KeyId> {
        self.keys.get_store().map(KeyStore::list_master_key_ids).unwrap_or_default()
    }

    /// Replaces the host's master keys, unless the key store needs one that `master_keys` lack.
    pub async fn replace_master_keys(&self, master_keys: Vec<Arc<SecretKey>>) -> Result<()> {
        self.keys.get_store()?.replace_master_keys(master_keys).await
    }

    pub async fn get_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let record = self.keys.get_verified_store().await?.read_tenant(name, COMMAND_TIMEOUT).await?;
        Ok(self.describe_tenant(name, &record.ok_or_else(|| EngineError::NotFound(describe_absent_tenant(name)))?))
    }

    pub async fn list_tenants(&self, after: Option<&TenantName>) -> Result<TenantPage> {
        let after = after.map(format_tenant_key);
        let listing =
            self.keys.get_verified_store().await?.list_tenant_keys(after.as_deref(), MAX_KEYS_PER_REQUEST).await?;
        let names = Vec::from_iter(
            listing.objects.into_iter().filter_map(|object| Some((parse_tenant_key(&object.key)?, object.etag))),
        );
        let mut page = TenantPage {
            next_after: names.last().filter(|_| listing.is_truncated).map(|(name, _)| name.clone()),
            ..TenantPage::default()
        };
        let read_tenant = |(name, etag): (TenantName, ETag)| async move {
            let known = self.listed_tenants.lock().get(&name).filter(|(known_etag, _)| *known_etag == etag).cloned();
            let result = match known {
                Some((_, info)) => Ok(info),
                None => self.get_tenant(&name).await,
            };
            self.listed_tenants.lock().extend(result.iter().map(|info| (name.clone(), (etag.clone(), info.clone()))));
            (result, name)
        };
        let mut reads = stream::iter(names).map(read_tenant).buffered(CONCURRENT_RECORD_COUNT).boxed();
        while let Some((result, name)) = reads.next().await {
            match result {
                Err(EngineError::KeyUnavailable(_) | EngineError::NotFound(_)) => page.unreadable_names.push(name),
                result => page.tenants.push(result?),
            }
        }
        Ok(page)
    }

    /// Creates the tenant `name`, or returns it if it exists with the same `is_shared`. Also returns whether it is new.
    pub async fn create_tenant(
        &self,
        name: &TenantName,
        is_shared: bool,
        source_id: Option<KeyId>,
    ) -> Result<(TenantInfo, bool)> {
        let (key_store, key, requester) = (self.keys.get_store()?, format_tenant_key(name), Class::Control.into());
        self.gate.require_finalized("a tenant").await?;
        let (marker, master) =
            futures::join!(self.store.get(requester, &key, None), key_store.ensure_master_key_record());
        let (data_key, master_key_id) = (self.generate_key(), master?.key_id);
        let mut first = TenantRecord {
            nonce: self.environment.generate_random(),
            id: data_key.id(),
            state: TenantState::Enabled,
            is_shared,
            created_at: self.get_unix_seconds(),
            disabled_at: None,
            source_id,
            active_key_index: 0,
            wrapped_keys: Vec::new(),
        };
        first.wrap_keys(name, &[data_key], &key_store.create_master_cipher(master_key_id)?);
        // Rule `CreateOnlyWithoutMarker`: the return of a lost record would overwrite the keys of a new one.
        let create = |old: Option<TenantRecord>| {
            old.or_else(|| marker.is_none().then(|| first.clone())).ok_or_else(|| describe_lost_record(name))
        };
        let record = key_store.update_object(&key, create).await?;
        refuse_destroyed_tenant(name, &record)?;
        if record.is_shared != is_shared {
            let kind = if record.is_shared { "shared" } else { "not shared" };
            return Err(EngineError::AlreadyExists(format!("tenant {name} already exists, and is {kind}")));
        } else if marker.is_none() {
            self.store.put_immutable(requester, &key, encode_object(&key, &Marker)).await;
        }
        // Rule `RewrapAfterWrite`.
        Ok((self.rewrap_tenant(name).await?, record.id == first.id))
    }

    /// Wraps the keys of `name` with the key store's master key, also if a rewrap changes that meanwhile.
    async fn rewrap_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let key_store = self.keys.get_store()?;
        let mut master_key_id = key_store.ensure_master_key_record().await?.key_id;
        loop {
            let info = self.wrap_tenant(name, master_key_id).await?;
            if std::mem::replace(&mut master_key_id, key_store.ensure_master_key_record().await?.key_id)
                == master_key_id
            {
                return Ok(info);
            }
        }
    }

    async fn wrap_tenant(&self, name: &TenantName, master_key_id: KeyId) -> Result<TenantInfo> {
        let key_store = self.keys.get_store()?;
        let wrap_keys = |record: &mut TenantRecord| {
            if record.state != TenantState::Destroyed && record.get_master_key_id() != Some(master_key_id) {
                record.wrap_keys(
                    name,
                    &key_store.unwrap_keys(name, record)?,
                    &key_store.create_master_cipher(master_key_id)?,
                );
            }
            Ok(())
        };
        self.edit_tenant(name, wrap_keys).await
    }

    /// Makes new writes use a new key. Rule `PublishKeyBeforeUse`: any host that reads such a write then has that key.
    pub async fn rotate_key(&self, name: &TenantName) -> Result<TenantInfo> {
        let (key_store, new_key) = (self.keys.get_store()?, self.generate_key());
        let find_new_key = |record: &TenantRecord| {
            refuse_destroyed_tenant(name, record)?;
            let keys = key_store.unwrap_keys(name, record)?;
            Result::Ok((keys.iter().position(|key| key.id() == new_key.id()), keys))
        };
        let add_key = |record: &mut TenantRecord| {
            let (None, mut keys) = find_new_key(record)? else { return Ok(()) };
            if keys.len() >= MAX_KEY_COUNT {
                return Err(EngineError::Conflict(format!(
                    "tenant {name} has reached the limit of {MAX_KEY_COUNT} keys"
                )));
            }
            keys.push(new_key.clone());
            // With the record's own master key, a concurrent rewrap is neither undone nor missed.
            let master_key_id = record.get_master_key_id().expect("its keys were unwrapped");
            record.wrap_keys(name, &keys, &key_store.create_master_cipher(master_key_id)?);
            Ok(())
        };
        self.edit_tenant(name, add_key).await?;
        tokio::time::sleep(PROPAGATION_DELAY).await;
        let activate_key = |record: &mut TenantRecord| {
            let describe_loss =
                || EngineError::Conflict(format!("the record of tenant {name} was replaced during the rotation"));
            let index = find_new_key(record)?.0.ok_or_else(describe_loss)?;
            record.active_key_index = record.active_key_index.max(index.strict_as());
            Ok(())
        };
        self.edit_tenant(name, activate_key).await
    }

    /// Returns once no host that reaches the key store begins another operation with the tenant's keys.
    pub async fn disable_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let disable = |record: &mut TenantRecord| {
            if record.is_shared {
                let message = format!(
                    "tenant {name} is shared, so other tenants' disks may need its key: purge its disks instead"
                );
                return Err(EngineError::Conflict(message));
            } else if record.state == TenantState::Enabled {
                (record.state, record.disabled_at) = (TenantState::Disabled, Some(self.get_unix_seconds()));
            }
            Ok(())
        };
        let info = self.edit_tenant(name, disable).await?;
        tokio::time::sleep(PROPAGATION_DELAY).await;
        Ok(info)
    }

    /// Returns once every host that reaches the key store accepts operations on the tenant's disks.
    pub async fn enable_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let enable = |record: &mut TenantRecord| {
            refuse_destroyed_tenant(name, record)?;
            (record.state, record.disabled_at) = (TenantState::Enabled, None);
            Ok(())
        };
        let info = self.edit_tenant(name, enable).await?;
        tokio::time::sleep(PROPAGATION_DELAY).await;
        Ok(info)
    }

    /// Erases the keys of a tenant that has `expected_id`, and has been disabled for `tenant_destroy_delay`.
    pub async fn destroy_tenant(&self, name: &TenantName, expected_id: KeyId) -> Result<TenantInfo> {
        let delay = humantime::format_duration(self.config.tenant_destroy_delay);
        let destroy = |record: &mut TenantRecord| {
            if record.id != expected_id {
                return Err(EngineError::PreconditionFailed(format!(
                    "tenant {name} does not have the id {expected_id}, and is unchanged"
                )));
            }
            let refusal = match (
                record.state,
                self.get_destroyable_time(record).map(|time| time.saturating_sub(self.get_unix_seconds())),
            ) {
                (TenantState::Enabled, _) => format!("run `wakedisk tenant disable {name}` first"),
                (_, Some(seconds @ 1..)) => {
                    format!("{} remain", humantime::format_duration(Duration::from_secs(seconds)))
                }
                _ => {
                    (record.state, record.wrapped_keys) = (TenantState::Destroyed, Vec::new());
                    return Ok(());
                }
            };
            Err(EngineError::Conflict(format!(
                "tenant {name} can be destroyed only after it has been disabled for {delay}: {refusal}"
            )))
        };
        self.edit_tenant(name, destroy).await
    }

    /// Wraps every tenant's keys with this host's first master key. Until that has finished, hosts need the previous ones too.
    pub async fn rewrap_tenants(&self) -> Result<RewrapReport> {
        let (key_store, environment) = (self.keys.get_store()?, &self.environment);
        let (previous, master_key_id) =
            (key_store.ensure_master_key_record().await?, key_store.list_master_key_ids()[0]);
        let describe_race = || EngineError::Conflict("another rewrap has selected another master key".to_owned());
        let mut begun = previous.clone();
        if previous.key_id != master_key_id {
            (begun.nonce, begun.key_id) = (environment.generate_random(), master_key_id);
            begun.previous_key_ids.retain(|id| *id != master_key_id);
            begun.previous_key_ids.push(previous.key_id);
        }
        let swap_record = async |old: &MasterKeyRecord, new: &MasterKeyRecord| {
            let edit = |current: Option<MasterKeyRecord>| {
                current.filter(|current| [old, new].contains(&current)).map(|_| new.clone()).ok_or_else(describe_race)
            };
            key_store.update_object(MASTER_KEY_RECORD_KEY, edit).await
        };
        swap_record(&previous, &begun).await?;
        // The markers in the main bucket reveal a record that is lost, or that a listing omits while it is being swapped.
        let markers = self.store.list_all(Class::Control.into(), TENANTS_PREFIX, None).await;
        let (mut names, mut after) =
            (BTreeSet::from_iter(markers.iter().filter_map(|marker| parse_tenant_key(&marker.key))), None);
        loop {
            let page = self.list_tenants(after.as_ref()).await?;
            names.extend(page.unreadable_names);
            for info in page.tenants {
                match info.master_key_id.is_some_and(|id| id != master_key_id) {
                    true => names.insert(info.name),
                    false => names.remove(&info.name),
                };
            }
            let Some(next_after) = page.next_after else { break };
            after = Some(next_after);
        }
        let rewrap = |name: TenantName| async move {
            self.rewrap_tenant(&name).await.map_err(|error| match error {
                EngineError::NotFound(_) => describe_lost_record(&name),
                error => error,
            })
        };
        let rewraps = stream::iter(names).map(rewrap).buffered(CONCURRENT_RECORD_COUNT);
        let rewrapped_count = rewraps.boxed().try_collect::<Vec<_>>().await?.len() as u64;
        swap_record(&begun, &MasterKeyRecord { previous_key_ids: Vec::new(), ..begun.clone() }).await?;
        Ok(RewrapReport { master_key_id, rewrapped_count })
    }
}
