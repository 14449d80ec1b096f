//! Until the bucket has format 6, a host deletes nothing before an [`IdScan`] that no restore of the bucket has followed.
//!
//! All hosts are stopped for a restore. So a host relies on its own scan, or on a running host that has done either.

use std::time::Duration;

use wakedisk_format::{DiskKey, Head, IdScanKey, LogId, LogState, Marker, encode_object};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST};

use super::{Collector, GcContext};
use crate::bucket::IdScan;
use crate::error::{EngineError, Result};

/// A host counts as stopped after this many heartbeat intervals without a heartbeat. That only costs another scan.
const SILENT_INTERVAL_COUNT: usize = 3;
const MIN_REPORTED_SCAN_DURATION: Duration = Duration::from_secs(300);

impl Collector {
    fn get_id_scan(&self) -> IdScan<'_> {
        IdScan { heads: &self.heads, index: &self.index }
    }

    /// Returns true once the descriptor of `log_id` has had a heartbeat after this call.
    async fn is_host_running(&self, log_id: LogId) -> bool {
        let mut first_count = None;
        for _ in 0..=SILENT_INTERVAL_COUNT {
            match self.descriptors.read_descriptor(Class::Gc, log_id).await.map(|stored| stored.descriptor) {
                Ok(descriptor) if descriptor.state == LogState::Active => {
                    if *first_count.get_or_insert(descriptor.swap_count) < descriptor.swap_count {
                        return true;
                    }
                }
                _ => break,
            }
            tokio::time::sleep(self.config.heartbeat_interval).await;
        }
        false
    }

    /// Returns the first scan in the listing whose host is running, and deletes the markers before it.
    async fn find_running_scan(&self, own_log_id: LogId) -> Option<IdScanKey> {
        let page = self.store.list_page(Class::Gc.into(), IdScanKey::PREFIX, None, MAX_KEYS_PER_REQUEST).await;
        for key in Vec::from_iter(page.objects.iter().filter_map(|object| IdScanKey::parse_key(&object.key))) {
            if key.log_id == own_log_id || self.is_host_running(key.log_id).await {
                return Some(key);
            }
            _ = self.store.try_delete(Class::Gc.into(), &[key.format_key()]).await;
        }
        None
    }

    /// Of the hosts that start together, the one with the lowest log id scans. Other hosts wait for the marker of a started
    /// scan, so this ends only with that of a complete one.
    async fn complete_id_scan(&self) {
        let log_id = self.logs.wait_for_active().await.id;
        let write_marker = async |is_complete| {
            let key = IdScanKey { is_complete, log_id }.format_key();
            self.store.put_immutable(Class::Gc.into(), &key, encode_object(&key, &Marker)).await;
        };
        while !self.gate.has_format_6() {
            match self.find_running_scan(log_id).await {
                Some(key) if key.is_complete => return write_marker(true).await,
                Some(key) if key.log_id != log_id => tokio::time::sleep(self.config.gc.awake_interval).await,
                Some(_) => {
                    tracing::info!("GC compares the ids of all disks before it deletes anything");
                    let Err(error) = self.get_id_scan().mark_duplicates(false).await else {
                        return write_marker(true).await;
                    };
                    tracing::warn!(%error, "GC repeats the comparison of the ids of all disks");
                    tokio::time::sleep(self.queue.poll_interval).await;
                }
                None => write_marker(false).await,
            }
        }
    }

    /// Never returns. A head that the store keeps refusing holds the scan up, and it may be the one with a duplicate id.
    async fn report_slow_id_scan(&self) {
        loop {
            tokio::time::sleep(self.config.gc.pass_interval.max(MIN_REPORTED_SCAN_DURATION)).await;
            let message = "GC deletes nothing until a host has read the heads of all disks";
            tracing::error!("{message}");
            self.state.totals.lock().add_error(message.to_owned());
        }
    }
}

impl GcContext<'_> {
    /// Returns once the references show every unfinished head that shares its id with another.
    pub(super) async fn wait_for_id_scan(self) -> Result<()> {
        let collector = self.collector;
        if self.is_dry_run || collector.gate.has_format_6() || collector.state.id_scan.initialized() {
            return Ok(());
        }
        // The task outlives the collection of a disk that closes meanwhile.
        let owned_collector = collector.clone();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        collector.supervisor.spawn_task("GC id scan", async move {
            let complete_scan = || async {
                tokio::select! {
                    biased;
                    () = Box::pin(owned_collector.complete_id_scan()) => {}
                    () = owned_collector.report_slow_id_scan() => {}
                }
            };
            owned_collector.state.id_scan.get_or_init(complete_scan).await;
            _ = sender.send(());
        });
        receiver.await.map_err(|_| EngineError::Conflict("the host is shutting down".to_owned()))
    }

    /// Precedes the deletion of objects with the id of `head`. That scan omits final tombstones, which rarely have any.
    pub(super) async fn check_final_tombstone(self, key: &DiskKey, head: &Head) -> Result<()> {
        if self.is_dry_run || !head.is_final_tombstone() || self.collector.gate.has_format_6() {
            return Ok(());
        }
        Box::pin(self.collector.get_id_scan().mark_heads(&[head.id].into())).await?;
        self.require_ownership(key, head).await
    }
}
