//! Deletes the slots of `Recovered` logs. Descriptors and seals stay for ever: without them a paused host could create a
//! slot and take that for success.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use wakedisk_format::{
    ARCHIVE_LANE, DiskKey, LANES_PER_RANGE, LogDescriptor, LogId, LogState, LogStoreAddress, RecoveryOutcome,
};
use wakedisk_store::Class;

use super::Recoverer;
use super::seal::{HEADER_READS_PER_LANE, MAX_SEAL_SIZE};
use crate::bucket::{Precondition, SlotId};
use crate::error::{EngineError, Result};
use crate::protocol::descriptor::is_replacement_descriptor;
use crate::protocol::head::is_held_by;

/// The delay between two checks of a log that is held for a key doubles within these limits.
const MIN_REPAIR_DELAY: Duration = Duration::from_secs(2);
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CleanUp {
    MainBucket,
    LogStores,
    KeyRepair,
}

pub(super) type CleanUpKey = (LogId, CleanUp);

/// What must be kept of a log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NeededParts {
    None,
    /// It holds only archived disks.
    MainBucket,
    All,
}

impl Recoverer {
    /// Cleans up `log_id` in the background, if it is `Recovered`.
    pub fn start_clean_up(self: &Arc<Self>, log_id: LogId) {
        let recoverer = self.clone();
        self.supervisor.spawn_task("log clean-up", async move {
            if let Err(error) = recoverer.clean_up_log(log_id).await {
                tracing::warn!(log = %log_id, %error, "cannot clean up the log");
            }
        });
    }

    /// Cleans up the log that this host has just retired, without pacing.
    pub async fn clean_up_own_log(&self, log_id: LogId, descriptor: &LogDescriptor) {
        let LogState::Recovered(outcome) = &descriptor.state else { return };
        if outcome.damaged_disks.is_empty() && !descriptor.is_abandoned {
            futures::join!(
                self.delete_listed_streams(log_id, descriptor),
                self.clean_up_main_bucket(Class::Control, log_id, outcome)
            );
            self.clean_up_log_stores(Class::Control, log_id, descriptor).await;
        }
    }

    async fn clean_up_log(self: &Arc<Self>, log_id: LogId) -> Result<()> {
        let descriptor = self.descriptors.read_descriptor(Class::Gc, log_id).await?.descriptor;
        let LogState::Recovered(outcome) = &descriptor.state else { return Ok(()) };
        let needed_parts = self.find_needed_parts(log_id, &descriptor).await;
        if needed_parts != NeededParts::All {
            self.release_groups(log_id, &descriptor).await;
        }
        if needed_parts == NeededParts::None {
            self.run_once((log_id, CleanUp::MainBucket), self.clean_up_main_bucket(Class::Gc, log_id, outcome)).await;
        } else {
            self.start_key_repair(log_id, &descriptor);
            self.slots.delete_log_marker(Class::Gc, log_id).await;
        }
        Ok(())
    }

    /// Deletes the log's records from its log servers and log stores, at once or after their retention.
    async fn release_groups(self: &Arc<Self>, log_id: LogId, descriptor: &LogDescriptor) {
        let has_retained_streams = !self.release_streams(log_id, descriptor).await;
        // A sweep finds the slots of lane groups that the log had dropped.
        if !descriptor.lane_groups.is_empty() || has_retained_streams || is_replacement_descriptor(descriptor) {
            self.begin_retention(log_id).await;
        }
    }

    /// Releases the disks of tenants that `descriptor` lists as damaged, in the background, once their keys are back.
    pub(super) fn start_key_repair(self: &Arc<Self>, log_id: LogId, descriptor: &LogDescriptor) {
        let LogState::Recovered(outcome) = &descriptor.state else { return };
        if descriptor.is_abandoned || outcome.damaged_disks.is_empty() || !self.packs.keys.has_key_store() {
            return;
        }
        let (recoverer, keys) = (self.clone(), outcome.damaged_disks.clone());
        self.supervisor.spawn_task("log clean-up", async move {
            recoverer.run_once((log_id, CleanUp::KeyRepair), recoverer.repair_with_keys(log_id, keys)).await;
        });
    }

    /// Returns once no disk of a tenant among `keys` waits for its key. A later sweep tries one with other damage again.
    async fn repair_with_keys(self: &Arc<Self>, log_id: LogId, mut keys: Vec<DiskKey>) {
        let mut delay = MIN_REPAIR_DELAY;
        while !keys.is_empty() {
            tokio::time::sleep(self.environment.add_jitter(delay)).await;
            delay = (delay * 2).min(MAX_REPAIR_DELAY);
            for key in std::mem::take(&mut keys) {
                let Ok(stored) = self.heads.read_existing_head(Class::Gc.into(), &key).await else { continue };
                let (head, provider) = (&stored.head, &self.packs.keys);
                if head.tenant.is_none() || !is_held_by(head, log_id) {
                    continue;
                }
                let is_waiting = match provider.load_record_keys(head.id, head.tenant.as_ref()).await {
                    Ok(_held_keys) => matches!(
                        self.repair_disk(log_id, &key).await,
                        Err(EngineError::KeyUnavailable(_) | EngineError::LogUnavailable(_))
                    ),
                    Err(_) => !provider.is_tenant_destroyed(head).await,
                };
                keys.extend(is_waiting.then_some(key));
            }
        }
    }

