//! Heartbeats, which renew the lease and truncate the log.

use tokio::sync::watch;
use tokio::time::Instant;
use wakedisk_store::Class;

use super::{Log, LogWriter};
use crate::bucket::{DescriptorWrite, StoredDescriptor};
use crate::protocol;

/// Returns when the log has been sealed.
pub(super) async fn run_heartbeats(writer: &LogWriter, log: &Log, stored: StoredDescriptor) {
    let (floor_sender, floor_receiver) = watch::channel(stored.descriptor.floors.clone());
    tokio::select! {
        biased;
        () = send_heartbeats(writer, log, stored, floor_sender) => {}
        () = renew_commit_lease(log) => {}
        () = writer.cleaner.delete_truncated_slots( log.id, floor_receiver) => {}
    }
}

/// Keeps the commit lease from running out while empty flushes use it, so that only the first after a pause waits.
async fn renew_commit_lease(log: &Log) {
    loop {
        log.needs_lease_renewal.notified().await;
        if log.get_remaining_lease() < log.config.commit_lease_duration / 2 {
            log.commit_barrier().await;
        }
    }
}

async fn send_heartbeats(writer: &LogWriter, log: &Log, mut stored: StoredDescriptor, floors: watch::Sender<Vec<u64>>) {
    let interval = writer.config.heartbeat_interval;
    let mut delay = interval / 2;
    loop {
        _ = tokio::time::timeout(delay, log.zonal.needs_heartbeat.notified()).await;
        let raised_floors = log.queue.lock().raise_floors();
        let descriptor = protocol::descriptor::renew_lease(&stored.descriptor, raised_floors, writer.get_host_status());
        let oldest_needed = log.queue.lock().get_oldest_needed();
        let lane_groups = log.zonal.state.lock().prepare_heartbeat(oldest_needed);
        let descriptor = protocol::descriptor::publish_lane_groups(descriptor, lane_groups);
        log.has_work.notify_one();
        let (started_at, first_sent_at) = (Instant::now(), writer.environment.get_boot_time());
        match writer.descriptors.swap_descriptor(Class::Heartbeat, &stored, descriptor).await {
            Ok(DescriptorWrite::Written(written)) => stored = written,
            Ok(DescriptorWrite::Conflict(_)) => return,
            Err(error) => return tracing::error!(%error, "heartbeat failed"),
        }
        log.record_heartbeat(first_sent_at, &writer.config);
        floors.send_replace(stored.descriptor.floors.clone());
        log.zonal.record_heartbeat(&stored.descriptor.lane_groups);
        // Even on a slow store there is a gap in which another host can swap the descriptor.
        delay = interval.saturating_sub(started_at.elapsed()).max(interval / 2);
    }
}
