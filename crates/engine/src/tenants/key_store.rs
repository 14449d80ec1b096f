//! The bucket of the tenants' records, and the master keys that wrap their data keys.
//!
//! Unlike those to the main bucket, its requests fail after a timeout: only the disks of tenants may wait for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};
use wakedisk_format::{
    KeyId, MASTER_KEY_RECORD_KEY, MasterKeyRecord, SecretKey, SectionCipher, StoreAddresses, StoredObject,
    TENANTS_PREFIX, TenantName, TenantRecord, decode_object, encode_object, format_tenant_key,
};
use wakedisk_store::{Backend, ETag, Environment, ListPage, PutCondition, StoreError, probe_store};

use crate::error::{EngineError, Result};
use crate::util::request_scope::check_request_scope;

/// The timeout of the requests of commands.
pub(super) const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// A read is sent again after this long, whether it has failed or is still in flight. The delay doubles.
const FIRST_RESEND_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct KeyStoreAccess {
    pub backend: Arc<dyn Backend>,
    /// Those of `backend` and of the main bucket.
    pub addresses: StoreAddresses,
    /// The first is the one that a rewrap, or a new key store, selects. Empty if their source fails at a restart.
    pub master_keys: Vec<Arc<SecretKey>>,
}

pub(crate) struct KeyStore {
    backend: Arc<dyn Backend>,
    environment: Arc<dyn Environment>,
    master_keys: Mutex<Vec<Arc<SecretKey>>>,
    /// Set once the store has passed the check of conditional writes. One that ignored them could lose keys.
    is_probed: OnceCell<()>,
}

fn describe_failure(error: StoreError) -> EngineError {
    EngineError::Store(format!("the key store fails: {error}"))
}

/// Repeats the read `send` until it has an answer or a rejection, for at most `timeout`.
async fn read_with_retries<T, F>(timeout: Duration, send: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let (deadline, mut delay, mut attempts) = (Instant::now() + timeout, FIRST_RESEND_DELAY, FuturesUnordered::new());
    let (mut resend_at, mut last_error) = (Instant::now() + delay, None);
    attempts.push(send());
    loop {
        tokio::select! {
            biased;
            Some(result) = attempts.next() => match result {
                Ok(_) | Err(StoreError::NotFound | StoreError::Rejected(_)) => return result,
                Err(error) => last_error = Some(error),
            },
            () = sleep_until(deadline) => {
                return Err(last_error.unwrap_or(StoreError::Unavailable(format!("no response within {timeout:?}"))));
            }
            () = sleep_until(resend_at) => {
                attempts.push(send());
                delay *= 2;
                resend_at = Instant::now() + delay;
            }
        }
    }
}

/// Fails unless `master_keys` include every key that `record` names.
fn check_master_keys(record: &MasterKeyRecord, master_keys: &[Arc<SecretKey>]) -> Result<()> {
    let own_ids = Vec::from_iter(master_keys.iter().map(|key| key.id()));
    let Some(id) = record.previous_key_ids.iter().chain([&record.key_id]).find(|id| !own_ids.contains(id)) else {
        return Ok(());
    };
    let hint = if *id == record.key_id { "" } else { " until `wakedisk tenant rewrap` has finished" };
    Err(EngineError::KeyUnavailable(format!(
        "wrong master key: the key store needs the one with id {id}{hint}, and this host's have the ids {own_ids:?}"
    )))
}

impl KeyStore {
    pub fn new(backend: Arc<dyn Backend>, master_keys: Vec<Arc<SecretKey>>, environment: Arc<dyn Environment>) -> Self {
        Self { backend, environment, master_keys: master_keys.into(), is_probed: OnceCell::new() }
    }

    pub(super) async fn read_master_record(&self, timeout: Duration) -> Result<Option<MasterKeyRecord>> {
        self.read_value(MASTER_KEY_RECORD_KEY, timeout).await
    }

    /// Fails unless this host has every master key that `record` names.
    pub(super) fn check_master_keys(&self, record: &MasterKeyRecord) -> Result<()> {
        check_master_keys(record, &self.master_keys.lock())
    }

    /// Keeps the previous keys unless the key store shows that `master_keys` suffice.
    pub(super) async fn replace_master_keys(&self, master_keys: Vec<Arc<SecretKey>>) -> Result<()> {
        if let Some(record) = self.read_master_record(COMMAND_TIMEOUT).await? {
            check_master_keys(&record, &master_keys)?;
        }
        *self.master_keys.lock() = master_keys;
        Ok(())
    }

    pub(super) fn list_master_key_ids(&self) -> Vec<KeyId> {
        self.master_keys.lock().iter().map(|key| key.id()).collect()
    }

    fn find_master_key(&self, id: KeyId) -> Result<Arc<SecretKey>> {
        let key = self.master_keys.lock().iter().find(|key| key.id() == id).cloned();
        key.ok_or_else(|| EngineError::KeyUnavailable(format!("this host lacks the master key with id {id}")))
    }

    pub(super) fn get_first_master_key_id(&self) -> Result<KeyId> {
        let id = self.list_master_key_ids().first().copied();
        id.ok_or_else(|| EngineError::KeyUnavailable("this host has not loaded a master key".to_owned()))
    }

    /// Returns the cipher that wraps one version of one record.
    pub(super) fn create_master_cipher(&self, id: KeyId) -> Result<SectionCipher> {
        Ok(SectionCipher::new(self.find_master_key(id)?, self.environment.generate_id()))
    }

