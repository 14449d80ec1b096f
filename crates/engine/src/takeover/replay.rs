//! Turns the records of a sealed log into runs, and releases the log's disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_format::{
    BLOCK_SIZE, BLOCKS_PER_CHUNK, BlockMask, ChangeSet, CheckpointTable, DiskEpoch, DiskKey, Head, LogArchive,
    LogDescriptor, LogId, ManifestRef, RecordId, RecoveryOutcome,
};
use wakedisk_store::{Class, Pool, Requester};

use super::Recoverer;
use super::archive::{HeldDisk, archive_disks};
use super::delegate::{PeerSearch, check_packs, fits_in_one_share, is_repacked, repack_records};
use super::disk_groups::{DiskGroup, split_into_groups};
use super::index::LogIndex;
use super::open_packs::OpenPacks;
use super::outline::{DiskOutline, get_epoch};
use super::progress::{Phase, Takeover};
use super::quorum::Quorum;
use super::record_keys::RecordKeys;
use super::records::DiskRecords;
use super::repack::{LoggedRecord, Repacker};
use super::repack_results::{ChangesByRecord, RepackResults};
use super::source::LogSources;
use super::uploads::{PackUploads, allocate_pack};
use crate::bucket::{SlotId, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::index::{PackSink, append_run};
use crate::packs::layer::Layer;
use crate::packs::page_cache::Page;
use crate::packs::writer::PackWriter;
use crate::protocol::head::{is_held_by, recover_disk};
use crate::util::memory::Reservation;

/// The memory of one fragment or zeroed range in a [`Layer`], at most.
const EXTENT_SIZE: u64 = 192;

/// How long the release of one disk waits for requests that only concern other disks.
const OTHER_DISKS_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) type HeadReads = BTreeMap<DiskKey, BoxFuture<'static, Result<StoredHead>>>;

/// A disk that has records or an interim checkpoint in the log.
struct LoggedDisk {
    key: DiskKey,
    stored: Result<StoredHead>,
    records: DiskRecords,
    /// If it is given, `records` is empty.
    outline: Option<DiskOutline>,
}

pub(super) struct SealedLog {
    /// Of the main bucket's lanes.
    pub seals: Vec<u64>,
    /// Those, and the seals after them.
    pub trailing_seals: Vec<SlotId>,
    pub seals_verified: CancellationToken,
    /// The boot time from which the log's host has no lease.
    pub lease_end: Duration,
    pub index: Mutex<LogIndex>,
    pub table: CheckpointTable,
    /// Some heads, which may be older than the seals.
    pub early_heads: HeadReads,
    pub peers: PeerSearch,
}

