//! Copies records from a sealed log into packs. This publishes nothing, so any host may do it for a recoverer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use az::StrictAs;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use wakedisk_format::{
    ChangeSet, DiskId, FormatError, LogId, LogStoreAddress, PackBuilder, PackId, Record, RecordDecoder, RecordId,
    SectionCipher,
};
use wakedisk_store::{Class, Pool, Requester};

use super::Recoverer;
use super::record_keys::RecordKeys;
use super::source::LogSources;
use super::uploads::{EncodedPacks, PackUploads, allocate_pack, upload_packs};
use crate::bucket::{ReadUnit, RecordLocation, SlotId, estimate_decoding_size, get_max_slot_read_count};
use crate::error::{EngineError, Result};
use crate::packs::layer::{ChunkView, Layer, get_block_bit, get_chunk_index};
use crate::packs::page_cache::Page;
use crate::packs::writer::PackWriter;
use crate::tenants::DiskKeys;
use crate::util::memory::{MemoryPool, Reservation};
use crate::util::reread::read_until_confirmed;

/// The bytes of change sets that a share's result may hold for each record.
const RESULT_SIZE_PER_RECORD: u64 = 256;
/// Beyond that, the disks of one share may together use `memory_limit` divided by this.
const EXTRA_RESULT_DIVISOR: u64 = 256;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LoggedRecord {
    pub id: RecordId,
    pub dependency_count: u32,
    /// The original, if it landed.
    pub location: RecordLocation,
    pub other_copies: Vec<RecordLocation>,
}

impl LoggedRecord {
    pub fn has_copy_on_servers(&self) -> bool {
        self.location.is_on_servers() || self.other_copies.iter().any(RecordLocation::is_on_servers)
    }
}

/// Records with their data in packs. A record omits the blocks that a later record of the same share writes again, so it
/// must be applied together with all later ones of its share.
pub(super) type RepackedRecords = Vec<(RecordId, ChangeSet)>;

/// Some whole [sequences](split_into_sequences) of one log, oldest first.
#[derive(Serialize, Deserialize)]
pub(super) struct RepackShare {
    pub log_id: LogId,
    pub log_stores: Vec<LogStoreAddress>,
    pub records: Vec<LoggedRecord>,
}

impl RepackShare {
    /// Passes `handle_result` a result for each disk and epoch of each batch. The recoverer holds the results of all shares at once, so a
    /// disk whose change sets are too large gets an error, and is left to [`Repacker::stream_chain`].
    pub async fn repack_each(&self, repacker: Repacker<'_>, handle_result: impl Fn(Result<RepackedRecords>)) {
        let recoverer = repacker.recoverer;
        let remaining_bytes = &AtomicU64::new(recoverer.config.memory_limit / EXTRA_RESULT_DIVISOR);
        let (batches, handle_result) = (repacker.split_into_batches(&self.records), &handle_result);
        let results = batches.into_iter().map(|batch| async move {
            let mut disks: BTreeMap<(DiskId, u64), Vec<_>> = BTreeMap::new();
            for encoded in repacker.read_batch(batch).await {
                let RecordId { disk_id, epoch, .. } = encoded.record.id;
                disks.entry((disk_id, epoch)).or_default().push(encoded);
            }
            let repack_disk = |records| repacker.collect_disk(records, remaining_bytes).map(handle_result);
            join_all(disks.into_values().map(repack_disk)).await;
        });
        join_all(results).await;
    }

    /// Returns the results of [`Self::repack_each`].
    pub async fn repack(&self, repacker: Repacker<'_>) -> Vec<Result<RepackedRecords>> {
        let results = Mutex::new(Vec::new());
        self.repack_each(repacker, |result| results.lock().push(result)).await;
        results.into_inner()
    }
}

/// The spans of two batches fit in the pool.
pub(super) fn get_max_batch_size(recoverer: &Recoverer) -> u64 {
    recoverer.memory.get_pool_size() / 2
}

/// The range of each slot that reading some records takes.
#[derive(Default)]
pub(super) struct SlotSpans {
    spans: BTreeMap<SlotId, Range<u64>>,
    pub byte_count: u64,
}

