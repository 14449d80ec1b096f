//! A tenant's marker in the main bucket. It decides the tenant's state, and which keys its record must have.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use az::StrictAs;
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{
    KeyId, Marker, SecretKey, TENANTS_PREFIX, TenantMarker, TenantName, TenantRecord, TenantState, encode_object,
    format_tenant_key, parse_tenant_key,
};
use wakedisk_store::Class;

use super::binding::BoundStores;
use super::key_store::COMMAND_TIMEOUT;
use super::main_objects::{read_main_object, update_main_object};
use crate::error::{EngineError, Result};

/// A command on all tenants takes up to five round trips for each, and should finish within the timeout of one request.
pub(super) const CONCURRENT_RECORD_COUNT: usize = 256;

pub(super) fn describe_absent_tenant(name: &TenantName) -> EngineError {
    EngineError::NotFound(format!("tenant {name} does not exist in the key store"))
}

fn describe_wrong_record(name: &TenantName, cause: &str) -> EngineError {
    let key = format_tenant_key(name);
    EngineError::KeyUnavailable(format!(
        "tenant {name} {cause}: restore its object {key} in the key store. If that is lost for good, delete {key} in the \
         main bucket"
    ))
}

/// Returns the record of a tenant whose creation has finished, if it has the id in `marker`.
pub(super) fn require_record(
    name: &TenantName,
    marker: Option<&TenantMarker>,
    record: Option<TenantRecord>,
) -> Result<TenantRecord> {
    match (marker, record) {
        (Some(TenantMarker { is_pending: true, .. }), _) => Err(EngineError::NotFound(format!(
            "tenant {name} does not exist, since its creation has not finished: run `wakedisk tenant create {name}` again"
        ))),
        (None, None) => Err(describe_absent_tenant(name)),
        (Some(_), None) => {
            Err(describe_wrong_record(name, "was created in this cluster, but does not exist in the key store"))
        }
        (Some(&TenantMarker { id: Some(id), .. }), Some(record)) if id != record.id => {
            Err(describe_wrong_record(name, &format!("has the id {} in the key store, expected {id}", record.id)))
        }
        (_, Some(record)) => Ok(record),
    }
}

/// Rule `RefuseOutdatedRecord`: fails unless `keys`, those of a record, include all that `marker` records.
pub(super) fn check_keys(name: &TenantName, marker: Option<&TenantMarker>, keys: &[Arc<SecretKey>]) -> Result<()> {
    match marker {
        Some(&TenantMarker { key_index, key_id: Some(id), .. })
            if keys.get(key_index as usize).is_none_or(|key| key.id() != id) =>
        {
            let version = key_index.saturating_add(1);
            let cause = format!("is outdated: its record in the key store lacks key {version}, with id {id}");
            Err(describe_wrong_record(name, &cause))
        }
        _ => Ok(()),
    }
}

/// Rule `MarkerDecidesState`. A record that is not provably older than `marker` can restrict the state further.
pub(super) fn resolve_state(marker: Option<&TenantMarker>, record: &TenantRecord) -> TenantState {
    let Some(marker) = marker else { return record.state };
    let is_older = match record.revision {
        Some(revision) => revision < marker.revision,
        None => marker.is_migrated || record.disabled_at.is_some() && record.disabled_at == marker.ended_disabled_at,
    };
    match is_older && record.state != TenantState::Destroyed {
        true => marker.get_state(),
        false => marker.get_state().max(record.state),
    }
}

/// Returns `marker` with the key at `index` of `keys`, which are those of `record` and have passed [`check_keys`].
/// A marker without an id also takes the record's state, unless release 0.5.0 can still enable the tenant.
pub(super) fn add_key(
    marker: Option<TenantMarker>,
    record: &TenantRecord,
    keys: &[Arc<SecretKey>],
    index: u32,
) -> TenantMarker {
    let mut marker = marker.filter(|marker| marker.id.is_some()).unwrap_or_else(|| TenantMarker {
        id: Some(record.id),
        revision: record.revision.unwrap_or(0),
        disabled_at: record.disabled_at.filter(|_| record.revision.is_some()),
        is_destroyed: record.state == TenantState::Destroyed,
        ..TenantMarker::default()
    });
    if let Some(key) = keys.get(index as usize).filter(|_| marker.key_id.is_none() || marker.key_index < index) {
        (marker.key_index, marker.key_id) = (index, Some(key.id()));
    }
    marker
}

pub(super) fn find_key_index(keys: &[Arc<SecretKey>], id: KeyId) -> Option<u32> {
    keys.iter().position(|key| key.id() == id).map(StrictAs::strict_as)
}

impl BoundStores {
    pub(super) async fn read_marker(&self, name: &TenantName) -> Result<Option<TenantMarker>> {
        read_main_object(&self.main_store, &format_tenant_key(name)).await
    }

    /// Writes the result of `edit` even if it is equal. Rule `AlwaysWriteNonce`: no earlier swap can land after that.
    pub(super) async fn rewrite_marker<F>(
        &self,
        name: &TenantName,
        edit: impl Fn(Option<TenantMarker>) -> F,
    ) -> Result<TenantMarker>
    where
        F: Future<Output = Result<TenantMarker>>,
    {
        let edit_marker = |old| {
            let new = edit(old);
            async move { new.await.map(|new| TenantMarker { nonce: self.generate_nonce(), ..new }) }
        };
        update_main_object(&self.main_store, &format_tenant_key(name), edit_marker).await
    }

