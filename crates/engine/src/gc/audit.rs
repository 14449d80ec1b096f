//! The slow scan that finds the work of lost entries, and late uploads.
//!
//! All hosts share its position. Each takes the next keys by a swap of that object, so the audit needs no assignment of
//! disks to hosts, and continues after any restart.

use std::sync::Arc;

use tokio::sync::oneshot;
use wakedisk_store::SaturatingDuration;

use super::{Collector, Scope};

/// A host sends about this many operations for the audit in each pass interval, so the cost of its share is fixed.
const OPERATIONS_PER_PASS: f64 = 60.0;

/// Rule `AuditWithoutEntry`.
pub(super) async fn run_audit(collector: Arc<Collector>) {
    let config = &collector.config.gc;
    loop {
        let entries = collector.queue.take_audit_entries(config.audit_interval).await;
        let (sender, receiver) = oneshot::channel();
        collector.start_job(entries, Vec::new(), Scope::Scan, |operation_count| _ = sender.send(operation_count));
        let pass_count = receiver.await.unwrap_or_default() as f64 / OPERATIONS_PER_PASS;
        let pause =
            config.pass_interval.saturating_mul_f64(pass_count).min(config.audit_interval).max(config.pass_interval);
        tokio::time::sleep(collector.environment.add_jitter(pause.saturating_mul(4) / 3)).await;
    }
}
