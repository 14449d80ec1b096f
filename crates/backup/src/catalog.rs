//! Reads, swaps and lists the backup's objects in the target's bucket.

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wakedisk_engine::{DiskName, Engine, EngineError};
use wakedisk_format::{BackupKey, Marker, decode_backup_object, encode_backup_object, encode_object};
use wakedisk_store::{Class, ETag, Environment, MAX_KEYS_PER_REQUEST, Store, WriteOutcome};

use crate::error::Result;
use crate::record::BackupRecord;

const CLASS: Class = Class::Control;

#[derive(Serialize, Deserialize)]
struct Body<T> {
    /// Makes each body and therefore each ETag unique.
    nonce: u64,
    value: T,
}

/// A value, and its ETag unless the object does not exist.
#[derive(Debug, Clone, Default)]
pub(crate) struct Stored<T> {
    pub value: T,
    pub etag: Option<ETag>,
}

/// A version of an object that fails verification.
pub(crate) struct Damage {
    error: EngineError,
    pub etag: ETag,
}

/// A record, and its ETag unless the listing had only its marker.
pub(crate) type ListedRecord = (BackupKey, Option<ETag>);

/// The objects that describe a target's backups. Reading them needs no source.
#[derive(Clone)]
pub struct Catalog {
    store: Arc<Store>,
    pub(crate) environment: Arc<dyn Environment>,
}

impl Catalog {
    pub fn new(engine: &Engine, environment: Arc<dyn Environment>) -> Self {
        Self { store: engine.store().clone(), environment }
    }

    pub(crate) fn get_unix_seconds(&self) -> u64 {
        self.environment.get_unix_time().as_secs()
    }

    /// Returns the default value if `key` does not exist. Damage counts only if two reads of one version show it.
    pub(crate) async fn read_object_or_damage<T: DeserializeOwned + Default>(
        &self,
        key: &str,
    ) -> Result<Result<Stored<T>, Damage>> {
        let mut damaged_etag = None;
        loop {
            let Some(object) = self.store.get(CLASS.into(), key, None).await else { return Ok(Ok(Stored::default())) };
            let json = decode_backup_object(key, &object.bytes);
            let json = match json.map_err(|error| EngineError::from_format_error(key, error)) {
                Err(error @ EngineError::Damaged(_)) => match damaged_etag.replace(object.etag.clone()) {
                    Some(etag) if etag == object.etag => return Ok(Err(Damage { error, etag })),
                    _ => continue,
                },
                result => result?,
            };
            // The checksum is valid, so a later release has written what cannot be parsed.
            let body = serde_json::from_slice::<Body<T>>(&json)
                .map_err(|error| EngineError::UnsupportedFormat(format!("cannot read object {key}: {error}")))?;
            return Ok(Ok(Stored { value: body.value, etag: Some(object.etag) }));
        }
    }

    /// Returns the default value if `key` does not exist.
    pub(crate) async fn read_object<T: DeserializeOwned + Default>(&self, key: &str) -> Result<Stored<T>> {
        self.read_object_or_damage(key).await?.map_err(|damage| damage.error.into())
    }

    /// Also returns the default value if `key` is damaged, with the ETag by which a write replaces it.
    pub(crate) async fn read_object_or_default<T: DeserializeOwned + Default>(&self, key: &str) -> Result<Stored<T>> {
        Ok(self.read_object_or_damage(key).await?.unwrap_or_else(|Damage { error, etag }| {
            tracing::error!(%error, "a damaged object of the backup is replaced");
            Stored { value: T::default(), etag: Some(etag) }
        }))
    }

