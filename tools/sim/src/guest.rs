//! A guest: concurrent requests to one open disk, each checked by the oracle.

use std::ops::Range;
use std::sync::Arc;

use anyhow::anyhow;
use az::StrictAs;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use wakedisk_block::{BlockDevice, BlockError};
use wakedisk_engine::Disk;
use wakedisk_format::CHUNK_SIZE;
use wakedisk_store::Environment;

use crate::layout::{
    CELLS_PER_BLOCK, LARGE_RECORD_BLOCK_COUNTS, Stamp, decode_cells, encode_cells, is_incompressible, make_stamp,
};
use crate::oracle::{SessionIndex, Time};
use crate::scenario::vary_weights;
use crate::world::{DiskRecord, World};
use crate::{Process, audit};

/// Bounds the cost of a seed: after this many requests a worker slows down.
const BURST_REQUEST_COUNT: usize = 40;

#[derive(Clone, Copy)]
enum RequestKind {
    /// Like fsync: a small write and then a flush.
    WriteAndFlush,
    Write,
    UnalignedWrite,
    BulkWrite,
    Zeroes,
    /// Spans regions, and so whole manifest pages.
    LongZeroes,
    Read,
    Extents,
    Flush,
    /// Not a guest request: the rewrite that the access history of a larger disk would ask for.
    Rewrite,
}

const REQUEST_WEIGHTS: &[(RequestKind, u32)] = &[
    (RequestKind::WriteAndFlush, 6),
    (RequestKind::Write, 10),
    (RequestKind::UnalignedWrite, 6),
    (RequestKind::BulkWrite, 3),
    (RequestKind::Zeroes, 3),
    (RequestKind::LongZeroes, 1),
    (RequestKind::Read, 10),
    (RequestKind::Extents, 1),
    (RequestKind::Flush, 8),
    (RequestKind::Rewrite, 1),
];

pub struct Guest {
    session: Arc<Session>,
    stop: CancellationToken,
    workers: TaskTracker,
}

struct Session {
    world: Arc<World>,
    record: Arc<DiskRecord>,
    disk: Arc<Disk>,
    /// What the daemon serves for `disk`.
    device: Arc<dyn BlockDevice>,
    index: SessionIndex,
}

impl Guest {
    pub fn start(
        world: Arc<World>,
        record: Arc<DiskRecord>,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        index: SessionIndex,
        process: &Process,
    ) -> Self {
        let session = Arc::new(Session { world, record, disk, device, index });
        let guest = Self { session, stop: CancellationToken::new(), workers: TaskTracker::new() };
        guest.workers.close();
        guest.start_workers(process);
        guest
    }

    /// Continues the session of this guest, which has stopped, on `device`.
    pub fn reconnect(&self, device: Arc<dyn BlockDevice>, process: &Process) -> Self {
        let Session { world, record, disk, index, .. } = &*self.session;
        world.recorder.record_event("guest.reconnected", &record.name);
        Self::start(world.clone(), record.clone(), disk.clone(), device, *index, process)
    }

    pub fn get_disk(&self) -> &Arc<Disk> {
        &self.session.disk
    }

    fn start_workers(&self, process: &Process) {
        let (session, stop, workers, parent) =
            (self.session.clone(), self.stop.clone(), self.workers.clone(), process.clone());
        let start_workers = async move {
            let random = &session.world.random;
            if session.has_base() && random.draw_bool(0.7) {
                session.is_retryable(session.read_whole_disk().await);
            }
            while !stop.is_cancelled() && session.is_retryable(session.resolve_base().await) {}
            if session.has_base() {
                parent.spawn_task(Box::pin(workers.track_future(session.clone().flush_after_wakes(stop.clone()))));
                if session.world.scenario.has_large_records {
                    parent.spawn_task(Box::pin(workers.track_future(session.clone().flush_large_writes(stop.clone()))));
                }
                for _ in 0..random.choose(&[0, 1, 1, 2, 2, 3, 5]) {
                    parent.spawn_task(Box::pin(workers.track_future(session.clone().run_worker(stop.clone()))));
                }
            }
        };
        process.spawn_task(Box::pin(self.workers.track_future(start_workers)));
    }

    /// Waits for the requests in flight, and issues no more.
    pub async fn stop(&self) {
        self.stop.cancel();
        self.workers.wait().await;
    }

