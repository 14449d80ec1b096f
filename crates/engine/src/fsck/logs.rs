//! Checks the commit logs that heads name, which hold the flushes since each disk's checkpoint.

use std::collections::BTreeSet;

use futures::future::join_all;
use futures::{StreamExt, stream};
use wakedisk_format::{DiskKey, LogDescriptor, LogId, LogState, Record, keys};

use super::REQUESTER;
use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::takeover::{SlotId, get_seal_size, index_slot};

/// With the lanes, bounds the memory of verifying records.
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
    context: &'a Context,
    log_id: LogId,
    disks: &'a BTreeSet<DiskKey>,
    is_data_verified: bool,
}

/// Returns what would keep a takeover of the log from recovering `disks`.
pub(super) async fn check_log(
    context: &Context,
    log_id: LogId,
    disks: &BTreeSet<DiskKey>,
    is_data_verified: bool,
) -> Vec<String> {
    let result = LogChecker { context, log_id, disks, is_data_verified }.check_slots().await;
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
        // A slot is deleted only after the descriptor has given it up, so a newer descriptor explains every deletion.
        let Some(descriptor) = self.read_descriptor_if_needed().await? else { return Ok(Vec::new()) };
        let errors = lanes.into_iter().zip(descriptor.floors).flat_map(|(errors, floor)| {
            errors.into_iter().filter(move |(slot, _)| *slot >= floor).map(|(_, error)| error)
        });
        Ok(errors.collect())
    }

    /// Returns `None` once the log has released all of the disks.
    async fn read_descriptor_if_needed(&self) -> Result<Option<LogDescriptor>> {
        let descriptor = self.context.read_descriptor(REQUESTER.class, self.log_id).await?.descriptor;
        let is_needed = match &descriptor.state {
            LogState::Recovered(outcome) => outcome.damaged_disks.iter().any(|key| self.disks.contains(key)),
            LogState::Active | LogState::Sealing => true,
        };
        Ok(is_needed.then_some(descriptor))
    }

    /// Returns the damaged slots from `floor` on. A lane never skips a slot, so its last one tells which must exist.
    async fn check_lane(&self, lane: usize, floor: u64, depth: Depth) -> Vec<(u64, EngineError)> {
        let get_key = |slot| keys::format_slot_key(self.log_id, lane, slot);
        let (prefix, below_floor) = (keys::format_lane_prefix(self.log_id, lane), floor.checked_sub(1).map(get_key));
        let objects = self.context.store.list_all(REQUESTER, &prefix, below_floor.as_deref()).await;
        let listed: BTreeSet<u64> = objects.iter().filter_map(|object| keys::parse_slot_key(&object.key)).collect();
        let is_sealed = objects.last().is_some_and(|object| object.size == get_seal_size());
        let end = listed.last().map_or(floor, |last| last + u64::from(!is_sealed));
        // A listing can miss a slot that is created while it runs, so only a read shows that one is absent.
        let slots: Vec<u64> = (floor..end).filter(|slot| depth != Depth::Listing || !listed.contains(slot)).collect();
        let checks = slots
            .into_iter()
            .map(|slot| async move { Some((slot, self.check_slot(SlotId { lane, slot }, depth).await.err()?)) });
        stream::iter(checks).buffered(SLOT_READS_PER_LANE).filter_map(std::future::ready).collect().await
    }

    /// Verifies the header, and the records of the disks.
    async fn check_slot(&self, slot: SlotId, depth: Depth) -> Result<()> {
        let mut records = index_slot(self.context, REQUESTER.class, self.log_id, slot).await?;
        records.retain(|record| {
            (depth == Depth::Copies || !record.entry.is_copy) && self.disks.contains(&record.entry.disk_key)
        });
        let Some((first, last)) = records.first().zip(records.last()) else { return Ok(()) };
        let (key, start) = (slot.format_key(self.log_id), first.location.get_range().start);
        let object = self.context.store.get(REQUESTER, &key, Some(start..last.location.get_range().end)).await;
        let bytes = object.ok_or_else(|| EngineError::from_missing_object(&key))?.bytes;
        let verify = move || {
            records.iter().try_for_each(|record| {
                let range = record.location.get_range();
                let range = (range.start - start) as usize..(range.end - start) as usize;
                let (id, name) = (record.entry.id, &record.entry.disk_key.name);
                Record::decode(id, bytes.get(range).unwrap_or_default()).map(drop).map_err(|error| {
                    let cause = format!("generation {} of disk {name}: {error}", id.generation);
                    EngineError::from_damaged_object(&key, cause)
                })
            })
        };
        self.context.environment.run_blocking(verify).await
    }
}
