//! Turns the records of a sealed log into deltas, and releases the log's disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rustc_hash::FxHashSet;
use wakedisk_format::{
    AttachmentId, ChangeSet, DiskKey, Head, LogDescriptor, LogId, ManifestRef, PackBuilder, RecordId, RecoveryOutcome,
};
use wakedisk_store::{Class, Requester};

use super::delegate::{find_peers, repack_records};
use super::repack::{LoggedRecord, Share, allocate_pack};
use super::seal::{RecordCopy, SlotId, seal_lane};
use crate::context::Context;
use crate::error::Result;
use crate::heads::{HeadWrite, StoredHead};
use crate::layer::Layer;
use crate::manifest_update::append_delta;
use crate::pack_writer::PackWriter;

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
    // A host that retires its own log has checkpointed its disks.
    let peers = async { if context.logs.contains(log_id) { Vec::new() } else { find_peers(context, log_id).await } };
    let (lanes, peers) = futures::join!(try_join_all(lanes), peers);
    let (seals, lane_copies): (Vec<u64>, Vec<Vec<RecordCopy>>) = lanes?.into_iter().unzip();
    tracing::debug!(log = %log_id, "sealed and indexed the lanes");
    let copy_keys = lane_copies.iter().flatten().map(|copy| &copy.entry.disk_key);
    let mut keys: Vec<DiskKey> = copy_keys.collect::<FxHashSet<_>>().into_iter().cloned().collect();
    keys.sort_unstable();
    let records_by_disk = context.environment.run_blocking(|| group_by_disk(lane_copies.into_iter().flatten()));

    // Heads are read only now that no record can be added, so each has the newest epoch that the log knows.
    let heads = join_all(keys.iter().map(|key| context.read_existing_head(Class::Control.into(), key))).await;
    let records_by_disk = records_by_disk.await;
    let mut chains = Vec::new();
    for (stored, records) in heads.iter().zip(records_by_disk.values()) {
        let held = stored.iter().filter(|stored| is_held_by(&stored.head, log_id));
        chains.extend(held.flat_map(|stored| iter_chain(&stored.head, records)).cloned());
    }
    tracing::debug!(log = %log_id, disk_count = heads.len(), record_count = chains.len(), "read the heads");
    let get_age = |SlotId { lane, slot }| seals[lane] - slot;
    let repacked = repack_records(context, log_id, &chains, &peers, get_age).await;
    tracing::debug!(log = %log_id, peer_count = peers.len(), "repacked the records");

    let replay = Replay { context, log_id, evicted_attachment: descriptor.evicted_attachment, lease_end, repacked };
    let release =
        async |(stored, records): (Result<StoredHead>, &DiskRecords)| replay.release_disk(stored?, records).await;
    let results = join_all(heads.into_iter().zip(records_by_disk.values()).map(release)).await;
    tracing::debug!(log = %log_id, "swapped the heads");
    let mut damaged_disks = Vec::new();
    for (key, result) in keys.into_iter().zip(results) {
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

fn group_by_disk(copies: impl Iterator<Item = RecordCopy>) -> BTreeMap<DiskKey, DiskRecords> {
    let mut records_by_disk: BTreeMap<DiskKey, DiskRecords> = BTreeMap::new();
    for RecordCopy { entry, mut location } in copies {
        let add_copy = |record: &mut LoggedRecord| {
            if !entry.is_copy {
                std::mem::swap(&mut record.location, &mut location);
            }
            record.other_copies.push(location);
        };
        let record = records_by_disk.entry(entry.disk_key).or_default().entry(entry.id).and_modify(add_copy);
        record.or_insert(LoggedRecord { id: entry.id, location, other_copies: Vec::new() });
    }
    records_by_disk
}

fn is_held_by(head: &Head, log_id: LogId) -> bool {
    head.holder.as_ref().is_some_and(|holder| holder.log_id == log_id)
}

/// Iterates over the unbroken chain of records after the head's generation.
fn iter_chain<'a>(head: &Head, records: &'a DiskRecords) -> impl Iterator<Item = &'a LoggedRecord> {
    (head.generation + 1..)
        .map_while(|generation| records.get(&RecordId { disk_id: head.id, epoch: head.epoch, generation }))
}

struct Replay<'a> {
    context: &'a Context,
    log_id: LogId,
    evicted_attachment: Option<AttachmentId>,
    lease_end: Duration,
    repacked: BTreeMap<RecordId, ChangeSet>,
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
        _ = self.context.recoveries.released_disks.send(stored.key);
        Ok(())
    }

    /// Stores the changes of the head's chain as a delta. Returns the chain's last generation with its manifest.
    ///
    /// If the head has changed since the records were repacked, its chain is either the end of the repacked one or has
    /// no record in common with it, so no record is applied without the later ones of its share.
    async fn write_delta(
        &self,
        requester: Requester,
        head: &Head,
        records: &DiskRecords,
    ) -> Result<(u64, ManifestRef)> {
        let context = self.context;
        let Some(last) = iter_chain(head, records).last() else {
            return Ok((head.generation, head.manifest.clone()));
        };
        let remaining = iter_chain(head, records).filter(|record| !self.repacked.contains_key(&record.id));
        let share = Share { log_id: self.log_id, records: remaining.cloned().collect() };
        let mut remainder = BTreeMap::new();
        if !share.records.is_empty() {
            for result in share.repack(context).await {
                remainder.extend(result?);
            }
        }
        let mut changes = Layer::default();
        for LoggedRecord { id, .. } in iter_chain(head, records) {
            changes.apply_change_set(self.repacked.get(id).unwrap_or_else(|| &remainder[id]));
        }
        let mut builder = PackBuilder::new(allocate_pack(context, head.id, head.epoch), context.config.pack_codec, 0);
        let manifest = append_delta(&head.manifest, &changes, &mut builder);
        PackWriter { context, requester, is_cached: false }.upload_pack(builder).await;
        Ok((last.id.generation, manifest))
    }
}