    /// Stops, writes, flushes and reads the whole disk.
    pub async fn finish(&self) {
        self.stop().await;
        let session = &self.session;
        let finish = async || {
            session.resolve_base().await?;
            session.send_request(RequestKind::WriteAndFlush).await?;
            session.read_whole_disk().await
        };
        session.is_retryable(finish().await);
    }

    pub fn get_session_index(&self) -> SessionIndex {
        self.session.index
    }

    /// Records that every write that completed before `time` is durable.
    pub fn acknowledge_writes(&self, time: Time) {
        let Session { world, record, index, .. } = &*self.session;
        let mut oracle = record.oracle.lock();
        if oracle.has_history(*index) {
            world.check_result(record, oracle.acknowledge_flush(*index, time));
        }
    }

    /// A successful sleep acknowledges the guest's writes, unless the disk had been lost before.
    pub fn check_sleep(&self, started_at: Time, result: Result<(), &str>) {
        let Session { world, record, disk, index, .. } = &*self.session;
        let is_contested = record.oracle.lock().is_contested(*index);
        let is_lost = is_contested && disk.get_status().failure.is_some_and(|reason| !reason.contains("sleep"));
        match result {
            Ok(()) if !is_lost => self.acknowledge_writes(started_at),
            Err(error) if !is_contested => world.report_failure(record, format!("sleep failed: {error}")),
            _ => {}
        }
    }
}

/// Reads `cells`, which lie in one region. Wrong bytes are an error other than [`BlockError`].
pub async fn read_stamps(world: &World, disk: &dyn BlockDevice, cells: Range<usize>) -> anyhow::Result<Vec<Stamp>> {
    let bytes = world.layout.get_byte_range(cells.clone());
    let mut buffer = vec![0xee; (bytes.end - bytes.start).strict_as()];
    if world.random.draw_bool(0.5) && disk.try_read(bytes.start, &mut buffer) {
        world.recorder.add_count("guest.try_read", 1);
        return decode_cells(cells, &buffer).map_err(|message| anyhow!(message));
    }
    decode_cells(cells, &disk.read(bytes.start, buffer.len()).await?).map_err(|message| anyhow!(message))
}

impl Session {
    fn has_base(&self) -> bool {
        self.record.oracle.lock().has_history(self.index)
    }

    /// Judges the result of a request, and returns whether it exceeded the configured deadline.
    fn is_retryable(&self, result: anyhow::Result<()>) -> bool {
        let Err(error) = result else { return false };
        let detail = (&self.record.name, self.index, error.to_string());
        match error.downcast_ref() {
            Some(BlockError::Io(message)) if message.contains("deadline") => {
                self.world.recorder.record_event("guest.deadline_exceeded", detail);
                return true;
            }
            Some(BlockError::Closed(_)) if self.record.oracle.lock().is_contested(self.index) => {
                self.world.recorder.record_event("guest.fenced", detail);
            }
            _ => self.world.report_failure(&self.record, format!("session {}: {error}", self.index)),
        }
        false
    }

    /// Reads the cells whose content at the wake is not determined, and sometimes all the others.
    async fn resolve_base(&self) -> anyhow::Result<()> {
        if self.has_base() {
            return Ok(());
        }
        let layout = &self.world.layout;
        let mut stamps = self.record.oracle.lock().get_determined_stamps(self.index, layout.get_cell_count());
        self.world.recorder.add_count("oracle.undetermined_base", stamps.contains(&None).into());
        let is_complete = self.world.random.draw_bool(0.2);
        let reads = layout.list_regions(self.disk.size()).filter_map(|region| {
            let mut needed = region.filter(|cell| is_complete || stamps[*cell].is_none());
            let first = needed.next()?;
            let cells = first..needed.next_back().unwrap_or(first) + 1;
            Some(async move { anyhow::Ok((first, read_stamps(&self.world, &*self.device, cells).await?)) })
        });
        for (first, actual) in futures::future::try_join_all(reads.collect::<Vec<_>>()).await? {
            stamps[first..].iter_mut().zip(actual).for_each(|(stamp, actual)| *stamp = Some(actual));
        }
        // Cells beyond the disk's size were not read, and are zeros.
        let image = stamps.into_iter().map(Option::unwrap_or_default).collect();
        tracing::debug!(disk = %self.record.name, session = self.index, "base is known");
        self.record.oracle.lock().set_base(self.index, &image).map_err(|message| anyhow!(message))
    }

