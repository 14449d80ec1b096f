//! The commit log's bookkeeping, free of I/O: what goes into the next slot, and which slots are no longer needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use wakedisk_format::{CommitEntry, DiskId, DiskKey, RecordId};

use super::progress::Progress;

/// Bounds the new records of one commit object. A single record may exceed it.
pub(super) const MAX_NEW_BYTES: usize = 8 << 20;
/// A record counts as at least this many retained bytes, which bounds the index that a recoverer builds in memory.
pub(super) const MIN_RETAINED_SIZE: u64 = 1 << 10;
/// A record that no slot has confirmed this long after it was last sent is sent again, whatever the copy budget.
pub(super) const RESEND_DELAY: Duration = Duration::from_millis(400);
/// Bounds the resent records of one commit object. A larger record waits for its own slot to be retried.
const MAX_RESENT_BYTES: usize = 1 << 20;

/// Guests that are acknowledged together tend to flush again together. Waiting this long for all of them lets them
/// share one object, which leaves requests to hedge it with. See `journal/commit-pacing.md`.
const MAX_LINGER: Duration = Duration::from_millis(12);
/// With more pending records, every object is shared anyway, and waiting only makes their cadence uneven.
const MAX_LINGER_RECORDS: usize = 320;
/// A record justifies further requests only this long after it was first sent. A later copy rarely lands first.
const HEDGE_WINDOW: Duration = Duration::from_millis(4);

/// Numbers the records of a log in order of submission.
pub(super) type Sequence = u64;

/// A record that holds the floors of all buckets down until it is checkpointed.
#[derive(Clone)]
pub(super) struct RegisteredRecord {
    pub sequence: Sequence,
    pub disk_key: DiskKey,
    pub id: RecordId,
    pub bytes: Bytes,
    pub progress: Arc<Progress>,
}

/// A record that is not yet in any confirmed slot.
struct PendingRecord {
    disk_key: DiskKey,
    id: RecordId,
    bytes: Bytes,
    progress: Arc<Progress>,
    send_count: usize,
    first_sent_at: Instant,
    sent_at: Instant,
}

impl PendingRecord {
    fn is_in_hedge_window(&self, now: Instant) -> bool {
        self.send_count == 0 || now < self.first_sent_at + HEDGE_WINDOW
    }

    /// Returns the gain of one more send, relative to the first. The fastest of `n` uniformly distributed latencies
    /// has a mean of `1 / (n + 1)` of their range.
    fn get_send_gain(&self) -> f64 {
        2.0 / ((self.send_count + 1) * (self.send_count + 2)) as f64
    }
}

/// A disk in one epoch.
struct Member {
    disk_key: DiskKey,
    progress: Arc<Progress>,
    checkpoint_generation: u64,
    /// The records above `checkpoint_generation`.
    sequence_by_generation: BTreeMap<u64, Sequence>,
}

struct LandedSlot {
    /// One more than the highest sequence in the slot.
    sequence_end: Sequence,
    new_bytes: u64,
}

#[derive(Default)]
struct Lane {
    /// The slot of `landed[0]`.
    floor: u64,
    landed: VecDeque<LandedSlot>,
}

/// How many copies the next commit object carries.
#[derive(Clone, Copy)]
pub(super) struct CopyPolicy {
    /// Copies fill the object up to this size.
    pub target_bytes: usize,
    /// An object that hedges records too large for `target_bytes` may have up to this size.
    pub spare_bytes: usize,
    /// A lone record is sent this many times even if that takes objects with nothing new in them.
    pub hedge_count: usize,
    pub max_send_count: usize,
}

/// The records chosen for the next object.
#[derive(Default)]
pub(super) struct Selection {
    sequences: Vec<Sequence>,
    pub total_bytes: usize,
    /// The latency that the object is expected to save, in units of one record's first send.
    pub gain: f64,
}