    /// `log_id` is `Recovered`, and holds only archived disks. A repetition has no effect.
    pub(super) async fn begin_retention(self: &Arc<Self>, log_id: LogId) {
        let retention = self.config.gc.log_retention;
        if retention.is_zero() {
            return self.start_zonal_clean_up(log_id);
        }
        self.slots.create_retention_marker(log_id, Duration::ZERO).await;
        tracing::info!(log = %log_id, ?retention, "retaining the log's records in its log stores or on its log servers");
    }

    /// Deletes the records of `log_id`, whose retention has passed, from the log stores in the background.
    pub(super) fn start_zonal_clean_up(self: &Arc<Self>, log_id: LogId) {
        let recoverer = self.clone();
        self.supervisor.spawn_task("log clean-up", async move {
            let clean_up = async {
                if let Err(error) = recoverer.end_retention(log_id).await {
                    tracing::warn!(log = %log_id, %error, "cannot clean up the log stores");
                }
            };
            recoverer.run_once((log_id, CleanUp::LogStores), clean_up).await;
        });
    }

    /// Precedes the fence of a log that may still have a writer. After the fence, a host that found the old markers would
    /// delete the log's records.
    pub(super) async fn restart_retention(&self, log_id: LogId) {
        tracing::warn!(log = %log_id, "the log may have a writer in another copy of the bucket, so its retention restarts");
        self.slots.delete_retention_markers(log_id).await;
        self.slots.create_retention_marker(log_id, Duration::ZERO).await;
    }

    async fn end_retention(&self, log_id: LogId) -> Result<()> {
        // A bucket that was restored key by key can have the markers of a log that it still needs.
        let descriptor = self.descriptors.read_descriptor(Class::Gc, log_id).await?.descriptor;
        let has_ended = self.find_needed_parts(log_id, &descriptor).await == NeededParts::All
            || self.delete_retained_streams(log_id, &descriptor).await
                && self.clean_up_log_stores(Class::Gc, log_id, &descriptor).await;
        if has_ended {
            self.slots.delete_retention_markers(log_id).await;
        }
        Ok(())
    }

    /// A part of a `Recovered` log is needed while a head that may have a record only in it names the log or is unreadable.
    /// No such head starts to name the log again, so one read of each decides this.
    pub(super) async fn find_needed_parts(&self, log_id: LogId, descriptor: &LogDescriptor) -> NeededParts {
        let LogState::Recovered(outcome) = &descriptor.state else { return NeededParts::All };
        let unarchived_disks = Vec::from_iter(outcome.iter_unarchived_disks().cloned());
        for (keys, parts) in [(&unarchived_disks, NeededParts::All), (&outcome.archive.disks, NeededParts::MainBucket)]
        {
            for key in keys {
                let stored = self.heads.read_existing_head(Class::Gc.into(), key).await;
                if stored.map_or(true, |stored| is_held_by(&stored.head, log_id)) {
                    return parts;
                }
            }
        }
        // The damaged disks of an abandoned log come from an index, in which absence justifies no deletion.
        let has_unlisted_disk = descriptor.is_abandoned
            && self.scan_held_disks(Class::Scan, log_id).await.map_or(true, |keys| !keys.is_empty());
        if has_unlisted_disk { NeededParts::All } else { NeededParts::None }
    }

    /// Skips `clean_up` if another with the same `key` is running.
    async fn run_once(&self, key: CleanUpKey, clean_up: impl Future<Output = ()>) {
        if self.recoveries.running_clean_ups.lock().insert(key) {
            clean_up.await;
            self.recoveries.running_clean_ups.lock().remove(&key);
        }
    }

    /// Deletes the log's marker last, so that its watchers repeat an interrupted clean-up.
    async fn clean_up_main_bucket(&self, class: Class, log_id: LogId, outcome: &RecoveryOutcome) {
        let released_heads = outcome.damaged_disks.iter().map(|key| Precondition::require_released_head(key, log_id));
        let preconditions = Vec::from_iter(released_heads.chain([Precondition::require_recovered_log(log_id)]));
        let delete_slots = async {
            // Rule `KeepTrailingSeals`. A commit after the first of them has replaced one that was lost.
            let select_garbage = async |(id, size): (SlotId, u64)| {
                let is_garbage = match outcome.seals.get(id.lane) {
                    Some(seal) if id.slot > *seal && size <= MAX_SEAL_SIZE => {
                        matches!(self.slots.index_slot(class, log_id, id).await, Ok(Some(_)))
                    }
                    Some(seal) => id.slot != *seal,
                    None => id.lane == ARCHIVE_LANE,
                };
                is_garbage.then_some(id)
            };
            let reads = Vec::from_iter(self.slots.list_slot_sizes(class, log_id).await.into_iter().map(select_garbage));
            let garbage: Vec<_> = stream::iter(reads).buffered(HEADER_READS_PER_LANE).filter_map(ready).collect().await;
            self.cleaner.delete_in_rounds(class, log_id, &garbage, &preconditions).await;
        };
        futures::join!(delete_slots, self.slots.delete_all_tables(class, log_id, &preconditions));
        self.slots.delete_log_marker(class, log_id).await;
    }

