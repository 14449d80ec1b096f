//! The object in the main bucket that names the cluster's key store.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use wakedisk_format::{
    KEY_STORE_BINDING_KEY, KeyStoreBinding, MASTER_KEY_RECORD_KEY, MasterKeyRecord, decode_object, encode_object,
};
use wakedisk_store::{Class, Store, WriteOutcome};

use crate::error::{EngineError, Result};

pub(super) struct BindingStore {
    main_store: Arc<Store>,
    /// The URL of this host's key store.
    url: String,
    is_verified: AtomicBool,
}

fn decode_binding(bytes: &[u8]) -> Result<KeyStoreBinding> {
    decode_object(KEY_STORE_BINDING_KEY, bytes).map_err(|error| {
        EngineError::KeyUnavailable(format!(
            "object {KEY_STORE_BINDING_KEY} of the main bucket is unreadable ({error}): delete it, and restart a host \
             whose --key-store is correct"
        ))
    })
}

impl BindingStore {
    pub fn new(main_store: Arc<Store>, url: String) -> Self {
        Self { main_store, url, is_verified: AtomicBool::new(false) }
    }

    /// Returns whether the last [`Self::verify_record`] has succeeded.
    pub fn is_verified(&self) -> bool {
        self.is_verified.load(Relaxed)
    }

    pub fn has_same_url(&self, binding: &KeyStoreBinding) -> bool {
        binding.url == self.url
    }

    pub async fn read_binding(&self) -> Result<Option<KeyStoreBinding>> {
        let object = self.main_store.get(Class::Control.into(), KEY_STORE_BINDING_KEY, None).await;
        object.map(|object| decode_binding(&object.bytes)).transpose()
    }

    /// Binds the cluster to the key store of `record`, unless it has a binding. Returns the one that it has.
    pub async fn create_binding(&self, record: &MasterKeyRecord) -> Result<KeyStoreBinding> {
        let binding = KeyStoreBinding { store_id: record.store_id, url: self.url.clone() };
        let body = encode_object(KEY_STORE_BINDING_KEY, &binding);
        match self.main_store.create(Class::Control.into(), KEY_STORE_BINDING_KEY, vec![body]).await {
            WriteOutcome::Conflict(object) => decode_binding(&object.bytes),
            _ => Ok(binding),
        }
    }

    /// Returns `record`, which this host's key store has, if it is that of `binding`.
    pub fn verify_record(&self, binding: &KeyStoreBinding, record: Option<MasterKeyRecord>) -> Result<MasterKeyRecord> {
        let result = match record {
            Some(record) if record.store_id == binding.store_id => Ok(record),
            Some(record) => Err(format!("has the id {:016x}, expected {:016x}", record.store_id, binding.store_id)),
            None => Err(format!("lacks the object {MASTER_KEY_RECORD_KEY}")),
        };
        self.is_verified.store(result.is_ok(), Relaxed);
        result.map_err(|cause| {
            EngineError::KeyUnavailable(format!(
                "--key-store {} is not this cluster's key store, which was created at {}: it {cause}. Correct the \
                 setting, or copy all objects of that key store there. Only if those are lost for good or no tenant \
                 exists, delete {KEY_STORE_BINDING_KEY} in the main bucket",
                self.url, binding.url
            ))
        })
    }
}
