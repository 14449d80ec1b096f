//! Heartbeats, which renew the lease and truncate the log.

use tokio::sync::watch;
use tokio::time::Instant;
use wakedisk_format::{LogDescriptor, keys};
use wakedisk_store::Class;

use super::Log;
use super::descriptor::{DescriptorWrite, StoredDescriptor};
use crate::Engine;

/// Truncated slots are collected for this many heartbeats, so that one request deletes many.
const HEARTBEATS_PER_DELETE: u32 = 4;

/// Returns when the log has been sealed.
pub(super) async fn run_heartbeats(engine: &Engine, log: &Log, stored: StoredDescriptor) {
    let (floor_sender, floor_receiver) = watch::channel(stored.descriptor.floors.clone());
    tokio::select! {
        biased;
        () = send_heartbeats(engine, log, stored, floor_sender) => {}
        () = delete_truncated_slots(engine, log, floor_receiver) => {}
    }
}

async fn send_heartbeats(engine: &Engine, log: &Log, mut stored: StoredDescriptor, floors: watch::Sender<Vec<u64>>) {
    let (context, interval) = (&engine.context, engine.context.config.heartbeat_interval);
    let mut delay = interval / 2;
    loop {
        tokio::time::sleep(delay).await;
        let descriptor = LogDescriptor {
            floors: log.queue.lock().raise_floors(),
            awake_disk_count: engine.get_open_disks().len() as u64,
            is_draining: engine.is_draining(),
            ..stored.descriptor.clone()
        };
        log.has_work.notify_one();
        let (started_at, first_sent_at) = (Instant::now(), context.environment.get_boot_time());
        match context.swap_descriptor(Class::Heartbeat, &stored, descriptor).await {
            Ok(DescriptorWrite::Written(written)) => stored = written,
            Ok(DescriptorWrite::Conflict(_)) => return,
            Err(error) => return tracing::error!(%error, "heartbeat failed"),
        }
        log.record_heartbeat(first_sent_at, &context.config);
        floors.send_replace(stored.descriptor.floors.clone());
        // Even on a slow store there is a gap in which another host can swap the descriptor.
        delay = interval.saturating_sub(started_at.elapsed()).max(interval / 2);
    }
}

/// Deletes the slots below the floors that an `Active` descriptor has published.
async fn delete_truncated_slots(engine: &Engine, log: &Log, published_floors: watch::Receiver<Vec<u64>>) {
    let context = &engine.context;
    let mut deleted_floors = published_floors.borrow().clone();
    loop {
        tokio::time::sleep(context.config.heartbeat_interval * HEARTBEATS_PER_DELETE).await;
        let floors = published_floors.borrow().clone();
        let slot_keys: Vec<String> = (0..floors.len())
            .flat_map(|lane| {
                (deleted_floors[lane]..floors[lane]).map(move |slot| keys::format_slot_key(log.id, lane, slot))
            })
            .collect();
        context.store.delete(Class::Gc.into(), &slot_keys).await;
        deleted_floors = floors;
    }
}
