//! How a cluster and its key store identify each other.
//!
//! The binding in the main bucket names the one copy of the key store that commands write. The owner in the key store names
//! the one main bucket whose hosts may write it.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::try_join;
use wakedisk_format::{
    KEY_STORE_BINDING_KEY, KEY_STORE_OWNER_KEY, KeyStoreBinding, KeyStoreOwner, MASTER_KEY_RECORD_KEY, MasterKeyRecord,
    StoreAddresses,
};
use wakedisk_store::{Environment, Store};

use super::key_store::{COMMAND_TIMEOUT, KeyStore, KeyStoreAccess};
use super::main_objects::{read_main_object, update_main_object};
use crate::bucket::read_or_create_cluster_id;
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};

/// How long a start waits for the key store's answer, without which it cannot refuse a wrong master key.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const RESTART_TIMEOUT: Duration = Duration::from_millis(500);

/// What a command can do to another cluster that uses the same key store, in ascending order of harm.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Effect {
    AddsKey,
    ChangesState,
    ErasesKeys,
}

/// A host's main bucket and key store.
pub(crate) struct BoundStores {
    pub(super) main_store: Arc<Store>,
    pub(super) key_store: KeyStore,
    pub(super) addresses: StoreAddresses,
    environment: Arc<dyn Environment>,
    /// The last [`Self::verify_record`] has succeeded.
    is_verified: AtomicBool,
}

/// Two hosts that each reach both buckets through one endpoint have the same pair, or a copy of both.
fn are_both_colocated(first: &StoreAddresses, second: &StoreAddresses) -> bool {
    [first, second].iter().all(|addresses| addresses.store_endpoint == addresses.key_store_endpoint)
}

fn has_same_key_store(first: &StoreAddresses, second: &StoreAddresses) -> bool {
    first.key_store_url == second.key_store_url
        && (first.key_store_endpoint == second.key_store_endpoint || are_both_colocated(first, second))
}

fn format_address(url: &str, endpoint: &str) -> String {
    if endpoint.is_empty() { url.to_owned() } else { format!("{url} at {endpoint}") }
}

pub(super) fn format_store_address(addresses: &StoreAddresses) -> String {
    format_address(&addresses.store_url, &addresses.store_endpoint)
}

pub(super) fn format_key_store_address(addresses: &StoreAddresses) -> String {
    format_address(&addresses.key_store_url, &addresses.key_store_endpoint)
}

fn format_bound_address(binding: &KeyStoreBinding) -> String {
    binding.addresses.as_ref().map_or_else(|| binding.url.clone(), format_key_store_address)
}

impl BoundStores {
    pub async fn open(
        access: KeyStoreAccess,
        main_store: Arc<Store>,
        environment: Arc<dyn Environment>,
        config: &EngineConfig,
    ) -> Result<Arc<Self>> {
        let KeyStoreAccess { backend, addresses, master_keys } = access;
        let key_store = KeyStore::new(backend, master_keys, environment.clone());
        let stores = Self { main_store, key_store, addresses, environment, is_verified: AtomicBool::new(false) };
        match stores.check_at_start(config).await {
            Err(error) if config.has_waiting_guests() => {
                tracing::error!(%error, "starting although the key store is unusable, since guests wait");
            }
            result => result?,
        }
        Ok(Arc::new(stores))
    }

    pub(super) fn generate_nonce(&self) -> u64 {
        self.environment.generate_random()
    }

    /// Fails only for a wrong setting: a master key, the URL of another key store, or that of an incomplete copy. A failure
    /// or the loss of the key store must not keep a host from serving other disks, and every use of a setting that it
    /// hides is refused.
    async fn check_at_start(&self, config: &EngineConfig) -> Result<()> {
        let read_record = self.key_store.read_master_record(if config.has_waiting_guests() {
            RESTART_TIMEOUT
        } else {
            START_TIMEOUT
        });
        let (binding, record) = match try_join!(self.read_binding(), read_record) {
            Ok((Some(binding), Some(record))) => (binding, Some(record)),
            Ok(_) if config.has_waiting_guests() => return Ok(()),
            Ok(_) => match self.bind_store().await {
                Err(error @ EngineError::Store(_)) => {
                    tracing::info!(%error, "this host cannot initialize the key store");
                    return Ok(());
                }
                // `tenant adopt` needs a running host.
                Err(error @ EngineError::Conflict(_)) => {
                    tracing::error!(%error, "this cluster cannot use the key store");
                    return Ok(());
                }
                result => result?,
            },
            Err(error) => {
                tracing::error!(%error, "the key store and the master key are unverified");
                return Ok(());
            }
        };
        match self.verify_record(&binding, record) {
            Err(error) if self.is_bound_copy(&binding) || self.is_destination(&binding) => {
                tracing::error!(%error, "the key store is lost");
                return Ok(());
            }
            record => self.key_store.check_master_keys(&record?)?,
        }
        // With waiting guests, `reconcile_stores` does this in the background.
        if self.is_bound_copy(&binding) || config.has_waiting_guests() {
            return Ok(());
        }
        match self.announce_copy().await {
            Err(EngineError::Store(_)) => Ok(()),
            result => result,
        }
    }

