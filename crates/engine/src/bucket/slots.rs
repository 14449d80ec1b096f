//! Creates, reads and deletes the slots of a log.

use std::collections::BTreeSet;
use std::sync::Arc;

use az::StrictAs;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::Semaphore;
use wakedisk_format::{
    CommitEntry, CommitHeader, CommitMode, FormatError, GroupEnds, LogId, Record, encode_object, keys,
};
use wakedisk_store::{Class, ListedObject, MAX_KEYS_PER_REQUEST, Requester, Store, WriteOutcome};

use super::header_limits::{HeaderLimits, HeaderPermit};
use super::listing::repair_missing_object;
use super::locations::{RecordLocation, SlotId, SourceId, StoredRecord, compute_read_size, get_span, locate_copies};
use super::{Deleter, Precondition};
use crate::error::{EngineError, Result};
use crate::util::memory::{MemoryBudget, MemoryPool, Reservation};
use crate::util::reread::read_until_confirmed;

/// The seals of about 1,000 logs.
const MAX_SWEPT_PAGE_COUNT: usize = 32;
/// Holds the header of a commit object with about a thousand entries.
const HEADER_READ_SIZE: u64 = 16 << 10;
/// Bounds the whole commit objects that are in memory because their headers are damaged.
const MAX_TRAILER_READ_COUNT: usize = 8;

/// The header of a commit object.
#[derive(Default)]
pub(crate) struct IndexedCommit {
    pub copies: Vec<StoredRecord>,
    /// See [`CommitHeader::Records`].
    pub ends: Vec<u64>,
    pub group_ends: Vec<GroupEnds>,
    pub mode: CommitMode,
}

impl IndexedCommit {
    /// Returns `None` for a seal.
    fn from_header(slot: SlotId, header: CommitHeader, header_size: usize) -> Option<Self> {
        let CommitHeader::Records { entries, ends, group_ends, mode, .. } = header else { return None };
        let copies = locate_copies(SourceId::MainBucket, slot, header_size as u64, entries).collect();
        Some(Self { copies, ends, group_ends, mode })
    }
}

/// Returns the memory for a record's decompressed payload, and for the change set or pack that is built from it.
pub(crate) fn estimate_decoding_size(encoded: &[u8]) -> u64 {
    2 * Record::get_decompressed_size(encoded)
}

fn encode_commit(key: &str, header: &CommitHeader, records: Vec<Bytes>) -> Vec<Bytes> {
    let header = encode_object(key, header);
    let trailer = CommitHeader::encode_trailer(&header).into();
    [header].into_iter().chain(records).chain([trailer]).collect()
}

pub(crate) struct SlotStore {
    store: Arc<Store>,
    pub(super) deleter: Arc<Deleter>,
    memory: Arc<MemoryBudget>,
    trailer_reads: Semaphore,
}

