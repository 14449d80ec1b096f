//! Requests and responses. Their encoding depends on the order of variants and fields, so any change but a new last
//! variant needs a new [`crate::frame::PROTOCOL_VERSION`].

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Batch, LogServerError, LogServerResult, MAX_BATCH_SIZE, MAX_INDEX_SIZE, MAX_READ_RANGE_COUNT, MAX_READ_SIZE,
    Payload,
};

const TYPICAL_BATCH_SIZE: usize = 16 << 10;

/// Drawn at random by the `Open` that creates a stream, and stored with it.
///
/// A stream is **continuous** while the process that created it runs, and no write or sync has failed. That is known
/// only in memory, so a continuous stream has every batch that it acknowledged, and every fence.
pub type Incarnation = u128;

/// A server that starts on a copy of its file adds 1 to each incarnation, since the copy may lack batches.
pub fn derive_copied_incarnation(incarnation: Incarnation) -> Incarnation {
    incarnation.wrapping_add(1)
}

/// Returns how many copies of a server's file lead from the stream with `original` to that with `actual`, if any do.
pub fn count_stream_copies(original: Incarnation, actual: Incarnation) -> Option<u16> {
    actual.wrapping_sub(original).try_into().ok()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// Separates the clusters that share a server, including a bucket and its copy.
    pub bucket_id: u128,
    pub log_id: u128,
    pub group_number: u32,
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}/{:032x}/{}", self.bucket_id, self.log_id, self.group_number)
    }
}

/// Requests may take effect, and be answered, in any order. Each may be repeated. Those with an `incarnation` fail
/// unless the stream has it, is continuous and is not fenced.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Response::Status`].
    Status,
    /// Creates the stream durably, and is answered with [`Response::Opened`]. A repetition returns the same
    /// incarnation, and fails after a fence or a restart.
    Open { stream: StreamId },
    /// Answered with [`Response::Done`] once the batch is synced, if the stream is still not fenced then. Numbers may
    /// be skipped and reordered. A batch below the floor is acknowledged without being stored.
    Append { stream: StreamId, incarnation: Incarnation, batch: Batch },
    /// Answered with [`Response::Done`]. It writes nothing.
    Check { stream: StreamId, incarnation: Incarnation },
    /// Durably drops the batches below `floor`, and is answered with [`Response::Done`]. It never lowers the floor.
    Truncate { stream: StreamId, incarnation: Incarnation, floor: u64 },
    /// Fails every later and unfinished `Append`, and every later `Check`. Answered with [`Response::Fenced`], which
    /// has one page of batches from `first_batch_number` on.
    Fence { stream: StreamId, first_batch_number: u64 },
    /// Answered with [`Response::Data`], after the stored checksums were verified. It needs no fence.
    Read { stream: StreamId, ranges: Vec<BatchRange> },
    /// Durably removes the stream, and is answered with [`Response::Done`] even if there was none.
    Delete { stream: StreamId },
    /// Answered with [`Response::Streams`].
    ListStreams { bucket_id: u128 },
    /// Replaces the connection's token if the server accepts this one, and is answered with [`Response::Done`].
    ReplaceToken { token: Token },
}

/// Its `Debug` output omits the secret.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Token(pub String);

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

impl Request {
    /// Returns a label for metrics and logs.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Status => "status",
            Self::Open { .. } => "open",
            Self::Append { .. } => "append",
            Self::Check { .. } => "check",
            Self::Truncate { .. } => "truncate",
            Self::Fence { .. } => "fence",
            Self::Read { .. } => "read",
            Self::Delete { .. } => "delete",
            Self::ListStreams { .. } => "list_streams",
            Self::ReplaceToken { .. } => "replace_token",
        }
    }

    /// Fails if the request exceeds a limit of the protocol.
    pub fn check_limits(&self) -> LogServerResult<()> {
        let check_limit = |name: &str, value: usize, limit: usize| match value <= limit {
            true => Ok(()),
            false => Err(LogServerError::InvalidRequest(format!("{name} {value} exceeds the limit of {limit}"))),
        };
        match self {
            Self::Append { batch, .. } => {
                check_limit("batch size", batch.get_size(), MAX_BATCH_SIZE)?;
                check_limit("index size", batch.index_size, MAX_INDEX_SIZE.min(batch.get_size()))
            }
            Self::Read { ranges, .. } => {
                let mut verified_numbers = BTreeSet::new();
                if !ranges.iter().all(|range| range.length > 0 || verified_numbers.insert(range.batch_number)) {
                    return Err(LogServerError::InvalidRequest("a batch has several ranges of length 0".into()));
                }
                check_limit("range count", ranges.len(), MAX_READ_RANGE_COUNT)?;
                check_limit("read size", ranges.iter().map(BatchRange::get_charged_size).sum(), MAX_READ_SIZE)
            }
            _ => Ok(()),
        }
    }
}

/// A range of a batch's data. Offset 0 is the first byte after its index. A `length` of 0 returns nothing,
/// and verifies the whole batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRange {
    pub batch_number: u64,
    pub offset: u32,
    pub length: u32,
}

impl BatchRange {
    /// Returns what the range counts towards `MAX_READ_SIZE`.
    pub fn get_charged_size(&self) -> usize {
        if self.length == 0 { TYPICAL_BATCH_SIZE } else { self.length as usize }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Status(ServerStatus),
    Opened(OpenedStream),
    Fenced(FencedStream),
    Data {
        /// The ascending indexes of the ranges that are absent, truncated, damaged or beyond their batch's end.
        missing_indexes: Vec<u32>,
        /// The concatenation of the other ranges, in the order of the request.
        content: Payload,
    },
    Streams(Vec<StreamSummary>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerIdentity {
    pub zone: String,
    /// Drawn at random by each start of the process. Two URLs with the same one reach the same server.
    pub server_id: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub identity: ServerIdentity,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// The limit on the space of all streams of one log.
    pub max_log_bytes: u64,
    pub stream_count: u64,
    /// The streams that accept appends, except those that their hosts have stopped using.
    pub open_stream_count: u64,
    pub damaged_stream_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedStream {
    pub identity: ServerIdentity,
    pub incarnation: Incarnation,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedStream {
    pub identity: ServerIdentity,
    pub incarnation: Incarnation,
    /// If so, `batches` has every batch at or above `floor` that this server has acknowledged or ever will.
    pub is_continuous: bool,
    /// Above every batch that a `Truncate` has removed, also after a restart.
    pub floor: u64,
    /// The replay after a restart found that a synced batch of this stream is unreadable. `batches` lacks it.
    pub is_damaged: bool,
    /// In ascending order. They may include batches that were not acknowledged.
    pub batches: Vec<BatchSummary>,
    /// The `first_batch_number` of the next page, if there is one.
    pub next_batch_number: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSummary {
    pub number: u64,
    pub data_size: u32,
    #[serde(with = "byte_string")]
    pub index: Bytes,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSummary {
    pub stream: StreamId,
    pub used_bytes: u64,
    /// It is continuous, and not fenced.
    pub is_open: bool,
    pub is_damaged: bool,
}

mod byte_string {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Bytes::copy_from_slice)
    }
}
