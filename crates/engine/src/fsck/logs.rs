//! Checks the commit logs that heads name, which hold the flushes since each disk's checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;
use wakedisk_format::{
    CommitEntry, DiskKey, FormatError, LaneGroup, LogDescriptor, LogId, LogState, MAX_SKIPPED_SLOT_COUNT, Record,
    get_section_key_id,
};

use super::log_servers::check_groups;
use super::{Fsck, REQUESTER};
use crate::bucket::{LogStore, SlotId, SlotStore, estimate_decoding_size};
use crate::error::{EngineError, Result};
use crate::protocol::head::is_held_by;
use crate::util::memory::MemoryPool;
use crate::util::reread::read_until_confirmed;

/// With the lanes, bounds the slot headers in memory.
const SLOT_READS_PER_LANE: usize = 4;
const CONCURRENT_HEAD_READS: usize = 32;
/// A log store that does not return its marker within this time is reported as unreachable.
const MARKER_TIMEOUT: Duration = Duration::from_secs(15);

/// What is verified of a log's slots.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    /// That they exist.
    Listing,
    /// Also their headers, and each record once. Its copies take several times as many bytes.
    Originals,
    Copies,
}

type DamagedSlots = Vec<(SlotId, EngineError)>;
/// An error means that the whole log store is unreachable or has been emptied.
type MemberResult = Result<DamagedSlots>;

struct LogChecker<'a> {
    fsck: &'a Fsck,
    log_id: LogId,
    disks: &'a BTreeSet<DiskKey>,
    is_data_verified: bool,
}

/// Returns what would keep a takeover of the log from recovering `disks`, and each of its log stores and servers that has failed.
pub(super) async fn check_log(
    fsck: &Fsck,
    log_id: LogId,
    disks: &BTreeSet<DiskKey>,
    is_data_verified: bool,
) -> Vec<String> {
    let checker = LogChecker { fsck, log_id, disks, is_data_verified };
    let mut errors = checker.check_slots().await.unwrap_or_else(|error| vec![error]);
    errors.extend(checker.check_servers().await);
    errors.extend(checker.check_archive().await);
    errors.extend(checker.find_outdated_heads().await);
    errors.iter().map(|error| format!("commit log: {error}")).collect()
}

/// A record that depends on others is not decompressed, because they lie in other slots, and neither is an encrypted
/// one. Its checksum covers every byte.
fn verify_record(entry: &CommitEntry, bytes: &[u8]) -> Result<(), FormatError> {
    if entry.dependency_count == 0 && get_section_key_id(bytes).is_none() {
        return Record::decode(entry.id, bytes).map(drop);
    }
    Record::verify(entry.id, bytes)?;
    let (actual, expected) = (Record::get_dependency_count(bytes), entry.dependency_count);
    if actual != expected {
        return Err(FormatError::Malformed(format!(
            "dependency_count is {actual}, and {expected} in the slot's header"
        )));
    }
    Ok(())
}

fn collect_group_errors(descriptor: &LogDescriptor, group: &LaneGroup, results: Vec<MemberResult>) -> Vec<EngineError> {
    let floors = BTreeMap::from_iter(group.iter_lanes().map(|lane| (lane.number, lane.slots.start)));
    let mut errors = Vec::new();
    for (index, result) in group.iter_members().zip(results) {
        let address = &descriptor.log_stores[index];
        match result {
            Ok(damaged) => {
                let needed = damaged.into_iter().filter(|(id, _)| id.slot >= floors[&id.lane]);
                errors.extend(needed.map(|(_, error)| EngineError::Damaged(format!("log store {address}: {error}"))));
            }
            Err(error) => errors.push(EngineError::Store(format!("log store {address} was not checked: {error}"))),
        }
    }
    errors
}

