//! A device whose requests a test can stall or fail.

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::watch;

use crate::{BlockDevice, BlockError, Extent, MemoryDevice};

/// A [`MemoryDevice`] whose requests can be stalled or failed. It never completes a request inline.
pub struct FaultyDevice {
    memory: MemoryDevice,
    faults: watch::Sender<Faults>,
    started_count: watch::Sender<usize>,
}

#[derive(Default)]
struct Faults {
    is_stalled: bool,
    error: Option<BlockError>,
    is_unresumable: bool,
}

impl FaultyDevice {
    pub fn new(size: u64) -> Self {
        Self { memory: MemoryDevice::new(size), faults: watch::Sender::default(), started_count: watch::Sender::new(0) }
    }

    /// The content, which no fault affects.
    pub fn memory(&self) -> &MemoryDevice {
        &self.memory
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.faults.send_modify(|faults| faults.is_stalled = is_stalled);
    }

    pub fn set_error(&self, error: Option<BlockError>) {
        self.faults.send_modify(|faults| faults.error = error);
    }

    /// Returns the latest value of [`BlockDevice::set_crash_resumable`].
    pub fn is_crash_resumable(&self) -> bool {
        !self.faults.borrow().is_unresumable
    }

    /// The number of requests that have ever reached the device.
    pub fn started_count(&self) -> usize {
        *self.started_count.borrow()
    }

    pub async fn wait_until_started(&self, request_count: usize) {
        self.started_count.subscribe().wait_for(|&count| count >= request_count).await.expect("self holds the sender");
    }

    async fn apply_faults(&self) -> Result<(), BlockError> {
        self.started_count.send_modify(|count| *count += 1);
        let mut receiver = self.faults.subscribe();
        let faults = receiver.wait_for(|faults| !faults.is_stalled).await.expect("self holds the sender");
        faults.error.clone().map_or(Ok(()), Err)
    }
}

#[async_trait]
impl BlockDevice for FaultyDevice {
    fn size(&self) -> u64 {
        self.memory.size()
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.apply_faults().await?;
        self.memory.read(offset, length).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.apply_faults().await?;
        self.memory.write(offset, data).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.apply_faults().await?;
        self.memory.write_zeroes(offset, length).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.apply_faults().await?;
        self.memory.flush().await
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        self.apply_faults().await?;
        self.memory.get_extents(offset, length).await
    }

    fn set_crash_resumable(&self, is_resumable: bool) {
        self.faults.send_modify(|faults| faults.is_unresumable = !is_resumable);
    }
}
