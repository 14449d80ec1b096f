//! Checks the commit logs that heads name, which hold the flushes since each disk's checkpoint.

use std::collections::BTreeSet;

use futures::future::join_all;
use futures::{StreamExt, stream};
use wakedisk_format::{DiskKey, LogDescriptor, LogId, LogState, Record};

use super::{Fsck, REQUESTER};
use crate::bucket::{SlotId, estimate_decoding_size};
use crate::error::{EngineError, Result};
use crate::util::memory::MemoryPool;

/// With the lanes, bounds the slot headers in memory.
const SLOT_READS_PER_LANE: usize = 4;

/// What is verified of a log's slots.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    /// That they exist.
    Listing,
    /// Also their headers, and each record once. Its copies take several times as many bytes.
    Originals,
    Copies,
}

struct LogChecker<'a> {
    fsck: &'a Fsck,
    log_id: LogId,
    disks: &'a BTreeSet<DiskKey>,
    is_data_verified: bool,
}

/// Returns what would keep a takeover of the log from recovering `disks`.
pub(super) async fn check_log(
    fsck: &Fsck,
    log_id: LogId,
    disks: &BTreeSet<DiskKey>,
    is_data_verified: bool,
) -> Vec<String> {
    let result = LogChecker { fsck, log_id, disks, is_data_verified }.check_slots().await;
    let errors = result.unwrap_or_else(|error| vec![error]);
    errors.iter().map(|error| format!("commit log: {error}")).collect()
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
        let lanes = descriptor.floors.iter().enumerate().map(|(lane, floor)| self.check_lane(lane, *floor, depth));
        let lanes = join_all(lanes).await;
        if lanes.iter().all(Vec::is_empty) {
            return Ok(Vec::new());
        }
        // A slot is deleted only after the descriptor has released it, so a newer descriptor explains every deletion.
        let Some(descriptor) = self.read_descriptor_if_needed().await? else { return Ok(Vec::new()) };
        let errors = lanes.into_iter().zip(descriptor.floors).flat_map(|(errors, floor)| {
            errors.into_iter().filter(move |(slot, _)| *slot >= floor).map(|(_, error)| error)
        });
        Ok(errors.collect())
    }

    /// Returns `None` once the log has released all of the disks.
    async fn read_descriptor_if_needed(&self) -> Result<Option<LogDescriptor>> {
        let descriptor = self.fsck.descriptors.read_descriptor(REQUESTER.class, self.log_id).await?.descriptor;
        let is_needed = match &descriptor.state {
            LogState::Recovered(outcome) => outcome.damaged_disks.iter().any(|key| self.disks.contains(key)),
            LogState::Active | LogState::Sealing => true,
        };
        Ok(is_needed.then_some(descriptor))
    }

    /// Returns the damaged slots from `floor` on. A lane never skips a slot, so its last one tells which must exist.
    async fn check_lane(&self, lane: usize, floor: u64, depth: Depth) -> Vec<(u64, EngineError)> {
        let listed = self.fsck.slots.list_lane(REQUESTER.class, self.log_id, lane, floor).await;
        let end = listed.last().map_or(floor, |last| last + 1);
        let listed = BTreeSet::from_iter(listed);
        // A listing can miss a slot that is created while it runs, so only a read shows that one is absent.
        let slots: Vec<u64> = (floor..end).filter(|slot| depth != Depth::Listing || !listed.contains(slot)).collect();
        let checks = slots
            .into_iter()
            .map(|slot| async move { Some((slot, self.check_slot(SlotId { lane, slot }, depth).await.err()?)) });
        stream::iter(checks).buffered(SLOT_READS_PER_LANE).filter_map(std::future::ready).collect().await
    }

    /// Verifies the header, and the records of the disks.
    async fn check_slot(&self, slot: SlotId, depth: Depth) -> Result<()> {
        let mut records = self.fsck.slots.index_slot(REQUESTER.class, self.log_id, slot).await?.unwrap_or_default();
        records.retain(|record| {
            (depth == Depth::Copies || !record.entry.is_copy) && self.disks.contains(&record.entry.disk_key)
        });
        let locations: Vec<_> = records.iter().map(|record| record.location).collect();
        let _encoded_reservation = self.fsck.slots.reserve_spans(std::slice::from_ref(&locations)).await;
        let encoded = self.fsck.slots.read_records(REQUESTER, self.log_id, &locations).await?;
        let decoding_size = encoded.iter().map(|bytes| estimate_decoding_size(bytes)).max().unwrap_or(0);
        let _decoded_reservation = self.fsck.memory.reserve(MemoryPool::DecodedRecords, decoding_size).await;
        let log_id = self.log_id;
        let verify = move || {
            records.iter().zip(encoded).try_for_each(|(record, bytes)| {
                let id = record.entry.id;
                Record::decode(id, &bytes).map(drop).map_err(|error| slot.describe_record_error(log_id, id, error))
            })
        };
        self.fsck.environment.run_blocking(verify).await
    }
}
