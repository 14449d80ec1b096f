//! The objects of a key store.

use std::sync::Arc;

use zeroize::Zeroizing;

use crate::section::{Envelope, decode_section_with_key};
use crate::{
    ClusterId, Codec, FINALIZED_VERSION, FormatError, KeyId, SecretKey, SectionCipher, TenantName, get_section_key_id,
};

pub const MASTER_KEY_RECORD_KEY: &str = "master-key";
pub const KEY_STORE_OWNER_KEY: &str = "owner";
/// In the main bucket.
pub const KEY_STORE_BINDING_KEY: &str = "cluster/key-store";
/// Of the records in the key store, and of their markers in the main bucket.
pub const TENANTS_PREFIX: &str = "tenants/";

pub fn format_tenant_key(name: &TenantName) -> String {
    format!("{TENANTS_PREFIX}{name}")
}

pub fn parse_tenant_key(key: &str) -> Option<TenantName> {
    key.strip_prefix(TENANTS_PREFIX)?.parse().ok()
}

/// Where a host reaches the main bucket and the key store. A copy of a bucket differs from it in nothing else.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct StoreAddresses {
    pub store_url: String,
    /// Empty for the default endpoint.
    pub store_endpoint: String,
    pub key_store_url: String,
    pub key_store_endpoint: String,
}

/// Names the key store of a cluster.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct KeyStoreBinding {
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
    /// That of its [`MasterKeyRecord`].
    pub store_id: u64,
    /// The URL of the only copy that commands write.
    pub url: String,
    /// Those of a host that has that copy. Absent if release 0.5.0 has written the binding.
    pub addresses: Option<StoreAddresses>,
    /// Those of a host that has started with another copy. No command writes any copy while it is set.
    pub destination: Option<StoreAddresses>,
    /// The copy at `destination` has every key that the markers record.
    pub is_destination_complete: bool,
    /// That of the last rewrap that has finished, which a copy must not lack.
    pub rewrap_id: Option<u64>,
}

/// Names the only cluster that may change a key store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeyStoreOwner {
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
    pub cluster_id: ClusterId,
    pub addresses: StoreAddresses,
}

/// What the main bucket records about a tenant. The default, which release 0.5.0 writes, proves only its existence.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TenantMarker {
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
    /// The tenant's creation has not finished, so nothing uses its key.
    pub is_pending: bool,
    /// Absent while the marker records no key.
    pub id: Option<KeyId>,
    /// The position and id of the newest key that may have encrypted data. Keys are random and only appended, so a
    /// record that has this key has all earlier ones.
    pub key_index: u32,
    pub key_id: Option<KeyId>,
    /// Rises with each command that sets the state.
    pub revision: u64,
    /// As in [`TenantRecord`].
    pub disabled_at: Option<u64>,
    pub is_destroyed: bool,
    /// The `disabled_at` of a record without a revision that an `enable` has replaced. It identifies copies of that record.
    pub ended_disabled_at: Option<u64>,
    /// The state was set once release 0.5.0 could no longer run, so every record without a revision is older.
    pub is_migrated: bool,
}

impl TenantMarker {
    pub fn get_state(&self) -> TenantState {
        match (self.is_destroyed, self.disabled_at) {
            (true, _) => TenantState::Destroyed,
            (false, Some(_)) => TenantState::Disabled,
            (false, None) => TenantState::Enabled,
        }
    }
}

/// Names the master keys of a key store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MasterKeyRecord {
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
    /// Random and constant, so that a copy of the key store has it too.
    pub store_id: u64,
    /// Wraps the keys of every tenant record that is written.
    pub key_id: KeyId,
    /// Those that still wrap some records, during a rewrap.
    pub previous_key_ids: Vec<KeyId>,
    /// Random, and new whenever `key_id` changes. Absent before the first rewrap, and after one of release 0.5.0.
    pub rewrap_id: Option<u64>,
}

/// In ascending order of restriction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TenantState {
    Enabled,
    Disabled,
    /// Final. The record has no keys.
    Destroyed,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TenantRecord {
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
    /// The id of the first data key.
    pub id: KeyId,
    pub state: TenantState,
    /// Other tenants may fork its disks.
    pub is_shared: bool,
    /// Unix seconds; only displayed.
    pub created_at: u64,
    /// The Unix second from which the state has not been [`TenantState::Enabled`].
    pub disabled_at: Option<u64>,
    /// The tenant of a backup's source whose state this one follows.
    pub source_id: Option<KeyId>,
    /// The data key for new writes.
    pub active_key_index: u32,
    /// An encrypted section with the data keys, oldest first.
    pub wrapped_keys: Vec<u8>,
    /// The [`TenantMarker::revision`] whose state it has. An edit by release 0.5.0 removes it.
    pub revision: Option<u64>,
    /// That of the [`MasterKeyRecord`] for which it was last rewrapped.
    pub rewrap_id: Option<u64>,
}

impl TenantRecord {
    /// Ties the keys to the tenant's name, and authenticates `is_shared`.
    fn encode_context(&self, name: &TenantName) -> Vec<u8> {
        [format_tenant_key(name).as_bytes(), &self.id.0.to_be_bytes(), &[self.is_shared.into()]].concat()
    }

    /// Returns `None` for a destroyed tenant.
    pub fn get_master_key_id(&self) -> Option<KeyId> {
        get_section_key_id(&self.wrapped_keys)
    }

    pub fn wrap_keys(&mut self, name: &TenantName, keys: &[Arc<SecretKey>], master_cipher: &SectionCipher) {
        let (context, mut output) = (self.encode_context(name), Vec::new());
        let envelope = Envelope { context: &context, version: FINALIZED_VERSION, cipher: Some(master_cipher) };
        envelope.append_section(&mut output, Codec::None, &SecretKey::export_keys(keys));
        self.wrapped_keys = output;
    }

    /// The result has a key at `active_key_index`.
    pub fn unwrap_keys(&self, name: &TenantName, master_key: &SecretKey) -> Result<Vec<Arc<SecretKey>>, FormatError> {
        let context = self.encode_context(name);
        let section = decode_section_with_key(&context, FINALIZED_VERSION, &self.wrapped_keys, Some(master_key))?;
        let keys = SecretKey::import_keys(&Zeroizing::new(section.payload))?;
        match keys[0].id() == self.id && (self.active_key_index as usize) < keys.len() {
            true => Ok(keys),
            false => Err(FormatError::from_cause("id or active_key_index does not match the wrapped keys")),
        }
    }
}