impl SlotSpans {
    pub fn add_records(&mut self, records: &[&LoggedRecord]) {
        for record in records {
            if record.location.is_on_servers() {
                self.byte_count += u64::from(record.location.length);
                continue;
            }
            let range = record.location.get_range();
            let span = self.spans.entry(record.location.slot).or_insert(range.start..range.start);
            let extended = span.start.min(range.start)..span.end.max(range.end);
            self.byte_count = self.byte_count.saturating_add((span.start - extended.start) + (extended.end - span.end));
            *span = extended;
        }
    }
}

/// A record that has been read, and not verified.
pub(super) struct EncodedRecord<'a> {
    record: &'a LoggedRecord,
    pub bytes: Bytes,
    _batch_reservation: Arc<Reservation>,
}

/// Consecutive groups of one disk's records, each with the reservation for its change sets.
type GroupStream<'a> = BoxStream<'a, Result<(RepackedRecords, Reservation)>>;

/// Reads records in *batches*, bounded by stored size, and decodes them in *groups*, bounded by decompressed size.
/// Both consist of whole sequences.
#[derive(Clone, Copy)]
pub(super) struct Repacker<'a> {
    pub recoverer: &'a Arc<Recoverer>,
    pub sources: &'a Arc<LogSources>,
    pub keys: &'a Arc<RecordKeys>,
    /// Results are returned before their packs are stored.
    pub uploads: &'a PackUploads,
}

impl<'a> Repacker<'a> {
    /// `locations` have one [`ReadUnit`], and are not empty.
    async fn read_records(self, requester: Requester, locations: &[RecordLocation]) -> Result<Vec<Bytes>> {
        let (source, locations) = (self.sources.get_source(locations[0].source)?, locations.to_vec());
        // One thread would take longer to receive a batch than the store takes to answer.
        let read = async move { source.read_records(requester, &locations).await };
        self.recoverer.supervisor.run_in_task("record read", read).await
    }

