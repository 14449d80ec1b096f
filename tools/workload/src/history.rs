//! What clients sent to their disks and got back.
//!
//! A history file is a sequence of checksummed zstd frames, each holding an encoded [`History`]. Concatenating files
//! merges them.

use std::fs::OpenOptions;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use prost::Message;

const MAGIC: &[u8] = b"wakedisk-history-1";

#[derive(Debug, Clone, Copy, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum EventKind {
    Write = 0,
    WriteZeroes = 1,
    /// A flush, sleep or snapshot.
    Flush = 2,
    /// A run of blocks that a read returned, all from the write with `write_number`.
    ReadWritten = 3,
    ReadZeroes = 4,
    ReadInvalid = 5,
    /// The client learned that a later open of the disk has returned.
    Superseded = 6,
    /// The host was killed, so it did not put the disk to sleep.
    HostKilled = 7,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum Outcome {
    Succeeded = 0,
    Failed = 1,
    /// No reply arrived. The request may take effect at any later time.
    Pending = 2,
}

/// One request. Times are in the units of the session's clock.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Event {
    #[prost(enumeration = "EventKind", tag = "1")]
    pub kind: i32,
    #[prost(enumeration = "Outcome", tag = "2")]
    pub outcome: i32,
    /// Taken before the request was sent.
    #[prost(uint64, tag = "3")]
    pub start_time: u64,
    /// Taken after the reply arrived.
    #[prost(uint64, tag = "4")]
    pub end_time: u64,
    #[prost(uint64, tag = "5")]
    pub first_block: u64,
    #[prost(uint64, tag = "6")]
    pub block_count: u64,
    /// For `ReadWritten`. A write's number is its `start_time`.
    #[prost(uint64, tag = "7")]
    pub write_number: u64,
}

impl Event {
    pub fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block.saturating_add(self.block_count)
    }
}

/// The requests of one client between opening a disk and losing or closing it.
#[derive(Clone, PartialEq, Message)]
pub struct SessionHistory {
    #[prost(uint64, tag = "1")]
    pub disk_id: u64,
    /// The epoch that the wake returned, or 0 if the client does not know it.
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// Times of two sessions are comparable only if their `clock_id` is equal.
    #[prost(uint64, tag = "3")]
    pub clock_id: u64,
    /// Taken after the open returned.
    #[prost(uint64, tag = "4")]
    pub open_time: u64,
    #[prost(message, repeated, tag = "5")]
    pub events: Vec<Event>,
}

impl SessionHistory {
    /// Returns the blocks of each write of data, whatever its outcome.
    pub fn find_written_ranges(&self) -> Vec<Range<u64>> {
        self.events.iter().filter(|event| event.kind() == EventKind::Write).map(Event::get_blocks).collect()
    }
}

/// Sessions of any number of disks, in any order. Every disk starts as zeros.
#[derive(Clone, PartialEq, Message)]
pub struct History {
    #[prost(message, repeated, tag = "1")]
    pub sessions: Vec<SessionHistory>,
}

impl History {
    /// Appends to the file at `path`, creating it if needed. Several processes may append at once.
    pub fn append_to_file(&self, path: &Path) -> anyhow::Result<()> {
        let frame = compress_message(MAGIC, self, 1)?;
        let append = || {
            let mut file = OpenOptions::new().create(true).append(true).open(path)?;
            file.lock()?;
            file.write_all(&frame)?;
            file.sync_all()
        };
        append().with_context(|| format!("cannot append to history file {}", path.display()))
    }

    /// Reads and merges the files at `paths`.
    pub fn read_files(paths: &[impl AsRef<Path>]) -> anyhow::Result<Self> {
        let mut history = Self::default();
        for path in paths.iter().map(AsRef::as_ref) {
            let mut merge = || {
                let data = zstd::decode_all(std::fs::File::open(path)?)?;
                let mut remainder = data.as_slice();
                while !remainder.is_empty() {
                    history.sessions.extend(decode_message::<Self>(MAGIC, &mut remainder)?.sessions);
                }
                anyhow::Ok(())
            };
            merge().with_context(|| format!("cannot read history file {}", path.display()))?;
        }
        Ok(history)
    }
}

/// Returns one checksummed zstd frame that holds `magic` and the length-delimited `message`.
pub(crate) fn compress_message(magic: &[u8], message: &impl Message, level: i32) -> anyhow::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), level)?;
    encoder.include_checksum(true)?;
    encoder.write_all(magic)?;
    encoder.write_all(&message.encode_length_delimited_to_vec())?;
    Ok(encoder.finish()?)
}

/// Consumes `magic` and one length-delimited message from `data`.
pub(crate) fn decode_message<M: Message + Default>(magic: &[u8], data: &mut &[u8]) -> anyhow::Result<M> {
    ensure!(data.starts_with(magic), "the format is not {}", magic.escape_ascii());
    *data = &data[magic.len()..];
    Ok(M::decode_length_delimited(data)?)
}
