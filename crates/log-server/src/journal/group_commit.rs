//! Appends: any number of batches, then one sync.

use az::StrictAs;
use bytes::Bytes;
use wakedisk_log_protocol::{Batch, Incarnation, LogServerError, LogServerResult, Request, Response, StreamId};

use super::Journal;
use super::entry::{BatchHeader, EntryHeader, MAX_ENTRY_SIZE};
use super::stream::{EntryLocation, Segment, StoredBatch, Stream};
use crate::BLOCK_SIZE;
use crate::storage::AlignedBuffer;

/// Bounds the memory of a connection, and the time for which one write occupies the device.
const MAX_WRITE_SIZE: usize = 512 << 10;

type StreamKey = (StreamId, Incarnation);

/// A segment that this commit alone may write.
struct SegmentWriter {
    stream: StreamKey,
    segment: Segment,
    synced_entry_count: u32,
}

/// Runs the requests of one connection. Different connections write different segments, and sync concurrently.
pub struct GroupCommit<'a> {
    journal: &'a Journal,
    /// The entries that follow the written part of the last writer's segment.
    buffer: AlignedBuffer,
    buffered_size: usize,
    writers: Vec<SegmentWriter>,
    /// Each with its request id.
    unsynced_batches: Vec<(u64, StreamKey, StoredBatch)>,
}

impl<'a> GroupCommit<'a> {
    pub fn new(journal: &'a Journal) -> Self {
        let buffer = AlignedBuffer::default();
        Self { journal, buffer, buffered_size: 0, writers: Vec::new(), unsynced_batches: Vec::new() }
    }

    /// Returns `None` for an append whose result [`Self::sync_batches`] will return.
    pub fn start_request(&mut self, request_id: u64, request: Request) -> Option<LogServerResult<Response>> {
        if let Err(error) = request.check_limits() {
            return Some(Err(error));
        }
        let journal = self.journal;
        Some(match request {
            Request::Append { stream, incarnation, batch } => match self.add_batch((stream, incarnation), &batch) {
                Ok(Some(stored)) => {
                    self.unsynced_batches.push((request_id, (stream, incarnation), stored));
                    return None;
                }
                result => result.map(|_| Response::Done),
            },
            Request::Status => Ok(Response::Status(journal.get_status())),
            Request::Open { stream } => journal.open_stream(stream),
            Request::Check { stream, incarnation } => {
                journal.state.lock().use_stream(stream, incarnation).map(|_| Response::Done)
            }
            Request::Truncate { stream, incarnation, floor } => journal.truncate_stream(stream, incarnation, floor),
            Request::Fence { stream, first_batch_number } => journal.fence_stream(stream, first_batch_number),
            Request::Read { stream, ranges } => journal.read_ranges(stream, &ranges),
            Request::Delete { stream } => journal.delete_stream(stream),
            Request::ListStreams { bucket_id } => Ok(journal.list_streams(bucket_id)),
            Request::ReplaceToken { .. } => Err(LogServerError::InvalidRequest("only a connection has a token".into())),
        })
    }

    pub fn has_unsynced_writes(&self) -> bool {
        !self.writers.is_empty()
    }

    /// Returns `None` if the batch need not be stored.
    fn add_batch(&mut self, key: StreamKey, batch: &Batch) -> LogServerResult<Option<StoredBatch>> {
        let content = batch.content.to_bytes();
        let header = BatchHeader {
            number: batch.number,
            size: content.len().strict_as(),
            index_size: batch.index_size.strict_as(),
            checksum: batch.content.get_checksum(),
        };
        {
            let mut state = self.journal.state.lock();
            if is_batch_covered(state.use_stream(key.0, key.1)?, &header)? {
                return Ok(None);
            }
            self.journal.check_memory(&state, key.0, StoredBatch::get_memory_size(&header))?;
        }
        let mut locations = Vec::with_capacity(header.get_fragment_count());
        for fragment_index in 0..header.get_fragment_count() {
            self.prepare_writer(key, header.get_fragment_count() - fragment_index)?;
            let writer = self.writers.last_mut().expect("a writer was prepared");
            let segment = &mut writer.segment;
            let offset = (segment.written_size + self.buffered_size).strict_as();
            locations.push(EntryLocation { segment_index: segment.allocation.index, offset });
            let entry = EntryHeader {
                nonce: segment.allocation.nonce,
                entry_index: segment.entry_count,
                synced_entry_count: writer.synced_entry_count,
                batch: header,
                fragment_index: fragment_index.strict_as(),
            };
            self.buffered_size += entry.encode_entry(&content, &mut self.buffer[self.buffered_size..]);
            segment.entry_count += 1;
            segment.max_batch_number = segment.max_batch_number.max(header.number);
        }
        let index = Bytes::copy_from_slice(&content[..batch.index_size]);
        Ok(Some(StoredBatch { header, index, locations: locations.into() }))
    }