    async fn run_worker(self: Arc<Self>, stop: CancellationToken) {
        let random = &self.world.random;
        let weights = vary_weights(random, REQUEST_WEIGHTS);
        let max_interval = random.choose(&[2, 100, 1000, 6000]);
        for request_index in 0.. {
            let interval = if request_index < BURST_REQUEST_COUNT { 0..max_interval } else { 100..4000 };
            if random.draw_bool(0.7) && stop.run_until_cancelled(sleep(random.draw_duration(interval))).await.is_none()
            {
                return;
            }
            let result = self.send_request(random.choose_weighted(&weights)).await;
            if (result.is_err() && !self.is_retryable(result)) || stop.is_cancelled() {
                return;
            }
        }
    }

    /// Overwrites the start of a region with incompressible data and flushes it, every few seconds.
    async fn flush_large_writes(self: Arc<Self>, stop: CancellationToken) {
        let world = &self.world;
        let mut write_ids = std::iter::repeat_with(|| world.allocate_id()).filter(|id| is_incompressible(*id));
        while stop.run_until_cancelled(sleep(world.random.draw_duration(1000..12_000))).await.is_some()
            && !world.faults_stopped.is_cancelled()
            && let Some(write_id) = write_ids.next()
        {
            let first_cell = self.choose_region().start;
            let cell_count = world.random.choose(&LARGE_RECORD_BLOCK_COUNTS).strict_as::<usize>() * CELLS_PER_BLOCK;
            let write_and_flush = async {
                self.send_write(first_cell..first_cell + cell_count, write_id, false).await?;
                self.flush_writes().await
            };
            let result = write_and_flush.await;
            if result.is_err() && !self.is_retryable(result) {
                return;
            }
        }
    }

    /// Flushes at the first moment at which a flush must fail: when another host has opened the disk.
    async fn flush_after_wakes(self: Arc<Self>, stop: CancellationToken) {
        if stop.run_until_cancelled(self.record.opened.notified()).await.is_some() {
            self.is_retryable(self.flush_writes().await);
        }
    }

    fn choose_region(&self) -> Range<usize> {
        self.world.random.choose(&self.world.layout.list_regions(self.disk.size()).collect::<Vec<_>>())
    }

    /// Chooses up to `max_blocks` blocks of one region.
    fn choose_cells(&self, max_blocks: usize, is_aligned: bool) -> Range<usize> {
        let random = &self.world.random;
        let region = self.choose_region();
        let unit = if is_aligned { CELLS_PER_BLOCK } else { 1 };
        let unit_count = region.len() / unit;
        let length = random.draw(1..=unit_count.min(max_blocks * CELLS_PER_BLOCK / unit));
        let start = region.start + random.draw(0..=unit_count - length) * unit;
        start..start + length * unit
    }

    async fn send_request(&self, kind: RequestKind) -> anyhow::Result<()> {
        let random = &self.world.random;
        let choose_any_cells = || self.choose_cells(random.choose(&[1, 4, 64]), random.draw_bool(0.7));
        match kind {
            RequestKind::WriteAndFlush => {
                self.write_cells(self.choose_cells(2, true), false).await?;
                self.flush_writes().await
            }
            RequestKind::Write => self.write_cells(self.choose_cells(3, true), false).await,
            RequestKind::UnalignedWrite => self.write_cells(self.choose_cells(2, false), false).await,
            RequestKind::BulkWrite => self.write_cells(self.choose_cells(64, random.draw_bool(0.8)), false).await,
            RequestKind::Zeroes => self.write_cells(choose_any_cells(), true).await,
            RequestKind::LongZeroes => {
                let (first, second) = (choose_any_cells(), choose_any_cells());
                self.write_cells(first.start.min(second.start)..first.end.max(second.end), true).await
            }
            RequestKind::Read => self.read_and_check(choose_any_cells()).await,
            RequestKind::Extents => self.check_extents(choose_any_cells()).await,
            RequestKind::Flush => self.flush_writes().await,
            RequestKind::Rewrite => {
                let bytes = self.world.layout.get_byte_range(choose_any_cells());
                let chunks = bytes.start / CHUNK_SIZE..bytes.end.div_ceil(CHUNK_SIZE);
                self.disk.request_rewrite(chunks.map(|chunk| chunk.strict_as::<u32>()).collect());
                Ok(())
            }
        }
    }

    async fn write_cells(&self, cells: Range<usize>, is_zeroes: bool) -> anyhow::Result<()> {
        let world = &self.world;
        let write_id = if is_zeroes || world.random.draw_bool(0.03) { 0 } else { world.allocate_id() };
        self.send_write(cells, write_id, is_zeroes).await
    }