impl SlotStore {
    pub fn new(store: Arc<Store>, deleter: Arc<Deleter>, memory: Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self { store, deleter, memory, trailer_reads: Semaphore::new(MAX_TRAILER_READ_COUNT) })
    }

    pub fn get_store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Writes a commit object, in which `header` describes `records`. Returns false if `slot` has another object.
    pub async fn create_commit(&self, log_id: LogId, slot: SlotId, header: CommitHeader, records: Vec<Bytes>) -> bool {
        let key = slot.format_key(log_id);
        let body = encode_commit(&key, &header, records);
        drop(header);
        matches!(self.store.create(Class::Commit.into(), &key, body).await, WriteOutcome::Written(_))
    }

    /// Like [`Self::create_commit`], for the slot `number` of the log's archive.
    pub async fn create_archive_slot(
        &self,
        log_id: LogId,
        number: u64,
        entries: Vec<CommitEntry>,
        records: Vec<Bytes>,
    ) -> bool {
        let key = SlotId::in_archive(number).format_key(log_id);
        let header = CommitHeader::Records {
            entries,
            ends: Vec::new(),
            store_index: None,
            group_ends: Vec::new(),
            mode: Default::default(),
        };
        let body = encode_commit(&key, &header, records);
        matches!(self.store.create(Class::Control.into(), &key, body).await, WriteOutcome::Written(_))
    }

    /// Returns whether `slot` has a seal afterwards, which may be that of another recoverer, in another format.
    pub async fn create_seal(&self, log_id: LogId, slot: SlotId) -> bool {
        self.create_hedged_seal(log_id, slot, 1).await
    }

    /// Like [`Self::create_seal`], with `copy_count` requests.
    pub async fn create_hedged_seal(&self, log_id: LogId, slot: SlotId, copy_count: usize) -> bool {
        let key = slot.format_key(log_id);
        let seal = encode_object(&key, &CommitHeader::Seal);
        match self.store.create_hedged(Class::Recovery.into(), &key, seal, copy_count).await {
            WriteOutcome::Conflict(object) => {
                matches!(CommitHeader::decode(&key, &object.bytes), Ok((CommitHeader::Seal, _)))
            }
            WriteOutcome::Written(_) | WriteOutcome::Missing => true,
        }
    }

    /// Returns whether `slot` has a seal. The first of `copy_count` reads decides, unless it finds something else.
    pub async fn has_seal(&self, log_id: LogId, slot: SlotId, copy_count: usize) -> bool {
        let key = slot.format_key(log_id);
        let object = self.store.get_hedged(Class::Recovery.into(), &key, Some(0..HEADER_READ_SIZE), copy_count).await;
        object.is_some_and(|object| matches!(CommitHeader::decode(&key, &object.bytes), Ok((CommitHeader::Seal, _))))
            || matches!(self.index_slot(Class::Recovery, log_id, slot).await, Ok(None))
    }

    /// Like [`Self::has_seal`] with one request, for a slot that is normally absent.
    pub async fn find_seal(&self, class: Class, log_id: LogId, slot: SlotId) -> bool {
        let key = slot.format_key(log_id);
        let object = self.store.get(class.into(), &key, Some(0..HEADER_READ_SIZE)).await;
        object.is_some_and(|object| matches!(CommitHeader::decode(&key, &object.bytes), Ok((CommitHeader::Seal, _))))
    }

    /// Lists the slots of all `lane_count` lanes, including seals and slots below the floors.
    pub async fn list_slots(&self, class: Class, log_id: LogId, lane_count: usize) -> Vec<SlotId> {
        let slots = self.list_slot_sizes(class, log_id).await.into_iter().map(|(id, _)| id);
        slots.filter(|id| id.lane < lane_count).collect()
    }

    /// Lists the slots of all lanes, with the size of each object.
    pub async fn list_slot_sizes(&self, class: Class, log_id: LogId) -> Vec<(SlotId, u64)> {
        let objects = self.store.list_all(class.into(), &keys::format_log_prefix(log_id), None).await;
        let parse_object = |object: &ListedObject| {
            let (lane, slot) = keys::parse_lane_and_slot(&object.key)?;
            Some((SlotId { lane, slot }, object.size))
        };
        objects.iter().filter_map(parse_object).collect()
    }

    /// Lists the logs that have a slot larger than a seal, or several slots in one lane that are not all seals. With
    /// `start`, lists only `MAX_SWEPT_PAGE_COUNT` pages from that log on, and continues with the first log after the last.
    pub async fn list_logs_with_commits(&self, class: Class, start: Option<LogId>) -> BTreeSet<LogId> {
        let seal_size = encode_object("", &CommitHeader::Seal).len() as u64;
        let (mut log_ids, mut last_key, mut last_lane) = (BTreeSet::new(), start.map(keys::format_log_prefix), None);
        let mut end_key = None;
        for _ in 0..start.map_or(usize::MAX, |_| MAX_SWEPT_PAGE_COUNT) {
            let page = self.store.list_page(class.into(), "logs/", last_key.as_deref(), MAX_KEYS_PER_REQUEST).await;
            for ListedObject { key, size, .. } in page.objects {
                if let Some((lane, _)) = keys::parse_lane_and_slot(&key)
                    && let Some(log_id) = key.split('/').nth(1).and_then(|id| id.parse::<LogId>().ok())
                {
                    let previous = last_lane.replace(((log_id, lane), size)).filter(|(id, _)| *id == (log_id, lane));
                    if size > seal_size || previous.is_some_and(|(_, other_size)| size.min(other_size) < seal_size) {
                        log_ids.insert(log_id);
                    }
                }
                last_key = Some(key);
            }
            if !page.is_truncated && start.is_some() && end_key.is_none() {
                (last_key, last_lane, end_key) = (None, None, start.map(keys::format_log_prefix));
            } else if !page.is_truncated || end_key.is_some() && last_key >= end_key {
                break;
            }
        }
        log_ids
    }

    pub async fn delete_slots(&self, class: Class, log_id: LogId, slots: &[SlotId], preconditions: &[Precondition]) {
        let slot_keys: Vec<String> = slots.iter().map(|slot| slot.format_key(log_id)).collect();
        self.deleter.delete_keys(class.into(), &slot_keys, preconditions).await;
    }

    pub async fn delete_slot_rounds(&self, log_id: LogId, rounds: BoxStream<'_, (Vec<SlotId>, Vec<Precondition>)>) {
        let format_keys = |(slots, preconditions): (Vec<SlotId>, _)| {
            (slots.iter().map(|slot| slot.format_key(log_id)).collect(), preconditions)
        };
        self.deleter.delete_rounds(Class::Gc.into(), rounds.map(format_keys).boxed()).await;
    }

    /// Removes the `Recovered` log `log_id` from the result of [`super::DescriptorStore::list_logs`].
    pub async fn delete_log_marker(&self, class: Class, log_id: LogId) {
        let preconditions = [Precondition::require_recovered_log(log_id)];
        self.deleter.delete_keys(class.into(), &[keys::format_log_marker_key(log_id)], &preconditions).await;
    }

    /// Lists the slots from `floor` on, in order. The result may lack a slot that is created meanwhile.
    pub async fn list_lane(&self, class: Class, log_id: LogId, lane: usize, floor: u64) -> Vec<u64> {
        self.list_lane_sizes(class, log_id, lane, floor).await.into_iter().map(|(slot, _)| slot).collect()
    }

    /// Like [`Self::list_lane_sizes`], but confirms that the last slot exists. A listing has no checksum, and a seal after
    /// a slot that never existed would leave a gap that makes the log unrecoverable.
    pub async fn list_lane_for_seal(&self, class: Class, log_id: LogId, lane: usize, floor: u64) -> Vec<(u64, u64)> {
        self.confirm_lane_listing(class, log_id, lane, floor, || self.list_lane_sizes(class, log_id, lane, floor)).await
    }

    /// Like [`Self::list_lane_for_seal`], with `list_lane` in place of [`Self::list_lane_sizes`].
    pub async fn confirm_lane_listing<F: Future<Output = Vec<(u64, u64)>>>(
        &self,
        class: Class,
        log_id: LogId,
        lane: usize,
        floor: u64,
        list_lane: impl Fn() -> F,
    ) -> Vec<(u64, u64)> {
        let list_lane = &list_lane;
        let has_slot = |slot| async move {
            let key = keys::format_slot_key(log_id, lane, slot);
            slot >= floor && self.store.get(class.into(), &key, Some(0..1)).await.is_some()
        };
        let list_and_confirm = || async move {
            let listed = list_lane().await;
            let Some(&(slot, _)) = listed.last() else { return (listed, true) };
            (listed, has_slot(slot).await)
        };
        let (mut listed, is_confirmed) =
            read_until_confirmed(list_and_confirm, |(_, is_confirmed)| *is_confirmed).await;
        // A listing that is too short is harmless. A last slot that matches the number of entries has existed.
        while !is_confirmed
            && let Some(&(slot, _)) = listed.last()
            && slot != floor + (listed.len() - 1) as u64
            && !has_slot(slot).await
        {
            listed.pop();
        }
        listed
    }

    /// Like [`Self::list_lane`], with the size of each object.
    pub async fn list_lane_sizes(&self, class: Class, log_id: LogId, lane: usize, floor: u64) -> Vec<(u64, u64)> {
        let below_floor = floor.checked_sub(1).map(|slot| keys::format_slot_key(log_id, lane, slot));
        let prefix = keys::format_lane_prefix(log_id, lane);
        let objects = self.store.list_all(class.into(), &prefix, below_floor.as_deref()).await;
        objects.iter().filter_map(|object| Some((keys::parse_slot_key(&object.key)?, object.size))).collect()
    }

    /// Reads the header of `slot`, or its copy in the trailer if it is damaged. Returns `None` for a seal.
    pub async fn index_slot(&self, class: Class, log_id: LogId, slot: SlotId) -> Result<Option<IndexedCommit>> {
        let (header, encoded) = self.read_header_or_trailer(class, &slot.format_key(log_id)).await?;
        Ok(IndexedCommit::from_header(slot, header, encoded.len()))
    }

    /// Like [`Self::index_slot`], within `limits`. The permit must be dropped before the caller waits for another slot.
    pub async fn index_slot_within_limits(
        &self,
        log_id: LogId,
        slot: SlotId,
        limits: &HeaderLimits,
    ) -> Result<Option<(IndexedCommit, HeaderPermit)>> {
        let (key, _read_permit) = (slot.format_key(log_id), limits.acquire_read_permit().await);
        let (mut header, encoded) = self.read_header_or_trailer(Class::Recovery, &key).await?;
        let CommitHeader::Records { entries, .. } = &header else { return Ok(None) };
        let entry_count = entries.len();
        let permit = match limits.try_acquire_permit(entry_count) {
            Some(permit) => permit,
            // A header waits as it is stored, which takes about a tenth of the memory.
            None => {
                drop(header);
                let permit = limits.acquire_permit(entry_count).await;
                header = CommitHeader::decode(&key, &encoded).expect("encoded has been decoded before").0;
                permit
            }
        };
        Ok(IndexedCommit::from_header(slot, header, encoded.len()).map(|commit| (commit, permit)))
    }

    /// Returns the header of the slot at `key` or its intact copy, decoded and as stored.
    async fn read_header_or_trailer(&self, class: Class, key: &str) -> Result<(CommitHeader, Bytes)> {
        let header = match self.read_header(class, key).await? {
            Ok(header) => Ok(header),
            Err(error @ FormatError::UnsupportedVersion { .. }) => Err(error),
            Err(error) => match self.read_trailer(class, key).await? {
                Ok(copy) => {
                    tracing::warn!(key, %error, "a commit header is damaged; using its copy");
                    Ok(copy)
                }
                Err(newer @ FormatError::UnsupportedVersion { .. }) => Err(newer),
                Err(_) => Err(error),
            },
        };
        header.map_err(|error| EngineError::from_format_error(key, error))
    }

    /// Like [`Self::index_slot`], but fails if either the header or the trailer is damaged.
    pub async fn verify_and_index_slot(
        &self,
        class: Class,
        log_id: LogId,
        slot: SlotId,
    ) -> Result<Option<IndexedCommit>> {
        let key = slot.format_key(log_id);
        let header = self.read_header(class, &key).await?;
        let (header, encoded) = header.map_err(|error| EngineError::from_format_error(&key, error))?;
        let Some(commit) = IndexedCommit::from_header(slot, header, encoded.len()) else { return Ok(None) };
        let records_end = commit.copies.last().map_or(encoded.len() as u64, |copy| copy.location.get_range().end);
        let expected = CommitHeader::encode_trailer(&encoded);
        // The range starts one byte early, so that it is also valid for an object without a trailer.
        let read = || async {
            let range = records_end - 1..records_end + expected.len() as u64;
            Some(self.store.get(class.into(), &key, Some(range)).await?.bytes)
        };
        let is_intact = |bytes: &Option<Bytes>| {
            bytes.as_ref().and_then(|bytes| bytes.get(1..)).is_some_and(|found| found.is_empty() || found == expected)
        };
        if !is_intact(&read_until_confirmed(read, is_intact).await) {
            let message = format!("{key}: the object is truncated, or its trailer differs from its header");
            return Err(EngineError::Damaged(message));
        }
        Ok(Some(commit))
    }

    /// Returns the first section of the slot at `key`, decoded and as stored. The outer error is that of a missing object.
    async fn read_header(&self, class: Class, key: &str) -> Result<Result<(CommitHeader, Bytes), FormatError>> {
        let mut read_size = HEADER_READ_SIZE;
        loop {
            let read_header = || async {
                let bytes = self.store.get(class.into(), key, Some(0..read_size)).await?.bytes;
                Some((CommitHeader::decode(key, &bytes), bytes))
            };
            let is_longer = |error: &FormatError| matches!(*error, FormatError::Truncated { expected, .. } if expected as u64 > read_size);
            let header = read_until_confirmed(read_header, |header| {
                header.as_ref().is_none_or(|(result, _)| result.as_ref().err().is_none_or(is_longer))
            });
            let Some(header) = header.await else {
                repair_missing_object(&self.store, class.into(), key, 0).await?;
                continue;
            };
            match header {
                (Err(FormatError::Truncated { expected, .. }), _) if expected as u64 > read_size => {
                    read_size = expected as u64
                }
                (result, bytes) => return Ok(result.map(|(header, size)| (header, bytes.slice(..size)))),
            }
        }
    }

    /// Returns the header's copy, decoded and as stored. Only the object's size locates it, so this reads the whole object.
    async fn read_trailer(&self, class: Class, key: &str) -> Result<Result<(CommitHeader, Bytes), FormatError>> {
        let _permit = self.trailer_reads.acquire().await;
        let read = || async {
            let bytes = self.store.get(class.into(), key, None).await?.bytes;
            Some((CommitHeader::decode_trailer(key, &bytes), bytes))
        };
        let trailer = read_until_confirmed(read, |trailer| trailer.as_ref().is_none_or(|(result, _)| result.is_ok()));
        let (result, bytes) = trailer.await.ok_or_else(|| EngineError::from_missing_object(key))?;
        // A slice would keep the whole object in memory.
        let copy_header = |size| Bytes::copy_from_slice(&bytes[bytes.len() - size_of::<u32>() - size..][..size]);
        Ok(result.map(|(header, size)| (header, copy_header(size))))
    }

    /// Reserves the memory for one read of each element of `reads`.
    pub async fn reserve_reads(&self, reads: &[Vec<RecordLocation>]) -> Reservation {
        let byte_count =
            reads.iter().map(|locations| compute_read_size(locations.iter().copied())).fold(0, u64::saturating_add);
        self.memory.reserve(MemoryPool::EncodedRecords, byte_count).await
    }

    /// Reads the records at `locations`, which are in one slot, with one GET. Originals lie together at the start of their
    /// slot. The records are not verified, and one that extends beyond the end of the object is empty.
    pub async fn read_records(
        &self,
        requester: Requester,
        log_id: LogId,
        locations: &[RecordLocation],
    ) -> Result<Vec<Bytes>> {
        let Some(first) = locations.first() else { return Ok(Vec::new()) };
        let (key, span) = (first.slot.format_key(log_id), get_span(locations.iter().copied()));
        let bytes = loop {
            match self.store.get(requester, &key, Some(span.clone())).await {
                Some(object) => break object.bytes,
                None => repair_missing_object(&self.store, requester, &key, span.start).await?,
            }
        };
        let slice_record = |location: &RecordLocation| {
            let range = location.get_range();
            let slice = bytes
                .get((range.start - span.start).strict_as::<usize>()..(range.end - span.start).strict_as::<usize>());
            slice.map(|slice| bytes.slice_ref(slice)).unwrap_or_default()
        };
        Ok(locations.iter().map(slice_record).collect())
    }
}
