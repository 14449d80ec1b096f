//! Block traces: a guest's requests with their order, think times and compressibility, and optionally the written data.

mod library;
mod record;
mod replay;

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use az::StrictAs;
pub use library::{BUILT_IN_TRACES, BuiltInTrace, TraceRole};
pub use record::RecordingDevice;
pub use replay::{ReplayReport, fill_disk, replay_trace};
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, MAX_PAYLOAD_SIZE};

use crate::history::{compress_message, decode_message};
use crate::payload::Compressibility;
use crate::range_set::RangeSet;

const MAGIC: &[u8] = b"wakedisk-trace-1";

/// Compressibility is measured for each run of this many blocks in a request.
const SAMPLE_BLOCK_COUNT: usize = 16;

const MAX_BLOCK_COUNT: u64 = (MAX_PAYLOAD_SIZE / BLOCK_SIZE) as u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum RequestKind {
    Read = 0,
    Write = 1,
    WriteZeroes = 2,
    Flush = 3,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct TraceRequest {
    #[prost(enumeration = "RequestKind", tag = "1")]
    pub kind: i32,
    #[prost(uint64, tag = "2")]
    pub first_block: u64,
    #[prost(uint64, tag = "3")]
    pub block_count: u64,
    /// The requests that completed since the previous one was issued, as distances back from this one.
    #[prost(uint32, repeated, tag = "4")]
    pub dependencies: Vec<u32>,
    /// The time since the latest issue or completion of any request.
    #[prost(uint64, tag = "5")]
    pub think_time_us: u64,
    /// One [`Compressibility`] for every 16 blocks that were read or written.
    #[prost(bytes = "vec", tag = "6")]
    pub compressibility: Vec<u8>,
    /// The blocks of a write, or empty if a replay generates them.
    #[prost(bytes = "bytes", tag = "7")]
    pub data: bytes::Bytes,
}

impl TraceRequest {
    pub fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block + self.block_count
    }

    fn get_compressibility(&self, block_offset: usize) -> Compressibility {
        Compressibility(self.compressibility[block_offset / SAMPLE_BLOCK_COUNT])
    }

    fn validate(&self, index: usize) -> anyhow::Result<()> {
        let Self { first_block, block_count, .. } = *self;
        let kind = RequestKind::try_from(self.kind)?;
        let end_offset = first_block.checked_add(block_count).and_then(|end| end.checked_mul(BLOCK_BYTES));
        ensure!(end_offset.is_some(), "first_block={first_block} and block_count={block_count} overflow");
        if let RequestKind::Read | RequestKind::Write = kind {
            ensure!(block_count <= MAX_BLOCK_COUNT, "block_count={block_count} exceeds {MAX_BLOCK_COUNT}");
            let sample_count = self.compressibility.len();
            let expected = block_count.strict_as::<usize>().div_ceil(SAMPLE_BLOCK_COUNT);
            ensure!(sample_count == expected, "it has {sample_count} compressibility samples, expected {expected}");
        }
        let data_size = self.data.len() as u64;
        let is_whole_write = kind == RequestKind::Write && data_size == block_count * BLOCK_BYTES;
        ensure!(
            data_size == 0 || is_whole_write,
            "data_size={data_size} does not match a write of {block_count} blocks"
        );
        for &distance in &self.dependencies {
            ensure!((1..=index).contains(&(distance as usize)), "dependency {distance} names no earlier request");
        }
        Ok(())
    }
}

/// Requests in the order in which they were issued.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Trace {
    #[prost(message, repeated, tag = "1")]
    pub requests: Vec<TraceRequest>,
}

#[derive(Debug, Clone, Default, PartialEq, serde::Serialize)]
pub struct TraceSummary {
    pub read_count: u64,
    /// The most reads that had to run one after another.
    pub dependent_read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
    /// Flushes with no write since the previous flush.
    pub empty_flush_count: u64,
    /// Of the data read and written.
    pub compression_ratio: f64,
    pub think_seconds: f64,
}