    /// Returns the keys of `record`, of which a destroyed tenant has none. Fails if it lacks one that `marker` records.
    pub(super) fn unwrap_current_keys(
        &self,
        name: &TenantName,
        marker: Option<&TenantMarker>,
        record: &TenantRecord,
    ) -> Result<Vec<Arc<SecretKey>>> {
        if record.state == TenantState::Destroyed {
            return Ok(Vec::new());
        }
        let keys = self.key_store.unwrap_keys(name, record)?;
        check_keys(name, marker, &keys).map(|()| keys)
    }

    /// Reads the record of `name`. It must be read after `marker`, since a rotation writes it first.
    pub(super) async fn read_record(&self, name: &TenantName, marker: Option<&TenantMarker>) -> Result<TenantRecord> {
        require_record(name, marker, self.key_store.read_tenant(name, COMMAND_TIMEOUT).await?)
    }

    /// Records the active key of `record`, which is this cluster's tenant. Release 0.5.0 activates keys without doing so.
    pub(super) async fn record_active_key(
        &self,
        name: &TenantName,
        record: &TenantRecord,
        keys: &[Arc<SecretKey>],
    ) -> Result<TenantMarker> {
        let add_active_key = |old: Option<TenantMarker>| {
            require_record(name, old.as_ref(), Some(record.clone()))?;
            if record.state != TenantState::Destroyed {
                check_keys(name, old.as_ref(), keys)?;
            }
            let new = add_key(old.clone(), record, keys, record.active_key_index);
            Ok(if old.as_ref() == Some(&new) { new } else { TenantMarker { nonce: self.generate_nonce(), ..new } })
        };
        update_main_object(&self.main_store, &format_tenant_key(name), |old| ready(add_active_key(old))).await
    }

    /// Records the keys and the state that release 0.5.0 has given `name`. Skips a record that is lost or outdated.
    async fn refresh_marker(&self, name: TenantName, is_migrated: bool) -> Result<()> {
        let name = &name;
        let copy_record = |old: Option<TenantMarker>| async move {
            let record = self.read_record(name, old.as_ref()).await?;
            let keys = self.unwrap_current_keys(name, old.as_ref(), &record)?;
            let mut new = add_key(old.clone(), &record, &keys, record.active_key_index);
            if record.revision.is_none() && resolve_state(Some(&new), &record) != TenantState::Enabled {
                new.disabled_at = new.disabled_at.or(record.disabled_at);
                new.is_destroyed |= record.state == TenantState::Destroyed;
            }
            new.is_migrated |= is_migrated;
            Ok(if old.as_ref() == Some(&new) { new } else { TenantMarker { nonce: self.generate_nonce(), ..new } })
        };
        match update_main_object(&self.main_store, &format_tenant_key(name), copy_record).await {
            Ok(_) | Err(EngineError::NotFound(_) | EngineError::KeyUnavailable(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// `is_migrated` requires that release 0.5.0 can never change a record again.
    pub(super) async fn refresh_markers(&self, is_migrated: bool) -> Result<()> {
        let names = stream::iter(self.list_markers().await.into_keys());
        let refreshes = names.map(|name| self.refresh_marker(name, is_migrated));
        refreshes.buffer_unordered(CONCURRENT_RECORD_COUNT).boxed().try_collect().await
    }

    /// Returns the name of each marker, with its size if the store lists that.
    pub(super) async fn list_markers(&self) -> BTreeMap<TenantName, Option<u64>> {
        let requester = Class::Control.into();
        let (objects, directories) = futures::join!(
            self.main_store.list_all(requester, TENANTS_PREFIX, None),
            self.main_store.list_directories(requester, TENANTS_PREFIX, None, None)
        );
        // MinIO lists an object whose name ends in `__XLDIR__` as a directory without that suffix.
        let restore_key = |directory: String| Some((format!("{}__XLDIR__", directory.strip_suffix('/')?), None));
        let keys = objects.into_iter().map(|object| (object.key, Some(object.size)));
        let keys = keys.chain(directories.into_iter().filter_map(restore_key));
        keys.filter_map(|(key, size)| Some((parse_tenant_key(&key)?, size))).collect()
    }

    /// Records the keys of the tenants whose markers release 0.5.0 has written. Returns the first failure.
    pub(super) async fn upgrade_markers(&self) -> Result<()> {
        let empty_size = encode_object(TENANTS_PREFIX, &Marker).len() as u64;
        let mut markers = self.list_markers().await;
        markers.retain(|_, size| size.is_none_or(|size| size == empty_size));
        let upgrade_marker = |name: TenantName| async move {
            self.verify_binding(COMMAND_TIMEOUT).await?;
            let marker = self.read_marker(&name).await?;
            let record = self.read_record(&name, marker.as_ref()).await?;
            let keys = self.unwrap_current_keys(&name, marker.as_ref(), &record)?;
            self.record_active_key(&name, &record, &keys).await.map(drop)
        };
        let upgrades = stream::iter(markers.into_keys()).map(upgrade_marker).buffer_unordered(CONCURRENT_RECORD_COUNT);
        upgrades.boxed().collect::<Vec<_>>().await.into_iter().collect()
    }
}
