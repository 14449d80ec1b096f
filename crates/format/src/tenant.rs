//! The objects of a key store.

use std::sync::Arc;

use zeroize::Zeroizing;

use crate::section::{Envelope, decode_section_with_key};
use crate::{Codec, FINALIZED_VERSION, FormatError, KeyId, SecretKey, SectionCipher, TenantName, get_section_key_id};

pub const MASTER_KEY_RECORD_KEY: &str = "master-key";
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

/// Names the key store of a cluster.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeyStoreBinding {
    /// That of its [`MasterKeyRecord`].
    pub store_id: u64,
    /// Where it was at the time of the binding. It may have moved since.
    pub url: String,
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
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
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
