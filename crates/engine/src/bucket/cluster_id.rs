//! The id by which key stores and backup targets recognize a cluster. It is never cached, because a bucket can be emptied
//! or replaced under a running host.

use wakedisk_format::{ClusterId, ClusterIdentity, decode_object, encode_object, keys};
use wakedisk_store::{Class, Store, WriteOutcome};

use crate::error::{EngineError, Result};

fn decode_cluster_id(bytes: &[u8]) -> Result<ClusterId> {
    decode_object(keys::CLUSTER_ID_KEY, bytes)
        .map(|ClusterIdentity { id }| id)
        .map_err(|error| EngineError::from_format_error(keys::CLUSTER_ID_KEY, error))
}

pub(crate) async fn read_cluster_id(store: &Store) -> Result<Option<ClusterId>> {
    let object = store.get(Class::Control.into(), keys::CLUSTER_ID_KEY, None).await;
    object.map(|object| decode_cluster_id(&object.bytes)).transpose()
}

pub(crate) async fn read_or_create_cluster_id(store: &Store) -> Result<ClusterId> {
    if let Some(id) = read_cluster_id(store).await? {
        return Ok(id);
    }
    let id = store.get_environment().generate_id();
    let body = encode_object(keys::CLUSTER_ID_KEY, &ClusterIdentity { id });
    match store.create(Class::Control.into(), keys::CLUSTER_ID_KEY, vec![body]).await {
        WriteOutcome::Conflict(object) => decode_cluster_id(&object.bytes),
        _ => Ok(id),
    }
}