impl Selection {
    fn add_record(&mut self, sequence: Sequence, record: &PendingRecord, gain: f64) {
        self.sequences.push(sequence);
        self.total_bytes += record.bytes.len();
        self.gain += gain;
    }
}

/// The content of one slot.
pub(super) struct Batch {
    pub lane: usize,
    pub slot: u64,
    pub entries: Vec<CommitEntry>,
    pub records: Vec<Bytes>,
    pub new_bytes: u64,
    sequences: Vec<Sequence>,
    barriers: Vec<oneshot::Sender<()>>,
}

pub(super) struct LogQueue {
    next_sequence: Sequence,
    pending: BTreeMap<Sequence, PendingRecord>,
    /// Records that no checkpoint covers yet, landed or not. They hold the floors down.
    uncheckpointed: BTreeSet<Sequence>,
    members: FxHashMap<(DiskId, u64), Member>,
    /// Callers that wait for a slot first issued after they arrived.
    barriers: Vec<oneshot::Sender<()>>,
    lanes: Vec<Lane>,
    free_lanes: VecDeque<usize>,
    /// The bytes of distinct records at or above the floors: the most that a recovery would read.
    retained_bytes: u64,
    max_retained_bytes: u64,
    /// When the oldest record that has never been sent arrived.
    unsent_since: Option<Instant>,
    /// The records that landed most recently and have not been followed by a new one, and when they landed.
    expected_arrivals: Option<(usize, Instant)>,
}

impl LogQueue {
    pub fn new(lane_count: usize, max_retained_bytes: u64) -> Self {
        Self {
            next_sequence: 0,
            pending: BTreeMap::new(),
            uncheckpointed: BTreeSet::new(),
            members: FxHashMap::default(),
            barriers: Vec::new(),
            lanes: (0..lane_count).map(|_| Lane::default()).collect(),
            free_lanes: (0..lane_count).collect(),
            retained_bytes: 0,
            max_retained_bytes,
            unsent_since: None,
            expected_arrivals: None,
        }
    }

    pub fn retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Returns until when the next object should wait for further records, if at all.
    pub fn get_linger_end(&self, now: Instant) -> Option<Instant> {
        let expected_arrivals = self.expected_arrivals.filter(|_| self.pending.len() <= MAX_LINGER_RECORDS);
        let (_, landed_at) = expected_arrivals.filter(|(count, _)| *count > 0)?;
        Some(self.unsent_since?.min(landed_at) + MAX_LINGER).filter(|end| *end > now)
    }

    pub fn has_free_lane(&self) -> bool {
        !self.free_lanes.is_empty()
    }

    pub fn get_unsent_since(&self) -> Option<Instant> {
        self.unsent_since
    }

    /// `id` names the generation that the disk's head has.
    pub fn add_member(&mut self, disk_key: DiskKey, id: RecordId, progress: Arc<Progress>) {
        let (checkpoint_generation, sequence_by_generation) = (id.generation, BTreeMap::new());
        self.members.insert(
            (id.disk_id, id.epoch),
            Member { disk_key, progress, checkpoint_generation, sequence_by_generation },
        );
    }

    /// Forgets a disk whose head no longer names this log in `epoch`.
    pub fn remove_member(&mut self, disk_id: DiskId, epoch: u64) {
        self.record_checkpoint(RecordId { disk_id, epoch, generation: u64::MAX });
        self.members.remove(&(disk_id, epoch));
    }

    /// Drops the records up to `id`, which the disk's head now covers.
    pub fn record_checkpoint(&mut self, id: RecordId) {
        let Some(member) = self.members.get_mut(&(id.disk_id, id.epoch)) else { return };
        member.checkpoint_generation = id.generation;
        for (_, sequence) in member.sequence_by_generation.extract_if(..=id.generation, |_, _| true) {
            self.uncheckpointed.remove(&sequence);
            self.pending.remove(&sequence);
        }
    }