    /// Does what a start may have left undone, and gives the objects of release 0.5.0 their protections.
    pub(super) async fn reconcile_stores(&self) -> Result<()> {
        let Some(binding) = self.read_binding().await? else { return Ok(()) };
        self.verify_binding(COMMAND_TIMEOUT).await?;
        if !self.is_bound_copy(&binding) {
            return self.announce_copy().await;
        }
        if binding.addresses.is_none() {
            let add_addresses = |binding: &mut KeyStoreBinding| {
                binding.addresses.get_or_insert_with(|| self.addresses.clone());
            };
            self.edit_binding(add_addresses).await?;
        }
        self.upgrade_markers().await
    }

    pub(super) async fn read_binding(&self) -> Result<Option<KeyStoreBinding>> {
        read_main_object(&self.main_store, KEY_STORE_BINDING_KEY).await
    }

    /// Applies the idempotent `edit` to the binding, which exists.
    pub(super) async fn edit_binding(&self, edit: impl Fn(&mut KeyStoreBinding)) -> Result<KeyStoreBinding> {
        let edit_object = |old: Option<KeyStoreBinding>| {
            let describe_deletion = || EngineError::Conflict(format!("object {KEY_STORE_BINDING_KEY} was deleted"));
            ready(old.ok_or_else(describe_deletion).map(|old| {
                let mut new = old.clone();
                edit(&mut new);
                if new == old { old } else { KeyStoreBinding { nonce: self.generate_nonce(), ..new } }
            }))
        };
        update_main_object(&self.main_store, KEY_STORE_BINDING_KEY, edit_object).await
    }

    /// Returns a binding to this host's copy of the key store of `record`.
    pub(super) fn build_binding(&self, record: &MasterKeyRecord) -> KeyStoreBinding {
        KeyStoreBinding {
            nonce: self.generate_nonce(),
            store_id: record.store_id,
            url: self.addresses.key_store_url.clone(),
            addresses: Some(self.addresses.clone()),
            ..KeyStoreBinding::default()
        }
    }

    pub(super) async fn build_owner(&self) -> Result<KeyStoreOwner> {
        let cluster_id = read_or_create_cluster_id(&self.main_store).await?;
        Ok(KeyStoreOwner { nonce: self.generate_nonce(), cluster_id, addresses: self.addresses.clone() })
    }

    pub(super) fn is_bound_copy(&self, binding: &KeyStoreBinding) -> bool {
        let has_same_url = binding.url == self.addresses.key_store_url;
        binding.addresses.as_ref().map_or(has_same_url, |bound| has_same_key_store(bound, &self.addresses))
    }

    pub(super) fn is_destination(&self, binding: &KeyStoreBinding) -> bool {
        binding.destination.as_ref().is_some_and(|destination| has_same_key_store(destination, &self.addresses))
    }

    /// Returns the cluster's binding, and the record that this host's key store had after that was written. Rule
    /// `BindKeyStore`: it initializes a key store only in a cluster without a binding. Fails with [`EngineError::Conflict`]
    /// for a key store that may be another cluster's.
    async fn bind_store(&self) -> Result<(KeyStoreBinding, Option<MasterKeyRecord>)> {
        let binding = self.read_binding().await?;
        let record = self.key_store.read_master_record(COMMAND_TIMEOUT).await?;
        if let Some(binding) = binding {
            return Ok((binding, record));
        }
        // The owner precedes the record, so a record without one is that of release 0.5.0.
        let (own, is_new) = (self.build_owner().await?, record.is_none());
        let create_owner = |old: Option<KeyStoreOwner>| {
            ready(old.or_else(|| is_new.then(|| own.clone())).ok_or_else(|| self.describe_unknown_owner()))
        };
        let owner = match self.key_store.update_object(KEY_STORE_OWNER_KEY, create_owner).await {
            Ok(owner) => owner,
            Err(error) => return self.read_binding().await?.map(|binding| (binding, record)).ok_or(error),
        };
        self.check_owner(&owner, &own, Effect::AddsKey)?;
        let (nonce, key_id) = (self.generate_nonce(), self.key_store.get_first_master_key_id()?);
        let first = MasterKeyRecord { nonce, store_id: nonce, key_id, previous_key_ids: Vec::new(), rewrap_id: None };
        let create_record = |old: Option<MasterKeyRecord>| ready(Ok(old.unwrap_or_else(|| first.clone())));
        let record = self.key_store.update_object(MASTER_KEY_RECORD_KEY, create_record).await?;
        self.key_store.check_master_keys(&record)?;
        let create_binding = |old: Option<_>| ready(Ok(old.unwrap_or_else(|| self.build_binding(&record))));
        Ok((update_main_object(&self.main_store, KEY_STORE_BINDING_KEY, create_binding).await?, Some(record)))
    }

