//! The streams of one server, in a pool of equal segments.
//!
//! Each segment belongs to one stream, so a stream that is never truncated pins only its own space, and no data is
//! ever copied. The index of all batches is in memory. See `journal/log-server-storage.md`.

mod catalog;
mod entry;
mod group_commit;
mod read;
mod replay;
mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use az::{SaturatingAs, StrictAs};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use wakedisk_log_protocol::{
    BatchRange, FencedStream, Incarnation, LogServerError, LogServerResult, OpenedStream, Response, ServerIdentity,
    ServerStatus, StreamId, StreamSummary, derive_copied_incarnation,
};

use self::catalog::Catalog;
pub use self::group_commit::GroupCommit;
use self::read::ReadPlan;
use self::replay::Replayer;
use self::stream::{Allocation, FreeSegments, Segment, Stream};
use crate::Storage;

pub const DEFAULT_SEGMENT_SIZE: usize = 4 << 20;
const MAX_STREAM_COUNT: usize = 4096;
/// A busy stream allocates this many segments with one change of the catalog.
const MAX_SEGMENTS_PER_ALLOCATION: usize = 8;
/// The memory of the batches of a server, and of a log, may be its limit on space divided by this.
const SPACE_PER_MEMORY: u64 = 8;
/// A host sends a batch or a check to its active group several times a second, and none to a retired one.
const ACTIVE_STREAM_TIMEOUT: Duration = Duration::from_secs(3);

pub struct JournalOptions {
    pub zone: String,
    /// A multiple of the block size. It must not change between starts.
    pub segment_size: usize,
    /// The limit on the segments of all streams of one log.
    pub max_log_bytes: u64,
    pub generate_random: Box<dyn Fn() -> u64 + Send + Sync>,
}

pub struct Journal {
    storage: Box<dyn Storage>,
    options: JournalOptions,
    identity: ServerIdentity,
    /// The segments that streams can have.
    data_segment_count: usize,
    max_stream_count: usize,
    /// The catalog's revision. It is held from a change of `state` that the catalog records until that is durable.
    revision: Mutex<u64>,
    /// Is never held during I/O.
    state: Mutex<State>,
    free_segments: FreeSegments,
    written_bytes: AtomicU64,
    unreadable_entry_count: AtomicU64,
    /// The streams that were damaged at the start, although hosts may have deleted them since.
    pub(crate) initial_damaged_count: u64,
}

struct State {
    streams: BTreeMap<StreamId, Stream>,
    /// The first failed write or sync. The storage's content is unknown from then on, so no stream is continuous.
    failure: Option<String>,
}

impl State {
    fn get_stream(&mut self, id: StreamId) -> LogServerResult<&mut Stream> {
        self.streams.get_mut(&id).ok_or(LogServerError::UnknownStream)
    }

    fn get_open_stream(&mut self, id: StreamId, incarnation: Incarnation) -> LogServerResult<&mut Stream> {
        match self.get_stream(id)? {
            stream if stream.incarnation != incarnation => Err(LogServerError::Discontinuous),
            stream if stream.is_fenced => Err(LogServerError::Fenced),
            stream if !stream.is_continuous => Err(LogServerError::Discontinuous),
            stream => Ok(stream),
        }
    }

    /// Like [`Self::get_open_stream`], for a batch or a check.
    fn use_stream(&mut self, id: StreamId, incarnation: Incarnation) -> LogServerResult<&mut Stream> {
        let stream = self.get_open_stream(id, incarnation)?;
        stream.used_at = Some(Instant::now());
        Ok(stream)
    }

    /// Returns the streams of the same log as `id`.
    fn list_log_streams(&self, id: StreamId) -> impl Iterator<Item = &Stream> {
        let range = StreamId { group_number: 0, ..id }..=StreamId { group_number: u32::MAX, ..id };
        self.streams.range(range).map(|(_, stream)| stream)
    }

    fn check_failure(&self) -> LogServerResult<()> {
        self.failure.clone().map_or(Ok(()), |failure| Err(LogServerError::Unavailable(failure)))
    }

    fn to_catalog(&self, revision: u64) -> Catalog {
        let streams = self.streams.iter().map(|(id, stream)| stream.to_catalog_stream(*id)).collect();
        Catalog { revision, streams, storage_identity: None }
    }
}

