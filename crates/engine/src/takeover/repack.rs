//! Copies records from a sealed log into packs. This publishes nothing, so any host may do it for a recoverer.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use wakedisk_format::{ChangeSet, DiskId, LogId, PackId, PackPosition, Record, RecordId};
use wakedisk_store::{Class, Requester};

use super::slots::{RecordLocation, SlotId, read_records};
use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::layer::{ChunkView, Layer, get_block_bit, get_chunk_index};
use crate::pack_writer::PackWriter;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LoggedRecord {
    pub id: RecordId,
    /// The original, if it landed.
    pub location: RecordLocation,
    pub other_copies: Vec<RecordLocation>,
}

/// Records with their data in packs. A block that is written again by a later record of the same share names that later
/// data, so a record must be applied together with all later ones of its share.
pub(super) type RepackedRecords = Vec<(RecordId, ChangeSet)>;

/// Some records of one log, in any order.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    pub log_id: LogId,
    pub records: Vec<LoggedRecord>,
}

impl Share {
    /// Returns one result for each disk.
    pub async fn repack(&self, context: &Context) -> Vec<Result<RepackedRecords>> {
        let _permit = context.recoveries.shares.acquire().await;
        let slots = group_by_slot(&self.records);
        let reads = slots.values().map(|records| {
            let locations: Vec<_> = records.iter().map(|record| record.location).collect();
            async move {
                let encoded = read_records(context, Class::Control, self.log_id, &locations).await;
                // Records of a missing slot fail verification later, like damaged ones.
                encoded.unwrap_or_else(|_| vec![Bytes::new(); locations.len()])
            }
        });
        let encoded = join_all(reads).await.into_iter().flatten();
        let mut records: Vec<_> = slots.into_values().flatten().zip(encoded).collect();
        records.sort_unstable_by_key(|(record, _)| record.id);
        let disks = records.chunk_by(|(left, _), (right, _)| left.id.disk_id == right.id.disk_id);
        join_all(disks.map(|records| self.repack_disk(context, records))).await
    }

    /// `records` belong to one disk and epoch, and are in order.
    async fn repack_disk(&self, context: &Context, records: &[(&LoggedRecord, Bytes)]) -> Result<RepackedRecords> {
        let RecordId { disk_id, epoch, .. } = records[0].0.id;
        let requester = Requester { class: Class::Control, owner: disk_id.into() };
        let mut encoded: Vec<_> = records.iter().map(|(record, bytes)| (record.id, bytes.clone())).collect();
        let permit = context.recoveries.decoded_disks.acquire().await;
        let (blocks, outlines) = loop {
            let job_input = encoded.clone();
            match context.environment.run_blocking(move || merge_records(&job_input)).await {
                Ok(merged) => break merged,
                Err(index) => encoded[index].1 = self.read_intact_copy(context, requester, records[index].0).await?,
            }
        };
        let writer = PackWriter { context, requester, is_cached: false };
        let (stored, builder) = writer.store_layer(&blocks, || allocate_pack(context, disk_id, epoch)).await;
        drop((blocks, permit));
        writer.upload_pack(builder).await;
        Ok(outlines.into_iter().map(|outline| (outline.id, outline.locate_blocks(&stored))).collect())
    }

    async fn read_intact_copy(&self, context: &Context, requester: Requester, record: &LoggedRecord) -> Result<Bytes> {
        for copy in std::iter::once(&record.location).chain(&record.other_copies) {
            let key = copy.slot.format_key(self.log_id);
            if let Some(object) = context.store.get(requester, &key, Some(copy.get_range())).await
                && Record::decode(record.id, &object.bytes).is_ok()
            {
                return Ok(object.bytes);
            }
        }
        let cause = format!("no copy of generation {} is intact", record.id.generation);
        Err(EngineError::from_damaged_object(&record.location.slot.format_key(self.log_id), cause))
    }
}

pub(super) fn group_by_slot<'a>(
    records: impl IntoIterator<Item = &'a LoggedRecord>,
) -> BTreeMap<SlotId, Vec<&'a LoggedRecord>> {
    let mut slots: BTreeMap<_, Vec<_>> = BTreeMap::new();
    records.into_iter().for_each(|record| slots.entry(record.location.slot).or_default().push(record));
    slots
}

/// The pack lies above any watermark of `epoch`, and its name is unique among racing hosts.
pub(super) fn allocate_pack(context: &Context, disk_id: DiskId, epoch: u64) -> PackId {
    let sequence = context.environment.generate_random() | PackPosition::FIRST_RECOVERY_SEQUENCE;
    PackId { disk_id, position: PackPosition { epoch, sequence } }
}

/// A record without its data.
struct RecordOutline {
    id: RecordId,
    changes: ChangeSet,
    blocks: Vec<u64>,
}

impl RecordOutline {
    /// Returns all changes of the record, with its blocks at their locations in `stored`.
    fn locate_blocks(&self, stored: &Layer) -> ChangeSet {
        let mut changes = Layer::default();
        changes.apply_change_set(&self.changes);
        for blocks in self.blocks.chunk_by(|left, right| get_chunk_index(*left) == get_chunk_index(*right)) {
            let mask = blocks.iter().fold(0, |mask, block| mask | get_block_bit(*block));
            let mut view = ChunkView::new(get_chunk_index(blocks[0]), mask);
            stored.resolve_view(&mut view);
            view.fragments.into_iter().for_each(|fragment| changes.write_fragment(view.chunk, fragment));
        }
        changes.to_change_set()
    }
}

/// Returns the newest data of each block in `records`, or the index of a record that fails verification.
fn merge_records(records: &[(RecordId, Bytes)]) -> Result<(Layer, Vec<RecordOutline>), usize> {
    let (mut merged, mut outlines) = (Layer::default(), Vec::new());
    for (index, (id, bytes)) in records.iter().enumerate() {
        let Record { changes, blocks } = Record::decode(*id, bytes).map_err(|_| index)?;
        outlines.push(RecordOutline { id: *id, changes, blocks: blocks.iter().map(|(block, _)| *block).collect() });
        blocks.into_iter().for_each(|(block, data)| merged.write_block(block, data));
    }
    Ok((merged, outlines))
}
