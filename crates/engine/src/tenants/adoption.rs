//! The move of a key store to another address, or to another cluster.

use std::collections::BTreeSet;
use std::future::ready;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{
    Features, KEY_STORE_BINDING_KEY, KEY_STORE_OWNER_KEY, KeyId, KeyStoreBinding, KeyStoreOwner, LogState,
    MasterKeyRecord, TenantMarker, TenantName, TenantState,
};
use wakedisk_store::Class;

use super::admin::TenantAdmin;
use super::binding::{BoundStores, Effect, format_key_store_address, format_store_address};
use super::catalog::TenantPage;
use super::key_store::COMMAND_TIMEOUT;
use super::main_objects::update_main_object;
use super::markers::{CONCURRENT_RECORD_COUNT, add_key, describe_absent_tenant};
use crate::error::{EngineError, Result};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AdoptionReport {
    /// The addresses of the key store and of the main bucket that now owns it.
    pub key_store: String,
    pub store: String,
}

impl BoundStores {
    /// Fails if this host's key store lacks a key of `name`. Rule `FenceMarkersBeforeMove`: it rewrites the marker, so that
    /// no command that was authorized earlier can record another key.
    async fn verify_tenant(&self, name: TenantName, master: &MasterKeyRecord) -> Result<()> {
        let name = &name;
        let verify_record = |marker: Option<TenantMarker>| async move {
            let marker = marker.ok_or_else(|| describe_absent_tenant(name))?;
            if marker.is_pending || marker.is_destroyed {
                return Ok(marker);
            }
            let record = self.read_record(name, Some(&marker)).await?;
            let keys = self.unwrap_current_keys(name, Some(&marker), &record)?;
            let is_retired = |id: &KeyId| *id != master.key_id && !master.previous_key_ids.contains(id);
            if let Some(id) = record.get_master_key_id().filter(is_retired) {
                return Err(EngineError::KeyUnavailable(format!("tenant {name} has the retired master key {id}")));
            }
            Ok(add_key(Some(marker), &record, &keys, record.active_key_index))
        };
        match self.rewrite_marker(name, verify_record).await {
            Ok(_) | Err(EngineError::NotFound(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Fails unless this host's key store has the last rewrap, and every key that the main bucket records for `names`.
    async fn verify_tenants(&self, binding: Option<&KeyStoreBinding>, names: Vec<TenantName>) -> Result<()> {
        let verify_records = async {
            let rewrap_id = binding.and_then(|binding| binding.rewrap_id);
            let has_rewrap = |master: &MasterKeyRecord| {
                rewrap_id.is_none() || master.rewrap_id == rewrap_id && master.previous_key_ids.is_empty()
            };
            let cause =
                "it lacks the end of the last `tenant rewrap`, which must have succeeded before the copy is made";
            let master = self.key_store.read_master_record(COMMAND_TIMEOUT).await?.filter(has_rewrap);
            let master = &master.ok_or_else(|| EngineError::KeyUnavailable(cause.to_owned()))?;
            let checks = stream::iter(names).map(|name| self.verify_tenant(name, master));
            checks.buffer_unordered(CONCURRENT_RECORD_COUNT).boxed().try_collect::<()>().await
        };
        verify_records.await.map_err(|error| match error {
            EngineError::KeyUnavailable(cause) => EngineError::KeyUnavailable(format!(
                "--key-store {} is an incomplete copy of this cluster's key store, so copy that again, and do not delete \
                 it: {cause}",
                format_key_store_address(&self.addresses)
            )),
            error => error,
        })
    }

    /// Stops all commands, unless this host has the copy that they write.
    async fn suspend_commands(&self) -> Result<KeyStoreBinding> {
        let set_destination = |binding: &mut KeyStoreBinding| {
            if !self.is_bound_copy(binding) && !self.is_destination(binding) {
                (binding.destination, binding.is_destination_complete) = (Some(self.addresses.clone()), false);
            }
        };
        self.edit_binding(set_destination).await
    }

    /// Begins a move to this host's copy of the key store. After a success, that copy has every key until an adoption.
    pub(super) async fn announce_copy(&self) -> Result<()> {
        let suspended = self.suspend_commands().await?;
        if self.is_destination(&suspended) && !suspended.is_destination_complete {
            tracing::warn!(
                key_store = format_key_store_address(&self.addresses),
                "this host has a copy of the key store, so tenants cannot be changed until `wakedisk tenant adopt`"
            );
            self.verify_tenants(Some(&suspended), self.list_markers().await.into_keys().collect()).await?;
            self.edit_binding(|binding| binding.is_destination_complete |= *binding == suspended).await?;
        }
        Ok(())
    }
}

impl TenantAdmin {
    /// Makes this host's key store the only one that the cluster writes, and the cluster the only one that writes it.
    /// Taking a key store from another cluster needs that cluster's `--store` as `previous_store_url`.
    pub async fn adopt_key_store(&self, previous_store_url: Option<&str>) -> Result<AdoptionReport> {
        let stores = self.keys.get_stores()?;
        let (key_store, addresses) = (&stores.key_store, &stores.addresses);
        let binding = stores.read_binding().await?;
        let record = match (&binding, key_store.read_master_record(COMMAND_TIMEOUT).await?) {
            (Some(binding), record) => stores.verify_record(binding, record)?,
            (None, Some(record)) => record,
            (None, None) => stores.authorize_command(Effect::AddsKey).await?,
        };
        key_store.check_master_keys(&record)?;
        let own = &stores.build_owner().await?;
        let check_previous_owner = |owner: Option<&KeyStoreOwner>| {
            // The owner of a copy at another URL names the original. Another endpoint may lead to the original itself.
            let Some(owner) = owner.filter(|owner| owner.addresses.key_store_url == addresses.key_store_url) else {
                return Ok(());
            };
            match previous_store_url
                .is_some_and(|url| url.trim_end_matches('/') == owner.addresses.store_url.trim_end_matches('/'))
            {
                true => Ok(()),
                false => stores.check_owner(owner, own, Effect::ChangesState),
            }
        };
        let owner = key_store.read_value(KEY_STORE_OWNER_KEY, COMMAND_TIMEOUT).await?;
        check_previous_owner(owner.as_ref())?;
        self.refuse_previous_release().await?;
        if let Some(binding) = binding.as_ref().filter(|binding| owner.is_none() && !stores.is_bound_copy(binding)) {
            return Err(EngineError::Conflict(format!(
                "the key store {} was copied before an adoption, so it may lack keys that release 0.5.0 has created in {}. \
                 Do not delete that: run `wakedisk tenant adopt` on a host that has it, copy it again, and repeat this \
                 command. If no host of this cluster has used it since the copy was made, instead delete \
                 {KEY_STORE_BINDING_KEY} in the main bucket, and repeat this command",
                format_key_store_address(addresses),
                binding.url
            )));
        }

        if binding.is_some() {
            stores.announce_copy().await?;
        }
        let suspended = stores.read_binding().await?;
        if suspended.as_ref().is_some_and(|binding| !stores.is_bound_copy(binding)) {
            // The copy may have changed since it was announced.
            stores.verify_tenants(suspended.as_ref(), self.list_all_tenants().await?.unreadable_names).await?;
        } else if suspended.is_none() {
            stores.verify_tenants(None, stores.list_markers().await.into_keys().collect()).await?;
        }
        stores.refresh_markers(self.gate.confirm_format_6().await?).await?;
        let replace_owner = |old: Option<KeyStoreOwner>| {
            let new = KeyStoreOwner { nonce: stores.generate_nonce(), ..own.clone() };
            ready(check_previous_owner(old.as_ref()).map(|()| new))
        };
        key_store.update_object(KEY_STORE_OWNER_KEY, replace_owner).await?;
        let new = stores.build_binding(&record);
        let replace_binding = |old: Option<KeyStoreBinding>| {
            let describe_race = || {
                EngineError::Conflict(format!("{KEY_STORE_BINDING_KEY} has changed meanwhile: run the command again"))
            };
            let is_verified = |old: &KeyStoreBinding| {
                stores.is_bound_copy(old) || stores.is_destination(old) && old.is_destination_complete
            };
            let is_expected = old.as_ref().map_or(suspended.is_none(), is_verified);
            let rewrap_id = old.and_then(|old| old.rewrap_id);
            ready(is_expected.then(|| KeyStoreBinding { rewrap_id, ..new.clone() }).ok_or_else(describe_race))
        };
        update_main_object(&stores.main_store, KEY_STORE_BINDING_KEY, replace_binding).await?;
        // This cluster's markers say nothing about what another cluster has done with the key store.
        if previous_store_url.is_none() {
            for info in self.list_all_tenants().await?.tenants {
                // The tenant was destroyed after the key store had been copied.
                if info.state == TenantState::Destroyed && info.master_key_id.is_some() {
                    self.destroy_tenant(&info.name, info.id).await?;
                }
            }
        }
        Ok(AdoptionReport { key_store: format_key_store_address(addresses), store: format_store_address(addresses) })
    }

    /// Makes the markers decide alone, once no host of release 0.5.0 can run. A key store without an owner may be another
    /// cluster's, so its adoption does that.
    pub(crate) async fn migrate_markers(&self) -> Result<()> {
        match self.keys.get_stores() {
            Ok(stores) if !stores.list_markers().await.is_empty() && !self.has_unrecorded_keys().await? => {
                stores.verify_binding(COMMAND_TIMEOUT).await?;
                stores.refresh_markers(true).await
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the key store has no owner. Release 0.5.0 may then have used keys that the main bucket does not record.
    pub(crate) async fn has_unrecorded_keys(&self) -> Result<bool> {
        let key_store = &self.keys.get_stores()?.key_store;
        Ok(key_store.read_value::<KeyStoreOwner>(KEY_STORE_OWNER_KEY, COMMAND_TIMEOUT).await?.is_none())
    }

    /// Returns the ids of the keys that the key store has for `name`, or `None` if that tenant has been destroyed.
    pub(crate) async fn read_key_ids(&self, name: &TenantName) -> Result<Option<BTreeSet<KeyId>>> {
        let stores = self.keys.get_stores()?;
        if stores.read_marker(name).await?.is_some_and(|marker| marker.is_destroyed) {
            return Ok(None);
        }
        let Some(record) = stores.key_store.read_tenant(name, COMMAND_TIMEOUT).await? else {
            return Ok(Some(BTreeSet::new()));
        };
        let ids = stores.unwrap_current_keys(name, None, &record)?.iter().map(|key| key.id()).collect();
        Ok((record.state != TenantState::Destroyed).then_some(ids))
    }

    /// Fails while a host runs whose commands change the key store without the markers.
    async fn refuse_previous_release(&self) -> Result<()> {
        let log_ids = self.descriptors.list_logs(Class::Control).await;
        let reads = log_ids.into_iter().map(|log_id| self.descriptors.read_listed_descriptor(log_id));
        let mut logs = try_join_all(reads).await?.into_iter().flatten().map(|stored| stored.descriptor);
        match logs.find(|log| log.state == LogState::Active && !log.features.contains(Features::WRITES_TENANT_MARKERS))
        {
            None => Ok(()),
            Some(log) => Err(EngineError::Conflict(format!(
                "host {} runs release {}, which can change the key store without a record in the main bucket: upgrade it first",
                log.host_name, log.host_version
            ))),
        }
    }

    /// Returns all pages as one. A repetition reads only the tenants that have changed.
    async fn list_all_tenants(&self) -> Result<TenantPage> {
        let mut all = TenantPage::default();
        loop {
            let TenantPage { tenants, unreadable_names, next_after } =
                self.list_tenants(all.next_after.as_ref()).await?;
            all.tenants.extend(tenants);
            all.unreadable_names.extend(unreadable_names);
            all.next_after = next_after;
            if all.next_after.is_none() {
                return Ok(all);
            }
        }
    }
}