    /// Records may arrive in any order. Returns `None` for one that the log does not need.
    pub fn register_record(&mut self, id: RecordId, bytes: Bytes) -> Option<RegisteredRecord> {
        let member = self.members.get_mut(&(id.disk_id, id.epoch));
        let member = member.filter(|member| id.generation > member.checkpoint_generation)?;
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        member.sequence_by_generation.insert(id.generation, sequence);
        self.uncheckpointed.insert(sequence);
        Some(RegisteredRecord {
            sequence,
            disk_key: member.disk_key.clone(),
            id,
            bytes,
            progress: member.progress.clone(),
        })
    }

    /// Returns false once the record is checkpointed, its disk has left the log, or the log is abandoned.
    pub fn is_needed(&self, record: &RegisteredRecord) -> bool {
        self.uncheckpointed.contains(&record.sequence)
            && self.members.contains_key(&(record.id.disk_id, record.id.epoch))
    }

    /// Checkpoints cover all records before the result.
    pub fn get_oldest_needed(&self) -> Sequence {
        self.uncheckpointed.first().copied().unwrap_or(self.next_sequence)
    }

    /// Queues the record for the lanes of the main bucket.
    pub fn enqueue_record(&mut self, record: RegisteredRecord, now: Instant) {
        if !self.is_needed(&record) {
            return;
        }
        let RegisteredRecord { sequence, disk_key, id, bytes, progress } = record;
        self.unsent_since.get_or_insert(now);
        self.expected_arrivals.iter_mut().for_each(|(count, _)| *count = count.saturating_sub(1));
        let record = PendingRecord { disk_key, id, bytes, progress, send_count: 0, first_sent_at: now, sent_at: now };
        self.pending.insert(sequence, record);
    }

    pub fn push_barrier(&mut self, barrier: oneshot::Sender<()>) {
        if self.barriers.len() == self.barriers.capacity() {
            self.barriers.retain(|barrier| !barrier.is_closed());
        }
        self.barriers.push(barrier);
    }

    /// Drops everything that waits for a slot. With no members left, no floor rises any more.
    pub fn abandon_waiters(&mut self) {
        self.members.clear();
        self.pending.clear();
        self.barriers.clear();
    }

    /// Chooses the records of the next object, new ones first. Returns `None` if no lane is free, or if the object
    /// would gain nothing.
    pub fn select_records(&self, policy: CopyPolicy, now: Instant) -> Option<Selection> {
        self.free_lanes.front()?;
        let (mut selection, mut candidates) = (Selection::default(), Vec::new());
        let accepts_new_records = self.retained_bytes <= self.max_retained_bytes;
        for (sequence, record) in &self.pending {
            if record.send_count > 0 {
                candidates.push((now < record.sent_at + RESEND_DELAY, *sequence, record));
            } else if accepts_new_records && selection.total_bytes < MAX_NEW_BYTES {
                selection.add_record(*sequence, record, 1.0);
            }
        }
        selection.gain += self.barriers.len() as f64;

        // Records that share their requests get more of them.
        let group_size = candidates.iter().filter(|(.., record)| record.is_in_hedge_window(now)).count();
        let hedge_count = policy.hedge_count + (group_size.saturating_sub(1) / 2).min(policy.hedge_count);
        let resend_limit = selection.total_bytes + MAX_RESENT_BYTES;
        let mut oversized_hedges = Vec::new();
        candidates.sort_unstable_by_key(|(is_recent, sequence, record)| (*is_recent, record.send_count, *sequence));
        for (is_recent, sequence, record) in candidates {
            let total_bytes = selection.total_bytes + record.bytes.len();
            let is_hedged = record.is_in_hedge_window(now) && record.send_count < hedge_count;
            if !is_recent && total_bytes <= resend_limit {
                selection.add_record(sequence, record, f64::INFINITY);
            } else if is_recent && record.send_count < policy.max_send_count {
                if total_bytes <= policy.target_bytes {
                    selection.add_record(sequence, record, if is_hedged { record.get_send_gain() } else { 0.0 });
                } else if is_hedged {
                    oversized_hedges.push((sequence, record));
                }
            }
        }
        // A large object is slow, so it hedges only once the small records have had their own objects.
        if selection.gain == 0.0
            && let Some((sequence, record)) = oversized_hedges.first()
            && selection.total_bytes + record.bytes.len() <= policy.spare_bytes
        {
            selection.add_record(*sequence, record, record.get_send_gain());
        }
        (selection.gain > 0.0).then_some(selection)
    }

