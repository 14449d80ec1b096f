//! Publishes interim checkpoints: those that upload a disk's pack and leave its head alone, which halves their PUTs.
//!
//! One table holds them for all disks, and a heartbeat names it in the descriptor. See `journal/checkpoint-cost.md`.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use wakedisk_format::{CheckpointTable, DiskId, InterimCheckpoint, RecordId};

use super::{Log, LogWriter};

#[derive(Default)]
pub(super) struct CheckpointTables {
    /// By disk and epoch.
    entries: Mutex<BTreeMap<(DiskId, u64), InterimCheckpoint>>,
    has_changed: Notify,
    /// The table for the next heartbeat.
    pub written: Mutex<Option<u64>>,
}

impl CheckpointTables {
    /// Rule `KeepEntryUntilHeadSwap`: the caller's head has every checkpoint of `epoch`, or no longer names this log.
    pub fn remove_entry(&self, disk_id: DiskId, epoch: u64) {
        let mut entries = self.entries.lock();
        // A table with superseded entries is still correct, so only the last removal costs a request.
        if entries.remove(&(disk_id, epoch)).is_some() && entries.is_empty() {
            self.has_changed.notify_one();
        }
    }
}

impl Log {
    /// The log keeps the records that `checkpoint` covers until it has published it.
    pub fn add_interim_checkpoint(&self, checkpoint: InterimCheckpoint) {
        self.tables.entries.lock().insert((checkpoint.disk_id, checkpoint.epoch), checkpoint);
        self.tables.has_changed.notify_one();
    }
}

/// Writes at most one table for each heartbeat.
pub(super) async fn publish_tables(writer: &LogWriter, log: &Log) {
    let tables = &log.tables;
    for number in 0.. {
        tables.has_changed.notified().await;
        let entries = Vec::from_iter(tables.entries.lock().values().cloned());
        let get_id = |&InterimCheckpoint { disk_id, epoch, generation, .. }| RecordId { disk_id, epoch, generation };
        let covered_ids = Vec::from_iter(entries.iter().map(get_id));
        let written = (!entries.is_empty()).then_some(number);
        if written.is_some() {
            writer.slots.write_table(&*writer.environment, log.id, number, CheckpointTable { entries }).await;
        }
        let previous = std::mem::replace(&mut *tables.written.lock(), written);
        // Rules `TruncateOnlyPublishedTables` and `KeepPublishedTable`.
        drop(log.published.subscribe().wait_for(|descriptor| descriptor.checkpoint_table == written).await);
        for id in covered_ids {
            // The lock orders this before a later checkpoint of the head, which removes the entry first.
            let entries = tables.entries.lock();
            if entries.contains_key(&(id.disk_id, id.epoch)) {
                log.queue.lock().record_checkpoint(id);
            }
        }
        if let Some(previous) = previous {
            let (slots, log_id, precondition) = (writer.slots.clone(), log.id, log.create_precondition());
            writer
                .supervisor
                .spawn_task("table deletion", async move { slots.delete_table(log_id, previous, precondition).await });
        }
        // The next heartbeat then names a fresher table, so a takeover replays fewer records.
        sleep(log.config.heartbeat_interval / 2).await;
    }
}
