//! Heartbeats, which renew the lease and truncate the log.

use std::time::Duration;

use tokio::time::Instant;
use wakedisk_format::LogDescriptor;
use wakedisk_store::Class;

use super::{Log, LogWriter};
use crate::bucket::{DescriptorWrite, StoredDescriptor};
use crate::protocol;

const BUDGET_WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// Returns when the log has been sealed.
pub(super) async fn run_heartbeats(writer: &LogWriter, log: &Log, stored: StoredDescriptor) {
    tokio::select! {
        biased;
        () = super::checkpoint_tables::publish_tables(writer, log) => {}
        () = send_heartbeats(writer, log, stored) => {}
    }
}

async fn send_heartbeats(writer: &LogWriter, log: &Log, mut stored: StoredDescriptor) {
    let interval = writer.config.heartbeat_interval;
    let (mut delay, mut next_warning_at) = (interval / 2, Instant::now());
    loop {
        _ = tokio::time::timeout(delay, log.needs_heartbeat.notified()).await;
        let descriptor = prepare_descriptor(writer, log, &stored.descriptor);
        log.dispatch_records();
        let (started_at, first_sent_at) = (Instant::now(), writer.environment.get_boot_time());
        if log.has_hidden_takeover().await {
            return;
        }
        let result = tokio::select! {
            biased;
            result = writer.descriptors.swap_descriptor(Class::Heartbeat, &stored, descriptor) => result,
            never = log.substitute_late_heartbeat() => never,
        };
        match result {
            Ok(DescriptorWrite::Written(written)) => stored = written,
            Ok(DescriptorWrite::Conflict(_)) => return,
            Err(error) => return tracing::error!(%error, "heartbeat failed"),
        }
        log.record_heartbeat(first_sent_at);
        publish_lanes(log, &stored.descriptor);
        if log.main.controller.lock().is_budget_exceeded() && started_at >= next_warning_at {
            next_warning_at = started_at + BUDGET_WARNING_INTERVAL;
            tracing::warn!(
                put_budget = writer.config.put_budget,
                "checkpoints alone exceed --put-budget; a larger --log-size-target and --memory-limit make them rarer"
            );
        }
        // Even on a slow store there is a gap in which another host can swap the descriptor.
        delay = interval.saturating_sub(started_at.elapsed()).max(interval / 2);
    }
}

/// Returns the next version of `current`. No batch is planned meanwhile, so none goes to a group that it drops.
fn prepare_descriptor(writer: &LogWriter, log: &Log, current: &LogDescriptor) -> LogDescriptor {
    let status = writer.get_host_status();
    let mut queue = log.queue.lock();
    let oldest_needed = queue.release_checkpointed();
    let descriptor = protocol::descriptor::renew_lease(current, status);
    let descriptor = protocol::descriptor::publish_mode(descriptor, log.choose_heartbeat_mode());
    let descriptor = log
        .iter_destinations()
        .fold(descriptor, |descriptor, destination| destination.prepare_heartbeat(descriptor, oldest_needed));
    let descriptor = protocol::descriptor::publish_checkpoint_table(descriptor, *log.tables.written.lock());
    // These are read after the floors and the table, so they have every swap on which those rely.
    protocol::descriptor::publish_head_generations(descriptor, log.holders.lock().get_generations())
}

/// Rule `UseOnlyPublishedGroups`, for the main bucket's lanes too. Truncation learns of a lane before it gets a slot.
fn publish_lanes(log: &Log, descriptor: &LogDescriptor) {
    let previous = log.published.send_replace(descriptor.clone());
    let (previous_count, lane_count) = (previous.floors.len(), descriptor.floors.len());
    if lane_count > previous_count {
        tracing::warn!(
            previous_count,
            lane_count,
            "adding lanes, because the store leaves the commits of some unanswered"
        );
    }
    if descriptor.is_degraded && !previous.is_degraded {
        tracing::warn!("the log is degraded, because the store leaves some commits or heartbeats unanswered");
    }
    log.iter_destinations().for_each(|destination| destination.record_heartbeat(log, &previous, descriptor));
    log.dispatch_records();
}
