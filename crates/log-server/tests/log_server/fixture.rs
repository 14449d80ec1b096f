//! A journal on a disk in memory, and batches whose content follows from their number and size.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_log_protocol::{
    Batch, BatchRange, FencedStream, Incarnation, LogServerResult, Request, Response, StreamId,
};
use wakedisk_log_server::{GroupCommit, Journal, JournalOptions, MemoryStorage, Storage};

pub const SEGMENT_SIZE: usize = 64 << 10;
pub const SEGMENT_COUNT: usize = 64;
pub const MAX_LOG_SEGMENT_COUNT: usize = 32;

pub fn create_stream_id(log_id: u128) -> StreamId {
    StreamId { bucket_id: 1, log_id, group_number: 0 }
}

pub fn create_index(number: u64) -> Bytes {
    format!("index of batch {number};").into()
}

pub fn create_data(number: u64, size: usize) -> Bytes {
    let mut data = vec![0; size];
    SmallRng::seed_from_u64(number).fill(&mut data[..]);
    data.into()
}

pub fn create_batch(number: u64, data_size: usize) -> Batch {
    Batch::new(number, create_index(number), [create_data(number, data_size)])
}

pub fn open_journal(storage: impl Storage) -> Journal {
    try_open_journal(storage).unwrap()
}

pub fn try_open_journal(storage: impl Storage) -> std::io::Result<Journal> {
    let max_log_bytes = (MAX_LOG_SEGMENT_COUNT * SEGMENT_SIZE) as u64;
    let generate_random = Box::new(rand::random);
    Journal::open(
        storage,
        JournalOptions { zone: "a".into(), segment_size: SEGMENT_SIZE, max_log_bytes, generate_random },
    )
}

#[derive(Clone, Copy)]
pub struct Writer {
    pub stream: StreamId,
    pub incarnation: Incarnation,
}

impl Writer {
    pub fn create_append(self, number: u64, data_size: usize) -> Request {
        Request::Append { stream: self.stream, incarnation: self.incarnation, batch: create_batch(number, data_size) }
    }

    pub fn create_check(self) -> Request {
        Request::Check { stream: self.stream, incarnation: self.incarnation }
    }

    pub fn create_truncate(self, floor: u64) -> Request {
        Request::Truncate { stream: self.stream, incarnation: self.incarnation, floor }
    }
}

pub struct Fixture {
    pub storage: MemoryStorage,
    pub journal: Journal,
}

impl Fixture {
    pub fn new() -> Self {
        Self::open(MemoryStorage::new((SEGMENT_COUNT * SEGMENT_SIZE) as u64))
    }

    pub fn open(storage: MemoryStorage) -> Self {
        Self { journal: open_journal(storage.clone()), storage }
    }

    /// Returns the server that a power loss would leave now, without any unsynced sector.
    pub fn restart(&self) -> Self {
        Self::open(self.storage.copy_after_power_loss(|| false))
    }

    pub fn run_request(&self, request: Request) -> LogServerResult<Response> {
        let mut commit = GroupCommit::new(&self.journal);
        let mut result = commit.start_request(0, request);
        commit.sync_batches(|_, append_result| result = Some(append_result));
        result.unwrap()
    }

    pub fn open_stream(&self, log_id: u128) -> Writer {
        let stream = create_stream_id(log_id);
        let Ok(Response::Opened(opened)) = self.run_request(Request::Open { stream }) else { panic!("open failed") };
        Writer { stream, incarnation: opened.incarnation }
    }

    pub fn fence_stream(&self, stream: StreamId) -> FencedStream {
        match self.run_request(Request::Fence { stream, first_batch_number: 0 }) {
            Ok(Response::Fenced(fenced)) => fenced,
            other => panic!("{other:?}"),
        }
    }

    pub fn read_ranges(&self, stream: StreamId, ranges: Vec<BatchRange>) -> (Vec<u32>, Bytes) {
        match self.run_request(Request::Read { stream, ranges }) {
            Ok(Response::Data { missing_indexes, content }) => (missing_indexes, content.to_bytes()),
            other => panic!("{other:?}"),
        }
    }

    /// Fences the stream, verifies the content of each batch, and returns their numbers.
    pub fn verify_batches(&self, stream: StreamId) -> Vec<u64> {
        let batches = self.fence_stream(stream).batches;
        for batch in &batches {
            let range = BatchRange { batch_number: batch.number, offset: 0, length: batch.data_size };
            assert_eq!(batch.index, create_index(batch.number));
            let expected = (Vec::new(), create_data(batch.number, batch.data_size as usize));
            assert!(self.read_ranges(stream, vec![range]) == expected, "batch {} differs", batch.number);
        }
        batches.iter().map(|batch| batch.number).collect()
    }

    /// Damages the one stored copy of the batch's index.
    pub fn corrupt_batch(&self, number: u64) {
        let [offset] = self.storage.find_bytes(&create_index(number))[..] else { panic!("expected one copy") };
        self.storage.corrupt_byte(offset);
    }
}
