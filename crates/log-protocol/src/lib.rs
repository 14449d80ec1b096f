//! The protocol between hosts and log servers.
//!
//! A server stores **streams** of numbered, opaque **batches**. [`Request`] states what each request guarantees, and
//! [`LogServerClient`] is how the engine sends one.

mod batch;
mod client;
mod error;
pub mod frame;
mod message;

pub use batch::{Batch, Payload, compute_checksum};
pub use client::{LogServerClient, LogServerConnector, ResponseHandler};
pub use error::{LogServerError, LogServerResult};
pub use message::{
    BatchRange, BatchSummary, FencedStream, Incarnation, OpenedStream, Request, Response, ServerIdentity, ServerStatus,
    StreamId, StreamSummary, Token, count_stream_copies, derive_copied_incarnation,
};

/// The limit on the index and the data of one batch together.
pub const MAX_BATCH_SIZE: usize = 48 << 20;
/// The limit on the index of one batch. A server keeps every index in memory.
pub const MAX_INDEX_SIZE: usize = 4 << 20;
/// Larger batches use a connection of their own, so that they delay no smaller one.
pub const MAX_SMALL_BATCH_SIZE: usize = 512 << 10;
/// The limit on the sum of the lengths of one [`Request::Read`].
pub const MAX_READ_SIZE: usize = 8 << 20;
/// The limit on the ranges of one [`Request::Read`].
pub const MAX_READ_RANGE_COUNT: usize = 16_384;