    /// `record` is not destroyed.
    pub(super) fn unwrap_keys(&self, name: &TenantName, record: &TenantRecord) -> Result<Vec<Arc<SecretKey>>> {
        let describe_error =
            |cause: String| EngineError::KeyUnavailable(format!("cannot unwrap the keys of tenant {name}: {cause}"));
        let id = record.get_master_key_id().ok_or_else(|| describe_error("they name no master key".to_owned()))?;
        let master_key = self.find_master_key(id).map_err(|error| describe_error(error.to_string()))?;
        record.unwrap_keys(name, &master_key).map_err(|error| describe_error(error.to_string()))
    }

    async fn get_object(&self, key: &str, timeout: Duration) -> Result<Option<(Bytes, ETag)>, StoreError> {
        match read_with_retries(timeout, || self.backend.get(key, None)).await {
            Err(StoreError::NotFound) => Ok(None),
            result => result.map(|object| Some((object.bytes, object.etag))),
        }
    }

    /// Fails with [`EngineError::Store`] exactly if the store has not answered.
    async fn read_object<T: StoredObject>(&self, key: &str, timeout: Duration) -> Result<Option<(T, ETag)>> {
        let object = self.get_object(key, timeout).await.map_err(describe_failure)?;
        object.map(|(bytes, etag)| Ok((decode_record(key, &bytes)?, etag))).transpose()
    }

    /// Like [`Self::read_object`], without the ETag.
    pub(super) async fn read_value<T: StoredObject>(&self, key: &str, timeout: Duration) -> Result<Option<T>> {
        Ok(self.read_object(key, timeout).await?.map(|(value, _)| value))
    }

    /// Like [`Self::read_value`]. The record may be outdated, or that of another key store.
    pub(super) async fn read_tenant(&self, name: &TenantName, timeout: Duration) -> Result<Option<TenantRecord>> {
        self.read_value(&format_tenant_key(name), timeout).await
    }

    pub(super) async fn list_tenant_keys(&self, after: Option<&str>, limit: usize) -> Result<ListPage> {
        read_with_retries(COMMAND_TIMEOUT, || self.backend.list(TENANTS_PREFIX, after, limit))
            .await
            .map_err(describe_failure)
    }

    /// Swaps the object at `key` for the result of `edit`, unless that is equal, and returns the result. `edit` must be
    /// idempotent, and draw a new nonce for each write. What it reads is newer than the version that the write replaces.
    pub(super) async fn update_object<T, F>(&self, key: &str, edit: impl Fn(Option<T>) -> F) -> Result<T>
    where
        T: StoredObject + Clone + PartialEq,
        F: Future<Output = Result<T>>,
    {
        let (deadline, mut last_error, mut sent_values) = (Instant::now() + COMMAND_TIMEOUT, None, Vec::new());
        loop {
            let (old, etag) = self.read_object::<T>(key, COMMAND_TIMEOUT).await?.unzip();
            if let Some(own) = old.as_ref().filter(|old| sent_values.contains(*old)) {
                return Ok(own.clone());
            }
            let new = edit(old.clone()).await?;
            if old.as_ref() == Some(&new) {
                return Ok(new);
            } else if let Some(error) = last_error.take().filter(|_| Instant::now() >= deadline) {
                return Err(describe_failure(error));
            }
            check_request_scope(&*self.environment)?;
            self.probe_once().await?;
            let condition = etag.map_or(PutCondition::Absent, PutCondition::Matches);
            let write = self.backend.put(key, vec![encode_object(key, &new)], condition);
            let timeout_error = StoreError::Unavailable(format!("no response within {COMMAND_TIMEOUT:?}"));
            match tokio::time::timeout(COMMAND_TIMEOUT, write).await.unwrap_or(Err(timeout_error)) {
                Ok(_) => return Ok(new),
                Err(error @ StoreError::Rejected(_)) => return Err(describe_failure(error)),
                Err(error) => last_error = Some(error),
            }
            sent_values.push(new);
            tokio::time::sleep(self.environment.add_jitter(FIRST_RESEND_DELAY)).await;
        }
    }

    /// Fails if the key store would keep the keys of an overwritten record in a previous version.
    pub(super) async fn refuse_versioning(&self) -> Result<()> {
        let test_versioning = || async {
            let key = format!("probes/{:032x}/versioning", self.environment.generate_id::<u128>());
            let result = self.backend.test_versioning(&key).await;
            drop(self.backend.delete(&[key]).await);
            result
        };
        match read_with_retries(COMMAND_TIMEOUT, test_versioning).await.map_err(describe_failure)? {
            false => Ok(()),
            true => Err(EngineError::Conflict(
                "the key store's bucket is versioned, or has been, so previous versions would keep the keys. Copy the key store to an \
                 unversioned bucket, run `wakedisk tenant adopt`, and delete every version in the previous bucket"
                    .to_owned(),
            )),
        }
    }

    pub(super) async fn probe_once(&self) -> Result<()> {
        let probe = || async { probe_store(&*self.backend, &*self.environment).await.map(drop) };
        let result = self.is_probed.get_or_try_init(probe).await;
        result.copied().map_err(|error| EngineError::Store(format!("this host cannot write to the key store: {error}")))
    }
}

/// An unreadable record is a missing key. It says nothing about any disk's data.
fn decode_record<T: StoredObject>(key: &str, bytes: &[u8]) -> Result<T> {
    decode_object(key, bytes)
        .map_err(|error| EngineError::KeyUnavailable(format!("object {key} of the key store is unreadable: {error}")))
}
