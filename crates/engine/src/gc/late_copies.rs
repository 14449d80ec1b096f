//! Enqueues what a copy of a hedged PUT may have created again after its deletion.

use std::sync::Arc;

use wakedisk_format::GcEntry;
use wakedisk_format::keys::{self, IndexKind};

use super::Collector;

fn build_entry(collector: &Collector, object_key: &str) -> Option<GcEntry> {
    if let Some(pin) = keys::parse_pin_key(object_key) {
        return Some(GcEntry { pin: Some(pin), ..GcEntry::default() });
    }
    let disk_key = match keys::parse_pack_key(object_key) {
        Some(pack) => collector.heads.find_swapped_key(pack.disk_id),
        None => IndexKind::Live.parse_entry_key(object_key),
    };
    disk_key.as_ref().map(GcEntry::from_key)
}

pub(super) async fn run_late_copies(collector: Arc<Collector>) {
    let config = &collector.config.gc;
    loop {
        // By then, the swap that follows a pack has shown the key of its disk. The audit finds any other pack.
        let object_keys = collector.store.take_late_copies().await;
        tokio::time::sleep(config.awake_interval).await;
        for entry in object_keys.iter().filter_map(|object_key| build_entry(&collector, object_key)) {
            collector.queue.defer_entry(entry, config.pass_interval);
        }
    }
}
