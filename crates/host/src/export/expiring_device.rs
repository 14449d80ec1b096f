//! Applies `--request-deadline` to a guest whose hand-over waits for the store.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_block::{BlockDevice, BlockError, Extent, GuestScope};

use crate::export::metered_device::MeteredDevice;

/// Fails each request after `deadline`. None can be executed, since the disk may belong to the successor already.
pub struct ExpiringDevice {
    pub device: Arc<MeteredDevice>,
    pub deadline: Duration,
}

impl ExpiringDevice {
    async fn expire_request<T>(&self) -> Result<T, BlockError> {
        tokio::time::sleep(self.deadline).await;
        self.device.count_failure();
        Err(BlockError::Io(format!("request exceeded the deadline of {:?} during an upgrade", self.deadline)))
    }
}

#[async_trait]
impl BlockDevice for ExpiringDevice {
    fn size(&self) -> u64 {
        self.device.size()
    }

    async fn read(&self, _: u64, _: usize) -> Result<Bytes, BlockError> {
        self.expire_request().await
    }

    async fn write(&self, _: u64, _: Bytes) -> Result<(), BlockError> {
        self.expire_request().await
    }

    async fn write_zeroes(&self, _: u64, _: u64) -> Result<(), BlockError> {
        self.expire_request().await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.expire_request().await
    }

    async fn get_extents(&self, _: u64, _: u64) -> Result<Vec<Extent>, BlockError> {
        self.expire_request().await
    }

    fn set_crash_resumable(&self, is_resumable: bool) {
        self.device.set_crash_resumable(is_resumable);
    }

    async fn abandon_guest(&self) {
        self.device.abandon_guest().await;
    }

    fn get_guest_scope(&self) -> GuestScope {
        self.device.get_guest_scope()
    }
}
