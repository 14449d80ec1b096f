//! The slow scan that finds the work of lost entries, and late uploads.
//!
//! All hosts share its position. Each takes the next keys by a swap of that object, so the audit needs no assignment of
//! disks to hosts, and continues after any restart.

use std::sync::Arc;

use tokio::sync::mpsc;
use wakedisk_format::{DiskState, Head};
use wakedisk_store::SaturatingDuration;

use super::{Collector, GcContext, Scope};
use crate::error::Result;
use crate::protocol;

/// A host sends about this many operations for the audit in each pass interval, so the cost of its share is fixed.
const OPERATIONS_PER_PASS: f64 = 60.0;

/// Rule `AuditWithoutEntry`.
pub(super) async fn run_audit(collector: Arc<Collector>) {
    let config = &collector.config.gc;
    loop {
        let entries = collector.queue.take_audit_entries(config.audit_interval).await;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        collector.start_job(entries, Vec::new(), Scope::Scan, move |operation_count| _ = sender.send(operation_count));
        let pass_count = receiver.recv().await.unwrap_or_default() as f64 / OPERATIONS_PER_PASS;
        let pause =
            config.pass_interval.saturating_mul_f64(pass_count).min(config.audit_interval).max(config.pass_interval);
        tokio::time::sleep(collector.environment.add_jitter(pause.saturating_mul(4) / 3)).await;
    }
}

impl GcContext<'_> {
    /// Returns whether the audit leaves the packs of the released `head` unread. Its usage pages are in them, so with cold
    /// packs it reads those only if the pins or a listing show that there is work.
    pub(super) async fn is_left_cold(self, head: &Head) -> Result<bool> {
        let is_audit = self.scope == Scope::Scan && self.collector.index.is_complete();
        if !is_audit || !self.collector.config.gc.are_packs_cold || !head.is_pin_needed() {
            return Ok(false);
        }
        let next_expiry = protocol::head::find_next_expiry(head).filter(|_| head.state == DiskState::Live);
        self.update_follow_up(|follow_up| follow_up.next_expiry = next_expiry);
        if head.state != DiskState::Deleted && !self.find_released_snapshots(head).await?.is_empty() {
            return Ok(false);
        }
        Ok(self.list_packs(&[head.id].into()).await.keys().all(|pack| pack.position < head.watermark))
    }
}