pub(super) async fn replay_log(
    recoverer: &Arc<Recoverer>,
    takeover: &Takeover,
    descriptor: &LogDescriptor,
    quorum: &Quorum<'_>,
    sources: &Arc<LogSources>,
    SealedLog { seals, seals_verified, lease_end, index, mut table, mut early_heads, peers, .. }: SealedLog,
) -> Result<RecoveryOutcome> {
    let (log_id, selection) = (takeover.log_id, index.lock().selection.clone());
    table.entries.retain(|entry| selection.lock().select_disk(&entry.disk_key));
    takeover.set_phase(Phase::Copying);
    let mut records_by_disk = BTreeMap::from_iter(std::mem::take(&mut index.lock().disks));
    let mut outlines = std::mem::take(&mut index.lock().outlines);
    records_by_disk.extend(outlines.keys().map(|key| (key.clone(), DiskRecords::new())));
    table.entries.iter().for_each(|entry| _ = records_by_disk.entry(entry.disk_key.clone()).or_default());
    let excluded_disks = selection.lock().list_excluded_disks();
    let logged_disks = BTreeSet::from_iter(records_by_disk.keys().cloned().chain(excluded_disks));
    let mut logged_epochs = BTreeMap::new();
    for (key, records) in &records_by_disk {
        for epoch in iter_epochs(records, outlines.get(key)) {
            logged_epochs.entry(epoch).or_insert_with(|| key.clone());
        }
    }
    // Truncation may have deleted every record of a disk with an interim checkpoint.
    for entry in &table.entries {
        let epoch = DiskEpoch { disk_id: entry.disk_id, epoch: entry.epoch };
        logged_epochs.entry(epoch).or_insert_with(|| entry.disk_key.clone());
    }
    // An undelete gives a disk id another key. Only reads after the seals show that at most one of them is held.
    for (left, right) in logged_epochs.iter().zip(logged_epochs.iter().skip(1)) {
        if left.0.disk_id == right.0.disk_id && left.1 != right.1 {
            early_heads.remove(left.1);
            early_heads.remove(right.1);
        }
    }

    let keys = &Arc::<RecordKeys>::default();
    // Rule `SealBeforeReadingHeads`. An earlier read will do if it leads to a swap, which then shows that it is current.
    let read_disk = |(key, records): (DiskKey, DiskRecords)| {
        let (early_head, outline) = (OptionFuture::from(early_heads.remove(&key)), outlines.remove(&key));
        async move {
            let is_usable = |StoredHead { head, .. }: &StoredHead| {
                is_held_by(head, log_id)
                    && iter_epochs(&records, outline.as_ref()).all(|id| id.disk_id == head.id && id.epoch <= head.epoch)
            };
            let stored = match early_head.await.and_then(Result::ok).filter(is_usable) {
                Some(stored) => Ok(stored),
                None => recoverer.heads.read_existing_head(Class::Recovery.into(), &key).await,
            };
            if let Some(StoredHead { head, .. }) =
                stored.as_ref().ok().filter(|stored| is_held_by(&stored.head, log_id))
            {
                keys.load_keys(&recoverer.packs.keys, head.id, head.tenant.as_ref()).await;
            }
            LoggedDisk { key, stored, records, outline }
        }
    };
    let (mut reads, mut disks) = (FuturesUnordered::from_iter(records_by_disk.into_iter().map(read_disk)), Vec::new());
    while let Ok(Some(disk)) = timeout(OTHER_DISKS_TIMEOUT, reads.next()).await {
        takeover.work.record_step();
        disks.push(disk);
    }
    disks.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    tracing::debug!(log = %log_id, disk_count = disks.len(), "read the heads");

    let all_seals = seals.iter().copied().enumerate().chain(quorum.list_ends()).collect();
    let mut replay = Replay {
        recoverer,
        takeover,
        log_id,
        descriptor,
        lease_end,
        quorum,
        sources,
        seals: all_seals,
        seals_verified,
        table,
        keys,
        uploads: PackUploads::new(None),
        peers,
        archive: Mutex::default(),
    };
    let (urgent, others): (Vec<_>, Vec<_>) = disks.into_iter().partition(|disk| replay.is_urgent(disk));
    let urgent_record = urgent.iter().find_map(|disk| replay.iter_needed_records(disk).next());
    replay.uploads = PackUploads::new(urgent_record.map(|record| record.id.disk_id));
    replay.uploads.work = takeover.work.clone();
    replay.uploads.open_packs = Some(OpenPacks::default());
    let replay = &replay;
    let create_group = |disks| DiskGroup { disks, retained_size: recoverer.config.log_size_target };
    let others = split_into_groups(recoverer, others, |disk| replay.iter_needed_records(disk).collect());
    let groups = stream::iter([create_group(urgent)].into_iter().chain(others));
    let groups = groups.chain(reads.map(|late_disk| create_group(vec![late_disk])));
    let releases = groups.map(|group| async move { replay.release_group(&group).await });
    let failures = tokio::select! {
        biased;
        failures = releases.buffer_unordered(usize::MAX).concat() => failures,
        never = replay.release_idle_disks(logged_disks) => never,
    };
    // Rule `HoldDiskWithoutKey`: such a disk is listed too, so that the log is kept and no other disk waits.
    // A restore or delete discards the records of a damaged disk, so an unreadable one is left to a newer host instead.
    let check_failure = |(key, error)| match error {
        EngineError::UnsupportedFormat(_) => Err(error),
        _ => Ok(key),
    };
    let damaged_disks = failures.into_iter().map(check_failure).collect::<Result<Vec<_>>>()?;
    // Rule `ListReleasedEpochs`.
    logged_epochs.retain(|_, key| !damaged_disks.contains(key));
    // Disks without records are released by the `Recovered` state itself, so that must wait for the lease too.
    takeover.set_phase(Phase::WaitingForLease);
    replay.wait_for_lease_end().await;
    let (released_epochs, archive) = (logged_epochs.into_keys().collect(), replay.archive.lock().clone());
    Ok(RecoveryOutcome { seals, damaged_disks, released_epochs, archive })
}