    /// Replaces the version `stored.etag` of `key` with `stored.value`. After an error, that may have been applied.
    pub(crate) async fn write_object<T: Serialize>(&self, key: &str, stored: &mut Stored<T>) -> Result<()> {
        let body = Body { nonce: self.environment.generate_random(), value: &stored.value };
        let bytes = encode_backup_object(key, &serde_json::to_vec(&body).expect("the catalog always serializes"));
        let outcome = match &stored.etag {
            Some(etag) => self.store.swap(CLASS.into(), key, etag, bytes).await,
            None => self.store.create(CLASS.into(), key, vec![bytes]).await,
        };
        let WriteOutcome::Written(etag) = outcome else {
            return Err(EngineError::Conflict(format!("another host has changed object {key}")).into());
        };
        stored.etag = Some(etag);
        Ok(())
    }

    /// Applies `edit` to the current version of `key`, and writes the result if `edit` returns true. A damaged version
    /// counts as the default value.
    pub(crate) async fn update_object<T: Serialize + DeserializeOwned + Default>(
        &self,
        key: &str,
        mut edit: impl FnMut(&mut T) -> bool,
    ) -> Result<T> {
        loop {
            let mut stored = self.read_object_or_default(key).await?;
            if !edit(&mut stored.value) || self.write_object(key, &mut stored).await.is_ok() {
                return Ok(stored.value);
            }
        }
    }

    pub(crate) async fn read_record(&self, key: &BackupKey) -> Result<Stored<BackupRecord>> {
        self.read_object(&key.format_record_key()).await
    }

    /// Like [`Self::update_object`], but fails if the record is damaged.
    pub(crate) async fn update_record(
        &self,
        key: &BackupKey,
        mut edit: impl FnMut(&mut BackupRecord) -> bool,
    ) -> Result<()> {
        loop {
            let mut stored = self.read_record(key).await?;
            if !edit(&mut stored.value) || self.write_record(key, &mut stored).await.is_ok() {
                return Ok(());
            }
        }
    }

    pub(crate) async fn has_object(&self, key: &str) -> bool {
        self.store.get(CLASS.into(), key, None).await.is_some()
    }

    pub(crate) async fn create_marker(&self, key: &BackupKey) {
        let marker_key = key.format_marker_key();
        self.store.create(CLASS.into(), &marker_key, vec![encode_object(&marker_key, &Marker)]).await;
    }

    pub(crate) async fn write_record(&self, key: &BackupKey, stored: &mut Stored<BackupRecord>) -> Result<()> {
        if stored.etag.is_none() {
            self.create_marker(key).await;
        }
        self.write_object(&key.format_record_key(), stored).await
    }

    /// Needs no precondition: without its marker, only one listing can omit a record.
    pub(crate) async fn delete_marker(&self, key: &BackupKey) -> Result<()> {
        let result = self.store.try_delete(Class::Gc.into(), &[key.format_marker_key()]).await;
        Ok(result.map_err(|error| EngineError::Store(error.to_string()))?)
    }

    /// Lists the records of `name` or of all names, from the first name after `after`.
    pub(crate) fn stream_records(
        &self,
        name: Option<&DiskName>,
        after: Option<&DiskName>,
    ) -> impl Stream<Item = ListedRecord> + Send + use<> {
        let (store, prefix) = (self.store.clone(), BackupKey::format_prefix(name));
        let first_key = after.map(|name| BackupKey { name: name.clone(), id: u128::MAX.into() }.format_marker_key());
        let pages = stream::unfold(Some(first_key), move |cursor: Option<Option<String>>| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let after = cursor?;
                let page = store.list_page(CLASS.into(), &prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await;
                let last_key = page.objects.last().map(|object| object.key.clone()).or(after);
                Some((stream::iter(page.objects), page.is_truncated.then_some(last_key)))
            }
        });
        let mut previous = None;
        pages.flatten().filter_map(move |object| {
            let key = BackupKey::parse(&object.key).filter(|key| previous.replace(key.clone()).as_ref() != Some(key));
            std::future::ready(
                key.map(|key| (key.clone(), (object.key == key.format_record_key()).then_some(object.etag))),
            )
        })
    }
}
