//! Clients that send verifiable payloads and record a history.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use az::StrictAs;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use rustix::time::{ClockId, clock_gettime};
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice, BlockError};

use crate::history::{Event, EventKind, History, Outcome, SessionHistory};
use crate::initial_content::InitialContent;
use crate::payload::{BlockContent, Compressibility, Payload};
use crate::range_set::RangeSet;
use crate::recorded_block::{Substitution, write_trailer};

/// The request size, in blocks, and the queue depth with which whole sets of blocks are read or written.
pub(crate) const BULK_BLOCK_COUNT: u64 = 1024;
pub(crate) const BULK_QUEUE_DEPTH: usize = 32;
/// On a disk with initial content, a read-back includes this many blocks on each side of some of the written ranges.
const MARGIN_BLOCK_COUNT: u64 = 16;
const MARGIN_RANGE_COUNT: usize = 32;

type SharedHistory = Arc<Mutex<SessionHistory>>;

/// A strictly increasing clock, so that its readings are also unique write numbers.
#[derive(Default)]
struct Clock {
    /// Identifies the machine and its boot. `None` makes the clock a counter.
    machine_id: Option<u64>,
    last_time: AtomicU64,
}

impl Clock {
    fn get_time(&self) -> u64 {
        if self.machine_id.is_some() {
            let now = clock_gettime(ClockId::Monotonic);
            self.last_time.fetch_max((now.tv_sec * 1_000_000_000 + now.tv_nsec).strict_as(), Ordering::SeqCst);
        }
        self.last_time.fetch_add(1, Ordering::SeqCst) + 1
    }
}

/// Collects the history of any number of disks in memory, at 48 bytes per request. Clones share it.
#[derive(Clone)]
pub struct Recorder {
    clock: Arc<Clock>,
    sessions_by_disk: Arc<Mutex<BTreeMap<u64, Vec<SharedHistory>>>>,
    initial_contents: Arc<Mutex<BTreeMap<u64, InitialContent>>>,
}

impl Recorder {
    /// Orders events by `CLOCK_MONOTONIC`, so that the histories of several processes can be merged.
    pub fn new() -> anyhow::Result<Self> {
        let read_file = |path| std::fs::read(path).with_context(|| format!("cannot read {path}"));
        // Machines restored from one VM snapshot share a boot id.
        let identity = [read_file("/proc/sys/kernel/random/boot_id")?, read_file("/proc/sys/kernel/hostname")?];
        let clock = Clock { machine_id: Some(FxBuildHasher.hash_one(identity)), ..Clock::default() };
        Ok(Self { clock: Arc::new(clock), ..Self::with_logical_clock() })
    }

    /// Orders events by a counter, for deterministic runs in one process.
    pub fn with_logical_clock() -> Self {
        Self { clock: Arc::default(), sessions_by_disk: Arc::default(), initial_contents: Arc::default() }
    }

    /// Declares that a disk does not start as zeros. Its sessions must be opened later, with epochs other than 1.
    pub fn set_initial_content(&self, disk_id: u64, content: InitialContent) {
        self.initial_contents.lock().insert(disk_id, content);
    }

    /// Returns a recorder for a fork of the sleeping disk `disk_id`. It knows the fork by the same id, and the fork's
    /// sessions need higher epochs than the parent's.
    pub fn fork_disk(&self, disk_id: u64) -> Self {
        let sessions = self.sessions_by_disk.lock().get(&disk_id).map(|sessions| (disk_id, sessions.clone()));
        let content = self.initial_contents.lock().get(&disk_id).map(|content| (disk_id, content.clone()));
        Self {
            clock: self.clock.clone(),
            sessions_by_disk: Arc::new(Mutex::new(sessions.into_iter().collect())),
            initial_contents: Arc::new(Mutex::new(content.into_iter().collect())),
        }
    }

