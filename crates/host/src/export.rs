//! One awake disk and the socket that serves it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_api::{Attachment, ErrorKind, ExportStatus, Limits, Protocol};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig};

use crate::error::{HostError, HostResult};
use crate::metered_device::MeteredDevice;
use crate::sockets::{GuestSocket, Sockets};

/// How long the client of a lost disk stays connected, so that its requests get errors instead of a disconnection.
const LOST_EXPORT_LINGER: Duration = Duration::from_secs(60);

/// An export never returns to `Serving`: a disk that stays awake gets a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Serving,
    /// The disk has failed or belongs to another host. A connected guest gets errors.
    Lost,
    /// No further request is accepted, and the disk is about to be released.
    Closing,
}

pub struct Export {
    pub device: Arc<MeteredDevice>,
    pub protocol: Protocol,
    socket: Arc<dyn GuestSocket>,
    phase: Mutex<Phase>,
}

impl Export {
    pub async fn bind(sockets: &dyn Sockets, device: MeteredDevice, protocol: Protocol) -> anyhow::Result<Self> {
        let device = Arc::new(device);
        let socket = sockets.bind_socket(device.disk.clone(), device.clone(), protocol).await?;
        Ok(Self { device, protocol, socket, phase: Mutex::new(Phase::Serving) })
    }

    pub fn disk(&self) -> &Arc<Disk> {
        &self.device.disk
    }

    pub fn get_phase(&self) -> Phase {
        *self.phase.lock()
    }

    /// Removes the socket and completes the requests in flight. Afterwards the guest cannot change the disk.
    pub async fn close(&self) {
        *self.phase.lock() = Phase::Closing;
        self.device.limiter.set_limits(Limits::default());
        self.socket.close().await;
    }

    /// Changes the phase from `Serving` to `Lost`. Returns false in any other phase.
    pub fn mark_lost(&self) -> bool {
        let mut phase = self.phase.lock();
        if *phase == Phase::Serving {
            *phase = Phase::Lost;
        }
        *phase == Phase::Lost
    }

    /// Refuses new connections at once, and closes the existing one after [`LOST_EXPORT_LINGER`].
    pub async fn close_after_loss(&self) {
        if let Err(error) = self.socket.clone().remove_file().await {
            tracing::warn!(path = %self.socket.path().display(), %error, "cannot remove the socket");
        }
        tokio::time::sleep(LOST_EXPORT_LINGER).await;
        self.close().await;
    }

    pub async fn restore_socket(&self) -> anyhow::Result<()> {
        self.socket.clone().restore_file().await
    }

    pub async fn save_record(&self, text: String) -> anyhow::Result<()> {
        self.socket.clone().save_record(text).await
    }

    pub fn apply_repeated_wake(&self, protocol: Protocol, limits: Limits) -> HostResult<()> {
        if self.protocol != protocol {
            let (name, current) = (self.disk().name(), self.protocol);
            let message =
                format!("disk {name} is awake with protocol {current}: sleep it before waking it with {protocol}");
            return Err(HostError::new(ErrorKind::Conflict, message));
        }
        self.device.limiter.set_limits(merge_limits(limits, self.device.limiter.get_limits()));
        Ok(())
    }

    pub fn describe_attachment(&self, host: &EngineConfig) -> Attachment {
        let status = self.disk().get_status();
        Attachment {
            id: self.disk().attachment_id().to_string(),
            disk: self.disk().name().to_string(),
            host: host.host_name.clone(),
            api_url: host.api_url.clone(),
            size: self.device.size(),
            epoch: status.epoch,
            generation: status.generation,
            protocol: self.protocol,
            uri: self.socket.uri().to_owned(),
            socket_path: self.socket.path().to_owned(),
        }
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
        if self.get_phase() == Phase::Closing {
            return Some("the disk is going to sleep".into());
        }
        self.device.limiter.is_throttling().then(|| "the disk has reached its IOPS or bandwidth limit".into())
    }
}

pub fn merge_limits(limits: Limits, fallback: Limits) -> Limits {
    Limits { iops: limits.iops.or(fallback.iops), bandwidth: limits.bandwidth.or(fallback.bandwidth) }
}
