//! The commands that change one tenant. Each can be repeated after any failure.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_format::{
    KEY_SIZE, KeyBytes, KeyId, SecretKey, TenantMarker, TenantName, TenantRecord, TenantState, format_tenant_key,
};
use wakedisk_store::Environment;

use super::binding::Effect;
use super::info::{TenantETags, TenantInfo};
use super::key_store::COMMAND_TIMEOUT;
use super::main_objects::update_main_object;
use super::markers::{add_key, check_keys, find_key_index, require_record, resolve_state};
use super::provider::{KeyProvider, MAX_RECORD_AGE};
use crate::bucket::{DescriptorStore, FormatGate};
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};

/// After this long, every host that reaches the key store sees a change before its next operation.
const PROPAGATION_DELAY: Duration = MAX_RECORD_AGE.saturating_add(Duration::from_millis(500));
/// Bounds the record, which hosts poll, at 128 KiB.
const MAX_KEY_COUNT: usize = 4096;

pub struct TenantAdmin {
    pub(crate) config: Arc<EngineConfig>,
    pub(crate) environment: Arc<dyn Environment>,
    pub(crate) gate: Arc<FormatGate>,
    pub(crate) descriptors: Arc<DescriptorStore>,
    pub keys: Arc<KeyProvider>,
    /// Saves a listing the reads of each tenant whose ETags are unchanged.
    pub(crate) listed_tenants: Mutex<BTreeMap<TenantName, (TenantETags, TenantInfo)>>,
}

