//! Direct access to the objects of a test's bucket.

use wakedisk_format::{Head, keys};
use wakedisk_test_support::MemoryStore;

use crate::fixture::Cluster;

/// Returns the head of the first incarnation of `name`.
pub fn read_head(cluster: &Cluster, name: &str) -> Head {
    let key = format!("heads/{name}/00000000");
    Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap()
}

pub fn format_packs_prefix(cluster: &Cluster, name: &str) -> String {
    keys::format_packs_prefix(read_head(cluster, name).id)
}

pub fn flip_stored_bit(store: &MemoryStore, key: &str, byte_index: usize) {
    let mut bytes = store.get_object(key).unwrap().to_vec();
    bytes[byte_index] ^= 1;
    store.set_object(key, Some(bytes.into()));
}
