//! Enqueues what a late PUT may have created again after its deletion. No answer depends on such an object, so this only
//! frees its space before the audit does.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_format::{GcEntry, keys};

use super::Collector;
use crate::bucket::parse_gc_entry;

/// S3 refuses a request whose signature is 15 minutes old.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(20 * 60);

fn build_entry(collector: &Collector, object_key: &str) -> Option<GcEntry> {
    match keys::parse_pack_key(object_key) {
        Some(pack) => collector.heads.find_swapped_key(pack.disk_id).as_ref().map(GcEntry::from_key),
        None => parse_gc_entry(object_key),
    }
}

pub(super) async fn run_late_puts(collector: Arc<Collector>) {
    let config = &collector.config.gc;
    loop {
        // By then, the swap that follows a pack has shown the key of its disk. The audit finds any other pack.
        let object_keys = collector.store.take_late_puts().await;
        tokio::time::sleep(config.awake_interval).await;
        for entry in object_keys.iter().filter_map(|object_key| build_entry(&collector, object_key)) {
            collector.queue.defer_entry(entry.clone(), config.pass_interval);
            collector.queue.defer_entry(entry, config.pass_interval.saturating_add(MAX_REQUEST_AGE));
        }
    }
}