    /// Assigns a free lane to `selection`. The queue must not have changed since [`Self::select_records`].
    pub fn take_batch(&mut self, Selection { sequences, .. }: Selection, now: Instant) -> Batch {
        let lane = self.free_lanes.pop_front().expect("select_records found a free lane");
        let (mut entries, mut records, mut new_bytes) = (Vec::new(), Vec::new(), 0);
        for sequence in &sequences {
            let record = self.pending.get_mut(sequence).expect("selected records are pending");
            let is_copy = record.send_count > 0;
            entries.push(CommitEntry::new(record.disk_key.clone(), record.id, &record.bytes, is_copy));
            records.push(record.bytes.clone());
            new_bytes += if is_copy { 0 } else { (record.bytes.len() as u64).max(MIN_RETAINED_SIZE) };
            if !is_copy {
                record.first_sent_at = now;
            }
            record.send_count += 1;
            record.sent_at = now;
        }
        self.retained_bytes += new_bytes;
        self.unsent_since = None;
        let slot = self.lanes[lane].floor + self.lanes[lane].landed.len() as u64;
        Batch { lane, slot, entries, records, new_bytes, sequences, barriers: std::mem::take(&mut self.barriers) }
    }

    /// Notes that this host owns the batch's slot. Returns the records that are in a confirmed slot for the first time.
    pub fn complete_batch(&mut self, batch: Batch, now: Instant) -> Vec<(Arc<Progress>, RecordId)> {
        let sequence_end = batch.sequences.iter().max().map_or(0, |sequence| sequence + 1);
        self.lanes[batch.lane].landed.push_back(LandedSlot { sequence_end, new_bytes: batch.new_bytes });
        self.free_lanes.push_back(batch.lane);
        batch.barriers.into_iter().for_each(|barrier| _ = barrier.send(()));
        let landed = batch.sequences.iter().filter_map(|sequence| self.pending.remove(sequence));
        let landed: Vec<_> = landed.map(|record| (record.progress, record.id)).collect();
        if !landed.is_empty() {
            let still_expected = self.expected_arrivals.filter(|(_, landed_at)| now < *landed_at + MAX_LINGER);
            self.expected_arrivals = Some((landed.len() + still_expected.map_or(0, |(count, _)| count), now));
        }
        landed
    }