    /// Fails if this host's key store is initialized, and is not the cluster's or a copy of that. Sends no request after
    /// a success with a binding.
    pub(super) async fn verify_binding(&self, timeout: Duration) -> Result<()> {
        if self.is_verified.load(Relaxed) {
            return Ok(());
        }
        let binding = self.read_binding().await?;
        let (binding, record) = match (binding, self.key_store.read_master_record(timeout).await?) {
            (None, None) => return Ok(()),
            (None, Some(_)) => self.bind_store().await?,
            (Some(binding), record) => (binding, record),
        };
        self.verify_record(&binding, record).map(drop)
    }

    /// Returns `record`, which this host's key store has, if it is that of `binding`.
    pub(super) fn verify_record(
        &self,
        binding: &KeyStoreBinding,
        record: Option<MasterKeyRecord>,
    ) -> Result<MasterKeyRecord> {
        let result = match record {
            Some(record) if record.store_id == binding.store_id => Ok(record),
            Some(record) => Err(format!("has the id {:016x}, expected {:016x}", record.store_id, binding.store_id)),
            None => Err(format!("lacks the object {MASTER_KEY_RECORD_KEY}")),
        };
        self.is_verified.store(result.is_ok(), Relaxed);
        result.map_err(|cause| {
            EngineError::KeyUnavailable(format!(
                "--key-store {} is not this cluster's key store, which is {}: it {cause}. Correct the setting, or copy \
                 all objects of that key store there. Only if those are lost for good or no tenant exists, delete \
                 {KEY_STORE_BINDING_KEY} in the main bucket",
                self.addresses.key_store_url,
                format_bound_address(binding)
            ))
        })
    }

    fn describe_unknown_owner(&self) -> EngineError {
        EngineError::Conflict(format!(
            "the key store {} has no owner, so another cluster may use it. If no other does, run `wakedisk tenant adopt` \
             in this one, once no host of release 0.5.0 remains. Until then, those hosts accept the command",
            format_key_store_address(&self.addresses)
        ))
    }

    /// Rule `WriteOnlyAsOwner`: fails unless `owner` lets the cluster `own` run a command with `effect`.
    pub(super) fn check_owner(&self, owner: &KeyStoreOwner, own: &KeyStoreOwner, effect: Effect) -> Result<()> {
        let (expected, actual) = (&owner.addresses, &own.addresses);
        // Hosts may have endpoints of their own. Only the endpoint tells a copy of the main bucket with the same URL.
        let has_same_endpoint =
            expected.store_endpoint == actual.store_endpoint || are_both_colocated(expected, actual);
        let is_owner = (owner.cluster_id, &expected.store_url) == (own.cluster_id, &actual.store_url)
            && (has_same_endpoint || effect == Effect::AddsKey);
        if is_owner {
            return Ok(());
        }
        let remedy = match expected.key_store_url == actual.key_store_url {
            true => format!(
                "Give this cluster a key store of its own. Only if this is its own copy, or that cluster has moved here, run \
                 `wakedisk tenant adopt --from {}`",
                expected.store_url
            ),
            false => "If it is this cluster's own copy, run `wakedisk tenant adopt`".to_owned(),
        };
        Err(EngineError::Conflict(format!(
            "the key store {} belongs to the cluster {} with --store {}, and this is the cluster {} with --store {}. {remedy}",
            format_key_store_address(actual),
            owner.cluster_id,
            format_store_address(expected),
            own.cluster_id,
            format_store_address(actual),
        )))
    }

    /// Rule `WriteOnlyBoundCopy`.
    pub(super) fn check_copy(&self, binding: &KeyStoreBinding) -> Result<()> {
        let other = binding.destination.as_ref().or((!self.is_bound_copy(binding)).then_some(&self.addresses));
        let Some(other) = other else { return Ok(()) };
        Err(EngineError::Conflict(format!(
            "tenants cannot be changed while the key store moves: this cluster's is {}, and a host has started with the \
             copy {}. Give every host the one to keep, and run `wakedisk tenant adopt`",
            format_bound_address(binding),
            format_key_store_address(other)
        )))
    }

    /// Fails unless this host may run a command with `effect`, and has all master keys. Returns their record.
    pub(super) async fn authorize_command(&self, effect: Effect) -> Result<MasterKeyRecord> {
        let ((binding, record), own) = try_join!(self.bind_store(), self.build_owner())?;
        let record = self.verify_record(&binding, record)?;
        self.key_store.check_master_keys(&record)?;
        self.check_copy(&binding)?;
        // Any cluster that is bound to a key store of release 0.5.0 may be a copy of the real one.
        match self.key_store.read_value(KEY_STORE_OWNER_KEY, COMMAND_TIMEOUT).await? {
            Some(owner) => self.check_owner(&owner, &own, effect)?,
            None if effect > Effect::AddsKey => return Err(self.describe_unknown_owner()),
            None => {}
        }
        Ok(record)
    }
}
