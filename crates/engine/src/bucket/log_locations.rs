//! The log servers and log stores that hosts have been configured with, which otherwise only their descriptors name.

use futures::future::join_all;
use wakedisk_format::{LogLocations, decode_object, encode_object};
use wakedisk_store::Class;
use xxhash_rust::xxh3::xxh3_128;

use super::DescriptorStore;
use crate::config::EngineConfig;

const KEY_PREFIX: &str = "cluster/log-locations/";

impl EngineConfig {
    pub(crate) fn get_log_locations(&self) -> LogLocations {
        LogLocations {
            bucket_id: self.bucket_id,
            log_servers: self.log_servers.clone(),
            log_stores: self.log_stores.clone(),
        }
    }
}

impl DescriptorStore {
    /// Hosts with the same `locations` share one object, which is never deleted.
    pub async fn write_log_locations(&self, locations: &LogLocations) {
        let key = format!("{KEY_PREFIX}{:032x}", xxh3_128(&encode_object(KEY_PREFIX, locations)));
        self.store.put_immutable(Class::Control.into(), &key, encode_object(&key, locations)).await;
    }

    /// Skips an object that cannot be decoded.
    pub async fn read_log_locations(&self) -> Vec<LogLocations> {
        let objects = self.store.list_all(Class::Control.into(), KEY_PREFIX, None).await;
        let read_object =
            async |key: &str| decode_object(key, &self.store.get(Class::Control.into(), key, None).await?.bytes).ok();
        join_all(objects.iter().map(|object| read_object(&object.key))).await.into_iter().flatten().collect()
    }
}
