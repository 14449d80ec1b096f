//! A device that panics on any request that the protocol server should have refused.

use std::sync::Mutex;

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_block::{BlockDevice, BlockError, Extent, MemoryDevice, check_range};

use crate::AcceptedKinds;

/// Larger than the requests that the servers complete inline.
const DEVICE_SIZE: u64 = 256 << 10;

pub struct StrictDevice {
    device: MemoryDevice,
    alignment: u64,
    accepted_kinds: Mutex<AcceptedKinds>,
}

impl StrictDevice {
    /// Offsets and lengths must be multiples of `alignment`.
    pub fn new(alignment: u64) -> Self {
        Self { device: MemoryDevice::new(DEVICE_SIZE), alignment, accepted_kinds: Mutex::default() }
    }

    pub fn get_accepted_kinds(&self) -> AcceptedKinds {
        self.accepted_kinds.lock().unwrap().clone()
    }

    fn check_request(&self, kind: &str, offset: u64, length: u64) -> &MemoryDevice {
        check_range(offset, length, DEVICE_SIZE).unwrap();
        let is_aligned = offset.is_multiple_of(self.alignment) && length.is_multiple_of(self.alignment);
        assert!(length > 0 && is_aligned, "{kind} has offset {offset} and length {length}");
        self.accepted_kinds.lock().unwrap().insert(kind.into());
        &self.device
    }
}

/// The offset decides between the inline and the asynchronous path, so that inputs reach both.
fn is_inline(offset: u64) -> bool {
    offset & 512 == 0
}

#[async_trait]
impl BlockDevice for StrictDevice {
    fn size(&self) -> u64 {
        DEVICE_SIZE
    }

    fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        is_inline(offset) && self.check_request("try_read", offset, buffer.len() as u64).try_read(offset, buffer)
    }

    fn try_write(&self, offset: u64, data: &[u8]) -> bool {
        is_inline(offset) && self.check_request("try_write", offset, data.len() as u64).try_write(offset, data)
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        tokio::task::yield_now().await;
        self.check_request("read", offset, length as u64).read(offset, length).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.check_request("write", offset, data.len() as u64).write(offset, data).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.check_request("write_zeroes", offset, length).write_zeroes(offset, length).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.check_request("flush", 0, DEVICE_SIZE).flush().await
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        self.check_request("get_extents", offset, length).get_extents(offset, length).await
    }
}