impl Journal {
    /// Replays `storage`, which is all zeros if it is new. None of its streams is continuous.
    pub fn open(storage: impl Storage, options: JournalOptions) -> io::Result<Self> {
        let segment_size = options.segment_size;
        let segment_count: u32 = (storage.get_size() / segment_size as u64).saturating_as();
        let max_stream_count = catalog::get_max_stream_count(segment_size, segment_count).min(MAX_STREAM_COUNT);
        if segment_count <= catalog::COPY_COUNT || max_stream_count == 0 {
            return Err(io::Error::other(format!("a pool of {segment_count} segments is too small or too large")));
        }
        // What the replay finds is counted as synced, although the previous process may have left it in a cache.
        storage.sync_writes()?;
        let (mut catalog, stale_copy_index) = Catalog::read(&storage, segment_size)?;
        catalog.validate(segment_count, max_stream_count)?;
        if catalog.storage_identity.zip(storage.get_identity()).is_some_and(|(stored, actual)| stored != actual) {
            let stream_count = catalog.streams.len();
            tracing::warn!(
                stream_count,
                "the pool is a copy, so a takeover does not rely on its streams being complete"
            );
            for stream in &mut catalog.streams {
                stream.incarnation = derive_copied_incarnation(stream.incarnation);
            }
        }
        let used =
            BTreeSet::from_iter(catalog.streams.iter().flat_map(|stream| &stream.segments).map(|used| used.index));
        let free_indexes = (catalog::COPY_COUNT..segment_count).filter(|index| !used.contains(index));
        let free_segments = Arc::new(Mutex::new(free_indexes.collect()));
        let mut replayer = Replayer::new(&storage, &free_segments, segment_size);
        let streams = catalog.streams.iter().map(|stream| (stream.id, replayer.replay_stream(stream))).collect();
        let (state, revision) = (State { streams, failure: None }, catalog.revision.wrapping_add(1));
        state.to_catalog(revision).write(&storage, segment_size, stale_copy_index)?;
        Ok(Self {
            initial_damaged_count: state.streams.values().filter(|stream| stream.is_damaged).count() as u64,
            storage: Box::new(storage),
            identity: ServerIdentity { zone: options.zone.clone(), server_id: (options.generate_random)() },
            options,
            data_segment_count: (segment_count - catalog::COPY_COUNT).strict_as(),
            max_stream_count,
            revision: Mutex::new(revision),
            state: Mutex::new(state),
            free_segments,
            written_bytes: AtomicU64::new(0),
            unreadable_entry_count: AtomicU64::new(0),
        })
    }

    /// Ends the continuity of every stream, and counts every synced entry in the catalog. The next start then
    /// detects the loss of any of them.
    pub fn close(&self) -> LogServerResult<()> {
        let mut revision = self.revision.lock();
        self.state.lock().streams.values_mut().for_each(|stream| stream.is_continuous = false);
        self.write_catalog(&mut revision)
    }

    /// Returns the failed write or sync after which only a restart makes the server usable.
    pub fn get_failure(&self) -> Option<String> {
        self.state.lock().failure.clone()
    }

    pub fn get_status(&self) -> ServerStatus {
        let used_segment_count = self.data_segment_count - self.free_segments.lock().len();
        let state = self.state.lock();
        let count_streams =
            |is_counted: fn(&Stream) -> bool| state.streams.values().filter(|stream| is_counted(stream)).count();
        ServerStatus {
            identity: self.identity.clone(),
            capacity_bytes: self.get_space(self.data_segment_count),
            used_bytes: self.get_space(used_segment_count),
            max_log_bytes: self.options.max_log_bytes,
            stream_count: state.streams.len() as u64,
            open_stream_count: count_streams(|stream| {
                stream.is_open() && stream.used_at.is_none_or(|time| time.elapsed() < ACTIVE_STREAM_TIMEOUT)
            }) as u64,
            damaged_stream_count: count_streams(|stream| stream.is_damaged) as u64,
        }
    }

    /// Returns the bytes of the segments' writes since the start, including headers and padding.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Returns how often a read has found an entry unreadable since the start.
    pub fn get_unreadable_entry_count(&self) -> u64 {
        self.unreadable_entry_count.load(Ordering::Relaxed)
    }

