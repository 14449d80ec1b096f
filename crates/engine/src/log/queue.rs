//! The records of a log, free of I/O: which wait for a slot, and which no checkpoint covers yet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use wakedisk_format::{CommitEntry, DiskId, DiskKey, RecordId};
use wakedisk_store::{FairQueue, Priority};

use super::confirmations::RequestNumber;
use super::durability::DurabilityTracker;
use crate::pacing::commit::{Candidate, MAX_NEW_BYTES, SendHistory};
use crate::pacing::zonal::RecentBytes;

/// A record counts as at least this many retained bytes, which bounds the index that a recoverer builds in memory.
const MIN_RETAINED_SIZE: u64 = 1 << 10;
/// In a log that is nearly full, a batch has room only for the lightest disks. The others wait for checkpoints.
/// It gets what the log has left divided by this, so that lasts for many seconds, but at least the minimum.
const NEARLY_FULL_BATCH_DIVISOR: u64 = 1024;
const MIN_NEARLY_FULL_BATCH_BYTES: usize = 64 << 10;

/// Numbers the records of a log in order of submission.
pub(super) type Sequence = u64;

/// Where a batch becomes durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Destination {
    /// In one slot. Copies in further slots shorten the wait.
    MainBucket,
    /// In the log stores or the log servers.
    FastTier,
}

/// Large records share no object with small ones, and yield the link to them.
#[derive(Debug, Clone, Copy)]
pub(super) struct Route {
    pub destination: Destination,
    pub is_large: bool,
}

/// A record that is not yet known to be durable.
struct PendingRecord {
    entry: CommitEntry,
    bytes: Bytes,
    durability: Arc<DurabilityTracker>,
    /// The recent bytes of its disk when it arrived.
    disk_bytes: f64,
    checkpoint_rank: Sequence,
    appended_at: Instant,
    /// When it was queued for the main bucket, which keeps sending it until it is durable.
    main_queued_at: Option<Instant>,
    /// It was queued for the fast tier, and has not been redirected since.
    is_in_fast_tier: bool,
}

/// A disk in one epoch.
struct QueuedDisk {
    disk_key: DiskKey,
    durability: Arc<DurabilityTracker>,
    checkpoint_generation: u64,
    /// The sequence and generation of each record above `checkpoint_generation`, durable or not, in order of sequence.
    /// They hold the floors of all destinations down.
    uncheckpointed: Vec<(Sequence, u64)>,
    recent_bytes: RecentBytes,
    /// Within one second, a light disk often writes as much as one with twice its rate.
    sustained_bytes: RecentBytes<8>,
    /// The first record since the disk's last checkpoint began. Disks get their next checkpoints in this order.
    checkpoint_rank: Option<Sequence>,
}

/// The content of one commit object.
pub(super) struct Batch {
    pub route: Route,
    pub entries: Vec<CommitEntry>,
    pub records: Vec<Bytes>,
    pub byte_count: usize,
    /// One more than the highest of `sequences`.
    pub sequence_end: Sequence,
    sequences: Vec<Sequence>,
    pub number: RequestNumber,
}

impl Batch {
    pub fn get_record_count(&self) -> usize {
        self.sequences.len()
    }

    pub fn list_large_sequences(&self) -> Vec<Sequence> {
        if self.route.is_large { self.sequences.clone() } else { Vec::new() }
    }

    pub fn get_priority(&self) -> Priority {
        if self.route.is_large { Priority::LargeCommit } else { Priority::SmallCommit }
    }
}

#[derive(Default)]
pub(super) struct LogQueue {
    next_sequence: Sequence,
    pending: FxHashMap<Sequence, PendingRecord>,
    /// By [`Destination`], the small and the large records. They include some that are no longer pending.
    waiters: [[FairQueue<Candidate>; 2]; 2],
    /// The pending records that were sent to the main bucket.
    copyable: BTreeMap<Sequence, Candidate>,
    /// An empty flush waits for the next batch to the fast tier, which may have no records.
    is_empty_batch_requested: bool,
    /// Once `disks` is cleared, the sequence from which no floor rises any more.
    final_floor: Option<Sequence>,
    disks: FxHashMap<(DiskId, u64), QueuedDisk>,
    /// The bytes of new records in the batches at or above the floors, by `sequence_end`.
    retained_batches: BTreeMap<Sequence, u64>,
    /// Their sum: the most that a recovery would read.
    retained_bytes: u64,
    max_retained_bytes: u64,
}

