//! Turns the records of a sealed log into deltas, and releases the log's disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use wakedisk_format::{
    AttachmentId, DiskKey, Head, LogDescriptor, LogId, ManifestRef, PackId, PackPosition, Record, RecordId,
    RecoveryOutcome,
};
use wakedisk_store::{Class, Requester};

use super::seal::{RecordCopy, seal_lane};
use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::heads::{HeadWrite, StoredHead};
use crate::layer::Layer;
use crate::manifest_update::append_delta;
use crate::pack_writer::PackWriter;

const MAX_CONCURRENT_READS: usize = 768;
/// Each delta that is being encoded holds one disk's uncompressed changes in memory.
const MAX_CONCURRENT_DELTAS: usize = 12;

/// One record of a disk.
#[derive(Default)]
struct LoggedRecord {
    /// The original first, if it landed.
    copies: Vec<RecordCopy>,
    /// The bytes of the first copy.
    bytes: Bytes,
}

type DiskRecords = BTreeMap<RecordId, LoggedRecord>;

/// Seals every lane, and swaps the head of each disk with records to its newest generation with no holder. No head
/// is swapped before the boot time `lease_end`.
pub(super) async fn release_disks(
    context: &Arc<Context>,
    log_id: LogId,
    descriptor: &LogDescriptor,
    lease_end: Duration,
) -> Result<RecoveryOutcome> {
    let lanes = descriptor.floors.iter().enumerate().map(|(lane, floor)| seal_lane(context, log_id, lane, *floor));
    let (seals, lane_copies): (Vec<u64>, Vec<Vec<RecordCopy>>) = try_join_all(lanes).await?.into_iter().unzip();
    tracing::debug!(log = %log_id, "sealed and indexed the lanes");
    let mut records_by_disk: BTreeMap<DiskKey, DiskRecords> = BTreeMap::new();
    for copy in lane_copies.into_iter().flatten() {
        let copies = &mut records_by_disk
            .entry(copy.entry.disk_key.clone())
            .or_default()
            .entry(copy.entry.id)
            .or_default()
            .copies;
        copies.insert(if copy.entry.is_copy { copies.len() } else { 0 }, copy);
    }

    // Heads are read only now that no record can be added, so each has the newest epoch that the log knows.
    let heads =
        join_all(records_by_disk.keys().map(|key| context.read_existing_head(Class::Control.into(), key))).await;
    for (stored, records) in heads.iter().zip(records_by_disk.values_mut()) {
        let held_head = stored.as_ref().ok().map(|stored| &stored.head).filter(|head| is_held_by(head, log_id));
        records.retain(|id, _| held_head.is_some_and(|head| id.epoch == head.epoch && id.generation > head.generation));
    }
    let _permit = context.recoveries.replays.acquire().await;
    read_records(context, records_by_disk.values_mut().flat_map(BTreeMap::values_mut).collect()).await;
    tracing::debug!(log = %log_id, disk_count = heads.len(), "read the records");

    let deltas = Semaphore::new(MAX_CONCURRENT_DELTAS);
    let replay = Replay { context, log_id, evicted_attachment: descriptor.evicted_attachment, lease_end, deltas };
    let release =
        async |(stored, records): (Result<StoredHead>, &DiskRecords)| replay.release_disk(stored?, records).await;
    let results = join_all(heads.into_iter().zip(records_by_disk.values()).map(release)).await;
    tracing::debug!(log = %log_id, "swapped the heads");
    let mut damaged_disks = Vec::new();
    for (key, result) in records_by_disk.into_keys().zip(results) {
        if let Err(error) = result {
            // Slots are also missing if another host has finished the recovery meanwhile.
            tracing::warn!(disk = %key.name, log = %log_id, %error, "cannot replay the disk's records");
            damaged_disks.push(key);
        }
    }
    // Disks without records are released by the `Recovered` state itself, so that must wait for the lease too.
    replay.wait_for_lease_end().await;
    Ok(RecoveryOutcome { seals, damaged_disks })
}

fn is_held_by(head: &Head, log_id: LogId) -> bool {
    head.holder.as_ref().is_some_and(|holder| holder.log_id == log_id)
}

/// Reads the first copy of each record, with one GET per slot. Originals lie together at the start of their slot.
async fn read_records(context: &Context, records: Vec<&mut LoggedRecord>) {
    let mut records_by_slot: BTreeMap<Arc<str>, Vec<&mut LoggedRecord>> = BTreeMap::new();
    for record in records {
        records_by_slot.entry(record.copies[0].slot_key.clone()).or_default().push(record);
    }
    let reads: Vec<_> = records_by_slot.into_iter().map(|(key, records)| read_slot(context, key, records)).collect();
    stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS).collect().await
}

