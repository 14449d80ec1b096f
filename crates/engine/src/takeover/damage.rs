//! Releases the disks of a damaged log, after its repair or by discarding their records.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use wakedisk_format::{AttachmentId, DiskKey, LogDescriptor, LogId, LogState, RecoveryOutcome};
use wakedisk_store::Class;

use super::index::LogIndex;
use super::quorum::ZonalRecovery;
use super::replay::release_disks;
use super::{Recoverer, publish_outcome};
use crate::bucket::{ListedHead, SlotId, StoredDescriptor};
use crate::error::{EngineError, Result};
use crate::protocol::compute_lease_expiry;
use crate::protocol::head::{is_held_by, recover_disk};

const CONCURRENT_HEAD_READS: usize = 256;

impl Recoverer {
    /// Returns the log's `Recovered` descriptor once the log no longer holds `disk`. Takes the same further arguments
    /// as [`Self::start_recovery`].
    pub async fn release_from_log(
        self: &Arc<Self>,
        disk: &DiskKey,
        log_id: LogId,
        observed: Option<StoredDescriptor>,
        evicted_attachment: Option<AttachmentId>,
    ) -> Result<LogDescriptor> {
        let descriptor = self.start_recovery(log_id, observed, evicted_attachment).await?;
        if let LogState::Recovered(outcome) = &descriptor.state
            && outcome.damaged_disks.contains(disk)
        {
            // A wake drops this future as soon as its own disk is released.
            let (recoverer, descriptor, keys) = (self.clone(), descriptor.clone(), outcome.damaged_disks.clone());
            let repair = async move { recoverer.release_repaired_disks(log_id, &descriptor, &keys).await };
            let result = self.environment.run_detached(repair).await;
            // Only the head counts: another host may have released the disk, and deleted the slots, meanwhile.
            if is_held_by(&self.heads.read_existing_head(Class::Control.into(), disk).await?.head, log_id) {
                result?;
                let message =
                    format!("flushed data of disk {} in log {log_id} is damaged; see the host's log", disk.name);
                return Err(EngineError::Damaged(message));
            }
        }
        Ok(descriptor)
    }

    /// Replays a `Recovered` log again. It was kept whole, and its damaged objects may have been restored since.
    async fn release_repaired_disks(
        self: &Arc<Self>,
        log_id: LogId,
        descriptor: &LogDescriptor,
        damaged_disks: &[DiskKey],
    ) -> Result<()> {
        let outcome = release_disks(self, log_id, descriptor, Duration::ZERO).await?;
        let still_damaged = BTreeSet::from_iter(outcome.damaged_disks);
        // The replay skips disks without records, whose heads would keep the log from being cleaned up.
        let clear_holder = async |key| {
            let requester = Class::Control.into();
            let mut stored = self.heads.read_existing_head(requester, key).await?;
            while is_held_by(&stored.head, log_id) {
                let mut head = stored.head.clone();
                let is_evicted = descriptor.evicted_attachment == Some(head.attachment_id);
                let replacement_id = is_evicted.then(|| self.environment.generate_id());
                recover_disk(&mut head, log_id, stored.head.generation, stored.head.manifest.clone(), replacement_id);
                stored = self.heads.swap_head(requester, &stored, head).await?.into_current();
            }
            Result::Ok(())
        };
        let mut releases = Vec::new();
        for key in damaged_disks.iter().filter(|key| !still_damaged.contains(key)) {
            releases.push(clear_holder(key));
        }
        try_join_all(releases).await?;
        self.start_clean_up(log_id);
        Ok(())
    }

    /// Like [`Self::start_recovery`], for a caller that discards its disk's records. If a commit header is unreadable,
    /// any disk may have a flush behind it, so the log becomes `Recovered` with all its disks listed as damaged.
    pub async fn recover_despite_damage(
        self: &Arc<Self>,
        observed: StoredDescriptor,
        evicted_attachment: Option<AttachmentId>,
    ) -> Result<LogDescriptor> {
        let log_id = observed.log_id;
        let error = match self.start_recovery(log_id, Some(observed), evicted_attachment).await {
            Err(error @ EngineError::Damaged(_)) => error,
            result => return result,
        };
        let stored = self.descriptors.read_descriptor(Class::Control, log_id).await?;
        match stored.descriptor.state {
            LogState::Active => return Err(error),
            LogState::Recovered(_) => return Ok(stored.descriptor),
            LogState::Sealing => {}
        }
        if stored.descriptor.lease_milliseconds == 0 && stored.descriptor.host_format_version < 3 {
            // Without a lease, only seals stop the zonal commits of release 0.2.0.
            let index = Mutex::new(LogIndex::new(&self.memory));
            ZonalRecovery::new(self, log_id, &stored.descriptor).seal_groups(&index).await?;
        }
        let lanes = stored.descriptor.floors.iter().copied().enumerate();
        let seals = join_all(lanes.map(|(lane, floor)| self.seal_unreadable_lane(log_id, lane, floor))).await;
        let lease_end = compute_lease_expiry(&stored.descriptor, stored.observed_at, false);
        while self.environment.get_boot_time() < lease_end {
            tokio::time::sleep(lease_end.saturating_sub(self.environment.get_boot_time())).await;
        }
        let outcome = RecoveryOutcome { seals, damaged_disks: self.find_held_disks(log_id).await };
        publish_outcome(self, stored, outcome).await
    }

    /// Returns the slot of the lane's seal. Reads no commit header.
    async fn seal_unreadable_lane(&self, log_id: LogId, lane: usize, floor: u64) -> u64 {
        let mut slot = self.slots.list_lane(Class::Control, log_id, lane, floor).await.pop().unwrap_or(floor);
        while !self.slots.create_seal(log_id, SlotId { lane, slot }).await {
            slot += 1;
        }
        // Clean-up keeps one seal, which must be the first. A recoverer of release 0.1.0 may have added another.
        while slot > floor
            && matches!(self.slots.index_slot(Class::Control, log_id, SlotId { lane, slot: slot - 1 }).await, Ok(None))
        {
            slot -= 1;
        }
        slot
    }

    /// Reads every head, and returns those that name `log_id` or are unreadable. The log is sealed, so a head that names
    /// it only later has no record in it.
    async fn find_held_disks(&self, log_id: LogId) -> Vec<DiskKey> {
        let select_disk = |ListedHead { key, is_final_tombstone, .. }| async move {
            if is_final_tombstone {
                return None;
            }
            let stored = self.heads.read_existing_head(Class::Control.into(), &key).await;
            stored.map_or(true, |stored| is_held_by(&stored.head, log_id)).then_some(key)
        };
        let heads = self.heads.stream_heads(Class::Control, || ready(()));
        heads.map(select_disk).buffered(CONCURRENT_HEAD_READS).filter_map(ready).collect().await
    }

    /// Returns false only if no recoverer has sealed all lanes of `log_id`. Does not need the log's descriptor.
    pub async fn may_have_seals(&self, log_id: LogId) -> bool {
        let list_last_slot = async || self.slots.list_lane(Class::Control, log_id, 0, 0).await.pop();
        let Some(slot) = list_last_slot().await else { return false };
        match self.slots.index_slot(Class::Control, log_id, SlotId { lane: 0, slot }).await {
            Ok(records) => records.is_none(),
            // Truncation may have deleted the slot meanwhile.
            Err(_) => list_last_slot().await >= Some(slot),
        }
    }
}