pub(super) async fn wait_for_boot_time(recoverer: &Recoverer, boot_time: Duration) {
    while recoverer.environment.get_boot_time() < boot_time {
        tokio::time::sleep(boot_time.saturating_sub(recoverer.environment.get_boot_time())).await;
    }
}

/// Iterates, with repetitions, over the epochs in which a disk has records.
fn iter_epochs(records: &DiskRecords, outline: Option<&DiskOutline>) -> impl Iterator<Item = DiskEpoch> {
    records.keys().copied().map(get_epoch).chain(outline.into_iter().flat_map(DiskOutline::iter_epochs))
}

/// Iterates over the unbroken chain of records after the head's generation.
fn iter_chain<'a>(head: &Head, records: &'a DiskRecords) -> impl Iterator<Item = &'a LoggedRecord> + use<'a> {
    let (disk_id, epoch) = (head.id, head.epoch);
    (head.generation + 1..).map_while(move |generation| records.get(&RecordId { disk_id, epoch, generation }))
}

/// Fails unless `changes` fit `head` and this main bucket. A backup of the bucket shares the log stores and servers with the original,
/// so it can find records that followed a later resize, or that name later packs.
async fn check_changes(recoverer: &Recoverer, head: &Head, changes: &ChangeSet) -> Result<()> {
    let fragments = changes.fragments.iter();
    let block_ends = fragments.map(|(chunk, _, masks)| {
        u64::from(chunk) * BLOCKS_PER_CHUNK + u64::from(BlockMask::BITS - masks.live.leading_zeros())
    });
    let (block_end, block_count) = (block_ends.max().unwrap_or(0), head.size.div_ceil(BLOCK_SIZE as u64));
    if block_end > block_count {
        return Err(EngineError::Damaged(format!(
            "the records write up to block {block_end}, but the head has {block_count} blocks"
        )));
    }
    let locations = changes.fragments.iter().map(|(_, location, _)| location);
    check_packs(recoverer, locations.filter(|location| !is_repacked(location))).await
}

struct Replay<'a> {
    recoverer: &'a Arc<Recoverer>,
    takeover: &'a Takeover,
    log_id: LogId,
    descriptor: &'a LogDescriptor,
    lease_end: Duration,
    quorum: &'a Quorum<'a>,
    sources: &'a Arc<LogSources>,
    /// By lane.
    seals: BTreeMap<usize, u64>,
    seals_verified: CancellationToken,
    /// Rules `ReplayFromInterimCheckpoint` and `IgnoreSupersededEntries`.
    table: CheckpointTable,
    keys: &'a Arc<RecordKeys>,
    uploads: PackUploads,
    peers: PeerSearch,
    archive: Mutex<LogArchive>,
}

