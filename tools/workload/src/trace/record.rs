//! A block device that records the requests passing through it.

use std::sync::Arc;

use async_trait::async_trait;
use az::StrictAs;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice, BlockError, Extent, check_range};

use super::{MAX_BLOCK_COUNT, RequestKind, SAMPLE_BLOCK_COUNT, Trace, TraceRequest};
use crate::payload::Compressibility;

#[derive(Default)]
struct Recording {
    is_paused: bool,
    trace: Trace,
    /// Indexes of the requests that completed since the last one was issued.
    completed_indexes: Vec<usize>,
    last_event_time: Option<Instant>,
}

/// Forwards every request to another device. Unaligned requests are recorded as the blocks that they touch.
pub struct RecordingDevice {
    device: Arc<dyn BlockDevice>,
    recording: Mutex<Recording>,
    has_data: bool,
}

impl RecordingDevice {
    pub fn new(device: Arc<dyn BlockDevice>, is_paused: bool) -> Self {
        Self { device, has_data: false, recording: Mutex::new(Recording { is_paused, ..Recording::default() }) }
    }

    /// Sets whether the trace includes the data of writes that are aligned to blocks.
    pub fn with_data(self, has_data: bool) -> Self {
        Self { has_data, ..self }
    }

    /// Pauses or resumes the recording, and returns whether it is now paused.
    pub fn toggle_pause(&self) -> bool {
        let mut recording = self.recording.lock();
        recording.last_event_time = None;
        recording.is_paused = !recording.is_paused;
        recording.is_paused
    }

    pub fn get_trace(&self) -> Trace {
        self.recording.lock().trace.clone()
    }

    /// Runs and records `operation`, which returns the data that it read or wrote.
    async fn record_request(
        &self,
        kind: RequestKind,
        offset: u64,
        length: u64,
        operation: impl Future<Output = Result<Bytes, BlockError>>,
    ) -> Result<Bytes, BlockError> {
        check_range(offset, length, self.size())?;
        let Some((index, sample_count)) = self.start_request(kind, offset, length) else { return operation.await };
        let result = operation.await;
        let data = result.as_deref().unwrap_or_default();
        let samples: Vec<u8> =
            data.chunks(SAMPLE_BLOCK_COUNT * BLOCK_SIZE).take(sample_count).map(measure_compressibility).collect();
        let mut recording = self.recording.lock();
        recording.trace.requests[index].compressibility[..samples.len()].copy_from_slice(&samples);
        if self.has_data && kind == RequestKind::Write && (offset | length).is_multiple_of(BLOCK_BYTES) {
            recording.trace.requests[index].data = Bytes::copy_from_slice(data);
        }
        recording.completed_indexes.push(index);
        recording.last_event_time = Some(Instant::now());
        result
    }

    /// Returns the request's index and its number of compressibility samples, unless the recording is paused.
    fn start_request(&self, kind: RequestKind, offset: u64, length: u64) -> Option<(usize, usize)> {
        let first_block = offset / BLOCK_BYTES;
        let mut block_count = (offset + length).div_ceil(BLOCK_BYTES) - first_block;
        let mut sample_count = 0;
        if let RequestKind::Read | RequestKind::Write = kind {
            block_count = block_count.min(MAX_BLOCK_COUNT);
            sample_count = block_count.strict_as::<usize>().div_ceil(SAMPLE_BLOCK_COUNT);
        }
        let recording = &mut *self.recording.lock();
        if recording.is_paused {
            return None;
        }
        let index = recording.trace.requests.len();
        let now = Instant::now();
        let think_time = now - recording.last_event_time.replace(now).unwrap_or(now);
        recording.trace.requests.push(TraceRequest {
            kind: kind.into(),
            first_block,
            block_count,
            dependencies: recording
                .completed_indexes
                .drain(..)
                .map(|completed| (index - completed).strict_as())
                .collect(),
            think_time_us: think_time.as_micros().strict_as(),
            compressibility: vec![Compressibility::NONE.0; sample_count],
            data: Bytes::new(),
        });
        Some((index, sample_count))
    }
}

/// Uses LZ4, the weaker codec, so that a replay never compresses better than the real data would.
fn measure_compressibility(data: &[u8]) -> u8 {
    Compressibility::from_ratio(data.len() as f64 / lz4_flex::block::compress(data).len() as f64).0
}

#[async_trait]
impl BlockDevice for RecordingDevice {
    fn size(&self) -> u64 {
        self.device.size()
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.record_request(RequestKind::Read, offset, length as u64, self.device.read(offset, length)).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        let length = data.len() as u64;
        let operation = async { self.device.write(offset, data.clone()).await.map(|()| data) };
        self.record_request(RequestKind::Write, offset, length, operation).await.map(drop)
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        let operation = async { self.device.write_zeroes(offset, length).await.map(|()| Bytes::new()) };
        self.record_request(RequestKind::WriteZeroes, offset, length, operation).await.map(drop)
    }

    async fn flush(&self) -> Result<(), BlockError> {
        let operation = async { self.device.flush().await.map(|()| Bytes::new()) };
        self.record_request(RequestKind::Flush, 0, 0, operation).await.map(drop)
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        self.device.get_extents(offset, length).await
    }
}