    /// Makes room for one entry in the buffer, and in the segment of the last writer.
    fn prepare_writer(&mut self, key: StreamKey, remaining_entry_count: usize) -> LogServerResult<()> {
        let journal = self.journal;
        let has_room = |writer: &SegmentWriter, buffered_size: usize| {
            writer.stream == key && journal.has_room(writer.segment.written_size + buffered_size)
        };
        if self.buffer.is_empty() {
            self.buffer = AlignedBuffer::new(MAX_WRITE_SIZE);
        }
        if self.buffered_size + MAX_ENTRY_SIZE <= MAX_WRITE_SIZE
            && self.writers.last().is_some_and(|writer| has_room(writer, self.buffered_size))
        {
            return Ok(());
        }
        self.write_buffer();
        let writer = match self.writers.iter().position(|writer| has_room(writer, 0)) {
            Some(index) => self.writers.remove(index),
            None => {
                let segment = journal.take_segment(key.0, key.1, remaining_entry_count * MAX_ENTRY_SIZE)?;
                SegmentWriter { stream: key, synced_entry_count: segment.entry_count, segment }
            }
        };
        self.writers.push(writer);
        Ok(())
    }

    /// Passes the buffered entries to the storage, without a sync. An error fails the journal, and so every batch.
    pub fn write_buffer(&mut self) {
        let size = std::mem::take(&mut self.buffered_size);
        let Some(SegmentWriter { segment, .. }) = self.writers.last_mut().filter(|_| size > 0) else { return };
        let blocks = &mut self.buffer[..size.next_multiple_of(BLOCK_SIZE)];
        blocks[size..].fill(0);
        let segment_start = u64::from(segment.allocation.index) * self.journal.options.segment_size as u64;
        let result = self.journal.storage.write_at(segment_start + segment.written_size as u64, blocks);
        self.journal.record_failure("write", result);
        self.journal.count_written_bytes(blocks.len());
        segment.written_size += blocks.len();
    }

    /// Syncs once, and passes the request id and the result of each started append to `on_result`, which runs under
    /// the journal's lock. A stream that was fenced meanwhile fails its appends, so a fence waits for no I/O.
    pub fn sync_batches(&mut self, mut on_result: impl FnMut(u64, LogServerResult<Response>)) {
        if !self.has_unsynced_writes() {
            return;
        }
        self.write_buffer();
        self.journal.record_failure("sync", self.journal.storage.sync_writes());
        let mut state = self.journal.state.lock();
        for SegmentWriter { stream: (id, incarnation), mut segment, .. } in self.writers.drain(..) {
            if let Ok(stream) = state.get_open_stream(id, incarnation) {
                segment.is_closed = !self.journal.has_room(segment.written_size);
                if !segment.is_closed {
                    stream.writable_indexes.push_front(segment.allocation.index);
                }
                stream.segments.insert(segment.allocation.index, segment);
            }
        }
        for (request_id, (id, incarnation), batch) in self.unsynced_batches.drain(..) {
            let result = state.get_open_stream(id, incarnation).and_then(|stream| {
                is_batch_covered(stream, &batch.header)?;
                stream.insert_batch(batch);
                Ok(Response::Done)
            });
            on_result(request_id, result);
        }
    }
}

/// Returns whether the batch is below the floor or stored already. Fails if another batch has its number.
fn is_batch_covered(stream: &Stream, header: &BatchHeader) -> LogServerResult<bool> {
    match stream.batches.get(&header.number) {
        Some(stored) if stored.header != *header => {
            Err(LogServerError::InvalidRequest(format!("batch {} exists with other content", header.number)))
        }
        stored => Ok(stored.is_some() || header.number < stream.floor),
    }
}