impl Replay<'_> {
    fn get_repacker(&self) -> Repacker<'_> {
        Repacker { recoverer: self.recoverer, sources: self.sources, keys: self.keys, uploads: &self.uploads }
    }

    /// Iterates over the records that releasing `disk` publishes.
    fn iter_needed_records<'a>(&self, disk: &'a LoggedDisk) -> impl Iterator<Item = &'a LoggedRecord> {
        let held = disk
            .stored
            .iter()
            .filter(|stored| is_held_by(&stored.head, self.log_id) && self.keys.get_keys(stored.head.id).is_ok());
        held.flat_map(|stored| iter_chain(&self.table.advance_head(&stored.head), &disk.records))
    }

    /// Returns whether a forced wake waits for `disk`, and gains from repacking it apart from the other disks.
    fn is_urgent(&self, disk: &LoggedDisk) -> bool {
        disk.stored.as_ref().is_ok_and(|stored| self.descriptor.evicted_attachment == Some(stored.head.attachment_id))
            && fits_in_one_share(self.recoverer, self.iter_needed_records(disk))
    }

    /// Repacks the records of `disks` together, and releases each once it has its own. Archives and returns those for which that fails.
    async fn release_group(
        &self,
        DiskGroup { disks, retained_size }: &DiskGroup<LoggedDisk>,
    ) -> Vec<(DiskKey, EngineError)> {
        let (log_id, disk_count) = (self.log_id, disks.len());
        let records: Vec<_> = disks.iter().flat_map(|disk| self.iter_needed_records(disk)).collect();
        let get_age = |SlotId { lane, slot }| self.seals.get(&lane).map_or(0, |seal| seal.saturating_sub(slot));
        for stored in disks.iter().flat_map(|disk| &disk.stored).filter(|stored| is_held_by(&stored.head, log_id)) {
            self.takeover.disks.publish_manifest(&stored.key, self.table.advance_head(&stored.head).manifest);
        }
        let results = &RepackResults::new(&self.recoverer.memory, &records);
        self.uploads
            .open_packs
            .iter()
            .for_each(|packs| packs.record_counts.lock().extend(results.iter_record_counts()));
        let repack = async {
            repack_records(self.get_repacker(), &records, *retained_size, self.peers.clone(), get_age, results).await;
            tracing::debug!(log = %log_id, disk_count, record_count = records.len(), "repacked the records");
        };
        let release = async |disk: &LoggedDisk| {
            let repacked =
                OptionFuture::from(disk.stored.as_ref().ok().map(|stored| results.wait_for_disk(stored.head.id)));
            let error = self.release_disk(disk, &repacked.await.unwrap_or_default()).await.err()?;
            // Slots are also missing if another host has finished the recovery meanwhile.
            tracing::warn!(disk = %disk.key.name, log = %log_id, %error, "cannot replay the disk's records");
            self.takeover.record_disk_failure(&disk.key, &error);
            Some((disk.key.clone(), error))
        };
        let ((), failures) = futures::join!(repack, join_all(disks.iter().map(release)));
        tracing::debug!(log = %log_id, disk_count, "swapped the heads");
        let failed_disks = disks.iter().zip(&failures).filter(|(_, failure)| failure.is_some());
        let held_disks = Vec::from_iter(failed_disks.map(|(LoggedDisk { key, records, outline, .. }, _)| HeldDisk {
            key,
            records,
            outline: outline.as_ref(),
        }));
        let archive = archive_disks(self.get_repacker(), self.takeover, self.descriptor, &held_disks).await;
        self.archive.lock().append(archive);
        failures.into_iter().flatten().collect()
    }

    /// Releases the awaited disks other than `known_disks`, if the log is slow to become `Recovered`. That waits
    /// for the wakes of the other disks, so once one has finished, idle disks get proposals too.
    async fn release_idle_disks(&self, mut known_disks: BTreeSet<DiskKey>) -> ! {
        let release = |key: DiskKey| async move {
            let stored = self.recoverer.heads.read_existing_head(Class::Recovery.into(), &key).await;
            let disk = LoggedDisk { key, stored, records: DiskRecords::new(), outline: None };
            self.release_disk(&disk, &ChangesByRecord::default()).await
        };
        let (mut releases, mut deadline) = (FuturesUnordered::new(), Instant::now() + OTHER_DISKS_TIMEOUT);
        let wakes = &self.takeover.disks.wakes;
        let mut wake_finishes = wakes.last_finish.subscribe();
        loop {
            tokio::select! {
                biased;
                // After a failure, the operation waits for the end of the takeover.
                Some(_) = releases.next() => {}
                _ = wake_finishes.changed() => {
                    releases.extend(wakes.list_disks().into_iter().filter(|key| known_disks.insert(key.clone())).map(release));
                }
                () = sleep_until(deadline) => {
                    let keys = self.takeover.disks.list_awaited_disks().into_iter();
                    releases.extend(keys.filter(|key| known_disks.insert(key.clone())).map(release));
                    deadline = Instant::now() + OTHER_DISKS_TIMEOUT;
                }
            }
        }
    }

    async fn wait_for_lease_end(&self) {
        wait_for_boot_time(self.recoverer, self.lease_end).await;
        self.quorum.wait_until_verified().await;
        self.seals_verified.cancelled().await;
    }

    /// The head is swapped even if no record extends it. Otherwise the old holder could close a gap in its chain
    /// with a checkpoint, and acknowledge later records that this recovery has discarded.
    async fn release_disk(&self, disk: &LoggedDisk, repacked: &ChangesByRecord) -> Result<()> {
        let mut stored = disk.stored.clone()?;
        let requester = Requester { class: Class::Recovery, owner: stored.head.id.into() };
        while is_held_by(&stored.head, self.log_id) {
            let mut head = self.table.advance_head(&stored.head);
            let store_run = async {
                let run = match self.write_run(requester, disk, &head, repacked, u64::MAX).await {
                    Err(EngineError::Damaged(_)) if self.takeover.salvaged_disk.is_some() => {
                        self.write_longest_run(requester, disk, &head).await?
                    }
                    result => result?,
                };
                self.uploads.wait_for_disk(head.id).await.map(|()| run)
            };
            let (generation, manifest) = match store_run.await {
                Ok(run) => run,
                // The holder may have grown the disk, or replaced the records' packs, since the head was read.
                Err(error) => {
                    let current = self.recoverer.heads.read_existing_head(requester, &stored.key).await?;
                    if std::mem::replace(&mut stored, current).etag == stored.etag {
                        return Err(error);
                    }
                    continue;
                }
            };
            if self.takeover.salvaged_disk.is_some() {
                recover_disk(&mut head, self.log_id, generation, manifest, None);
                stored.head = head;
                break;
            }
            let is_evicted = self.descriptor.is_evicted(head.attachment_id);
            let replacement_id = is_evicted.then(|| self.recoverer.environment.generate_id());
            recover_disk(&mut head, self.log_id, generation, manifest, replacement_id);
            tracing::trace!(log = %self.log_id, disk = %stored.key.name, "stored the run");
            self.takeover.disks.publish_manifest(&stored.key, head.manifest.clone());
            self.wait_for_lease_end().await;
            if self.takeover.disks.try_propose(self.recoverer, &stored, &head)
                && let Some(current) = self.takeover.disks.wakes.wait_for_swap(self.recoverer, requester, &stored).await
            {
                stored = current;
                continue;
            }
            let heads = self.recoverer.heads.clone();
            let swap = async move { heads.swap_head(requester, &stored, head).await };
            stored = self.recoverer.supervisor.run_in_task("head swap", swap).await?.into_current();
        }
        tracing::trace!(log = %self.log_id, disk = %stored.key.name, "released the disk");
        self.takeover.record_release(stored);
        Ok(())
    }

    /// Like [`Self::write_run`], for the longest part of a damaged chain that can be replayed.
    async fn write_longest_run(
        &self,
        requester: Requester,
        disk: &LoggedDisk,
        head: &Head,
    ) -> Result<(u64, ManifestRef)> {
        let get_id = |generation| RecordId { disk_id: head.id, epoch: head.epoch, generation };
        let chain_end = head.generation + iter_chain(head, &disk.records).count() as u64;
        let mut max_generation = disk.outline.as_ref().map_or(chain_end, DiskOutline::get_max_generation);
        let mut longest = (head.generation, head.manifest.clone());
        while longest.0 < max_generation {
            let candidates = get_id(longest.0 + 1)..=get_id(max_generation);
            let unreadable = self.sources.unreadable_records.lock().range(candidates).next().copied();
            // Damage that is not one record's, such as a missing pack, needs a binary search.
            let generation = unreadable.map_or((longest.0 + max_generation).div_ceil(2), |id| id.generation - 1);
            max_generation = unreadable.map_or(max_generation, |_| generation);
            // The changes of a repacked record lack the blocks that later ones write.
            match self.write_run(requester, disk, head, &ChangesByRecord::default(), generation).await {
                Ok(run) if run.0 < generation => return Ok(run),
                Ok(run) => longest = run,
                Err(EngineError::Damaged(_)) if generation > longest.0 => max_generation = generation - 1,
                Err(error) => return Err(error),
            }
        }
        Ok(longest)
    }

    /// Returns the last generation of the head's chain up to `max_generation`, and its merged changes. The old holder had the same changes in
    /// memory, so its budget bounds them.
    async fn merge_chain(
        &self,
        head: &Head,
        disk: &LoggedDisk,
        repacked: &ChangesByRecord,
        max_generation: u64,
    ) -> Result<(u64, Layer, Reservation)> {
        let (mut merged, mut reservation) = (Layer::default(), self.recoverer.memory.charge(0));
        let (mut generation, is_included) =
            (head.generation, |record: &&LoggedRecord| record.id.generation <= max_generation);
        let Some(outline) = &disk.outline else {
            let chain = Vec::from_iter(iter_chain(head, &disk.records).take_while(is_included));
            generation += chain.len() as u64;
            return Ok((generation, self.merge_records(chain, repacked, merged, &mut reservation).await?, reservation));
        };
        loop {
            let first = RecordId { disk_id: head.id, epoch: head.epoch, generation: generation + 1 };
            let mut window = outline.read_window(self.get_repacker(), first).await?;
            window.retain(|record| is_included(&record));
            if window.is_empty() {
                return Ok((generation, merged, reservation));
            }
            let _window_reservation = self.recoverer.memory.charge(size_of_val(&window[..]) as u64);
            generation += window.len() as u64;
            merged = self.merge_records(window.iter().collect(), repacked, merged, &mut reservation).await?;
            self.takeover.record_progress();
        }
    }

    /// Applies the changes of `records` to `merged`, and streams those that `repacked` lacks from the log.
    async fn merge_records(
        &self,
        records: Vec<&LoggedRecord>,
        repacked: &ChangesByRecord,
        mut merged: Layer,
        reservation: &mut Reservation,
    ) -> Result<Layer> {
        let recoverer = self.recoverer;
        let (available, missing): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|record| repacked.contains_key(&record.id));
        let mut available = available.into_iter().peekable();
        if let Some(first) = missing.first() {
            self.keys.get_keys(first.id.disk_id)?;
            let _permit = recoverer.recoveries.streamed_disks.acquire().await;
            let mut groups = self.get_repacker().stream_chain(missing);
            while let Some((group, _group_reservation)) = groups.try_next().await? {
                let mut change_sets = Vec::new();
                for (id, changes) in group {
                    while let Some(earlier) = available.next_if(|record| record.id < id) {
                        change_sets.push(repacked[&earlier.id].clone());
                    }
                    change_sets.push(changes);
                }
                let apply_changes = move || {
                    change_sets.iter().for_each(|changes| merged.apply_change_set(changes));
                    merged
                };
                merged = recoverer.environment.run_job(Pool::Recovery, apply_changes).await;
                reservation.resize(merged.get_metadata_count() as u64 * EXTENT_SIZE);
            }
        }
        let (ids, repacked) = (Vec::from_iter(available.map(|record| record.id)), repacked.clone());
        let apply_changes = move || {
            ids.iter().for_each(|id| merged.apply_change_set(&repacked[id]));
            merged
        };
        let merged = recoverer.environment.run_job(Pool::Recovery, apply_changes).await;
        reservation.resize(merged.get_metadata_count() as u64 * EXTENT_SIZE);
        Ok(merged)
    }

    /// Stores the changes of the head's chain as a run. Returns the chain's last generation with its manifest.
    ///
    /// If the head has changed since the records were repacked, its chain is either the end of the repacked one or has
    /// no record in common with it, so no record is applied without the later ones of its share.
    async fn write_run(
        &self,
        requester: Requester,
        disk: &LoggedDisk,
        head: &Head,
        repacked: &ChangesByRecord,
        max_generation: u64,
    ) -> Result<(u64, ManifestRef)> {
        let recoverer = self.recoverer;
        let (generation, changes, mut reservation) = self.merge_chain(head, disk, repacked, max_generation).await?;
        if generation < self.descriptor.get_min_generation(head) && self.takeover.salvaged_disk.is_none() {
            return Err(EngineError::from_outdated_head(&disk.key.name, self.log_id));
        } else if generation == head.generation {
            return Ok((generation, head.manifest.clone()));
        }
        let changes = recoverer.environment.run_job(Pool::Recovery, move || changes.to_change_set()).await;
        reservation.resize(changes.get_memory_size() as u64);
        let LogDescriptor { log_stores, server_groups, .. } = self.descriptor;
        if !log_stores.is_empty() || !server_groups.is_empty() || self.descriptor.get_archive().is_some() {
            check_changes(recoverer, head, &changes).await?;
        }
        let (task_recoverer, disk_id, epoch) = (recoverer.clone(), head.id, head.epoch);
        let (runs, urgency) = (head.manifest.runs.clone(), self.uploads.get_urgency_guard(disk_id));
        let open_pack =
            self.uploads.open_packs.as_ref().and_then(|packs| packs.take_pack(DiskEpoch { disk_id, epoch }));
        // One thread would take longer to send the requests of all disks than the store takes to answer them.
        let store_run = async move {
            let allocate_pack = || allocate_pack(&task_recoverer, disk_id, epoch);
            let writer = PackWriter { packs: &task_recoverer.packs, requester, is_cached: true };
            let (mut sink, _guard) = match open_pack {
                Some((builder, guard)) => (PackSink::with_builder(writer, &allocate_pack, builder), Some(guard)),
                None => (PackSink::new(writer, &allocate_pack), None),
            };
            let runs = append_run(&mut sink, &runs, changes.into()).await;
            drop(urgency);
            sink.finish().await;
            runs
        };
        let runs = recoverer.supervisor.run_in_task("takeover run", store_run).await;
        self.takeover.work.record_step();
        let manifest = ManifestRef { runs, history: head.manifest.history };
        Ok((generation, manifest))
    }
}