impl LogChecker<'_> {
    async fn check_slots(&self) -> Result<Vec<EngineError>> {
        let Some(descriptor) = self.read_descriptor_if_needed().await? else { return Ok(Vec::new()) };
        let depth = match descriptor.state {
            // The recovery found damage, which blocks the wake of one of the disks.
            LogState::Recovered(_) => Depth::Copies,
            _ if self.is_data_verified => Depth::Originals,
            _ => Depth::Listing,
        };
        self.fsck
            .log_stores
            .main_slots
            .read_current_table(&self.fsck.descriptors, REQUESTER.class, self.log_id)
            .await?;
        let main_lanes = descriptor.iter_main_lanes().collect();
        let mut main_errors = self.check_lanes(&self.fsck.log_stores.main_slots, main_lanes, None, depth).await;
        let log_stores = &self.fsck.log_stores.connect_all(&descriptor.log_stores)?;
        let lane_groups = descriptor.list_lane_groups();
        let check_group = async |group: &LaneGroup| {
            let checks = group.iter_members().map(|index| self.check_member(&log_stores[index], group, index, depth));
            (group.number, join_all(checks).await)
        };
        let (member_results, mut unreachable_stores) =
            futures::join!(join_all(lane_groups.iter().map(check_group)), self.find_unreachable_stores(log_stores));
        let mut member_results = BTreeMap::from_iter(member_results);
        let is_intact = |result: &MemberResult| result.as_ref().is_ok_and(Vec::is_empty);
        if main_errors.is_empty() && unreachable_stores.is_empty() && member_results.values().flatten().all(is_intact) {
            return Ok(Vec::new());
        }
        // A slot is deleted only after the descriptor has released it, so a newer descriptor explains every deletion.
        let Some(descriptor) = self.read_descriptor_if_needed().await? else { return Ok(Vec::new()) };
        main_errors.retain(|(id, _)| id.slot >= descriptor.floors[id.lane]);
        let reported_groups = descriptor.lane_groups.iter().filter(|group| member_results.contains_key(&group.number));
        let reported_stores = BTreeSet::from_iter(reported_groups.flat_map(LaneGroup::iter_members));
        unreachable_stores.retain(|(index, _)| !reported_stores.contains(index));
        let group_errors = descriptor.lane_groups.iter().flat_map(|group| {
            collect_group_errors(&descriptor, group, member_results.remove(&group.number).unwrap_or_default())
        });
        Ok(main_errors
            .into_iter()
            .map(|(_, error)| error)
            .chain(group_errors)
            .chain(unreachable_stores.into_iter().map(|(_, error)| error))
            .collect())
    }

    /// [`Self::check_slots`] reports a descriptor that cannot be read.
    async fn check_servers(&self) -> Vec<EngineError> {
        let Ok(Some(mut descriptor)) = self.read_descriptor_if_needed().await else { return Vec::new() };
        loop {
            let problems = check_groups(&self.fsck.log_servers, self.log_id, &descriptor, self.is_data_verified).await;
            if problems.is_empty() {
                return Vec::new();
            }
            let Ok(Some(current)) = self.read_descriptor_if_needed().await else { return Vec::new() };
            // A takeover that has begun meanwhile has fenced the streams.
            if descriptor.state != LogState::Active || current.state == LogState::Active {
                let problems = problems.into_iter().filter(|problem| problem.is_current(&current));
                return problems.map(|problem| problem.error).collect();
            }
            descriptor = current;
        }
    }

    /// [`Self::check_slots`] reports a descriptor that cannot be read.
    async fn check_archive(&self) -> Vec<EngineError> {
        let Ok(stored) = self.fsck.descriptors.read_descriptor(REQUESTER.class, self.log_id).await else {
            return Vec::new();
        };
        let Some(archive) = stored.descriptor.get_archive() else { return Vec::new() };
        let slots = &self.fsck.log_stores.main_slots;
        let mut errors =
            Vec::from_iter(slots.read_table(REQUESTER.class, self.log_id, &stored.descriptor, 1).await.err());
        for slot in &archive.slots {
            errors.extend(self.check_slot(slots, SlotId::in_archive(*slot), Depth::Copies).await.err());
        }
        // The archive is deleted once its disks are released.
        if errors.is_empty() || self.is_any_disk_held(archive.disks.clone()).await { errors } else { Vec::new() }
    }

    /// Rule `RereadOutdatedHead`. Other checks report a descriptor or head that cannot be read.
    async fn find_outdated_heads(&self) -> Vec<EngineError> {
        let Ok(log) = &self.fsck.descriptors.read_descriptor(REQUESTER.class, self.log_id).await else {
            return Vec::new();
        };
        let check_head = |key: DiskKey| async move {
            let head = self.fsck.heads.read_existing_head(REQUESTER, &key).await.ok()?.head;
            let (log_id, descriptor) = (self.log_id, &log.descriptor);
            is_held_by(&head, log_id).then_some(())?;
            if descriptor.is_head_outdated(&head) {
                return Some(EngineError::from_outdated_head(&key.name, log_id));
            }
            (descriptor.is_abandoned && !descriptor.is_listed_as_damaged(&key))
                .then(|| EngineError::from_unlisted_head(&key.name, log_id))
        };
        let checks = stream::iter(self.disks.clone()).map(check_head);
        checks.buffered(CONCURRENT_HEAD_READS).filter_map(std::future::ready).collect().await
    }

    /// Returns the index of each log store that does not answer, with the error. The log may have stopped using it.
    async fn find_unreachable_stores(&self, log_stores: &[Arc<LogStore>]) -> Vec<(usize, EngineError)> {
        let check_store = async |(index, log_store): (usize, &Arc<LogStore>)| {
            timeout(MARKER_TIMEOUT, log_store.read_marker(REQUESTER.class, self.log_id, 0)).await.err()?;
            let (address, cause) = (&log_store.address, log_store.describe_stall());
            Some((index, EngineError::Store(format!("log store {address}, which the log no longer needs: {cause}"))))
        };
        join_all(log_stores.iter().enumerate().map(check_store)).await.into_iter().flatten().collect()
    }

    async fn check_member(&self, log_store: &LogStore, group: &LaneGroup, index: usize, depth: Depth) -> MemberResult {
        let check_marker = || async {
            let check = log_store.check_marker(REQUESTER.class, self.log_id, group.number, index);
            timeout(MARKER_TIMEOUT, check).await.map_err(|_| EngineError::Store(log_store.describe_stall()))?
        };
        // A zonal commit can consist of copies, on which the quorum of their flushes relies.
        let depth = if depth == Depth::Originals { Depth::Copies } else { depth };
        let lanes = group.iter_lanes().filter(|lane| lane.is_stored_in(index)).map(|lane| (lane.number, lane.slots));
        let mut check = std::pin::pin!(self.check_lanes(&log_store.slots, lanes.collect(), Some(group), depth));
        loop {
            let result = timeout(MARKER_TIMEOUT / 3, &mut check).await;
            check_marker().await?;
            if let Ok(damaged) = result {
                return Ok(damaged);
            }
        }
    }

    /// `lanes` has the number of each, and the slots from its floor on that the descriptor knows of. They are in
    /// `group`, or else in the main bucket.
    async fn check_lanes(
        &self,
        slots: &SlotStore,
        lanes: Vec<(usize, Range<u64>)>,
        group: Option<&LaneGroup>,
        depth: Depth,
    ) -> DamagedSlots {
        join_all(lanes.into_iter().map(|(lane, known)| self.check_lane(slots, lane, known, group, depth)))
            .await
            .concat()
    }

    /// Ignores those of `keys` that are not in `disks`.
    async fn is_any_disk_held(&self, mut keys: Vec<DiskKey>) -> bool {
        keys.retain(|key| self.disks.contains(key));
        let is_held = |key: DiskKey| async move {
            let stored = self.fsck.heads.read_existing_head(REQUESTER, &key).await;
            stored.ok().is_none_or(|stored| is_held_by(&stored.head, self.log_id))
        };
        stream::iter(keys).map(is_held).buffered(CONCURRENT_HEAD_READS).any(std::future::ready).await
    }

    /// Returns `None` once the log has released or archived all of the disks.
    async fn read_descriptor_if_needed(&self) -> Result<Option<LogDescriptor>> {
        let descriptor = self.fsck.descriptors.read_descriptor(REQUESTER.class, self.log_id).await?.descriptor;
        let is_needed = match &descriptor.state {
            // A repair leaves a disk in this list, and then deletes the slots.
            LogState::Recovered(outcome) => {
                self.is_any_disk_held(outcome.iter_unarchived_disks().cloned().collect()).await
            }
            LogState::Active | LogState::Sealing => true,
        };
        Ok(is_needed.then_some(descriptor))
    }

    /// Returns the damaged slots from the floor on. Each one below the last must exist, unless a commit has skipped it.
    async fn check_lane(
        &self,
        store: &SlotStore,
        lane: usize,
        known: Range<u64>,
        group: Option<&LaneGroup>,
        depth: Depth,
    ) -> DamagedSlots {
        let floor = known.start;
        let listed = store.list_lane_for_seal(REQUESTER.class, self.log_id, lane, floor).await;
        let end = listed.last().map_or(floor, |(last, _)| last + 1).max(known.end);
        let listed = BTreeSet::from_iter(listed.into_iter().map(|(slot, _)| slot));
        // A listing can miss a slot that is created while it runs, so only a read shows that one is absent.
        let slots: Vec<u64> = (floor..end).filter(|slot| depth != Depth::Listing || !listed.contains(slot)).collect();
        let checks = slots
            .into_iter()
            .map(|slot| SlotId { lane, slot })
            .map(|id| async move { Some((id, self.check_slot(store, id, depth).await.err()?)) });
        let mut damaged: DamagedSlots =
            stream::iter(checks).buffered(SLOT_READS_PER_LANE).filter_map(std::future::ready).collect().await;
        if group.is_none() {
            let missing_slots = damaged.iter().map(|(id, _)| id.slot).filter(|slot| !listed.contains(slot));
            let successors = missing_slots.flat_map(|slot| slot + 1..end.min(slot + 1 + MAX_SKIPPED_SLOT_COUNT));
            let skipped_slots = self.find_skipped_slots(store, lane, successors.collect()).await;
            damaged.retain(|(id, _)| listed.contains(&id.slot) || !skipped_slots.contains(&id.slot));
        }
        let is_unproven = |id: &SlotId| id.slot >= known.end && !listed.contains(&id.slot);
        if let Some(group) = group.filter(|_| damaged.iter().any(|(id, _)| is_unproven(id))) {
            let end = self.find_proven_end(store, group, lane, listed.range(known.end..).copied().collect()).await;
            damaged.retain(|(id, _)| !is_unproven(id) || id.slot < end);
        }
        damaged
    }

    /// Returns the slots that the readable commits in `slots` have skipped.
    async fn find_skipped_slots(&self, store: &SlotStore, lane: usize, slots: BTreeSet<u64>) -> BTreeSet<u64> {
        let read_slot = |slot| async move {
            let commit = store.index_slot(REQUESTER.class, self.log_id, SlotId { lane, slot }).await;
            stream::iter(commit.ok().flatten().unwrap_or_default().mode.get_skipped_slots(slot))
        };
        stream::iter(slots).map(read_slot).buffered(SLOT_READS_PER_LANE).flatten().collect().await
    }

    /// Returns the end that a takeover would derive from `slots`, which are in order.
    async fn find_proven_end(&self, store: &SlotStore, group: &LaneGroup, lane: usize, slots: Vec<u64>) -> u64 {
        let (mut last_commit, mut first_seal) = (None, None);
        for slot in slots {
            match store.index_slot(REQUESTER.class, self.log_id, SlotId { lane, slot }).await {
                Ok(Some(_)) => last_commit = Some(slot),
                Ok(None) => first_seal = first_seal.or(Some(slot)),
                Err(_) => {}
            }
        }
        group.compute_proven_end(last_commit, first_seal)
    }

    /// Verifies the header, the trailer, and the records of the disks.
    async fn check_slot(&self, store: &SlotStore, slot: SlotId, depth: Depth) -> Result<()> {
        let mut records =
            store.verify_and_index_slot(REQUESTER.class, self.log_id, slot).await?.unwrap_or_default().copies;
        records.retain(|record| {
            (depth == Depth::Copies || !record.entry.is_copy) && self.disks.contains(&record.entry.disk_key)
        });
        let locations: Vec<_> = records.iter().map(|record| record.location).collect();
        let _encoded_reservation = store.reserve_reads(std::slice::from_ref(&locations)).await;
        let (log_id, records) = (self.log_id, Arc::new(records));
        let read_and_verify = || async {
            let encoded = match store.read_records(REQUESTER, log_id, &locations).await {
                Ok(encoded) => encoded,
                Err(error) => return (Err(error), Vec::new()),
            };
            let decoding_size = encoded.iter().map(|bytes| estimate_decoding_size(bytes)).max().unwrap_or(0);
            let _decoded_reservation = self.fsck.memory.reserve(MemoryPool::DecodedRecords, decoding_size).await;
            let records = records.clone();
            let verify = move || {
                let result = records.iter().zip(&encoded).try_for_each(|(record, bytes)| {
                    let id = record.entry.id;
                    verify_record(&record.entry, bytes)
                        .map_err(|error| record.location.describe_record_error(log_id, id, error))
                });
                (result, encoded)
            };
            self.fsck.environment.run_blocking(verify).await
        };
        read_until_confirmed(read_and_verify, |(result, _)| result.is_ok()).await.0
    }
}
