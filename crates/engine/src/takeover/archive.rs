//! Copies the records that a takeover cannot replay into the main bucket as they are stored, which needs no key. A
//! `Recovered` log then needs neither its log servers nor its log stores. See `journal/log-archive.md`.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{CommitEntry, DiskKey, Features, LogArchive, LogDescriptor, LogId, Record, RecoveryOutcome};
use wakedisk_store::Class;

use super::index::LogIndex;
use super::outline::DiskOutline;
use super::progress::Takeover;
use super::progress::skip_damage;
use super::records::DiskRecords;
use super::repack::{LoggedRecord, Repacker, SlotSpans};
use super::{Goal, Recoverer};
use crate::bucket::SlotId;
use crate::error::{EngineError, Result};
use crate::protocol::descriptor::copy_without_sources;

/// A slot of the archive is the result of reading about this many bytes, or the pool size divided by `POOL_DIVISOR`.
const MAX_READ_SIZE: u64 = 8 << 20;
const POOL_DIVISOR: u64 = 32;
const MAX_RECORDS_PER_SLOT: usize = 4096;
const CONCURRENT_SLOT_COUNT: usize = 8;

/// The part of a log that one replay reads, and the disks that it leaves to the replay of the other part.
#[derive(Default)]
pub(super) struct ReplayScope {
    pub excluded_disks: BTreeSet<DiskKey>,
    pub archive_slots: Vec<u64>,
}

impl ReplayScope {
    /// Returns the scope of the archived disks of `outcome`, with a copy of `descriptor` that has no other source of records.
    pub fn select_archive(descriptor: &LogDescriptor, outcome: &RecoveryOutcome) -> (Self, LogDescriptor) {
        let excluded_disks = outcome.iter_unarchived_disks().cloned().collect();
        let scope = Self { excluded_disks, archive_slots: outcome.archive.slots.clone() };
        (scope, copy_without_sources(descriptor))
    }

    /// Returns the scope of the disks that are not archived.
    pub fn select_original(descriptor: &LogDescriptor) -> Self {
        let archived_disks = descriptor.get_archive().into_iter().flat_map(|archive| &archive.disks);
        Self { excluded_disks: archived_disks.cloned().collect(), archive_slots: Vec::new() }
    }

    /// Adds the records of `archive_slots` to `index`.
    pub async fn index_archive(
        &self,
        recoverer: &Recoverer,
        log_id: LogId,
        index: &Mutex<LogIndex>,
        is_salvage: bool,
    ) -> Result<()> {
        let index_slot = |slot: SlotId| async move {
            let commit = recoverer.index_slot(&recoverer.slots, log_id, slot, index).await?;
            let (commit, _permit) = commit.ok_or_else(|| EngineError::from_missing_object(&slot.format_key(log_id)))?;
            index.lock().insert_copies(commit.copies);
            Ok(())
        };
        let reads = Vec::from_iter(self.archive_slots.iter().map(|slot| index_slot(SlotId::in_archive(*slot))));
        let results = stream::iter(reads).buffer_unordered(usize::MAX);
        results.map(|result| skip_damage(is_salvage, result).map(drop)).try_collect().await
    }
}

/// A disk that a takeover has failed to release.
pub(super) struct HeldDisk<'a> {
    pub key: &'a DiskKey,
    pub records: &'a DiskRecords,
    pub outline: Option<&'a DiskOutline>,
}

/// Rule `ArchiveHeldRecords`. The result takes effect with the swap to `Recovered`.
pub(super) async fn archive_disks(
    repacker: Repacker<'_>,
    takeover: &Takeover,
    descriptor: &LogDescriptor,
    disks: &[HeldDisk<'_>],
) -> LogArchive {
    let has_groups = !descriptor.lane_groups.is_empty() || !descriptor.server_groups.is_empty();
    if disks.is_empty() || !has_groups || takeover.goal == Goal::Repair {
        return LogArchive::default();
    }
    // A host of format 4 would repair from the log stores, and report the deleted slots as damage.
    if !descriptor.features.contains(Features::WRITES_FORMAT_5)
        && !repacker.recoverer.gate.confirm_format_5().await.unwrap_or(false)
    {
        return LogArchive::default();
    }
    let archive = LogArchive { disks: disks.iter().map(|disk| disk.key.clone()).collect(), slots: Vec::new() };
    let archiver = Archiver { repacker, takeover, archive: archive.into() };
    // Rule `ArchiveRecordsAfterGaps`: the head stays with the holder, whose late checkpoint can close a gap.
    let records = disks.iter().flat_map(|disk| disk.records.values().map(|record| (disk.key, record)));
    archiver.copy_records(records.collect()).await;
    for disk in disks {
        if let Some(outline) = disk.outline
            && let Err(error) = archiver.copy_outlined_records(disk.key, outline).await
        {
            archiver.exclude_disk(disk.key, &error);
        }
    }
    let archive = archiver.archive.into_inner();
    let (disk_count, slot_count) = (archive.disks.len(), archive.slots.len());
    tracing::info!(log = %takeover.log_id, disk_count, slot_count, "copied the records of held disks to the main bucket");
    archive
}

struct Archiver<'a> {
    repacker: Repacker<'a>,
    takeover: &'a Takeover,
    archive: Mutex<LogArchive>,
}