    /// Repacks `records`, which belong to one disk and epoch and are in order. The caller must drop each item before
    /// it waits for the next.
    pub fn stream_chain(self, records: Vec<&'a LoggedRecord>) -> GroupStream<'a> {
        let batches = stream::iter(self.split_into_batches(records)).then(move |batch| self.read_batch(batch));
        batches.flat_map(move |records| self.stream_groups(records)).boxed()
    }

    /// Splits `records`, in order, by [`get_max_batch_size`]. Each batch costs a PUT per disk.
    fn split_into_batches(self, records: impl IntoIterator<Item = &'a LoggedRecord>) -> Vec<Vec<&'a LoggedRecord>> {
        let (mut batches, mut spans) = (Vec::<Vec<_>>::new(), SlotSpans::default());
        for sequence in split_into_sequences(records, |record| record.dependency_count) {
            spans.add_records(&sequence);
            match batches.last_mut() {
                Some(batch) if spans.byte_count <= get_max_batch_size(self.recoverer) => batch.extend(sequence),
                _ => {
                    spans = SlotSpans::default();
                    spans.add_records(&sequence);
                    batches.push(sequence);
                }
            }
        }
        batches
    }

    /// Returns the records of `batch` in the order of their ids.
    pub async fn read_batch(self, batch: Vec<&'a LoggedRecord>) -> Vec<EncodedRecord<'a>> {
        let slots = group_by_read_unit(batch);
        let locations: Vec<Vec<_>> =
            slots.values().map(|records| records.iter().map(|record| record.location).collect()).collect();
        let reservation = Arc::new(self.recoverer.slots.reserve_reads(&locations).await);
        let read_permits = &Semaphore::new(get_max_slot_read_count(&self.recoverer.memory));
        let reads = locations.into_iter().map(|locations| async move {
            let _permit = read_permits.acquire().await;
            let encoded = self.read_records(Class::Recovery.into(), &locations).await;
            self.uploads.work.record_step();
            // Records of a missing slot fail verification later, like damaged ones.
            encoded.unwrap_or_else(|_| vec![Bytes::new(); locations.len()])
        });
        let encoded = join_all(reads).await.into_iter().flatten();
        let attach_bytes = |(record, bytes)| EncodedRecord { record, bytes, _batch_reservation: reservation.clone() };
        let mut records: Vec<_> = slots.into_values().flatten().zip(encoded).map(attach_bytes).collect();
        records.sort_unstable_by_key(|encoded| encoded.record.id);
        tracing::debug!(log = %self.sources.log_id, record_count = records.len(), "read a batch of records");
        records
    }

    /// Takes what the change sets need beyond [`RESULT_SIZE_PER_RECORD`] from `remaining_bytes`, or fails.
    async fn collect_disk(
        self,
        records: Vec<EncodedRecord<'a>>,
        remaining_bytes: &AtomicU64,
    ) -> Result<RepackedRecords> {
        self.uploads.yield_to_urgent_disk(records[0].record.id.disk_id).await;
        let (mut groups, mut repacked) = (self.stream_groups(records), Vec::new());
        while let Some((group, _reservation)) = groups.try_next().await? {
            let size = compute_result_size(&group);
            let excess_bytes = size.saturating_sub(group.len() as u64 * RESULT_SIZE_PER_RECORD);
            if remaining_bytes.fetch_update(Relaxed, Relaxed, |remaining| remaining.checked_sub(excess_bytes)).is_err()
            {
                return Err(EngineError::Conflict(format!("change sets of {size} bytes exceed the limit of a share")));
            }
            repacked.extend(group);
        }
        Ok(repacked)
    }

    /// `records` belong to one disk and epoch, and are in order.
    fn stream_groups(self, records: Vec<EncodedRecord<'a>>) -> GroupStream<'a> {
        let memory = &self.recoverer.memory;
        let mut groups: Vec<(Vec<_>, u64)> = Vec::new();
        for sequence in split_into_sequences(records, |encoded| encoded.record.dependency_count) {
            let size = sequence.iter().map(|encoded| estimate_decoding_size(&encoded.bytes)).sum();
            match groups.last_mut() {
                Some((group, group_size)) if *group_size + size <= memory.get_pool_size() / 4 => {
                    group.extend(sequence);
                    *group_size += size;
                }
                _ => groups.push((sequence, size)),
            }
        }
        // Reserving in order keeps a finished group from holding memory that an earlier group waits for.
        stream::iter(groups)
            .then(move |(group, size)| async move { (group, memory.reserve(MemoryPool::DecodedRecords, size).await) })
            .map(move |(group, reservation)| self.repack_group(group, reservation))
            .buffered(usize::MAX)
            .boxed()
    }

    async fn repack_group(
        self,
        records: Vec<EncodedRecord<'a>>,
        reservation: Reservation,
    ) -> Result<(RepackedRecords, Reservation)> {
        let (logged, RecordId { disk_id, epoch, .. }) =
            (Vec::from_iter(records.iter().map(|encoded| encoded.record)), records[0].record.id);
        let ids = std::iter::repeat_with(|| allocate_pack(self.recoverer, disk_id, epoch));
        // A repeated encoding must give the same bytes, so the group keeps its key and salt.
        let cipher = self.keys.get_keys(disk_id)?.create_cipher(&*self.recoverer.environment);
        let (repacked, mut builders, mut reservation) = self.encode_group(records, reservation, &cipher, ids).await?;
        let result_reservation = reservation.split_off(compute_result_size(&repacked));
        if let Some(open_packs) = self.uploads.open_packs.as_ref().filter(|_| builders.len() == 1) {
            builders = Vec::from_iter(open_packs.try_insert(self.recoverer, builders.remove(0), logged.len()).await);
        }
        if builders.is_empty() {
            return Ok((repacked, result_reservation));
        }
        let encoded = EncodedPacks::new(builders, reservation);
        let records = Vec::from_iter(logged.into_iter().cloned());
        let (recoverer, sources, keys) = (self.recoverer.clone(), self.sources.clone(), self.keys.clone());
        let failure = self.uploads.get_disk_failure(disk_id);
        self.uploads.start_upload(self.recoverer, disk_id, async move {
            let repacker =
                Repacker { recoverer: &recoverer, sources: &sources, keys: &keys, uploads: &PackUploads::new(None) };
            upload_packs(&recoverer, &failure, encoded, |ids| repacker.encode_group_again(&records, &cipher, ids)).await
        });
        Ok((repacked, result_reservation))
    }

    /// Reads the `records` of a group from the log again, and returns their packs under `ids`.
    async fn encode_group_again(
        self,
        records: &'a [LoggedRecord],
        cipher: &Option<SectionCipher>,
        ids: Vec<PackId>,
    ) -> Result<EncodedPacks> {
        let records = self.read_batch(records.iter().collect()).await;
        let size = records.iter().map(|encoded| estimate_decoding_size(&encoded.bytes)).sum();
        let reservation = self.recoverer.memory.reserve(MemoryPool::DecodedRecords, size).await;
        let (_, builders, reservation) = self.encode_group(records, reservation, cipher, ids.into_iter()).await?;
        Ok(EncodedPacks::new(builders, reservation))
    }

    /// Returns the group's change sets, its packs, which take their ids from `ids`, and what both need of `reservation`.
    async fn encode_group(
        self,
        mut records: Vec<EncodedRecord<'a>>,
        mut reservation: Reservation,
        cipher: &Option<SectionCipher>,
        ids: impl Iterator<Item = PackId>,
    ) -> Result<(RepackedRecords, Vec<PackBuilder>, Reservation)> {
        let (recoverer, disk_id) = (self.recoverer, records[0].record.id.disk_id);
        let requester = Requester { class: Class::Recovery, owner: disk_id.into() };
        let keys = self.keys.get_keys(disk_id)?;
        let (blocks, outlines) = loop {
            let job_keys = keys.clone();
            let input: Vec<_> = records.iter().map(|encoded| (encoded.record.id, encoded.bytes.clone())).collect();
            // The job owns the reservation, because it keeps running if this future is dropped.
            let result;
            (result, reservation) = recoverer
                .environment
                .run_job(Pool::Recovery, move || (merge_records(&job_keys, &input), reservation))
                .await;
            match result {
                Ok(merged) => break merged,
                Err((index, error)) => {
                    let EncodedRecord { record, bytes, .. } = &mut records[index];
                    let result = self.read_intact_copy(requester, record).await.and_then(|intact_bytes| {
                        let describe_error =
                            || record.location.describe_record_error(self.sources.log_id, record.id, error);
                        (intact_bytes != *bytes).then_some(intact_bytes).ok_or_else(describe_error)
                    });
                    *bytes = result.inspect_err(|_| _ = self.sources.unreadable_records.lock().insert(record.id))?;
                }
            }
        };
        drop(records);
        let writer = PackWriter { packs: &recoverer.packs, requester, is_cached: false };
        let groups = writer.split_into_packs(&blocks).into_iter().zip(ids);
        let (builders, fragments): (Vec<_>, Vec<_>) =
            join_all(groups.map(|(group, id)| writer.encode_with_cipher(&keys, cipher.clone(), id, group)))
                .await
                .into_iter()
                .unzip();
        let stored = blocks.with_stored_blocks(fragments.into_iter().flatten());
        drop(blocks);
        let repacked = outlines.into_iter().map(|outline| (outline.id, outline.locate_blocks(&stored))).collect();
        tracing::trace!(log = %self.sources.log_id, %disk_id, "encoded a group of records");
        reservation.resize(builders.iter().map(PackBuilder::get_size).sum::<u64>() + compute_result_size(&repacked));
        Ok((repacked, builders, reservation))
    }

    pub async fn read_intact_copy(self, requester: Requester, record: &LoggedRecord) -> Result<Bytes> {
        let mut first_error = None;
        for copy in std::iter::once(&record.location).chain(&record.other_copies) {
            let read_copy = async {
                let read = || async { Ok(self.read_records(requester, &[*copy]).await?.remove(0)) };
                let is_intact =
                    |result: &Result<Bytes>| result.iter().all(|bytes| Record::verify(record.id, bytes).is_ok());
                let encoded = read_until_confirmed(read, is_intact).await?;
                let result = Record::verify(record.id, &encoded);
                result
                    .map(|()| encoded)
                    .map_err(|error| copy.describe_record_error(self.sources.log_id, record.id, error))
            };
            match read_copy.await {
                Err(error @ EngineError::Damaged(_)) => _ = first_error.get_or_insert(error),
                result => return result,
            }
        }
        Err(first_error.expect("a record has at least one copy"))
    }
}

pub(super) fn compute_result_size(repacked: &RepackedRecords) -> u64 {
    repacked.iter().map(|(_, changes)| changes.get_memory_size() as u64).sum()
}

/// Splits `records` into *sequences*: the shortest slices in which no record depends on one outside. Each record must
/// directly follow those that it depends on.
pub(super) fn split_into_sequences<T>(
    records: impl IntoIterator<Item = T>,
    get_dependency_count: impl Fn(&T) -> u32,
) -> Vec<Vec<T>> {
    let mut sequences: Vec<Vec<T>> = Vec::new();
    for record in records {
        let dependency_count = get_dependency_count(&record).strict_as::<usize>();
        let mut sequence = vec![record];
        while let Some(mut earlier) = sequences.pop_if(|_| sequence.len() <= dependency_count) {
            earlier.append(&mut sequence);
            sequence = earlier;
        }
        sequences.push(sequence);
    }
    sequences
}

pub(super) fn group_by_read_unit<'a>(
    records: impl IntoIterator<Item = &'a LoggedRecord>,
) -> BTreeMap<ReadUnit, Vec<&'a LoggedRecord>> {
    let mut slots: BTreeMap<_, Vec<_>> = BTreeMap::new();
    records.into_iter().for_each(|record| slots.entry(record.location.get_read_unit()).or_default().push(record));
    slots
}

/// A record without its data.
struct RecordOutline {
    id: RecordId,
    changes: ChangeSet,
    blocks: Vec<u64>,
}

impl RecordOutline {
    /// Returns all changes of the record, with its blocks at their locations in `stored`. Within a chunk, their
    /// fragments come last, so they take precedence in [`Layer::apply_change_set`].
    fn locate_blocks(self, stored: &Layer) -> ChangeSet {
        let mut located = Vec::new();
        for blocks in self.blocks.chunk_by(|left, right| get_chunk_index(*left) == get_chunk_index(*right)) {
            let mask = blocks.iter().fold(0, |mask, block| mask | get_block_bit(*block));
            let mut view = ChunkView::new(get_chunk_index(blocks[0]), mask);
            stored.resolve_view(&mut view);
            located.extend(view.fragments.iter().map(|fragment| (view.chunk, fragment.location, fragment.masks)));
        }
        located.sort_by_key(|(chunk, ..)| *chunk);
        let (mut logged, mut located) = (self.changes.fragments.iter().peekable(), located.into_iter().peekable());
        let merged = std::iter::from_fn(|| {
            logged.next_if(|entry| located.peek().is_none_or(|next| entry.0 <= next.0)).or_else(|| located.next())
        });
        ChangeSet { fragments: merged.collect(), zeroed: self.changes.zeroed }
    }
}

/// Returns the newest data of each block in `records`, or the index of a record that fails verification.
fn merge_records(
    keys: &DiskKeys,
    records: &[(RecordId, Bytes)],
) -> Result<(Layer, Vec<RecordOutline>), (usize, FormatError)> {
    let (mut merged, mut outlines, mut decoder) = (Layer::default(), Vec::new(), RecordDecoder::default());
    for (index, (id, bytes)) in records.iter().enumerate() {
        let Record { changes, blocks } = decoder
            .decode_record_with_key(*id, bytes, keys.select_record_key(bytes).as_deref())
            .map_err(|error| (index, error))?;
        outlines.push(RecordOutline { id: *id, changes, blocks: blocks.iter().map(|(block, _)| *block).collect() });
        blocks.into_iter().for_each(|(block, data)| merged.write_block(block, data));
    }
    let mut later_blocks = FxHashSet::default();
    outlines.iter_mut().rev().for_each(|outline| outline.blocks.retain(|block| later_blocks.insert(*block)));
    Ok((merged, outlines))
}
