//! The commit log's bookkeeping, free of I/O: which records wait for a slot, and which slots are no longer needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use wakedisk_format::{CommitEntry, DiskId, DiskKey, RecordId};

use super::progress::Progress;
use crate::pacing::commit::{Candidate, Sends};

/// A record counts as at least this many retained bytes, which bounds the index that a recoverer builds in memory.
pub(super) const MIN_RETAINED_SIZE: u64 = 1 << 10;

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
    sends: Sends,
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
        }
    }

    pub fn retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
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
        self.pending.insert(sequence, PendingRecord { disk_key, id, bytes, progress, sends: Sends::new(now) });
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

    /// Returns the records and the number of barriers that the next object may carry: none unless a lane is free.
    pub fn list_candidates(&self) -> (Vec<Candidate>, usize) {
        if self.free_lanes.is_empty() {
            return (Vec::new(), 0);
        }
        let accepts_new_records = self.retained_bytes <= self.max_retained_bytes;
        let records = self.pending.iter().filter(|(_, record)| accepts_new_records || record.sends.count > 0);
        let candidates = records.map(|(&sequence, record)| Candidate {
            sequence,
            byte_count: record.bytes.len(),
            sends: record.sends,
        });
        (candidates.collect(), self.barriers.len())
    }

    /// Assigns a free lane to `sequences`. The queue must not have changed since [`Self::list_candidates`].
    pub fn take_batch(&mut self, sequences: Vec<Sequence>, now: Instant) -> Batch {
        let lane = self.free_lanes.pop_front().expect("list_candidates found a free lane");
        let (mut entries, mut records, mut new_bytes) = (Vec::new(), Vec::new(), 0);
        for sequence in &sequences {
            let record = self.pending.get_mut(sequence).expect("selected records are pending");
            let is_copy = record.sends.count > 0;
            entries.push(CommitEntry::new(record.disk_key.clone(), record.id, &record.bytes, is_copy));
            records.push(record.bytes.clone());
            new_bytes += if is_copy { 0 } else { (record.bytes.len() as u64).max(MIN_RETAINED_SIZE) };
            record.sends.record_send(now);
        }
        self.retained_bytes += new_bytes;
        let slot = self.lanes[lane].floor + self.lanes[lane].landed.len() as u64;
        Batch { lane, slot, entries, records, new_bytes, sequences, barriers: std::mem::take(&mut self.barriers) }
    }

    /// Notes that this host owns the batch's slot. Returns the records that are in a confirmed slot for the first time.
    pub fn complete_batch(&mut self, batch: Batch) -> Vec<(Arc<Progress>, RecordId)> {
        let sequence_end = batch.sequences.iter().max().map_or(0, |sequence| sequence + 1);
        self.lanes[batch.lane].landed.push_back(LandedSlot { sequence_end, new_bytes: batch.new_bytes });
        self.free_lanes.push_back(batch.lane);
        batch.barriers.into_iter().for_each(|barrier| _ = barrier.send(()));
        let landed = batch.sequences.iter().filter_map(|sequence| self.pending.remove(sequence));
        landed.map(|record| (record.progress, record.id)).collect()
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

#[test]
fn raises_floors_only_over_checkpointed_slots() {
    let get_record_id = |generation| RecordId { disk_id: 7.into(), epoch: 1, generation };
    let (mut queue, now) = (LogQueue::new(4, 10 * MIN_RETAINED_SIZE), Instant::now());
    let disk_key = DiskKey { name: "disk".parse().unwrap(), incarnation: 0 };
    queue.add_member(disk_key, get_record_id(0), Arc::new(Progress::new(1, 0)));
    // The second object also carries a copy of the first record.
    let [first, second] = [(1, 3000), (2, 100)].map(|(generation, length)| {
        let record = queue.register_record(get_record_id(generation), vec![0; length].into()).unwrap();
        queue.enqueue_record(record, now);
        queue.take_batch((0..generation).collect(), now)
    });
    assert_eq!(queue.retained_bytes(), 3000 + MIN_RETAINED_SIZE);
    assert_eq!(queue.complete_batch(second).len(), 2);
    assert!(queue.complete_batch(first).is_empty());
    assert_eq!(queue.raise_floors(), [0, 0, 0, 0]);
    queue.record_checkpoint(get_record_id(1));
    assert_eq!((queue.raise_floors(), queue.retained_bytes()), (vec![1, 0, 0, 0], MIN_RETAINED_SIZE));
    queue.record_checkpoint(get_record_id(2));
    assert_eq!((queue.raise_floors(), queue.retained_bytes()), (vec![1, 1, 0, 0], 0));
}