    pub fn get_memory_size(&self) -> usize {
        self.state.lock().streams.values().map(|stream| stream.memory_size).sum()
    }

    fn open_stream(&self, id: StreamId) -> LogServerResult<Response> {
        let (mut revision, mut state) = (self.revision.lock(), self.state.lock());
        state.check_failure()?;
        let incarnation = if let Some(incarnation) = state.streams.get(&id).map(|stream| stream.incarnation) {
            state.get_open_stream(id, incarnation)?.incarnation
        } else if state.streams.len() >= self.max_stream_count {
            return Err(LogServerError::Full(format!("it has its limit of {} streams", self.max_stream_count)));
        } else {
            let segments = self.allocate_segments(&state, id, 1, 1)?;
            let [high, low] = [(); 2].map(|()| u128::from((self.options.generate_random)()));
            let incarnation = high << 64 | low;
            state.streams.insert(id, Stream { incarnation, is_continuous: true, ..Stream::default() });
            self.add_segments(&mut revision, state, id, segments)?;
            incarnation
        };
        Ok(Response::Opened(OpenedStream { identity: self.identity.clone(), incarnation }))
    }

    fn truncate_stream(&self, id: StreamId, incarnation: Incarnation, floor: u64) -> LogServerResult<Response> {
        let (mut revision, mut state) = (self.revision.lock(), self.state.lock());
        let stream = state.get_open_stream(id, incarnation)?;
        if floor > stream.floor {
            let removed = stream.raise_floor(floor);
            drop(state);
            self.write_catalog(&mut revision)?;
            drop((revision, removed));
        }
        Ok(Response::Done)
    }

    fn delete_stream(&self, id: StreamId) -> LogServerResult<Response> {
        let (mut revision, mut state) = (self.revision.lock(), self.state.lock());
        state.check_failure()?;
        if let Some(removed) = state.streams.remove(&id) {
            drop(state);
            self.write_catalog(&mut revision)?;
            drop((revision, removed));
        }
        Ok(Response::Done)
    }

    fn fence_stream(&self, id: StreamId, first_batch_number: u64) -> LogServerResult<Response> {
        let mut state = self.state.lock();
        let stream = state.get_stream(id)?;
        stream.is_fenced = true;
        let (batches, next_batch_number) = stream.list_batches(first_batch_number);
        let Stream { incarnation, is_continuous, is_damaged, floor, .. } = *stream;
        let identity = self.identity.clone();
        let page = FencedStream { identity, incarnation, is_continuous, floor, is_damaged, batches, next_batch_number };
        Ok(Response::Fenced(page))
    }

    fn read_ranges(&self, id: StreamId, ranges: &[BatchRange]) -> LogServerResult<Response> {
        let plan = ReadPlan::new(self.state.lock().get_stream(id)?, ranges, self.options.segment_size);
        let (response, unreadable_entry_count) = plan.read_pieces(&*self.storage);
        if unreadable_entry_count > 0 {
            tracing::error!(stream = %id, unreadable_entry_count, "entries are damaged, or were removed during a read");
            self.unreadable_entry_count.fetch_add(unreadable_entry_count as u64, Ordering::Relaxed);
        }
        Ok(response)
    }

    fn list_streams(&self, bucket_id: u128) -> Response {
        let summarize_stream = |(id, stream): (&StreamId, &Stream)| StreamSummary {
            stream: *id,
            used_bytes: self.get_space(stream.segments.len()),
            is_open: stream.is_open(),
            is_damaged: stream.is_damaged,
        };
        let state = self.state.lock();
        Response::Streams(
            state.streams.iter().filter(|(id, _)| id.bucket_id == bucket_id).map(summarize_stream).collect(),
        )
    }

    /// Returns a segment that only the caller may write. If the stream has none, allocates at least `needed_size`.
    fn take_segment(&self, id: StreamId, incarnation: Incarnation, needed_size: usize) -> LogServerResult<Segment> {
        let mut revision = None;
        loop {
            let mut state = self.state.lock();
            let stream = state.get_open_stream(id, incarnation)?;
            if let Some(index) = stream.writable_indexes.pop_front() {
                return Ok(stream.segments[&index].clone());
            }
            let Some(revision) = &mut revision else {
                drop(state);
                revision = Some(self.revision.lock());
                continue;
            };
            let min_count = needed_size.div_ceil(self.options.segment_size);
            let max_count = min_count.max((stream.segments.len() / 4).min(MAX_SEGMENTS_PER_ALLOCATION));
            let segments = self.allocate_segments(&state, id, min_count, max_count)?;
            self.add_segments(revision, state, id, segments)?;
        }
    }