    /// Returns the log stores that may have slots of the log. Those of a lost descriptor can be any that this host knows.
    fn list_log_stores(&self, descriptor: &LogDescriptor) -> Vec<LogStoreAddress> {
        match is_replacement_descriptor(descriptor) {
            true => self.log_stores.connected.lock().keys().cloned().collect(),
            false => descriptor.log_stores.clone(),
        }
    }

    /// Waits for log stores that are down. Returns false if it has restarted the retention.
    async fn clean_up_log_stores(&self, class: Class, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        let addresses = self.list_log_stores(descriptor);
        let clean_up = async |index: usize| {
            self.clean_up_log_store(class, log_id, descriptor, &addresses[index]).await.unwrap_or_else(|error| {
                tracing::warn!(log = %log_id, %error, "leaving the log's records in a log store");
                true
            })
        };
        !join_all((0..addresses.len()).map(clean_up)).await.contains(&false)
    }

    /// Rule `KeepZonalSeals`. The recovery may have left this store out, so each lane is first made to end in a seal.
    /// Returns false, and deletes nothing, if the log's host may have written a lane until then: in the original of this
    /// bucket, it continues in lanes that this bucket's takeover has not sealed.
    async fn clean_up_log_store(
        &self,
        class: Class,
        log_id: LogId,
        descriptor: &LogDescriptor,
        address: &LogStoreAddress,
    ) -> Result<bool> {
        let slots = &self.log_stores.connect(address)?.slots;
        // Covers all stores, so that two addresses of one bucket do not delete each other's seals.
        let lanes = descriptor.lane_groups.iter().flat_map(|group| group.iter_lanes());
        let mut floors = BTreeMap::from_iter(lanes.map(|lane| (lane.number, lane.slots.start)));
        let listed = slots.list_slot_sizes(class, log_id).await;
        if is_replacement_descriptor(descriptor) {
            floors.extend(listed.iter().map(|(id, _)| (id.lane, 0)));
        }
        let find_tail = |(id, _): &(SlotId, u64)| Some((id.lane, id.slot.max(*floors.get(&id.lane)?)));
        let tails: BTreeMap<usize, u64> = listed.iter().filter_map(find_tail).collect();
        let seal_lane = |(lane, mut slot)| async move {
            while !slots.create_seal(log_id, SlotId { lane, slot }).await {
                slot += 1;
            }
            SlotId { lane, slot }
        };
        if class == Class::Gc && !self.config.gc.log_retention.is_zero() {
            let may_be_open =
                |lane| lane >= LANES_PER_RANGE && (descriptor.is_abandoned || !floors.contains_key(&lane));
            let ids = listed.iter().map(|(id, _)| (id.lane, id.slot)).filter(|(lane, _)| may_be_open(*lane));
            let select_open_lane = async |(lane, slot)| {
                let is_sealed = matches!(slots.index_slot(class, log_id, SlotId { lane, slot }).await, Ok(None));
                (!is_sealed).then_some((lane, slot + 1))
            };
            let open_lanes = join_all(BTreeMap::from_iter(ids).into_iter().map(select_open_lane)).await;
            if open_lanes.iter().any(Option::is_some) {
                self.restart_retention(log_id).await;
                join_all(open_lanes.into_iter().flatten().map(seal_lane)).await;
                return Ok(false);
            }
        }
        let seals = join_all(tails.into_iter().map(seal_lane)).await;
        // A lane can have several seals, and only its first stops the log's host.
        let select_garbage = async |(id, size): (SlotId, u64)| {
            let may_be_seal = size <= MAX_SEAL_SIZE && floors.get(&id.lane).is_some_and(|floor| id.slot >= *floor);
            (!may_be_seal || matches!(slots.index_slot(class, log_id, id).await, Ok(Some(_)))).then_some(id)
        };
        let reads = Vec::from_iter(listed.into_iter().filter(|(id, _)| !seals.contains(id)).map(select_garbage));
        let garbage: Vec<_> = stream::iter(reads).buffered(HEADER_READS_PER_LANE).filter_map(ready).collect().await;
        slots.delete_slots(class, log_id, &garbage, &[]).await;
        Ok(true)
    }
}
