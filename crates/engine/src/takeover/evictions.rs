//! The attachments that this host's forced wakes wait to end, so that one seal of a log evicts them all, and the
//! holder's wait for such wakes.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::sleep;
use wakedisk_format::{AttachmentId, DiskName, Head, LogId};

use super::Recoverer;
use super::machine::CLAIM_INTERVAL_COUNT;
use crate::bucket::StoredDescriptor;

/// Bounds the size of a descriptor.
const MAX_EVICTION_COUNT: usize = 1024;

/// With the name of each one's host, which outlasts its logs.
#[derive(Default)]
pub(crate) struct PendingEvictions(Mutex<BTreeMap<AttachmentId, String>>);

/// Withdraws the eviction when dropped.
pub(crate) struct EvictionGuard<'a> {
    evictions: &'a PendingEvictions,
    attachment_id: AttachmentId,
}

impl PendingEvictions {
    /// Returns `None` if `head` has no holder. An attachment has at most one guard at a time.
    pub fn register_eviction(&self, head: &Head) -> Option<EvictionGuard<'_>> {
        self.0.lock().insert(head.attachment_id, head.holder.as_ref()?.host_name.clone());
        Some(EvictionGuard { evictions: self, attachment_id: head.attachment_id })
    }

    /// Lists the attachments of `host_name` other than `excluded_id`.
    pub(super) fn list_others(&self, host_name: &str, excluded_id: AttachmentId) -> Vec<AttachmentId> {
        let evictions = self.0.lock();
        let others = evictions.iter().filter(|(id, name)| **id != excluded_id && *name == host_name);
        others.map(|(id, _)| *id).take(MAX_EVICTION_COUNT).collect()
    }
}

impl Drop for EvictionGuard<'_> {
    fn drop(&mut self) {
        self.evictions.0.lock().remove(&self.attachment_id);
    }
}

impl Recoverer {
    /// Waits while another host renews a claim of this host's sealed log `log_id` that lists the disk `name` as awaited. A
    /// re-attachment would only make its wake begin again. Returns whether it has waited.
    pub async fn wait_for_forced_wake(&self, log_id: LogId, name: &DiskName, attachment_id: AttachmentId) -> bool {
        let (interval, mut previous) = (self.config.heartbeat_interval, None::<StoredDescriptor>);
        let is_awaited = |StoredDescriptor { descriptor, .. }: &StoredDescriptor| {
            // The holder releases an evicted attachment, which is faster than the takeover.
            !descriptor.is_evicted(attachment_id)
                && descriptor.claim.iter().any(|claim| claim.awaited_disks.contains(name))
        };
        while let Some(current) = self.descriptors.read_shared_descriptor(log_id).await.ok().filter(is_awaited) {
            previous.take_if(|previous| previous.etag != current.etag);
            let renewed_at = previous.get_or_insert(current).observed_at;
            if self.environment.get_boot_time() >= renewed_at + interval * CLAIM_INTERVAL_COUNT {
                break;
            }
            sleep(interval / 2).await;
        }
        previous.is_some()
    }
}