async fn read_slot(context: &Context, key: Arc<str>, records: Vec<&mut LoggedRecord>) {
    let start = records.iter().map(|record| record.copies[0].bytes.start).min().unwrap_or_default();
    let end = records.iter().map(|record| record.copies[0].bytes.end).max().unwrap_or_default();
    let Some(object) = context.store.get(Class::Control.into(), &key, Some(start..end)).await else { return };
    for record in records {
        let range = (record.copies[0].bytes.start - start) as usize..(record.copies[0].bytes.end - start) as usize;
        // Missing bytes fail verification later, like damaged ones.
        record.bytes = object.bytes.get(range).map(|bytes| object.bytes.slice_ref(bytes)).unwrap_or_default();
    }
}

struct Replay<'a> {
    context: &'a Context,
    log_id: LogId,
    evicted_attachment: Option<AttachmentId>,
    lease_end: Duration,
    deltas: Semaphore,
}

impl Replay<'_> {
    async fn wait_for_lease_end(&self) {
        while let Some(remaining) = self.lease_end.checked_sub(self.context.environment.get_boot_time())
            && !remaining.is_zero()
        {
            tokio::time::sleep(remaining).await;
        }
    }

    /// The head is swapped even if no record extends it. Otherwise the old holder could close a gap in its chain
    /// with a checkpoint, and acknowledge later records that this recovery has discarded.
    async fn release_disk(&self, mut stored: StoredHead, records: &DiskRecords) -> Result<()> {
        let requester = Requester { class: Class::Control, owner: stored.head.id.into() };
        while is_held_by(&stored.head, self.log_id) {
            let (generation, manifest) = self.write_delta(requester, &stored.head, records).await?;
            let mut head = Head { holder: None, generation, manifest, ..stored.head.clone() };
            if self.evicted_attachment == Some(head.attachment_id) {
                head.attachment_id = self.context.environment.generate_id();
            }
            self.wait_for_lease_end().await;
            let (HeadWrite::Written(current) | HeadWrite::Conflict(current)) =
                self.context.swap_head(requester, &stored, head).await?;
            stored = current;
        }
        Ok(())
    }

    /// Copies the unbroken chain of records after the head's generation into new packs. Returns the chain's last
    /// generation with its manifest.
    async fn write_delta(
        &self,
        requester: Requester,
        head: &Head,
        records: &DiskRecords,
    ) -> Result<(u64, ManifestRef)> {
        let ids =
            (head.generation + 1..).map(|generation| RecordId { disk_id: head.id, epoch: head.epoch, generation });
        let mut chain: Vec<(RecordId, Bytes)> =
            ids.map_while(|id| Some((id, records.get(&id)?.bytes.clone()))).collect();
        let Some(generation) = chain.last().map(|(id, _)| id.generation) else {
            return Ok((head.generation, head.manifest.clone()));
        };
        let permit = self.deltas.acquire().await;
        let changes = loop {
            let job_chain = chain.clone();
            match self.context.environment.run_blocking(move || merge_records(&job_chain)).await {
                Ok(changes) => break changes,
                Err(index) => chain[index].1 = self.read_intact_copy(requester, &records[&chain[index].0]).await?,
            }
        };
        let allocate_pack = || {
            let sequence = self.context.environment.generate_random() | PackPosition::FIRST_RECOVERY_SEQUENCE;
            PackId { disk_id: head.id, position: PackPosition { epoch: head.epoch, sequence } }
        };
        let writer = PackWriter { context: self.context, requester, is_cached: false };
        let (stored_changes, mut builder) = writer.store_layer(&changes, allocate_pack).await;
        drop((changes, permit));
        let manifest = append_delta(&head.manifest, &stored_changes, &mut builder);
        writer.upload_pack(builder).await;
        Ok((generation, manifest))
    }

    async fn read_intact_copy(&self, requester: Requester, record: &LoggedRecord) -> Result<Bytes> {
        for copy in &record.copies {
            if let Some(object) = self.context.store.get(requester, &copy.slot_key, Some(copy.bytes.clone())).await
                && Record::decode(copy.entry.id, &object.bytes).is_ok()
            {
                return Ok(object.bytes);
            }
        }
        let RecordCopy { entry, slot_key, .. } = &record.copies[0];
        let cause = format!("no copy of generation {} of disk {} is intact", entry.id.generation, entry.disk_key.name);
        Err(EngineError::from_damaged_object(slot_key, cause))
    }
}

/// Returns the combined changes, or the index of a record that fails verification.
fn merge_records(chain: &[(RecordId, Bytes)]) -> Result<Layer, usize> {
    let mut changes = Layer::default();
    for (index, (id, bytes)) in chain.iter().enumerate() {
        let record = Record::decode(*id, bytes).map_err(|_| index)?;
        changes.apply_change_set(&record.changes);
        record.blocks.into_iter().for_each(|(block, data)| changes.write_block(block, data));
    }
    Ok(changes)
}