    /// Raises each lane's floor over the slots whose records are all checkpointed, and returns the floors.
    pub fn raise_floors(&mut self) -> Vec<u64> {
        let oldest_needed = self.get_oldest_needed();
        for lane in &mut self.lanes {
            while let Some(slot) = lane.landed.pop_front_if(|slot| slot.sequence_end <= oldest_needed) {
                lane.floor += 1;
                self.retained_bytes -= slot.new_bytes;
            }
        }
        self.lanes.iter().map(|lane| lane.floor).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLICY: CopyPolicy = CopyPolicy { target_bytes: 250, spare_bytes: 0, hedge_count: 1, max_send_count: 8 };

    impl LogQueue {
        fn push_record(&mut self, id: RecordId, bytes: Bytes, now: Instant) {
            let record = self.register_record(id, bytes).unwrap();
            self.enqueue_record(record, now);
        }
    }

    fn get_record_id(generation: u64) -> RecordId {
        RecordId { disk_id: 7.into(), epoch: 1, generation }
    }

    fn create_queue(lane_count: usize) -> LogQueue {
        let mut queue = LogQueue::new(lane_count, 10 * MIN_RETAINED_SIZE);
        let disk_key = DiskKey { name: "disk".parse().unwrap(), incarnation: 0 };
        queue.add_member(disk_key, get_record_id(0), Arc::new(Progress::new(1, 0)));
        queue
    }

    fn take_next_batch(queue: &mut LogQueue, policy: CopyPolicy, now: Instant) -> Option<Batch> {
        queue.select_records(policy, now).map(|selection| queue.take_batch(selection, now))
    }

    /// Queues records of `lengths`, and returns the generations of every object that is then worth sending.
    fn list_objects(lengths: &[usize], policy: CopyPolicy) -> Vec<Vec<u64>> {
        let (mut queue, now) = (create_queue(16), Instant::now());
        for (generation, length) in (1..).zip(lengths) {
            queue.push_record(get_record_id(generation), vec![0; *length].into(), now);
        }
        std::iter::from_fn(|| take_next_batch(&mut queue, policy, now)).map(|batch| get_generations(&batch)).collect()
    }

    fn send_record(queue: &mut LogQueue, generation: u64, now: Instant) -> Batch {
        queue.push_record(get_record_id(generation), vec![0; 100].into(), now);
        take_next_batch(queue, POLICY, now).unwrap()
    }

    fn get_generations(batch: &Batch) -> Vec<u64> {
        batch.entries.iter().map(|entry| entry.id.generation).collect()
    }

    #[test]
    fn copies_least_sent_records_within_the_budget_and_resends_overdue_ones() {
        let (mut queue, now) = (create_queue(4), Instant::now());
        let batches = [1, 2, 3].map(|generation| send_record(&mut queue, generation, now));
        assert_eq!(batches.each_ref().map(get_generations), [vec![1], vec![2, 1], vec![3, 2]]);
        assert!(queue.select_records(POLICY, now + HEDGE_WINDOW).is_none());
        assert_eq!(get_generations(&take_next_batch(&mut queue, POLICY, now + RESEND_DELAY).unwrap()), [3, 1, 2]);
    }

    #[test]
    fn sends_larger_groups_up_to_twice_as_often() {
        let policy = CopyPolicy { hedge_count: 3, ..POLICY };
        assert_eq!([1, 2, 3, 5, 20].map(|count| list_objects(&vec![10; count], policy).len()), [3, 3, 4, 5, 6]);
    }

    #[test]
    fn hedges_a_large_record_after_the_small_ones_and_only_with_spare_bytes() {
        let policy = CopyPolicy { hedge_count: 2, ..POLICY };
        assert_eq!(list_objects(&[500, 10], policy), [vec![1, 2], vec![2]]);
        let policy = CopyPolicy { spare_bytes: 510, ..policy };
        assert_eq!(list_objects(&[500, 10], policy), [vec![1, 2], vec![2], vec![2, 1]]);
    }

    #[test]
    fn retains_the_size_of_a_large_record_and_the_minimum_for_a_small_one() {
        let (mut queue, now) = (create_queue(4), Instant::now());
        queue.push_record(get_record_id(1), vec![0; 3000].into(), now);
        send_record(&mut queue, 2, now);
        assert_eq!(queue.retained_bytes(), 3000 + MIN_RETAINED_SIZE);
    }

    #[test]
    fn raises_floors_only_over_checkpointed_slots() {
        let (mut queue, now) = (create_queue(4), Instant::now());
        let [first, second] = [1, 2].map(|generation| send_record(&mut queue, generation, now));
        assert_eq!(queue.complete_batch(second, now).len(), 2);
        assert!(queue.complete_batch(first, now).is_empty());
        assert_eq!(queue.raise_floors(), [0, 0, 0, 0]);
        queue.record_checkpoint(get_record_id(1));
        assert_eq!((queue.raise_floors(), queue.retained_bytes()), (vec![1, 0, 0, 0], MIN_RETAINED_SIZE));
        queue.record_checkpoint(get_record_id(2));
        assert_eq!((queue.raise_floors(), queue.retained_bytes()), (vec![1, 1, 0, 0], 0));
    }
}