    /// Starts a session. Call it after the wake has returned.
    ///
    /// `disk_id` is any number unique to the disk. `epoch` is the one that the wake returned; connections with equal
    /// epochs continue one session. With an `epoch` of 0, sessions are ordered by the time of this call.
    pub fn open_session(&self, disk_id: u64, epoch: u64, device: Arc<dyn BlockDevice>) -> Session {
        let history = Arc::new(Mutex::new(SessionHistory {
            disk_id,
            epoch,
            clock_id: self.clock.machine_id.unwrap_or(0),
            open_time: self.clock.get_time(),
            events: Vec::new(),
        }));
        self.sessions_by_disk.lock().entry(disk_id).or_default().push(history.clone());
        let initial_content = self.initial_contents.lock().get(&disk_id).cloned();
        Session { disk_id, device, initial_content, recorder: self.clone(), history }
    }

    /// Copies the history. Take it while no read is running; unanswered writes and flushes are `Pending`.
    pub fn get_history(&self) -> History {
        let mut sessions: Vec<_> =
            self.initial_contents.lock().iter().map(|(&disk_id, content)| content.create_history(disk_id)).collect();
        sessions.extend(self.sessions_by_disk.lock().values().flatten().map(|session| session.lock().clone()));
        History { sessions }
    }
}

/// Consecutive blocks with the same content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReadRun {
    pub first_block: u64,
    pub block_count: u64,
    pub content: BlockContent,
}

/// One client of an open disk, addressed in 4 KiB blocks. Requests may run concurrently, and may be cancelled.
#[derive(Clone)]
pub struct Session {
    disk_id: u64,
    device: Arc<dyn BlockDevice>,
    initial_content: Option<InitialContent>,
    recorder: Recorder,
    history: SharedHistory,
}

impl Session {
    pub fn device(&self) -> &Arc<dyn BlockDevice> {
        &self.device
    }

    /// Writes new data, and returns its write number.
    pub async fn write(
        &self,
        first_block: u64,
        block_count: u64,
        compressibility: Compressibility,
    ) -> Result<u64, BlockError> {
        self.write_mixed(first_block, block_count, |_| compressibility).await
    }

    /// Like `write`, with a compressibility for each index in `0..block_count`.
    pub async fn write_mixed(
        &self,
        first_block: u64,
        block_count: u64,
        get_compressibility: impl Fn(usize) -> Compressibility,
    ) -> Result<u64, BlockError> {
        let (event_index, write_number) = self.start_event(EventKind::Write, first_block, block_count);
        let mut data = vec![0; block_count.strict_as::<usize>() * BLOCK_SIZE];
        for (index, block) in data.chunks_exact_mut(BLOCK_SIZE).enumerate() {
            Payload { disk_id: self.disk_id, write_number, compressibility: get_compressibility(index) }
                .fill(first_block + index as u64, block);
        }
        let result = self.device.write(first_block * BLOCK_BYTES, data.into()).await;
        self.finish_event(event_index, result).map(|()| write_number)
    }

    /// Writes the whole blocks of a recording's `data`, and returns the write number.
    pub async fn write_recorded(
        &self,
        first_block: u64,
        data: &[u8],
        substitution: &Substitution,
    ) -> Result<u64, BlockError> {
        let mut data = substitution.substitute_bytes(data);
        let blocks = data.as_chunks_mut().0;
        let (event_index, write_number) = self.start_event(EventKind::Write, first_block, blocks.len() as u64);
        for (block_index, block) in (first_block..).zip(blocks) {
            write_trailer(self.disk_id, block_index, write_number, block);
        }
        let result = self.device.write(first_block * BLOCK_BYTES, data.into()).await;
        self.finish_event(event_index, result).map(|()| write_number)
    }

    /// Returns a different substitution on each call.
    pub(crate) fn create_substitution(&self) -> Substitution {
        Substitution::new(self.recorder.clock.get_time())
    }

    pub async fn write_zeroes(&self, first_block: u64, block_count: u64) -> Result<(), BlockError> {
        let (event_index, _) = self.start_event(EventKind::WriteZeroes, first_block, block_count);
        let result = self.device.write_zeroes(first_block * BLOCK_BYTES, block_count * BLOCK_BYTES).await;
        self.finish_event(event_index, result)
    }

    pub async fn flush(&self) -> Result<(), BlockError> {
        self.record_as_flush(self.device.flush()).await
    }

    /// Runs a sleep, snapshot or graceful restart, which publishes a generation as a flush does.
    pub async fn record_as_flush<T, E>(&self, operation: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let (event_index, _) = self.start_event(EventKind::Flush, 0, 0);
        self.finish_event(event_index, operation.await)
    }