impl LogQueue {
    pub fn new(max_retained_bytes: u64) -> Self {
        Self { max_retained_bytes, ..Self::default() }
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    /// Returns whether new records wait for checkpoints.
    pub fn is_full(&self) -> bool {
        self.retained_bytes > self.max_retained_bytes
    }

    pub fn has_uncheckpointed_records(&self) -> bool {
        self.find_oldest_needed().is_some()
    }

    fn find_oldest_needed(&self) -> Option<Sequence> {
        let first_records = self.disks.values().filter_map(|disk| disk.uncheckpointed.first());
        first_records.map(|(sequence, _)| *sequence).chain(self.final_floor).min()
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn is_pending(&self, sequence: Sequence) -> bool {
        self.pending.contains_key(&sequence)
    }

    /// `sequence` is that of a pending record.
    pub fn get_append_time(&self, sequence: Sequence) -> Instant {
        self.pending[&sequence].appended_at
    }

    pub fn count_waiting_records(&self, destination: Destination, is_large: bool) -> usize {
        self.waiters[destination as usize][usize::from(is_large)].len()
    }

    pub fn has_waiters(&self, destination: Destination) -> bool {
        destination == Destination::FastTier && self.is_empty_batch_requested
            || self.waiters[destination as usize].iter().any(|records| !records.is_empty())
    }

    pub fn is_empty_batch_requested(&self) -> bool {
        self.is_empty_batch_requested
    }

    /// `id` names the generation that the disk's head has.
    pub fn add_disk(&mut self, disk_key: DiskKey, id: RecordId, durability: Arc<DurabilityTracker>) {
        let (uncheckpointed, recent_bytes, checkpoint_rank) = Default::default();
        let disk = QueuedDisk {
            disk_key,
            durability,
            checkpoint_generation: id.generation,
            uncheckpointed,
            recent_bytes,
            sustained_bytes: RecentBytes::default(),
            checkpoint_rank,
        };
        self.disks.insert((id.disk_id, id.epoch), disk);
    }

    /// Forgets a disk whose head no longer names this log in `epoch`.
    pub fn remove_disk(&mut self, disk_id: DiskId, epoch: u64) {
        self.record_checkpoint(RecordId { disk_id, epoch, generation: u64::MAX });
        self.disks.remove(&(disk_id, epoch));
    }

    /// Notes that the disk's later records belong to a later checkpoint.
    pub fn begin_checkpoint(&mut self, disk_id: DiskId, epoch: u64) {
        self.disks.entry((disk_id, epoch)).and_modify(|disk| disk.checkpoint_rank = None);
    }

    /// Drops the records up to `id`, which the disk's head now covers.
    pub fn record_checkpoint(&mut self, id: RecordId) {
        let Some(disk) = self.disks.get_mut(&(id.disk_id, id.epoch)) else { return };
        disk.checkpoint_generation = id.generation;
        disk.uncheckpointed.retain(|(_, generation)| *generation > id.generation);
        disk.uncheckpointed.shrink_to(2 * disk.uncheckpointed.len());
        // A busy disk has tens of thousands of records, and every flush waits meanwhile. Far fewer are pending.
        let is_covered = |other: RecordId| {
            (other.disk_id, other.epoch) == (id.disk_id, id.epoch) && other.generation <= id.generation
        };
        for (sequence, _) in self.pending.extract_if(|_, record| is_covered(record.entry.id)) {
            self.copyable.remove(&sequence);
        }
    }

    /// Queues a record, unless the log does not need it. Records may arrive in any order. `choose_route` gets the
    /// bytes of the disk's recent records.
    pub fn append_record(
        &mut self,
        id: RecordId,
        bytes: Bytes,
        now: Instant,
        choose_route: impl FnOnce(f64) -> Route,
    ) -> Option<Route> {
        let disk = self.disks.get_mut(&(id.disk_id, id.epoch));
        let disk = disk.filter(|disk| id.generation > disk.checkpoint_generation)?;
        let (sequence, byte_count) = (self.next_sequence, bytes.len());
        self.next_sequence += 1;
        disk.uncheckpointed.push((sequence, id.generation));
        let (route, disk_bytes) = (choose_route(disk.recent_bytes.get_sum(now)), disk.sustained_bytes.get_sum(now));
        disk.sustained_bytes.add_bytes(byte_count as f64, now);
        disk.recent_bytes.add_bytes(byte_count as f64, now);
        let entry = CommitEntry::new(disk.disk_key.clone(), id, &bytes, false);
        let checkpoint_rank = *disk.checkpoint_rank.get_or_insert(sequence);
        let (durability, main_queued_at, is_in_fast_tier) = (disk.durability.clone(), None, false);
        let record = PendingRecord {
            entry,
            bytes,
            durability,
            disk_bytes,
            checkpoint_rank,
            appended_at: now,
            main_queued_at,
            is_in_fast_tier,
        };
        self.pending.insert(sequence, record);
        self.enqueue_record(sequence, route, now);
        Some(route)
    }

    /// Returns false if the record is no longer pending, or the main bucket has it already.
    fn enqueue_record(&mut self, sequence: Sequence, Route { destination, is_large }: Route, now: Instant) -> bool {
        let Some(record) = self.pending.get_mut(&sequence) else { return false };
        record.is_in_fast_tier = destination == Destination::FastTier;
        if destination == Destination::MainBucket {
            if record.main_queued_at.is_some() {
                return false;
            }
            record.main_queued_at = Some(now);
        }
        let (byte_count, disk_bytes) = (record.bytes.len(), record.disk_bytes);
        let candidate = Candidate { sequence, byte_count, is_large, disk_bytes, sends: SendHistory::new(now) };
        let queue = &mut self.waiters[destination as usize][usize::from(is_large)];
        queue.push(record.entry.id.disk_id.into(), candidate.byte_count as u64, candidate);
        true
    }

    pub fn take_empty_batch_request(&mut self) -> bool {
        std::mem::take(&mut self.is_empty_batch_requested)
    }

    pub fn request_empty_batch(&mut self) {
        self.is_empty_batch_requested = true;
    }

    /// Queues the content of a batch for the fast tier for the main bucket too. Returns the number of records.
    pub fn redirect_batch(&mut self, batch: &Batch, now: Instant) -> usize {
        let route = Route { destination: Destination::MainBucket, ..batch.route };
        batch.sequences.iter().filter(|sequence| self.enqueue_record(**sequence, route, now)).count()
    }

    /// Queues all that waits for the fast tier for the main bucket instead. Returns the number of records.
    pub fn redirect_waiters(&mut self, now: Instant) -> usize {
        let destination = Destination::MainBucket;
        let records = std::mem::take(&mut self.waiters[Destination::FastTier as usize]);
        self.is_empty_batch_requested = false;
        let redirect = |record: &&Candidate| {
            self.enqueue_record(record.sequence, Route { destination, is_large: record.is_large }, now)
        };
        records.iter().flat_map(FairQueue::iter).filter(redirect).count()
    }

    /// Queues the records that wait for the main bucket for the fast tier too. `choose_route` gets the size of each and
    /// the time that it has waited, and returns `None` if the fast tier does not take it.
    pub fn return_overdue_records(&mut self, now: Instant, choose_route: impl Fn(usize, Duration) -> Option<Route>) {
        if self.copyable.is_empty() && !self.has_waiters(Destination::MainBucket) {
            return;
        }
        let select_record = |(sequence, record): (&Sequence, &PendingRecord)| {
            let queued_at = record.main_queued_at.filter(|_| !record.is_in_fast_tier)?;
            Some((*sequence, choose_route(record.bytes.len(), now - queued_at)?))
        };
        let routes = BTreeMap::from_iter(self.pending.iter().filter_map(select_record));
        routes.into_iter().for_each(|(sequence, route)| _ = self.enqueue_record(sequence, route, now));
    }

    /// Drops everything that waits for a slot. With no disks left, no floor rises any more.
    pub fn abandon_waiters(&mut self) {
        self.final_floor = self.find_oldest_needed();
        (self.disks, self.pending, self.waiters, self.copyable) = Default::default();
    }

    /// Lists the next records of `route` in a fair order, until they have `max_bytes`. The last may exceed that.
    pub fn list_new_records(&mut self, route: Route, max_bytes: usize) -> Vec<Candidate> {
        let is_nearly_full = self.retained_bytes > self.max_retained_bytes / 8 * 7;
        let share = self.max_retained_bytes.saturating_sub(self.retained_bytes) / NEARLY_FULL_BATCH_DIVISOR;
        let limit = if is_nearly_full {
            share.saturating_as::<usize>().clamp(MIN_NEARLY_FULL_BATCH_BYTES, MAX_NEW_BYTES)
        } else {
            MAX_NEW_BYTES
        };
        let mut free_bytes = if self.is_full() || is_nearly_full && route.is_large { 0 } else { max_bytes.min(limit) };
        let queue = &mut self.waiters[route.destination as usize][usize::from(route.is_large)];
        let is_pending = |record: &Candidate| self.pending.contains_key(&record.sequence);
        while queue.iter().next().is_some_and(|record| !is_pending(record)) {
            queue.pop();
        }
        let fits = |record: &Candidate| {
            let has_room = free_bytes > 0;
            free_bytes = free_bytes.saturating_sub(record.byte_count);
            has_room
        };
        queue.iter().copied().filter(is_pending).take_while(fits).collect()
    }

    /// Iterates over the pending records that were sent to the main bucket, in order of arrival.
    pub fn iter_sent_records(&self) -> impl Iterator<Item = Candidate> {
        self.copyable.values().copied()
    }

    /// `sequences` are the first new records of `route`, in the order of [`Self::list_new_records`], and then sent
    /// records. The queue must not have changed since they were listed.
    pub fn take_batch(&mut self, route: Route, sequences: Vec<Sequence>, number: RequestNumber, now: Instant) -> Batch {
        let waiters = &mut self.waiters[route.destination as usize];
        let (mut contents, mut new_bytes) = (Vec::with_capacity(sequences.len()), 0);
        for sequence in &sequences {
            let record = &self.pending[sequence];
            let sent = self.copyable.get_mut(sequence).filter(|_| route.destination == Destination::MainBucket);
            let sent = sent.map(|sent| sent.sends.record_send(now));
            if sent.is_none() {
                let queue = &mut waiters[usize::from(route.is_large)];
                let candidate = std::iter::from_fn(|| queue.pop()).find(|record| record.sequence == *sequence);
                let mut candidate = candidate.expect("a new record waits in its route");
                new_bytes += (candidate.byte_count as u64).max(MIN_RETAINED_SIZE);
                if route.destination == Destination::MainBucket {
                    candidate.sends.record_send(now);
                    self.copyable.insert(*sequence, candidate);
                }
            }
            contents.push((sent.is_some(), record));
        }
        // The originals that no checkpoint covers are then one range of the object, whenever a takeover reads it.
        contents.sort_by_key(|(is_copy, record)| if *is_copy { Sequence::MAX } else { record.checkpoint_rank });
        let copy_record = |(is_copy, record): (bool, &PendingRecord)| {
            (CommitEntry { is_copy, ..record.entry.clone() }, record.bytes.clone())
        };
        let (entries, records): (Vec<_>, Vec<_>) = contents.into_iter().map(copy_record).unzip();
        let sequence_end = sequences.iter().max().map_or(0, |sequence| sequence + 1);
        *self.retained_batches.entry(sequence_end).or_default() += new_bytes;
        self.retained_bytes += new_bytes;
        if route.destination == Destination::FastTier && !route.is_large {
            self.is_empty_batch_requested = false;
        }
        let byte_count = records.iter().map(Bytes::len).sum();
        Batch { route, entries, records, byte_count, sequence_end, sequences, number }
    }

    /// Notes that the batch is durable. Returns the records that are durable for the first time.
    pub fn complete_batch(&mut self, batch: Batch) -> Vec<(Arc<DurabilityTracker>, RecordId)> {
        let complete_record = |sequence: &Sequence| {
            let record = self.pending.remove(sequence)?;
            self.copyable.remove(sequence);
            Some((record.durability, record.entry.id))
        };
        batch.sequences.iter().filter_map(complete_record).collect()
    }

    /// Forgets what checkpoints cover, and returns the sequence before which they cover all records.
    pub fn release_checkpointed(&mut self) -> Sequence {
        let oldest_needed = self.find_oldest_needed().unwrap_or(self.next_sequence);
        let released = self.retained_batches.extract_if(..=oldest_needed, |_, _| true);
        self.retained_bytes -= released.map(|(_, byte_count)| byte_count).sum::<u64>();
        for queue in self.waiters.iter_mut().flatten() {
            queue.retain(|record| self.pending.contains_key(&record.sequence));
        }
        oldest_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAIN: Route = Route { destination: Destination::MainBucket, is_large: false };

    fn get_record_id(disk: u128, generation: u64) -> RecordId {
        RecordId { disk_id: disk.into(), epoch: 1, generation }
    }

    fn create_queue() -> LogQueue {
        let mut queue = LogQueue::new(10 * MIN_RETAINED_SIZE);
        for disk in 0..2 {
            let disk_key = DiskKey { name: "disk".parse().unwrap(), incarnation: 0 };
            queue.add_disk(disk_key, get_record_id(disk, 0), Arc::new(DurabilityTracker::new(1, 0)));
        }
        queue
    }

    #[test]
    fn retains_each_record_once_until_it_is_checkpointed() {
        let (mut queue, now) = (create_queue(), Instant::now());
        // The second object also carries a copy of the first record.
        let [first, second] = [(1, 3000), (2, 100)].map(|(generation, length)| {
            queue.append_record(get_record_id(0, generation), vec![0; length].into(), now, |_| MAIN);
            queue.take_batch(MAIN, (0..generation).rev().collect(), generation, now)
        });
        assert_eq!(queue.get_retained_bytes(), 3000 + MIN_RETAINED_SIZE);
        assert_eq!(queue.complete_batch(second).len(), 2);
        assert!(queue.complete_batch(first).is_empty());
        assert_eq!(queue.release_checkpointed(), 0);
        queue.record_checkpoint(get_record_id(0, 1));
        assert_eq!((queue.release_checkpointed(), queue.get_retained_bytes()), (1, MIN_RETAINED_SIZE));
        queue.record_checkpoint(get_record_id(0, 2));
        assert_eq!((queue.release_checkpointed(), queue.get_retained_bytes()), (2, 0));
    }

    #[test]
    fn orders_the_records_of_an_object_by_the_checkpoints_that_will_cover_them() {
        let (mut queue, now) = (create_queue(), Instant::now());
        for (disk, generation) in [(0, 1), (1, 1), (0, 2), (0, 3), (1, 2)] {
            if generation == 3 {
                queue.begin_checkpoint(0.into(), 1);
            }
            queue.append_record(get_record_id(disk, generation), vec![0; 100].into(), now, |_| MAIN);
        }
        let sequences = queue.list_new_records(MAIN, 1000).iter().map(|record| record.sequence).collect();
        let ids = Vec::from_iter(queue.take_batch(MAIN, sequences, 1, now).entries.iter().map(|entry| entry.id));
        assert_eq!(
            ids,
            [(0, 1), (0, 2), (1, 1), (1, 2), (0, 3)].map(|(disk, generation)| get_record_id(disk, generation))
        );
    }

    #[test]
    fn lists_the_record_of_a_light_disk_before_the_backlog_of_a_heavy_one() {
        let (mut queue, now) = (create_queue(), Instant::now());
        for (disk, generation) in [(0, 1), (0, 2), (0, 3), (0, 4), (1, 1)] {
            queue.append_record(get_record_id(disk, generation), vec![0; 100].into(), now, |_| MAIN);
        }
        queue.record_checkpoint(get_record_id(0, 1));
        let sequences: Vec<_> = queue.list_new_records(MAIN, 150).iter().map(|record| record.sequence).collect();
        assert_eq!(sequences, [4, 1]);
    }
}