    async fn send_write(&self, cells: Range<usize>, write_id: u64, is_zeroes: bool) -> anyhow::Result<()> {
        let world = &self.world;
        let get_stamp = |cell| make_stamp(write_id, cell);
        let issued_at = {
            let mut oracle = self.record.oracle.lock();
            let now = oracle.advance_time();
            let history = oracle.get_history(self.index);
            // Overlapping writes leave the content ambiguous, so most are avoided.
            if history.has_write_in_flight(cells.clone()) && world.random.draw_bool(0.6) {
                return Ok(());
            }
            history.begin_write(cells.clone(), get_stamp, now);
            now
        };
        let bytes = world.layout.get_byte_range(cells.clone());
        if is_zeroes {
            self.device.write_zeroes(bytes.start, bytes.end - bytes.start).await?;
        } else {
            let data = encode_cells(cells.clone(), get_stamp);
            if !(world.random.draw_bool(0.5) && self.device.try_write(bytes.start, &data)) {
                self.device.write(bytes.start, data).await?;
            }
        }
        let mut oracle = self.record.oracle.lock();
        let now = oracle.advance_time();
        oracle.get_history(self.index).complete_write(cells.clone(), issued_at..now);
        world.recorder.record_event("guest.write", (&self.record.name, self.index, now, write_id, cells));
        Ok(())
    }

    async fn flush_writes(&self) -> anyhow::Result<()> {
        let issued_at = self.record.oracle.lock().open_cut_window(self.index);
        tracing::debug!(disk = %self.record.name, session = self.index, issued_at, "flush starts");
        self.world.recorder.add_count("guest.zombie_flush", self.record.oracle.lock().is_superseded(self.index).into());
        self.device.flush().await?;
        self.world.recorder.record_event("guest.flush", (&self.record.name, self.index, issued_at));
        self.record.oracle.lock().acknowledge_flush(self.index, issued_at).map_err(|message| anyhow!(message))?;
        if self.world.random.draw_bool(audit::PROBABILITY_PER_FLUSH) {
            audit::start_audit(&self.world, &self.record);
        }
        Ok(())
    }

    /// Checks stamps that were read between `issued_at` and now.
    fn check_stamps(&self, issued_at: Time, stamps: impl IntoIterator<Item = (usize, Stamp)>) -> anyhow::Result<()> {
        let mut oracle = self.record.oracle.lock();
        let window = issued_at..oracle.advance_time();
        let history = oracle.get_history(self.index);
        let result = stamps.into_iter().try_for_each(|(cell, stamp)| history.check_cell(cell, stamp, window.clone()));
        result.map_err(|message| anyhow!("wrong read: {message}"))
    }

    async fn read_and_check(&self, cells: Range<usize>) -> anyhow::Result<()> {
        let issued_at = self.record.oracle.lock().advance_time();
        let (is_superseded, sent_at) =
            (self.record.oracle.lock().is_superseded(self.index), tokio::time::Instant::now());
        let stamps = read_stamps(&self.world, &*self.device, cells.clone()).await?;
        anyhow::ensure!(!is_superseded, "a read that was issued after another wake succeeded");
        self.world.recorder.add_count("guest.read_under_lease", sent_at.elapsed().is_zero().into());
        self.world.recorder.record_event("guest.read", (&self.record.name, self.index, &cells));
        self.check_stamps(issued_at, cells.zip(stamps))
    }

    async fn read_whole_disk(&self) -> anyhow::Result<()> {
        for cells in self.world.layout.list_regions(self.disk.size()) {
            self.read_and_check(cells).await?;
        }
        Ok(())
    }

    /// Every cell in a hole must be zeros.
    async fn check_extents(&self, cells: Range<usize>) -> anyhow::Result<()> {
        let layout = &self.world.layout;
        let (issued_at, bytes) = (self.record.oracle.lock().advance_time(), layout.get_byte_range(cells.clone()));
        let mut offset = bytes.start;
        for extent in self.device.get_extents(bytes.start, bytes.end - bytes.start).await? {
            let extent_bytes = offset..offset + extent.length;
            offset = extent_bytes.end;
            let is_in_hole = |cell: &usize| {
                !extent.is_allocated && extent_bytes.contains(&layout.get_byte_range(*cell..cell + 1).start)
            };
            self.check_stamps(issued_at, cells.clone().filter(is_in_hole).map(|cell| (cell, 0)))?;
        }
        anyhow::ensure!(offset > bytes.start && offset <= bytes.end, "extents of {bytes:?} end at {offset}");
        Ok(())
    }
}
