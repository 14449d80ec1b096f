//! Logs that cannot be replayed: abandoning one, and releasing its disks after a repair.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use wakedisk_format::{
    DiskKey, DiskName, Features, LogDescriptor, LogId, LogState, MAX_SKIPPED_SLOT_COUNT, RecoveryOutcome,
};
use wakedisk_store::Class;

use super::archive::ReplayScope;
use super::attempt::{EarlyReads, release_disks};
use super::progress::{Phase, Takeover};
use super::replay::wait_for_boot_time;
use super::seal::list_seal_slots;
use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::{SlotId, StoredDescriptor, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol::compute_extension_expiry;
use crate::protocol::descriptor::is_replacement_descriptor;
use crate::protocol::head::{is_held_by, recover_disk};
use crate::util::request_scope::{check_request_scope, run_until_request_end};

const CONCURRENT_HEAD_READS: usize = 256;

/// Fences the log's host without reading its records. Any disk may have a flush among them, so all count as damaged.
pub(super) async fn abandon_disks(
    recoverer: &Recoverer,
    takeover: &Takeover,
    descriptor: &LogDescriptor,
    lease_end: Duration,
) -> Result<RecoveryOutcome> {
    let log_id = takeover.log_id;
    // Any commit may have `is_degraded`.
    let may_be_degraded =
        descriptor.features.contains(Features::WRITES_FORMAT_6) || is_replacement_descriptor(descriptor);
    let seal_count = if may_be_degraded { MAX_SKIPPED_SLOT_COUNT + 1 } else { 1 };
    let seals = loop {
        // Rule `CheckMainEnds`: a seal in the place of a lost commit would hide the loss from a repair.
        let seal_lane =
            |(lane, known): (_, Range<u64>)| recoverer.seal_unreadable_lane(log_id, lane, known.end, seal_count);
        let seals = join_all(descriptor.iter_main_lanes().map(seal_lane)).await;
        takeover.set_phase(Phase::WaitingForLease);
        let extension_end = compute_extension_expiry(descriptor, recoverer.environment.get_boot_time());
        wait_for_boot_time(recoverer, lease_end).await;
        if !may_be_degraded || recoverer.is_lease_revoked(log_id) {
            break seals;
        }
        wait_for_boot_time(recoverer, extension_end).await;
        if recoverer.is_log_unchanged(log_id, &seals).await {
            break seals;
        }
    };
    let seals = seals.into_iter().map(|slots| slots.start).collect();
    takeover.set_phase(Phase::ListingDisks);
    let damaged_disks = recoverer.find_held_disks(log_id, descriptor).await?;
    Ok(RecoveryOutcome { seals, damaged_disks, ..RecoveryOutcome::default() })
}

/// Replays a `Recovered` log again, since its keys or damaged objects may have been restored. Does not wait for log stores,
/// which may never return.
pub(super) async fn release_repaired_disks(
    recoverer: &Arc<Recoverer>,
    takeover: &Takeover,
    descriptor: &LogDescriptor,
) -> Result<()> {
    let LogState::Recovered(previous) = &descriptor.state else { return Ok(()) };
    let mut result = Ok(());
    if descriptor.get_archive().is_some() {
        let (scope, archive_descriptor) = ReplayScope::select_archive(descriptor, previous);
        result = repair_scope(recoverer, takeover, &archive_descriptor, &scope, &previous.damaged_disks).await;
        let other_disks = Vec::from_iter(scope.excluded_disks);
        if recoverer.select_held_disks(Class::Recovery, takeover.log_id, other_disks).await.is_empty() {
            return result;
        }
    }
    let scope = ReplayScope::select_original(descriptor);
    repair_scope(recoverer, takeover, descriptor, &scope, &previous.damaged_disks).await.and(result)
}

async fn repair_scope(
    recoverer: &Arc<Recoverer>,
    takeover: &Takeover,
    descriptor: &LogDescriptor,
    scope: &ReplayScope,
    damaged_disks: &[DiskKey],
) -> Result<()> {
    let (log_id, requester) = (takeover.log_id, Class::Recovery.into());
    let early_reads = EarlyReads::new(recoverer, log_id, descriptor);
    let outcome = tokio::select! {
        biased;
        outcome = release_disks(recoverer, takeover, descriptor, scope, early_reads, Duration::ZERO) => outcome?,
        cause = takeover.wait_for_stall() => return Err(cause),
    };
    let still_damaged = BTreeSet::from_iter(outcome.damaged_disks.iter().chain(&scope.excluded_disks));
    // The replay skips disks without records, whose heads would keep the log from being cleaned up.
    let clear_holder = async |key| {
        let mut stored = recoverer.heads.read_existing_head(requester, key).await?;
        while is_held_by(&stored.head, log_id) && !descriptor.is_head_outdated(&stored.head) {
            let mut head = stored.head.clone();
            let is_evicted = descriptor.is_evicted(head.attachment_id);
            let replacement_id = is_evicted.then(|| recoverer.environment.generate_id());
            recover_disk(&mut head, log_id, stored.head.generation, stored.head.manifest.clone(), replacement_id);
            stored = recoverer.heads.swap_head(requester, &stored, head).await?.into_current();
        }
        Result::Ok(())
    };
    let mut releases = Vec::new();
    for key in damaged_disks.iter().filter(|key| !still_damaged.contains(key)) {
        releases.push(clear_holder(key));
    }
    try_join_all(releases).await?;
    recoverer.start_clean_up(log_id);
    Ok(())
}

impl Recoverer {
    /// Runs a takeover of `log_id` for `goal`, with requests that are all sent after this call.
    pub async fn run_new_takeover(self: &Arc<Self>, log_id: LogId, goal: Goal) -> Result<()> {
        self.start_new_takeover(log_id, goal).await.wait_for_result().await.map(drop)
    }

    /// Like [`Self::run_new_takeover`] for [`Goal::Repair`], but also fails if it has lacked a key of the disk `key`.
    pub async fn repair_disk(self: &Arc<Self>, log_id: LogId, key: &DiskKey) -> Result<()> {
        let takeover = self.start_new_takeover(log_id, Goal::Repair).await;
        let result = takeover.wait_for_result().await;
        takeover.check_disk_keys(key).and(result).map(drop)
    }

    /// Rules `DiscardOnlyWithKey` and `RepairBeforeRestore`: fails if a missing key may be why a `Recovered` log still holds
    /// `stored`. Only a replay shows whether the tenant's record has the keys of the disk's records. It may release the disk.
    pub async fn check_record_keys(self: &Arc<Self>, stored: &StoredHead) -> Result<()> {
        let (Some(holder), Some(_)) = (&stored.head.holder, &stored.head.tenant) else { return Ok(()) };
        let _held_keys = self.packs.keys.load_disk_keys(&stored.head).await?;
        let descriptor = self.descriptors.read_descriptor(Class::Recovery, holder.log_id).await?.descriptor;
        if !descriptor.is_listed_as_damaged(&stored.key) {
            return Ok(());
        }
        match run_until_request_end(self.repair_disk(holder.log_id, &stored.key)).await? {
            Err(EngineError::Damaged(_)) => Ok(()),
            Err(EngineError::LogUnavailable(_)) if descriptor.is_abandoned => Ok(()),
            result => result,
        }
    }

    async fn start_new_takeover(self: &Arc<Self>, log_id: LogId, goal: Goal) -> Arc<Takeover> {
        let earlier = self.recoveries.running.lock().get(&(log_id, goal)).cloned();
        if let Some(earlier) = earlier {
            drop(earlier.wait_for_result().await);
        }
        self.start_takeover(TakeoverRequest::new(log_id, goal))
    }

    /// Tries each unfinished takeover of `host_name` again, and abandons its log if that is unreadable. Returns the disks
    /// that those logs still hold.
    pub async fn abandon_logs(self: &Arc<Self>, host_name: &str) -> Result<Vec<DiskName>> {
        let log_ids = self.descriptors.list_logs(Class::Recovery).await;
        let reads = log_ids.into_iter().map(|log_id| self.descriptors.read_listed_descriptor(log_id));
        let mut logs = Vec::from_iter(try_join_all(reads).await?.into_iter().flatten());
        logs.retain(|stored| stored.descriptor.host_name == host_name && stored.descriptor.state == LogState::Sealing);
        if logs.is_empty() {
            return Err(EngineError::NotFound(format!("no host named {host_name:?} has an unfinished takeover")));
        }
        let mut held_disks = Vec::new();
        for StoredDescriptor { log_id, .. } in logs {
            match run_until_request_end(self.run_new_takeover(log_id, Goal::Retry)).await? {
                Err(error) if error.is_log_unreadable() => check_request_scope(&*self.environment)?,
                Err(error) => return Err(error),
                Ok(()) => continue,
            }
            tracing::warn!(log = %log_id, host = host_name, "abandoning the log on request");
            let recovered = self.start_takeover(TakeoverRequest::new(log_id, Goal::Abandon)).wait_for_result().await?;
            held_disks.extend(self.list_held_disks(log_id, &recovered).await);
        }
        Ok(held_disks)
    }

    /// Lists the damaged disks of `descriptor` whose heads still name `log_id`, or are unreadable.
    pub async fn list_held_disks(&self, log_id: LogId, descriptor: &LogDescriptor) -> Vec<DiskName> {
        let LogState::Recovered(outcome) = &descriptor.state else { return Vec::new() };
        let keys = self.select_held_disks(Class::Recovery, log_id, outcome.damaged_disks.clone()).await;
        keys.into_iter().map(|key| key.name).collect()
    }

    /// Makes the lane end in at least `seal_count` seals, and returns their slots. Reads no commit header.
    async fn seal_unreadable_lane(&self, log_id: LogId, lane: usize, floor: u64, seal_count: u64) -> Range<u64> {
        let last_slot = self.slots.list_lane_for_seal(Class::Recovery, log_id, lane, floor).await.pop();
        let mut slot = last_slot.map_or(floor, |(slot, _)| slot);
        let mut seal_end = slot;
        while seal_end < slot + seal_count {
            if !self.slots.create_seal(log_id, SlotId { lane, slot: seal_end }).await {
                slot = seal_end + 1;
            }
            seal_end += 1;
        }
        // Clean-up keeps the seals from this one on, and another recoverer may have put earlier ones.
        while slot > floor
            && matches!(self.slots.index_slot(Class::Recovery, log_id, SlotId { lane, slot: slot - 1 }).await, Ok(None))
        {
            slot -= 1;
        }
        slot..seal_end
    }

    /// Returns whether each lane still ends in its `seals`, so that no commit has extended the lease since they were put.
    /// Without its descriptor, a truncated lane looks like an unused one, and its host may be far beyond the seals.
    async fn is_log_unchanged(&self, log_id: LogId, seals: &[Range<u64>]) -> bool {
        let list_later_slots =
            |(lane, slots): (_, &Range<u64>)| self.slots.list_lane_for_seal(Class::Recovery, log_id, lane, slots.end);
        self.has_seals(log_id, &list_seal_slots(seals.iter().cloned())).await
            && join_all(seals.iter().enumerate().map(list_later_slots)).await.iter().all(Vec::is_empty)
    }

    /// Returns the heads that name `log_id`, or may and are unreadable. The log is sealed, so a head that names it only
    /// later has no record in it.
    async fn find_held_disks(&self, log_id: LogId, descriptor: &LogDescriptor) -> Result<Vec<DiskKey>> {
        if !self.index.is_complete() || is_replacement_descriptor(descriptor) {
            return self.scan_held_disks(Class::Recovery, log_id).await;
        }
        let (requester, mut after) = (Class::Recovery.into(), None);
        let Ok(batched) = self.index.list_batched_entries(requester, Some(&descriptor.host_name)).await else {
            return self.scan_held_disks(Class::Recovery, log_id).await;
        };
        let batched = batched.into_iter().filter(|entry| entry.log_id == log_id);
        let mut names = BTreeSet::from_iter(batched.map(|entry| entry.disk_name));
        loop {
            let (entries, is_truncated) =
                self.index.list_holder_page(requester, Some(&descriptor.host_name), after.as_ref()).await;
            after = entries.last().cloned();
            names.extend(entries.into_iter().filter(|entry| entry.log_id == log_id).map(|entry| entry.disk_name));
            if !is_truncated {
                break;
            }
        }
        let incarnations = try_join_all(names.iter().map(|name| self.heads.list_incarnations(requester, name))).await?;
        Ok(self
            .select_held_disks(Class::Recovery, log_id, incarnations.into_iter().filter_map(|mut keys| keys.pop()))
            .await)
    }

    /// Like [`Self::find_held_disks`], but reads every head.
    pub(super) async fn scan_held_disks(&self, class: Class, log_id: LogId) -> Result<Vec<DiskKey>> {
        Ok(self.select_held_disks(class, log_id, self.heads.list_confirmed_heads(class.into()).await?).await)
    }

    async fn select_held_disks(
        &self,
        class: Class,
        log_id: LogId,
        keys: impl IntoIterator<Item = DiskKey>,
    ) -> Vec<DiskKey> {
        let select_disk = |key| async move {
            let stored = self.heads.read_existing_head(class.into(), &key).await;
            stored.map_or(true, |stored| is_held_by(&stored.head, log_id)).then_some(key)
        };
        stream::iter(keys).map(select_disk).buffered(CONCURRENT_HEAD_READS).filter_map(ready).collect().await
    }

    /// Returns false only if no recoverer has sealed all lanes of `log_id`. Does not need the log's descriptor.
    pub async fn may_have_seals(&self, log_id: LogId) -> bool {
        let list_last_slot = async || self.slots.list_lane(Class::Recovery, log_id, 0, 0).await.pop();
        let Some(slot) = list_last_slot().await else { return false };
        match self.slots.index_slot(Class::Recovery, log_id, SlotId { lane: 0, slot }).await {
            Ok(records) => records.is_none(),
            // Truncation may have deleted the slot meanwhile.
            Err(_) => list_last_slot().await >= Some(slot),
        }
    }
}
