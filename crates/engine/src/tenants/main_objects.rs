//! The reads and swaps of the binding and the markers, which are in the main bucket and wait out its outages.

use wakedisk_format::{StoredObject, decode_object, encode_object};
use wakedisk_store::{Class, Object, Store, WriteOutcome};

use crate::error::{EngineError, Result};
use crate::util::request_scope::check_request_scope;

fn decode_value<T: StoredObject>(key: &str, object: Option<&Object>) -> Result<Option<T>> {
    object.map(|object| decode_object(key, &object.bytes)).transpose().map_err(|error| {
        EngineError::KeyUnavailable(format!(
            "object {key} of the main bucket is unreadable ({error}): make sure that the key store is current, and \
             delete that object"
        ))
    })
}

pub(super) async fn read_main_object<T: StoredObject>(store: &Store, key: &str) -> Result<Option<T>> {
    decode_value(key, store.get(Class::Control.into(), key, None).await.as_ref())
}

/// Like [`super::key_store::KeyStore::update_object`].
pub(super) async fn update_main_object<T, F>(store: &Store, key: &str, edit: impl Fn(Option<T>) -> F) -> Result<T>
where
    T: StoredObject + Clone + PartialEq,
    F: Future<Output = Result<T>>,
{
    let requester = Class::Control.into();
    let mut object = store.get(requester, key, None).await;
    loop {
        let old = decode_value::<T>(key, object.as_ref())?;
        let new = edit(old.clone()).await?;
        if old.as_ref() == Some(&new) {
            return Ok(new);
        }
        check_request_scope(&**store.get_environment())?;
        let body = encode_object(key, &new);
        let outcome = match &object {
            Some(object) => store.swap(requester, key, &object.etag, body).await,
            None => store.create(requester, key, vec![body]).await,
        };
        object = match outcome {
            WriteOutcome::Written(_) => return Ok(new),
            WriteOutcome::Conflict(object) => Some(object),
            WriteOutcome::Missing => None,
        };
    }
}