    fn allocate_segments(
        &self,
        state: &State,
        id: StreamId,
        min_count: usize,
        max_count: usize,
    ) -> LogServerResult<Vec<Segment>> {
        let JournalOptions { segment_size, max_log_bytes, ref generate_random, .. } = self.options;
        let log_segment_count: usize = state.list_log_streams(id).map(|stream| stream.segments.len()).sum();
        let allowed_count =
            (max_log_bytes / segment_size as u64).saturating_as::<usize>().saturating_sub(log_segment_count);
        let mut free_segments = self.free_segments.lock();
        if allowed_count < min_count {
            return Err(LogServerError::Full(format!(
                "the log has reached its --max-log-size of {max_log_bytes} bytes"
            )));
        } else if free_segments.len() < min_count {
            let capacity = self.get_space(self.data_segment_count);
            return Err(LogServerError::Full(format!("its --capacity of {capacity} bytes is in use")));
        }
        let count = max_count.min(allowed_count).min(free_segments.len() / 2).max(min_count);
        let allocate =
            |index| Allocation { index, nonce: generate_random(), free_segments: self.free_segments.clone() };
        Ok(free_segments.drain(..count).map(allocate).map(Segment::new).collect())
    }

    /// Makes `segments` writable, once the durable catalog assigns them to the stream.
    fn add_segments(
        &self,
        revision: &mut u64,
        mut state: MutexGuard<State>,
        id: StreamId,
        segments: Vec<Segment>,
    ) -> LogServerResult<()> {
        let indexes = Vec::from_iter(segments.iter().map(|segment| segment.allocation.index));
        state.get_stream(id)?.segments.extend(indexes.iter().copied().zip(segments));
        drop(state);
        self.write_catalog(revision)?;
        self.state.lock().get_stream(id)?.writable_indexes.extend(indexes);
        Ok(())
    }

    fn check_memory(&self, state: &State, id: StreamId, added_size: usize) -> LogServerResult<()> {
        let log_size: usize = state.list_log_streams(id).map(|stream| stream.memory_size).sum();
        let total_size: usize = state.streams.values().map(|stream| stream.memory_size).sum();
        let capacity = self.get_space(self.data_segment_count);
        for (size, space, flag) in
            [(log_size, self.options.max_log_bytes, "--max-log-size"), (total_size, capacity, "--capacity")]
        {
            if (size + added_size) as u64 > space / SPACE_PER_MEMORY {
                let message =
                    format!("indexes take {size} bytes of memory, and may take 1/{SPACE_PER_MEMORY} of {flag}");
                return Err(LogServerError::Full(message));
            }
        }
        Ok(())
    }

    fn write_catalog(&self, revision: &mut u64) -> LogServerResult<()> {
        *revision = revision.wrapping_add(1);
        let state = self.state.lock();
        state.check_failure()?;
        let catalog = state.to_catalog(*revision);
        drop(state);
        self.record_failure("write of the catalog", catalog.write(&*self.storage, self.options.segment_size, 0));
        self.state.lock().check_failure()
    }

    /// A failed sync is never repeated: a second one can succeed although the first has dropped the data.
    fn record_failure(&self, operation: &str, result: io::Result<()>) {
        if let Err(error) = result {
            let mut state = self.state.lock();
            state.failure.get_or_insert_with(|| format!("a {operation} has failed: {error}"));
            state.streams.values_mut().for_each(|stream| stream.is_continuous = false);
        }
    }

    fn count_written_bytes(&self, byte_count: usize) {
        self.written_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Returns whether any entry fits at `offset` of a segment.
    fn has_room(&self, offset: usize) -> bool {
        offset + entry::MAX_ENTRY_SIZE <= self.options.segment_size
    }

    fn get_space(&self, segment_count: usize) -> u64 {
        (segment_count * self.options.segment_size) as u64
    }
}
