//! Observes the requests that the kernel sends for a host block device.

use std::mem;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use wakedisk_block::{BlockDevice, BlockError, Extent};
use wakedisk_engine::AttachmentId;

use super::HostDevice;
use super::filesystem::has_writable_filesystem;
use super::loop_device::list_loop_devices;
use super::volume::Volume;

/// A busy device always has a request in flight.
const MAX_DRAIN_ROUND_COUNT: usize = 8;

pub struct RequestMonitor {
    device: Arc<dyn BlockDevice>,
    attachment_id: AttachmentId,
    /// The requests in flight for which [`Self::drain_requests`] does not wait yet.
    requests: Mutex<TaskTracker>,
}

impl RequestMonitor {
    pub fn new(device: Arc<dyn BlockDevice>, attachment_id: AttachmentId) -> Self {
        Self { device, attachment_id, requests: Mutex::default() }
    }

    /// Waits until no request is in flight, or those in flight have completed [`MAX_DRAIN_ROUND_COUNT`] times.
    pub async fn drain_requests(&self) {
        for _ in 0..MAX_DRAIN_ROUND_COUNT {
            let requests = mem::take(&mut *self.requests.lock());
            if requests.is_empty() {
                return;
            }
            requests.close();
            requests.wait().await;
        }
    }

    async fn track_request<T>(&self, request: impl Future<Output = T>) -> T {
        let _token = self.requests.lock().token();
        request.await
    }
}

/// Returns whether the kernel may have to read from the device to write out what it has cached for it.
fn has_reading_writeback(attachment_id: AttachmentId) -> anyhow::Result<bool> {
    let Some(device) = HostDevice::find(attachment_id)? else { return Ok(false) };
    for volume in Volume::list_all(device.kernel_device.get_device_number()?, &list_loop_devices()?)? {
        if volume.is_stacked || has_writable_filesystem(&volume)? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[async_trait]
impl BlockDevice for RequestMonitor {
    fn size(&self) -> u64 {
        self.device.size()
    }

    fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.device.try_read(offset, buffer)
    }

    fn try_write(&self, offset: u64, data: &[u8]) -> bool {
        self.device.try_write(offset, data)
    }

    /// A filesystem that cannot read its metadata drops completed writes, and no flush of the device reports that.
    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        let read = async {
            let (result, attachment_id) = (self.device.read(offset, length).await, self.attachment_id);
            if let Err(error @ BlockError::Io(_)) = &result
                && !matches!(
                    tokio::task::spawn_blocking(move || has_reading_writeback(attachment_id)).await,
                    Ok(Ok(false))
                )
            {
                tracing::error!(%attachment_id, %error, "a failed read may have made the kernel drop cached writes");
                self.device.abandon_guest().await;
            }
            result
        };
        self.track_request(read).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.track_request(self.device.write(offset, data)).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.track_request(self.device.write_zeroes(offset, length)).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.track_request(self.device.flush()).await
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        self.track_request(self.device.get_extents(offset, length)).await
    }

    async fn abandon_guest(&self) {
        self.device.abandon_guest().await;
    }
}
