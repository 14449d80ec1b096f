//! Reads and swaps log descriptors.

use wakedisk_format::{LogDescriptor, LogId, decode_object, encode_object, keys};
use wakedisk_store::{Class, ETag, Object, WriteOutcome};

use crate::context::Context;
use crate::error::{EngineError, Result};

/// One version of a descriptor.
#[derive(Debug, Clone)]
pub(crate) struct StoredDescriptor {
    pub log_id: LogId,
    pub descriptor: LogDescriptor,
    pub etag: ETag,
}

pub(crate) enum DescriptorWrite {
    Written(StoredDescriptor),
    /// The current version. The attempted one may have been written before it.
    Conflict(StoredDescriptor),
}

impl StoredDescriptor {
    fn decode(log_id: LogId, object: Object) -> Result<Self> {
        let key = keys::format_descriptor_key(log_id);
        let descriptor =
            decode_object(&key, &object.bytes).map_err(|error| EngineError::from_damaged_object(&key, error))?;
        Ok(Self { log_id, descriptor, etag: object.etag })
    }
}

impl Context {
    pub async fn read_descriptor(&self, class: Class, log_id: LogId) -> Result<StoredDescriptor> {
        let key = keys::format_descriptor_key(log_id);
        let object = self.store.get(class.into(), &key, None).await;
        StoredDescriptor::decode(log_id, object.ok_or_else(|| EngineError::from_missing_object(&key))?)
    }

    /// Creates a descriptor under a new random id, and lists it among the hosts.
    pub async fn create_descriptor(&self, descriptor: LogDescriptor) -> StoredDescriptor {
        loop {
            let log_id = self.environment.generate_id();
            let key = keys::format_descriptor_key(log_id);
            let body = vec![encode_object(&key, &descriptor)];
            if let WriteOutcome::Written(etag) = self.store.create(Class::Heartbeat.into(), &key, body).await {
                let marker_key = keys::format_log_marker_key(log_id);
                self.store.put_immutable(Class::Heartbeat.into(), &marker_key, encode_object(&marker_key, &())).await;
                return StoredDescriptor { log_id, descriptor, etag };
            }
        }
    }

    /// Replaces the version `current` by `descriptor`.
    pub async fn swap_descriptor(
        &self,
        current: &StoredDescriptor,
        mut descriptor: LogDescriptor,
    ) -> Result<DescriptorWrite> {
        descriptor.swap_count = current.descriptor.swap_count + 1;
        descriptor.nonce = self.environment.generate_random();
        let (log_id, key) = (current.log_id, keys::format_descriptor_key(current.log_id));
        match self.store.swap(Class::Heartbeat.into(), &key, &current.etag, encode_object(&key, &descriptor)).await {
            WriteOutcome::Written(etag) => Ok(DescriptorWrite::Written(StoredDescriptor { log_id, descriptor, etag })),
            WriteOutcome::Conflict(object) => Ok(DescriptorWrite::Conflict(StoredDescriptor::decode(log_id, object)?)),
            WriteOutcome::Missing => Err(EngineError::from_missing_object(&key)),
        }
    }

    /// Lists the logs that have not been recovered and cleaned up, in order of id.
    pub async fn list_logs(&self, class: Class) -> Vec<LogId> {
        let markers = self.store.list_all(class.into(), keys::LOG_MARKERS_PREFIX, None).await;
        markers.iter().filter_map(|marker| keys::parse_log_marker_key(&marker.key)).collect()
    }
}