impl Archiver<'_> {
    /// Rule `ArchiveOnlyIntactDisks`: a server or log store that is down may have an intact copy.
    fn exclude_disk(&self, key: &DiskKey, error: &EngineError) {
        if self.archive.lock().disks.extract_if(.., |other| other == key).count() > 0 {
            let log_id = self.takeover.log_id;
            tracing::warn!(disk = %key.name, log = %log_id, %error, "the disk still needs its log servers or log stores");
        }
    }

    async fn copy_outlined_records(&self, key: &DiskKey, outline: &DiskOutline) -> Result<()> {
        let mut next_id = outline.find_next_record(None);
        while let Some(first_id) = next_id {
            let window = outline.read_window(self.repacker, first_id).await?;
            self.copy_records(window.iter().map(|record| (key, record)).collect()).await;
            next_id = outline.find_next_record(Some(window.last().map_or(first_id, |record| record.id)));
        }
        Ok(())
    }

    async fn copy_records(&self, mut records: Vec<(&DiskKey, &LoggedRecord)>) {
        let recoverer = self.repacker.recoverer;
        let max_read_size = (recoverer.memory.get_pool_size() / POOL_DIVISOR).min(MAX_READ_SIZE);
        records.sort_by_key(|(_, record)| (record.location.get_read_unit(), record.location.slot));
        let (mut batches, mut spans) = (Vec::<Vec<_>>::new(), SlotSpans::default());
        for (key, record) in records {
            if batches.last().is_none_or(|batch| batch.len() == MAX_RECORDS_PER_SLOT)
                || spans.byte_count >= max_read_size
            {
                batches.push(Vec::new());
                spans = SlotSpans::default();
            }
            spans.add_records(&[record]);
            batches.last_mut().expect("a batch was pushed").push((key, record));
        }
        let copies = Vec::from_iter(batches.into_iter().map(|batch| self.copy_batch(batch)));
        stream::iter(copies).buffer_unordered(CONCURRENT_SLOT_COUNT).collect::<()>().await;
    }

    async fn copy_batch(&self, mut batch: Vec<(&DiskKey, &LoggedRecord)>) {
        let (repacker, recoverer) = (self.repacker, self.repacker.recoverer);
        batch.sort_by_key(|(_, record)| record.id);
        let encoded = repacker.read_batch(batch.iter().map(|(_, record)| *record).collect()).await;
        let (mut entries, mut records) = (Vec::new(), Vec::new());
        for ((key, record), encoded) in batch.into_iter().zip(&encoded) {
            let result = match Record::verify(record.id, &encoded.bytes) {
                Ok(()) => Ok(encoded.bytes.clone()),
                Err(_) if !self.archive.lock().disks.contains(key) => continue,
                Err(_) => repacker.read_intact_copy(Class::Recovery.into(), record).await,
            };
            match result {
                Ok(bytes) => {
                    entries.push(CommitEntry::new(key.clone(), record.id, &bytes, false));
                    records.push(bytes);
                }
                Err(error) => self.exclude_disk(key, &error),
            }
        }
        // Racing recoverers can see different records, so each draws its own slots.
        while !records.is_empty() {
            let slot = recoverer.environment.generate_random();
            if recoverer.slots.create_archive_slot(self.takeover.log_id, slot, entries.clone(), records.clone()).await {
                self.archive.lock().slots.push(slot);
                return self.takeover.record_progress();
            }
        }
    }
}
