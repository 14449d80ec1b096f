//! One awake disk and the socket that serves it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use wakedisk_api::{ExportStatus, Limits, Protocol};
use wakedisk_engine::Disk;

use crate::metered_device::MeteredDevice;
use crate::sockets::{GuestSocket, Sockets};

pub struct Export {
    pub device: Arc<MeteredDevice>,
    pub protocol: Protocol,
    pub socket: Arc<dyn GuestSocket>,
    is_closed: AtomicBool,
}

impl Export {
    pub async fn bind(sockets: &dyn Sockets, device: MeteredDevice, protocol: Protocol) -> anyhow::Result<Self> {
        let device = Arc::new(device);
        let socket = sockets.bind_socket(device.disk.clone(), device.clone(), protocol).await?;
        Ok(Self { device, protocol, socket, is_closed: AtomicBool::new(false) })
    }

    pub fn disk(&self) -> &Arc<Disk> {
        &self.device.disk
    }

    /// Whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Acquire)
    }

    /// Removes the socket and completes the requests in flight. Afterwards the guest cannot change the disk.
    pub async fn close(&self) {
        self.is_closed.store(true, Ordering::Release);
        self.device.limiter.set_limits(Limits::default());
        self.socket.close().await;
    }

    pub fn get_status(&self) -> ExportStatus {
        let status = self.disk().get_status();
        ExportStatus {
            protocol: self.protocol,
            uri: self.socket.uri().to_owned(),
            limits: self.device.limiter.get_limits(),
            durable_generation: status.durable_generation,
            checkpoint_generation: status.checkpoint_generation,
            dirty_bytes: status.dirty_bytes,
            has_unflushed_writes: self.disk().get_content_version().is_none(),
        }
    }

    /// Returns why requests wait, if the cause is this layer's and not the engine's.
    pub fn get_stall_reason(&self) -> Option<String> {
        if self.is_closed() {
            return Some("the disk is going to sleep".into());
        }
        self.device.limiter.is_throttling().then(|| "the disk has reached its IOPS or bandwidth limit".into())
    }
}