    /// Reads and identifies blocks. `check_history` decides whether they were the right ones.
    pub async fn read(&self, first_block: u64, block_count: u64) -> Result<Vec<ReadRun>, BlockError> {
        let start_time = self.recorder.clock.get_time();
        let data = self.device.read(first_block * BLOCK_BYTES, block_count.strict_as::<usize>() * BLOCK_SIZE).await?;
        let end_time = self.recorder.clock.get_time();
        let mut blocks = data.chunks(BLOCK_SIZE);
        let mut runs: Vec<ReadRun> = Vec::new();
        for block_index in first_block..first_block + block_count {
            let block = blocks.next().unwrap_or_default();
            let content = self.initial_content.as_ref().and_then(|initial| initial.identify_block(block_index, block));
            let content = content.unwrap_or_else(|| BlockContent::identify(self.disk_id, block_index, block));
            match runs.last_mut() {
                Some(run) if run.content == content => run.block_count += 1,
                _ => runs.push(ReadRun { first_block: block_index, block_count: 1, content }),
            }
        }
        self.history.lock().events.extend(runs.iter().map(|&ReadRun { first_block, block_count, content }| {
            let (kind, write_number) = match content {
                BlockContent::Written(write_number) => (EventKind::ReadWritten, write_number),
                BlockContent::Zeroes => (EventKind::ReadZeroes, 0),
                BlockContent::Invalid => (EventKind::ReadInvalid, 0),
            };
            let outcome = Outcome::Succeeded.into();
            Event { kind: kind.into(), outcome, start_time, end_time, first_block, block_count, write_number }
        }));
        Ok(runs)
    }

    /// Reads every block of this disk that any session of the recorder wrote data to, and a sample of the initial
    /// content around them.
    pub async fn read_written_blocks(&self) -> Result<(), BlockError> {
        let sessions = self.recorder.sessions_by_disk.lock()[&self.disk_id].clone();
        let mut ranges: Vec<_> = sessions.iter().flat_map(|session| session.lock().find_written_ranges()).collect();
        if let Some(InitialContent { block_count, .. }) = self.initial_content {
            let step = ranges.len() / MARGIN_RANGE_COUNT + 1;
            for range in ranges.iter_mut().step_by(step).filter(|range| range.end <= block_count) {
                *range =
                    range.start.saturating_sub(MARGIN_BLOCK_COUNT)..block_count.min(range.end + MARGIN_BLOCK_COUNT);
            }
        }
        self.read_blocks(&ranges.into_iter().collect()).await
    }

    /// Reads `blocks` with many requests in flight.
    pub async fn read_blocks(&self, blocks: &RangeSet) -> Result<(), BlockError> {
        let ranges: Vec<_> = blocks.split_ranges(BULK_BLOCK_COUNT).collect();
        futures::stream::iter(ranges)
            .map(Ok)
            .try_for_each_concurrent(BULK_QUEUE_DEPTH, |range| async move {
                self.read(range.start, range.end - range.start).await.map(drop)
            })
            .await
    }

    /// Records that a later open has returned, so no later flush may succeed. Needed only if that open is recorded on
    /// another machine.
    pub fn mark_superseded(&self) {
        self.start_event(EventKind::Superseded, 0, 0);
    }

    /// Records that the host was killed. Otherwise the checker allows for an unrecorded sleep, which publishes every
    /// completed write.
    pub fn mark_host_killed(&self) {
        self.start_event(EventKind::HostKilled, 0, 0);
    }

    fn start_event(&self, kind: EventKind, first_block: u64, block_count: u64) -> (usize, u64) {
        let start_time = self.recorder.clock.get_time();
        let outcome = Outcome::Pending.into();
        let events = &mut self.history.lock().events;
        events.push(Event { kind: kind.into(), outcome, start_time, first_block, block_count, ..Event::default() });
        (events.len() - 1, start_time)
    }

    fn finish_event<T, E>(&self, event_index: usize, result: Result<T, E>) -> Result<T, E> {
        let end_time = self.recorder.clock.get_time();
        let event = &mut self.history.lock().events[event_index];
        event.end_time = end_time;
        event.set_outcome(if result.is_ok() { Outcome::Succeeded } else { Outcome::Failed });
        result
    }
}