fn refuse_destroyed_tenant(name: &TenantName, marker: Option<&TenantMarker>, record: &TenantRecord) -> Result<()> {
    match resolve_state(marker, record) {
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

    pub fn list_master_key_ids(&self) -> Vec<KeyId> {
        self.keys.get_stores().map(|stores| stores.key_store.list_master_key_ids()).unwrap_or_default()
    }

    /// Replaces the host's master keys, unless the key store needs one that `master_keys` lack.
    pub async fn replace_master_keys(&self, master_keys: Vec<Arc<SecretKey>>) -> Result<()> {
        self.keys.get_stores()?.key_store.replace_master_keys(master_keys).await
    }

    /// Writes the result of the idempotent `edit` of the record of `name`, with a new nonce: rule `AlwaysWriteNonce`.
    async fn rewrite_record(
        &self,
        name: &TenantName,
        marker: Option<&TenantMarker>,
        edit: impl Fn(&mut TenantRecord) -> Result<()>,
    ) -> Result<TenantInfo> {
        let stores = self.keys.get_stores()?;
        let edit_record = |old: Option<TenantRecord>| {
            let mut record = TenantRecord { nonce: stores.generate_nonce(), ..require_record(name, marker, old)? };
            edit(&mut record).map(|()| record)
        };
        let record = stores.key_store.update_object(&format_tenant_key(name), |old| ready(edit_record(old))).await?;
        self.keys.refresh_tenant(name).await;
        Ok(self.describe_tenant(name, marker, &record))
    }

    /// Creates the tenant `name`, or returns it if it exists with the same `is_shared`. Also returns whether it is new.
    pub async fn create_tenant(
        &self,
        name: &TenantName,
        is_shared: bool,
        source_id: Option<KeyId>,
    ) -> Result<(TenantInfo, bool)> {
        let (stores, key) = (self.keys.get_stores()?, format_tenant_key(name));
        self.gate.require_format_5("a tenant").await?;
        let master = stores.authorize_command(Effect::AddsKey).await?;
        // The pending marker precedes the record, so that a rewrap or a move finds it, and can make the creation start again.
        let begin_creation = |old: Option<TenantMarker>| async move {
            let Some(marker) = old else {
                let is_pending = stores.key_store.read_tenant(name, COMMAND_TIMEOUT).await?.is_none();
                return Ok(TenantMarker { nonce: stores.generate_nonce(), is_pending, ..TenantMarker::default() });
            };
            Ok(marker)
        };
        let marker = update_main_object(&stores.main_store, &key, begin_creation).await?;
        let data_key = self.generate_key();
        let mut first = TenantRecord {
            nonce: stores.generate_nonce(),
            id: data_key.id(),
            state: TenantState::Enabled,
            is_shared,
            created_at: self.get_unix_seconds(),
            disabled_at: None,
            source_id,
            active_key_index: 0,
            wrapped_keys: Vec::new(),
            revision: Some(0),
            rewrap_id: master.rewrap_id,
        };
        first.wrap_keys(name, &[data_key], &stores.key_store.create_master_cipher(master.key_id)?);
        // Rule `CreateOnlyWithoutMarker`: the return of a lost record would overwrite the keys of a new one.
        let create_record = |old: Option<TenantRecord>| match marker.is_pending {
            true => ready(Ok(old.unwrap_or_else(|| first.clone()))),
            false => ready(require_record(name, Some(&marker), old)),
        };
        let record = stores.key_store.update_object(&key, create_record).await?;
        refuse_destroyed_tenant(name, Some(&marker), &record)?;
        if record.is_shared != is_shared {
            let kind = if record.is_shared { "shared" } else { "not shared" };
            return Err(EngineError::AlreadyExists(format!("tenant {name} already exists, and is {kind}")));
        }
        let finish_creation = |old: Option<TenantMarker>| async move {
            let old = old.filter(|marker| !marker.is_pending);
            stores.authorize_command(Effect::AddsKey).await?;
            // Rule `RewrapAfterWrite`.
            let (record, _) = stores.rewrap_record(name, old.as_ref()).await?;
            let keys = stores.unwrap_current_keys(name, old.as_ref(), &record)?;
            Ok(add_key(old, &record, &keys, record.active_key_index))
        };
        let marker = stores.rewrite_marker(name, finish_creation).await?;
        let record = stores.read_record(name, Some(&marker)).await?;
        self.keys.refresh_tenant(name).await;
        Ok((self.describe_tenant(name, Some(&marker), &record), record.id == first.id))
    }

    /// Makes new writes use a new key.
    pub async fn rotate_key(&self, name: &TenantName) -> Result<TenantInfo> {
        let (stores, new_key) = (self.keys.get_stores()?, &self.generate_key());
        let unwrap_keys = |marker: Option<&TenantMarker>, record: &TenantRecord| {
            refuse_destroyed_tenant(name, marker, record)?;
            stores.unwrap_current_keys(name, marker, record)
        };
        let find_new_key = |keys: &[Arc<SecretKey>]| {
            let message = format!("the record of tenant {name} was replaced during the rotation");
            find_key_index(keys, new_key.id()).ok_or(EngineError::Conflict(message))
        };
        stores.authorize_command(Effect::AddsKey).await?;
        let marker = stores.read_marker(name).await?;
        let append_key = |record: &mut TenantRecord| {
            let mut keys = unwrap_keys(marker.as_ref(), record)?;
            if find_new_key(&keys).is_ok() {
                return Ok(());
            } else if keys.len() >= MAX_KEY_COUNT {
                let message = format!("tenant {name} has reached the limit of {MAX_KEY_COUNT} keys");
                return Err(EngineError::Conflict(message));
            }
            keys.push(new_key.clone());
            // With the record's own master key, a concurrent rewrap is neither undone nor missed.
            let master_key_id = record.get_master_key_id().expect("its keys were unwrapped");
            record.wrap_keys(name, &keys, &stores.key_store.create_master_cipher(master_key_id)?);
            Ok(())
        };
        self.rewrite_record(name, marker.as_ref(), append_key).await?;
        // Rule `PublishKeyBeforeUse`: any host that reads a write with the new key then has that key.
        tokio::time::sleep(PROPAGATION_DELAY).await;
        // Rule `RecordKeyBeforeUse`.
        let record_key = |old: Option<TenantMarker>| async move {
            stores.authorize_command(Effect::AddsKey).await?;
            let record = stores.read_record(name, old.as_ref()).await?;
            let keys = unwrap_keys(old.as_ref(), &record)?;
            Ok(add_key(old, &record, &keys, find_new_key(&keys)?))
        };
        let marker = stores.rewrite_marker(name, record_key).await?;
        let activate_key = |record: &mut TenantRecord| {
            record.active_key_index = record.active_key_index.max(find_new_key(&unwrap_keys(Some(&marker), record)?)?);
            Ok(())
        };
        self.rewrite_record(name, Some(&marker), activate_key).await
    }

    /// Applies `edit` to the marker of `name`, which decides races between commands, and then copies its state to the record.
    /// An outdated record does not prevent that.
    async fn change_state(
        &self,
        name: &TenantName,
        effect: Effect,
        edit: impl Fn(&mut TenantMarker, &TenantRecord) -> Result<()>,
    ) -> Result<TenantInfo> {
        let (stores, edit) = (self.keys.get_stores()?, &edit);
        let edit_marker = |old: Option<TenantMarker>| async move {
            stores.authorize_command(effect).await?;
            let record = stores.read_record(name, old.as_ref()).await?;
            let keys = stores.key_store.unwrap_keys(name, &record).unwrap_or_default();
            let current_keys = if check_keys(name, old.as_ref(), &keys).is_ok() { &keys[..] } else { &[] };
            let mut marker = add_key(old, &record, current_keys, record.active_key_index);
            edit(&mut marker, &record)?;
            marker.is_migrated |= self.gate.has_format_6();
            // The marker takes effect by itself, so a host that may only read the key store must not write it.
            stores.key_store.probe_once().await?;
            if effect == Effect::ErasesKeys {
                stores.key_store.refuse_versioning().await?;
            }
            marker.revision = marker.revision.max(record.revision.unwrap_or(0)).saturating_add(1);
            Ok(marker)
        };
        let marker = stores.rewrite_marker(name, edit_marker).await?;
        let copy_state = |record: &mut TenantRecord| {
            if marker.is_destroyed {
                let disabled_at = marker.disabled_at.or(record.disabled_at).or(Some(self.get_unix_seconds()));
                (record.state, record.disabled_at, record.wrapped_keys) =
                    (TenantState::Destroyed, disabled_at, Vec::new());
            } else if record.state != TenantState::Destroyed && record.revision < Some(marker.revision) {
                let disabled_at =
                    marker.disabled_at.map(|time| record.disabled_at.unwrap_or(self.get_unix_seconds()).max(time));
                (record.state, record.disabled_at) = (marker.get_state(), disabled_at);
            }
            record.revision = record.revision.max(Some(marker.revision));
            Ok(())
        };
        self.rewrite_record(name, Some(&marker), copy_state).await
    }

    /// Returns once no host that reaches the main bucket or the key store begins another operation with the tenant's keys.
    pub async fn disable_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let disable = |marker: &mut TenantMarker, record: &TenantRecord| {
            if record.is_shared {
                let message = format!(
                    "tenant {name} is shared, so other tenants' disks may need its key: purge its disks instead"
                );
                return Err(EngineError::Conflict(message));
            }
            marker.disabled_at.get_or_insert_with(|| self.get_unix_seconds());
            Ok(())
        };
        let info = self.change_state(name, Effect::ChangesState, disable).await?;
        tokio::time::sleep(PROPAGATION_DELAY).await;
        Ok(info)
    }

    /// Returns once every host that reaches the key store accepts operations on the tenant's disks.
    pub async fn enable_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let enable = |marker: &mut TenantMarker, record: &TenantRecord| {
            refuse_destroyed_tenant(name, Some(marker), record)?;
            marker.disabled_at = None;
            marker.ended_disabled_at =
                record.disabled_at.filter(|_| record.revision.is_none()).or(marker.ended_disabled_at);
            Ok(())
        };
        let info = self.change_state(name, Effect::ChangesState, enable).await?;
        tokio::time::sleep(PROPAGATION_DELAY).await;
        Ok(info)
    }

    /// Erases the keys of a tenant that has `expected_id`, and has been disabled for `tenant_destroy_delay`.
    pub async fn destroy_tenant(&self, name: &TenantName, expected_id: KeyId) -> Result<TenantInfo> {
        let delay = humantime::format_duration(self.config.tenant_destroy_delay);
        let destroy = |marker: &mut TenantMarker, record: &TenantRecord| {
            if record.id != expected_id {
                return Err(EngineError::PreconditionFailed(format!(
                    "tenant {name} does not have the id {expected_id}, and is unchanged"
                )));
            }
            let time = self.get_destroyable_time(Some(marker), record);
            let is_destroyed = resolve_state(Some(marker), record) == TenantState::Destroyed;
            let refusal = match time.map(|time| time.saturating_sub(self.get_unix_seconds())) {
                None if !is_destroyed => format!("run `wakedisk tenant disable {name}` first"),
                Some(seconds @ 1..) => format!("{} remain", humantime::format_duration(Duration::from_secs(seconds))),
                _ => {
                    marker.is_destroyed = true;
                    return Ok(());
                }
            };
            Err(EngineError::Conflict(format!(
                "tenant {name} can be destroyed only after it has been disabled for {delay}: {refusal}"
            )))
        };
        self.change_state(name, Effect::ErasesKeys, destroy).await
    }
}