impl Trace {
    /// Loads the built-in trace with this name, or else the file at this path.
    pub fn load(name_or_path: &str) -> anyhow::Result<Self> {
        if let Some(trace) = BuiltInTrace::find(name_or_path) {
            return Self::decode_file(trace.data);
        }
        let data = std::fs::read(name_or_path).with_context(|| {
            format!("{name_or_path:?} is neither a built-in trace (see `wakedisk trace list`) nor a readable file")
        })?;
        Self::decode_file(&data).with_context(|| format!("{name_or_path} is not a valid trace"))
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, compress_message(MAGIC, self, 19)?)
            .with_context(|| format!("cannot write trace file {}", path.display()))
    }

    fn decode_file(data: &[u8]) -> anyhow::Result<Self> {
        let trace: Self = decode_message(MAGIC, &mut zstd::decode_all(data)?.as_slice())?;
        for (index, request) in trace.requests.iter().enumerate() {
            request.validate(index).with_context(|| format!("request {index} is invalid"))?;
        }
        Ok(trace)
    }

    pub fn find_requests(&self, kind: RequestKind) -> impl Iterator<Item = &TraceRequest> {
        self.requests.iter().filter(move |request| request.kind() == kind)
    }

    /// Returns the blocks that requests of `kind` touch.
    pub fn find_blocks(&self, kind: RequestKind) -> RangeSet {
        self.find_requests(kind).map(TraceRequest::get_blocks).collect()
    }

    /// Returns the writes between each two flushes, omitting empty groups.
    pub fn group_writes_by_flush(&self) -> Vec<Vec<TraceRequest>> {
        let groups = self.requests.split(|request| request.kind() == RequestKind::Flush);
        let select_writes = |group: &[TraceRequest]| -> Vec<_> {
            group.iter().filter(|request| request.kind() == RequestKind::Write).cloned().collect()
        };
        groups.map(select_writes).filter(|writes| !writes.is_empty()).collect()
    }

    /// Returns the size of the smallest disk that the trace fits.
    pub fn get_required_size(&self) -> u64 {
        self.requests.iter().map(|request| request.get_blocks().end * BLOCK_BYTES).max().unwrap_or(0)
    }

    pub fn summarize(&self) -> TraceSummary {
        let mut summary = TraceSummary::default();
        let mut read_depths = Vec::with_capacity(self.requests.len());
        let mut completed_depth = 0;
        let mut compressed_block_count = 0.0;
        let mut is_dirty = false;
        for (index, request) in self.requests.iter().enumerate() {
            for &distance in &request.dependencies {
                completed_depth = completed_depth.max(read_depths[index - distance as usize]);
            }
            read_depths.push(completed_depth + u64::from(request.kind() == RequestKind::Read));
            summary.think_seconds += request.think_time_us as f64 / 1e6;
            match request.kind() {
                RequestKind::Read => {
                    summary.read_count += 1;
                    summary.read_bytes += request.block_count * BLOCK_BYTES;
                }
                RequestKind::Write => {
                    summary.write_count += 1;
                    summary.written_bytes += request.block_count * BLOCK_BYTES;
                    is_dirty = true;
                }
                RequestKind::WriteZeroes => is_dirty = true,
                RequestKind::Flush => {
                    summary.flush_count += 1;
                    summary.empty_flush_count += u64::from(!std::mem::take(&mut is_dirty));
                }
            }
            if let RequestKind::Read | RequestKind::Write = request.kind() {
                let ratios =
                    (0..request.block_count.strict_as::<usize>()).map(|offset| request.get_compressibility(offset));
                compressed_block_count += ratios.map(|ratio| ratio.get_ratio().recip()).sum::<f64>();
            }
        }
        summary.dependent_read_count = read_depths.into_iter().max().unwrap_or(0);
        let block_count = (summary.read_bytes + summary.written_bytes) / BLOCK_BYTES;
        summary.compression_ratio = if block_count == 0 { 1.0 } else { block_count as f64 / compressed_block_count };
        summary
    }
}
