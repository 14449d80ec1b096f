//! Objects that are lost, rolled back to an earlier version, or left over from a later state of the bucket.

mod collection;
mod heads;

use bytes::Bytes;
use wakedisk_format::Head;

use crate::fixture::{Cluster, Host};

fn read_head(cluster: &Cluster, key: &str) -> Head {
    Head::decode(key, &cluster.store.get_object(key).unwrap()).unwrap()
}

/// Deletes the object at `key`, and returns its content.
fn remove_object(cluster: &Cluster, key: &str) -> Option<Bytes> {
    let object = cluster.store.get_object(key);
    assert!(object.is_some(), "{key} does not exist");
    cluster.store.set_object(key, None);
    object
}

/// Forks `parent` as `name`, purges it, and collects garbage.
async fn replace_by_fork(host: &Host, parent: &str, name: &str) {
    host.create_snapshot(parent, "base").await;
    host.create_fork(name, parent, "base").await;
    host.delete_disk(parent).await;
    host.collect_garbage().await;
}
