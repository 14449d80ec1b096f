//! Passes over all heads, until the bucket is finalized. Hosts of release 0.4.0 enqueue nothing, and expect every host to
//! take its share of the disks.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use wakedisk_format::{DiskName, GcEntry, LogId, LogState};
use wakedisk_store::Class;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::jobs::acquire_permits;
use super::requested_pass::{hash_disk_name, stream_heads};
use super::{CONCURRENT_DISK_COUNT, Collector, GcContext, Scope, compute_hash};
use crate::bucket::{ListedHead, MAX_ENTRIES_PER_BATCH, StoredDescriptor};
use crate::error::EngineError;
use crate::pacing::gc_rate::GcPriority;

/// The host whose `log_id` has the highest score collects the disk `name`.
fn compute_rendezvous_score(name: &DiskName, log_id: LogId) -> u64 {
    xxh3_64_with_seed(&u128::from(log_id).to_le_bytes(), hash_disk_name(name))
}

/// Examines the disks that are assigned to this host, by rendezvous hashing, and skips those that have not changed.
pub(super) async fn run_compatible_passes(collector: Arc<Collector>) {
    let (collector, backlog) = (&collector, Arc::new(Semaphore::new(2 * MAX_ENTRIES_PER_BATCH)));
    loop {
        tokio::time::sleep(collector.environment.add_jitter(collector.config.gc.pass_interval * 4 / 3)).await;
        if collector.is_queue_complete() {
            return collector.state.examined_versions.lock().clear();
        }
        let own_log_id = collector.logs.wait_for_active().await.id;
        let log_ids = list_other_collectors(collector, own_log_id).await;
        let select_head = |ListedHead { key, etag, is_final_tombstone, .. }| {
            let own_score = compute_rendezvous_score(&key.name, own_log_id);
            let is_own = log_ids.iter().all(|log_id| compute_rendezvous_score(&key.name, *log_id) <= own_score);
            let entry = GcEntry::from_key(&key);
            let is_examined =
                || collector.state.examined_versions.lock().get(&compute_hash((&entry.key, &etag))).is_some();
            std::future::ready((is_own && !is_final_tombstone && !is_examined()).then_some(entry))
        };
        let mut batches = stream_heads(collector).filter_map(select_head).ready_chunks(MAX_ENTRIES_PER_BATCH).boxed();
        while let Some(entries) = batches.next().await {
            let mut permit = acquire_permits(&backlog, entries.len()).await;
            collector.start_job(entries, Vec::new(), Scope::Scan, move |_| drop(permit.split(permit.num_permits())));
        }
        GcContext::new(collector, GcPriority::Sleeping).sweep_export_pins(|_| true).await;
    }
}

/// Returns the other logs to which disks are assigned. One that cannot be recovered gets none, although it stays listed.
async fn list_other_collectors(collector: &Collector, own_log_id: LogId) -> Vec<LogId> {
    let select_log = |log_id: LogId| async move {
        collector.state.limiter.take_tokens(GcPriority::Sleeping, 1).await;
        let is_collecting = match collector.descriptors.read_descriptor(Class::Gc, log_id).await {
            Ok(StoredDescriptor { descriptor, .. }) => {
                descriptor.state == LogState::Active
                    && !descriptor.is_gc_disabled
                    && !collector.gate.is_excluded(descriptor.features)
            }
            // A host of a later release has written it.
            Err(error) => matches!(error, EngineError::UnsupportedFormat(_)),
        };
        Vec::from_iter(is_collecting.then_some(log_id))
    };
    let mut log_ids = collector.descriptors.list_logs(Class::Gc).await;
    log_ids.retain(|log_id| *log_id != own_log_id);
    stream::iter(log_ids).map(select_log).buffered(CONCURRENT_DISK_COUNT).concat().await
}

impl Collector {
    /// Returns whether every host enqueues the work that it leaves.
    pub(super) fn is_queue_complete(&self) -> bool {
        self.gate.has_format_5()
    }

    /// Lets the passes skip a version of a head that has no work, or whose work is in the queue.
    pub(super) fn record_examined_version(&self, hash: u64) {
        if !self.is_queue_complete() {
            self.state.examined_versions.lock().insert(hash, ());
        }
    }
}

/// The expected values come from the reference implementation of XXH3.
#[test]
fn assigns_disks_by_hashes_that_are_stable_between_builds() {
    let name: DiskName = "agent-1".parse().unwrap();
    assert_eq!(hash_disk_name(&name), 0xa4fa_c5cd_b831_c7ae);
    assert_eq!(compute_rendezvous_score(&name, 7.into()), 0x4c8b_0adf_2c36_8d7d);
}
