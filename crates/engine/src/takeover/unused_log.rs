//! Ends the takeover of a lost log that holds no disk, through which a request could abandon it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{DiskEpoch, DiskKey, DiskState, LogDescriptor, LogId, LogState};
use wakedisk_store::Class;

use super::progress::Takeover;
use super::seal::HEADER_READS_PER_LANE;
use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::{SlotId, SlotStore};
use crate::error::{EngineError, Result};

/// After a check that failed, since each can read every commit header and every head.
const RETRY_DELAY: Duration = Duration::from_secs(600);

/// The disks that have records or an interim checkpoint in a log.
type LoggedEpochs = BTreeMap<DiskEpoch, DiskKey>;

/// What a watcher knows of one log.
#[derive(Default)]
pub(super) struct UnusedLogCheck {
    last_takeover: Mutex<Option<Arc<Takeover>>>,
    /// The disks that the log may hold, as of the last search. While it holds one, no further search reads every head. The
    /// running check has the lock.
    candidate_disks: Arc<tokio::sync::Mutex<Vec<DiskKey>>>,
}

impl UnusedLogCheck {
    /// If the takeover before `takeover` has failed as damaged, abandons the log in the background unless it may hold a disk.
    pub fn record_takeover(&self, recoverer: &Arc<Recoverer>, takeover: Arc<Takeover>) {
        let Some(previous) = self.last_takeover.lock().replace(takeover) else { return };
        let Some(Err(EngineError::Damaged(_))) = previous.result.get() else { return };
        let Ok(mut candidate_disks) = self.candidate_disks.clone().try_lock_owned() else { return };
        let (task_recoverer, log_id) = (recoverer.clone(), previous.log_id);
        recoverer.supervisor.spawn_task("unused log check", async move {
            if let Err(error) = task_recoverer.abandon_unused_log(log_id, &mut candidate_disks).await {
                tracing::warn!(log = %log_id, %error, "keeping the damaged log, which a disk may need");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        });
    }
}

impl Recoverer {
    /// These reads only decide whether to abandon the log. [`Goal::Abandon`] reads the heads again after the seals and the
    /// lease, when every disk with a flush in the log names it, and keeps the log for each one that it finds.
    async fn abandon_unused_log(self: &Arc<Self>, log_id: LogId, candidate_disks: &mut Vec<DiskKey>) -> Result<()> {
        if self.has_held_disk(log_id, candidate_disks).await {
            return Ok(());
        }
        let descriptor = self.descriptors.read_descriptor(Class::Gc, log_id).await?.descriptor;
        if descriptor.state != LogState::Sealing {
            return Ok(());
        }
        // Rule `ReadHeadsOfLoggedDisks`: a listing does not show that a head is missing or outdated.
        let logged_epochs = self.list_logged_epochs(log_id, &descriptor).await?;
        *candidate_disks = logged_epochs.values().cloned().collect();
        if self.has_held_disk(log_id, candidate_disks).await {
            return Ok(());
        }
        for (DiskEpoch { disk_id, epoch }, key) in logged_epochs {
            let head = self.heads.read_existing_head(Class::Gc.into(), &key).await?.head;
            if head.id == disk_id
                && head.state != DiskState::Deleted
                && head.state != DiskState::Moved
                && head.epoch < epoch
            {
                return Err(EngineError::from_outdated_head(&key.name, log_id));
            }
        }
        *candidate_disks = self.find_held_disks(log_id).await?;
        if candidate_disks.is_empty() {
            tracing::warn!(log = %log_id, "abandoning the damaged log, which holds no disk");
            self.start_takeover(TakeoverRequest::new(log_id, Goal::Abandon)).wait_for_result().await?;
        }
        Ok(())
    }

    /// Rule `AbandonOnlyWithCompleteCopy`. Fails unless the main bucket is complete, and one member of each lane group.
    async fn list_logged_epochs(&self, log_id: LogId, descriptor: &LogDescriptor) -> Result<LoggedEpochs> {
        let entries = self.slots.read_table(Class::Gc, log_id, descriptor).await?.entries.into_iter();
        let mut epochs =
            entries.map(|entry| (DiskEpoch { disk_id: entry.disk_id, epoch: entry.epoch }, entry.disk_key)).collect();
        read_lanes(&self.slots, log_id, descriptor.iter_main_lanes().collect(), &mut epochs).await?;
        for group in descriptor.list_lane_groups() {
            let mut has_complete_copy = false;
            for store_index in group.iter_members() {
                let log_store = self.log_stores.connect(&descriptor.log_stores[store_index])?;
                let lanes = group.iter_lanes().map(|lane| (lane.number, lane.slots)).collect();
                let is_complete = read_lanes(&log_store.slots, log_id, lanes, &mut epochs).await.is_ok();
                let is_member = log_store.read_marker(Class::Gc, log_id, group.number).await.is_ok();
                has_complete_copy |= is_complete && is_member && group.is_mirrored;
            }
            if !has_complete_copy {
                let message = format!("no log store has every commit of lane group {} of log {log_id}", group.number);
                return Err(EngineError::Damaged(message));
            }
        }
        Ok(epochs)
    }
}

/// Adds the disks of each readable commit to `epochs`, and fails if a commit is lost. `lanes` has the number of each, and
/// the slots from its floor on that are known to have got commits.
async fn read_lanes(
    slots: &SlotStore,
    log_id: LogId,
    lanes: Vec<(usize, Range<u64>)>,
    epochs: &mut LoggedEpochs,
) -> Result<()> {
    let mut result = Ok(());
    for (lane, known_slots) in lanes {
        let listed = slots.list_lane_for_seal(Class::Gc, log_id, lane, known_slots.start).await;
        let end = listed.last().map_or(known_slots.end, |(slot, _)| known_slots.end.max(slot + 1));
        let read_slot = |slot| async move {
            let id = SlotId { lane, slot };
            (id, slots.index_slot(Class::Gc, log_id, id).await)
        };
        let mut reads = stream::iter(known_slots.start..end).map(read_slot).buffer_unordered(HEADER_READS_PER_LANE);
        while let Some((id, commit)) = reads.next().await {
            match commit {
                Ok(Some(commit)) => epochs.extend(commit.copies.into_iter().map(|copy| {
                    (DiskEpoch { disk_id: copy.entry.id.disk_id, epoch: copy.entry.id.epoch }, copy.entry.disk_key)
                })),
                Ok(None) if id.slot >= known_slots.end => {}
                Ok(None) => result = Err(EngineError::from_missing_object(&id.format_key(log_id))),
                Err(error) => result = Err(error),
            }
        }
    }
    result
}
